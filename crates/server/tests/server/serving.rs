use meridian_protocol::wire::{self, close::Reason, request::Kind};
use meridian_world::Version;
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
fn a_watch_may_list_a_hundred_thousand_objects() {
    let cluster = Cluster::start(1, |_| {});
    let mut client = cluster.connect();
    client.greet(hello(0));
    let held: Vec<u64> = (0..100_000).map(|i| (1 << 52) + i).collect();
    let watch = wire::Watch { held_ids: held.clone(), held_versions: held, ..Default::default() };
    client.say(Kind::Watch(watch));
    assert_eq!(client.write(create(1, 0)), Ok(Version(1)));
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
