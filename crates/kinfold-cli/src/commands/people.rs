//! Making a phone and an identity, and bringing people in by hand.

use kinfold::{Acceptance, Card, Holder, Holders, Invitation, PeerKey, Role};
use serde_json::{Value, json};

use super::SYNC_HINT;
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;
use crate::output::{Report, counted, wall_s, when, word};
use crate::settings::Settings;

const SIXTH_GUARDIAN_HINT: &str = "Six guardians are safer than five: then no single phone that is \
    put back from a snapshot can let two recoveries win.";

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    settings: Settings,
}

impl Init {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let home = globals.home()?;
        self.settings.create(&home)?;
        let card = globals.phone().or_else(|why| Settings::remove(&home).and(Err(why)))?.card()?;
        Ok(Report::new(card_json(&card))
            .line(format!("Made the phone {} in {}.", card.name, home.display()))
            .hint_if(
                self.settings.relays.is_empty() && self.settings.listen.is_none(),
                "It has no relay and no port, so it can only dial phones that listen.",
            ))
    }
}

#[derive(clap::Args)]
pub struct ShowCard {
    /// Someone's card: the text, a file, or - for standard input
    card: Vec<String>,
}

impl ShowCard {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        if self.card.is_empty() {
            let card = globals.phone()?.card()?;
            return Ok(Report::new(card_json(&card)).line(card));
        }
        let card: Card = input::token(&self.card)?;
        Ok(Report::new(card_json(&card))
            .line(format!("name     {}", card.name))
            .line(format!("phone    {}", card.contact.key))
            .line(format!("address  {}", card.contact.address.as_deref().unwrap_or("none"))))
    }
}

pub fn create(globals: &Globals) -> Result<Report> {
    let journal = globals.phone()?.create_identity()?;
    Ok(Report::new(json!({ "journal": journal }))
        .line("Made a draft identity. Saves work now, and stay pending until it is founded.")
        .hint("Next: `kinfold invite guardian`."))
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum InvitedAs {
    /// Holds the data, and votes on changes and recoveries
    Guardian,
    /// Holds the data and passes it on
    Friend,
    /// Reads and writes as you
    Device,
}

#[derive(clap::Args)]
pub struct Invite {
    role: InvitedAs,
}

impl Invite {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let role = match self.role {
            InvitedAs::Guardian => Role::Guardian,
            InvitedAs::Friend => Role::Friend,
            InvitedAs::Device => Role::Device,
        };
        let invitation = globals.phone()?.invite(role)?;
        Ok(Report::new(json!({ "invitation": invitation.to_string(), "role": role }))
            .line(invitation)
            .hint(format!(
                "Send this to each {}, to run `kinfold accept` on. It is good for 30 days.",
                word(role)
            )))
    }
}

#[derive(clap::Args)]
pub struct Accept {
    /// The text, a file, or - for standard input
    #[arg(required = true)]
    invitation: Vec<String>,
}

impl Accept {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let invitation: Invitation = input::token(&self.invitation)?;
        let (journal, role) = (invitation.journal, invitation.role);
        let mut phone = globals.phone()?;
        let succession = phone.succession_of(invitation.clone())?;
        let acceptance = phone.accept(invitation)?;
        // The phone may know better than the invitation whose identity this is.
        let owner = phone.status(journal)?.owner;
        let code = acceptance.code();
        let json = json!({
            "acceptance": acceptance.to_string(), "code": code, "owner": owner, "role": role,
            "succession": succession,
        });
        succession.inspect(|it| globals.output.hint(&super::succession::caution(*it)));
        Ok(Report::new(json).line(acceptance).hint(format!(
            "Send this back to {owner}, to become their {}. Its code is {code}.",
            word(role),
        )))
    }
}

#[derive(clap::Args)]
pub struct Admit {
    /// The text, a file, or - for standard input
    #[arg(required = true)]
    acceptance: Vec<String>,
    /// The code that the other phone showed. A device must have it. Without it, a terminal asks
    #[arg(long)]
    code: Option<String>,
    /// Refuse it unless it comes from the phone with this contact card
    #[arg(long)]
    card: Option<String>,
    /// Refuse it unless it is shown to come from the new phone of a holder whose seat is revoked
    #[arg(long)]
    same_person: bool,
}

impl Admit {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let (mut phone, acceptance, known) = self.admit(globals, None)?;
        let (name, role) = (acceptance.name(), word(acceptance.role()));
        let next = match (super::journal_of(&mut phone, None)?.identity, acceptance.role()) {
            (None, _) => "When everyone is in, run `kinfold found`.",
            (_, Role::Device) => "Seat it with `kinfold devices add`.",
            _ => "Seat them with `kinfold guardians change --add NAME`.",
        };
        let mut json = acceptance_json(&acceptance);
        json["renewed"] = (known == Known::Renewal).into();
        let mut next = next.to_owned();
        if let Known::Holder(old) = &known {
            json["same_person"] = json!(old);
            let (new, old) = (acceptance.phone(), old.phone);
            next = format!(
                "Seat it with `kinfold guardians change --add {new:.12} --remove {old:.12}`."
            );
        }
        Ok(Report::new(json)
            .line(match known {
                Known::No => {
                    format!("Admitted {name} as a {role}, with the code {}.", acceptance.code())
                }
                Known::Renewal => format!("Admitted {name} again, for the same seat as before."),
                Known::Holder(old) => format!(
                    "Admitted {name}, which is a device of the same person as {}.",
                    old.name
                ),
            })
            .line(format!("The acceptance {}.", expiry(&acceptance)))
            .hint(next))
    }

    /// Checks and admits the acceptance, which must be for `role` if one is given. It opens the
    /// phone only then, since the command that feeds it may need the phone first.
    pub fn admit(
        self,
        globals: &Globals,
        role: Option<Role>,
    ) -> Result<(Client, Acceptance, Known)> {
        let acceptance: Acceptance = input::token(&self.acceptance)?;
        let card: Option<Card> = self.card.map(|card| input::token(&[card])).transpose()?;
        if role.is_some_and(|role| role != acceptance.role()) {
            let message = format!("this acceptance is to be a {}", word(acceptance.role()));
            return Err(Kind::Invalid.because(message));
        }
        if card.as_ref().is_some_and(|card| card.contact.key != acceptance.phone()) {
            return Err(Kind::Refused.because("the acceptance is not from that card's phone"));
        }
        // The phone is let go again, so that a question at the terminal keeps no other command out.
        let known = match Known::of(
            &mut globals.phone()?,
            &acceptance,
            self.same_person || self.code.is_none(),
        ) {
            Err(doubt) if doubt.kind == Kind::Busy && !self.same_person => {
                globals.output.hint(&format!("Compare the code: {doubt}."));
                Known::No
            }
            known => known?,
        };
        if self.same_person && !matches!(known, Known::Holder(_)) {
            let message = "nothing shows that this is a holder's new phone, so compare its code";
            return Err(Kind::Refused.because(message));
        }
        match self.code {
            Some(code) if !input::same_code(&code, &acceptance.code()) => {
                return Err(Kind::Refused.because("that is not this acceptance's code"));
            }
            None if known != Known::No => {}
            None if acceptance.role() == Role::Device => {
                let message = "a device can read everything, so pass --code with the code it shows";
                return Err(Kind::Invalid.because(message));
            }
            None if card.is_none() && globals.output.has_person() => confirm(globals, &acceptance)?,
            _ => {}
        }
        let mut phone = globals.phone()?;
        phone.admit(acceptance.clone())?;
        Ok((phone, acceptance, known))
    }
}

/// Whether this phone can tell whose an acceptance is, so that nobody need compare its code.
#[derive(PartialEq)]
pub enum Known {
    No,
    Renewal,
    Holder(Holder),
}

impl Known {
    fn of(phone: &mut Client, acceptance: &Acceptance, may_look_up: bool) -> Result<Self> {
        if may_look_up && let Some(holder) = phone.same_person(acceptance.clone())? {
            return Ok(Self::Holder(holder));
        }
        Ok(if phone.is_renewal(acceptance.clone())? { Self::Renewal } else { Self::No })
    }
}

/// The end of a sentence about an acceptance.
pub fn expiry(acceptance: &Acceptance) -> String {
    match acceptance.expires_s() {
        None => "has no date".into(),
        Some(at_s) if at_s < wall_s() => "has expired: send a new invitation".into(),
        at_s => format!("expires {}", when(at_s)),
    }
}

/// Anyone who has seen an invitation can accept it under any name, so only the code shows who did.
fn confirm(globals: &Globals, acceptance: &Acceptance) -> Result<()> {
    let (name, role, code) = (acceptance.name(), word(acceptance.role()), acceptance.code());
    let answer = globals.output.ask(&format!(
        "Call {name:?}, who would be a {role}. Does their phone show the code {code}? [y/N]"
    ))?;
    let answer = answer.trim().to_lowercase();
    match ["y", "yes"].contains(&&*answer) || input::same_code(&answer, &code) {
        true => Ok(()),
        false => Err(Kind::Refused.because("the code was not confirmed, so nobody was admitted")),
    }
}

#[derive(clap::Args)]
pub struct Rules {
    /// How many guardians make a quorum [default: 3 of 5, 4 of 6, 5 of 7 or 8, 6 of 9]
    #[arg(long, value_name = "N")]
    threshold: Option<u8>,
    /// How long each guardian holds back its yes to a recovery, such as 2days
    #[arg(long, value_name = "TIME", value_parser = input::duration)]
    recovery_wait: Option<std::time::Duration>,
}

impl Rules {
    /// Sets what the user chose, and a threshold to suit the guardians if their number is new.
    pub fn apply(&self, holders: &mut Holders, guardians_before: usize) {
        if holders.guardians.len() != guardians_before {
            holders.threshold = Holders::default_threshold(holders.guardians.len());
        }
        holders.threshold = self.threshold.unwrap_or(holders.threshold);
        holders.wait_s = self.recovery_wait.map_or(holders.wait_s, |wait| wait.as_secs());
    }
}

#[derive(clap::Args)]
pub struct Found {
    /// Leave out someone who was admitted, by name or phone id
    #[arg(long, value_name = "WHO")]
    without: Vec<String>,
    #[command(flatten)]
    rules: Rules,
}

impl Found {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let mut admitted = phone.admitted()?;
        for who in &self.without {
            let left_out = choose_admitted(who, &admitted)?.phone();
            admitted.retain(|acceptance| acceptance.phone() != left_out);
        }
        let phones = |role| -> Vec<PeerKey> {
            admitted.iter().filter(|one| one.role() == role).map(Acceptance::phone).collect()
        };
        let (guardians, friends) = (phones(Role::Guardian), phones(Role::Friend));
        let mut holders = Holders { guardians, friends, threshold: 0, wait_s: 0 };
        self.rules.apply(&mut holders, 0);
        let identity = phone.found(phones(Role::Device), holders.clone())?;
        let guardians = counted(holders.guardians.len(), "guardian");
        let devices = Vec::from_iter(admitted.iter().filter(|one| one.role() == Role::Device));
        let seated = Vec::from_iter(devices.iter().map(|one| acceptance_json(one)));
        let reads =
            |one: &&Acceptance| format!("{} is a device too, and reads everything.", one.name());
        Ok(Report::new(json!({ "identity": identity, "holders": holders, "devices": seated }))
            .line(format!("Founded {identity}."))
            .line(format!("Any {} of its {guardians} can restore it.", holders.threshold))
            .lines(devices.iter().map(reads))
            .hint_if(holders.guardians.len() == 5, SIXTH_GUARDIAN_HINT)
            .hint_if(phone.is_alone(), SYNC_HINT))
    }
}

/// The admitted acceptance that `who` means.
pub fn choose_admitted<'a>(who: &str, admitted: &'a [Acceptance]) -> Result<&'a Acceptance> {
    input::choose("admitted phone", who, admitted, |a| (a.name().into(), a.phone().to_string()))
}

pub fn acceptance_json(acceptance: &Acceptance) -> Value {
    json!({
        "name": acceptance.name(), "phone": acceptance.phone(), "role": acceptance.role(),
        "code": acceptance.code(), "expires_s": acceptance.expires_s(),
    })
}

fn card_json(card: &Card) -> Value {
    json!({
        "card": card.to_string(), "name": card.name, "phone": card.contact.key,
        "address": card.contact.address,
    })
}
