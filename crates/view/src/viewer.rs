//! What is kept for one viewer.

use meridian_index::{Eye, Mask, SEATS, Slot, Square};
use meridian_protocol::frame::Values;
use meridian_world::{Layers, ObjectId, Pose, Stamp, Version, ViewSettings};

use crate::{
    Key, Standpoint, Step,
    admission::Admission,
    clearance::{Clearance, Reveals},
    hearing::Hearing,
    held::LastAvatar,
    ration::Ration,
    seating::{neighbourhoods::Seating, riding::Riding, stagger::Turn},
    sent_versions::SentVersions,
};

/// One client's set. Made by [`View::add_viewer`](crate::View::add_viewer).
#[derive(Debug)]
pub struct Viewer {
    pub(crate) avatar: ObjectId,
    /// Where the avatar was last found, in the mirror and in the eye's list.
    pub(crate) avatar_key: Option<Key>,
    pub(crate) avatar_slot: Slot,
    pub(crate) admission: Admission,
    pub(crate) ration: Ration,
    pub(crate) hearing: Hearing,
    pub(crate) sent_versions: SentVersions,
    /// The settings of its last frame.
    pub(crate) settings: ViewSettings,
    /// The version and the pose that its avatar had at its last look.
    pub(crate) last_seen: (Version, Pose),
    /// Until its first look: what its last view has said of that.
    pub(crate) brought_avatar: Option<Box<LastAvatar>>,
    pub(crate) clearance: Clearance,
    pub(crate) reveals: Reveals,
    /// Of the set that the client holds.
    pub(crate) digest: u64,
    /// What it sees is what the client holds under handles.
    pub(crate) eye: Eye,
    /// The objects of which the client has an old version, unless its row [has those](crate::updates::debts).
    pub(crate) owed: Mask,
    pub(crate) seating: Option<Seating>,
    /// Whether it is served apart from any neighbourhood in the step that last aimed it, and the cell that it then looks from.
    pub(crate) is_guest: bool,
    pub(crate) square: Square,
    /// Until this step it starts on no list.
    pub(crate) probation_until: Step,
    /// The time of its last packed frame, or 0.
    pub(crate) last_packed_ms: u64,
    /// That of its next frame.
    pub(crate) turn: Option<Turn>,
    pub(crate) due: Step,
    /// Until this step, it is due at every one if its arrival isn't complete.
    pub(crate) hurried_until: Step,
    pub(crate) riding: Riding,
    /// Where it was at its last two looks, in this view or an earlier one. Each frame of a run counts as a look.
    pub(crate) trail: [Option<Standpoint>; 2],
    /// The last steps that aimed its eye, and in which it looked. They are 0 before the first.
    pub(crate) aimed: Step,
    pub(crate) looked: Step,
    /// The step of its last frame, if nearly all of its set was from the mirror after that.
    pub(crate) bookmark: Option<Step>,
    /// Its set has an object that must wait as it is. One with a handle can't, so there are no more frames.
    pub(crate) must_reopen: bool,
    /// Whether its last turn had only a [portion](crate::portions) of what was to enter.
    pub(crate) has_more_to_enter: bool,
    pub(crate) is_short_of_memory: bool,
    /// Its next turn writes a frame, even with nothing to say.
    pub(crate) is_owed_a_frame: bool,
    /// Whether its client reads packed frames.
    pub(crate) packs: bool,
}

impl AsMut<Self> for Viewer {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

impl Viewer {
    /// The avatar that it sees from.
    pub fn avatar(&self) -> ObjectId {
        self.avatar
    }

    /// Viewers of one step are served in the order of this.
    pub fn neighbourhood(&self) -> impl Ord + use<> {
        let seating = self.seating.filter(|_| !self.is_guest);
        let [district, row] =
            seating.map_or([u32::MAX; 2], |it| [it.district as u32, it.row as u32]);
        let [x, y] = self.square.map(u128::from);
        u128::from(district) << 64 | x << 48 | y << 32 | u128::from(row)
    }

    /// Whether the two are in one row, so that one thread must write both their frames.
    pub fn is_with(&self, other: &Self) -> bool {
        let company = |it: &Self| {
            it.seating.filter(|_| !it.is_guest).map(|at| (at.neighbourhood, at.row, it.aimed))
        };
        company(self).is_some() && company(self) == company(other)
    }

    /// How many of these viewers, which are in order, one thread should take next.
    ///
    /// Each thread must gather a cell's candidates for itself, so a cell's rows go together unless they are much of what is left.
    pub fn count_for_one_thread<'a>(mut due: impl ExactSizeIterator<Item = &'a Self>) -> usize {
        const FEWEST: usize = 16;
        let enough = (due.len() / 4).max(SEATS + SEATS / 2);
        let Some(mut last) = due.next() else { return 1 };
        let goes_on = |&(next, count): &(&'a Self, usize)| {
            let before = std::mem::replace(&mut last, next);
            count < FEWEST
                || before.is_with(next)
                || before.square == next.square && !next.is_guest && count < enough
        };
        1 + due.zip(1..).take_while(goes_on).count()
    }

    /// The slot of its avatar, which has this key.
    pub(crate) fn find_avatar(&mut self, key: Key) -> Option<Slot> {
        let (eye, seen) = (&self.eye, self.eye.seen());
        let is_avatar = |&slot: &Slot| seen.contains(slot) && eye.key(slot) == key;
        self.avatar_slot = [self.avatar_slot].into_iter().chain(seen.iter()).find(is_avatar)?;
        Some(self.avatar_slot)
    }

    /// Says whether its client reads packed frames.
    pub fn set_packs(&mut self, packs: bool) {
        self.packs = packs;
    }

    pub(crate) fn values(&self) -> Values {
        if self.packs { Values::All } else { Values::OnlyProperties }
    }

    /// Lowers the budget. 0, or anything above the default, means the default.
    pub fn set_budget(&mut self, bytes_per_s: u32) {
        self.ration.set_budget(bytes_per_s);
    }

    /// Whether, in a crowd, distant objects are as fresh as the budget allows, and not only as
    /// fresh as is promised.
    pub fn set_spends_budget(&mut self, spends: bool) {
        self.ration.set_spends_budget(spends);
    }

    /// Whether the server at which its frames wait has little memory left for them.
    pub fn set_short_of_memory(&mut self, is_short: bool) {
        self.is_short_of_memory = is_short;
    }

    /// Whether it has asked to get all but its nearest objects less often.
    pub fn set_less_detail(&mut self, is_wanted: bool) {
        self.ration.set_less_detail(is_wanted);
    }

    /// Whether it does get them less often, by its own wish or its server's.
    pub fn has_less_detail(&self) -> bool {
        self.ration.has_less_detail()
    }

    /// How many steps its distant objects take to have one turn each, or 0 if none is waiting.
    pub fn lap_steps(&self) -> Step {
        self.looked.saturating_sub(self.ration.oldest())
    }

    /// Whether updates have lately been kept waiting.
    pub fn is_throttled(&self) -> bool {
        self.ration.is_throttled()
    }

    /// What the floor of its last frame says for [`HeldSet::was_crowded`](crate::HeldSet::was_crowded).
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.ration.is_proven_crowded()
    }

    /// The private layers that it may see, as of its last frame.
    pub fn layers(&self) -> &Layers {
        &self.settings.layers
    }

    /// Gives it a frame once in so many steps, from 1 to the view's own `steps_per_tick`.
    pub fn set_steps_per_tick(&mut self, steps: u32) {
        self.ration.set_steps_per_tick(steps);
    }

    /// How many objects its client holds.
    pub fn set_size(&self) -> usize {
        self.seen_count() + self.admission.unnamed_count()
    }

    /// How many of those this view has found in sight.
    pub fn seen_count(&self) -> usize {
        self.eye.count()
    }

    /// Makes it due in the coming step, whenever its turn is.
    pub fn hurry(&mut self) {
        self.due = 0;
    }

    /// Says whether its next turn must write a frame, even with nothing to say.
    pub fn set_owed_a_frame(&mut self, is_owed: bool) {
        self.is_owed_a_frame = is_owed;
    }

    /// Whether it must.
    pub fn is_owed_a_frame(&self) -> bool {
        self.is_owed_a_frame
    }

    /// Has its view end in the coming step, so that a new one can take over the set.
    pub(crate) fn reopen(&mut self) {
        self.must_reopen = true;
        self.hurry();
    }

    /// The floor that it brought, raised by any deletion that it has learnt of from a read.
    pub fn floor(&self) -> Stamp {
        self.admission.floor()
    }

    /// The last step in which its set was worked out, unless that has yet to happen.
    pub fn looked(&self) -> Option<Step> {
        (self.looked > 0).then_some(self.looked)
    }

    /// The step of its last frame, if [`View::resume`](crate::View::resume) can carry on from that.
    pub fn bookmark(&self) -> Option<Step> {
        self.bookmark
    }

    /// Whether its client holds this object, of which the view has had no news yet.
    pub fn awaits_news_of(&self, id: ObjectId) -> bool {
        self.admission.has_unnamed(id)
    }

    /// How often an id has been sought in the set that it brought, which is a measure of work.
    pub fn searches(&self) -> u64 {
        self.admission.searches().into()
    }

    /// Whether its set still has objects from a `Watch` that no frame has named.
    pub fn is_replayable(&self) -> bool {
        self.admission.is_replayable()
    }

    /// Whether it has had a frame, and nothing of its set waits for a feed.
    pub fn has_arrived(&self) -> bool {
        self.looked > 0 && self.admission.is_complete()
    }
}
