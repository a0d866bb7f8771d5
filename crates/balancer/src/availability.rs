//! Whether this server is fit to take viewers.

use meridian_mesh::{Health, Presence};
use meridian_placement::{Map, Standing};
use meridian_world::{Moment, ServerId, timing};

pub(crate) struct Availability {
    me: ServerId,
    is_cut_off: bool,
    is_draining: bool,
    is_slow: bool,
    is_stalled: bool,
    /// The last step at which it wasn't cut off.
    present_at: Option<Moment>,
    rests_until: Moment,
    available_since: Option<Moment>,
    health: Health,
}

impl Availability {
    pub fn new(me: ServerId) -> Self {
        Self {
            me,
            is_cut_off: true,
            is_draining: false,
            is_slow: false,
            is_stalled: false,
            present_at: None,
            rests_until: Moment(0),
            available_since: None,
            health: Health::Unavailable,
        }
    }

    pub fn count_domains(&mut self, map: &Map, is_reachable: impl Fn(ServerId) -> bool) {
        self.is_cut_off = map.compare_to_half(|id| id == self.me || is_reachable(id)).is_lt();
        self.is_draining = !serves(map, self.me);
    }

    pub fn set_slow(&mut self, is_slow: bool) {
        self.is_slow = is_slow;
    }

    pub fn set_stalled(&mut self, is_stalled: bool) {
        self.is_stalled = is_stalled;
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Call it at every step. Reviews are too far apart: under overload they would pass for absences.
    pub fn note_step(&mut self, now: Moment) {
        if !self.is_cut_off
            && let Some(absence) = self.present_at.replace(now).map(|then| now - then)
            && absence > timing::ABSENCE
        {
            self.rests_until = now + timing::LONGEST_REST_AFTER_ABSENCE.min(absence / 2);
        }
        let is_available =
            !(self.is_cut_off || self.is_draining || self.is_slow || self.is_stalled)
                && now >= self.rests_until;
        self.available_since = is_available.then(|| self.available_since.unwrap_or(now));
        self.health = match self.available_since {
            None if self.is_stalled => Health::Stalled,
            None if self.is_slow => Health::Slow,
            None => Health::Unavailable,
            Some(then) if now - then < timing::PROBATION => Health::OnProbation,
            Some(_) => Health::Healthy,
        };
    }

    pub fn excuse_lateness(&mut self, now: Moment) {
        if !self.is_cut_off {
            self.present_at = self.present_at.and(Some(now));
        }
    }

    pub fn health(&self) -> Health {
        self.health
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Whether this server is just back from an absence, which may have begun after `then`.
    pub fn is_back_since(&self, now: Moment, then: Moment) -> bool {
        let has_just_woken = self.present_at.is_some_and(|present| now - present > timing::ABSENCE);
        now - then > timing::ABSENCE
            && !self.is_cut_off
            && (has_just_woken || now < self.rests_until)
    }
}

/// Whether a `server` that has `said` so is unavailable only because it is being drained or stopped.
pub(crate) fn is_leaving(map: &Map, server: ServerId, said: &Presence) -> bool {
    said.health == Health::Unavailable && !serves(map, server)
}

/// Whether the map means `server` to take work.
pub(crate) fn serves(map: &Map, server: ServerId) -> bool {
    map.members.get(&server).is_some_and(|member| member.standing == Standing::Serving)
}
