//! A record made from any changes and frames, for the stories of layers, events and groups.

use std::collections::BTreeMap;

use prost::encoding::encode_varint;

use super::*;
use crate::wire::{Offset, Property, Revoked};
use crate::world::State;

/// Session 0 is the viewer's, and logs in at x = 0. Session 1 is a service's.
pub(super) struct Tale {
    /// When, by which session, what, and the answer, which comes 10 ms later.
    pub changes: Vec<(u64, usize, Change, i64)>,
    pub frames: Vec<Frame>,
    /// What the viewer reads, and when.
    pub readings: Vec<(u64, u64, Reading)>,
    /// Changes that the server made unasked, and fields that it worked out, by id and version.
    pub worked_out: Vec<(u64, Change)>,
    pub revoked: Vec<u32>,
    pub token_layers: Option<Vec<u32>>,
    pub account: Option<String>,
    pub faults: Vec<Fault>,
}

#[derive(Clone, Default)]
pub(super) struct Frame {
    pub at_ms: u64,
    pub eye: u64,
    pub leaves: Vec<u64>,
    /// Ids and versions. One that is held is restated.
    pub states: Vec<(u64, u64)>,
    pub forge: Option<fn(&mut State)>,
    pub settings: Option<(&'static str, Vec<u8>)>,
    pub events: Vec<(u64, &'static str)>,
    pub dropped: u8,
}

pub(super) fn sent(at_ms: u64, eye: u64, states: &[(u64, u64)], leaves: &[u64]) -> Frame {
    Frame { at_ms, eye, states: states.to_vec(), leaves: leaves.to_vec(), ..Frame::default() }
}

/// It is 1 m in size, and so seen from under 50 m.
pub(super) fn put(verb: Verb, id: u64, x: u32) -> Change {
    Change { place: Some(Place { x, y: 0, z: 0 }), size_mm: Some(1000), ..Change::new(verb, id) }
}

pub(super) fn update(id: u64) -> Change {
    Change::new(Verb::Update, id)
}

impl Tale {
    /// The lamp is put down at 10 m after a second.
    pub fn new() -> Self {
        Self {
            changes: vec![
                (0, 0, put(Verb::Login, AVATAR, 0), 1),
                (1000, 1, put(Verb::Create, LAMP, 10_000), 1),
            ],
            frames: vec![sent(20, 1, &[(AVATAR, 1)], &[]), sent(1100, 1, &[(LAMP, 1)], &[])],
            readings: vec![],
            worked_out: vec![],
            revoked: vec![],
            token_layers: None,
            account: None,
            faults: vec![],
        }
    }

    /// The viewer is a player who is subject to the game's rules.
    pub fn of_ada() -> Self {
        Self { token_layers: Some(vec![]), account: Some("ada".into()), ..Self::new() }
    }

    /// The state of an id at a version, and its properties.
    fn state(&self, id: u64, version: u64) -> Option<(State, Vec<Property>)> {
        let made = self.changes.iter().filter(|it| it.3 > 0 && it.2.verb() != Verb::Emit);
        let all = made
            .map(|it| (it.3 as u64, &it.2))
            .chain(self.worked_out.iter().map(|it| (it.0, &it.1)));
        let all: BTreeMap<_, _> = all.filter(|it| it.1.id == id && it.0 <= version).collect();
        all.into_iter().fold(None, |before, (version, change)| {
            let (state, properties) = match change.verb() {
                Verb::Update => before?,
                Verb::Create | Verb::Login => Default::default(),
                _ => return None,
            };
            Some((state.after(change, version), [properties, change.properties.clone()].concat()))
        })
    }

    pub fn object(&self, id: u64, version: u64) -> Option<Object> {
        let (state, properties) = self.state(id, version)?;
        let State { version, size_mm, parent, layer, is_avatar, control, .. } = state;
        let [x, y, z] = state.offset().map(|it| it as i32);
        let mut changes = self.changes.iter().filter(|it| it.2.id == id).map(|it| &it.2);
        Some(Object {
            place: (parent == 0).then_some(state.place),
            offset: (parent != 0).then_some(Offset { x, y, z }),
            rotation: Some(state.rotation),
            threshold: changes
                .clone()
                .rev()
                .find_map(|it| it.threshold.clone())
                .unwrap_or_default(),
            area: changes.find_map(|it| it.area),
            ..Object {
                id,
                version,
                size_mm,
                parent,
                layer,
                is_avatar,
                control,
                properties,
                ..Object::default()
            }
        })
    }

    /// The id is its own handle.
    fn write_state(&self, id: u64, version: u64, frame: &Frame, out: &mut Vec<u8>) {
        let (mut state, properties) = self.state(id, version).unwrap();
        frame.forge.inspect(|forge| forge(&mut state));
        let zigzag = |it: i64| if state.parent == 0 { it } else { (it << 1) ^ (it >> 63) } as u64;
        let [x, y, z] = state.offset().map(zigzag);
        [id, id, version, x, y, z, state.size_mm.into()]
            .iter()
            .for_each(|&it| encode_varint(it, out));
        let wire::Rotation { yaw, pitch, roll } = state.rotation;
        out.extend([yaw, pitch, roll].iter().flat_map(|&it| (it as u16).to_le_bytes()));
        let mask = 0x0e | u64::from(state.is_avatar) | u64::from(state.control.is_some()) << 4;
        [2048 * mask, state.parent].iter().for_each(|&it| encode_varint(it, out));
        let properties = if state.properties == Default::default() { &[] } else { &properties[..] };
        out.push(properties.len() as u8);
        for Property { number, value } in properties {
            out.extend([&[*number as u8, value.len() as u8], &value[..]].concat());
        }
        encode_varint(state.layer.into(), out);
        if let Some(control) = state.control {
            let flags = u8::from(control.is_claimable) | u8::from(control.holder.is_some()) << 1;
            out.extend(
                [flags, control.term as u8].into_iter().chain(control.holder.map(|it| it as u8)),
            );
        }
    }

    fn encode(&self, frame: &Frame, held: &mut Vec<u64>) -> Entry {
        let notice = Notice { floor: "floor".into(), ..Notice::default() };
        let mut out = notice.encode_length_delimited_to_vec();
        out.extend([frame.eye as u8, 0, frame.leaves.len() as u8]);
        out.extend(frame.leaves.iter().map(|&id| id as u8));
        held.retain(|id| !frame.leaves.contains(id));
        let (restated, entering): (Vec<_>, Vec<_>) =
            frame.states.iter().partition(|it| held.contains(&it.0));
        for (states, head) in [(restated, Some(3)), (entering, None)] {
            out.push(states.len() as u8);
            for (id, version) in states {
                out.extend(head);
                self.write_state(id, version, frame, &mut out);
                held.push(id);
            }
        }
        out.push(0);
        if let Some((threshold, layers)) = &frame.settings {
            let body = [&[threshold.len() as u8], threshold.as_bytes(), layers].concat();
            out.extend([&[3, body.len() as u8], &body[..]].concat());
        }
        let events = frame
            .events
            .iter()
            .map(|(id, text)| [&[*id as u8, text.len() as u8], text.as_bytes()].concat());
        let body = [vec![frame.dropped], events.flatten().collect()].concat();
        out.extend([&[7, body.len() as u8], &body[..]].concat());
        Entry::Received(out.into())
    }

    fn writes(&self, session: usize) -> Vec<(u64, Entry)> {
        let own = self.changes.iter().filter(|it| it.1 == session).zip(1..);
        let exchange = |((at_ms, _, change, outcome), sequence): (&(u64, _, Change, i64), u64)| {
            let submit = Submit {
                changes: vec![Change { sequence, ..change.clone() }],
                ..Submit::default()
            };
            [
                (*at_ms, Entry::Scheduled(wire::encode(Kind::Submit(submit)))),
                (at_ms + 10, answer(sequence, *outcome)),
            ]
        };
        own.flat_map(exchange).collect()
    }

    #[track_caller]
    pub fn expect(mut self, broken: &[Promise], corrupt: impl FnOnce(&mut Self)) {
        corrupt(&mut self);
        judge(broken, self.into_record());
    }

    pub fn into_record(mut self) -> Record {
        self.frames.sort_by_key(|it| it.at_ms);
        let (mut viewer, mut service, mut held) = (self.writes(0), self.writes(1), Vec::new());
        viewer.extend(self.frames.iter().map(|it| (it.at_ms, self.encode(it, &mut held))));
        for (at_ms, id, reading) in self.readings.clone() {
            let read = Read { request: reading.request, id };
            viewer.push((at_ms, Entry::Scheduled(wire::encode(Kind::Read(read)))));
            viewer.push((
                at_ms + 10,
                received(Notice { readings: vec![reading], ..Notice::default() }, &[]),
            ));
        }
        let owned = (1..10).filter_map(|id| self.object(id, u64::MAX)).collect();
        let revoked = vec![Revoked { avatar: AVATAR, layers: self.revoked }];
        let scans = vec![Scanned { request: 1, owned, revoked, ..Scanned::default() }];
        service.push((
            9000,
            Entry::Scheduled(wire::encode(Kind::Scan(Scan {
                request: 1,
                region: 0,
                cut: None,
                filter: None,
            }))),
        ));
        service.push((9010, received(Notice { scans, ..Notice::default() }, &[])));
        let viewer = Log {
            token_layers: self.token_layers,
            account: self.account,
            ..log(AVATAR, 0, 0..0, viewer)
        };
        Record { faults: self.faults, ..record(vec![viewer, log(0, 0, 0..0, service)]) }
    }
}
