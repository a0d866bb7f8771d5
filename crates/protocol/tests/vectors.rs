//! Holds the Rust codec to the files in `vectors/`, which every other SDK's tests read too.

use std::fmt::Write;

use meridian_protocol::{
    PROTOCOL,
    frame::{Event, Set},
    join_notice,
    wire::{self, Notice, request::Kind},
};
use meridian_world::{
    Access, Change, Control, ControlChange, Data, Deal, DealPart, DealRefusal, Edit, Emission,
    Expected, Extras, ExtrasPatch, Layer, Layers, Object, ObjectId, Offset, Patch, Place, Pose,
    Private, Properties, Proviso, Refusal, Reserved, Rotation, RulesPatch, SavedAvatar, SavedRule,
    Tenure, Version, ViewSettings, World,
};
use prost::Message;

const FRAMES: &str = include_str!("../vectors/frames.txt");
const MESSAGES: &str = include_str!("../vectors/messages.txt");

const POSE: Pose = Pose {
    place: Place::new(1_999_999_999, 0, 800),
    size_mm: 1800,
    rotation: Rotation { yaw: 65_535, pitch: 0, roll: 3 },
};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn unhex(text: &str) -> Vec<u8> {
    (0..text.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(&text[at..at + 2], 16).unwrap())
        .collect()
}

fn describe(event: Event) -> String {
    let (word, Object { id, version, pose, data }) = match event {
        Event::Enter(object) => ("enter", object),
        Event::Update(object) => ("update", object),
        Event::Leave(id) => return format!("leave {id}"),
        Event::Settings(ViewSettings { threshold, layers }) => {
            let threshold = threshold.map_or("-".to_owned(), String::from);
            return format!(
                "settings {threshold} {:?}",
                Vec::from_iter(layers.iter().map(|it| it.0))
            );
        }
        Event::Emitted(id, payload) => return format!("event {id} [{}]", hex(payload)),
        Event::Dropped(count) => return format!("dropped {count}"),
    };
    let Pose { place, size_mm, rotation: Rotation { yaw, pitch, roll } } = pose;
    let Offset { x, y, z } = (*place).into();
    let mut text = format!(
        "{word} {id} v{version} ({x} {y} {z}) {size_mm} ({yaw} {pitch} {roll}) [{}]",
        hex(data)
    );
    let extras = data.extras();
    text.extend(extras.is_avatar.then_some(" avatar"));
    text.extend(data.parent().map(|parent| format!(" on {parent}")));
    text.extend(
        extras.properties.iter().map(|(number, value)| format!(" {number}=[{}]", hex(value))),
    );
    text.extend((extras.layer != Layer::PUBLIC).then(|| format!(" layer {}", extras.layer)));
    if let Some(Control { holder, is_claimable, term }) =
        Some(extras.control).filter(|it| *it != Control::NONE)
    {
        let holder = holder.map_or("-".to_owned(), |it| it.to_string());
        text += &format!(" control {holder} {is_claimable} v{term}");
    }
    text
}

#[test]
fn frames_do_what_the_vectors_say() -> std::fmt::Result {
    let (mut set, mut played) = (Set::default(), String::new());
    for line in FRAMES.lines().filter(|line| !line.starts_with(' ')) {
        writeln!(played, "{line}")?;
        if line.starts_with("story") {
            set = Set::default();
        } else if line == "renumber" {
            let (ids, versions) = set.renumber();
            for (id, version) in ids.iter().zip(versions) {
                writeln!(played, "  held {id} v{version}")?;
            }
        } else if let Some(frame) = line.strip_prefix("frame ") {
            let mut events = String::new();
            match set.apply(&unhex(frame), |event| events += &format!("  {}\n", describe(event))) {
                Ok(version) => writeln!(played, "{events}  from v{version}")?,
                Err(_) => writeln!(played, "  malformed")?,
            }
        }
    }
    assert!(played == FRAMES, "they did this instead:\n{played}");
    Ok(())
}

fn check(name: &str, bytes: &[u8]) {
    let line = format!("{name} {}", hex(bytes));
    assert!(MESSAGES.lines().any(|vector| vector == line), "no vector reads: {line}");
}

#[test]
fn requests_are_encoded_as_the_vectors_say() {
    let hello = wire::Hello {
        protocol: PROTOCOL,
        token: "jéton".to_owned(),
        ticket: vec![1, 2],
        avatar: ObjectId::MAX.0,
        near: Some(POSE.place.into()),
        transfer: Vec::new(),
        features: 0,
    };
    let transfer = wire::Hello { transfer: vec![9, 8], ..hello.clone() };
    let watch = wire::Watch {
        floor: vec![4],
        held_ids: vec![1, 1 << 40],
        held_versions: vec![200, 1],
        held_parents: Vec::new(),
    };
    let zeros = Patch { size_mm: Some(0), data: Some([][..].into()), ..Patch::default() };
    let edits = [
        (Edit::Login(POSE, [5][..].into()), None),
        (Edit::Create(POSE, [6][..].into()), None),
        (Edit::Update(Patch { place: Some(Place::default()), ..zeros }), Some(Version(0))),
        (Edit::Delete, Some(Version(9))),
    ];
    let changes = (1..).zip(edits).map(|(sequence, (edit, expected))| {
        wire::Change::new(sequence, &Change { id: ObjectId(7), edit, expected })
    });
    let submit = wire::Submit {
        answers_read: 8,
        changes: changes.collect(),
        timestamp: vec![3, 4],
        resent: true,
        ..Default::default()
    };
    for (name, kind) in [
        ("hello", Kind::Hello(hello)),
        ("hello_with_transfer", Kind::Hello(transfer)),
        ("watch", Kind::Watch(watch)),
        ("first_watch", Kind::Watch(wire::Watch::default())),
        ("submit", Kind::Submit(submit)),
        ("empty_submit", Kind::Submit(wire::Submit { answers_read: 300, ..Default::default() })),
        ("read", Kind::Read(wire::Read { request: 1, id: 7 })),
        ("scan", Kind::Scan(wire::Scan { request: 2, region: 0, cut: None, filter: None })),
        ("set_budget", Kind::SetBudget(wire::SetBudget::default())),
        (
            "less_detail",
            Kind::SetBudget(wire::SetBudget { less_detail: true, ..Default::default() }),
        ),
        ("frame_rate", Kind::SetBudget(wire::SetBudget { frames_per_s: 25, ..Default::default() })),
        (
            "spend_budget",
            Kind::SetBudget(wire::SetBudget {
                bytes_per_s: 99,
                spend_all: true,
                ..Default::default()
            }),
        ),
        ("pong", Kind::Pong(wire::Pong { ping: u32::MAX })),
        ("renew", Kind::Renew(wire::Renew { token: "jéton".to_owned() })),
    ] {
        check(name, &wire::Request { kind: Some(kind) }.encode_to_vec());
    }
}

#[test]
fn properties_and_events_are_encoded_as_the_vectors_say() {
    let edits = [
        Edit::Update(Patch::of_properties([(0, &[][..]), (63, &[1])])),
        Edit::Emit(Emission { payload: [5][..].into(), radius_mm: Some(0), tenure: None }.into()),
    ];
    check("submit_properties_and_events", &submit_of(edits));

    let mut avatar =
        Object { id: ObjectId(7), version: Version(2), pose: POSE, data: [5][..].into() };
    avatar.data.edit_extras(|extras| {
        extras.is_avatar = true;
        extras.properties = [(0, &[1][..]), (63, &[2, 3])].into_iter().collect();
    });
    let reading = wire::Reading {
        request: 1,
        refusal: 0,
        object: Some((&avatar).into()),
        revoked: None,
        saved: Vec::new(),
    };
    let mut message = Vec::new();
    join_notice(&Notice { readings: vec![reading], ..Notice::default() }, &mut message);
    check("reading_with_properties", &message);
}

#[test]
fn private_properties_conditions_and_locks_are_encoded_as_the_vectors_say() {
    let values = |value: &[u8]| Properties::from_iter([(0, &[][..]), (63, value)]);
    let reserved = Reserved { deletion: true, layer: true, properties: 2, ..Reserved::NONE };
    let rules =
        RulesPatch { reserved: Some(reserved), private: values(&[1]), ..Default::default() };
    let edit = Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into());
    let expected = Expected { properties: values(&[2]), private: values(&[3]), owner: Some(None) };
    let change = wire::Change {
        proviso: Some(wire::Proviso::from(&Proviso::Expected(expected))),
        ..wire::Change::new(1, &Change { id: ObjectId(7), edit, expected: None })
    };
    let submit = Kind::Submit(wire::Submit { changes: vec![change], ..Default::default() });
    check("submit_economy", &wire::Request { kind: Some(submit) }.encode_to_vec());

    let private = Private { revision: 3, properties: [(63, [1])].into_iter().collect() };
    let avatar =
        SavedAvatar { place: Some(POSE.place), properties: values(&[2]), ..Default::default() };
    let saved = [
        SavedRule::Avatar(ObjectId(7), avatar),
        SavedRule::Private(ObjectId(7), private.properties.clone()),
    ];
    let reading = wire::Reading {
        request: 1,
        refusal: wire::Refusal::UnknownId.into(),
        object: None,
        revoked: Some(wire::Revoked { avatar: 7, layers: Vec::new() }),
        saved: saved.iter().map(Into::into).collect(),
    };
    let own = wire::PrivateProperties::new(ObjectId(7), Version(2), &private);
    let notice =
        Notice { readings: vec![reading], private_properties: Some(own), ..Notice::default() };
    let mut message = Vec::new();
    join_notice(&notice, &mut message);
    check("notice_economy", &message);
}

#[test]
fn a_deal_and_its_refusal_are_encoded_as_the_vectors_say() {
    let expected = Expected { owner: Some(Some("ada".into())), ..Expected::default() };
    let parts = vec![
        DealPart { id: ObjectId(7), expected, patch: Patch::detach() },
        DealPart {
            id: ObjectId(8),
            expected: Expected::default(),
            patch: Patch::of_private([(63, [1])]),
        },
    ];
    let deal = Deal { id: "vente à 3".into(), parts };
    let transact = wire::Transact::new(1, &deal);
    assert_eq!(transact.clone().try_into(), Ok(deal));
    check("transact", &wire::Request { kind: Some(Kind::Transact(transact)) }.encode_to_vec());

    let why = DealRefusal { refusal: Refusal::InDeal, part: Some(ObjectId(8)) };
    let mut message = Vec::new();
    join_notice(
        &Notice { scans: vec![wire::Scanned::of_deal(1, Err(why))], ..Notice::default() },
        &mut message,
    );
    check("refused_deal", &message);
}

#[test]
fn requests_to_a_journal_and_its_entries_are_encoded_as_the_vectors_say() {
    use meridian_world::{EditKind, Editor, JournalEdit, JournalEntry, JournalRequest, RegionId};
    let cursor = "3-4-5".parse().unwrap();
    for (name, asked) in [
        ("read_journal", JournalRequest::Read(Some(cursor))),
        ("end_journal", JournalRequest::Keep(0)),
    ] {
        let journal = wire::Journal::new(1, RegionId(3), asked);
        assert_eq!(journal.asked(), Ok(asked));
        check(name, &wire::Request { kind: Some(Kind::Journal(journal)) }.encode_to_vec());
    }
    let (id, version, editor) = (ObjectId(7), Version(2), Editor::Player(Some("ada".into())));
    let before =
        Some(Object { id, version: Version(1), pose: Pose::default(), data: Data::default() });
    let edit = JournalEdit {
        kind: EditKind::Deleted,
        id,
        version,
        revision: 9,
        editor,
        before,
        after: None,
    };
    let entries = [None, Some(edit)].map(|edit| JournalEntry { cursor, edit });
    let journal = Vec::from_iter(entries.iter().map(wire::JournalEntry::from));
    assert!(journal.iter().map(|it| it.clone().try_into()).eq(entries.map(Ok)));
    let (scans, mut message) =
        (vec![wire::Scanned { request: 1, journal, ..Default::default() }], Vec::new());
    join_notice(&Notice { scans, ..Notice::default() }, &mut message);
    check("journal_entries", &message);
}

#[test]
fn areas_are_encoded_as_the_vectors_say() {
    let area = meridian_world::Area { min: [0, 1], max: [300, u32::MAX] };
    check("submit_area", &submit_of([Edit::resubscribe(area, POSE.place)]));

    let data = Data::from(&[5][..]).with_extras(Extras { area: Some(area), ..Extras::NONE });
    let camera = Object { id: ObjectId(7), version: Version(2), pose: POSE, data };
    let reading = wire::Reading {
        request: 1,
        refusal: 0,
        object: Some((&camera).into()),
        revoked: None,
        saved: Vec::new(),
    };
    let mut message = Vec::new();
    join_notice(&Notice { readings: vec![reading], ..Notice::default() }, &mut message);
    check("reading_with_area", &message);
}

#[test]
fn notices_are_encoded_as_the_vectors_say() {
    let config = "name = 'town'\nregions = [4, 2]\nregion_side_m = 256\nthreshold = 0.02";
    let world = Some((&World::from_toml(config).unwrap()).into());
    let object = Object { id: ObjectId(7), version: Version(2), pose: POSE, data: [5][..].into() };
    let object = wire::Object::from(&object);
    let forbidden = wire::Refusal::Forbidden.into();
    let reason = wire::close::Reason::Busy.into();
    let urls = vec!["ws://b".to_owned(), "ws://c".to_owned()];
    let mut everything = Notice {
        floor: vec![4],
        welcome: Some(wire::Welcome {
            server: None,
            ticket: vec![1, 2],
            world,
            window: 4096,
            copies: 3,
            ..Default::default()
        }),
        redirect: Some(wire::Redirect { urls: urls.clone(), transfer: vec![9, 8], leaving: false }),
        close: Some(wire::Close { reason, message: "full".to_owned(), retry_after_ms: 900 }),
        readings: vec![
            wire::Reading {
                request: 1,
                refusal: 0,
                object: Some(object.clone()),
                revoked: None,
                saved: Vec::new(),
            },
            wire::Reading {
                request: 2,
                refusal: forbidden,
                object: None,
                revoked: None,
                saved: Vec::new(),
            },
        ],
        scans: vec![wire::Scanned {
            request: 3,
            refusal: 0,
            owned: vec![object.clone()],
            departed: vec![object],
            away: vec![8, 9],
            avatars: vec![7],
            ..Default::default()
        }],
        throttled: Some(false),
        stopped_regions: vec![0, 5],
        servers: urls,
        pushed_back: Some(true),
        timestamp: vec![3, 4],
        renumber: true,
        ping: u32::MAX,
        moved: true,
        ..Notice::default()
    };
    everything.push_answer(300, Ok(Version(1 << 40)));
    everything.push_answer(1, Err(Refusal::BadId));
    everything.push_answer(2, Err(Refusal::Forgotten));
    let greeting = Some(wire::Greeting { protocol: PROTOCOL, ticket: vec![1, 2] });
    let greeting = Notice { greeting, timestamp: vec![3, 4], ..Notice::default() };
    for (name, notice) in
        [("sign_of_life", Notice::default()), ("greeting", greeting), ("everything", everything)]
    {
        let mut message = Vec::new();
        join_notice(&notice, &mut message);
        check(name, &message);
    }
}

#[test]
fn layers_and_control_are_encoded_as_the_vectors_say() {
    let layers: Layers = [1, 300].map(Layer).into_iter().collect();
    let settings = ViewSettings { threshold: "0.08".parse().ok(), layers: layers.clone() };
    let camera = Extras { layer: Layer::CAMERA, settings: settings.clone(), ..Extras::NONE };
    let nothing = ExtrasPatch::default;
    let access = [Access::Grant(Layer(1)), Access::Revoke(Layer(2)), Access::Withdraw(Layer(3))];
    let tenure = |term| Tenure { avatar: ObjectId(9), term: Version(term) };
    let control = [
        ControlChange::Set { holder: None, is_claimable: false },
        ControlChange::Set { holder: Some(ObjectId(9)), is_claimable: true },
        ControlChange::Claim(tenure(4)),
        ControlChange::Use(tenure(5)),
        ControlChange::Release(tenure(1 << 40)),
    ];
    let patches = [ExtrasPatch { layer: Some(Layer::PUBLIC), threshold: Some(None), ..nothing() }]
        .into_iter()
        .chain(access.map(|it| ExtrasPatch { access: Some(it), ..nothing() }))
        .chain(control.map(|it| ExtrasPatch { control: Some(it), ..nothing() }));
    let login = Edit::Login(POSE, Data::default().with_extras(camera));
    let edits = [login].into_iter().chain(patches.map(|it| Edit::Update(it.into())));
    check("submit_rights", &submit_of(edits));

    let control = Control::new(Some(Control::SOMEONE_ELSE), true, Version(2));
    let data = Data::from(&[5][..]).with_extras(Extras {
        layer: Layer(7),
        control,
        settings,
        ..Extras::NONE
    });
    let object = Object { id: ObjectId(7), version: Version(2), pose: POSE, data };
    assert_eq!(Object::from(wire::Object::from(&object)), object);
    let (owned, revoked) = (vec![(&object).into()], vec![(&(ObjectId(9), layers)).into()]);
    let scans = vec![wire::Scanned { request: 1, owned, revoked, ..Default::default() }];
    let mut message = Vec::new();
    join_notice(&Notice { scans, ..Notice::default() }, &mut message);
    check("scan_with_rights", &message);
}

#[test]
fn parts_pages_and_revocations_in_a_reading_match_their_vectors() {
    let page = wire::Scanned { request: 1, away: vec![8], more_follow: true, ..Default::default() };
    let revoked = Some(wire::Revoked { avatar: 9, layers: vec![7] });
    let unknown = wire::Refusal::UnknownId.into();
    let reading =
        wire::Reading { request: 1, refusal: unknown, object: None, revoked, saved: Vec::new() };
    for (name, notice) in [
        ("part", Notice { part: wire::Part::MoreFollow.into(), ..Notice::default() }),
        ("last_part", Notice { part: wire::Part::Last.into(), ..Notice::default() }),
        ("page", Notice { scans: vec![page], ..Notice::default() }),
        ("reading_with_revocations", Notice { readings: vec![reading], ..Notice::default() }),
    ] {
        let mut message = Vec::new();
        join_notice(&notice, &mut message);
        check(name, &message);
    }
}

/// A request with these changes to object 7, each of which must be decoded as it was.
fn submit_of(edits: impl IntoIterator<Item = Edit>) -> Vec<u8> {
    let changes = (1..).zip(edits).map(|(sequence, edit)| {
        let change = Change { id: ObjectId(7), edit, expected: None };
        let encoded = wire::Change::new(sequence, &change);
        assert_eq!(encoded.clone().try_into(), Ok(change));
        encoded
    });
    let submit = Kind::Submit(wire::Submit { changes: changes.collect(), ..Default::default() });
    wire::Request { kind: Some(submit) }.encode_to_vec()
}
