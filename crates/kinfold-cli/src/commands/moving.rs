//! `move`. A parcel's file holds its pages, each after its length in 4 little-endian bytes.

use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use indicatif::HumanBytes;
use kinfold::limits::PARCEL_PAGE_BYTES_MAX;
use kinfold::{MoveRequest, Phase, Role, Situation};
use serde_json::json;

use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::input;
use crate::output::{Report, counted};

#[derive(clap::Subcommand)]
pub enum Move {
    /// On the new phone: print the request for the old one
    Request,
    /// On the old phone: give up all its keys for good, and write the parcel for the new one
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
    /// On the new phone: take the parcel, and carry on as the old phone
    In {
        /// The file, or - for standard input
        parcel: PathBuf,
    },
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
            "from a backup, without its keys: see `kinfold move`, or ask for new seats",
        ),
        Situation::MovingIn => ("moving", "in: run `kinfold move in` again"),
        Situation::MovedOut => ("moved", "out: delete this home once the new phone has moved in"),
    })
}

fn move_out(globals: &Globals, request: MoveRequest, code: &str, path: &Path) -> Result<Report> {
    if !input::same_code(code, &request.code()) {
        return Err(Kind::Refused.because("that is not this request's code"));
    }
    if path.exists() {
        return Err(Kind::Invalid.because("it exists; name a new file for the parcel")).at(path);
    }
    let mut phone = globals.phone()?;
    let (mut bytes, mut unsafe_saves) = (0, 0);
    for journal in phone.journals()? {
        let status = phone.status(journal)?;
        if status.role == Role::Device {
            unsafe_saves += status.pending_facts + status.orphaned_saves;
        }
    }
    if unsafe_saves > 0 {
        globals.output.hint(
            "Some saves are not acknowledged. If the new phone is lost before `move in`, they are lost.",
        );
    }
    crate::destination::write_file(path, |file| {
        phone.move_out(request)?;
        for index in 0.. {
            let Some(page) = phone.parcel_page(index)? else { break };
            write_page(file, &page).at(path)?;
            bytes += page.len() as u64;
        }
        Ok(())
    })?;
    Ok(Report::new(json!({ "parcel": path, "bytes": bytes, "has_unsafe_saves": unsafe_saves > 0 }))
        .line(format!("This phone has moved out. Its parcel has {}.", HumanBytes(bytes)))
        .hint("Run `kinfold move in` on the new phone. Keep this home until that has worked."))
}

fn write_page(file: &mut dyn Write, page: &[u8]) -> std::io::Result<()> {
    file.write_all(&(page.len() as u32).to_le_bytes())?;
    file.write_all(page)
}

fn move_in(globals: &Globals, path: &Path) -> Result<Report> {
    let (mut file, mut phone) = (input::open(path)?, globals.phone()?);
    while !phone.move_in(read_page(&mut file).at(path)?.into())? {}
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
