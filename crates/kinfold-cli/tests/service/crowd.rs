//! The load: phones that never listen, and that save, read and rotate until they are told to stop.
//!
//! Its script is written as it is played, so a test can wait for progress and not for a time.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

use kinfold::{Config, Contact};
use kinfold_fleet::generate::{Scenario, generate};
use kinfold_fleet::history::{Event, Writer};
use kinfold_fleet::run::handset::{Handset, Order, Report, Site};
use kinfold_fleet::script::{Action, Call, Line, Script, Step};
use tokio::runtime::{Builder, Runtime};

use crate::support::{PATIENCE, Repeater, check_history, until};

const IDENTITIES: usize = 12;
/// Each identity has two devices, and then five guardians.
const MEMBERS: usize = 7;
/// The pause between two steps.
const PACE: Duration = Duration::from_millis(50);
const NOTE_BYTES: u64 = 300;
const PHOTO_BYTES: u64 = 300_000;

pub struct Crowd {
    player: Repeater,
    stage: Arc<Stage>,
    done: Receiver<Result<(), String>>,
    _runtime: Runtime,
}

#[derive(Default)]
struct Stage {
    phones: OnceLock<HashMap<String, Handset>>,
    zero: OnceLock<Instant>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    script: Script,
    history: Vec<(f64, Event)>,
    /// When each line got its last answer.
    answered: BTreeMap<Line, f64>,
}

impl Crowd {
    pub fn start(dir: &Path, service: Contact) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (stage, (tell, done)) = (Arc::<Stage>::default(), channel());
        let (recorder, postman) = (Arc::downgrade(&stage), Arc::downgrade(&stage));
        let site = Arc::new(Site {
            runtime: runtime.handle().clone(),
            listener: None,
            config: Config { relays: vec![service], ..Config::default() },
            record: Box::new(move |event| on(&recorder, |stage| stage.note(event))),
            report: Box::new(move |report| match report {
                Report::Letter(letter) => {
                    on(&postman, |it| it.phone(&letter.to).send(Order::Letter(letter)))
                }
                Report::Done(_) => drop(tell.send(Ok(()))),
                Report::Failed(why) => drop(tell.send(Err(why))),
            }),
        });
        let people =
            format!("identities = {IDENTITIES}\ndevices = [2, 2]\nfriends = [0, 0]\nwakes = 0");
        let people = generate(&Scenario::parse(&people, &[]).unwrap()).unwrap();
        let spawn = |name: &String| Handset::spawn(&site, name.clone(), dir.join(name), 0.0);
        let phones = people.phones.iter().map(|it| (it.name.clone(), spawn(&it.name))).collect();
        let phones = stage.phones.get_or_init(|| phones);
        for identity in &people.identities {
            phones[&identity.devices[0]].send(Order::Found(identity.clone()));
        }
        await_done(&done, IDENTITIES);
        for phone in phones.values() {
            phone.set_online(true);
            phone.send(Order::AwaitReady);
        }
        await_done(&done, phones.len());

        stage.record.lock().unwrap().script = Script { steps: Vec::new(), ..people };
        stage.zero.get_or_init(Instant::now);
        let (shared, mut dice) = (stage.clone(), fastrand::Rng::with_seed(1));
        let player = Repeater::start(PACE, move || shared.improvise(&mut dice));
        Self { player, stage, done, _runtime: runtime }
    }

    /// The script's time.
    pub fn now(&self) -> f64 {
        self.stage.now()
    }

    /// Has each identity save a note and one of them rotate. Waits for those, and for every earlier
    /// step but the photos.
    pub fn await_notes_and_votes(&self) {
        self.all_save("news", NOTE_BYTES);
        let last = self.stage.play(0, 0, Call::Rotate);
        self.stage.await_answers("notes and votes", |it| it.line <= last && !is(it, PHOTO_BYTES));
    }

    /// Has each identity save a note, and waits until `count` of them are acknowledged, and no more.
    pub fn await_notes_of(&self, count: usize) {
        let lines = self.all_save("news", NOTE_BYTES);
        let served = until(&format!("the notes of {count} identities"), || {
            let answered = &self.stage.record.lock().unwrap().answered;
            let served = lines.iter().filter(|line| answered.contains_key(line)).count();
            (served >= count).then_some(served)
        });
        assert_eq!(served, count);
    }

    /// Has each identity save a photo.
    pub fn save_photos(&self) {
        self.all_save("photo", PHOTO_BYTES);
    }

    fn all_save(&self, key: &str, bytes: u64) -> Vec<Line> {
        let save = |identity| self.stage.play(identity, 0, Call::Put { key: key.into(), bytes });
        (0..IDENTITIES).map(save).collect()
    }

    /// The longest wait of a note that was acknowledged after `since`.
    pub fn longest_wait(&self, since: f64) -> f64 {
        let Record { script, answered, .. } = &*self.stage.record.lock().unwrap();
        let notes = script.steps.iter().filter(|step| is(step, NOTE_BYTES));
        let wait = |note: &Step| Some(answered.get(&note.line).filter(|t| **t > since)? - note.at);
        notes.filter_map(wait).fold(0.0, f64::max)
    }

    /// Waits for all that was begun, has every member read, and checks the whole history.
    pub fn finish(self, dir: &Path) {
        let Self { player, stage, done, _runtime } = self;
        player.stop();
        stage.await_answers("every save", |_| true);
        for identity in 0..IDENTITIES {
            (0..MEMBERS).for_each(|member| _ = stage.play(identity, member, Call::Read));
        }
        stage.await_answers("the last reads", |_| true);
        let phones = stage.phones.get().unwrap();
        phones.values().for_each(|phone| phone.send(Order::Stop));
        await_done(&done, phones.len());

        let Record { mut script, history, .. } = std::mem::take(&mut *stage.record.lock().unwrap());
        script.steps.push(Step { line: Line::MAX, at: stage.now(), action: Action::End });
        let (script_path, history_path) = (dir.join("script.jsonl"), dir.join("history.jsonl"));
        script.write(File::create(&script_path).unwrap()).unwrap();
        let mut writer = Writer::create(&history_path).unwrap();
        for (t, event) in history {
            if let Event::Refused { line, why } | Event::Busy { line, why } = &event {
                let step = script.step(*line).unwrap();
                let is_read = matches!(step.action, Action::Call { call: Call::Read, .. });
                assert!(is_read, "{step:?} was not taken: {why}");
            }
            writer.write(t, event).unwrap();
        }
        writer.flush().unwrap();
        check_history(&script_path, &history_path, &[]);
    }
}

impl Stage {
    fn now(&self) -> f64 {
        self.zero.get().map_or(0.0, |zero| zero.elapsed().as_secs_f64())
    }

    fn phone(&self, name: &str) -> &Handset {
        &self.phones.get().unwrap()[name]
    }

    /// Plays a random step. The first identities and keys are far busier than the last.
    fn improvise(&self, dice: &mut fastrand::Rng) {
        let mut uneven = |count: usize| (dice.f64().powi(3) * count as f64) as usize;
        let (identity, key) = (uneven(IDENTITIES), format!("notes/{}", uneven(50)));
        let (members, call) = match dice.u8(..200) {
            0 => (1, Call::Rotate),
            1..3 => (2, Call::Put { key: "photo".into(), bytes: PHOTO_BYTES }),
            3..13 => (MEMBERS, Call::Read),
            13..23 => (2, Call::Delete { key }),
            _ => (2, Call::Put { key, bytes: NOTE_BYTES }),
        };
        self.play(identity, dice.usize(..members), call);
    }

    fn play(&self, identity: usize, member: usize, call: Call) -> Line {
        let script = &mut self.record.lock().unwrap().script;
        let identity = &script.identities[identity];
        let phone = identity.members().nth(member).unwrap().clone();
        let action = Action::Call { identity: identity.name.clone(), phone, call };
        self.act(script, action)
    }

    fn act(&self, Script { phones, identities, steps }: &mut Script, action: Action) -> Line {
        let line = (phones.len() + identities.len() + steps.len() + 1) as Line;
        let Action::Call { phone, .. } = &action else { unreachable!() };
        let handset = self.phone(phone);
        let step = Step { line, at: self.now(), action };
        steps.push(step.clone());
        handset.send(Order::Step(step));
        line
    }

    fn note(&self, event: Event) {
        let mut record = self.record.lock().unwrap();
        if let Event::Acked { line }
        | Event::Done { line }
        | Event::View { line, .. }
        | Event::Refused { line, .. }
        | Event::Busy { line, .. } = event
        {
            record.answered.insert(line, self.now());
        }
        record.history.push((self.now(), event));
    }

    fn await_answers(&self, what: &str, is_awaited: impl Fn(&Step) -> bool) {
        until(what, || {
            let Record { script, answered, .. } = &*self.record.lock().unwrap();
            let mut awaited = script.steps.iter().filter(|step| is_awaited(step));
            awaited.all(|step| answered.contains_key(&step.line)).then_some(())
        });
    }
}

fn on(stage: &Weak<Stage>, act: impl FnOnce(&Stage)) {
    if let Some(stage) = stage.upgrade() {
        act(&stage);
    }
}

/// Whether a step saves a value of this size.
fn is(step: &Step, size: u64) -> bool {
    matches!(step.action, Action::Call { call: Call::Put { bytes, .. }, .. } if bytes == size)
}

fn await_done(done: &Receiver<Result<(), String>>, count: usize) {
    (0..count).for_each(|_| done.recv_timeout(PATIENCE).unwrap().unwrap());
}
