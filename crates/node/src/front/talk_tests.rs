//! Calls and messages between clients that have tokens.

use std::collections::VecDeque;

use meridian_access::{Grant, Role};
use meridian_client::{CloseReason, Error, Event, Failure, Status};
use meridian_placement::{Map, Standing};
use meridian_protocol::{
    split_message,
    wire::{Part, Pong, Request, request::Kind},
};
use meridian_world::{Data, Edit, ObjectId, ServerId};
use prost::Message;

use super::script::{SERVICE, grant_of, move_to};
use crate::town::{Pipe, Town, pose};

const ADA: ObjectId = ObjectId(200);

fn log_in(town: &mut Town, grant: Grant) -> usize {
    let (avatar, guest) = (grant.avatar.unwrap(), town.invite(grant));
    town.submit(guest, avatar, Edit::Login(pose(10, 10, 1000), Data::default()));
    town.run(20);
    guest
}

fn events(town: &mut Town, guest: usize) -> Vec<Event> {
    std::iter::from_fn(|| town.guests[guest].session.poll_event()).collect()
}

#[test]
fn a_player_whose_connection_keeps_moving_loses_no_call_and_no_message() {
    let mut town = Town::quiet();
    let ada = log_in(&mut town, grant_of(ADA));
    town.guests[SERVICE].session.set_takes_calls(true);
    let (mut called, mut replies, mut messages, mut moves) = (vec![], vec![], vec![], 0);
    for step in 0..1600_u64 {
        if step % 6 == 0 && step < 1500 {
            let number = [(step / 6) as u8];
            town.guests[ada].session.call(&number).unwrap();
            town.guests[SERVICE].session.send_message("200".into(), &number).unwrap();
        }
        if step % 71 == 0 {
            let corner = [190, 10][step as usize / 71 % 2];
            town.submit(ada, ADA, move_to(pose(corner, corner, 1).place));
        }
        town.step();
        for event in events(&mut town, SERVICE) {
            if let Event::Called(call) = event {
                assert_eq!((&*call.account, call.avatar), ("200", Some(ADA)));
                town.guests[SERVICE].session.reply(call.id, Some(&call.payload)).unwrap();
                called.extend(call.payload);
            }
        }
        for event in events(&mut town, ada) {
            match event {
                Event::Talked { result, .. } => replies.extend(result.unwrap()),
                Event::Message(payload) => messages.extend(payload),
                Event::Status(Status::Connected { .. }) => moves += 1,
                _ => {}
            }
        }
    }
    assert!(moves > 15, "{moves}");
    assert_eq!([called, replies, messages], [(); 3].map(|()| Vec::from_iter(0..250_u8)));
}

#[test]
fn only_its_player_gets_a_message_and_only_a_service_sends_one_or_answers_calls() {
    let mut town = Town::quiet();
    let [ada, bob] = [ADA, ObjectId(300)].map(|avatar| log_in(&mut town, grant_of(avatar)));
    let spy = town.invite(Grant { avatar: Some(ADA), ..Grant::new("200", Role::Service) });
    let operator = town.invite(Grant::new("root", Role::Operator));
    town.run(5);
    for to in [ADA.into(), "200".into()] {
        town.guests[SERVICE].session.send_message(to, b"secret").unwrap();
    }
    town.guests[bob].session.send_message(ADA.into(), b"spam").unwrap();
    town.guests[operator].session.call(b"").unwrap();
    town.run(20);
    let refused = Event::Talked { request: 1, result: Err(Failure::NotAllowed) };
    let secret = Event::Message(b"secret".into());
    for (guest, expected) in [
        (ada, vec![secret; 2]),
        (spy, vec![]),
        (bob, vec![refused.clone()]),
        (operator, vec![refused]),
    ] {
        let mut heard = events(&mut town, guest);
        heard.retain(|it| matches!(it, Event::Message(_) | Event::Talked { .. }));
        assert_eq!(heard, expected);
    }

    town.guests[bob].session.set_takes_calls(true);
    town.run(2);
    let close = town.farewells.last().and_then(|it| it.last_notice()?.close).unwrap();
    assert_eq!(close.reason(), CloseReason::Forbidden);
    assert_eq!(town.guests[ada].session.call(&[0; 4097]), Err(Error::Talk(Failure::TooLong)));
}

#[test]
fn calls_count_against_the_cap_on_messages_by_their_length() {
    for (bytes, is_flood) in [(16, false), (4096, true)] {
        let mut town = Town::quiet();
        let ada = log_in(&mut town, grant_of(ADA));
        (0..500).for_each(|_| _ = town.guests[ada].session.call(&vec![0; bytes]).unwrap());
        town.run(2);
        let mut closes = town.farewells.iter().filter_map(|it| it.last_notice()?.close);
        assert_eq!(closes.any(|it| it.reason() == CloseReason::OverLimit), is_flood);
    }
}

#[test]
fn a_drain_loses_no_message_whether_the_player_moves_or_cannot() {
    for stays_on in [None, Some(0)] {
        let mut town = Town::quiet();
        let ada = town.invite(Grant::new("ada", Role::Player));
        town.guests[ada].stays_on = stays_on;
        let mut messages = Vec::new();
        for step in 0..800 {
            if let Ok(number) = u8::try_from(step - 100) {
                town.guests[SERVICE].session.send_message("ada".into(), &[number]).unwrap();
            }
            if step == 150 {
                drain_first_server(&mut town);
            }
            town.step();
            // She is far away: what follows a Redirect is still on its way when she hangs up.
            let lines = &town.guests[ada].lines;
            if lines.len() > 1 {
                town.fronts[0].outlet_mut(lines[&1].end).map(Pipe::take);
            }
            for event in events(&mut town, ada) {
                if let Event::Message(payload) = event {
                    messages.extend(payload);
                }
            }
        }
        assert_eq!(town.guests[ada].session.url(), Some(stays_on.map_or("1", |_| "0")));
        assert_eq!(messages, Vec::from_iter(0..=255));
    }
}

#[test]
fn a_viewer_whose_transfers_keep_failing_in_a_drain_is_sent_on_without_one_and_can_still_call() {
    let mut town = Town::quiet();
    let ada = town.invite(grant_of(ADA));
    town.guests[ada].stays_on = Some(0);
    let region = town.fronts[0].owners().find(|it| it.1 == ServerId(1)).unwrap().0;
    let area = town.fronts[0].parts.map.world.land.area_of(region);
    let [x, y] = area.min.map(|mm| u64::from(mm) / 1000 + 50);
    town.submit(ada, ADA, Edit::Login(pose(x, y, 1000), Data::default()));
    town.run(100);
    drain_first_server(&mut town);
    town.run(100);
    town.guests[ada].session.call(b"").unwrap();
    for _ in 0..500 {
        town.guests[ada].session.handle_timeout(town.now);
        town.step();
    }
    let outcome = Event::Talked { request: 1, result: Err(Failure::NoListener) };
    assert!(events(&mut town, ada).contains(&outcome));
    let heard = town.guests[ada].heard.iter();
    let redirects = heard.filter_map(|(.., message)| split_message(message).ok()?.0.redirect);
    let mut kinds = Vec::from_iter(redirects.map(|it| (it.leaving, it.transfer.is_empty())));
    kinds.dedup();
    assert!(kinds.ends_with(&[(true, false), (false, true)]), "{kinds:?}");
}

fn drain_first_server(town: &mut Town) {
    let mut map = Map::clone(&town.fronts[0].parts.map);
    map.members.get_mut(&ServerId(0)).unwrap().standing = Standing::Draining;
    town.fronts[0].handle_map(town.now, map.into());
}

#[test]
fn no_message_is_put_behind_a_redirect_that_the_player_has_yet_to_read() {
    let mut town = Town::quiet();
    let ada = town.invite(Grant::new("ada", Role::Player));
    town.run(150);
    town.guests[ada].is_asleep = true;
    drain_first_server(&mut town);
    town.run(150);
    town.guests[SERVICE].session.send_message("ada".into(), b"").unwrap();
    town.run(600);
    let outcome = |it| if let Event::Talked { result, .. } = it { Some(result) } else { None };
    assert!(events(&mut town, SERVICE).into_iter().find_map(outcome).unwrap().is_err());
}

#[test]
fn nor_on_a_transfers_new_connection_until_she_reads_that() {
    let mut town = Town::quiet();
    let ada = log_in(&mut town, grant_of(ADA));
    town.run(150);
    let [old, new] =
        [0, 1].map(|it| ServerId(it ^ u32::from(town.guests[ada].session.url() == Some("1"))));
    let region = town.fronts[0].owners().find(|it| it.1 == new).unwrap().0;
    let land = town.guests[ada].session.world().unwrap().land;
    let [x, y] = land.area_of(region).min.map(|mm| u64::from(mm) / 1000 + 50);
    town.submit(ada, ADA, move_to(pose(x, y, 1).place));
    let has_dialled = (0..500).any(|_| {
        town.step();
        town.guests[ada].lines.len() > 1
    });
    // She reads the Greeting, and then falls behind.
    town.step();
    town.guests[ada].is_deaf = true;
    town.run(10);
    town.guests[SERVICE].session.send_message(ADA.into(), b"").unwrap();
    town.run(10);
    let is_outcome = |it: &Event| matches!(it, Event::Talked { .. });
    assert!(has_dialled && town.guests[ada].session.url() == Some(&old.0.to_string()));
    assert!(!events(&mut town, SERVICE).iter().any(is_outcome));
    town.guests[ada].is_deaf = false;
    town.run(50);
    assert!(events(&mut town, ada).contains(&Event::Message(Vec::new())));
}

/// Ada stands where nothing moves, on the first server.
fn town_with_an_idle_player() -> (Town, usize) {
    let mut town = Town::quiet();
    let ada = town.invite(grant_of(ADA));
    town.guests[ada].stays_on = Some(0);
    town.submit(ada, ADA, Edit::Login(pose(50, 50, 1000), Data::default()));
    town.run(500);
    (town, ada)
}

fn is_connected(town: &mut Town, guest: usize) -> bool {
    let lines = Vec::from_iter(town.guests[guest].lines.values().map(|it| (it.server, it.end)));
    lines.into_iter().any(|(server, end)| town.fronts[server].outlet_mut(end).is_some())
}

#[test]
fn an_idle_viewer_is_closed_once_it_stops_answering_though_its_socket_stays_open() {
    let (mut town, ada) = town_with_an_idle_player();
    town.farewells.clear();
    town.run(2000);
    assert!(town.farewells.is_empty());
    town.guests[ada].is_asleep = true;
    town.run(1300);
    assert!(!is_connected(&mut town, ada));
}

#[test]
fn a_frozen_viewer_that_is_sent_a_steady_stream_of_messages_is_closed_as_soon_as_any() {
    let (mut town, ada) = town_with_an_idle_player();
    town.guests[ada].is_asleep = true;
    let end = town.guests[ada].lines.values().last().unwrap().end;
    for _ in 0..260 {
        town.guests[SERVICE].session.send_message(ADA.into(), &[0; 200]).unwrap();
        town.run(5);
        // A proxy takes them all.
        town.fronts[0].outlet_mut(end).into_iter().for_each(|pipe| _ = pipe.take());
    }
    assert!(!is_connected(&mut town, ada));
}

#[test]
fn a_frozen_service_holds_up_no_drain() {
    let mut town = Town::quiet();
    let service = town.invite(Grant::new("shop", Role::Service));
    town.guests[service].stays_on = Some(0);
    town.run(100);
    town.guests[service].is_asleep = true;
    assert!(is_connected(&mut town, service));
    drain_first_server(&mut town);
    town.run(1500);
    assert!(!is_connected(&mut town, service));
}

#[test]
fn a_viewer_that_stops_answering_before_its_first_ping_is_closed_too() {
    let mut town = Town::quiet();
    let ada = town.invite(grant_of(ADA));
    town.guests[ada].stays_on = Some(0);
    town.submit(ada, ADA, Edit::Login(pose(50, 50, 1000), Data::default()));
    town.run(25);
    assert!(is_connected(&mut town, ada));
    town.guests[ada].is_asleep = true;
    town.run(1500);
    assert!(!is_connected(&mut town, ada));
}

/// Ada is sent 200 kB of messages through a proxy that takes them all, and reads so many bytes a step for so many steps.
/// Returns for how many steps she stays connected, up to 100 s.
fn steps_connected(bytes_a_step: usize, reading_steps: usize) -> usize {
    let (mut town, ada) = town_with_an_idle_player();
    town.guests[ada].is_asleep = true;
    let end = town.guests[ada].lines.values().last().unwrap().end;
    let (mut proxy, mut parts, mut credit) = (VecDeque::new(), Vec::new(), 0);
    for step in 0..5000 {
        if step < 50 {
            town.guests[SERVICE].session.send_message(ADA.into(), &[0; 4000]).unwrap();
        }
        town.step();
        let Some(pipe) = town.fronts[0].outlet_mut(end) else { return step };
        proxy.extend(pipe.take());
        credit += if step < reading_steps { bytes_a_step } else { 0 };
        while let Some(message) = proxy.pop_front_if(|it| it.len() <= credit) {
            credit -= message.len();
            let (mut notice, rest) = split_message(&message).unwrap();
            if notice.part != 0 {
                parts.extend(rest);
            }
            if notice.part() == Part::Last {
                notice = split_message(&std::mem::take(&mut parts)).unwrap().0;
            }
            if let ping @ 1.. = notice.ping {
                let pong = Request { kind: Some(Kind::Pong(Pong { ping })) };
                town.fronts[0].handle_message(town.now, end, &pong.encode_to_vec());
            }
        }
        credit *= usize::from(!proxy.is_empty());
    }
    5000
}

#[test]
fn a_viewer_that_reads_its_messages_at_12_kbit_a_second_is_not_closed() {
    assert_eq!(steps_connected(30, usize::MAX), 5000);
}

#[test]
fn a_viewer_that_has_read_many_messages_and_then_freezes_is_closed_as_soon_as_any() {
    assert!(steps_connected(1 << 20, 100) < 100 + 1550);
}

#[test]
fn a_viewer_whose_frames_wait_behind_messages_at_20_kbit_a_second_gets_them_all() {
    let (mut town, ada) = town_with_an_idle_player();
    let cart = ObjectId(900);
    town.submit(SERVICE, cart, Edit::Create(pose(52, 50, 1000), Data::default()));
    town.run(50);
    town.guests[ada].is_deaf = true;
    let (&number, line) = town.guests[ada].lines.last_key_value().unwrap();
    let (id, end) = (meridian_client::ConnectionId(number), line.end);
    let (mut proxy, mut credit) = (VecDeque::new(), 0);
    for step in 0..5000 {
        for _ in (0..25).filter(|_| [0, 10, 20, 30].contains(&step)) {
            town.guests[SERVICE].session.send_message(ADA.into(), &[0; 1000]).unwrap();
        }
        if step % 5 == 0 && step > 40 {
            town.submit(SERVICE, cart, move_to(pose(52 + step % 2, 50, 1).place));
        }
        town.step();
        let pipe = town.fronts[0].outlet_mut(end);
        proxy.extend(pipe.unwrap_or_else(|| panic!("she was closed in step {step}")).take());
        credit += 50;
        while let Some(message) = proxy.pop_front_if(|it| it.len() <= credit) {
            credit -= message.len();
            let session = &mut town.guests[ada].session;
            session
                .handle_message(town.now, id, &message, |set, it| set.apply(it, |_| {}).map(drop));
        }
        credit *= usize::from(!proxy.is_empty());
    }
    let is_message = |it: &&Event| matches!(it, Event::Message(_));
    assert_eq!(events(&mut town, ada).iter().filter(is_message).count(), 100);
}
