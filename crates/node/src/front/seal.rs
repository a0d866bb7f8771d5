//! What a client carries from server to server, signed so that it can't be forged.

use meridian_region::WriterId;
use meridian_world::{ObjectId, RegionId, Stamp};
use ring::hmac;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::writers::Timestamp;

/// Short, since every frame carries one. A forger gets one guess for each connection.
const TAG_BYTES: usize = 10;

/// Names a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub writer: WriterId,
    /// Below the stamp of any of its changes.
    pub started: Stamp,
    pub avatar: Option<ObjectId>,
    /// The fingerprint of its bearer's grant. In anyone else's hands the ticket is worthless.
    pub bearer: [u8; 16],
}

impl Ticket {
    /// A number that looks random, for choosing among servers. Each `draw` gives another.
    pub fn lot(&self, draw: u64) -> u64 {
        (self.writer.0 ^ draw).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 16
    }
}

/// How far the server that last sent a viewer a frame had come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Floor {
    /// As high as anything that the viewer has been shown.
    pub stamp: Stamp,
    /// Regions that had fallen silent.
    pub unheard: Vec<RegionId>,
}

/// Something that is signed. Each kind has its own label, so one can't pass for another.
pub(super) trait Sealed: Serialize + DeserializeOwned {
    const LABEL: u8;
}

impl Sealed for Ticket {
    const LABEL: u8 = b't';
}

impl Sealed for Floor {
    const LABEL: u8 = b'f';
}

impl Sealed for Timestamp {
    const LABEL: u8 = b's';
}

pub(super) struct Seal(hmac::Key);

impl Seal {
    pub fn new(secret: &[u8], cluster: u64) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &[secret, &cluster.to_le_bytes()].concat()))
    }

    pub fn close<T: Sealed>(&self, value: &T) -> Vec<u8> {
        let body = postcard::to_stdvec(value).expect("plain data can be encoded");
        [&body[..], &self.tag::<T>(&body)].concat()
    }

    pub fn open<T: Sealed>(&self, sealed: &[u8]) -> Option<T> {
        let (body, tag) = sealed.split_last_chunk::<TAG_BYTES>()?;
        // No early exit, which would tell a forger how many bytes were right.
        let difference = self.tag::<T>(body).iter().zip(tag).fold(0, |sum, (a, b)| sum | (a ^ b));
        (difference == 0).then(|| postcard::from_bytes(body).ok())?
    }

    fn tag<T: Sealed>(&self, body: &[u8]) -> [u8; TAG_BYTES] {
        let tag = hmac::sign(&self.0, &[&[T::LABEL], body].concat());
        *tag.as_ref().first_chunk().expect("SHA-256 is longer than a tag")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_untouched_floor_of_this_cluster_opens() {
        let seal = Seal::new(b"secret", 1);
        let plain = Floor { stamp: Stamp(1 << 40), unheard: vec![RegionId(3)] };
        let floor = seal.close(&plain);
        assert_eq!(seal.open(&floor), Some(plain));
        assert_eq!(seal.open::<Ticket>(&floor), None);
        assert_eq!(Seal::new(b"secret", 2).open::<Floor>(&floor), None);
        for at in 0..floor.len() {
            let mut forged = floor.clone();
            forged[at] ^= 1;
            assert_eq!(seal.open::<Floor>(&forged), None);
        }
    }
}
