//! Whether one peer is there.
//!
//! Silence proves something only while a word is due. One is always due from a *partner*, which shares
//! a region's log with this server. From any other peer, one is due once it has been asked for an answer.
//!
//! Every moment here is by the mesh's own clock, which leaves out the stalls of this server's host. So a
//! host that was not listening blames nobody.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// What this server makes of a peer's silence, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Liveness {
    Heard,
    /// Its regions elect other owners, which costs nothing if it is there after all.
    Silent,
    /// Its views and its clients are given up too.
    #[default]
    Gone,
}

/// How closely a peer is watched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Watch {
    /// Its pacemaker speaks to this server, so not even a busy host excuses its silence.
    Partner,
    /// There is other evidence that it has failed, and it has yet to answer.
    Suspect,
    #[default]
    Ordinary,
}

/// A peer is gone until it is first heard.
#[derive(Default)]
pub(crate) struct Detector {
    liveness: Liveness,
    watch: Watch,
    is_link_heard: bool,
    heard_at: Moment,
    link_heard_at: Moment,
    /// Since when a word has been due on any path, and on the direct link.
    due_since: Option<Moment>,
    link_due_since: Option<Moment>,
}

impl Detector {
    pub fn liveness(&self) -> Liveness {
        self.liveness
    }

    pub fn is_link_heard(&self) -> bool {
        self.is_link_heard
    }

    pub fn is_partner(&self) -> bool {
        self.watch == Watch::Partner
    }

    pub fn is_suspect(&self) -> bool {
        self.watch == Watch::Suspect
    }

    /// Whether more silence could change anything.
    pub fn is_waiting(&self) -> bool {
        (self.is_link_heard && self.link_due_since.is_some())
            || (self.liveness != Liveness::Gone && self.due_since.is_some())
    }

    /// For how long a word has been due.
    pub fn overdue(&self, now: Moment) -> Duration {
        self.due_since.map_or(Duration::ZERO, |then| now - then)
    }

    pub fn set_partner(&mut self, is_partner: bool) {
        if is_partner != self.is_partner() {
            self.watch = if is_partner { Watch::Partner } else { Watch::Ordinary };
        }
    }

    /// It has been sent something that it must answer.
    pub fn note_question(&mut self, now: Moment) {
        self.due_since.get_or_insert(now);
        self.link_due_since.get_or_insert(now);
    }

    /// Something has come from it, by any path.
    pub fn note_word(&mut self, now: Moment) {
        (self.liveness, self.heard_at) = (Liveness::Heard, now);
        self.due_since = self.is_partner().then_some(now);
        if self.is_suspect() {
            self.watch = Watch::Ordinary;
        }
    }

    /// Something has come on the direct link, if only for another server.
    pub fn note_word_on_link(&mut self, now: Moment) {
        self.link_heard_at = now;
        self.excuse_link(now);
    }

    /// Whether not a byte has come on the direct link for a while. One that is only congested goes on delivering.
    pub fn is_link_stuck(&self, now: Moment) -> bool {
        now - self.link_heard_at > timing::LEADER_SILENCE
    }

    /// Begins the wait for a word on the direct link afresh.
    pub fn excuse_link(&mut self, now: Moment) {
        (self.is_link_heard, self.link_due_since) = (true, self.is_partner().then_some(now));
    }

    /// Takes another server's word that it is silent. Returns whether to ask it.
    ///
    /// That word shortens the wait for an answer, and is never enough by itself.
    pub fn suspect(&mut self, now: Moment) -> bool {
        let is_news = self.watch == Watch::Ordinary
            && self.liveness == Liveness::Heard
            && now - self.heard_at >= timing::HEARTBEAT;
        if is_news {
            self.watch = Watch::Suspect;
        }
        is_news
    }

    /// Its link has ended, and nothing listens at its address. A firewall can say so of a live server,
    /// which is then heard through another. So only the first refusal counts.
    pub fn note_refusal(&mut self) {
        if std::mem::take(&mut self.is_link_heard) {
            self.liveness = Liveness::Gone;
        }
    }

    /// Lets time pass. An answer takes a `round_trip`, which a partner's steady stream of words doesn't.
    pub fn review(&mut self, now: Moment, round_trip: Duration) {
        let (allowance, bypass_after, gone_after) = match self.watch {
            Watch::Partner => (Duration::ZERO, timing::LEADER_SILENCE, timing::PARTNER_SILENCE),
            Watch::Suspect => (round_trip, timing::SUSPECT_SILENCE / 2, timing::SUSPECT_SILENCE),
            Watch::Ordinary => (round_trip, timing::LINK_SILENCE, timing::PEER_SILENCE),
        };
        if self.link_due_since.is_some_and(|then| now - then > bypass_after + allowance) {
            self.is_link_heard = false;
        }
        let overdue = self.overdue(now);
        if overdue > gone_after + allowance {
            self.liveness = Liveness::Gone;
        } else if overdue > timing::LEADER_SILENCE && self.is_partner() {
            self.liveness = self.liveness.max(Liveness::Silent);
        }
    }
}
