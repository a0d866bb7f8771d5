//! The objects that a [`Skimmer`](super::Skimmer) has jotted down, with their handles.

use meridian_world::{ObjectId, Version};

use super::{
    Handle,
    bytes::{Pack, Packer, RECORD_ROOM, Reader},
};

const CHUNK_BYTES: usize = 2048;
/// A binding begins with its own length and its handle, so that it can be kept or dropped unread.
const HEAD_BYTES: usize = 5;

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
/// The viewers of a large crowd hold billions of bindings between them. So these are mostly varints, in
/// chunks that are never copied to grow.
#[derive(Clone, Debug, Default)]
pub(super) struct Bindings {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    len: usize,
    /// Whether any that it has ever been given had a parent.
    has_had_children: bool,
}

impl Bindings {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn may_have_children(&self) -> bool {
        self.has_had_children
    }

    pub fn end(&self) -> *const u8 {
        self.open.as_ptr_range().end
    }

    #[inline(always)]
    pub fn push(&mut self, handle: Handle, Member { id, named, parent }: Member) {
        self.has_had_children |= parent != 0;
        let chunk = self.make_room();
        let start = chunk.len();
        Packer::append(
            chunk,
            #[inline(always)]
            |packer| {
                packer.fixed(0_u8, 1);
                packer.fixed(handle, 4);
                packer.varint(id.0);
                packer.varint(named.0);
                packer.varint(parent);
            },
        );
        chunk[start] = (chunk.len() - start) as u8;
    }

    /// Counts one more binding, and returns the chunk to put it in.
    #[inline]
    fn make_room(&mut self) -> &mut Vec<u8> {
        if self.open.len() + RECORD_ROOM > CHUNK_BYTES {
            self.full.push(std::mem::replace(&mut self.open, Vec::with_capacity(CHUNK_BYTES)));
        }
        self.len += 1;
        &mut self.open
    }

    /// Keeps those whose handles pass a test, which is made in order.
    pub fn retain(&mut self, mut is_kept: impl FnMut(Handle) -> bool) {
        let Self { full, open, has_had_children, .. } = std::mem::take(self);
        self.has_had_children = has_had_children;
        for chunk in full.into_iter().chain([open]) {
            for (_, binding) in split(&chunk).filter(|&(handle, _)| is_kept(handle)) {
                self.make_room().extend_from_slice(binding);
            }
        }
    }

    /// In the order in which they were pushed.
    pub fn iter(&self) -> impl Iterator<Item = (Handle, Member)> {
        let bindings = self.full.iter().chain([&self.open]).flat_map(|chunk| split(chunk));
        bindings.map(|(handle, binding)| {
            let mut reader = Reader(&binding[HEAD_BYTES..]);
            let mut next = || reader.varint().expect("a chunk has whole bindings");
            (handle, Member { id: ObjectId(next()), named: Version(next()), parent: next() })
        })
    }
}

/// Each binding of a chunk, after its handle.
#[inline]
fn split(mut chunk: &[u8]) -> impl Iterator<Item = (Handle, &[u8])> {
    std::iter::from_fn(move || {
        let [length, handle @ ..] = *chunk.first_chunk::<HEAD_BYTES>()?;
        Some((Handle::from_le_bytes(handle), chunk.split_off(..usize::from(length))?))
    })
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
