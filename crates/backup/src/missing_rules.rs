//! The part of an import that sets parcels, bans, and what is saved for avatars.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::UNIX_EPOCH,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_client::Client;
use meridian_world::{
    Access, Edit, ExtrasPatch, Garment, Lasting, Layer, MAX_GARMENTS, MAX_PROPERTIES, Movement,
    Object, ObjectId, Patch, Properties, Proviso, Refusal, Reserved, RulesPatch, Ruling,
    SavedAvatar, SavedField, SavedRule, Stamp, Verdict,
};

use crate::{
    Export, ImportError, Rules, Skipped,
    pipeline::{Outcome, Pipeline, Write, patiently},
};

const RULINGS_AT_ONCE: usize = 256;
const VERDICTS_AT_ONCE: usize = 4096;

type Avatars = BTreeMap<ObjectId, SavedAvatar>;

#[derive(Default)]
pub(crate) struct MissingRules {
    rulings: Vec<Ruling>,
    avatars: Avatars,
    private: Vec<(ObjectId, Properties)>,
    pins: Vec<(ObjectId, Layer)>,
    verdicts: Vec<Verdict>,
    undelivered: Vec<ObjectId>,
    skipped: Vec<Skipped>,
    /// Those of the `rulings` and `verdicts` that the world lacked.
    unconfirmed: Vec<SavedRule>,
}

/// The avatars that an import must name.
pub(crate) struct Exceptions {
    pub undelivered: Vec<ObjectId>,
    pub trimmed: Vec<ObjectId>,
    pub crowded: Vec<ObjectId>,
    /// Objects have been created with their ids meanwhile.
    pub taken: Vec<ObjectId>,
    pub skipped: Vec<Skipped>,
}

impl MissingRules {
    /// Those of the `wanted` rules whose area, account or avatar has none among the `held` ones.
    pub fn new(wanted: &Rules, held: &Rules, logged_in: &BTreeSet<ObjectId>) -> Self {
        let mut missing = Self::default();
        for rule in wanted.iter() {
            match (rule, held.rival_of(rule)) {
                // One region lists a ruling, and an interrupted import may have left the others without it.
                (SavedRule::Ruling(it), rival) if rival.is_none_or(|it| it == rule) => {
                    missing.rulings.push(it.clone());
                    missing.unconfirmed.extend(rival.is_none().then(|| rule.clone()));
                }
                (_, Some(rival)) if rival == rule => {}
                (SavedRule::Ruling(it), _) => missing.skipped.push(it.into()),
                (SavedRule::Verdict(it), None) => {
                    missing.verdicts.push(it.clone());
                    missing.unconfirmed.push(rule.clone());
                }
                (SavedRule::Verdict(it), Some(_)) => {
                    missing.skipped.push(Skipped::Deal(it.deal.clone()))
                }
                (&SavedRule::Pin(id, layer), None) => missing.pins.push((id, layer)),
                (&SavedRule::Pin(id, _), Some(_)) => missing.skipped.push(Skipped::Pin(id)),
                (SavedRule::Private(id, private), rival) => {
                    let has = |number, value| matches!(rival, Some(SavedRule::Private(_, it)) if it.get(number) == value);
                    let lacking: Properties =
                        private.iter().filter(|it| !has(it.0, it.1)).collect();
                    missing.private.extend((!lacking.is_empty()).then_some((*id, lacking)));
                }
                (SavedRule::Avatar(id, saved), rival) => {
                    let held = match rival {
                        Some(SavedRule::Avatar(_, it)) => it,
                        _ => &SavedAvatar::default(),
                    };
                    missing.add_avatar(*id, saved, held, logged_in.contains(id));
                }
            }
        }
        missing
    }

    fn add_avatar(
        &mut self,
        id: ObjectId,
        saved: &SavedAvatar,
        held: &SavedAvatar,
        is_logged_in: bool,
    ) {
        let (saved, oversize) = fitted(saved);
        self.skipped.extend(oversize.into_iter().map(|number| Skipped::Oversize(id, number)));
        // It is too late for the unprotected values that were saved up to this date.
        let delivered = if is_logged_in { Stamp(u64::MAX) } else { held.lasting.delivered };
        let due = saved.clone().without_delivered(delivered);
        // An avatar that has anything reserved gets nothing. Any other keeps its limits and its saved values.
        let is_closed = held.reserved != Reserved::NONE;
        let is_lost = |field| match field {
            // The place of one that may not teleport follows its player.
            SavedField::Place if !held.movement.may_teleport() => due.movement.may_teleport(),
            _ => {
                (is_closed || held.fields().any(|it| it == field))
                    && !has_same_value([&due, held], field)
            }
        };
        let keeps_movement = is_closed || held.movement != Movement::NONE;
        if is_closed && ![Reserved::NONE, held.reserved].contains(&due.reserved)
            || keeps_movement && ![Movement::NONE, held.movement].contains(&due.movement)
            || due.fields().any(is_lost)
        {
            self.skipped.push(Skipped::AvatarRules(id));
        }
        if is_closed {
            return;
        }
        self.undelivered.extend((due != saved).then_some(id));
        if due.fields().count() > 0 || due.gives_anything() || due.lasting.delivered > Stamp(0) {
            self.avatars.insert(id, due);
        }
    }

    /// Sets each, unless its subject has had a rule since the `world` was read.
    pub async fn set(self, client: &Client, world: &Export) -> Result<Exceptions, ImportError> {
        let Self {
            rulings,
            avatars,
            private,
            pins,
            verdicts,
            undelivered,
            mut skipped,
            unconfirmed,
        } = self;
        // These come first, or a deal that is sent again could be made a second time.
        let answers = stream::iter(verdicts).map(|it| client.restore_verdict(it));
        answers
            .buffered(VERDICTS_AT_ONCE)
            .try_collect::<()>()
            .await
            .map_err(ImportError::Ruling)?;
        let Outcome { mut crowded, overtaken: mut taken, outranked, .. } =
            update(client, &avatars, world).await?;
        skipped.extend(outranked.iter().map(|it| Skipped::AvatarRules(it.id)));
        taken.retain(|id| avatars[id].gives_anything());
        taken.extend(set_private(client, private, &mut skipped).await?);
        skipped.extend(pin(client, pins, world).await?.into_iter().map(Skipped::Pin));
        let mut roomier = Avatars::new();
        for &id in &crowded {
            if let Ok(live) = patiently(|| client.read(id)).await {
                roomier.insert(id, making_room(&avatars[&id], live));
            }
        }
        let Outcome { crowded: still_crowded, outranked, .. } =
            update(client, &roomier, world).await?;
        skipped.extend(outranked.iter().map(|it| Skipped::AvatarRules(it.id)));
        let has_room = |id: &mut ObjectId| roomier.contains_key(id) && !still_crowded.contains(id);
        let trimmed = crowded.extract_if(.., has_room).collect();

        let land = client.world().land;
        let make = async |ruling: &Ruling| {
            let read_at = world.ruled_until.get(&ruling.arbiter(&land)).copied();
            patiently(|| client.rule_unless(ruling.clone(), read_at)).await
        };
        let answers = stream::iter(&rulings).map(make).buffered(RULINGS_AT_ONCE);
        answers.try_collect::<()>().await.map_err(ImportError::at_ruling)?;
        skipped.extend(overruled(client, &unconfirmed).await?);
        Ok(Exceptions { undelivered, trimmed, crowded, taken, skipped })
    }
}

/// Those of the rulings and verdicts that `were_set` which somebody else's had forestalled. Their answers don't say.
async fn overruled(client: &Client, were_set: &[SavedRule]) -> Result<Vec<Skipped>, ImportError> {
    if were_set.is_empty() {
        return Ok(Vec::new());
    }
    let held = Export::take(client, |_| ()).await.map_err(ImportError::Unchecked)?.rules;
    // A cut has no ban that has ended, and the servers' clocks may be ahead.
    let soon_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + 600;
    let lacking = were_set.iter().filter(|&it| held.rival_of(it) != Some(it));
    Ok(Vec::from_iter(lacking.filter_map(|rule| match rule {
        SavedRule::Ruling(Ruling::Ban(it)) if it.until_s <= soon_s => None,
        SavedRule::Ruling(it) => Some(it.into()),
        SavedRule::Verdict(it) => Some(Skipped::Deal(it.deal.clone())),
        _ => None,
    })))
}

/// A number that has ever been set keeps what it has, even if that is nothing now. Returns the ids that are no avatars'.
async fn set_private(
    client: &Client,
    wanted: Vec<(ObjectId, Properties)>,
    skipped: &mut Vec<Skipped>,
) -> Result<Vec<ObjectId>, ImportError> {
    let set = async |wanted: Vec<(ObjectId, Properties)>| {
        let mut pipeline = Pipeline::new(client);
        for (id, private) in wanted {
            let rules = RulesPatch { private, is_for_avatar: true, ..RulesPatch::default() };
            let edit = Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into());
            pipeline.push(Write { id, edit, proviso: Some(Proviso::NeverPrivate) }, None).await?;
        }
        pipeline.finish().await
    };
    let Outcome { outranked, overtaken, .. } = set(wanted).await?;
    let one_by_one = values(&outranked).map(|(id, value)| (id, Properties::from_iter([value])));
    let outranked = set(one_by_one.collect()).await?.outranked;
    skipped.extend(values(&outranked).map(|(id, (number, _))| Skipped::Private(id, number)));
    Ok(overtaken)
}

fn values(writes: &[Write]) -> impl Iterator<Item = (ObjectId, (u8, &[u8]))> {
    writes.iter().flat_map(|write| {
        write.edit.private().into_iter().flat_map(Properties::iter).map(|it| (write.id, it))
    })
}

/// An avatar keeps any pin that it has been given since the `world` was read, and stays free of one that has been ended.
/// Returns those avatars.
async fn pin(
    client: &Client,
    wanted: Vec<(ObjectId, Layer)>,
    world: &Export,
) -> Result<Vec<ObjectId>, ImportError> {
    let mut pipeline = Pipeline::new(client);
    for (id, layer) in wanted {
        let edit = Edit::Update(
            ExtrasPatch { access: Some(Access::Pin(layer)), ..ExtrasPatch::default() }.into(),
        );
        pipeline
            .push(Write { id, edit, proviso: Some(Proviso::Ungranted(world.read_at())) }, None)
            .await?;
    }
    Ok(pipeline.finish().await?.outranked.iter().map(|it| it.id).collect())
}

async fn update(
    client: &Client,
    avatars: &Avatars,
    world: &Export,
) -> Result<Outcome, ImportError> {
    let (mut pipeline, read_at) = (Pipeline::new(client), world.read_at());
    for (&id, saved) in avatars {
        let update = |patch| Write {
            id,
            edit: Edit::Update(patch),
            proviso: Some(Proviso::Unruled(saved.lasting.clone(), read_at)),
        };
        // A player who is logged in already may have filled the reserved fields that are empty in `saved`.
        let reserved = saved.reserved;
        let patch =
            clearing(saved, |number| reserved.has_property(number), |_| reserved.outfit).to_patch();
        let in_place = update(Patch { place: None, ..patch.clone() });
        pipeline.push(update(patch), Some(in_place)).await?;
    }
    pipeline.finish().await
}

/// `saved`, clearing those of a `live` avatar's own values that its login would have left out.
fn making_room(saved: &SavedAvatar, Object { mut pose, data: before, .. }: Object) -> SavedAvatar {
    let mut after = before.clone();
    saved.impose_on(&mut pose.size_mm, &mut after);
    after.edit_extras(|extras| saved.make_room_in(extras));
    let (before, after) = (before.extras(), after.extras());
    let mut roomier = clearing(
        saved,
        |number| before.properties.get(number) != after.properties.get(number),
        |slot| before.outfit.get(slot) != after.outfit.get(slot),
    );
    let added = &BTreeSet::from_iter(roomier.fields()) - &BTreeSet::from_iter(saved.fields());
    roomier.lasting.other_dates.extend(added.into_iter().map(|field| (field, Lasting::AT_ONCE)));
    roomier
}

/// `saved`, with empty values for those of some properties and slots that it has none for.
fn clearing(
    saved: &SavedAvatar,
    has_number: impl Fn(u8) -> bool,
    has_slot: impl Fn(u8) -> bool,
) -> SavedAvatar {
    let numbers = (0..MAX_PROPERTIES).filter(|&number| has_number(number));
    let properties = numbers.map(|number| (number, &[][..])).chain(saved.properties.iter());
    let bare = (0..MAX_GARMENTS).filter(|&slot| has_slot(slot)).map(|it| (it, Garment::default()));
    let outfit = bare.chain(saved.outfit.iter().map(|(slot, it)| (slot, it.clone())));
    SavedAvatar { properties: properties.collect(), outfit: outfit.collect(), ..saved.clone() }
}

/// Returns `saved` without those of its highest-numbered unreserved properties that don't fit, and their numbers.
/// Regions of 0.3.0 could save more for an avatar than one update holds.
pub(crate) fn fitted(saved: &SavedAvatar) -> (SavedAvatar, Vec<u8>) {
    let (mut saved, mut dropped) = (saved.clone(), Vec::new());
    while saved.properties.validate() == Err(Refusal::PropertiesTooLong) {
        let values = saved.properties.iter().filter(|it| !it.1.is_empty()).map(|it| it.0);
        let Some(number) = values.filter(|&it| !saved.reserved.has_property(it)).max() else {
            break;
        };
        saved = saved.with_only(|field| field != SavedField::Property(number));
        dropped.push(number);
    }
    (saved, dropped)
}

fn has_same_value([one, other]: [&SavedAvatar; 2], field: SavedField) -> bool {
    match field {
        SavedField::Place => one.place == other.place,
        SavedField::Size => one.size_mm == other.size_mm,
        SavedField::Data => {
            one.data.as_deref().unwrap_or(&[]) == other.data.as_deref().unwrap_or(&[])
        }
        SavedField::Property(number) => one.properties.get(number) == other.properties.get(number),
        SavedField::Garment(slot) => {
            let [one, other] =
                [one, other].map(|it| it.outfit.get(slot).filter(|it| !it.is_nothing()));
            one == other
        }
    }
}
