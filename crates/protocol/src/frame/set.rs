//! The objects that a client holds.

use meridian_world::{Data, HashMap, Land, Object, ObjectId, Pose, Version, ViewSettings};

use super::{
    Handle,
    bits::Receiver,
    bound::{Bound, Slot},
    bytes::{Problem, Reader, read_place},
    events,
    lists::{self, Lists},
    members::{Brought, Move, NO_SUCH_HANDLE, list_parents, read_moves},
    settings, turns, update,
};
use crate::Malformed;

/// One thing that a frame did to a set, as it was on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// An object came into view.
    Enter(&'a Object),
    /// An object in view changed.
    Update(&'a Object),
    /// An object went out of view, or was deleted.
    Leave(ObjectId),
    /// The frame was made with another threshold or other layers than the one before.
    Settings(&'a ViewSettings),
    /// An object emitted these bytes. It is in the set, unless it left in this very frame.
    Emitted(ObjectId, &'a [u8]),
    /// So many more events were left out, the farthest first, to keep to the budget.
    Dropped(u32),
}

/// The objects that a viewer has been sent. It outlives connections.
#[derive(Clone, Debug, Default)]
pub struct Set {
    bound: Bound<Member>,
    brought: Brought<Member>,
    names: HashMap<ObjectId, Name>,
    lists: Lists,
    /// The server's time at this view's last packed frame.
    time_ms: Option<u64>,
    settings: ViewSettings,
    /// Whether the next frame is a view's first, which names the settings unless they are the default.
    is_view_new: bool,
}

#[derive(Clone, Debug)]
struct Member {
    object: Object,
    /// Its version at its enter or rebind. A skimmer knows no other, and the two must look alike.
    named: Version,
}

#[derive(Clone, Copy, Debug)]
enum Name {
    Handle(Handle),
    Position(usize),
}

impl Set {
    /// Applies one frame, and returns the version of the avatar that it was seen from.
    ///
    /// After an error the set may hold part of the frame, and must not be used again.
    pub fn apply(
        &mut self,
        frame: &[u8],
        mut on_event: impl FnMut(Event<'_>),
    ) -> Result<Version, Malformed> {
        self.apply_noting_moves(frame, |event, _| on_event(event))
    }

    /// The same, with `true` for each update that sets nothing but the version and the pose. Whoever
    /// keeps a copy of the set can then leave that object's data alone, which is seldom in the cache.
    pub fn apply_noting_moves(
        &mut self,
        frame: &[u8],
        mut on_event: impl FnMut(Event<'_>, bool),
    ) -> Result<Version, Malformed> {
        let mut reader = Reader(frame);
        let (head, updates) =
            read_moves(&mut reader, |moved| self.apply_move(moved, &mut |it| on_event(it, false)))?;
        if let Some(elapsed_ms) = head.elapsed_ms {
            self.time_ms = Some(self.time_ms.unwrap_or(0).wrapping_add(elapsed_ms));
        }
        let mut fetched = 0;
        for _ in 0..updates {
            if fetched == 0 {
                fetched = self.fetch_upcoming(reader.0).max(1);
            }
            fetched -= 1;
            let held = &mut self.bound;
            let (object, is_only_a_move) =
                update::unpack(&mut reader, |handle| Some(&mut held.get_mut(handle)?.object))?;
            on_event(Event::Update(object), is_only_a_move);
        }
        let mut named = std::mem::take(&mut self.is_view_new).then_some(ViewSettings::NONE);
        let mut news = 0;
        while !reader.0.is_empty() {
            match reader.extension()? {
                (turns::KIND, content) => {
                    news +=
                        self.apply_turns(content, &mut |it| on_event(Event::Update(it), true))?
                }
                (settings::KIND, content) => named = Some(settings::decode(content)?),
                (events::KIND, content) => {
                    events::read(Reader(content), &mut |it| on_event(it, false))?
                }
                // A later release may define other kinds.
                _ => {}
            }
        }
        if news < head.news.into() {
            return Err("a frame counts more updates than its turns bring".into());
        }
        if let Some(settings) = named.filter(|it| *it != self.settings) {
            self.settings = settings;
            on_event(Event::Settings(&self.settings), false);
        }
        Ok(head.avatar_version)
    }

    /// Returns how many updates they brought.
    fn apply_turns(
        &mut self,
        turns: &[u8],
        on_update: &mut impl FnMut(&Object),
    ) -> Result<usize, Problem> {
        let (mut receiver, mut news) = (Receiver::new(turns), 0);
        while receiver.has_byte() {
            let held = |handle| self.bound.find(handle).map(|(slot, it)| (slot, &it.object));
            let (list, spoken) = self.lists.read_turn(&mut receiver, self.bound.len(), held)?;
            for batch in spoken.chunks(FETCHED) {
                batch.iter().for_each(|&at| self.bound.fetch(list[at as usize].slot, state));
                for &at in batch {
                    let lists::Entry { handle, slot, predictor } = &mut list[at as usize];
                    let member = self.bound.get_mut_near(*handle, slot);
                    let object = &mut member.ok_or(lists::NOT_HELD)?.object;
                    if predictor.version() > object.version {
                        (object.version, object.pose) = (predictor.version(), predictor.pose());
                        news += 1;
                        on_update(object);
                    }
                }
            }
        }
        Ok(news)
    }

    /// The server's time at this view's last packed frame, in milliseconds.
    pub fn time_ms(&self) -> Option<u64> {
        self.time_ms
    }

    /// The threshold and the layers that the last frame was made with.
    pub fn settings(&self) -> &ViewSettings {
        &self.settings
    }

    /// Reads the objects of the next few updates, and says how many.
    fn fetch_upcoming(&self, updates: &[u8]) -> usize {
        let (mut slots, mut count) = ([Slot::default(); FETCHED], 0);
        for (slot, handle) in slots.iter_mut().zip(update::upcoming_handles(updates)) {
            (*slot, count) = (self.bound.slot(handle).unwrap_or_default(), count + 1);
        }
        slots[..count].iter().for_each(|&slot| self.bound.fetch(slot, state));
        count
    }

    fn apply_move(
        &mut self,
        moved: Move,
        on_event: &mut impl FnMut(Event<'_>),
    ) -> Result<(), Problem> {
        let gone = match moved {
            Move::Drop { position } => self.brought.take(position)?,
            Move::Leave { handle } => self.bound.remove(handle).ok_or(NO_SUCH_HANDLE)?,
            Move::Rebind { position, handle, state, data } => {
                let member = self.brought.take(position)?;
                let Member { object, named } = self.bound.bind(handle, member)?;
                self.names.insert(object.id, Name::Handle(handle));
                if let Some((version, pose)) = state {
                    let data = data.map_or_else(|| object.data.clone(), Into::into);
                    let sent = assemble(object.id, (version, pose), data);
                    *named = version;
                    if sent != *object {
                        *object = sent;
                        on_event(Event::Update(object));
                    }
                }
                return Ok(());
            }
            Move::Enter { handle, id, state: (version, pose), data } => {
                if self.names.contains_key(&id) {
                    return Err("an object enters that is in the set already");
                }
                let object = assemble(id, (version, pose), data.into());
                let member = self.bound.bind(handle, Member { object, named: version })?;
                self.names.insert(id, Name::Handle(handle));
                on_event(Event::Enter(&member.object));
                return Ok(());
            }
            Move::Restate { handle, id, state, data } => {
                let member = self.bound.get_mut(handle).filter(|it| it.object.id == id);
                let member = member.ok_or("a frame restates an object that is not in the set")?;
                *member = Member { object: assemble(id, state, data.into()), named: state.0 };
                on_event(Event::Update(&member.object));
                return Ok(());
            }
        };
        self.names.remove(&gone.object.id);
        on_event(Event::Leave(gone.object.id));
        Ok(())
    }

    /// Ends the old view's handles, and gives each object its position. Returns their ids and
    /// versions in that order, as a `Watch` lists them.
    pub fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        (self.is_view_new, self.time_ms) = (true, None);
        self.lists.clear();
        let bound = self.bound.drain();
        let (ids, versions) =
            self.brought.renumber(bound, |member| (member.object.id, member.named));
        let positions = ids.iter().enumerate();
        self.names
            .extend(positions.map(|(position, &id)| (ObjectId(id), Name::Position(position))));
        (ids, versions)
    }

    /// The object with this id, if it is in the set.
    pub fn get(&self, id: ObjectId) -> Option<&Object> {
        let member = match *self.names.get(&id)? {
            Name::Handle(handle) => self.bound.find(handle)?.1,
            Name::Position(position) => self.brought.get(position)?,
        };
        Some(&member.object)
    }

    /// The parents of these objects, as a `Watch` lists them.
    pub fn parents_of(&self, ids: &[u64]) -> Vec<u64> {
        list_parents(ids, |id| self.get(id)?.data.parent())
    }

    /// An object's size, and its place and rotation in the world, if it is in the set.
    pub fn world_pose(&self, id: ObjectId, land: &Land) -> Option<Pose> {
        meridian_world::world_pose(self.get(id)?, land, |parent| self.get(parent))
    }

    /// Every object in the set, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Object> {
        self.bound.iter().chain(self.brought.iter()).map(|member| &member.object)
    }

    /// How many objects are in the set.
    pub fn len(&self) -> usize {
        self.names.len()
    }

    /// Whether there are none, as before the first frame.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }
}

/// So many objects are read ahead of their updates, so that the waits for memory overlap.
const FETCHED: usize = 32;

/// Something from each end of what an update changes.
#[inline]
fn state(Member { object, .. }: &Member) -> u64 {
    object.version.0 ^ u64::from(object.pose.rotation.roll)
}

/// Only its data says whether an object's place was written as an offset.
#[inline]
fn assemble(id: ObjectId, (version, pose): (Version, Pose), data: Data) -> Object {
    let place = read_place(pose.place, data.parent().is_some());
    Object { id, version, pose: Pose { place, ..pose }, data }
}
