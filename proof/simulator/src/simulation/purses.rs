//! What the world ends with in private properties.

use meridian_world::{Moment, ObjectId, Properties, SavedRule, Version};

use super::Simulation;
use crate::scenario::hostile::AVATARS;

/// The private properties among the `rules` that are saved for an avatar.
pub(super) fn saved_in<'a>(
    rules: impl IntoIterator<Item = &'a SavedRule>,
    id: ObjectId,
) -> Properties {
    let own = |rule: &SavedRule| match rule {
        SavedRule::Private(of, private) if *of == id => Some(private.clone()),
        _ => None,
    };
    rules.into_iter().find_map(own).unwrap_or_default()
}

impl Simulation<'_> {
    /// Has the checker judge what the last scans found, and holds each viewer to its own avatar's.
    pub(super) fn audit_private_properties(&mut self, began: Moment) {
        let scans = || self.clients.scans();
        let live = scans().flat_map(|it| &it.owned);
        let mut stored = Vec::from_iter(
            live.map(|it| (it.id, it.version, it.data.extras().rules.private.clone())),
        );
        let is_live =
            |id| scans().flat_map(|it| it.owned.iter().chain(&it.departed)).any(|it| it.id == id);
        let avatars = self.trading.as_ref().map_or(AVATARS.to_vec(), |it| it.players().collect());
        let logged_out = avatars.into_iter().filter(|&id| !is_live(id));
        stored.extend(
            logged_out.map(|id| (id, Version(0), saved_in(scans().flat_map(|it| &it.rules), id))),
        );

        for (client, role) in self.scenario.roles.iter().enumerate() {
            let avatar = role.avatar.filter(|(id, _)| {
                self.clients.is_running(client) && self.clients.holds(client, *id)
            });
            let Some((id, _, private)) =
                avatar.and_then(|(id, _)| stored.iter().find(|it| it.0 == id))
            else {
                continue;
            };
            if self.clients.private_of(client) != private {
                self.complaints.push(format!(
                    "client {client} ended with other private properties than {id} has"
                ));
            }
            self.count(
                "private properties: viewers that ended with some",
                (!private.is_empty()).into(),
            );
        }
        let auditor = self.scenario.roles.len();
        for (id, version, private) in stored {
            self.clients.note_private(auditor, began..self.agenda.now, (id, version), &private);
        }
    }
}
