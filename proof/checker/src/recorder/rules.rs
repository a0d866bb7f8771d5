//! Recording outfits and a game's own rules.

use std::ops::Range;

use meridian_world::{
    Account, Ban, Change, Edit, Expected, Moment, ObjectId, Offset, Parcel, Properties, Reserved,
    RulesPatch, Ruling, Version,
};

use super::{ChangeLog, Text};
use crate::fingerprint;

impl ChangeLog {
    /// A session asked for a parcel or a ban. `request` is any number that is its own in that session.
    pub fn ruling(&mut self, session: u64, request: u64, at: Moment, ruling: &Ruling) {
        match ruling {
            Ruling::Parcel(Parcel { area, accounts, only_layer }) => {
                let word = if only_layer.is_some() { "layer-parcel" } else { "parcel" };
                let line = self.0.word(word).numbers([at.0, session, request]);
                if let Some(layer) = only_layer {
                    line.number(layer.0.into());
                }
                line.optional(Some(area.min)).optional(Some(area.max));
                line.word(if accounts.is_some() { " for-good" } else { " lifted" });
                accounts.iter().flatten().fold(line, |line, it| line.number(crc(it)))
            }
            Ruling::Ban(ban) => {
                self.0.word("ban").numbers([at.0, session, request, crc(&ban.account)]).word(
                    match ban.until_s {
                        0 => " lifted",
                        Ban::FOR_GOOD_S => " for-good",
                        _ => " for-a-time",
                    },
                )
            }
        }
        .end_line();
    }

    /// The same as [`Self::submit`], for a change with a condition.
    pub fn submit_if(
        &mut self,
        (session, sequence): (u64, u64),
        scheduled: Moment,
        change: &Change,
        expected: &Expected,
    ) {
        let line = self.change(session, sequence, scheduled, change);
        line.values(" expects", &expected.properties).values(" expects-private", &expected.private);
        if let Some(owner) = &expected.owner {
            line.word(" expects-owner").optional(owner.as_ref().map(|it| [crc(it)]));
        }
        line.end_line();
    }

    /// A session was told all the `private` properties of an id at some version, which is 0 for an avatar that is logged out.
    /// They must have been true at some instant of the `wait`.
    pub fn knows(
        &mut self,
        session: u64,
        wait: Range<Moment>,
        (id, version): (ObjectId, Version),
        private: &Properties,
    ) {
        let line =
            self.0.word("knows").numbers([wait.end.0, session, wait.start.0, id.0, version.0]);
        line.values("", private).end_line();
    }

    /// That request was acknowledged.
    pub fn ruled(&mut self, session: u64, request: u64, at: Moment) {
        self.0.word("ruled").numbers([at.0, session, request]).end_line();
    }

    /// The cluster has closed a player's session because its account is banned, which must be true.
    pub fn banned(&mut self, session: u64, at: Moment) {
        self.0.word("banned").numbers([at.0, session]).end_line();
    }
}

impl Text {
    /// What `edit` says of an outfit and of rules.
    #[inline]
    pub(super) fn rules(&mut self, edit: &Edit) {
        let outfit = match (edit, edit.extras_patch()) {
            (Edit::Create(_, data) | Edit::Login(_, data), _) => {
                self.rules_patch(&RulesPatch::from(&*data.extras().rules));
                if data.extras().acknowledges_moves {
                    self.word(" acknowledges-moves");
                }
                &data.extras().outfit
            }
            (_, Some(patch)) => {
                self.rules_patch(&patch.rules);
                if let Some(version) = patch.acknowledged_move {
                    self.word(" acknowledge").number(version.0);
                }
                &patch.outfit
            }
            _ => return,
        };
        for (slot, garment) in outfit.iter() {
            let (Offset { x, y, z }, state) =
                (garment.offset, fingerprint::state_of_garment(garment));
            self.word(&format!(" garment {slot} {x} {y} {z}"));
            self.numbers([garment.size_mm.into(), garment.data.len() as u64, state.into()]);
        }
    }

    fn values(&mut self, word: &str, values: &Properties) -> &mut Self {
        values
            .iter()
            .fold(self, |line, it| line.word(word).optional(Some(fingerprint::of_property(it))))
    }

    fn rules_patch(&mut self, rules: &RulesPatch) {
        if let Some(owner) = &rules.owner {
            self.word(" owner").optional(owner.as_ref().map(|it| [crc(it)]));
        }
        if let Some(it @ Reserved { data, size, outfit, properties, deletion, place, layer }) =
            rules.reserved
        {
            self.word(" reserved").optional(Some([data, size, outfit])).number(properties);
            if it.has_locks() {
                self.word(" locks").optional(Some([deletion, place, layer]));
            }
        }
        self.values(" private", &rules.private);
        if let Some(movement) = rules.movement {
            self.word(" movement").optional(movement.top_speed_mm_per_s.map(|it| [it]));
            self.number(movement.forbids_teleports.into());
        }
        if rules.is_for_avatar {
            self.word(" for-avatar");
        }
    }
}

fn crc(account: &Account) -> u64 {
    fingerprint::crc(account.as_str().as_bytes()).into()
}
