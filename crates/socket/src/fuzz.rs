use meridian_fuzz::{Grammar, fuzz_decoder};

use crate::{
    framing::Decoder,
    upgrade::{answer_request, check_response},
};

const LIMIT_BYTES: usize = 1000;

/// The first byte says which end reads the rest, and how much at a time.
fn messages(input: &[u8], read_bytes: impl Fn(u8) -> usize) -> Option<Vec<Vec<u8>>> {
    let (&first, rest) = input.split_first()?;
    let (mut decoder, mut all) = (Decoder::new(first % 2 == 1, LIMIT_BYTES), Vec::new());
    for read in rest.to_vec().chunks_mut(read_bytes(first)) {
        let mut messages = Vec::new();
        decoder.decode(read, &mut messages).ok()?;
        all.extend(messages.iter().map(|message| message.within(read).to_vec()));
    }
    Some(all)
}

#[test]
fn websocket_framing() {
    let valid: [&[u8]; 3] = [
        b"\x07\x82\x83mask123\x02\x81mask1\x89\x82maskhi\x80\x82mask23",
        b"\x04\x82\x03123\x02\x011\x8a\x00\x80\x7e\x00\x0223",
        b"\x21\x82\xff\0\0\0\0\0\0\0\x02mask12",
    ];
    fuzz_decoder("WebSocket framing", Grammar::Bytes, &valid, |input| {
        let at_once = messages(input, |_| usize::MAX);
        assert_eq!(at_once, messages(input, |first| usize::from(first) + 1));
        assert!(at_once.iter().flatten().all(|message| message.len() <= LIMIT_BYTES));
        at_once.is_some_and(|messages| !messages.is_empty())
    });
}

#[test]
fn websocket_upgrades() {
    let valid = [
        "GET /a?b HTTP/1.1\r\nHost: a\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n",
        "HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: key\r\n\r\nrest",
    ];
    let private_names = Some(["a".to_owned()].into());
    let origins = crate::Origins::Local { other_pages: [].into(), private_names };
    fuzz_decoder("WebSocket upgrades", Grammar::Text, &valid, |input| {
        let request = answer_request(input, &origins).ok().flatten().map(|(length, _)| length);
        let head_bytes = request.or(check_response(input, "key").ok().flatten());
        head_bytes.inspect(|length| assert!(*length <= input.len())).is_some()
    });
}
