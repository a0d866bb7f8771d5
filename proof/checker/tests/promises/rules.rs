//! Ada plays out of the witness's sight, near a parcel that is closed to her.

use meridian_checker::{
    Player,
    Promise::{self, *},
};
use meridian_world::{
    Access, Area, Edit, ExtrasPatch, Layer, Movement, ObjectId, Offset, Parcel, Patch, Refusal,
    RulesPatch, Ruling,
};

use crate::{
    groups::{attach, child_of, put_on},
    story::*,
};

pub const ADA: u64 = 20;
pub const PACK: u64 = 21;
const FLAG: u64 = 22;
pub const PARCEL_MM: u32 = 240_000;

/// She has picked a pack up at 201 m.
pub fn with_a_pack() -> Story {
    let mut story = Story::new();
    let area = Area { min: [230_000, 0], max: [250_000, 9000] };
    story.rulings.push(Ruling::Parcel(Parcel {
        area,
        accounts: Some(vec!["bob".into()]),
        only_layer: None,
    }));
    let (avatar, objects) = (ObjectId(ADA), Some(ObjectId(PACK)..=ObjectId(FLAG)));
    let (layers, account) = ([].into(), "ada".into());
    story.players.insert(ADA, Player { avatar, objects, may_be_camera: false, layers, account });
    story.write(1500, ADA, login(200_000));
    story.write(1600, PACK, create(201_000));
    story.write(1700, PACK, attach(ADA)).session = ADA;
    story
}

fn set(rules: RulesPatch) -> Edit {
    Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into())
}

fn slow() -> Edit {
    let movement = Some(Movement { top_speed_mm_per_s: Some(50_000), forbids_teleports: true });
    set(RulesPatch { movement, ..RulesPatch::default() })
}

fn sell_to(account: &str) -> Edit {
    set(RulesPatch { owner: Some(Some(account.into())), ..RulesPatch::default() })
}

impl Story {
    /// An object comes off its parent by no change of its own, and is found there.
    pub fn drop_at(&mut self, at_ms: u64, id: u64, x_mm: u32, layer: u32) {
        let mut patch = Patch { place: Some(at_x(x_mm).place), ..Patch::detach() };
        patch.extras.as_mut().unwrap().layer = put_on(layer).layer();
        let version = self.happen(at_ms, id, &Edit::Update(patch));
        let object = self.version(id, version.0 as usize);
        self.commits.push((at_ms + 10, object.id, version, Some(object)));
    }

    #[track_caller]
    pub fn check_with_commits(mut self, broken: &[Promise]) {
        self.report_commits();
        self.serve().check(broken);
    }
}

#[test]
fn only_a_service_that_slows_a_part_gives_its_pack_a_new_place_to_go_back_to() {
    let touch = || Edit::Update(Patch::default());
    for (edits, broken) in [([touch(), slow()], &[][..]), ([slow(), touch()], &[WrongState])] {
        let (mut story, [first, second]) = (with_a_pack(), edits);
        story.write(2000, FLAG, child_of(PACK, 0));
        story.write(2100, FLAG, first);
        story.write(3000, ADA, move_to(220_000));
        story.write(4000, FLAG, second);
        story.write(5000, ADA, move_to(PARCEL_MM));
        story.write(6000, ADA, Edit::Delete);
        story.drop_at(6000, PACK, 221_000, 0);
        story.check_with_commits(broken);
    }
}

#[test]
fn a_player_that_edits_its_pack_gives_that_a_new_place_to_go_back_to_only_if_it_has_lost_its_layer()
{
    let access = |it| Edit::Update(ExtrasPatch { access: Some(it), ..Default::default() }.into());
    let paint = Edit::Update(Patch { data: Some(b"red"[..].into()), ..Patch::default() });
    // She shifts it in her hand at these times. She is on the private layer from 1.9 s to 2.3 s.
    for (lost, shifts_ms, broken) in [
        (7, &[2000][..], &[][..]),
        (8, &[2000], &[WrongState]),
        (7, &[], &[WrongState]),
        (7, &[2000, 2400], &[WrongState]),
    ] {
        let mut story = with_a_pack();
        let shift = |story: &mut Story, at_ms| {
            if shifts_ms.contains(&at_ms) {
                let offset = Offset::new(at_ms as i32, 0, 0);
                story
                    .write(
                        at_ms,
                        PACK,
                        Edit::Update(Patch::attach_at(ObjectId(ADA), offset, Default::default())),
                    )
                    .session = ADA;
            }
        };
        story.write(1800, ADA, access(Access::Grant(Layer(7)))).session = 100;
        story.write(1900, ADA, put_on(7));
        shift(&mut story, 2000);
        story.write(2100, PACK, paint.clone()).session = ADA;
        story.write(2300, ADA, put_on(0));
        shift(&mut story, 2400);
        story.write(2500, ADA, access(Access::Revoke(Layer(lost)))).session = 100;
        story.write(3000, ADA, move_to(220_000));
        story.write(4000, PACK, paint.clone()).session = ADA;
        story.write(5000, ADA, move_to(PARCEL_MM));
        story.write(6000, ADA, Edit::Delete);
        let offset_mm = story.versions[&PACK].last().unwrap().1.as_ref().unwrap().pose.place.x;
        story.drop_at(6000, PACK, 220_000 + offset_mm, 0);
        story.check_with_commits(broken);
    }
}

#[test]
fn a_part_comes_off_a_pack_that_goes_back_only_if_it_was_slowed_or_sold_on_the_parcel() {
    for (edit, at_ms, x_mm, broken) in [
        (slow(), 4000, 241_000, &[][..]),
        (sell_to("bob"), 4000, 241_000, &[]),
        (slow(), 4000, 246_000, &[WrongState]),
        (slow(), 2100, 201_000, &[WrongState]),
        (sell_to("bob"), 2100, 201_000, &[WrongState]),
        (sell_to("eve"), 4000, 241_000, &[WrongState]),
    ] {
        let mut story = with_a_pack();
        story.write(2000, FLAG, child_of(PACK, 0));
        story.write(at_ms, FLAG, edit);
        story.write(3000, ADA, move_to(PARCEL_MM));
        story.write(5000, ADA, move_to(245_000));
        story.write(6000, ADA, Edit::Delete);
        story.drop_at(6000, PACK, 201_000, 0);
        story.drop_at(6000, FLAG, x_mm, 0);
        story.check_with_commits(broken);
    }
}

fn shift_flag(x: i32) -> Edit {
    let offset = Offset { x, ..Offset::default() };
    Edit::Update(Patch::attach_at(ObjectId(PACK), offset, Default::default()))
}

#[test]
fn a_service_that_moves_a_part_gives_its_pack_a_new_place_to_go_back_to_only_if_the_part_is_slow() {
    for (edit, broken) in [(slow(), &[][..]), (Edit::Update(Patch::default()), &[WrongState])] {
        let mut story = with_a_pack();
        story.write(2000, FLAG, child_of(PACK, 0));
        story.write(2100, FLAG, edit);
        story.write(3000, ADA, move_to(220_000));
        story.write(4000, FLAG, shift_flag(2000));
        story.write(5000, ADA, move_to(PARCEL_MM));
        story.write(6000, ADA, Edit::Delete);
        story.drop_at(6000, PACK, 221_000, 0);
        story.check_with_commits(broken);
    }
}

#[test]
fn that_goes_by_where_the_pack_stood_before_the_service_moved_the_part() {
    // From 221 m, an offset of 15 m puts the flag on the parcel.
    for (offsets_mm, broken) in [([0, 15_000], &[][..]), ([15_000, 0], &[WrongState])] {
        let mut story = with_a_pack();
        story.write(2000, FLAG, child_of(PACK, offsets_mm[0]));
        story.write(2100, FLAG, slow());
        story.write(3000, ADA, move_to(220_000));
        story.write(4000, FLAG, shift_flag(offsets_mm[1]));
        story.write(5000, ADA, move_to(PARCEL_MM));
        story.write(6000, ADA, Edit::Delete);
        story.drop_at(6000, PACK, 221_000, 0);
        story.check_with_commits(broken);
    }
}

#[test]
fn a_slow_part_that_a_service_moves_on_the_parcel_comes_off_there_or_where_it_was_picked_up() {
    for (edit, x_mm, broken) in [
        (slow(), 243_000, &[][..]),
        (slow(), 201_000, &[]),
        (slow(), 241_000, &[WrongState]),
        (slow(), 248_000, &[WrongState]),
        (Edit::Update(Patch::default()), 201_000, &[WrongState]),
    ] {
        let mut story = with_a_pack();
        story.write(2000, FLAG, child_of(PACK, 0));
        story.write(2100, FLAG, edit);
        story.write(3000, ADA, move_to(PARCEL_MM));
        story.write(4000, FLAG, shift_flag(2000));
        story.write(5000, ADA, move_to(245_000));
        story.write(6000, ADA, Edit::Delete);
        story.drop_at(6000, PACK, 201_000, 0);
        story.drop_at(6000, FLAG, x_mm, 0);
        story.check_with_commits(broken);
    }
}

/// She has driven her pack from 201 m to `x_mm`, and the game has sold it to Eve, who puts it on a layer.
/// It is then found at `found_mm`. If `is_lent`, Ada carries something that can't follow, and so is left behind.
fn hide_her_vehicle(x_mm: u32, is_lent: bool, found_mm: u32) -> Story {
    const EVE: u64 = 30;
    let mut story = with_a_pack();
    let (avatar, layers, account) = (ObjectId(EVE), [7].into(), "eve".into());
    let eve = Player { avatar, objects: None, may_be_camera: false, layers, account };
    story.players.insert(EVE, eve);
    story.write(1500, EVE, login(220_000));
    story.write(1800, PACK, Edit::Update(Patch::detach())).session = ADA;
    story.write(1900, ADA, attach(PACK));
    story.write(2000, FLAG, if is_lent { child_of(ADA, 0) } else { create(200_000) });
    story.write(3000, PACK, move_to(x_mm)).session = ADA;
    story.write(4000, PACK, sell_to("eve"));
    if is_lent {
        story.drop_at(5000, ADA, x_mm - 1000, 0);
    }
    story.write(5000, PACK, put_on(7)).session = EVE;
    let (_, pack) = story.versions.get_mut(&PACK).unwrap().last_mut().unwrap();
    pack.as_mut().unwrap().pose.place.x = found_mm;
    story
}

#[test]
fn a_change_of_layer_puts_a_vehicle_back_only_from_a_parcel_without_its_driver_and_to_its_origin() {
    for (x_mm, is_lent, found_mm, broken) in [
        (PARCEL_MM, true, 201_000, &[][..]),
        (PARCEL_MM, false, PARCEL_MM, &[]),
        (225_000, true, 225_000, &[]),
        (PARCEL_MM, true, 210_000, &[WrongState]),
        (PARCEL_MM, false, 201_000, &[WrongState]),
        (225_000, true, 201_000, &[WrongState]),
    ] {
        hide_her_vehicle(x_mm, is_lent, found_mm).check_with_commits(broken);
    }
}

#[test]
fn a_halt_that_names_no_place_is_refused_just_if_the_player_has_none() {
    let for_avatar = |movement| {
        let rules = RulesPatch { is_for_avatar: true, movement, ..RulesPatch::default() };
        ExtrasPatch { rules, ..ExtrasPatch::default() }
    };
    let halt = for_avatar(Some(Movement { top_speed_mm_per_s: Some(0), forbids_teleports: false }));
    for (has_played, has_saved_place) in [(false, false), (true, false), (false, true)] {
        let mut story = Story::new();
        story.run.founded_at = Some(ms(0));
        if has_played {
            story.write(1500, ADA, login(200_000));
            story.write(2000, ADA, Edit::Delete);
        } else if has_saved_place {
            story.save(2000, ADA, for_avatar(None));
            let patch = Patch { place: Some(at_x(200_000).place), ..for_avatar(None).into() };
            story.entries.last_mut().unwrap().change.edit = Edit::Update(patch);
        }
        let has_place = has_played || has_saved_place;

        let (mut refused, edit) = (story.clone(), Edit::Update(halt.clone().into()));
        refused.submit(3000, ADA, edit, Some(Err(Refusal::UnknownId))).session = 0;
        refused.check_with_commits(if has_place { &[Refused] } else { &[] });
        story.save(3000, ADA, halt.clone());
        story.check_with_commits(if has_place { &[] } else { &[WrongState] });
    }
}

/// The game takes her pack with the flag on it, sells it, puts it on a layer, and deletes it.
#[test]
fn a_part_is_out_of_its_players_reach_just_while_it_has_fallen_off_anothers_hidden_thing() {
    for (buyers, layer, afterwards, is_out_of_reach) in [
        (["ada", "bob"], 7, None, true),
        (["bob", "ada"], 7, None, false),
        (["ada", "bob"], 0, Some(put_on(7)), false),
        (["ada", "bob"], 7, Some(put_on(7)), false),
        (["ada", "bob"], 7, Some(sell_to("ada")), false),
        (["ada", "bob"], 7, Some(move_to(202_000)), true),
    ] {
        let mut story = with_a_pack();
        story.write(2000, FLAG, child_of(PACK, 0));
        story.write(2100, PACK, Edit::Update(Patch::detach()));
        story.write(2200, PACK, sell_to(buyers[0]));
        story.write(2300, PACK, sell_to(buyers[1]));
        story.write(2400, PACK, put_on(layer));
        story.write(3000, PACK, Edit::Delete);
        story.drop_at(3000, FLAG, 201_000, layer);
        afterwards.into_iter().for_each(|edit| _ = story.write(4000, FLAG, edit));

        let mut refused = story.clone();
        refused.submit(5000, FLAG, move_to(203_000), Some(Err(Refusal::NotOwner))).session = ADA;
        refused.check_with_commits(if is_out_of_reach { &[] } else { &[Refused] });
        story.write(5000, FLAG, move_to(203_000)).session = ADA;
        story.check_with_commits(if is_out_of_reach { &[Exceeded] } else { &[] });
    }
}

#[test]
fn an_id_is_an_avatars_only_while_a_value_is_saved_for_that() {
    for (value, is_saved) in [(&b"gold"[..], true), (b"", false)] {
        let mut story = Story::new();
        for (at_ms, value) in [(2000, &b"gold"[..]), (3000, value)] {
            let rules = RulesPatch { is_for_avatar: true, ..RulesPatch::default() };
            let properties = [(3, value)].into_iter().collect();
            story.save(at_ms, ADA, ExtrasPatch { rules, properties, ..ExtrasPatch::default() });
        }
        let mut refused = story.clone();
        refused.submit(4000, ADA, create(200_000), Some(Err(Refusal::WrongKind)));
        refused.check_with_commits(if is_saved { &[] } else { &[Refused] });
        story.write(4000, ADA, create(200_000));
        story.check_with_commits(if is_saved { &[TwoOwners] } else { &[] });
    }
}

const BUS: u64 = 40;
const SEAT: u64 = 41;

/// Ada's own layer is 7. She stands on the land, rides a public seat that is beyond its edge, and holds a service's flag.
fn on_a_seat_off_the_land() -> Story {
    let mut story = with_a_pack();
    let grant = ExtrasPatch { access: Some(Access::Grant(Layer(7))), ..Default::default() };
    story.write(1800, PACK, Edit::Delete);
    story.write(1800, ADA, Edit::Update(grant.into())).session = 100;
    story.write(1900, ADA, put_on(7));
    story.write(2000, BUS, create(510_000));
    story.write(2100, SEAT, child_of(BUS, 5000));
    story.write(2200, ADA, move_to(509_000));
    story.write(2800, ADA, attach(SEAT));
    story.write(2900, FLAG, child_of(ADA, 0));
    story
}

#[test]
fn a_rider_sheds_a_slow_load_and_goes_back_to_its_layer_as_its_seat_is_put_at_the_edge() {
    let mut story = on_a_seat_off_the_land();
    story.write(3000, FLAG, slow());
    story.drop_at(5000, FLAG, 509_000, 0);
    story.drop_at(5000, ADA, 509_000, 7);
    story.drop_at(5000, SEAT, 511_999, 0);
    story.write(5000, BUS, Edit::Delete);
    story.check_with_commits(&[]);
}

/// Eve hides the bus, and a service takes the flag just then. If Ada was left behind for the flag, she still had that.
#[test]
fn a_rider_sheds_nothing_from_a_seat_that_stays_off_the_land() {
    const EVE: u64 = 30;
    for (layer, broken) in [(0, &[][..]), (7, &[WrongState])] {
        let mut story = on_a_seat_off_the_land();
        let (avatar, layers, account) = (ObjectId(EVE), [8].into(), "eve".into());
        let eve = Player { avatar, objects: None, may_be_camera: false, layers, account };
        story.players.insert(EVE, eve);
        story.write(1500, EVE, login(220_000));
        story.write(4000, BUS, sell_to("eve"));
        story.write(4000, SEAT, sell_to("eve"));
        story.write(5000, FLAG, Edit::Update(Patch::detach()));
        story.drop_at(5000, ADA, 509_000, layer);
        story.write(5000, BUS, put_on(8)).session = EVE;
        story.check_with_commits(broken);
    }
}
