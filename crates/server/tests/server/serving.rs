use std::{io::Write, thread};

use meridian_protocol::wire::{self, close::Reason, request::Kind};
use meridian_world::{Version, timing};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tungstenite::Message;

use crate::kit::*;

#[test]
fn a_change_is_saved_on_three_servers_and_shown_to_a_viewer() {
    let cluster = Cluster::start(3, |_| {});
    let (mut writer, mut viewer) = (cluster.join(hello(0)), cluster.join(hello(1)));
    assert_eq!(viewer.write(login(1, 0)), Ok(Version(1)));
    assert_eq!(writer.write(create(2, 10)), Ok(Version(1)));
    viewer.see(&[1, 2]);
    assert_eq!(writer.write(go(2, 60)), Ok(Version(2)));
    viewer.see(&[1]);
}

#[test]
fn a_viewer_on_another_server_is_relayed_and_then_moves_its_connection_with_no_gap() {
    let cluster = Cluster::start(3, |_| {});
    let (mut writer, mut old) = (cluster.join(hello(0)), cluster.join_at(1, hello(1)));
    old.write(login(1, 0)).unwrap();
    writer.write(create(2, 10)).unwrap();
    old.see(&[1, 2]);
    let transfer = old.expect(|notice| notice.redirect).transfer;
    let mut new = cluster.connect();
    new.greet(wire::Hello { ticket: old.ticket.clone(), transfer, ..hello(1) });
    old.expect(|notice| notice.moved.then_some(()));

    new.set = old.set;
    writer.write(go(2, 60)).unwrap();
    assert!(!new.expect(|notice| (!notice.floor.is_empty()).then_some(notice.renumber)));
    new.see(&[1]);
}

/// A viewer that holds `count` objects changes connection. Returns the new one, and its Hello and Watch.
fn reconnecting(cluster: &Cluster, count: u64) -> (Client, [Message; 2]) {
    let ids = Vec::from_iter((0..count).map(|i| (1 << 52) + i));
    let (mut writer, mut old) = (cluster.join(hello(0)), cluster.join(hello(1)));
    for ids in ids.chunks(10_000) {
        let mut writer = cluster.join(hello(0));
        writer.submit(ids.iter().map(|&id| create(id, 1)));
        let mut answered = 0;
        while answered < ids.len() {
            answered += writer.expect(|notice| Some(notice.answered.len()));
        }
    }
    old.write(login(1, 0)).unwrap();
    old.see(&[&ids[..], &[1]].concat());
    writer.write(create(2, 1)).unwrap();

    let hello = Kind::Hello(wire::Hello { ticket: old.ticket.clone(), ..hello(1) });
    let (mut new, watch) = (cluster.connect(), Kind::Watch(old.watch()));
    new.set = old.set;
    (new, [hello, watch].map(message))
}

#[test]
fn a_watch_may_list_a_hundred_thousand_objects() {
    let cluster = Cluster::start(1, |_| {});
    let (mut client, messages) = reconnecting(&cluster, 100_000);
    messages.into_iter().for_each(|message| client.socket.send(message).unwrap());
    client.expect(|notice| notice.renumber.then_some(()));
    assert_eq!(client.set.len(), 100_002);
}

#[test]
fn a_services_watch_may_be_longer_than_any_other_message() {
    let cluster = Cluster::start(1, |_| {});
    let (mut client, [hello, watch]) = reconnecting(&cluster, 100);
    // Field 1000, which is unknown, with 8 MiB. So much would list half a million attached objects.
    let padding = [&[0xc2, 0x3e, 0x80, 0x80, 0x80, 0x04][..], &vec![0; 8 << 20]].concat();
    let watch = Message::binary([&watch.into_data(), &padding[..]].concat());
    [hello, watch.clone()].into_iter().for_each(|message| client.socket.send(message).unwrap());
    client.expect(|notice| notice.renumber.then_some(()));
    assert_eq!(client.set.len(), 102);
    client.socket.send(watch).unwrap();
    client.check_closed(Reason::OverLimit, "4194304 bytes");
}

/// The socket must tell the session of each part, or that gives up after [`timing::WATCH_TIME`].
#[test]
fn a_watch_may_trickle_in_for_longer_than_a_silent_client_is_given() {
    let cluster = Cluster::start(1, |_| {});
    let (mut client, [hello, watch]) = reconnecting(&cluster, 100);
    client.socket.send(hello).unwrap();
    let watch = watch.into_data();
    // A binary frame with a length of 16 bits, and a mask that alters nothing.
    let header = [[0x82, 0xfe], (watch.len() as u16).to_be_bytes(), [0; 2], [0; 2]];
    let bytes = [header.as_flattened(), &watch].concat();
    let gap = timing::WATCH_TIME.mul_f64(1.2) / bytes.len() as u32;
    for byte in bytes {
        thread::sleep(gap);
        client.socket.get_mut().write_all(&[byte]).unwrap();
    }
    client.expect(|notice| notice.renumber.then_some(()));
    assert_eq!(client.set.len(), 102);
}

#[test]
fn a_long_watch_may_come_in_the_same_write_as_the_hello_but_not_before_it() {
    let cluster = Cluster::start(1, |_| {});
    let (mut client, [hello, watch]) = reconnecting(&cluster, 2500);
    assert!((17 << 10..32 << 10).contains(&watch.len()), "it must fit one segment on loopback");
    client.socket.write(hello).unwrap();
    client.socket.send(watch.clone()).unwrap();
    client.expect(|notice| notice.renumber.then_some(()));
    assert_eq!(client.set.len(), 2502);

    let mut stranger = cluster.connect();
    stranger.socket.send(watch).unwrap();
    stranger.check_closed(Reason::OverLimit, "16384 bytes");
}

#[test]
fn bad_input_ends_its_own_connection_with_the_reason_and_no_other() {
    let cluster = Cluster::start(1, |_| {});
    let mut bystander = cluster.join(hello(0));
    let (fresh, joined) = (|| cluster.connect(), || cluster.join(hello(0)));
    for (mut client, message, reason, words) in [
        (fresh(), Message::text("hello"), Reason::Malformed, "binary"),
        (joined(), Message::text("hello"), Reason::Malformed, "binary"),
        (fresh(), Message::binary(vec![0xff; 9]), Reason::Malformed, "malformed"),
        (fresh(), Message::binary(vec![0; 17 << 10]), Reason::OverLimit, "16384 bytes"),
        (joined(), Message::binary(vec![0; 5 << 20]), Reason::OverLimit, "4194304 bytes"),
    ] {
        client.socket.send(message).unwrap();
        client.check_closed(reason, words);
    }
    assert_eq!(bystander.write(create(1, 0)), Ok(Version(1)));
}

#[test]
fn a_client_that_never_says_hello_is_sent_away() {
    Cluster::start(1, |_| {}).connect().check_closed(Reason::TooSlow, "no Hello");
}

#[test]
fn a_player_gets_in_though_silent_clients_have_filled_the_doorway() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = Cluster::start(1, |_| {});
    let mut early = cluster.join(hello(0));
    let mut silent = Vec::from_iter((0..4096).map(|_| cluster.connect()));
    assert_eq!(cluster.join(hello(0)).write(create(1, 0)), Ok(Version(1)));
    assert_eq!(early.write(create(2, 0)), Ok(Version(1)));
    silent.swap_remove(0).check_closed(Reason::TooSlow, "no Hello");
}
