//! Each thing that `docs/operating/security.md` forbids a client, tried and refused.

use std::{
    hash::BuildHasher,
    io::Write,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    thread,
    time::{Duration, Instant, SystemTime},
};

use meridian_access::{Caps, Claims, Grant, Role, TokenKey};
use meridian_protocol::wire::{self, close::Reason, request::Kind};
use meridian_world::{Change, Edit, Hashing, ObjectId, Patch, Pose, Refusal, Version};

use crate::kit::*;

pub const ADA: u64 = 100;
pub const ADAS_CUP: u64 = 101;
pub const BOB: u64 = 200;
pub const BOBS_CUP: u64 = 201;
pub const NEAR: u64 = 1;
pub const FAR: u64 = 2;
pub const NOTHING: u64 = 3;

fn key() -> TokenKey {
    TokenKey::secret(&[b'k'; 32]).unwrap()
}

pub fn token(grant: Grant, life_s: i64) -> String {
    let expires_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs().strict_add_signed(life_s);
    key().mint("town", &Claims { grant, expires_s, starts_s: 0 }).unwrap()
}

/// A player owns the ten ids after its avatar's.
pub fn player_grant(avatar: u64) -> Grant {
    let objects = Some((ObjectId(avatar + 1), ObjectId(avatar + 10)));
    Grant {
        avatar: Some(ObjectId(avatar)),
        objects,
        ..Grant::new(avatar.to_string(), Role::Player)
    }
}

fn player(avatar: u64) -> wire::Hello {
    wire::Hello { token: token(player_grant(avatar), 3600), ..hello(avatar) }
}

pub fn staff(role: Role) -> wire::Hello {
    wire::Hello { token: token(Grant::new("staff", role), 3600), ..hello(0) }
}

fn resize(id: u64, size_mm: u32) -> Change {
    change(id, Edit::Update(Patch { size_mm: Some(size_mm), ..Patch::default() }))
}

/// Ada stands at 0 m and sees one thing. Another is out of sight at 60 m. Returns Ada.
pub fn town(caps: Caps) -> (Cluster, Client) {
    town_on(TOWN, caps)
}

/// The same in the world with this config.
pub fn town_on(world: &str, caps: Caps) -> (Cluster, Client) {
    let cluster = Cluster::start_on(world, 1, |config| {
        config.settings.token_keys = vec![key()];
        config.settings.caps = caps;
    });
    let (mut service, mut ada) = (cluster.join(staff(Role::Service)), cluster.join(player(ADA)));
    service.write(create(NEAR, 10)).unwrap();
    service.write(create(FAR, 60)).unwrap();
    ada.write(login(ADA, 0)).unwrap();
    ada.see(&[ADA, NEAR]);
    (cluster, ada)
}

impl Client {
    pub fn read(&mut self, id: u64) -> wire::Reading {
        self.say(Kind::Read(wire::Read { request: 1, id }));
        self.expect(|mut notice| notice.readings.pop())
    }

    fn scan(&mut self) -> wire::Scanned {
        self.say(Kind::Scan(wire::Scan { request: 1, region: 0, cut: None, filter: None }));
        self.expect(|mut notice| notice.scans.pop())
    }
}

#[track_caller]
fn check_turned_away(cluster: &Cluster, hello: wire::Hello, reason: Reason, words: &str) {
    let mut client = cluster.connect();
    client.say_hello(hello);
    assert_eq!(client.check_closed(reason, words), 0, "it was sent frames");
}

#[test]
fn nobody_gets_in_without_a_good_token() {
    let (cluster, _ada) = town(Caps::default());
    let claims = Claims { grant: player_grant(BOB), expires_s: Claims::LATEST_S, starts_s: 0 };
    let forged = TokenKey::secret(&[b'x'; 32]).unwrap().mint("town", &claims).unwrap();
    for (token, reason, words) in [
        (String::new(), Reason::Unauthenticated, "asks for a login token"),
        (forged, Reason::Unauthenticated, "not signed"),
        (key().mint("city", &claims).unwrap(), Reason::Unauthenticated, "another world"),
        (token(player_grant(BOB), -1), Reason::TokenExpired, "get a new one"),
    ] {
        check_turned_away(&cluster, wire::Hello { token, ..hello(BOB) }, reason, words);
    }
}

/// Has `begin` use a Hello with a token that is about to expire. If the machine was so slow that the
/// token ran out meanwhile, the outcome shows nothing, so it begins again with one that lasts longer.
fn with_brief_token<T>(begin: impl Fn(wire::Hello) -> T) -> T {
    for life_s in [5, 10, 20] {
        let began = Instant::now();
        let brief = wire::Hello { token: token(player_grant(BOB), life_s), ..hello(0) };
        let outcome = catch_unwind(AssertUnwindSafe(|| begin(brief)));
        // A token's end is rounded down to a second.
        if began.elapsed() < Duration::from_secs(life_s as u64 - 1) {
            return outcome.unwrap_or_else(|panic| resume_unwind(panic));
        }
    }
    panic!("no token lasted until the test had begun");
}

#[test]
fn a_connection_ends_when_its_token_does() {
    let (cluster, _ada) = town(Caps::default());
    with_brief_token(|brief| cluster.join(brief))
        .check_closed(Reason::TokenExpired, "get a new one");
}

#[test]
fn a_renewed_token_keeps_the_same_connection_open_past_the_old_one() {
    let (cluster, _ada) = town(Caps::default());
    let (mut renewed, lapsed) = with_brief_token(|brief| {
        let (mut renewed, lapsed) = (cluster.join(brief.clone()), cluster.join(brief));
        renewed.say(Kind::Renew(wire::Renew { token: player(BOB).token }));
        // An answer shows that the Renew before it has been read.
        assert_eq!(renewed.write(go(BOBS_CUP, 1)), Err(Refusal::UnknownId));
        (renewed, lapsed)
    });
    lapsed.check_closed(Reason::TokenExpired, "get a new one");
    // Each session is looked at ten times a second.
    thread::sleep(Duration::from_millis(500));
    assert_eq!(renewed.write(create(BOBS_CUP, 1)), Ok(Version(1)));
}

#[test]
fn a_player_whose_renewal_may_be_unread_is_asked_to_connect_again() {
    let (cluster, _ada) = town(Caps { messages_per_s: 10.try_into().ok(), ..Caps::default() });
    let bob = with_brief_token(|brief| {
        let mut bob = cluster.join(brief);
        bob.submit(vec![go(BOBS_CUP, 1); 400]);
        assert!(bob.expect(|notice| notice.pushed_back));
        bob.say(Kind::Renew(wire::Renew { token: player(BOB).token }));
        bob
    });
    bob.check_closed(Reason::Unavailable, "connect again");
}

#[test]
fn a_renewal_brings_no_other_claims() {
    let (cluster, _ada) = town(Caps::default());
    let richer = Grant { objects: Some((ObjectId(1), ObjectId(999))), ..player_grant(BOB) };
    for (token, reason, words) in [
        (staff(Role::Service).token, Reason::BadTicket, "other claims"),
        (player(ADA).token, Reason::BadTicket, "other claims"),
        (token(richer, 3600), Reason::BadTicket, "other claims"),
        (token(player_grant(BOB), -1), Reason::TokenExpired, "get a new one"),
        (String::new(), Reason::Unauthenticated, "token"),
    ] {
        let mut bob = cluster.join(wire::Hello { avatar: 0, ..player(BOB) });
        bob.say(Kind::Renew(wire::Renew { token }));
        bob.check_closed(reason, words);
    }
}

#[test]
fn nobody_but_a_service_looks_through_other_eyes() {
    let (cluster, _ada) = town(Caps::default());
    for (spy, avatar) in [(player(BOB), ADA), (player(BOB), FAR), (staff(Role::Operator), ADA)] {
        check_turned_away(&cluster, wire::Hello { avatar, ..spy }, Reason::Forbidden, "avatar");
    }
}

#[test]
fn a_player_changes_only_its_own_and_a_service_anything() {
    let (cluster, mut ada) = town(Caps::default());
    let mut bob = cluster.join(player(BOB));
    bob.write(login(BOB, 5)).unwrap();
    bob.write(create(BOBS_CUP, 5)).unwrap();
    // The answer is the same whether the object is seen, unseen or not there at all.
    for id in [BOB, BOBS_CUP, NEAR, FAR, NOTHING] {
        let guess = Change { expected: Some(Version(9)), ..go(id, 1) };
        for change in [create(id, 1), login(id, 1), go(id, 1), guess, change(id, Edit::Delete)] {
            assert_eq!(ada.write(change), Err(Refusal::Forbidden));
        }
    }
    assert_eq!(ada.write(login(ADAS_CUP, 1)), Err(Refusal::Forbidden));
    assert_eq!(ada.write(create(ADAS_CUP, 1)), Ok(Version(1)));
    assert_eq!(ada.write(go(ADAS_CUP, 2)), Ok(Version(2)));
    assert_eq!(cluster.join(staff(Role::Service)).write(go(BOBS_CUP, 9)), Ok(Version(2)));
}

#[test]
fn an_operator_reads_everything_and_changes_nothing() {
    let (cluster, _ada) = town(Caps::default());
    let mut operator = cluster.join(staff(Role::Operator));
    assert_eq!(operator.read(FAR).object.unwrap().id, FAR);
    assert_eq!(operator.scan().owned.len(), 3);
    assert_eq!(operator.write(go(FAR, 0)), Err(Refusal::Forbidden));
    assert_eq!(operator.write(create(NOTHING, 0)), Err(Refusal::Forbidden));
}

#[test]
fn a_player_reads_only_what_it_sees_or_owns() {
    let (_cluster, mut ada) = town(Caps::default());
    ada.write(create(ADAS_CUP, 900)).unwrap();
    for id in [NEAR, ADA, ADAS_CUP] {
        assert_eq!(ada.read(id).object.unwrap().id, id);
    }
    let unseen = ada.read(FAR);
    assert_eq!((unseen.refusal(), &unseen.object), (wire::Refusal::Forbidden, &None));
    assert_eq!(ada.read(NOTHING), unseen);
    let scanned = ada.scan();
    assert_eq!((scanned.refusal(), scanned.owned.len()), (wire::Refusal::Forbidden, 0));
}

/// A read is let through while the server's mirror still has the object in sight. By then its
/// region may have moved it, and the answer would say where to.
#[test]
fn a_read_that_races_an_object_out_of_sight_does_not_say_where_it_went() {
    const READS: usize = 30;
    let (cluster, mut ada) = town(Caps::NONE);
    let mut service = cluster.join(staff(Role::Service));
    for _ in 0..8 {
        service.submit([go(NEAR, 900)]);
        for _ in 0..READS {
            ada.say(Kind::Read(wire::Read { request: 1, id: NEAR }));
            thread::sleep(Duration::from_millis(2));
        }
        let mut readings = Vec::new();
        while readings.len() < READS {
            readings.extend(ada.expect(|notice| Some(notice.readings)));
        }
        for object in readings.into_iter().filter_map(|reading| reading.object) {
            assert_eq!(object.place, Some(pose(10).place.into()));
        }
        ada.see(&[ADA]);
        service.submit([go(NEAR, 10)]);
        ada.see(&[ADA, NEAR]);
    }
}

#[test]
fn claiming_to_hold_an_unseen_object_is_like_claiming_one_that_never_was() {
    let (cluster, mut ada) = town(Caps::default());
    let honest = ada.watch();
    assert_eq!(honest.held_ids, [NEAR, ADA]);
    let mut closes = Vec::new();
    for floor in [honest.floor.clone(), Vec::new()] {
        for held_ids in [vec![NEAR, FAR, ADA], vec![NEAR, NOTHING, ADA], vec![FAR, ADA], vec![ADA]]
        {
            let mut liar = cluster.connect();
            liar.greet(wire::Hello { ticket: ada.ticket.clone(), ..player(ADA) });
            let (floor, held_versions) = (floor.clone(), vec![1; held_ids.len()]);
            liar.say(Kind::Watch(wire::Watch {
                floor,
                held_ids,
                held_versions,
                held_parents: Vec::new(),
            }));
            closes.push(liar.expect(|notice| notice.close));
            assert!(liar.frames.is_empty());
        }
    }
    assert!(closes.iter().all(|it| *it == closes[0] && it.reason() == Reason::BadTicket));
}

#[test]
fn a_transfer_can_be_neither_forged_nor_stolen_nor_used_twice() {
    let cluster = Cluster::start(3, |config| config.settings.token_keys = vec![key()]);
    let (mut service, mut ada) =
        (cluster.join(staff(Role::Service)), cluster.join_at(1, player(ADA)));
    ada.write(login(ADA, 0)).unwrap();
    let transfer = ada.expect(|notice| notice.redirect).transfer;
    let hers =
        wire::Hello { ticket: ada.ticket.clone(), transfer: transfer.clone(), ..player(ADA) };
    let mut forged = transfer.clone();
    forged[0] ^= 1;
    for (hello, reason, words) in [
        (wire::Hello { transfer: transfer.clone(), ..player(BOB) }, Reason::Unavailable, "a Watch"),
        (wire::Hello { transfer, ..player(ADA) }, Reason::Unavailable, "a Watch"),
        (wire::Hello { transfer: forged, ..hers.clone() }, Reason::Malformed, "transfer"),
        (wire::Hello { transfer: vec![0xff], ..hers.clone() }, Reason::Malformed, "transfer"),
        (
            wire::Hello { token: player(BOB).token, avatar: BOB, ..hers.clone() },
            Reason::BadTicket,
            "ticket",
        ),
    ] {
        check_turned_away(&cluster, hello, reason, words);
    }
    service.write(create(NEAR, 10)).unwrap();
    ada.see(&[ADA, NEAR]);

    let mut moved = cluster.connect();
    moved.greet(hers.clone());
    ada.expect(|notice| notice.moved.then_some(()));
    moved.set = ada.set;
    check_turned_away(&cluster, hers, Reason::Unavailable, "a Watch");
    service.write(go(NEAR, 60)).unwrap();
    moved.see(&[ADA]);
}

#[test]
fn a_player_may_claim_to_hold_only_so_many_objects() {
    let (cluster, _ada) = town(Caps::NONE);
    // The first is within the limit, so it is read, and then found to be a lie.
    for (count, reason, words) in
        [(60_000, Reason::BadTicket, "floor"), (61_000, Reason::OverLimit, "60000")]
    {
        let mut liar = cluster.connect();
        liar.greet(player(ADA));
        let held_ids = Vec::from_iter(ObjectId::MAX.0 - count as u64..ObjectId::MAX.0);
        let held_versions = vec![300; count];
        liar.say(Kind::Watch(wire::Watch { held_ids, held_versions, ..Default::default() }));
        liar.check_closed(reason, words);
    }
}

#[test]
fn a_resume_can_be_neither_forged_nor_stolen() {
    let (cluster, _ada) = town(Caps::default());
    let without_avatar = |avatar| wire::Hello { avatar: 0, ..player(avatar) };
    let ticket = cluster.connect().greet(without_avatar(ADA)).ticket;
    let mut forged = ticket.clone();
    forged[0] ^= 1;
    for (thief, ticket) in [(BOB, &ticket), (ADA, &forged)] {
        let hello = wire::Hello { ticket: ticket.clone(), ..without_avatar(thief) };
        check_turned_away(&cluster, hello, Reason::BadTicket, "ticket");
    }
    let replayed = wire::Hello { ticket: ticket.clone(), ..hello(0) };
    check_turned_away(&cluster, replayed, Reason::Unauthenticated, "token");

    cluster.connect().greet(wire::Hello { ticket: ticket.clone(), ..without_avatar(ADA) });
    let mut owner = cluster.connect();
    owner.greet(player(ADA));
    owner.say(Kind::Watch(wire::Watch { floor: ticket, ..Default::default() }));
    owner.check_closed(Reason::BadTicket, "floor");
}

#[test]
fn a_player_keeps_to_the_caps_on_size_and_count() {
    let (cluster, mut ada) =
        town(Caps { size_mm: Some(2000), objects: Some(1), ..Caps::default() });
    assert_eq!(ada.write(create(ADAS_CUP, 1)), Ok(Version(1)));
    assert_eq!(ada.write(resize(ADAS_CUP, 2000)), Ok(Version(2)));
    for change in [resize(ADAS_CUP, 2001), resize(ADA, 2001), create(ADAS_CUP + 1, 1)] {
        assert_eq!(ada.write(change), Err(Refusal::OverLimit));
    }
    assert_eq!(cluster.join(staff(Role::Service)).write(resize(ADAS_CUP, 9000)), Ok(Version(3)));
}

#[test]
fn by_default_no_avatar_is_too_small_to_be_seen_and_a_player_has_one_giant() {
    let (_cluster, mut ada) = town(Caps::default());
    let speck = Edit::Login(Pose { size_mm: 1, ..pose(0) }, Default::default());
    let second_cup = ADAS_CUP + 1;
    for id in [ADAS_CUP, second_cup] {
        ada.write(create(id, 1)).unwrap();
        assert!(ada.write(resize(id, 1)).is_ok() && ada.write(resize(id, 5000)).is_ok());
    }
    assert!(ada.write(resize(ADAS_CUP, 20_000)).is_ok());
    for change in [
        resize(ADA, 999),
        change(ADA, speck),
        resize(ADA, 5001),
        resize(second_cup, 5001),
        resize(ADAS_CUP, 20_001),
    ] {
        assert_eq!(ada.write(change), Err(Refusal::OverLimit));
    }
}

#[test]
fn no_new_session_or_login_gets_round_the_caps_on_speed_and_teleports() {
    let speed_mm_per_s = 2000.try_into().ok();
    let (cluster, mut ada) = town(Caps { speed_mm_per_s, teleport_gap_s: 3600, ..Caps::NONE });
    assert!(ada.write(go(ADA, 500)).is_ok(), "the one teleport");
    assert!(ada.write(go(ADA, 505)).is_ok(), "a walk");
    assert_eq!(ada.write(go(ADA, 600)), Err(Refusal::OverLimit));

    let mut puppeteer = cluster.join(wire::Hello { avatar: 0, ..player(ADA) });
    assert_eq!(puppeteer.write(go(ADA, 600)), Err(Refusal::Forbidden));

    cluster.join(staff(Role::Service)).write(go(ADA, 800)).unwrap();
    ada.write(change(ADA, Edit::Delete)).unwrap();
    let mut again = cluster.join(player(ADA));
    assert_eq!(again.write(create(ADA, 600)), Err(Refusal::Forbidden));
    assert_eq!(again.write(login(ADA, 505)), Err(Refusal::OverLimit));
    assert!(again.write(login(ADA, 800)).is_ok(), "where the service left her");
}

#[test]
fn a_player_over_its_rate_is_slowed_on_every_connection_and_a_flood_is_cut_off() {
    let (cluster, mut ada) = town(Caps { messages_per_s: 10.try_into().ok(), ..Caps::default() });
    let mut second = cluster.join(wire::Hello { avatar: 0, ..player(ADA) });
    ada.submit(vec![go(ADA, 1); 500]);
    for client in [&mut ada, &mut second] {
        assert!(client.expect(|notice| notice.pushed_back));
    }

    let mut bob = cluster.join(player(BOB));
    bob.submit(vec![create(BOBS_CUP, 1); 700]);
    bob.check_closed(Reason::OverLimit, "10 messages or changes a second");
    assert_eq!(cluster.join(staff(Role::Service)).read(BOBS_CUP).object, None);
}

#[test]
fn a_player_can_tie_up_only_so_much() {
    let (cluster, mut ada) = town(Caps::default());
    ada.submit(vec![go(ADA, 1); 1025]);
    ada.check_closed(Reason::OverLimit, "1024 changes");

    let mut bobs: Vec<_> = (0..9).map(|_| cluster.join(player(BOB))).collect();
    bobs.remove(0).check_closed(Reason::Busy, "8 connections");
    let mut bob = bobs.remove(0);
    bob.submit(vec![go(BOB, 1); 20_000]);
    bob.check_closed(Reason::OverLimit, "65536 bytes");
    cluster.join(player(BOB));
}

#[test]
fn pings_and_empty_fragments_count_against_the_rate_and_a_stranger_may_send_few() {
    // Each is masked with zeros: a ping, a pong, and a part of a message that never ends.
    for opcode in [0x89, 0x8a, 0x00] {
        let (cluster, mut ada) = town(Caps::default());
        let mut stranger = cluster.connect();
        for (client, count) in [(&mut ada, 7000), (&mut stranger, 100)] {
            let flood = [[0x02, 0x80, 0, 0, 0, 0].into(), [opcode, 0x80, 0, 0, 0, 0].repeat(count)];
            client.socket.get_mut().write_all(&flood.concat()).unwrap();
        }
        ada.check_closed(Reason::OverLimit, "100 messages or changes a second");
        stranger.check_closed(Reason::OverLimit, "send a Hello first");
    }
}

#[test]
fn no_client_can_work_out_which_numbers_collide_in_a_servers_tables() {
    let _cluster = town(Caps::default());
    assert_ne!(
        Hashing::default().hash_one(ADA),
        foldhash::fast::FixedState::default().hash_one(ADA)
    );
}
