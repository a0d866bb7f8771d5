//! Pins, and parcels on one layer. Ada plays out of the witness's sight.

use meridian_checker::Promise::*;
use meridian_world::{Access, Area, Edit, ExtrasPatch, Layer, Parcel, Patch, Refusal, Ruling};

use crate::{
    groups::{attach, put_on},
    rules::{ADA, PACK, PARCEL_MM, with_a_pack},
    story::*,
};

const STOOL: u64 = PACK + 1;
const HOME: u32 = 7;

impl Story {
    fn pin(&mut self, at_ms: u64, layer: u32) {
        let access = Some(Access::Pin(Layer(layer)));
        let mut edit = Edit::Update(ExtrasPatch { access, ..ExtrasPatch::default() }.into());
        edit.spell_out_pin();
        self.write(at_ms, ADA, edit).session = 100;
    }

    /// She names no layer for a stool, and the servers make it on this one.
    fn build(&mut self, at_ms: u64, layer: u32) {
        let Edit::Create(pose, mut data) = create(202_000) else { unreachable!() };
        data.edit_extras(|it| it.layer = Layer(layer));
        let version = self.happen(at_ms, STOOL, &Edit::Create(pose, data));
        self.submit(at_ms, STOOL, create(202_000), Some(Ok(version))).session = ADA;
    }
}

#[test]
fn what_a_pinned_player_creates_is_on_its_layer() {
    for (layer, is_right) in [(HOME, true), (0, false), (HOME + 1, false)] {
        let mut story = with_a_pack();
        story.pin(2000, HOME);
        story.build(3000, layer);
        story.check_with_commits(if is_right { &[] } else { &[Lost, WrongState] });
    }
}

#[test]
fn a_pinned_player_cannot_leave_its_layer_and_no_other_is_held_back() {
    for is_pinned in [true, false] {
        let mut story = with_a_pack();
        story.pin(2000, HOME);
        if !is_pinned {
            story.pin(2500, 0);
        }
        let mut refused = story.clone();
        refused.submit(3000, ADA, put_on(0), Some(Err(Refusal::Reserved)));
        refused.check_with_commits(if is_pinned { &[] } else { &[Refused] });
        story.write(3000, ADA, put_on(0));
        story.check_with_commits(if is_pinned { &[Exceeded] } else { &[] });
    }
}

#[test]
fn a_player_that_is_logged_out_may_use_the_layer_of_its_pin_and_no_other() {
    for (layer, broken) in [(HOME, &[][..]), (HOME + 1, &[Exceeded])] {
        let mut story = with_a_pack();
        story.write(1800, PACK, Edit::Update(Patch::detach())).session = ADA;
        story.pin(2000, HOME);
        story.write(2500, ADA, Edit::Delete);
        story.write(4000, PACK, put_on(layer)).session = ADA;
        story.check_with_commits(broken);
    }
}

#[test]
fn no_creation_may_be_forbidden_as_a_pin_begins_changes_or_ends() {
    for (before, after) in [(HOME, 0), (HOME, 8), (0, HOME)] {
        let mut story = with_a_pack();
        story.pin(2000, before);
        story.pin(3000, after);
        story.submit(3000, STOOL, create(202_000), Some(Err(Refusal::Forbidden))).session = ADA;
        story.check_with_commits(&[Refused]);
    }
}

#[test]
fn a_parcel_on_one_layer_binds_there_and_nowhere_else() {
    for (layer, is_closed) in [(0, true), (HOME, false)] {
        let mut story = with_a_pack();
        story.rulings.push(Ruling::Parcel(Parcel {
            area: Area { min: [201_500, 0], max: [203_000, 9000] },
            accounts: Some(Vec::new()),
            only_layer: Some(Layer(layer)),
        }));
        let mut refused = story.clone();
        refused.submit(3000, STOOL, create(202_000), Some(Err(Refusal::OnParcel))).session = ADA;
        refused.check_with_commits(if is_closed { &[] } else { &[Refused] });
        story.build(3000, 0);
        story.check_with_commits(if is_closed { &[Exceeded] } else { &[] });
    }
}

/// She has driven her pack onto the parcel, on her own layer. A service makes the pack public, and it goes back in that version.
#[test]
fn a_services_change_of_layer_puts_a_vehicle_back_only_if_its_own_driver_has_a_pin_just_then() {
    for (is_pinned, broken) in [(true, &[][..]), (false, &[Lost, WrongState, Exceeded])] {
        let mut story = with_a_pack();
        story.pin(1750, HOME);
        story.write(1800, PACK, Edit::Update(Patch::detach())).session = ADA;
        let (_, pack) = story.versions.get_mut(&PACK).unwrap().last_mut().unwrap();
        pack.as_mut().unwrap().data.edit_extras(|it| it.layer = Layer(HOME));
        story.write(1900, ADA, attach(PACK));
        story.write(3000, PACK, move_to(PARCEL_MM)).session = ADA;
        if is_pinned {
            story.drop_at(5000, ADA, PARCEL_MM - 1000, HOME);
        } else {
            story.pin(4000, 0);
        }
        story.write(5000, PACK, put_on(0));
        let (_, pack) = story.versions.get_mut(&PACK).unwrap().last_mut().unwrap();
        pack.as_mut().unwrap().pose.place.x = 201_000;
        story.check_with_commits(broken);
    }
}
