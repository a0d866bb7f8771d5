//! Which objects a client holds: the part of decoding that a set and a skimmer share.

use meridian_world::{ObjectId, Place, Pose, Version, radix};

use super::{
    Carry, Handle,
    bytes::{Problem, Reader},
    enter::Enters,
    extras::Incoming,
};

/// In place of a rebind's position and carry: an object that has a handle is given whole.
pub(super) const RESTATEMENT: u32 = 3;

/// The first byte of a packed frame. No avatar has this version, so no plain frame begins with it.
pub(super) const PACKED: u8 = 0;

/// What a frame says before its sections.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub avatar_version: Version,
    /// Only a packed frame has it.
    pub elapsed_ms: Option<u64>,
    /// How many updates its turns bring, at least.
    pub news: u16,
}

impl Head {
    #[inline]
    fn read(reader: &mut Reader) -> Result<Self, Problem> {
        let Some(rest) = reader.0.strip_prefix(&[PACKED]) else {
            let avatar_version = Version(reader.varint()?);
            return Ok(Self { avatar_version, elapsed_ms: None, news: 0 });
        };
        reader.0 = rest;
        let (avatar_version, elapsed_ms) = (Version(reader.varint()?), Some(reader.varint()?));
        Ok(Self { avatar_version, elapsed_ms, news: reader.u16()? })
    }
}

/// One record from the sections before the updates.
pub(super) enum Move<'a> {
    Drop {
        position: u32,
    },
    Leave {
        handle: Handle,
    },
    Rebind {
        position: u32,
        handle: Handle,
        state: Option<(Version, Pose)>,
        data: Option<Incoming<'a>>,
    },
    Enter {
        handle: Handle,
        id: ObjectId,
        state: (Version, Pose),
        data: Incoming<'a>,
    },
    Restate {
        handle: Handle,
        id: ObjectId,
        state: (Version, Pose),
        data: Incoming<'a>,
    },
}

/// Reads a frame up to its updates. Returns its head, and how many updates follow.
#[inline(always)]
pub(super) fn read_moves<'a>(
    reader: &mut Reader<'a>,
    mut on_move: impl FnMut(Move<'a>) -> Result<(), Problem>,
) -> Result<(Head, u32), Problem> {
    let head = Head::read(reader)?;
    let is_packed = head.elapsed_ms.is_some();
    for _ in 0..reader.varint32()? {
        let (first, count) = (reader.varint32()?, if is_packed { reader.varint32()? } else { 1 });
        for later in 0..count {
            on_move(Move::Drop { position: first.saturating_add(later) })?;
        }
    }
    for _ in 0..reader.varint32()? {
        on_move(Move::Leave { handle: reader.varint32()? })?;
    }
    for _ in 0..reader.varint32()? {
        let (head, handle) = (reader.varint32()?, reader.varint32()?);
        let (position, carry) = (head >> 2, head & 0b11);
        if head == RESTATEMENT {
            let (id, state) = (ObjectId(reader.varint()?), reader.state()?);
            on_move(Move::Restate { handle, id, state, data: Incoming::read(reader)? })?;
            continue;
        } else if carry > Carry::StateAndData as u32 {
            return Err("a rebind is of an unknown kind");
        }
        let state = if carry >= Carry::State as u32 { Some(reader.state()?) } else { None };
        let has_data = carry == Carry::StateAndData as u32;
        let data = if has_data { Some(Incoming::read(reader)?) } else { None };
        on_move(Move::Rebind { position, handle, state, data })?;
    }
    let mut packed = is_packed.then(|| Enters::seen_from(Place::default()));
    for _ in 0..reader.varint32()? {
        on_move(match &mut packed {
            Some(packed) => packed.read(reader)?,
            None => {
                let (handle, id) = (reader.varint32()?, ObjectId(reader.varint()?));
                Move::Enter { handle, id, state: reader.state()?, data: Incoming::read(reader)? }
            }
        })?;
    }
    Ok((head, reader.varint32()?))
}

/// The parent of each of `ids` or 0, as a `Watch` lists them. It is empty if none has a parent.
pub(super) fn list_parents(ids: &[u64], parent: impl Fn(ObjectId) -> Option<ObjectId>) -> Vec<u64> {
    let parents = ids.iter().map(|&id| parent(ObjectId(id)).map_or(0, |it| it.0));
    Some(Vec::from_iter(parents)).filter(|all| all.iter().any(|&it| it != 0)).unwrap_or_default()
}

pub(super) const NO_SUCH_HANDLE: Problem = "a leave names a handle that is not in the set";

/// What earlier views left, by position, until it is rebound.
#[derive(Clone, Debug)]
pub(super) struct Brought<T>(Vec<Option<T>>);

impl<T> Default for Brought<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FromIterator<T> for Brought<T> {
    fn from_iter<I: IntoIterator<Item = T>>(members: I) -> Self {
        Self(members.into_iter().map(Some).collect())
    }
}

impl<T> Brought<T> {
    pub fn get(&self, position: usize) -> Option<&T> {
        self.0.get(position)?.as_ref()
    }

    pub fn take(&mut self, position: u32) -> Result<T, Problem> {
        let member = self.0.get_mut(position as usize).and_then(Option::take);
        member.ok_or("a frame names a position at which nothing is held")
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }

    /// Adds those that had handles, and lists all ids and versions for a `Watch`, in order of id.
    pub fn renumber(
        &mut self,
        bound: impl Iterator<Item = T>,
        name: impl Fn(&T) -> (ObjectId, Version),
    ) -> (Vec<u64>, Vec<u64>) {
        self.0.retain(Option::is_some);
        self.0.extend(bound.map(Some));
        let mut order = Vec::from_iter(self.iter().map(|it| name(it).0.0).zip(0..));
        if !order.is_sorted() {
            radix::sort(&mut order, |&(id, _)| id);
            self.0 = order.iter().map(|&(_, at): &(_, usize)| self.0[at].take()).collect();
        }
        (
            order.into_iter().map(|(id, _)| id).collect(),
            self.iter().map(|it| name(it).1.0).collect(),
        )
    }
}
