//! What a floor says, and its bytes. Every frame carries one, so they are few.

use meridian_region::Stint;
use meridian_view::{Bookmark, HeldSet, Milestone, Milestones};
use meridian_world::{RegionId, ServerId, Stamp};
use prost::encoding::{decode_varint, encode_varint};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floor {
    /// As high as anything that the client has been shown.
    pub stamp: Stamp,
    pub bookmark: Option<Bookmark>,
    pub milestones: Milestones,
    pub is_crowded: bool,
}

impl Floor {
    #[cfg(test)]
    pub const EXAMPLE: Self = Self {
        stamp: Stamp(1 << 50),
        bookmark: Some(Bookmark { server: ServerId(3), step: 9 }),
        milestones: Milestones {
            newest: Some(Milestone {
                region: RegionId(4),
                stint: Stint(!0),
                stamp: Stamp(1 << 50),
            }),
            other: Some(Milestone { region: RegionId(5), stint: Stint(8), stamp: Stamp(77) }),
            all_since: Stamp((1 << 50) - 90_000),
        },
        is_crowded: true,
    };

    /// The set that it vouches for, with all that it says of that.
    pub fn vouch_for(self, held: HeldSet) -> HeldSet {
        let Self { stamp: floor, bookmark, milestones, is_crowded: was_crowded } = self;
        HeldSet { floor, bookmark, milestones, was_crowded, ..held }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        out.extend(self.stamp.0.to_le_bytes());
        let server = self.bookmark.map_or(0, |it| u64::from(it.server.0) + 1);
        encode_varint(server << 1 | u64::from(self.is_crowded), out);
        out.extend(self.bookmark.iter().flat_map(|it| it.step.to_le_bytes()));
        let Milestones { newest, other, all_since } = self.milestones;
        // An earlier stamp is as true, so this one is rounded down.
        let age_ms =
            (all_since > Stamp(0)).then(|| self.stamp.0.saturating_sub(all_since.0).div_ceil(1000));
        encode_varint(age_ms.map_or(0, |it| it + 1), out);
        for Milestone { region, stint, stamp } in [newest, other].into_iter().flatten() {
            encode_varint(region.0.into(), out);
            out.extend(stint.0.to_le_bytes());
            encode_varint(self.stamp.0.wrapping_sub(stamp.0), out);
        }
    }

    pub fn read(mut bytes: &[u8]) -> Option<Self> {
        let rest = &mut bytes;
        let mut floor = Self::read_bare(rest.split_off(..size_of::<Stamp>())?)?;
        let server = number(rest)?;
        floor.is_crowded = server & 1 == 1;
        if let Some(server) = (server >> 1).checked_sub(1) {
            floor.bookmark = Some(Bookmark { server: ServerId(server as u32), step: word(rest)? });
        }
        let Milestones { newest, other, all_since } = &mut floor.milestones;
        if let Some(age_ms) = number(rest)?.checked_sub(1) {
            *all_since = Stamp(floor.stamp.0.saturating_sub(age_ms.saturating_mul(1000)));
        }
        for milestone in [newest, other] {
            if !rest.is_empty() {
                let (region, stint) = (RegionId(number(rest)? as u32), Stint(word(rest)?));
                let stamp = Stamp(floor.stamp.0.wrapping_sub(number(rest)?));
                *milestone = Some(Milestone { region, stint, stamp });
            }
        }
        Some(floor)
    }

    /// Reads only the stamp, with which the floors of every release begin.
    pub fn read_bare(bytes: &[u8]) -> Option<Self> {
        let stamp = Stamp(u64::from_le_bytes(*bytes.first_chunk()?));
        Some(Self { stamp, bookmark: None, milestones: Default::default(), is_crowded: false })
    }
}

fn number(rest: &mut &[u8]) -> Option<u64> {
    decode_varint(rest).ok()
}

fn word(rest: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*rest.split_off(..size_of::<u32>())?.first_chunk()?))
}
