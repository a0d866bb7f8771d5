//! What a client may send before it has been welcomed.

use std::io::Write;

use meridian_protocol::wire::{self, close::Reason, request::Kind};
use tungstenite::Message;

use crate::kit::*;

#[test]
fn a_long_message_is_neither_decoded_nor_waited_for_whatever_came_before_it() {
    let cluster = Cluster::start(1, |_| {});
    let header_of_a_megabyte = [0x82, 0xff, 0, 0, 0, 0, 0, 0x10, 0, 0, 1, 2, 3, 4];
    for (asks, is_whole) in [(false, false), (false, true), (true, true), (true, false)] {
        let mut stranger = cluster.connect();
        if asks {
            stranger.socket.write(message(Kind::AskAfter(wire::AskAfter { server: 0 }))).unwrap();
        }
        if is_whole {
            stranger.socket.send(Message::binary(vec![0; 17 << 10])).unwrap();
        } else {
            stranger.socket.flush().unwrap();
            stranger.socket.get_mut().write_all(&header_of_a_megabyte).unwrap();
        }
        stranger.check_closed(Reason::OverLimit, "16384 bytes");
    }
}

#[test]
fn a_long_message_may_follow_a_hello_at_once() {
    let cluster = Cluster::start(1, |_| {});
    let mut client = cluster.connect();
    client.say_hello(hello(0));
    client.submit((1..2000).map(|id| create(id, 10)));
    client.expect(|notice| notice.welcome);
    assert!(client.write(create(2000, 10)).is_ok());
}
