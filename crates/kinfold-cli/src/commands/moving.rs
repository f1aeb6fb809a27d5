//! `move`. A parcel's file holds its pages, each after its length in 4 little-endian bytes.

use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use indicatif::HumanBytes;
use kinfold::limits::PARCEL_PAGE_BYTES_MAX;
use kinfold::{MoveKey, MoveReceipt, MoveRequest, Phase, Situation, Taken};
use serde_json::json;

use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{About, Kind, Result};
use crate::input;
use crate::output::{Report, counted};

#[derive(clap::Subcommand)]
pub enum Move {
    /// On the new phone: print the request for the old one
    Request,
    /// On the old phone: freeze it, and write the parcel for the new one
    Out {
        /// The new phone's request: the text, a file, or - for standard input
        #[arg(required = true)]
        request: Vec<String>,
        /// The code that the new phone shows
        #[arg(long)]
        code: String,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        parcel: PathBuf,
    },
    /// On the new phone: take the parcel, and print the receipt for the old one
    In {
        /// The file, or - for standard input
        parcel: PathBuf,
    },
    /// On the new phone: print that receipt again
    Receipt,
    /// On the old phone: erase its keys for good, and print the key that unlocks the new one
    Finish {
        /// The new phone's receipt: the text, a file, or - for standard input. Without it, a phone
        /// that has finished prints the key again
        receipt: Vec<String>,
    },
    /// On the new phone: carry on as the old phone
    Unlock {
        /// The key from the old phone: the text, a file, or - for standard input
        #[arg(required = true)]
        key: Vec<String>,
    },
    /// Give the move up: the old phone goes on as before, and the new one drops the parcel
    Cancel,
}

impl Move {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        match self {
            Self::Request => {
                let request = globals.phone()?.request_move()?;
                let (text, code) = (request.to_string(), request.code());
                Ok(Report::new(json!({ "request": text, "code": code })).line(text).hint(format!(
                    "Give this to your old phone alone, to run `kinfold move out` on. Its code is {code}."
                )))
            }
            Self::Out { request, code, parcel } => {
                move_out(globals, input::token(&request)?, &code, &parcel).map_err(|mut failure| {
                    if failure.kind == Kind::Failed {
                        failure.message += ". It is safe to run this `move out` again, and a damaged store is repaired first";
                    }
                    failure
                })
            }
            Self::In { parcel } => move_in(globals, &parcel),
            Self::Receipt => show_receipt(&mut globals.phone()?),
            Self::Finish { receipt } => finish(globals, input::token_if_given(&receipt)?),
            Self::Unlock { key } => {
                let key: MoveKey = input::token(&key)?;
                let mut phone = globals.phone()?;
                phone.move_unlock(key)?;
                show_arrival(&mut phone)
            }
            Self::Cancel => cancel(&mut globals.phone()?),
        }
    }
}

/// A word for an unusual situation, and the rest of a sentence that says what to do next.
pub fn advice(situation: Situation) -> Option<(&'static str, &'static str)> {
    Some(match situation {
        Situation::New | Situation::InUse => return None,
        Situation::Restored { identity: Some(_) } => (
            "restored",
            "from a backup, without its identity's keys: see `kinfold move`, `recover` and `abandon`",
        ),
        Situation::Restored { identity: None } => (
            "restored",
            "from a backup, without its keys: see `kinfold move` and `recover`, or ask for new seats",
        ),
        Situation::MovingIn => ("moving", "in: run `kinfold move in` again"),
        Situation::Locked => (
            "locked",
            "until `kinfold move unlock`, with the key that the old phone gives for `kinfold move receipt`",
        ),
        Situation::MovingOut => (
            "frozen",
            "for a move: run `kinfold move finish` with the new phone's receipt, or `kinfold move cancel`",
        ),
        Situation::MovedOut => ("moved", "out: delete this home once the new phone is in use"),
    })
}

/// All that `status` can show of a phone that is amid a move or has moved out, if it is.
pub fn frozen_status(phone: &mut Client) -> Result<Option<Report>> {
    let situation = phone.situation()?;
    if matches!(situation, Situation::New | Situation::InUse | Situation::Restored { .. }) {
        return Ok(None);
    }
    let (card, serving) = (phone.card()?, !phone.is_alone());
    let report = Report::new(json!({
        "name": card.name, "phone": card.contact.key, "serving": serving, "relays": phone.relays()?,
        "own": null, "held": [], "open_requests": 0, "situation": situation, "operations": [],
    }));
    Ok(Some(report.lines(advice(situation).map(|(state, advice)| format!("{state:9} {advice}")))))
}

fn move_out(globals: &Globals, request: MoveRequest, code: &str, path: &Path) -> Result<Report> {
    if !input::same_code(code, &request.code()) {
        return Err(Kind::Refused.because("that is not this request's code"));
    }
    if path.try_exists().at(path)? {
        return Err(Kind::Invalid.because("it exists; name a new file for the parcel")).at(path);
    }
    let mut phone = globals.phone()?;
    let mut bytes = 0;
    crate::destination::write_file(path, |file| {
        phone.move_out(request)?;
        for index in 0.. {
            let Some(page) = phone.parcel_page(index)? else { break };
            write_page(file, &page).at(path)?;
            bytes += page.len() as u64;
        }
        Ok(())
    })?;
    Ok(Report::new(json!({ "parcel": path, "bytes": bytes }))
        .line(format!("This phone is out of use. Its parcel has {}.", HumanBytes(bytes)))
        .hint("Run `kinfold move in` on the new phone. Keep this home until that one is in use."))
}

fn write_page(file: &mut dyn Write, page: &[u8]) -> std::io::Result<()> {
    file.write_all(&(page.len() as u32).to_le_bytes())?;
    file.write_all(page)
}

fn move_in(globals: &Globals, path: &Path) -> Result<Report> {
    let (mut file, mut phone) = (input::open(path)?, globals.phone()?);
    loop {
        match phone.move_in(read_page(&mut file).at(path)?.into())? {
            Taken::More | Taken::Again => {}
            Taken::Whole => return show_receipt(&mut phone),
            Taken::Done => return show_arrival(&mut phone),
        }
    }
}

fn show_receipt(phone: &mut Client) -> Result<Report> {
    let receipt = phone.move_receipt()?;
    let (text, keeps_seats) = (receipt.to_string(), receipt.keeps_seats);
    Ok(Report::new(json!({ "receipt": text, "keeps_seats": keeps_seats }))
        .line(text)
        .hint("The move is not over. Give this receipt to the old phone, to run `kinfold move finish` on.")
        .hint_if(
            !keeps_seats,
            "This phone was put back from a copy, so it would get the data and no seats. To keep \
             them, run `kinfold move cancel` on both phones, and start again.",
        ))
}

fn finish(globals: &Globals, receipt: Option<MoveReceipt>) -> Result<Report> {
    let mut phone = globals.phone()?;
    let key = match receipt {
        Some(receipt) => phone.move_finish(receipt)?,
        None => phone.move_key()?,
    };
    Ok(Report::new(json!({ "key": key.to_string() })).line(key).hint(
        "Give this key to the new phone, to run `kinfold move unlock` on. Keep this home until that has worked.",
    ))
}

fn cancel(phone: &mut Client) -> Result<Report> {
    let is_old = phone.situation()? == Situation::MovingOut;
    let cancelled = phone.move_cancel()?;
    let report = Report::new(json!({ "cancelled": cancelled }));
    Ok(match (cancelled, is_old) {
        (false, _) => report.line("This phone has no move to cancel."),
        (true, true) => report.line("This phone goes on as before. Its parcel is of no use now."),
        (true, false) => report.line("This phone waits for no move now.").hint(
            "Run `kinfold move cancel` on the old phone too. If that has finished, keep its home, and \
             take its parcel again here.",
        ),
    })
}

fn show_arrival(phone: &mut Client) -> Result<Report> {
    let journals = phone.journals()?;
    let mut lost = Vec::new();
    for &journal in &journals {
        lost.extend((phone.status(journal)?.phase == Phase::SeatLost).then_some(journal));
    }
    let key = phone.card()?.contact.key;
    let report = Report::new(json!({ "phone": key, "journals": journals, "seats_lost": lost }));
    Ok(if lost.is_empty() {
        report
            .line("Moved in. This phone carries on in all of the old one's seats.")
            .hint("You can now delete the parcel and the old phone's home.")
    } else {
        report
            .line(format!("The data has moved in, but {} cannot sign here.", counted(lost.len(), "seat")))
            .hint("A vault was put back from a copy. `kinfold status` shows whom to ask for new seats.")
    })
}

fn read_page(file: &mut dyn Read) -> Result<Vec<u8>> {
    let mut read = |bytes: &mut [u8]| {
        file.read_exact(bytes).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => Kind::Invalid.because("the parcel is cut short"),
            _ => error.into(),
        })
    };
    let mut length = [0; 4];
    read(&mut length)?;
    let bytes = u32::from_le_bytes(length) as usize;
    if bytes > PARCEL_PAGE_BYTES_MAX {
        return Err(Kind::Invalid.because("this is not a parcel, or it is damaged"));
    }
    let mut page = vec![0; bytes];
    read(&mut page).map(|()| page)
}
