//! Anybody can make a handshake, and then send whatever it likes.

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
        ClientTls(Arc::new(client.with_root_certificates(roots.clone()).with_no_client_auth()))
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
        end.open(&mut read.to_vec(), |it| data.extend(it), |it| reply.extend(it))?;
    }
    Ok([data, reply])
}

/// Both ends after a handshake, in either order.
fn connect(fuzzer: &mut Fuzzer) -> [TlsChannel; 2] {
    let (client, mut flight) = dial(fuzzer.pick(&ENDS.1));
    let mut ends = [TlsChannel::accept(&ENDS.0).unwrap(), client];
    for turn in 0..4 {
        [_, flight] = receive(&mut ends[turn % 2], &flight, usize::MAX).unwrap();
    }
    ends.rotate_left(fuzzer.below(2));
    assert!(ends.iter().all(|it| matches!(it.stage, Stage::Traffic)), "four flights are enough");
    ends
}

#[test]
fn tls_hellos() {
    let valid = Vec::from_iter(ENDS.1.iter().map(|it| dial(it).1));
    fuzz_decoder("TLS hellos", Grammar::Bytes, &valid, |input| {
        let mut server = TlsChannel::accept(&ENDS.0).unwrap();
        receive(&mut server, input, 100).is_ok() && !server.awaits_hello()
    });
}

/// An input is a record's data. Now and then it is damaged once it is sealed.
#[test]
fn tls_records() {
    fuzz("TLS records", |fuzzer| {
        let [mut sender, mut receiver] = connect(fuzzer);
        let mut is_intact = true;
        while is_intact {
            let (mut input, mut sealed) =
                (fuzzer.mutate(Grammar::Bytes, b"a move\0\0"), Vec::new());
            input.truncate(RECORD_BYTES);
            sender.seal(&[IoSlice::new(&input)], |it| sealed.extend(it)).unwrap();
            let record = match fuzzer.below(8) {
                0 => fuzzer.mutate(Grammar::Bytes, &sealed),
                _ => sealed.clone(),
            };
            let read_bytes = 1 + fuzzer.below(60);
            is_intact = record == sealed;
            fuzzer.feed(&input, |_| {
                let received = receive(&mut receiver, &record, read_bytes);
                receiver.seal(&[IoSlice::new(b"an answer")], |_| {}).unwrap();
                match &received {
                    Err(_) => assert!(!is_intact && matches!(receiver.stage, Stage::Over)),
                    Ok([data, _]) if record.starts_with(&sealed) => assert_eq!(*data, input),
                    Ok([data, _]) => assert_eq!(data, b""),
                }
                received.is_ok()
            });
        }
    });
}
