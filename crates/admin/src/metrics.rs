//! One examination, in Prometheus's words. docs/operating/monitoring.md says what to make of each.

use std::fmt;

use meridian_node::{FrontCounters, Health};
use meridian_world::Timings;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};

use crate::{
    Vitals,
    http::{Condition, Snapshot},
};

pub(crate) const MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The page that a scrape gets. A server that has halted, or is in no world yet, says only that, and its release.
pub(crate) fn render(latest: Condition) -> String {
    let mut registry = Registry::with_prefix("meridian");
    registry.register_collector(Box::new(Metrics(latest)));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a String has room for anything");
    page
}

#[derive(Debug)]
struct Metrics(Condition);

impl Collector for Metrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        let is_ready = matches!(&self.0, Condition::Running(it) if it.vitals.health.is_ready);
        let is_halted = matches!(self.0, Condition::Halted(_));
        page.gauge("ready", "1 once it hears every region and votes in its own", is_ready.into())?;
        page.gauge(
            "halted",
            "1 while it takes no part, and waits for an operator",
            is_halted.into(),
        )?;
        page.release()?;
        let Condition::Running(latest) = &self.0 else { return Ok(()) };
        page.cluster(latest)?;
        page.times(&latest.vitals)?;
        page.clients(&latest.vitals)?;
        page.regions(&latest.vitals)
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

#[rustfmt::skip]
impl Page<'_> {
    fn release(&mut self) -> fmt::Result {
        let labels = [("version", env!("CARGO_PKG_VERSION")), ("formats", &meridian_directory::FORMAT.to_string())];
        let mut family = self.0.encode_descriptor("release", "Always 1. Releases with the same formats can run side by side", None, MetricType::Gauge)?;
        family.encode_family(&labels)?.encode_gauge(&1_i64)
    }

    fn cluster(&mut self, Snapshot { taken_at, map, vitals, is_directory_reachable, .. }: &Snapshot) -> fmt::Result {
        self.gauge("peer_round_trip_milliseconds", "The median round trip to the servers that it works with", vitals.host.round_trip.as_millis() as usize)?;
        self.gauge("clock_error_seconds", "How far its wall clock is from most others', or 0 if that is under 2 s", vitals.host.clock_error_s.unsigned_abs() as usize)?;
        let days_left = vitals.health.certificate.map_or(f64::INFINITY, |it| it.left_s as f64 / 86_400.0);
        self.0.encode_descriptor("certificate_days_left", "Until the end of --tls-cert, or infinite without one", None, MetricType::Gauge)?.encode_gauge(&days_left)?;
        self.gauge("certificate_overdue", "1 while that is near its end or past it, and its file holds no later one", vitals.health.certificate.is_some_and(|it| it.is_overdue).into())?;
        let unreachable = map.members.len().saturating_sub(1 + vitals.host.reachable_servers);
        let age_s = taken_at.elapsed().as_secs() as usize;
        self.gauge("metrics_age_seconds", "Time since its threads last answered", age_s)?;
        self.gauge("directory_reachable", "1 while the directory answers, and holds the ledger", (*is_directory_reachable).into())?;
        self.gauge("map_revision", "The map that it follows", map.revision as usize)?;
        self.gauge("planned_copies", "The fewest copies that the map gives any region", map.planned_copies())?;
        self.gauge("servers_unreachable", "Members that it can't reach by any path", unreachable)?;
        self.gauge("duplicate_records", "Second records of an id that its regions have set aside", vitals.health.owned.iter().map(|it| it.duplicates).sum())?;
        self.counter("unsound_messages", "Messages from peers dropped as nonsense", vitals.host.unsound_messages)?;
        self.counter("feed_deliveries_forwarded", "Deliveries of other servers' feeds that it passed on", vitals.host.forwarded_deliveries)?;
        self.counter("feed_rewinds", "Times that a mirror asked it for deliveries again", vitals.host.feed_rewinds)?;
        self.counters("peer_packets", "Packets that its host sent to other hosts", "kind", vitals.host.sent_packets.named())?;
        self.counter("relayed_packets", "Packets carried for servers that lost each other", vitals.host.relayed_packets)
    }

    /// In the order in which a change meets them.
    fn times(&mut self, Vitals { views, host, rounds, .. }: &Vitals) -> fmt::Result {
        self.histogram("commit_seconds", "From proposing an entry to its commit", &host.commit_time)?;
        self.histogram("save_seconds", "One write to the log, with its fsync", &rounds.save)?;
        self.histogram("host_turn_seconds", "The host thread's work between two waits", &rounds.host_turn)?;
        self.histogram("feed_lag_seconds", "From a feed's publisher to this mirror", &views.feed_lag)?;
        self.histogram("views_step_seconds", "Taking in the feeds and writing the frames of one step", &rounds.views_step)?;
        self.histogram("step_seconds", "The front's reading and forwarding in one step", &rounds.step)
    }

    fn clients(&mut self, Vitals { front, views: mirror, .. }: &Vitals) -> fmt::Result {
        let (FrontCounters { sessions, gateway, busy, .. }, views) = (front, mirror.views);
        self.gauge("connections", "Clients, viewers or not", sessions.connections)?;
        self.gauge("connections_relayed", "Clients whose frames come from another server", sessions.relayed)?;
        self.gauge("connections_unplaced", "Clients that want frames, and have no view that writes any", sessions.unplaced)?;
        self.gauge("connections_paced", "Clients that are sent less, since their links or games can't take all", sessions.paced)?;
        self.gauge("viewers", "Views that run here", views.views)?;
        self.gauge("viewers_throttled", "Viewers whose distant objects are slowed", views.throttled)?;
        self.gauge("distant_refresh_ms", "How often the median one of those is sent a distant object", views.lap.as_millis() as usize)?;
        self.gauge("overload_level", "1 refuses logins, 2 also slows distant objects, 3 also pushes back", front.overload as usize)?;
        self.gauge("load_percent", "What a step takes of its time, in the slowest of front, views, host and disk", front.load.0.into())?;
        self.gauge("seats", "The work that it is good for, in a city's viewers, with the CPU that it gets", front.occupancy.seats as usize)?;
        self.gauge("seats_taken", "The work that it has, in the same measure", front.occupancy.taken() as usize)?;
        self.gauge("host_busy_percent", "The share of its time in which the thread of the regions works", busy.host.0.into())?;
        self.gauge("front_busy_percent", "The share that the sockets and sessions would need, on half of the threads", busy.front.0.into())?;
        self.gauge("feeds_busy_percent", "The share of its time in which the thread of the views takes in the feeds", busy.feeds.0.into())?;
        self.gauge("frames_busy_percent", "The share that the running views would need, on half of the threads", busy.frames.0.into())?;
        self.gauge("arrivals_busy_percent", "The same for filling the sets of new views", busy.arrivals.0.into())?;
        self.gauge("steps_overrun_percent", "The share of recent steps whose frames were not written when the next step was due", busy.overruns.0.into())?;
        self.gauge("timeout_stretch_percent", "How long timeouts take, which is over 100 while most servers are overloaded", (100.0 * front.stretch) as usize)?;
        self.gauge("slow", "1 while it has given its work away for being far slower than its peers", (front.health == Health::Slow).into())?;
        self.gauge("requests_waiting", "Changes and reads that await a region", gateway.waiting)?;
        self.gauge("objects_mirrored", "Objects in its mirror", mirror.mirrored_objects)?;
        self.counter("changes", "Legal changes taken from clients", sessions.changes)?;
        self.counter("moves_merged_by_clients", "Moves that clients replaced by later ones, for want of credit", sessions.replaced_moves)?;
        self.counter("frame_bytes", "Bytes of frames written", views.frame_bytes)?;
        self.counter("relayed_frame_bytes", "Those of them that went through another server", views.relayed_frame_bytes)?;
        self.counter("views_opened", "Views opened here, for logins and moves", views.opened)?;
        self.counter("views_adopted", "Views that a client's new connection took over", views.adopted)?;
        self.counter("views_lost", "Views given up, for a failed server or a lost frame", sessions.lost_views)?;
        self.counter("views_displaced", "Views that changed server though their avatars kept to one region", sessions.displaced_views)?;
        self.counter("views_shed", "Views sent to a server of the same region that had more room", views.shed)?;
        self.counter("helpers_added", "Helpers that it named for its crowded regions", front.teams.added)?;
        self.counter("helpers_retired", "Helpers that it let go", front.teams.retired)?;
        self.counter("redirects", "Clients asked to move their connection", sessions.redirects)?;
        self.counter("resumes", "Viewers that reconnected with their sets", sessions.resumes)?;
        self.counter("holdbacks", "Times a region was held back from a viewer, for order", views.holdbacks)?;
        self.counter("lookups", "Objects read by id, since no feed accounted for them", views.lookups)?;
        self.counter("batches_retried", "Batches sent again, after a loss or to a new owner", gateway.retried_batches)?;
        self.counter("requests_missed", "Requests sent to a region that lacked the object", gateway.misses)?;
        self.counter("feed_gaps", "Feeds that lost something, and started again", mirror.feed_gaps)?;
        self.counter("feed_snapshots", "Snapshots of a region that its mirror was sent", mirror.feed_snapshots)?;
        self.counter("calls", "Calls that its clients have made", sessions.calls_made)?;
        self.counter("calls_taken", "Calls that it has given to its services", sessions.calls_taken)?;
        self.counter("messages", "Messages that its services have sent to players", sessions.messages_sent)?;
        self.counters("talk_failures", "Its clients' calls and messages that failed", "reason", sessions.talk_failures())?;
        self.counters("refusals", "Changes, reads and scans refused", "code", sessions.refusals())?;
        self.counters("closes", "Sessions ended or turned away", "reason", sessions.closes())
    }

    fn regions(&mut self, vitals: &Vitals) -> fmt::Result {
        let Vitals { health, host, replication, .. } = vitals;
        self.gauge("regions_owned", "Regions that it owns", health.owned.len())?;
        let mut loads = self.0.encode_descriptor("region_load", "Changes a second, or their equivalent, in each of its busiest regions", None, MetricType::Gauge)?;
        for (load, region) in health.busiest() {
            loads.encode_family(&[("region", region.0)])?.encode_gauge(&(load as i64))?;
        }
        self.gauge("regions_held", "Regions of which it has a copy", health.copies)?;
        self.gauge("regions_under_replicated", "Owned regions with a copy silent or out of place", vitals.regions_under_replicated)?;
        self.gauge("regions_stopped", "Stopped regions whose best copy is here", health.stopped.len())?;
        self.gauge("regions_unheard", "Regions from which it has no feed", vitals.regions_unheard)?;
        self.gauge("handoffs_in_flight", "Objects handed off, and not yet confirmed", vitals.handoffs_in_flight)?;
        self.counter("handoffs", "Objects handed off", host.handoffs)?;
        self.counter("entries", "Entries committed as an owner", host.entries)?;
        self.counter("requests_served", "Requests served as an owner", host.requests)?;
        self.counter("shipments_repeated", "Shipments that had all come before", host.repeated_shipments)?;
        self.counter("shipments_early", "Shipments that came ahead of a lost one", host.early_shipments)?;
        self.counter("deal_parts_refused", "Parts refused after their deal was decided, which is a bug", host.refused_deal_parts)?;
        self.counter("commands_dropped", "Commands that it could not propose", host.dropped_commands)?;
        self.counters("replication_events", "Raft's rare paths", "event", replication.named())
    }
}

impl Page<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: usize) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&(value as i64))
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&count, None)
    }

    /// Zeros are written too: Prometheus can't see a series rise that begins above zero.
    fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        mut counts: impl Iterator<Item = (&'static str, u64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        counts.try_for_each(|(value, count)| {
            let labels = [(label, value)];
            family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)
        })
    }

    fn histogram(&mut self, name: &str, help: &str, timings: &Timings) -> fmt::Result {
        let buckets: Vec<_> = (timings.buckets())
            .map(|(bound, count)| (bound.map_or(f64::MAX, |it| it.as_secs_f64()), count))
            .collect();
        let count = buckets.iter().map(|(_, count)| count).sum();
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        metric.encode_histogram::<NoLabelSet>(timings.total().as_secs_f64(), count, &buckets, None)
    }
}
