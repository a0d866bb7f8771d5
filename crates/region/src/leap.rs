//! Raising all that counts in a record, after a forced recovery.
//!
//! Clients may have been told of counts from a part of a log that is lost. So whatever a client compares with an earlier
//! value must leap past those, together with the version. Each type is taken apart here with every field named, so that
//! whoever adds one must say whether it counts.

use meridian_world::{Edit, Extras, ObjectRules, Private, Version};

use crate::record::{Body, Links, Record};

/// A census's [floor](crate::census::Census::version_floor).
#[derive(Clone, Copy)]
pub(crate) struct Leap(pub Version);

impl Leap {
    /// Takes `count` up to the floor's high bits. The low bits go on counting.
    fn count(self, count: u64) -> u64 {
        (self.0.0 | u64::from(count as u32)).max(count)
    }

    fn version(self, version: Version) -> Version {
        Version(self.count(version.0))
    }

    /// The record's log may end with changes whose versions other changes were given, so no retry may be told one of those.
    ///
    /// If the recovery `is_lossy`, that goes for terms of control too, which the lost end may also
    /// have ended. If not, a term is its holder's alone, who may know it already, so it stays.
    pub fn distrust(self, record: &mut Record, is_lossy: bool) {
        if is_lossy {
            record.raise_term(|term| self.version(term));
            record.receipts.raise(|version| self.version(version));
        } else {
            let term = record.control().term;
            record.receipts.raise_but_for(term, |version| self.version(version));
        }
    }

    /// The record is about to be served again.
    pub fn restore(self, record: &mut Record) {
        let is_avatar = record.is_avatar();
        let Record {
            version,
            body,
            links,
            saved,
            // These have leapt in `distrust`, if their log may have lost anything.
            receipts: _,
            // These name its life or an event's state, which a viewer must still know as the same.
            created: _,
            life_mark: _,
            events: _,
            // It is set as the record is put back in its table.
            progress_on_arrival: _,
            is_unused: _,
            gait: _,
            retention: _,
            superseded: _,
        } = record;
        *version = self.version(*version);
        // A player may have been told of the first private properties that its avatar ever had.
        saved.edit_private(is_avatar, |Private { revision, properties: _ }| {
            *revision = self.count(*revision)
        });
        if let Some(Body { data, pose: _, login: _ }) = body {
            let mut extras = data.extras().clone();
            self.restore_extras(&mut extras);
            if extras != *data.extras() {
                data.edit_extras(|it| *it = extras);
            }
        }
        links.iter_mut().for_each(|links| self.restore_links(links));
        if let Some(moved) = record.rules().unacknowledged_move {
            record.links_mut().leapt_move = Some(Box::new(moved));
        }
    }

    fn restore_extras(self, extras: &mut Extras) {
        let Extras {
            rules,
            // Its term has leapt in `distrust`, if it must.
            control: _,
            is_avatar: _,
            parent: _,
            properties: _,
            layer: _,
            settings: _,
            area: _,
            is_featured: _,
            acknowledges_moves: _,
            outfit: _,
        } = extras;
        rules.edit(|rules| {
            let ObjectRules { unacknowledged_move, owner: _, reserved: _, movement: _, private: _ } =
                rules;
            // An SDK acknowledges no move twice, nor one from before its login.
            *unacknowledged_move = unacknowledged_move.map(|it| self.version(it));
        });
    }

    fn restore_links(self, links: &mut Links) {
        let Links {
            hung_at,
            // It has ended in `distrust`, if its term has leapt.
            endings: _,
            // It is set afresh.
            leapt_move: _,
            // It counts only on top of the version.
            handoffs: _,
            // A ticket must stay equal to its other half, which may be in a record that doesn't leap.
            anchor: _,
            absences: _,
            obstacle: _,
            other_obstacles: _,
            children: _,
            size_mm: _,
            radius_mm: _,
            is_hung_by_player: _,
            may_be_anchored: _,
            turn: _,
            stay: _,
            passage: _,
            hung_by_holder: _,
            fell_from: _,
            sold_at: _,
            cargo: _,
        } = links;
        // In the lost end, it may have hung elsewhere.
        *hung_at = self.version(*hung_at);
    }
}

/// Whether `edit` acknowledges the service's move that an avatar awaits that for. The client may have sent it before
/// the move leapt, and its next moves behind it.
pub(crate) fn acknowledges(edit: &Edit, avatar: &Record) -> bool {
    let named = edit.extras_patch().and_then(|it| it.acknowledged_move);
    named.zip(avatar.rules().unacknowledged_move).is_some_and(|(named, moved)| {
        let leapt = avatar.links.as_ref().and_then(|it| it.leapt_move.as_deref());
        named == moved || leapt == Some(&moved) && named.0 as u32 == moved.0 as u32
    })
}
