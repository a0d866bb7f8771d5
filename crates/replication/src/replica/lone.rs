//! A group with one voter, whose disk nobody can check.
//!
//! **Its restart is provisional.** The disk may be an old one, from before the group grew, and the
//! map on it may name nobody else. So the voter saves the position that it restarted from, and
//! shares nothing beyond it until every server has been asked. A lone voter sends only what it has
//! saved, so a server that holds more proves the disk old. The voter then sets its copy aside.
//!
//! **It waits for a second voter** after any restart, forced or not, if the region is meant to have
//! more copies and another failure domain can take one.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{Moment, ServerId};

use super::Replica;
use crate::{
    context::Context,
    message::Body,
    record::Header,
    survey::Report,
    voters::{ReplicaId, lone_server},
};

#[derive(Default)]
pub(super) struct Witnesses {
    /// The servers that have had nothing against a provisional restart, during this process.
    heard: BTreeMap<ServerId, Testimony>,
    /// The servers that were seen to join the cluster, with no work yet, since then.
    joiners: BTreeSet<ServerId>,
}

impl Witnesses {
    pub fn heard(&self) -> impl Iterator<Item = ServerId> {
        self.heard.keys().copied()
    }
}

struct Testimony {
    at: Moment,
    /// The last server to have joined the cluster, by the witness's map.
    newest_server: ServerId,
}

impl Replica {
    pub(super) fn is_provisional(&self) -> bool {
        self.header.alone_since.is_some()
    }

    /// The server that votes alone, by the last word of this log.
    pub(super) fn lone_voter(&self) -> Option<ServerId> {
        lone_server(self.log().voters_at(self.log().last().index))
    }

    /// Whether this server votes alone, or is just about to begin or cease to.
    pub(super) fn is_alone(&self, cx: &Context) -> bool {
        [self.lone_voter(), lone_server(self.voters())].contains(&Some(cx.config.me))
    }

    /// Begins a restart for which these servers have just been `surveyed`. If that is all of them and
    /// the region is to be shared at once, there is no more checking to do.
    pub(super) fn restart_alone(&mut self, cx: &Context, surveyed: &[ServerId]) {
        if self.is_wanted_elsewhere(cx) && cx.servers.iter().all(|it| surveyed.contains(it)) {
            (self.header.alone_since, self.witnesses) = Default::default();
        } else {
            self.header.alone_since.get_or_insert(self.log().last());
            let testimony = |&server| (server, Testimony { at: cx.now, newest_server: server });
            self.witnesses.heard.extend(surveyed.iter().map(testimony));
        }
    }

    /// Sets this copy aside if `report` shows that it was restarted from an old disk.
    pub(super) fn give_way_if_refuted(&mut self, cx: &mut Context, report: &Report) {
        if report.refutes(&self.report(cx)) {
            tracing::error!(
                region = %self.region,
                server = %report.replica.server(),
                "this data folder is an old one, and another server has the region's later changes; \
                 what was saved here since is set aside, and `meridian salvage` can read it"
            );
            cx.counters.old_disks_found += 1;
            cx.kept.keep(&mut cx.writes, self.region, self.header, self.raft.store());
            self.delete_copy(cx, Header { lineage: self.header.lineage, ..Header::default() });
        }
    }

    /// Makes a provisional leader hear from every server again, before it goes on.
    pub fn forget_witnesses(&mut self) {
        self.witnesses = Witnesses::default();
    }

    /// Stops a provisional leader whose map has come to name a server that it never saw join. That
    /// server joined in a past that this disk knows nothing of, and may hold the true log.
    pub(super) fn suspend_if_growth_was_missed(&mut self, cx: &mut Context) {
        let is_joining =
            |id: &ServerId| cx.roster.off_duty.contains(id) && !self.placement.contains(id);
        let (joining, at_work): (Vec<_>, Vec<_>) = self.unconsulted(cx).partition(is_joining);
        self.witnesses.joiners.extend(joining);
        if at_work.iter().any(|server| !self.witnesses.joiners.contains(server)) {
            self.suspend_if_provisional(cx);
        }
    }

    /// Stops a provisional leader, until it has heard from each server that is no witness yet.
    pub fn suspend_if_provisional(&mut self, cx: &mut Context) {
        if self.is_provisional() && (self.leader_state.is_some() || self.search.is_bidding()) {
            self.retire(cx, self.raft.term);
        }
    }

    /// The servers that a provisional leader has yet to hear from.
    pub fn unconsulted<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = ServerId> {
        let servers = if self.is_provisional() { &cx.servers[..] } else { &[] };
        servers.iter().copied().filter(|server| !self.witnesses.heard.contains_key(server))
    }

    /// Asks the servers that are new in the map, and all of them before the log is shared.
    pub(super) fn ask_witnesses(&self, cx: &mut Context) {
        let asked = if self.is_wanted_elsewhere(cx) {
            cx.servers.clone()
        } else {
            self.unconsulted(cx).collect()
        };
        let me = cx.config.me;
        for server in asked.into_iter().filter(|server| *server != me) {
            self.send(cx, ReplicaId::any_on(server), Body::Ask(self.report(cx)));
        }
    }

    /// Takes an answer that didn't refute this provisional leader.
    pub(super) fn hear_witness(&mut self, cx: &mut Context, report: Report) {
        let (server, newest_server) = (report.replica.server(), report.newest_server);
        self.witnesses.heard.insert(server, Testimony { at: cx.now, newest_server });
        if self.is_wanted_elsewhere(cx) && self.has_all_witnesses(cx) {
            (self.header.alone_since, self.witnesses) = Default::default();
            // No learner is sent anything until this is saved.
            self.save_header(cx);
        }
    }

    fn has_all_witnesses(&self, cx: &Context) -> bool {
        let fresh = |server| {
            let testimony = self.witnesses.heard.get(&server);
            testimony.filter(|testimony| cx.now - testimony.at < cx.config.patience())
        };
        let is_heard = |server| server == cx.config.me || fresh(server).is_some();
        // This map may be as old as the disk. Then a witness names a server that it lacks.
        let named = cx.servers.iter().filter_map(|it| fresh(*it)).map(|it| it.newest_server);
        cx.servers.iter().copied().chain(named).all(is_heard)
    }

    fn is_wanted_elsewhere(&self, cx: &Context) -> bool {
        self.placement.iter().any(|server| *server != cx.config.me)
    }

    /// Whether a voter that has just restarted alone must wait for another. After a forced recovery,
    /// an old map's word that one copy is enough isn't taken.
    pub(super) fn needs_second_voter(&self, cx: &Context) -> bool {
        let is_in_doubt =
            self.header.lineage > 0 && self.placement.len() < 2 && cx.roster.is_map_old();
        is_in_doubt || self.partners(cx).next().is_some()
    }

    /// The servers of other domains that could take a second copy now, if the region is to have one.
    fn partners<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = ServerId> {
        cx.roster.heard_within(cx.now, cx.config.patience()).filter(|server| {
            self.placement.len() > 1 && !cx.roster.domains.are_neighbours(*server, cx.config.me)
        })
    }

    /// Once a heartbeat, for a leader that has waited `since` then for a second voter. If the
    /// placement's servers don't come, any other will do. If none is left, the region stops again.
    pub(super) fn seek_second_voter(&mut self, cx: &mut Context, since: Moment) {
        let Some(leader_state) = &mut self.leader_state else { return };
        if self.placement.len() < 2 {
            leader_state.awaits_second_voter.take_if(|_| !cx.roster.is_map_old());
            return;
        }
        let is_elsewhere = |server| !cx.roster.domains.are_neighbours(server, cx.config.me);
        let has_learner = leader_state.peers.iter().any(|peer| is_elsewhere(peer.id.server()));
        let partners: Vec<_> = self.partners(cx).collect();
        if partners.is_empty() {
            tracing::warn!(region = %self.region, "no server is left to take a second copy");
            self.retire(cx, self.raft.term);
        } else if !has_learner && cx.now - since >= cx.config.lease() {
            let partner = cx.pick(&partners);
            self.send(cx, ReplicaId::any_on(partner), Body::Ask(self.report(cx)));
        }
    }
}
