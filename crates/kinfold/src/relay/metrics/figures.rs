//! Every metric, with its help text.
//!
//! The relay's parts keep plain counts, and each scrape reads those into a registry of its own.

mod between;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kinfold_core::Mailboxes;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::relay::supervisor::{Opening, Service};

const HOUR: f64 = 3600.0;
const DAY: f64 = 24.0 * HOUR;
const QUORUM_BOUNDS_S: [f64; 12] = [
    1.0,
    10.0,
    60.0,
    600.0,
    HOUR,
    3.0 * HOUR,
    6.0 * HOUR,
    12.0 * HOUR,
    DAY,
    3.0 * DAY,
    7.0 * DAY,
    30.0 * DAY,
];

type Labelled<M> = Family<[(&'static str, String); 1], M>;

/// How long saves have waited for a quorum, since the relay started.
pub struct QuorumWaits {
    ended: Histogram,
    swept: Histogram,
}

struct Figures(Registry);

impl QuorumWaits {
    pub fn new() -> Self {
        Self { ended: Histogram::new(QUORUM_BOUNDS_S), swept: Histogram::new(QUORUM_BOUNDS_S) }
    }

    pub fn follow(&self, mailboxes: &Mailboxes) {
        let into = |histogram: Histogram| move |seconds| histogram.observe(seconds as f64);
        mailboxes.time_saves(into(self.ended.clone()), into(self.swept.clone()));
    }
}

/// While the disk is down, it leaves out what only the open mailboxes know.
pub fn gather(service: &Service) -> Registry {
    let (mut figures, opening) =
        (Figures(Registry::with_prefix("kinfold")), service.opening().ok());
    figures.gauge("disk_open", opening.is_some(), "Whether the mailboxes are open");
    figures.gauge("healthy", super::check_health(service).is_ok(), "Whether /health answers 200");
    figures.gauge("start_time_seconds", service.started_s, "When the relay started, in Unix time");
    figures.of_relay(service);
    figures.of_network(service);
    figures.of_waits(service);
    figures.of_bucket(service, opening.as_deref());
    figures.of_pushes(service);
    service
        .between
        .iter()
        .for_each(|between| figures.of_service(service, between, opening.as_deref()));
    if let Some(opening) = &opening {
        figures.of_mailboxes(opening);
    }
    figures.0
}

impl Figures {
    fn of_relay(&mut self, Service { options, settings, disk_failures, .. }: &Service) {
        let version = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
        self.0.register("build", "The release that this relay runs", version);
        self.count("disk_failures", disk_failures, "Errors after which the disk was opened again");
        let (list, limits) = (&settings.directory, &options.limits);
        self.gauge("relays", list.relays().len(), "Relays in the list");
        self.gauge("relay_list_version", list.version().unwrap_or(0), "The signed list's version");
        self.gauge("connections_max", options.connections_max, "The bound on connections");
        self.gauge("backlog_max_bytes", limits.window_bytes, "The setting window_bytes");
    }

    fn of_network(&mut self, service: &Service) {
        let (tcp, shakes) = (service.settings.meter.read(), service.handshakes.lock().clone());
        self.counter("tcp_sent_bytes", tcp.sent_bytes, "Bytes written to phones");
        self.counter("tcp_received_bytes", tcp.received_bytes, "Bytes read from phones");
        self.counter("tcp_handshake_bytes", tcp.handshake_bytes, "Bytes that handshakes took");
        self.counter("tcp_connections", tcp.connections, "Handshakes completed");
        self.counter("handshakes_failed", shakes.failed, "Handshakes that failed or were refused");
        self.counter("handshakes_refused", shakes.refused, "Handshakes refused for overload");
        let help = "Connections dropped at address_connections_max";
        self.counter("connections_over_address_bound", shakes.over_address_bound, help);
        let begun = Labelled::<Counter>::default();
        for (version, count) in shakes.versions {
            begun.get_or_create(&[("wire_version", version.to_string())]).inc_by(count);
        }
        begun.get_or_create_owned(&[("wire_version", crate::WIRE_VERSION.to_string())]);
        self.0.register("handshakes", "Handshakes begun, by the phone's wire version", begun);
    }

    fn of_waits(&mut self, Service { waits, .. }: &Service) {
        let ([other, hurried], QuorumWaits { ended, swept }) = (&waits.frames, &waits.quorum);
        for (name, histogram, help) in [
            ("hurried_frame", hurried, "Work on a save, vote or receipt, without its commit"),
            ("other_frame", other, "Work on a frame of a backlog"),
            ("disk_work", &waits.disk, "Work that had to wait for the disk"),
            ("quorum_wait", ended, "From a save's arrival to its quorum, once for each burst"),
            ("oldest_pending", swept, "Each swept mailbox's oldest wait for a quorum, or 0"),
        ] {
            self.0.register(format!("{name}_seconds"), help, histogram.clone());
        }
    }

    fn of_mailboxes(&mut self, Opening { mailboxes, host, .. }: &Opening) {
        if let Ok(count) = mailboxes.journal_count() {
            self.gauge("journals", count, "Mailboxes that the relay holds");
        }
        self.gauge("connections", host.connection_count(), "Connections from phones");
        self.gauge("inbound_bytes", host.arriving_bytes(), "Large frames that are arriving");
        self.gauge("outbound_bytes", host.outbound_bytes.load(Relaxed), "Bytes queued for sockets");
        self.gauge("backlog_bytes", mailboxes.backlog_bytes(), "Backlog sent and not confirmed");
        let it = mailboxes.counters();
        self.gauge("links", it.links, "Phones that are being served");
        self.gauge("channels", it.channels, "Journals that are open for those phones");
        let help = "The setting total_bytes_max, or less if the disks fill first";
        self.gauge("held_max_bytes", mailboxes.capacity_bytes(), help);
        self.gauge("held_bytes", it.held_bytes, "The size of all mailboxes, without the bucket");
        self.counter("facts_stored", it.facts_stored, "Facts taken");
        self.counter("statements_stored", it.statements_stored, "Receipts, votes and the like");
        self.counter("commits_applied", it.commits_applied, "Changes that guardians agreed on");
        self.counter("refused", it.refused, "Input that was forged, malformed or from a stranger");
        self.counter("busy_sent", it.busy_sent, "Answers to wait, or to try another relay");
        self.counter("full_sent", it.full_sent, "Answers that a quota or the disk is full");
        self.counter("unadmitted_sent", it.unadmitted_sent, "Refusals for a ban or for no pass");
        self.counter("frames_sent", it.frames_sent, "Frames sent");
        self.counter("frames_received", it.frames_received, "Frames received");
        self.counter("bytes_sent", it.bytes_sent, "Bytes of the frames sent");
        self.counter("bytes_received", it.bytes_received, "Bytes of the frames received");
        self.counter("store_commits", it.store_commits, "Group commits to the disk");
        self.counter("busy_received", it.busy_received, "Always 0 on a relay");
        self.counter("vault_writes", it.vault_writes, "Always 0 on a relay");
    }

    fn of_bucket(&mut self, service: &Service, opening: Option<&Opening>) {
        let Some(bucket) = &service.bucket else { return };
        let (it, hauls) = (bucket.client.counts(), opening.map(|it| it.mailboxes.haul_count()));
        self.gauge("bucket_up", bucket.client.fault().is_none(), "Whether the bucket works");
        self.gauge("bucket_hauls", hauls.unwrap_or(0), "Mailboxes that wait for the bucket");
        self.count("bucket_puts", &it.puts, "Objects written");
        self.count("bucket_put_bytes", &it.put_bytes, "Bytes of the objects written");
        self.count("bucket_reads", &it.reads, "Reads from objects");
        self.count("bucket_read_bytes", &it.read_bytes, "Bytes read from objects");
        self.count("bucket_deletes", &it.deletes, "Objects deleted");
        self.count("bucket_failures", &it.failures, "Requests to the bucket that failed");
        self.count("bucket_missing", &it.missing, "Reads of objects that are gone or unreadable");
        self.count("bucket_spared", &it.spared, "Objects left to another copy of the store");
        self.count(
            "bucket_objections",
            &it.objections,
            "Needed objects that a store has condemned",
        );
    }

    fn of_pushes(&mut self, service: &Service) {
        let Some(pusher) = &service.pusher else { return };
        let it = &pusher.counts;
        self.gauge("push_phones", pusher.waking.phones(), "Phones in this relay's plan of pushes");
        self.count("pushes_planned", &it.pushes_planned, "Pushes that were due");
        self.count("pushes_delivered", &it.pushes_delivered, "Pushes that a provider took");
        self.count("pushes_dropped", &it.pushes_dropped, "Pushes that were given up");
        self.count("push_requests_failed", &it.push_requests_failed, "Failed requests to push");
        self.count("push_tokens_dead", &it.push_tokens_dead, "Tokens that a provider called dead");
    }

    fn gauge(&mut self, name: &str, value: impl TryInto<i64>, help: &str) {
        self.0.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
    }

    fn counter(&mut self, name: &str, value: u64, help: &str) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn count(&mut self, name: &str, value: &AtomicU64, help: &str) {
        self.counter(name, value.load(Relaxed), help);
    }
}
