//! How long a Watch may be.
//!
//! A Watch must be decoded before its floor can be checked, and that holds up the front. So any client
//! may list only so many objects. But a set may be larger than that, and its client must be able to
//! change server too. The floor of such a set also vouches for its size, which is checked first.

use meridian_protocol::{
    Malformed,
    wire::{self, close::Reason},
};
use meridian_relay::FrameHeader;
use meridian_world::ObjectId;
use prost::Message;

use crate::{Signer, farewell::Farewell};

/// Over five times the mean set of the concert. Each 10,000 hold up the front for about 1 ms.
const MAX_HELD_BY_A_PLAYER: u32 = 60_000;
const MAX_HELD_BY_A_SERVICE: u32 = 250_000;
/// An id, a version and a parent.
const NUMBERS_FOR_AN_OBJECT: usize = 3;
/// Room for the floor, and for the fields' tags and lengths.
const OTHER_NUMBERS: usize = 1024;

/// A request in which all but a Watch is skipped unread.
#[derive(prost::Message)]
struct OnlyWatch {
    #[prost(message, optional, tag = "2")]
    watch: Option<wire::Watch>,
}

/// The same, in which all of that but its floor is skipped too.
#[derive(prost::Message)]
struct OnlyFloor {
    #[prost(message, optional, tag = "2")]
    watch: Option<Floor>,
}

#[derive(prost::Message)]
struct Floor {
    #[prost(bytes = "vec", tag = "1")]
    floor: Vec<u8>,
}

/// The size to vouch for in the floor of a frame, if any. The Watch's floor had vouched for `earlier`.
pub(crate) fn size_to_vouch_for(header: &FrameHeader, earlier: Option<u32>) -> Option<u32> {
    // A player who brings its set to one new place after another can make that grow beyond what it sees.
    // So what it has brought counts only as far as any player may bring it, or as was vouched for.
    let most = header.seen.saturating_add(MAX_HELD_BY_A_PLAYER).max(earlier.unwrap_or(0));
    let size = if header.is_replayable { header.set_size.min(most) } else { header.set_size };
    (size > MAX_HELD_BY_A_PLAYER).then_some(size)
}

/// Decodes a player's long request, unless that is no Watch, or has too many numbers for one.
pub(crate) fn decode(
    request: &[u8],
    avatar: ObjectId,
    signer: &Signer,
) -> Result<Option<wire::Watch>, Farewell> {
    // Each number ends in a byte below 128. Counting those is far cheaper than decoding them.
    let numbers = request.iter().filter(|&&byte| byte < 0x80).count();
    let least_objects = numbers.saturating_sub(OTHER_NUMBERS).div_ceil(NUMBERS_FOR_AN_OBJECT);
    if least_objects > MAX_HELD_BY_A_PLAYER as usize {
        let watch = OnlyFloor::decode(request).map_err(Malformed::from)?.watch.unwrap_or_default();
        check_length(least_objects, true, signer.set_size_in(&watch.floor, avatar))?;
    }
    Ok(OnlyWatch::decode(request).map_err(Malformed::from)?.watch)
}

/// Fails if a Watch may not list so many objects. Its floor may have `vouched` for some number.
pub(crate) fn check_length(
    objects: usize,
    is_player: bool,
    vouched: Option<u32>,
) -> Result<(), Farewell> {
    let usual = if is_player { MAX_HELD_BY_A_PLAYER } else { MAX_HELD_BY_A_SERVICE };
    // Until a view has named all that a Watch has brought, the set has some old objects and some new.
    let most = vouched.map_or(0, |size| size.saturating_add(size / 4)).max(usual);
    if objects > most as usize {
        let problem = format!("this Watch may list {most} objects; start a new session");
        return Err(Farewell::new(Reason::OverLimit, problem));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is vouched for while some of the objects that a Watch has `brought` have no news.
    fn vouched(brought: u32, seen: u32, earlier: Option<u32>) -> Option<u32> {
        let header = FrameHeader {
            set_size: brought + seen,
            seen,
            is_replayable: true,
            ..FrameHeader::default()
        };
        size_to_vouch_for(&header, earlier)
    }

    #[test]
    fn a_set_may_grow_large_while_part_of_it_is_in_a_stopped_region() {
        for (brought, seen) in [(1, 61_000), (50_000, 40_000)] {
            let held = (brought + seen) as usize;
            assert!(check_length(held, true, vouched(brought, seen, None)).is_ok());
        }
    }

    #[test]
    fn but_not_by_being_brought_to_one_new_place_after_another() {
        let (mut held, mut earlier) = (0, None);
        for _ in 0..100 {
            earlier = vouched(held, 10_000, earlier);
            held += 10_000;
        }
        assert_eq!(earlier, Some(70_000));
    }
}
