//! The metrics of a relay's part in a service of cells.

use kinfold_core::{CellFigures, Certainty, Forwarder, Time, TwinFigures};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::info::Info;

use super::{Figures, Labelled};
use crate::cells::PeerStatus;
use crate::relay::between::Between;
use crate::relay::supervisor::{Opening, Service};

impl Figures {
    pub(super) fn of_service(
        &mut self,
        service: &Service,
        between: &Between,
        opening: Option<&Opening>,
    ) {
        let (layout, post, tcp) = (between.layout(), &between.post, between.traffic());
        let place = Info::new([
            ("relay", post.name.clone()),
            ("site", layout.site_name(post.site).into()),
            ("cell", post.cell.map(|cell| cell.to_string()).unwrap_or_default()),
        ]);
        self.0.register("layout", "This relay's place in its service's layout", place);
        self.gauge("layout_number", layout.number(), "The layout that this relay works under");
        self.counter("relays_sent_bytes", tcp.sent_bytes, "Bytes written to other relays");
        self.counter("relays_received_bytes", tcp.received_bytes, "Bytes read from other relays");
        self.of_peers("twin", between.twins());
        self.of_peers("trunk", between.trunks());
        let now = service.clock.now();
        opening.and_then(|it| it.forwarder.as_deref()).inspect(|it| self.of_fronts(it, now));
        opening
            .and_then(|it| it.mailboxes.cell_figures(now))
            .inspect(|it| self.of_cell(it, between));
    }

    fn of_cell(&mut self, cell: &CellFigures, between: &Between) {
        let (layout, post) = (between.layout(), &between.post);
        let (certainty, it) = (cell.certainty, cell.counts);
        self.gauge(
            "disk_sure",
            certainty == Certainty::Sure,
            "Whether it has caught up since it started",
        );
        self.gauge(
            "disk_new",
            certainty == Certainty::New,
            "Whether its twins must refill its disk",
        );
        self.gauge(
            "mailboxes_damaged",
            cell.damaged_mailboxes,
            "Lost mailboxes that twins must refill",
        );
        self.gauge(
            "cell_whole",
            cell.is_whole(),
            "Whether either twin may go now, as far as it knows",
        );
        self.gauge("mailboxes_waiting", cell.waiting_mailboxes, "Mailboxes that wait for a twin");
        self.counter("rounds", it.rounds, "Rounds, once for each of their mailboxes");
        self.counter("rounds_doubted", it.doubted_rounds, "Those that only an unsure pair ended");
        self.counter("rounds_failed", it.failed_rounds, "Those that no twin ended");
        self.counter("pulls", it.pulls, "Times that a mailbox was compared with a twin's");
        self.counter("pulls_failed", it.failed_pulls, "Those that did not bring all");
        let mut gauge = |name: &str, read: fn(&TwinFigures) -> u64, help: &str| {
            let family = Labelled::<Gauge>::default();
            for twin in layout.twins_of(post) {
                let value = cell.twins.iter().find(|it| it.site == twin.site).map_or(0, read);
                family.get_or_create(&[("twin", twin.name.clone())]).set(value as i64);
            }
            self.0.register(name, help, family);
        };
        gauge("twin_queued_bytes", |it| it.queued_bytes, "What waits to be sent to the twin");
        gauge("twin_silent_seconds", |it| it.silent_ms / 1000, "For how long it has owed a reply");
        gauge(
            "twin_partitions_behind",
            |it| it.partitions_behind,
            "Partitions yet to take from it",
        );
    }

    fn of_peers(&mut self, kind: &'static str, peers: Vec<PeerStatus>) {
        let (up, ended) = (Labelled::<Gauge>::default(), Labelled::<Counter>::default());
        for peer in peers {
            let label = [(kind, peer.name)];
            up.get_or_create(&label).set(peer.fault.is_none().into());
            ended.get_or_create(&label).inc_by(peer.links_ended);
        }
        self.0.register(format!("{kind}_up"), format!("Whether the {kind}'s connections work"), up);
        let help = format!("The {kind}'s connections that have ended");
        self.0.register(format!("{kind}_links_ended"), help, ended);
    }

    fn of_fronts(&mut self, forwarder: &Forwarder, now: Time) {
        let (it, legs) = (forwarder.counts(), Labelled::<Counter>::default());
        for (to, count) in
            [("itself", it.own_legs), ("its_site", it.site_legs), ("another_site", it.far_legs)]
        {
            legs.get_or_create(&[("to", to.into())]).inc_by(count);
        }
        self.0.register("legs", "Times that a phone has been forwarded to a cell", legs);
        self.counter("legs_failed", it.failed_links, "Phones sent elsewhere because a leg failed");
        let help = "Cells with partitions to which this relay cannot forward";
        self.gauge("cells_unserved", forwarder.unserved_cells(now).len(), help);
    }
}
