//! A frame with states that no eye sees: those that came with an event.

use meridian_protocol::frame::{Carry, Handle, Rebind, Values, Writer};
use meridian_world::{Object, ObjectId};

use crate::{DigestKey, Life};

/// What a client calls an object of its set.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Name {
    Handle(Handle),
    Position(u32),
}

/// An object of a client's set.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Member {
    pub name: Name,
    pub parent: Option<ObjectId>,
    pub life: Life,
}

#[derive(Debug, Default)]
pub(crate) struct ExtraFrame<'a> {
    drops: Vec<u32>,
    leaves: Vec<Handle>,
    restated: Vec<(Handle, &'a Object)>,
    rebinds: Vec<Rebind<'a>>,
    enters: Vec<(Handle, &'a Object)>,
    /// What it adds to the client's digest.
    digest: u64,
}

impl<'a> ExtraFrame<'a> {
    /// Sends the whole state of an object that may be a `member` already. Unless it has a handle, it gets
    /// this one. Returns the member that it then is.
    pub fn send(
        &mut self,
        (object, life): (&'a Object, Life),
        member: Option<Member>,
        mut handle: Handle,
        key: DigestKey,
    ) -> Member {
        match member.map(|it| it.name) {
            None => self.enters.push((handle, object)),
            Some(Name::Position(position)) => {
                self.rebinds.push(Rebind { position, handle, object, carry: Carry::StateAndData })
            }
            Some(Name::Handle(own)) => {
                handle = own;
                self.restated.push((handle, object));
            }
        }
        member.into_iter().for_each(|it| self.subtract(object.id, it, key));
        self.digest = self.digest.wrapping_add(key.terms(object));
        Member { name: Name::Handle(handle), parent: object.data.parent(), life }
    }

    /// Has a `member` leave.
    pub fn remove(&mut self, id: ObjectId, member: Member, key: DigestKey) {
        match member.name {
            Name::Handle(handle) => self.leaves.push(handle),
            Name::Position(position) => self.drops.push(position),
        }
        self.subtract(id, member, key);
    }

    fn subtract(&mut self, id: ObjectId, member: Member, key: DigestKey) {
        self.digest =
            self.digest.wrapping_sub(key.term(id)).wrapping_sub(key.link(id, member.parent));
    }

    /// Appends it, as seen from `avatar`, and brings the client's `digest` up to date.
    pub fn write(&self, avatar: &Object, values: Values, digest: &mut u64, out: &mut Vec<u8>) {
        let mut writer = Writer::new(out, avatar.version)
            .for_viewer(avatar.id)
            .with_values(values)
            .drops(&self.drops)
            .leaves(&self.leaves)
            .rebinds_and_restatements(self.rebinds.iter().copied(), self.restated.iter().copied())
            .enters(self.enters.iter().copied())
            .updates(0);
        // It may be the first frame of a view, or the first from this version of the avatar.
        writer.settings(&avatar.data.extras().settings);
        *digest = digest.wrapping_add(self.digest);
    }
}
