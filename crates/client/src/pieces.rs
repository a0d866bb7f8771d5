//! What one connection has brought of a long message, and of large scans.

use std::{collections::BTreeMap, mem};

use meridian_protocol::wire::{Part, Scanned};

/// It goes with its connection, since the next server is asked afresh.
#[derive(Default)]
pub(crate) struct Pieces {
    message: Vec<u8>,
    /// By the number of their request.
    scans: BTreeMap<u64, Scanned>,
}

impl Pieces {
    /// Returns the whole message, with its last part.
    pub fn add_part(&mut self, part: Part, bytes: &[u8]) -> Option<Vec<u8>> {
        self.message.extend_from_slice(bytes);
        (part == Part::Last).then(|| mem::take(&mut self.message))
    }

    /// Returns the whole scan, with its last page.
    pub fn add_page(&mut self, page: Scanned) -> Option<Scanned> {
        let Scanned {
            request,
            refusal,
            owned,
            departed,
            away,
            avatars,
            revoked,
            rules,
            more_follow,
            cut,
            part,
            journal,
        } = page;
        let mut all = Scanned {
            request,
            refusal,
            cut,
            part,
            journal,
            ..self.scans.remove(&request).unwrap_or_default()
        };
        all.owned.extend(owned);
        all.departed.extend(departed);
        all.away.extend(away);
        all.avatars.extend(avatars);
        all.revoked.extend(revoked);
        all.rules.extend(rules);
        if more_follow {
            self.scans.insert(request, all);
            return None;
        }
        Some(all)
    }
}
