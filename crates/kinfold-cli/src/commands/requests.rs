//! The questions that need a guardian's own yes, and the owner's objections.

use kinfold::{Answer, DeviceNote, Hash, Holder, Question, Subject};
use serde_json::json;

use super::SYNC_HINT;
use super::operations::may_cancel;
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;
use crate::output::{Report, counted, span, wall_s, when, word};

#[derive(clap::Args)]
pub struct Requests {
    /// A request that someone sent you: the text, a file, or - for standard input
    request: Vec<String>,
}

impl Requests {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let request = input::token_if_given(&self.request)?;
        let mut phone = globals.phone()?;
        let handed = request.map(|request| phone.hand_request(request)).transpose()?;
        let (all, own) = (phone.questions()?, phone.own_journal()?);
        let shown: Vec<_> = all.iter().filter(|q| handed.is_none_or(|id| id == q.id)).collect();
        let about_me = |question: &Question| Some(question.journal) == own;
        let blocks: Vec<_> = shown.iter().map(|q| describe(q, &all, about_me(q))).collect();
        Ok(Report::new(json!({ "requests": shown }))
            .lines(blocks.join(&String::new()))
            .hint_if(shown.is_empty(), "There are no requests.")
            .hint_if(
                shown.iter().any(|q| !about_me(q) && q.answer == Answer::Open),
                "Speak to the owner, and have them read the code to you. \
                 Then run `kinfold approve CODE` or `kinfold decline CODE`.",
            )
            .hint_if(shown.iter().any(|q| about_me(q)), "Not you? Run `kinfold object CODE`."))
    }
}

#[derive(clap::Args)]
pub struct Chosen {
    /// The request's code, or its whole id
    #[arg(required = true)]
    code: Vec<String>,
}

impl Chosen {
    pub fn answer(self, globals: &Globals, yes: bool) -> Result<Report> {
        let mut phone = globals.phone()?;
        let asked = self.find(&mut phone)?;
        phone.answer(asked.journal, asked.id, yes)?;
        // A last yes can settle the question at once, and then it is no longer listed.
        let listed = phone.questions()?.into_iter().find(|question| question.id == asked.id);
        let given = if yes { Answer::Approved } else { Answer::Declined };
        let given = listed.map_or(given, |question| question.answer);
        Ok(Report::new(json!({ "id": asked.id, "code": asked.code, "answer": given }))
            .line(format!("{}: {}.", subject(&asked), answer(given)))
            .hint_if(phone.is_alone(), SYNC_HINT))
    }

    pub fn object(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let asked = match self.find(&mut phone) {
            Err(failure) if failure.kind == Kind::NotFound => {
                return self.object_to_wait(&mut phone, globals)?.ok_or(failure);
            }
            asked => asked?,
        };
        let json = json!({ "id": asked.id, "code": asked.code });
        let line = "Objected. Your guardians will see it, but it is no veto: call them too.";
        let report = may_cancel(&mut phone, globals, |phone| phone.object(asked.id), json, line)?;
        Ok(report.hint_if(phone.is_alone(), SYNC_HINT))
    }

    /// Objects to the deletion or compaction that has had its yeses under this code, if one has.
    fn object_to_wait(&self, phone: &mut Client, globals: &Globals) -> Result<Option<Report>> {
        let (given, Some(journal)) = (self.code.join(" "), phone.own_journal()?) else {
            return Ok(None);
        };
        let chain = phone.export_chain(journal)?;
        let mut answered = chain.answered();
        let found = answered.find(|(id, code)| is_named(&given, *id, code));
        let Some((id, code)) = found else { return Ok(None) };
        let json = json!({ "id": id, "code": code });
        let line = "Objected. It has had its yeses, so your devices now cancel all that waits.";
        let report = may_cancel(phone, globals, |phone| phone.object(id), json, line)?;
        Ok(Some(report.hint_if(phone.is_alone(), SYNC_HINT)))
    }

    fn find(&self, phone: &mut Client) -> Result<Question> {
        let code = self.code.join(" ");
        let mut found = phone.questions()?;
        found.retain(|q| is_named(&code, q.id, &q.code));
        match found.len() {
            1 => Ok(found.remove(0)),
            0 => Err(Kind::NotFound.because(format!("no open request has the code {code}"))),
            _ => Err(Kind::Refused.because(format!(
                "several requests have the code {code}, so one may be forged; compare whole ids"
            ))),
        }
    }
}

/// Whether what a person has typed is a question's code or its id.
fn is_named(given: &str, id: Hash, code: &str) -> bool {
    input::same_code(given, code) || given.parse() == Ok(id)
}

fn describe(question: &Question, all: &[Question], about_me: bool) -> Vec<String> {
    let mut lines = vec![
        subject(question),
        format!("  code          {}", question.code),
        format!("  id            {}", question.id),
        format!("  approvals     {}, and it takes {}", question.approvals, question.threshold),
    ];
    if let Subject::Holders { guardians, friends, threshold, wait_s } = &question.subject {
        lines.push(format!("  guardians     any {threshold} of: {}", guardians.join(", ")));
        if !friends.is_empty() {
            lines.push(format!("  friends       {}", friends.join(", ")));
        }
        for (label, holders) in [("NEW", &question.joining), ("LEAVES", &question.leaving)] {
            lines.extend(holders.iter().map(|Holder { name, phone, role }| {
                format!("  {label:14}{} on phone {phone:.12}: \"{name}\"", word(role))
            }));
        }
        lines.push(format!("  recovery wait {}", span(*wait_s)));
    }
    if let Subject::Release { waits, .. } = &question.subject {
        let epochs = Vec::from_iter(waits.iter().map(u64::to_string));
        lines.push(format!("  waited since  epoch {}", epochs.join(", ")));
    }
    lines.extend(question.devices.iter().map(device));
    if !about_me {
        lines.push(format!("  owner active  {}", when(question.owner_active_s)));
        lines.push(format!("  your answer   {}", answer(question.answer)));
    }
    if question.may_be_unseen {
        lines.push("  UNSEEN        the owner may never have seen this: call them before you say yes again".into());
    }
    lines.extend(question.rivals.iter().map(|rival| {
        match all.iter().find(|other| other.id == *rival) {
            Some(other) => format!("  RIVAL         \"{}\", code {}", other.asker, other.code),
            None => format!("  RIVAL         {rival}"),
        }
    }));
    let objection = |device| format!("  OBJECTION     from the owner's device \"{device}\"");
    lines.extend(question.objections.iter().map(objection));
    lines
}

fn device(note: &DeviceNote) -> String {
    let marks = [
        (note.is_new, ", SEATED since the last guardian change"),
        (note.is_removed, ", REMOVED"),
        (note.is_silent, ", SILENT: it has not consented"),
        (note.objects, ", OBJECTS"),
    ];
    let marks = String::from_iter(marks.iter().filter(|(is, _)| *is).map(|(_, mark)| *mark));
    format!("  device        \"{}\" on phone {:.12}{marks}", note.name, note.phone)
}

/// Who asks for what.
pub fn subject(Question { asker, owner, subject, .. }: &Question) -> String {
    match subject {
        Subject::Recovery => format!("\"{asker}\" asks to recover {owner}'s identity"),
        Subject::Holders { .. } => format!("\"{asker}\" asks to set {owner}'s guardians"),
        Subject::Deletion => {
            format!("\"{asker}\" asks to DELETE {owner}'s identity and all its data, for good")
        }
        Subject::Release { facts, .. } => {
            format!(
                "\"{asker}\" asks to drop {} of {owner} NOW, for good",
                counted(*facts, "replaced fact")
            )
        }
        Subject::End => {
            format!("The wait is over: DELETE {owner}'s identity and all its data NOW, for good")
        }
        Subject::Compaction(facts) => {
            format!("\"{asker}\" asks to drop {} of {owner}", counted(*facts, "replaced fact"))
        }
    }
}

fn answer(answer: Answer) -> String {
    match answer {
        Answer::Open => "none yet".into(),
        Answer::Waiting(u64::MAX) => "yes after a wait, which begins with a sync".into(),
        Answer::Waiting(until_s) if until_s <= wall_s() => {
            "yes with the next sync at the earliest, unless you decline before then".into()
        }
        Answer::Waiting(until_s) => {
            format!("yes {}, unless you decline before then", when(Some(until_s)))
        }
        Answer::Approved => "approved".into(),
        Answer::Declined => "declined".into(),
    }
}
