//! The objects that a [`Skimmer`](super::Skimmer) has jotted down, with their handles.

use meridian_world::{ObjectId, Version};

use super::{
    Handle,
    bytes::{Pack, Packer, RECORD_ROOM, Reader},
};

const CHUNK_BYTES: usize = 2048;

/// All that a `Watch` says of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Member {
    pub id: ObjectId,
    pub named: Version,
    /// 0 if it has none.
    pub parent: u64,
}

/// A list that is appended to often and read seldom.
///
/// The viewers of a large crowd hold billions of bindings between them. So these are varints, in
/// chunks that are never copied to grow.
#[derive(Clone, Debug, Default)]
pub(super) struct Bindings {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    len: usize,
}

impl Bindings {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn push(&mut self, handle: Handle, Member { id, named, parent }: Member) {
        if self.open.len() + RECORD_ROOM > CHUNK_BYTES {
            self.full.push(std::mem::replace(&mut self.open, Vec::with_capacity(CHUNK_BYTES)));
        }
        Packer::append(&mut self.open, |packer| {
            for number in [handle.into(), id.0, named.0, parent] {
                packer.varint(number);
            }
        });
        self.len += 1;
    }

    /// In the order in which they were pushed.
    pub fn iter(&self) -> impl Iterator<Item = (Handle, Member)> {
        self.full.iter().chain([&self.open]).flat_map(|chunk| {
            let mut reader = Reader(chunk);
            std::iter::from_fn(move || {
                let handle = reader.varint32().ok()?;
                let mut next = || reader.varint().expect("a chunk has whole bindings");
                let (id, named, parent) = (ObjectId(next()), Version(next()), next());
                Some((handle, Member { id, named, parent }))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bindings_of_every_length_come_back_in_order_across_chunks() {
        let binding = |count: u32| {
            let [id, named, parent] = [1, 3, 7].map(|step| u64::MAX >> (count * step % 64));
            (u32::MAX >> (count % 32), Member { id: ObjectId(id), named: Version(named), parent })
        };
        let mut bindings = Bindings::default();
        (0..1000).map(binding).for_each(|(handle, member)| bindings.push(handle, member));
        assert!(bindings.full.len() > 1 && bindings.iter().eq((0..1000).map(binding)));
    }
}
