//! What a player's token and the operator's caps allow, whatever the world's state.
//!
//! This is the checker's own reading of docs/operating/security.md, and calls none of the servers' code.

use std::{collections::BTreeSet, ops::RangeInclusive};

use meridian_world::ObjectId;
use serde::{Deserialize, Serialize};

use super::{
    Instant, Ties,
    ledger::{Submission, Verb},
};
use crate::{
    Caps, fingerprint,
    line::{Line, Problem},
};

/// A player's token. A session that has none is a service's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Player {
    /// Its one avatar.
    pub avatar: ObjectId,
    /// The ids of its own objects.
    pub objects: Option<RangeInclusive<ObjectId>>,
    /// Whether it may log in as a camera.
    pub may_be_camera: bool,
    /// The private layers that each of its logins starts with.
    pub layers: BTreeSet<u32>,
    /// The name by which owners, parcels and bans know it.
    #[serde(default)]
    pub account: String,
}

impl Player {
    pub(super) fn read(line: &mut Line) -> Result<Self, Problem> {
        let mut player = Self {
            avatar: ObjectId(line.number()?),
            objects: line.optional()?.map(|[first, last]| ObjectId(first)..=ObjectId(last)),
            may_be_camera: line.number::<u8>()? > 0,
            layers: BTreeSet::new(),
            account: String::new(),
        };
        while !line.is_empty() {
            player.layers.insert(line.number()?);
        }
        Ok(player)
    }

    pub(super) fn account_crc(&self) -> u32 {
        fingerprint::crc(self.account.as_bytes())
    }

    pub(super) fn owns(&self, at: &mut Instant, id: ObjectId) -> bool {
        self.owns_with(id, if at.truth.has_rules(id) { at.ties(id) } else { Ties::default() })
    }

    /// Whether `id` hangs from a thing that another account owns, unless it is lent out, or from one that the player
    /// hung it on and has since lost.
    pub(super) fn is_part_of_anothers(&self, at: &mut Instant, id: ObjectId) -> bool {
        at.things_upward(id).windows(2).any(|link| {
            let (child, parent) = (link[0], link[1]);
            at.truth.has_rules(parent)
                && !self.owns(at, parent)
                && (at.ties(child).hung_by == Some(self.avatar)
                    || at.ties(parent).rules.owner.is_some() && at.ties(id).tenure.holder.is_none())
        })
    }

    /// Whether it has hung `id` on what is now another's, and that is its own with these `ties`.
    pub(super) fn has_left_behind(&self, at: &mut Instant, id: ObjectId, ties: Ties) -> bool {
        at.ties(id).hung_by == Some(self.avatar)
            && self.owns_with(id, ties)
            && self.is_part_of_anothers(at, id)
    }

    pub(super) fn owns_with(&self, id: ObjectId, ties: Ties) -> bool {
        ties.rules.owner.map_or(self.has_id(id), |owner| owner == self.account_crc())
    }

    pub(super) fn has_id(&self, id: ObjectId) -> bool {
        id == self.avatar || self.objects.as_ref().is_some_and(|it| it.contains(&id))
    }

    /// Why it may never make `change` to `id`, if there is such a reason. Only what `has_rules` can have an owner.
    pub(super) fn objection(
        &self,
        id: ObjectId,
        change: &Submission,
        has_rules: impl Fn(ObjectId) -> bool,
    ) -> Option<&'static str> {
        let may_own = |id| self.has_id(id) || has_rules(id);
        let (asked, is_avatar) = (change.asked(), id == self.avatar);
        let parent = change.more().hanging.named();
        let is_boarding = is_avatar && change.verb == Verb::Update;
        let is_under_control = asked.has_control();
        [
            (!is_under_control && !may_own(id), "the object is not its own"),
            (change.verb == Verb::Create && !self.has_id(id), "the id is not its own"),
            (is_avatar && change.verb == Verb::Create, "its avatar can only log in"),
            (!is_avatar && change.verb == Verb::Login, "that is not its avatar"),
            (!is_boarding && parent.is_some_and(|it| !may_own(it)), "the parent is not its own"),
            (
                (asked.is_claim() || change.verb == Verb::Login)
                    && parent.is_some_and(|it| !self.has_id(it)),
                "its token lacks the parent",
            ),
            (asked.rules.is_for_services(), "only a service sets rules"),
            (!asked.values.is_empty(), "only a service sets private properties or conditions"),
            (asked.has_access() || asked.has_area(), "only a service grants layers or subscribes"),
            (change.more().hanging.within.is_some(), "only a service clears an area"),
            (asked.sets_featured(), "only a service says what is featured"),
            (asked.is_camera() && !self.may_be_camera, "its token allows no camera"),
            (is_under_control && asked.actor() != Some(self.avatar), "it acts as someone else"),
            (
                is_under_control && (change.size_mm.is_some() || asked.layer().is_some()),
                "a holder sets neither the size nor the layer",
            ),
            (asked.is_release() && parent.is_some(), "it gives up an object that it attaches"),
        ]
        .into_iter()
        .find_map(|(is_so, why)| is_so.then_some(why))
    }

    /// The cap that `change` to `id` is over by itself, if there is one.
    pub(super) fn cap_passed(
        &self,
        id: ObjectId,
        change: &Submission,
        caps: &Caps,
    ) -> Option<&'static str> {
        let rank =
            self.objects.as_ref().filter(|it| it.contains(&id)).map(|it| id.0 - it.start().0);
        let is_over =
            |size_mm: Option<u32>| change.size_mm.zip(size_mm).is_some_and(|(it, most)| it > most);
        let is_tiny = change.size_mm.zip(caps.least_avatar_size_mm).is_some_and(|(it, least)| {
            id == self.avatar && it < least && !(change.asked().is_camera() && it == 1)
        });
        let bytes = change.more().properties.bytes();
        [
            (is_tiny, "the least size of an avatar"),
            (is_over(caps.size_mm), "sizes"),
            (is_over(caps.giant_size_mm) && rank.is_none_or(|it| it >= caps.giants), "giants"),
            (
                change.verb == Verb::Create
                    && rank.zip(caps.objects).is_some_and(|(it, most)| it >= most),
                "objects",
            ),
            (caps.property_bytes.is_some_and(|most| bytes > most as usize), "properties"),
        ]
        .into_iter()
        .find_map(|(is_so, cap)| is_so.then_some(cap))
    }
}
