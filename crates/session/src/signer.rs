//! What a client carries from server to server, signed so that it can't be forged.

use meridian_view::DigestKey;
use meridian_world::{ObjectId, Stamp};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::{floor::Floor, redirects::Transfer};

/// Short, since every frame carries one. A forger gets one guess for each connection.
const TAG_BYTES: usize = 10;
/// A signed size of a set, which may follow a floor.
const SET_SIZE_BYTES: usize = size_of::<u32>() + TAG_BYTES;

/// Names a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    /// No other session has it.
    pub number: u64,
    /// Who may use it. A Greeting's ticket is offered before that is known.
    pub bearer: Option<Bearer>,
}

/// The fingerprint of a client's claims, and its avatar.
pub(crate) type Bearer = ([u8; 16], Option<ObjectId>);

/// Each kind of signed thing has its own label, so one can't pass for another.
#[derive(Clone, Copy)]
enum Label {
    Ticket,
    /// A floor of release 0.3.0 or earlier. Sessions outlive an upgrade.
    BareFloor,
    Timestamp,
    Writer,
    DigestKey,
    Transfer,
    SetSize,
    Floor,
}

/// Signs and checks with the cluster's secret.
#[derive(Clone)]
pub struct Signer(hmac::Key);

impl Signer {
    /// The same on all servers of one `cluster`.
    pub fn new(secret: &[u8], cluster: u64) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &[secret, &cluster.to_le_bytes()].concat()))
    }

    /// The key under which views sum their sets.
    pub fn digest_key(&self) -> DigestKey {
        DigestKey([0, 1].map(|half| self.derive(Label::DigestKey, &[half])))
    }

    /// The writer that a ticket names. In anyone else's hands the same ticket names another.
    pub(crate) fn writer(&self, number: u64, bearer: Bearer) -> u64 {
        let named = postcard::to_stdvec(&(number, bearer)).expect("plain data");
        self.derive(Label::Writer, &named)
    }

    pub(crate) fn sign_ticket(&self, ticket: Ticket) -> Vec<u8> {
        let mut signed = postcard::to_stdvec(&ticket).expect("plain data");
        signed.extend(self.tag(Label::Ticket, &signed, 0));
        signed
    }

    pub(crate) fn check_ticket(&self, signed: &[u8]) -> Option<Ticket> {
        postcard::from_bytes(self.check(Label::Ticket, signed, 0)?).ok()
    }

    pub(crate) fn sign_transfer(&self, transfer: Transfer) -> Vec<u8> {
        let mut signed = postcard::to_stdvec(&transfer).expect("plain data");
        signed.extend(self.tag(Label::Transfer, &signed, 0));
        signed
    }

    pub(crate) fn check_transfer(&self, signed: &[u8]) -> Option<Transfer> {
        postcard::from_bytes(self.check(Label::Transfer, signed, 0)?).ok()
    }

    /// Puts in `signed` a floor that is good only for this `avatar`, with the set that has `digest`.
    pub(crate) fn sign_floor(
        &self,
        floor: Floor,
        (avatar, digest): (ObjectId, u64),
        signed: &mut Vec<u8>,
    ) {
        signed.clear();
        floor.write(signed);
        // No client knows any digest, so none can make up for another avatar with another set.
        signed.extend(self.tag(Label::Floor, signed, digest ^ avatar.0));
    }

    pub(crate) fn check_floor(
        &self,
        signed: &[u8],
        (avatar, digest): (ObjectId, u64),
    ) -> Option<Floor> {
        let without_size = self.set_size_in(signed, avatar).map_or(0, |_| SET_SIZE_BYTES);
        let check =
            |label| self.check(label, &signed[..signed.len() - without_size], digest ^ avatar.0);
        match check(Label::Floor) {
            Some(body) => Floor::read(body),
            None => Floor::read_bare(check(Label::BareFloor)?),
        }
    }

    /// Adds to a `signed` floor that this avatar has had a set of this `size`.
    pub(crate) fn add_set_size(&self, size: u32, avatar: ObjectId, signed: &mut Vec<u8>) {
        let body = size.to_le_bytes();
        signed.extend(body.into_iter().chain(self.tag(Label::SetSize, &body, avatar.0)));
    }

    pub(crate) fn set_size_in(&self, floor: &[u8], avatar: ObjectId) -> Option<u32> {
        let body = self.check(Label::SetSize, floor.last_chunk::<SET_SIZE_BYTES>()?, avatar.0)?;
        Some(u32::from_le_bytes(body.try_into().ok()?))
    }

    pub(crate) fn sign_timestamp(&self, clock: Stamp) -> Vec<u8> {
        let body = clock.0.to_le_bytes();
        body.into_iter().chain(self.tag(Label::Timestamp, &body, 0)).collect()
    }

    pub(crate) fn check_timestamp(&self, signed: &[u8]) -> Option<Stamp> {
        Some(Stamp(u64::from_le_bytes(self.check(Label::Timestamp, signed, 0)?.try_into().ok()?)))
    }

    fn check<'a>(&self, label: Label, signed: &'a [u8], implied: u64) -> Option<&'a [u8]> {
        let (body, tag) = signed.split_last_chunk::<TAG_BYTES>()?;
        // No early exit, which would tell a forger how many bytes were right.
        let difference =
            self.tag(label, body, implied).iter().zip(tag).fold(0, |sum, (a, b)| sum | (a ^ b));
        (difference == 0).then_some(body)
    }

    fn derive(&self, label: Label, from: &[u8]) -> u64 {
        u64::from_le_bytes(*self.tag(label, from, 0).first_chunk().expect("a tag is longer"))
    }

    /// `implied` is signed too, but is not sent: whoever checks the tag must work it out.
    fn tag(&self, label: Label, body: &[u8], implied: u64) -> [u8; TAG_BYTES] {
        let mut context = hmac::Context::with_key(&self.0);
        [&[label as u8][..], &implied.to_le_bytes(), body]
            .into_iter()
            .for_each(|part| context.update(part));
        *context.sign().as_ref().first_chunk().expect("SHA-256 is longer than a tag")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_untouched_floor_of_this_cluster_is_good_and_only_with_its_own_avatar_and_set() {
        let own = (ObjectId(7), 0);
        let (signer, mut floor) = (Signer::new(b"secret", 1), Vec::new());
        let body = Floor::EXAMPLE;
        signer.sign_floor(body, own, &mut floor);
        assert_eq!(signer.check_floor(&floor, own), Some(body));
        assert_eq!(signer.check_floor(&floor, (ObjectId(7), 1)), None);
        assert_eq!(signer.check_floor(&floor, (ObjectId(8), 0)), None);
        assert_eq!((signer.check_ticket(&floor), signer.check_timestamp(&floor)), (None, None));
        assert_eq!(Signer::new(b"secret", 2).check_floor(&floor, own), None);
        for at in 0..floor.len() {
            let mut forged = floor.clone();
            forged[at] ^= 1;
            assert_eq!(signer.check_floor(&forged, own), None);
        }
    }

    #[test]
    fn a_floor_that_release_0_3_0_has_signed_is_still_good() {
        let (signer, own) = (Signer::new(b"secret", 1), (ObjectId(7), 5));
        let (milestones, is_crowded) = Default::default();
        let bare = Floor { bookmark: None, milestones, is_crowded, ..Floor::EXAMPLE };
        for bookmark in [&[][..], &[3, 0, 0, 0, 9, 0, 0, 128]] {
            let mut floor = [&bare.stamp.0.to_le_bytes(), bookmark].concat();
            floor.extend(signer.tag(Label::BareFloor, &floor, 7 ^ 5));
            assert_eq!(signer.check_floor(&floor, own), Some(bare));
            signer.add_set_size(70_000, own.0, &mut floor);
            assert_eq!(signer.check_floor(&floor, own), Some(bare));
        }
    }

    #[test]
    fn a_stolen_ticket_names_another_writer() {
        let writer = |claims, avatar| {
            Signer::new(b"secret", 1).writer(7, ([claims; 16], Some(ObjectId(avatar))))
        };
        assert_eq!(writer(1, 1), writer(1, 1));
        assert!(writer(1, 1) != writer(2, 1) && writer(1, 1) != writer(1, 2));
    }
}
