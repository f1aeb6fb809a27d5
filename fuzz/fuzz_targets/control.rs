//! The socket between a command and `kinfold serve`, in both directions.
//!
//! If the first byte of an input is 0, the rest is written to a real host's socket. Otherwise it
//! picks one of [`COMMANDS`], and the rest is decoded as the reply.

#![no_main]

// The program keeps these modules to itself. `calls` is here twice, since `control` hides it too.
#[allow(dead_code, clippy::duplicate_mod)]
#[path = "../../crates/kinfold-cli/src/control/calls.rs"]
mod calls;
#[allow(dead_code, unused_imports)]
#[path = "../../crates/kinfold-cli/src/control/mod.rs"]
mod control;
#[allow(dead_code)]
#[path = "../../crates/kinfold-cli/src/failure.rs"]
mod failure;
#[allow(dead_code)]
#[path = "../../crates/kinfold-cli/src/output.rs"]
mod output;
#[allow(dead_code)]
#[path = "../../crates/kinfold-cli/src/settings.rs"]
mod settings;

use std::fs;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use calls::{Call, Session};
use control::{Host, PIECE_BYTES, STREAMED_BYTES, pages};
use failure::{Failure, Kind, Result};
use kinfold::{Acceptance, Hash, Holders, Invitation, JournalId, Operation, Phone, PhoneOptions};
use kinfold::{RecoveryLink, Request, Role, Scope, Version};
use kinfold_fuzz::Target;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

/// A call may rightly wait, so an exchange is cut after this much silence.
const SILENCE_MAX: Duration = Duration::from_millis(200);

/// Makes one call, with arguments that the host's phone knows.
type Command = fn(&mut Client, &Stage) -> Result<()>;

macro_rules! commands {
    ($stage:ident; $($name:ident($($argument:expr),*),)*) => {
        &[$(|client, #[allow(unused_variables)] $stage| client.$name($($argument),*).map(drop)),*]
    };
}

const COMMANDS: &[Command] = commands! { stage;
    notices(Duration::ZERO),
    relays(),
    card(),
    invite(Role::Guardian),
    accept(stage.invitation.clone()),
    admit(stage.acceptances[0].clone()),
    admitted(),
    found(Vec::new(), holders(&stage.acceptances)),
    holders(),
    propose(Operation::SetHolders(holders(&stage.acceptances[1..]))),
    operations(),
    recovery_link(stage.journal),
    recover(stage.link.clone()),
    recovery_progress(),
    hand_request(stage.request.clone()),
    questions(),
    answer(stage.journal, stage.request.id(), true),
    object(Hash([0; 32])),
    journals(),
    status(stage.journal),
    export_chain(stage.journal),
    health(),
    scrub(1),
    resign(stage.invitation.journal),
    wards(),
    put("note".into(), ByteBuf::from("value"), None),
    put_many(vec![("note".into(), ByteBuf::from("value"))]),
    check_fits(1),
    begin_put("note".into(), None),
    write(ByteBuf::from("value")),
    finish_put(),
    get("note".into(), Scope::History),
    read_part(stage.version.clone(), 0),
    list("".into(), Some("a".into()), 3, Scope::Latest),
    history("note".into(), Some(stage.version.save), 3),
    orphans(Some(stage.version.save), 3),
    read_many(vec![stage.version.clone()]),
    contexts(),
    delete("note".into(), Some(vec![stage.version.save])),
};

static STAGE: LazyLock<Stage> = LazyLock::new(|| Stage::start().unwrap());

kinfold_fuzz::fuzz!(Target { seeds, run });

struct Stage {
    host: Host,
    socket: PathBuf,
    journal: JournalId,
    acceptances: Vec<Acceptance>,
    invitation: Invitation,
    link: RecoveryLink,
    request: Request,
    version: Version,
}

/// What `calls` makes its calls on. It keeps the last one, and takes `reply` as the answer.
#[derive(Default)]
struct Client {
    call: Vec<u8>,
    reply: Vec<u8>,
}

fn seeds() -> Vec<Vec<u8>> {
    let stage = &*STAGE;
    let (mut seeds, mut all) = (Vec::new(), vec![0]);
    let mut session = Session::new(stage.host.phone.clone());
    for (side, command) in (1..).zip(COMMANDS) {
        let mut client = Client::default();
        drop(command(&mut client, stage));
        let call = postcard::from_bytes(&client.call[4..]).unwrap();
        let reply = stage.host.runtime.block_on(session.answer(call)).unwrap();
        all.extend(&client.call);
        seeds.extend([[&[0], &client.call[..]].concat(), [&[side], &reply[4..]].concat()]);
    }
    let answered = stage.send(&all[1..], None).unwrap();
    assert!(answered.windows(5).any(|it| it == b"value"), "no call gets to read a value");
    [seeds, vec![all]].concat()
}

fn run(input: &[u8]) {
    let (stage, Some((side, bytes))) = (&*STAGE, input.split_first()) else { return };
    if let Some(index) = side.checked_sub(1) {
        let mut client = Client { reply: bytes.to_vec(), ..Client::default() };
        drop(COMMANDS[usize::from(index) % COMMANDS.len()](&mut client, stage));
    } else if stays_offline(bytes) {
        drop(stage.send(bytes, Some(SILENCE_MAX)));
        stage.host.runtime.block_on(stage.host.phone.card()).expect("calls stopped the phone");
    }
}

/// A phone that went online would dial addresses from the inputs.
fn stays_offline(mut frames: &[u8]) -> bool {
    while let Some((length, rest)) = frames.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        let goes_online =
            matches!(postcard::from_bytes(rest), Ok(Call::connect { .. } | Call::sync { .. }));
        if goes_online {
            return false;
        }
        frames = rest.get(length..).unwrap_or_default();
    }
    true
}

impl Stage {
    /// Serves a phone that has a value and six guardians.
    fn start() -> Result<Self> {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("target");
        fs::create_dir_all(&folder)?;
        let home = tempfile::tempdir_in(folder)?.keep();
        fs::write(home.join("phone.toml"), "name = 'ann'")?;
        let host = Host::serve(&home, None)?;
        let (phone, runtime) = (host.phone.clone(), host.runtime.handle().clone());
        let open = |name: &str| {
            Phone::open(PhoneOptions { online: false, ..PhoneOptions::new(home.join(name)) })
        };
        runtime.block_on(async {
            let (journal, mut acceptances) = (phone.create_identity().await?, Vec::new());
            for name in ["a", "b", "c", "d", "e", "f"] {
                let invitation = phone.invite(Role::Guardian).await?;
                acceptances.push(open(name).await?.accept(&invitation).await?);
                phone.admit(&acceptances[acceptances.len() - 1]).await?;
            }
            phone.found(&[], &holders(&acceptances)).await?;
            phone.put(&"note".into(), b"value").await?;
            let version = phone.get(&"note".into(), Scope::Latest).await?.remove(0);
            let link = phone.recovery_link(journal).await?;
            let (_, request) = open("new").await?.recover(&link).await?;
            let friend = open("friend").await?;
            friend.create_identity().await?;
            let invitation = friend.invite(Role::Guardian).await?;
            let socket = home.join("run/serve.sock");
            Ok(Self { host, socket, journal, acceptances, invitation, link, request, version })
        })
    }

    /// Writes `frames`, and reads until the host has answered them all and hung up.
    fn send(&self, frames: &[u8], patience: Option<Duration>) -> io::Result<Vec<u8>> {
        let (mut stream, mut answered) = (UnixStream::connect(&self.socket)?, Vec::new());
        stream.set_read_timeout(patience)?;
        stream.set_write_timeout(patience)?;
        stream.write_all(frames)?;
        stream.shutdown(Shutdown::Write)?;
        stream.read_to_end(&mut answered).map(|_| answered)
    }
}

impl Client {
    fn call<T: DeserializeOwned>(&mut self, call: &Call) -> Result<T> {
        self.call = encode(call)?;
        postcard::from_bytes(&self.reply).map_err(|error| Kind::Failed.because(error))?
    }
}

/// A frame: a length and a body.
fn encode(message: &impl serde::Serialize) -> Result<Vec<u8>> {
    let body = postcard::to_stdvec(message).unwrap();
    Ok([&(body.len() as u32).to_le_bytes(), &body[..]].concat())
}

fn holders(acceptances: &[Acceptance]) -> Holders {
    let guardians: Vec<_> = acceptances.iter().map(Acceptance::phone).collect();
    Holders { threshold: guardians.len() as u8 / 2 + 1, guardians, friends: Vec::new(), wait_s: 0 }
}
