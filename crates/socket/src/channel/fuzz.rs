//! Anybody can make a handshake, and so seal whatever records it likes.

use std::sync::{Arc, LazyLock};

use meridian_fuzz::{Fuzzer, Grammar, fuzz, fuzz_decoder};
use rustls::{
    ALL_VERSIONS, ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};

use super::*;
use crate::Authority;

/// A server, and a client for each version of TLS.
static ENDS: LazyLock<(ServerTls, Vec<ClientTls>)> = LazyLock::new(|| {
    let authority = Authority::derive(&[1; 32], "tests").unwrap();
    let (server, mut roots) = (authority.server("host").unwrap(), RootCertStore::empty());
    roots.add(CertificateDer::from_pem_slice(authority.to_pem().as_bytes()).unwrap()).unwrap();
    let clients = Vec::from_iter(ALL_VERSIONS.iter().map(|&version| {
        let client = ClientConfig::builder_with_provider(server.config().crypto_provider().clone());
        let client = client.with_protocol_versions(&[version]).unwrap();
        let mut client = client.with_root_certificates(roots.clone()).with_no_client_auth();
        client.enable_secret_extraction = true;
        ClientTls(Arc::new(client))
    }));
    (server, clients)
});

/// A client, and its hello.
fn dial(tls: &ClientTls) -> (TlsChannel, Vec<u8>) {
    let (mut client, mut hello) = (TlsChannel::connect(tls, "host").unwrap(), Vec::new());
    client.begin(|it| hello.extend(it)).unwrap();
    (client, hello)
}

/// Returns the data, and the records that `end` answers with.
fn receive(end: &mut TlsChannel, records: &[u8], read_bytes: usize) -> Result<[Vec<u8>; 2], Error> {
    let [mut data, mut reply] = [Vec::new(), Vec::new()];
    for read in records.chunks(read_bytes) {
        let mut bytes = [&vec![0; end.head_room()], read].concat();
        let count = end.open(&mut bytes, |it| reply.extend(it))?;
        data.extend(&bytes[..count]);
    }
    Ok([data, reply])
}

/// Both ends after a handshake, in either order.
fn connect(fuzzer: &mut Fuzzer) -> (Traffic, TlsChannel) {
    let (client, mut flight) = dial(fuzzer.pick(&ENDS.1));
    let mut ends = [TlsChannel::accept(&ENDS.0).unwrap(), client];
    for turn in 0..4 {
        [_, flight] = receive(&mut ends[turn % 2], &flight, usize::MAX).unwrap();
    }
    ends.rotate_left(fuzzer.below(2));
    let [TlsChannel { stage: Stage::Traffic(sender), .. }, receiver] = ends else {
        panic!("a handshake takes four flights at most");
    };
    (sender, receiver)
}

#[test]
fn tls_hellos() {
    let valid = Vec::from_iter(ENDS.1.iter().map(|it| dial(it).1));
    fuzz_decoder("TLS hellos", Grammar::Bytes, &valid, |input| {
        let mut server = TlsChannel::accept(&ENDS.0).unwrap();
        receive(&mut server, input, 100).is_ok() && !server.awaits_hello()
    });
}

/// An input is a record's kind and then its content. Now and then it is also damaged once it is sealed.
#[test]
fn tls_records() {
    const DATA: u8 = 23;
    let others: [&[u8]; 8] = [
        b"\x16\x18\0\0\x01\x01",
        b"\x16\x18\0",
        b"\x16\0\x01\0",
        b"\x16\x04\0\0\x02ab\x04\0\0\x03c",
        b"\x15\x01\x5a",
        b"\x15\x01\0",
        b"\x14\x01",
        b"\0padded\x17\0\0",
    ];
    fuzz("TLS records", |fuzzer| {
        let (mut sender, mut receiver) = connect(fuzzer);
        while !matches!(receiver.stage, Stage::Over) && !receiver.has_heard_goodbye() {
            let other = *fuzzer.pick(&others);
            let input = match fuzzer.below(16) {
                0 => other.to_vec(),
                1 => fuzzer.mutate(Grammar::Bytes, other),
                _ => [vec![DATA], fuzzer.mutate(Grammar::Bytes, b"a move\0\0")].concat(),
            };
            let Some((&kind, content)) = input.split_first() else { continue };
            let (content, mut sealed) = (&content[..content.len().min(16_384)], Vec::new());
            sender.seal_any(kind, content, &mut sealed);
            let record = match fuzzer.below(16) {
                0 => fuzzer.mutate(Grammar::Bytes, &sealed),
                _ => sealed.clone(),
            };
            let read_bytes = 1 + fuzzer.below(60);
            fuzzer.feed(&input, |_| {
                let Ok([data, _]) = receive(&mut receiver, &record, read_bytes) else {
                    return false;
                };
                match kind {
                    _ if !record.starts_with(&sealed) => assert_eq!(data, b""),
                    DATA => assert_eq!(data, content),
                    // To TLS 1.3 that is padding, so the kind is in the content.
                    0 => assert!(content.starts_with(&data)),
                    _ => assert_eq!(data, b""),
                }
                true
            });
            if record != sealed {
                break;
            }
        }
    });
}
