//! Draws a script from a scenario.
//!
//! Losses and operations are drawn first, since they decide which phones can act when.

mod draw;
mod scenario;

use std::ops::Range;

pub(crate) use kinfold::cells::merge_settings as merge;
use rand::RngExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
pub use scenario::{Faults, Operations, Outage, Scenario, SiteOutage};

use self::draw::{Draw, whole_ms};
use crate::script::{
    Action, Call, Fault, Identity, PhoneSpec, RelayState, Script, SiteState, Step,
};

/// How often an act is drawn again when it falls on a phone that cannot act.
const TRIES_MAX: usize = 100;

/// The script of a scenario. Its steps are numbered as [`Script::write`] lays them out.
pub fn generate(scenario: &Scenario) -> anyhow::Result<Script> {
    scenario.check()?;
    let mut generator = Generator {
        scenario,
        draw: Draw::new(scenario),
        script: Script::default(),
        in_use: Vec::new(),
        people: Vec::new(),
        holders: Vec::new(),
    };
    scenario.pushes.into_iter().for_each(|pushes| generator.step(0.0, Action::Pushes(pushes)));
    generator.population();
    generator.losses();
    generator.operations();
    generator.saves_and_reads()?;
    generator.disk_faults();
    generator.outages();
    Ok(generator.finish())
}

struct Generator<'a> {
    scenario: &'a Scenario,
    draw: Draw<'a>,
    script: Script,
    /// For each phone, when its owner uses it. It is lost at the end.
    in_use: Vec<Range<f64>>,
    people: Vec<Person>,
    /// The phones that hold journals for others.
    holders: Vec<usize>,
}

/// An identity's phones, as its owner believes them to be after the operations drawn so far.
#[derive(Default)]
struct Person {
    devices: Vec<usize>,
    guardians: Vec<usize>,
    friends: Vec<usize>,
    recovered: bool,
}

impl Generator<'_> {
    fn population(&mut self) {
        let scenario = self.scenario;
        for person in 0..scenario.identities {
            let count = self.draw.count(scenario.devices);
            let devices = (1..=count).map(|n| self.phone(format!("u{person}-{n}"), 0.0)).collect();
            self.people.push(Person { devices, ..Person::default() });
        }
        let seats = scenario.identities
            * (2 * scenario.guardians + scenario.friends.0 + scenario.friends.1)
            / 2;
        let count = (seats / scenario.journals_held).max(scenario.holder_phones_min());
        self.holders = self.people.iter().take(count).map(|person| person.devices[0]).collect();
        for (index, person) in self.people.iter_mut().enumerate() {
            let seats = scenario.guardians + self.draw.count(scenario.friends);
            let drawn = self.holders.sample(&mut self.draw.rng, seats + 1).copied();
            person.guardians =
                drawn.filter(|&phone| phone != person.devices[0]).take(seats).collect();
            person.friends = person.guardians.split_off(scenario.guardians);
            self.script.identities.push(Identity {
                name: format!("u{index}"),
                devices: names(&self.script, &person.devices),
                guardians: names(&self.script, &person.guardians),
                friends: names(&self.script, &person.friends),
                threshold: scenario.threshold() as u8,
                recovery_wait_s: 0,
            });
        }
    }

    fn losses(&mut self) {
        for _ in 0..self.total(self.scenario.faults.lose, self.in_use.len()) {
            let (phone, at) = (self.draw.count((0, self.in_use.len() - 1)), self.draw.daytime());
            self.lose(phone, at);
        }
    }

    fn operations(&mut self) {
        let mix = &self.scenario.operations;
        let saves = self.total(self.scenario.saves, self.people.len());
        let count = saves.checked_div(mix.every_saves as usize).unwrap_or(0);
        let mut times: Vec<f64> = (0..count).map(|_| self.draw.daytime()).collect();
        times.sort_by(f64::total_cmp);
        for at in times {
            let kind = self.draw.rng.random::<f64>();
            self.persist(|this| {
                let person = this.draw.count((0, this.people.len() - 1));
                if this.people[person].recovered {
                    None
                } else if kind < mix.recovery_share {
                    this.recover(person, at)
                } else if kind < mix.recovery_share + mix.guardian_change_share {
                    this.change_guardian(person, at)
                } else {
                    let phone = this.draw.pick(&this.people[person].devices)?;
                    this.call(at, person, phone, Call::Rotate)
                }
            });
        }
    }

    /// Every change of one identity comes from its first device, so that they queue in order.
    fn change_guardian(&mut self, person: usize, at: f64) -> Option<()> {
        let newcomer = self.draw.pick(&self.holders)?;
        let Person { devices, guardians, friends, .. } = &self.people[person];
        let seated = [devices, guardians, friends].iter().any(|phones| phones.contains(&newcomer));
        if seated || !self.in_use[newcomer].contains(&at) {
            return None;
        }
        let mut guardians = guardians.clone();
        let lost = guardians.iter().position(|&phone| !self.in_use[phone].contains(&at));
        guardians.remove(lost.unwrap_or(0));
        guardians.push(newcomer);
        let call = Call::SetGuardians { guardians: names(&self.script, &guardians) };
        self.call(at, person, devices[0], call)?;
        self.people[person].guardians = guardians;
        Some(())
    }

    /// The owner loses every device, recovers on a new one, and saves again a day later.
    fn recover(&mut self, person: usize, at: f64) -> Option<()> {
        let Person { devices, guardians, .. } = &self.people[person];
        let approvers = names(&self.script, guardians);
        for device in devices.clone() {
            self.lose(device, at);
        }
        let rivals = usize::from(self.draw.chance(self.scenario.operations.rival_share));
        for suffix in &["new", "rival"][..=rivals] {
            let phone = self.phone(format!("u{person}-{suffix}"), at);
            self.call(at, person, phone, Call::Recover { approvers: approvers.clone() })?;
            self.in_use[phone].start += self.scenario.day_s;
            self.people[person].devices.push(phone);
        }
        self.people[person].recovered = true;
        Some(())
    }

    fn saves_and_reads(&mut self) -> anyhow::Result<()> {
        let scenario = self.scenario;
        let activity = WeightedIndex::new(self.people.iter().map(|_| self.draw.activity()))?;
        let saves = self.total(scenario.saves, self.people.len());
        for count in 0..saves + self.total(scenario.photos, self.people.len()) {
            self.persist(|this| {
                let person = activity.sample(&mut this.draw.rng);
                let phone = this.draw.pick(&this.people[person].devices)?;
                let at = match this.draw.chance(scenario.offline_save_share) {
                    true => this.draw.daytime(),
                    false => this.draw.awake(&this.script.phones[phone]),
                };
                if count >= saves {
                    let photo = this.draw.photo();
                    return this.call(at, person, phone, photo);
                }
                let key = this.draw.key();
                let call = match this.draw.chance(scenario.delete_share) {
                    true => Call::Delete { key },
                    false => Call::Put { key, bytes: this.draw.value_bytes() },
                };
                this.call(at, person, phone, call)
            });
        }
        for _ in 0..self.total(scenario.reads, self.people.len()) {
            self.persist(|this| {
                let person = this.draw.count((0, this.people.len() - 1));
                let Person { devices, guardians, friends, .. } = &this.people[person];
                let phone = this.draw.pick(&[&devices[..], guardians, friends].concat())?;
                let at = this.draw.between(0.0, scenario.end_s());
                this.call(at, person, phone, Call::Read)
            });
        }
        Ok(())
    }

    fn disk_faults(&mut self) {
        let faults = &self.scenario.faults;
        for (rate, fault) in [
            (faults.crash, Fault::Crash),
            (faults.wipe, Fault::Wipe),
            (faults.restore, Fault::Restore { everything: false }),
            (faults.restore_everything, Fault::Restore { everything: true }),
        ] {
            for _ in 0..self.total(rate, self.in_use.len()) {
                self.persist(|this| this.disk_fault(fault));
            }
        }
    }

    fn disk_fault(&mut self, fault: Fault) -> Option<()> {
        let phone = self.draw.count((0, self.in_use.len() - 1));
        let at = match fault {
            Fault::Crash => self.draw.awake(&self.script.phones[phone]),
            _ => self.draw.daytime(),
        };
        self.in_use[phone].contains(&at).then_some(())?;
        if let Fault::Restore { everything } = fault {
            let earlier = self.draw.between(self.in_use[phone].start, at).min(at);
            self.fault(earlier, phone, Fault::Backup { everything });
        }
        self.fault(at, phone, fault);
        Some(())
    }

    fn outages(&mut self) {
        let scenario = self.scenario;
        for &Outage { index, down_day, up_day, wiped } in &scenario.faults.relays {
            let back = if wiped { RelayState::Wipe } else { RelayState::Up };
            for (day, state) in [(Some(down_day), RelayState::Down), (up_day, back)] {
                if let Some(day) = day {
                    self.step(whole_ms(day * scenario.day_s), Action::Relays { state, index });
                }
            }
        }
        for &SiteOutage { index, down_day, up_day, cut } in &scenario.faults.sites {
            let state = if cut { SiteState::Cut } else { SiteState::Down };
            self.step(whole_ms(down_day * scenario.day_s), Action::Site { index, state });
            if let Some(day) = up_day {
                let state = SiteState::Up;
                self.step(whole_ms(day * scenario.day_s), Action::Site { index, state });
            }
        }
    }

    fn finish(mut self) -> Script {
        let end = whole_ms(self.scenario.end_s());
        for phone in 0..self.in_use.len() {
            self.fault(self.in_use[phone].end, phone, Fault::Lose);
        }
        self.script.steps.retain(|step| step.at <= end);
        self.step(end, Action::End);
        let Script { phones, identities, steps } = &mut self.script;
        steps.sort_by(|a, b| a.at.total_cmp(&b.at));
        for (line, step) in ((phones.len() + identities.len() + 1) as u64..).zip(steps) {
            step.line = line;
        }
        self.script
    }

    /// How many things happen at a daily `rate` for each of `population`.
    fn total(&self, rate: f64, population: usize) -> usize {
        (rate * population as f64 * self.scenario.days).round() as usize
    }

    /// Draws an act until it is possible. It gives up only when nearly every phone is lost.
    fn persist(&mut self, mut act: impl FnMut(&mut Self) -> Option<()>) {
        (0..TRIES_MAX).find_map(|_| act(self));
    }

    fn phone(&mut self, name: String, from: f64) -> usize {
        let plain = PhoneSpec::new(name, self.draw.windows());
        let mbit = self.draw.mbit().unwrap_or(plain.mbit);
        self.script.phones.push(PhoneSpec { mbit, ..plain });
        self.in_use.push(from..f64::INFINITY);
        self.in_use.len() - 1
    }

    fn lose(&mut self, phone: usize, at: f64) {
        self.in_use[phone].end = self.in_use[phone].end.min(at);
    }

    /// Adds a call, unless the phone is not in use then.
    fn call(&mut self, at: f64, person: usize, phone: usize, call: Call) -> Option<()> {
        self.in_use[phone].contains(&at).then(|| {
            let identity = self.script.identities[person].name.clone();
            let phone = self.script.phones[phone].name.clone();
            self.step(at, Action::Call { identity, phone, call });
        })
    }

    fn fault(&mut self, at: f64, phone: usize, fault: Fault) {
        self.step(at, Action::Fault { phone: self.script.phones[phone].name.clone(), fault });
    }

    fn step(&mut self, at: f64, action: Action) {
        self.script.steps.push(Step { line: 0, at, action });
    }
}

fn names(script: &Script, phones: &[usize]) -> Vec<String> {
    phones.iter().map(|&phone| script.phones[phone].name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    fn script(settings: &str) -> Script {
        generate(&Scenario::parse(settings, &[]).unwrap()).unwrap()
    }

    fn calls(script: &Script) -> impl Iterator<Item = (&String, &Call)> {
        script.steps.iter().filter_map(|step| match &step.action {
            Action::Call { identity, call, .. } => Some((identity, call)),
            _ => None,
        })
    }

    #[test]
    fn every_scenario_gives_a_script_that_reads_back_the_same() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        let files = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
        for file in files.filter(|file| file.is_file()) {
            let scenario = Scenario::load(&file, &["identities = 60".into()]);
            let script = generate(&scenario.unwrap()).unwrap();
            let mut text = Vec::new();
            script.write(&mut text).unwrap();
            assert_eq!(Script::parse(str::from_utf8(&text).unwrap()).unwrap(), script);
        }
    }

    #[test]
    fn the_seed_decides_the_script() {
        assert_eq!(script("identities = 20"), script("identities = 20"));
        assert_ne!(script("identities = 20"), script("identities = 20\nseed = 2"));
    }

    #[test]
    fn the_default_population_has_the_stated_shape() {
        let script = script("");
        let count = |test: fn(&Call) -> bool| calls(&script).filter(|(_, call)| test(call)).count();
        assert_eq!(count(|call| matches!(call, Call::Put { .. } | Call::Delete { .. })), 60_000);
        assert!((360..410).contains(&count(|call| *call == Call::Rotate)));
        assert!((50..95).contains(&count(|call| matches!(call, Call::SetGuardians { .. }))));
        assert!((12..45).contains(&count(|call| matches!(call, Call::Recover { .. }))));
        assert!(count(|call| matches!(call, Call::Put { bytes: 65_537.., .. })) > 5);

        let mut held = HashMap::<_, usize>::new();
        for identity in &script.identities {
            for phone in identity.guardians.iter().chain(&identity.friends) {
                *held.entry(phone).or_default() += 1;
            }
        }
        assert!((28..=32).contains(&(held.values().sum::<usize>() / held.len())));

        let mut acts = HashMap::<_, usize>::new();
        calls(&script).for_each(|(identity, _)| *acts.entry(identity).or_default() += 1);
        assert!(acts.values().any(|&count| count > 10 * 60));

        let windows = script.phones.iter().flat_map(|phone| &phone.windows);
        let online_s: f64 = windows.map(|window| window.end - window.start).sum();
        assert!((1170.0..=1200.0).contains(&(online_s / 3.0 / script.phones.len() as f64)));
    }

    #[test]
    fn a_scenario_has_its_photos_and_loses_its_sites() {
        let outages = "[{index = 2, down_day = 0.25, up_day = 0.5, cut = true}]";
        let script = script(&format!("identities = 20\nphotos = 3\nfaults.sites = {outages}"));
        let photos = calls(&script).filter(|(_, call)| {
            matches!(call, Call::Put { key, bytes: 0x10_0000.. } if key.starts_with("photos/"))
        });
        assert_eq!(photos.count(), 60);
        let sites = script.steps.iter().filter_map(|step| match step.action {
            Action::Site { index: 2, state } => Some((step.at, state)),
            _ => None,
        });
        assert!(sites.eq([(21_600.0, SiteState::Cut), (43_200.0, SiteState::Up)]));
    }

    #[test]
    fn links_and_wakes_spread_over_their_ranges() {
        let script = script("identities = 100\nwakes = 1\nwake_s = [8, 30]\nmbit = [1, 100]");
        let mut speeds = Vec::from_iter(script.phones.iter().map(|phone| phone.mbit));
        let windows = script.phones.iter().flat_map(|phone| &phone.windows);
        let mut lengths = Vec::from_iter(windows.map(|it| whole_ms(it.end - it.start)));
        for (drawn, all, middle) in
            [(&mut speeds, 1.0..=100.0, 7.0..14.0), (&mut lengths, 8.0..=30.0, 17.0..21.0)]
        {
            drawn.sort_by(f64::total_cmp);
            assert!(drawn.iter().all(|it| all.contains(it)));
            assert!(middle.contains(&drawn[drawn.len() / 2]));
        }
    }

    #[test]
    fn a_bad_scenario_names_its_field() {
        for (text, field) in [
            ("wake = 4", "wake"),
            ("identities = 3", "identities"),
            ("identities = 1000000000", "saves"),
            ("delete_share = 2", "delete_share"),
            ("days = -1", "days"),
            ("friends = [0, 5]", "friends"),
            ("photo_bytes = [2, 1]", "photo_bytes"),
            ("wake_s = [30, 8]", "wake_s"),
            ("mbit = [0, 1]", "mbit"),
            ("faults.sites = [{index = 3, down_day = 0}]", "index"),
        ] {
            let error = Scenario::parse(text, &[]).and_then(|scenario| generate(&scenario));
            assert!(format!("{:#}", error.unwrap_err()).contains(&format!("`{field}`")), "{text}");
        }
    }
}
