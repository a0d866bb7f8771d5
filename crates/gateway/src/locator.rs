//! Which region a track should try next.
//!
//! A region that lacks an object does nothing with a request for it, and names the region to try instead. So any
//! guess is safe, and all that a locator decides is how soon the object is found. In order, it goes by:
//!
//! 1. the last region's answer, or the mirror if another writer keeps moving the object;
//! 2. if that region has no owner, the handoff that the last answer told of;
//! 3. once a failover should have ended, a [search](crate::search) of the running regions.

use meridian_region::Trace;
use meridian_world::{Land, Moment, ObjectId, RegionId, Version, timing};

use crate::{
    Clients, Sighting,
    search::{Outlook, Search, Step},
};

/// Where an object may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hint {
    pub region: RegionId,
    /// Whether a region said so, as against a guess.
    pub is_told: bool,
}

impl Hint {
    pub fn told(region: RegionId) -> Self {
        Self { region, is_told: true }
    }

    pub fn guess(region: RegionId) -> Self {
        Self { region, is_told: false }
    }
}

/// The object that a track needs to reach.
#[derive(Clone, Copy)]
pub(crate) struct Target {
    pub id: ObjectId,
    /// Whether it is the track's own, and not a parent or a child of that.
    pub is_own: bool,
    /// Whether any region but its home may have it.
    pub may_be_anywhere: bool,
}

#[derive(Debug)]
pub(crate) struct Locator {
    hint: Hint,
    /// Whether another writer moves the track's object too, and the newest version that it was followed to.
    is_contested: bool,
    version: Version,
    handoff: Option<Box<Handoff>>,
    /// From when it was led to a region with no owner, until the object is found.
    search: Option<Box<Search>>,
}

/// A record that was about to leave one region for another.
#[derive(Debug)]
struct Handoff {
    source: RegionId,
    target: RegionId,
    since: Moment,
    /// Which of the two is to be asked for it next.
    is_sources_turn: bool,
}

impl Locator {
    pub fn new(guess: RegionId) -> Self {
        let hint = Hint::guess(guess);
        Self { hint, is_contested: false, version: Version(0), handoff: None, search: None }
    }

    #[inline]
    pub fn hint(&self) -> Hint {
        self.hint
    }

    pub fn search(&mut self) -> Option<&mut Search> {
        self.search.as_deref_mut()
    }

    /// Tries there next, and goes on with any search.
    pub fn go(&mut self, hint: Hint) {
        self.hint = hint;
    }

    /// Tries there next, and ends any search.
    #[inline]
    pub fn arrive(&mut self, hint: Hint) {
        (self.hint, self.search) = (hint, None);
    }

    /// The region that was `asked` has decided a change. The object is now in `region`, at this `version` if that is known.
    #[inline]
    pub fn note_outcome(
        &mut self,
        now: Moment,
        asked: RegionId,
        region: RegionId,
        version: Version,
    ) {
        let handoff =
            || Handoff { source: asked, target: region, since: now, is_sources_turn: false };
        self.handoff = (region != asked).then(|| Box::new(handoff()));
        (self.hint.region, self.version) = (region, self.version.max(version));
    }

    /// The region that was `asked` lacks the track's object, whose `home` this is, and names the `next` one.
    pub fn note_miss(
        &mut self,
        asked: RegionId,
        next: RegionId,
        home: RegionId,
        sighting: Option<Sighting>,
    ) {
        // "Ask the home" is all that a region can say of a record still on its way there.
        let is_expected = !self.hint.is_told && sighting.is_some_and(|(region, _)| region == asked);
        self.hint = Hint::told(if is_expected && next == home { asked } else { next });
        self.chase(sighting.filter(|(region, _)| *region != asked));
    }

    /// The track has work again, after a rest in which another writer may have moved its object.
    #[inline]
    pub fn wake(&mut self, sighting: impl FnOnce() -> Option<Sighting>) {
        if self.is_contested {
            self.chase(sighting());
        }
    }

    /// Pointers lead through every place where a contested object has been, a round trip each.
    /// The mirror is a short cut. Each version is tried once, since the mirror may be old.
    fn chase(&mut self, sighting: Option<Sighting>) {
        if let Some((region, version)) = sighting
            && (!self.is_contested || version > self.version)
        {
            (self.hint.region, self.is_contested, self.version) = (region, true, version);
        }
    }

    /// Its region has no owner, so it turns to another if the `target` may be there.
    ///
    /// An ordinary failover is waited out by those that know where their objects were, or each would
    /// add requests at the worst of times.
    pub fn reroute(
        &mut self,
        target: Target,
        outlook: Outlook,
        land: &Land,
        clients: &impl Clients,
    ) -> Step {
        let Hint { region, is_told } = self.hint;
        let known = self.search().filter(|_| !is_told).and_then(|it| it.skip(region, clients));
        let known = known.or_else(|| self.turn_back(outlook.now, clients, target.is_own));
        if let Some(region) = known {
            self.hint.region = region;
            return Step::Return;
        } else if !outlook.is_overdue && self.version != Version(0) {
            return Step::Wait;
        }
        self.search.take_if(|it| !it.is_for(target.id));
        let search =
            self.search.get_or_insert_with(|| Box::new(Search::new(region, target.id, land)));
        let step = search.next(outlook, target.may_be_anywhere, clients);
        self.take(step)
    }

    /// A change that gets to a region ahead of its record is sent on to the id's home. If that has no
    /// owner, it goes back to where the record is due, for as long as any handoff may take. Every other
    /// time it asks where the record was, since another writer may have kept it there, or sent it elsewhere.
    fn turn_back(&mut self, now: Moment, clients: &impl Clients, is_own: bool) -> Option<RegionId> {
        let handoff =
            self.handoff.as_mut().filter(|it| is_own && now - it.since < timing::RECOVERY)?;
        clients.owner(handoff.target)?;
        let asks_source = handoff.is_sources_turn && clients.owner(handoff.source).is_some();
        handoff.is_sources_turn = !asks_source;
        Some(if asks_source { handoff.source } else { handoff.target })
    }

    /// Takes the newest `trace` that a survey has found of the target.
    pub fn follow(&mut self, trace: Option<Trace>, clients: &impl Clients) -> Step {
        if let Some(Trace::Held(region)) = trace
            && clients.owner(region).is_some()
        {
            self.arrive(Hint::told(region));
            return Step::Found;
        }
        let lead = self.search().and_then(|it| it.follow(trace, clients));
        self.take(lead.map_or(Step::Wait, Step::Try))
    }

    fn take(&mut self, step: Step) -> Step {
        if let Step::Try(region) = step {
            self.hint = Hint::guess(region);
        }
        step
    }
}
