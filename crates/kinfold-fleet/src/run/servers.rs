//! What a run asks of its servers, whether they are separate relays or a service.

use anyhow::ensure;
use kinfold::{Contact, UrgentMail};

use super::Options;
use super::folder::Folder;
use super::relays::Relays;
use crate::history::Event;
use crate::relaying::SITES;
use crate::script::{RelayState, Script, SiteState};
use crate::sites::network::Network;
use crate::sites::{Balancing, Plan, Server, Service, State};

pub trait Servers {
    /// The relays, as phones are told of them.
    fn contacts(&self) -> anyhow::Result<Vec<Contact>>;
    /// Leaves all that they have used so far out of their `stats`.
    fn start_meters(&mut self) -> anyhow::Result<()>;
    /// Does a `relays` line. An index past the last relay names none.
    fn set_relays(&mut self, state: RelayState, only: Option<usize>) -> anyhow::Result<()>;
    /// Does a `site` line.
    fn set_site(&mut self, site: usize, state: SiteState) -> anyhow::Result<()>;
    /// Does a `cells` line, which means nothing to separate relays.
    fn set_cells(&mut self, _count: u16) -> anyhow::Result<()> {
        Ok(())
    }
    /// The `stats` of each, summed over its lives. It is the last call.
    fn finish(&mut self) -> anyhow::Result<Vec<Event>>;
}

pub fn start(
    folder: &Folder,
    &Options { relaying, bucket, .. }: &Options,
    script: &Script,
    mail: Option<UrgentMail>,
) -> anyhow::Result<Box<dyn Servers>> {
    let relays = relaying.count();
    ensure!(relays > 0 || relaying.is_direct(), "phones that do not listen need a relay");
    let Some(first) = relaying.cells else {
        let network = script.has_site(SiteState::Silent).then(Network::new).transpose()?;
        return Ok(Box::new(Relays::start(folder, relays, mail, network)?));
    };
    let mut plan = Plan { bucket, ..Plan::of_twins(script.cells_max(first).into(), relays) };
    if let Some(mail) = mail {
        plan.relay_settings.insert("urgent_mail".into(), toml::Value::try_from(mail)?);
    }
    let service = Service::start(&std::env::current_exe()?, &folder.service(), plan)?;
    if first < script.cells_max(first) {
        service.balance_over(first)?.wait();
    }
    Ok(Box::new(Sites { balancing: None, service, running: [State::Up; SITES] }))
}

struct Sites {
    balancing: Option<Balancing>,
    service: Service,
    /// How each site's living servers are: up, cut off or frozen.
    running: [State; SITES],
}

impl Servers for Sites {
    fn contacts(&self) -> anyhow::Result<Vec<Contact>> {
        Ok(vec![self.service.contact()?])
    }

    fn start_meters(&mut self) -> anyhow::Result<()> {
        self.service.start_meters()
    }

    fn set_relays(&mut self, state: RelayState, only: Option<usize>) -> anyhow::Result<()> {
        let is_meant = |index| only.is_none_or(|only| only == index);
        for (site, running) in self.running.into_iter().enumerate() {
            let relays = self.service.servers(|it| {
                it.site() == Some(site) && matches!(it, Server::Relay(index) if is_meant(index))
            });
            if state == RelayState::Wipe {
                self.service.empty(&relays)?;
            } else if state != RelayState::Up {
                self.service.set(&relays, State::Down)?;
            }
            if state != RelayState::Down {
                self.service.set(&relays, running)?;
            }
        }
        Ok(())
    }

    fn set_site(&mut self, site: usize, state: SiteState) -> anyhow::Result<()> {
        let Self { service, running, .. } = self;
        running[site] = match state {
            SiteState::Down => return service.set_site(site, State::Down),
            SiteState::Snapshot => return service.snapshot_site(site),
            SiteState::Cut if running[site] == State::Silent => State::Silent,
            SiteState::Cut => State::Cut,
            SiteState::Silent => State::Silent,
            SiteState::Up => State::Up,
            SiteState::PutBack => service.put_site_back(site).map(|()| State::Up)?,
            SiteState::Empty => service.empty_site(site).map(|()| State::Up)?,
        };
        let will_run = |server| running[site] == State::Up || service.state(server) != State::Down;
        service.set(&service.servers(|it| it.site() == Some(site) && will_run(it)), running[site])
    }

    fn set_cells(&mut self, count: u16) -> anyhow::Result<()> {
        self.balancing = Some(self.service.balance_over(count)?);
        Ok(())
    }

    fn finish(&mut self) -> anyhow::Result<Vec<Event>> {
        Ok(self
            .service
            .usage()?
            .iter()
            .map(|(server, used)| used.event(server.to_string()))
            .collect())
    }
}
