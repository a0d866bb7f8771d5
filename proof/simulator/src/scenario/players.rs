//! Clients with players' tokens, whose claims and private objects must wait for their views' word.

use std::ops::Range;

use meridian_access::{Claims, Grant, Role as TokenRole, TokenKey};
use meridian_world::{
    Change, Control, ControlChange, Data, Edit, Extras, ExtrasPatch, Layer, Layers, MAX_SIZE_MM,
    Moment, ObjectId, Patch, Place, Pose, Tenure, Version, World,
};

use super::workload::{Cue, Role};
use crate::dice::Dice;

/// Both are free to claim, but no player may see the second.
const BALL: ObjectId = ObjectId(700_001);
const HIDDEN: ObjectId = ObjectId(700_002);
const AVATARS: [ObjectId; 2] = [ObjectId(700_010), ObjectId(700_020)];
/// The players' tokens grant the first, and nothing grants the second.
const LAYERS: [Layer; 2] = [Layer(9), Layer(10)];

pub(crate) fn token_key() -> TokenKey {
    TokenKey::secret(&[b'k'; 32]).expect("it is long enough")
}

/// A player's token, or else a service's. No clock's jump makes it expire.
pub(crate) fn token(world: &World, player: Option<&Grant>) -> String {
    let grant = player.cloned().unwrap_or_else(|| Grant::new("service", TokenRole::Service));
    let claims = Claims { grant, expires_s: Claims::LATEST_S, starts_s: 0 };
    token_key().mint(&world.name, &claims).expect("a secret can sign")
}

pub(super) fn add(dice: &mut Dice, world: &World, span: Range<Moment>, roles: &mut Vec<Role>) {
    if dice.chance(60) {
        return;
    }
    let mut service = Role::default();
    for (id, layer) in [(BALL, Layer::PUBLIC), (HIDDEN, LAYERS[1])] {
        let control = Control::new(None, true, Version(0));
        let pose = Pose { size_mm: MAX_SIZE_MM, ..anywhere(dice, world) };
        let edit = Edit::Create(pose, with(Extras { layer, control, ..Extras::NONE }));
        service.cues.push((span.start, Cue::Submit(Change { id, edit, expected: None })));
    }
    roles.push(service);
    roles.extend(AVATARS.map(|avatar| player(dice, world, span.clone(), avatar)));
}

fn player(dice: &mut Dice, world: &World, span: Range<Moment>, avatar: ObjectId) -> Role {
    use ControlChange::{Claim, Release, Use};
    let (own, pose, layers) =
        (ObjectId(avatar.0 + 1), anywhere(dice, world), Layers::from(vec![LAYERS[0]]));
    let mut login = Data::default();
    login.edit_extras(|extras| extras.settings.layers = layers.clone());
    let grant = Grant {
        avatar: Some(avatar),
        objects: Some((own, own)),
        layers,
        ..Grant::new(avatar.to_string(), TokenRole::Player)
    };
    let submit = |id, edit| Cue::Submit(Change { id, edit, expected: None });
    let mut at = span.start + dice.millis(0..1000);
    let draft = with(Extras { layer: LAYERS[0], ..Extras::NONE });
    let mut cues = vec![
        (at, submit(avatar, Edit::Login(pose, login))),
        (at, submit(own, Edit::Create(pose, draft))),
    ];
    while at < span.end {
        let mut patch = Patch { place: Some(anywhere(dice, world).place), ..Patch::default() };
        let id = dice.pick(&[avatar, own, own, own, BALL, BALL, BALL, HIDDEN]);
        let mut extras = ExtrasPatch::default();
        if [BALL, HIDDEN].contains(&id) {
            let act = dice.pick(&[Claim, Claim, Use, Use, Release]);
            extras.control = Some(act(Tenure { avatar, term: Version(0) }));
        } else if dice.chance(40) {
            extras.layer = Some(dice.pick(&[Layer::PUBLIC, LAYERS[0]]));
        }
        patch.extras = extras.boxed();
        cues.push((
            at,
            if dice.chance(5) { Cue::Read(HIDDEN) } else { submit(id, Edit::Update(patch)) },
        ));
        let most_gap_ms = dice.pick(&[3, 300, 300]);
        at = at + dice.millis(0..most_gap_ms);
    }
    let ignores_transfers = dice.chance(30);
    Role {
        avatar: Some((avatar, pose.place)),
        grant: Some(grant),
        ignores_transfers,
        cues,
        ..Role::default()
    }
}

fn anywhere(dice: &mut Dice, world: &World) -> Pose {
    let [x, y] = world.land.area().max.map(|max| dice.roll(0..=max));
    Pose { place: Place::new(x, y, 0), size_mm: dice.scale(1000..=MAX_SIZE_MM), ..Pose::default() }
}

fn with(extras: Extras) -> Data {
    Data::default().with_extras(extras)
}
