//! The part of an import that sets parcels, bans, and what is saved for avatars.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_client::Client;
use meridian_world::{
    Access, Edit, ExtrasPatch, Garment, Lasting, Layer, MAX_GARMENTS, MAX_PROPERTIES, Object,
    ObjectId, Patch, Properties, Proviso, RulesPatch, Ruling, SavedAvatar, SavedRule, Stamp,
    Verdict,
};

use crate::{
    Export, ImportError, Rules,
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
}

/// The avatars that an import must name.
pub(crate) struct Exceptions {
    pub undelivered: Vec<ObjectId>,
    pub trimmed: Vec<ObjectId>,
    pub crowded: Vec<ObjectId>,
    /// Objects have been created with their ids meanwhile.
    pub taken: Vec<ObjectId>,
}

impl MissingRules {
    /// Those of the `wanted` rules whose area, account or avatar has none among the `held` ones.
    pub fn new(wanted: &Rules, held: &Rules, logged_in: &BTreeSet<ObjectId>) -> Self {
        let mut missing = Self::default();
        for rule in wanted.iter() {
            match (rule, held.rival_of(rule)) {
                // One region lists a ruling, and an interrupted import may have left the others without it.
                (SavedRule::Ruling(ruling), rival) => missing
                    .rulings
                    .extend(rival.is_none_or(|it| it == rule).then(|| ruling.clone())),
                (SavedRule::Verdict(verdict), rival) => {
                    missing.verdicts.extend(rival.is_none().then(|| verdict.clone()))
                }
                (&SavedRule::Pin(id, layer), rival) => {
                    missing.pins.extend(rival.is_none().then_some((id, layer)))
                }
                (SavedRule::Private(id, private), rival) => missing.private.extend(
                    (rival.is_none() && !private.is_empty()).then(|| (*id, private.clone())),
                ),
                (_, Some(rival @ SavedRule::Avatar(_, it)))
                    if rival == rule || it.clone().protected().is_some() => {}
                (SavedRule::Avatar(id, saved), rival) => {
                    let delivered = match rival {
                        _ if logged_in.contains(id) => Stamp(u64::MAX),
                        Some(SavedRule::Avatar(_, it)) => it.lasting.delivered,
                        _ => Stamp(0),
                    };
                    missing.add_avatar(*id, saved, delivered);
                }
            }
        }
        missing
    }

    /// It is too late for the unprotected values that were saved up to the date `delivered`.
    fn add_avatar(&mut self, id: ObjectId, saved: &SavedAvatar, delivered: Stamp) {
        let due = saved.clone().without_delivered(delivered);
        self.undelivered.extend((due != *saved).then_some(id));
        if due.fields().count() > 0 || due.gives_anything() || due.lasting.delivered > Stamp(0) {
            self.avatars.insert(id, due);
        }
    }

    /// Sets each, unless its subject has had a rule since the `world` was read.
    pub async fn set(self, client: &Client, world: &Export) -> Result<Exceptions, ImportError> {
        let Self { rulings, avatars, private, pins, verdicts, undelivered } = self;
        // These come first, or a deal that is sent again could be made a second time.
        let answers = stream::iter(verdicts).map(|it| client.restore_verdict(it));
        answers
            .buffered(VERDICTS_AT_ONCE)
            .try_collect::<()>()
            .await
            .map_err(ImportError::Ruling)?;
        let Outcome { mut crowded, overtaken: mut taken, .. } =
            update(client, &avatars, world).await?;
        taken.retain(|id| avatars[id].gives_anything());
        taken.extend(set_private(client, private).await?);
        pin(client, pins, world).await?;
        let mut roomier = Avatars::new();
        for &id in &crowded {
            if let Ok(live) = patiently(|| client.read(id)).await {
                roomier.insert(id, making_room(&avatars[&id], live));
            }
        }
        let still_crowded = update(client, &roomier, world).await?.crowded;
        let has_room = |id: &mut ObjectId| roomier.contains_key(id) && !still_crowded.contains(id);
        let trimmed = crowded.extract_if(.., has_room).collect();

        let land = client.world().land;
        let make = async |ruling: &Ruling| {
            let read_at = world.ruled_until.get(&ruling.arbiter(&land)).copied();
            patiently(|| client.rule_unless(ruling.clone(), read_at)).await
        };
        let answers = stream::iter(&rulings).map(make).buffered(RULINGS_AT_ONCE);
        answers.try_collect::<()>().await.map_err(ImportError::at_ruling)?;
        Ok(Exceptions { undelivered, trimmed, crowded, taken })
    }
}

/// An avatar that has had any keeps what it has, even if that is nothing now. Returns the ids that are no avatars'.
async fn set_private(
    client: &Client,
    wanted: Vec<(ObjectId, Properties)>,
) -> Result<Vec<ObjectId>, ImportError> {
    let mut pipeline = Pipeline::new(client);
    for (id, private) in wanted {
        let rules = RulesPatch { private, is_for_avatar: true, ..RulesPatch::default() };
        let edit = Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into());
        pipeline.push(Write { id, edit, proviso: Some(Proviso::NeverPrivate) }, None).await?;
    }
    Ok(pipeline.finish().await?.overtaken)
}

/// An avatar keeps any pin that it has been given since the `world` was read, and stays free of one that has been ended.
async fn pin(
    client: &Client,
    wanted: Vec<(ObjectId, Layer)>,
    world: &Export,
) -> Result<(), ImportError> {
    let mut pipeline = Pipeline::new(client);
    for (id, layer) in wanted {
        let edit = Edit::Update(
            ExtrasPatch { access: Some(Access::Pin(layer)), ..ExtrasPatch::default() }.into(),
        );
        pipeline
            .push(Write { id, edit, proviso: Some(Proviso::Ungranted(world.read_at())) }, None)
            .await?;
    }
    pipeline.finish().await.map(drop)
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
