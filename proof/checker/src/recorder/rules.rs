//! Recording outfits and a game's own rules.

use meridian_world::{Account, Ban, Edit, Moment, Offset, Parcel, Reserved, RulesPatch, Ruling};

use super::{ChangeLog, Text};
use crate::fingerprint;

impl ChangeLog {
    /// A session asked for a parcel or a ban. `request` is any number that is its own in that session.
    pub fn ruling(&mut self, session: u64, request: u64, at: Moment, ruling: &Ruling) {
        match ruling {
            Ruling::Parcel(Parcel { area, accounts }) => {
                let line = self.0.word("parcel").numbers([at.0, session, request]);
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

    fn rules_patch(&mut self, rules: &RulesPatch) {
        if let Some(owner) = &rules.owner {
            self.word(" owner").optional(owner.as_ref().map(|it| [crc(it)]));
        }
        if let Some(Reserved { data, size, outfit, properties }) = rules.reserved {
            self.word(" reserved").optional(Some([data, size, outfit])).number(properties);
        }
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
