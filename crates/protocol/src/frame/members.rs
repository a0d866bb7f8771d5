//! Which objects a client holds: the part of decoding that a set and a skimmer share.

use std::collections::hash_map::Entry;

use meridian_world::{HashMap, ObjectId, Pose, Version};

use super::{
    Carry, Handle,
    bytes::{Problem, Reader},
};

/// One record from the sections before the updates.
pub(super) enum Move<'a> {
    Drop { position: u32 },
    Leave { handle: Handle },
    Rebind { position: u32, handle: Handle, state: Option<(Version, Pose)>, data: Option<&'a [u8]> },
    Enter { handle: Handle, id: ObjectId, state: (Version, Pose), data: &'a [u8] },
}

/// Reads a frame up to its updates. Returns the avatar's version, and how many updates follow.
#[inline]
pub(super) fn read_moves<'a>(
    reader: &mut Reader<'a>,
    mut on_move: impl FnMut(Move<'a>) -> Result<(), Problem>,
) -> Result<(Version, u32), Problem> {
    let avatar_version = Version(reader.varint()?);
    for _ in 0..reader.varint32()? {
        on_move(Move::Drop { position: reader.varint32()? })?;
    }
    for _ in 0..reader.varint32()? {
        on_move(Move::Leave { handle: reader.varint32()? })?;
    }
    for _ in 0..reader.varint32()? {
        let (head, handle) = (reader.varint32()?, reader.varint32()?);
        let (position, carry) = (head >> 2, head & 0b11);
        if carry > Carry::StateAndData as u32 {
            return Err("a rebind is of an unknown kind");
        }
        let state = (carry >= Carry::State as u32).then(|| reader.state()).transpose()?;
        let data = (carry == Carry::StateAndData as u32).then(|| reader.data()).transpose()?;
        on_move(Move::Rebind { position, handle, state, data })?;
    }
    for _ in 0..reader.varint32()? {
        let (handle, id) = (reader.varint32()?, ObjectId(reader.varint()?));
        on_move(Move::Enter { handle, id, state: reader.state()?, data: reader.data()? })?;
    }
    Ok((avatar_version, reader.varint32()?))
}

/// What a client keeps for each object, under the name that the server knows it by.
#[derive(Clone, Debug)]
pub(super) struct Members<T> {
    pub by_handle: HashMap<Handle, T>,
    /// What earlier connections left, by position in the last `Watch`, until it is rebound.
    pub by_position: Vec<Option<T>>,
}

impl<T> Default for Members<T> {
    fn default() -> Self {
        Self { by_handle: HashMap::default(), by_position: Vec::new() }
    }
}

impl<T> Members<T> {
    pub fn bind(&mut self, handle: Handle, member: T) -> Result<&mut T, Problem> {
        match self.by_handle.entry(handle) {
            Entry::Vacant(vacant) => Ok(vacant.insert(member)),
            Entry::Occupied(_) => Err("a frame gives out a handle that is in use"),
        }
    }

    pub fn take_handle(&mut self, handle: Handle) -> Result<T, Problem> {
        self.by_handle.remove(&handle).ok_or("a leave names a handle that is not in the set")
    }

    pub fn take_position(&mut self, position: u32) -> Result<T, Problem> {
        let member = self.by_position.get_mut(position as usize).and_then(Option::take);
        member.ok_or("a frame names a position at which nothing is held")
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.by_handle.values().chain(self.by_position.iter().flatten())
    }

    /// Forgets all handles, and lists the ids and versions for a `Watch`, in order of id.
    pub fn resume(&mut self, name: impl Fn(&T) -> (ObjectId, Version)) -> (Vec<u64>, Vec<u64>) {
        self.by_position.retain(Option::is_some);
        self.by_position.extend(self.by_handle.drain().map(|(_, member)| Some(member)));
        self.by_position.sort_unstable_by_key(|member| member.as_ref().map(&name));
        self.iter().map(name).map(|(id, version)| (id.0, version.0)).unzip()
    }
}
