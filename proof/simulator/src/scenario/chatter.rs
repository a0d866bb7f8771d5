//! Adds properties and events to roles that were drawn without them.

use meridian_world::{Change, ControlChange, Edit, Emission, Moment, Properties, World};

use super::workload::{Cue, Role};
use crate::dice::Dice;

pub(super) fn add(dice: &mut Dice, world: &World, roles: &mut [Role]) {
    let mut chatter = Chatter { dice, world, events: 0 };
    for role in roles {
        let [event_percent, property_percent] = [(); 2].map(|()| chatter.dice.pick(&[0, 10, 50]));
        let mut cues = Vec::new();
        for (at, mut cue) in std::mem::take(&mut role.cues) {
            let mut after = Vec::new();
            if let Cue::Submit(change) | Cue::SubmitGuarded(change) = &mut cue {
                if chatter.dice.chance(property_percent) {
                    chatter.add_properties(&mut change.edit);
                }
                // An event may come just before an update or a deletion, or just after anything else.
                if chatter.dice.chance(event_percent) {
                    let is_before = match change.edit {
                        Edit::Update(_) => chatter.dice.chance(50),
                        _ => change.edit.is_deletion(),
                    };
                    let events = if is_before { &mut cues } else { &mut after };
                    events.extend(chatter.burst(at, change));
                }
            }
            cues.push((at, cue));
            cues.extend(after);
        }
        role.cues = cues;
    }
}

struct Chatter<'a> {
    dice: &'a mut Dice,
    world: &'a World,
    events: u64,
}

impl Chatter<'_> {
    fn burst(&mut self, at: Moment, beside: &Change) -> Vec<(Moment, Cue)> {
        let (id, tenure) = (beside.id, beside.edit.control().and_then(ControlChange::tenure));
        let count = self.dice.pick(&[1, 1, 1, 1, 2, 5]);
        let emit = |_| {
            self.events += 1;
            let payload = self.events.to_le_bytes().repeat(self.dice.pick(&[1, 1, 1, 5, 5, 128]));
            let side_mm = self.world.land.region_side_mm;
            let radius_mm = self.dice.chance(30).then(|| self.dice.roll(0..=2 * side_mm));
            let edit =
                Edit::Emit(Emission { payload: payload[..].into(), radius_mm, tenure }.into());
            (at, Cue::Submit(Change { id, edit, expected: None }))
        };
        (0..count).map(emit).collect()
    }

    fn add_properties(&mut self, edit: &mut Edit) {
        let count = self.dice.pick(&[1, 1, 1, 2, 3]);
        let property = |_| {
            // Some values come back, and some together are too long.
            let value =
                vec![self.dice.roll(0..=2) as u8; self.dice.pick(&[0, 0, 1, 1, 1, 30, 1300])];
            (self.dice.pick(&[0, 0, 1, 2, 40, 63]), value)
        };
        let properties: Properties = (0..count).map(property).collect();
        match edit {
            Edit::Create(_, data) | Edit::Login(_, data) => {
                data.edit_extras(|extras| extras.properties.apply(&properties))
            }
            Edit::Update(patch) => patch.extras.get_or_insert_default().properties = properties,
            _ => {}
        }
    }
}
