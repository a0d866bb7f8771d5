//! Whether a state may be shown: the client has had no later one, and the main frame can go on from it.

use meridian_protocol::frame::Carry;
use meridian_world::{Data, Object, ObjectId, Version};

use super::{Prelude, history::Moment, plan::Hindrance};
use crate::{
    Key, Life, Step, Viewer, event_log::Precedence, extra_frame::Name, former_states::Stance,
};

/// How the client stands to a state that may be shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Holds,
    Lacks,
}

impl Prelude<'_> {
    /// The version that the client has of a member, if that is known. A subscriber's nearly always is.
    pub(super) fn version_held(&self, id: ObjectId) -> Option<Version> {
        let shown = self.shown.get(&id).map(|it| it.state.version);
        let sent = shown.or_else(|| self.viewer.sent_versions.get(id));
        sent.or_else(|| self.members.version_brought(id, Carry::Nothing))
            .filter(|_| self.members.has(id))
    }

    /// A member with the version, the pose, the parent and the layer that the client has, if those are known.
    pub(super) fn state_held(&self, id: ObjectId) -> Option<Object> {
        if let Some(shown) = self.shown.get(&id) {
            return self.members.has(id).then(|| shown.state.clone());
        } else if id == self.viewer.avatar {
            return self.avatar_as_last_seen();
        }
        let (member, key) = (self.members.get(id)?, self.view.objects.last_key(id)?);
        let entry = self.view.objects.entry(key);
        let then =
            if let Name::Handle(_) = member.name { self.viewer.looked } else { self.view.now };
        let Stance { version, pose, layer, made } = self.view.former_states.at(key, entry, then)?;
        let is_held = match (self.version_held(id), member.name) {
            (Some(held), _) => held == version,
            (None, Name::Handle(_)) => self.has_had(id, made)?,
            (None, Name::Position(_)) => false,
        };
        let mut data = Data::default().with_parent(member.parent);
        data.edit_extras(|it| it.layer = layer);
        is_held.then_some(Object { id, version, pose, data })
    }

    /// A version of a member since which it has had the parent that the client has for it.
    pub(super) fn version_on_parent(&self, id: ObjectId) -> Version {
        let mirrored = || match self.members.get(id)?.name {
            Name::Handle(key) => self.view.tie_at(key, self.viewer.looked),
            Name::Position(_) => (self.members.version_brought(id, Carry::State))
                .or_else(|| self.viewer.hearing.handover().tie_of(id)),
        };
        self.version_held(id).or_else(mirrored).unwrap_or_default()
    }

    /// For a `state` of this `life`. It is that many levels up the line of a moment, or else is the mirror's.
    pub(super) fn standing(
        &self,
        (state, life): (&Object, Life),
        origin: Option<(Moment, usize)>,
    ) -> Result<Standing, Hindrance> {
        let (id, objects) = (state.id, &self.view.objects);
        if self.viewer.admission.has_unnamed(id) || self.unsent.is_put_off(id) {
            return Err(Hindrance::Passing);
        }
        let held = self.version_held(id);
        if held == Some(state.version) {
            return Ok(Standing::Holds);
        }
        let key = objects.last_key(id).ok_or(Hindrance::Passing)?;
        let entry = objects.entry(key);
        let is_mirrored = entry.object.version == state.version;
        let member = self.members.get(id);
        let left = self.left.get(&id).filter(|_| member.is_none());
        let name = member.map(|it| it.name).or(left.and_then(|it| it.unknown_as));
        let is_news = match (held, name, origin) {
            _ if left.is_some_and(|it| it.least > state.version) => false,
            (Some(held), ..) => held < state.version,
            (None, Some(Name::Handle(_)), _) => {
                let made = match origin.map(|(it, level)| (it.logged, it.logged.precedence(level)))
                {
                    _ if is_mirrored => entry.history.changed,
                    Some((it, Precedence::NewestSince(step))) if it.came > self.viewer.looked => {
                        step
                    }
                    _ => return Err(Hindrance::Lasting),
                };
                if left.is_none() && self.has_had(id, made).ok_or(Hindrance::Lasting)? {
                    return Ok(Standing::Holds);
                }
                true
            }
            (None, None, _) if left.is_some() => true,
            _ if is_mirrored && self.members.stays(id) => true,
            (None, _, None) => false,
            (None, Some(Name::Position(position)), Some((moment, _))) => {
                // The client makes nothing of a brought object's being rebound at the version that it has.
                self.viewer.hearing.has_brought_none_after(state, moment.logged.event.order.stamp)
                    || self.members.newest_brought(position).is_some_and(|it| it <= state.version)
            }
            (None, None, Some((moment, level))) => self.has_had_none_later(key, moment, level),
        };
        if !is_news {
            return Err(Hindrance::Lasting);
        }
        let is_followed_up = self.members.stays(id) && entry.object.version >= state.version
            || self.view.has_seen_go(key, (state.version, life), self.from);
        is_followed_up.then_some(Standing::Lacks).ok_or(Hindrance::Passing)
    }

    /// Whether the client has been sent a state of a member that the mirror got in the step `made`, and had at least until the last look.
    pub(super) fn has_had(&self, id: ObjectId, made: Step) -> Option<bool> {
        let Viewer { looked, avatar, .. } = *self.viewer;
        if made > looked || made <= self.arrears.paid || id == avatar {
            return Some(made <= looked);
        }
        let key = self.members.staying_key(id)?;
        Some(!self.arrears.owed.as_ref()?.contains(key as usize))
    }

    /// Whether the client has never had a later version of an object that it doesn't hold, nor seen it deleted since.
    fn has_had_none_later(&self, key: Key, Moment { logged, .. }: Moment, level: usize) -> bool {
        let (hearing, looked, objects) =
            (&self.viewer.hearing, self.viewer.looked, &self.view.objects);
        let (id, stamp) = (objects.entry(key).object.id, logged.event.order.stamp);
        if stamp > hearing.departures.last_news_of(id) {
            return true;
        } else if hearing.may_have_lost_unnoticed(id, stamp) || stamp <= objects.forgotten_until() {
            return false;
        }
        // Too many have left since to be listed, so it takes the mirror to tell that this was not among them.
        let is_emitter = level == 0 && logged.is_emitted;
        let is_vouched_for = match logged.precedence(level) {
            Precedence::NewestSince(_) => is_emitter || logged.came > looked,
            Precedence::JustOvertaken => is_emitter,
            Precedence::Overtaken => false,
        };
        is_vouched_for || objects.born(key) > looked
    }
}
