//! Each end against rustls's buffered connection, with every cipher suite.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
};

use rustls::{
    AlertDescription, CipherSuiteCommon, ClientConfig, Connection, RootCertStore, ServerConfig,
    SupportedCipherSuite, Tls12CipherSuite, Tls13CipherSuite,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, pem::PemObject},
};

use super::*;
use crate::{Authority, Buffer, Ended, Stream};

struct Pair {
    ours: TlsChannel,
    theirs: Connection,
    is_tls13: bool,
    /// What ours has sent, and theirs has yet to read.
    sent: Vec<u8>,
}

impl Pair {
    fn new(suite: SupportedCipherSuite, is_ours_the_server: bool) -> Self {
        let authority = Authority::derive(&[1; 32], "tests").unwrap();
        let usual = authority.server("host").unwrap().config();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.to_pem().as_bytes()).unwrap()).unwrap();
        let provider = CryptoProvider::clone(usual.crypto_provider());
        let provider = Arc::new(CryptoProvider { cipher_suites: vec![suite], ..provider });
        let server = ServerConfig::builder_with_provider(provider.clone());
        let server = server.with_protocol_versions(&[suite.version()]).unwrap();
        let mut server =
            server.with_no_client_auth().with_cert_resolver(usual.cert_resolver.clone());
        let client = ClientConfig::builder_with_provider(provider);
        let client = client.with_protocol_versions(&[suite.version()]).unwrap();
        let client = client.with_root_certificates(roots).with_no_client_auth();
        // So that the handshake's messages and the tickets span records.
        (server.send_tls13_tickets, server.max_fragment_size) = (2, Some(64));
        let (server, client) =
            (ServerTls(Arc::new(Arc::new(server).into())), ClientTls(client.into()));
        let (ours, mut theirs): (_, Connection) = match is_ours_the_server {
            true => (TlsChannel::accept(&server), client.connect("host").unwrap().into()),
            false => (TlsChannel::connect(&client, "host"), server.accept().unwrap().into()),
        };
        theirs.set_buffer_limit(None);
        let is_tls13 = suite.tls13().is_some();
        let mut pair = Self { ours: ours.unwrap(), theirs, is_tls13, sent: Vec::new() };
        pair.ours.begin(|it| pair.sent.extend(it)).unwrap();
        pair.send(b"early").unwrap();
        let mut early = Vec::new();
        for _ in 0..4 {
            let records = pair.their_records(b"");
            pair.receive(&records, 7).unwrap();
            early.extend(pair.they_read().unwrap());
        }
        assert_eq!(early, b"early");
        pair
    }

    fn all() -> impl Iterator<Item = Self> {
        Self::all_with(|suite| suite)
    }

    fn all_with(
        alter: fn(SupportedCipherSuite) -> SupportedCipherSuite,
    ) -> impl Iterator<Item = Self> {
        let tls = Authority::derive(&[1; 32], "tests").unwrap().server("host").unwrap();
        let mut suites = tls.config().crypto_provider().cipher_suites.clone();
        suites.retain(|it| it.usable_for_signature_algorithm(rustls::SignatureAlgorithm::ECDSA));
        assert_eq!(suites.len(), 6);
        suites
            .into_iter()
            .map(alter)
            .flat_map(|suite| [true, false].map(|end| Self::new(suite, end)))
    }

    fn send(&mut self, data: &[u8]) -> Result<(), Error> {
        let (first, second) = data.split_at(data.len() / 3);
        self.ours.seal(&[first, &[], second].map(IoSlice::new), |it| self.sent.extend(it))
    }

    fn they_read(&mut self) -> Result<Vec<u8>, Error> {
        let (sent, mut data) = (mem::take(&mut self.sent), Vec::new());
        let mut rest = &sent[..];
        while !rest.is_empty() && self.theirs.read_tls(&mut rest).unwrap() > 0 {
            self.theirs.process_new_packets()?;
            _ = self.theirs.reader().read_to_end(&mut data);
        }
        Ok(data)
    }

    fn their_records(&mut self, data: &[u8]) -> Vec<u8> {
        self.theirs.writer().write_all(data).unwrap();
        let mut records = Vec::new();
        while self.theirs.wants_write() {
            self.theirs.write_tls(&mut records).unwrap();
        }
        records
    }

    fn receive(&mut self, records: &[u8], read_bytes: usize) -> Result<Vec<u8>, Error> {
        let mut data = Vec::new();
        for read in records.chunks(read_bytes) {
            self.ours.open(&mut read.to_vec(), |it| data.extend(it), |it| self.sent.extend(it))?;
            // It may have half of a ticket by now.
            self.send(b"")?;
        }
        Ok(data)
    }

    fn check_both_ways(&mut self, data: &[u8], read_bytes: usize) {
        let records = self.their_records(data);
        assert!(self.receive(&records, read_bytes).unwrap() == data);
        self.send(data).unwrap();
        assert!(self.they_read().unwrap() == data);
    }
}

#[test]
fn data_of_any_length_crosses_however_the_reads_cut_it() {
    for mut pair in Pair::all() {
        for (length, read_bytes) in
            [(0, 1), (1, 1), (900, 3), (16_384, 1000), (16_385, 1 << 20), (300_000, 50_000)]
        {
            pair.check_both_ways(&Vec::from_iter((0..length).map(|i| (i % 251) as u8)), read_bytes);
        }
        pair.check_both_ways(&[0; 40], 1000);
    }
}

fn with_keys_for_100_records(suite: SupportedCipherSuite) -> SupportedCipherSuite {
    let worn = |it: &CipherSuiteCommon| CipherSuiteCommon { confidentiality_limit: 100, ..*it };
    match suite {
        SupportedCipherSuite::Tls12(it) => {
            let suite = Tls12CipherSuite { common: worn(&it.common), ..*it };
            SupportedCipherSuite::Tls12(Box::leak(suite.into()))
        }
        SupportedCipherSuite::Tls13(it) => {
            let suite = Tls13CipherSuite { common: worn(&it.common), ..*it };
            SupportedCipherSuite::Tls13(Box::leak(suite.into()))
        }
    }
}

#[test]
fn a_worn_key_is_replaced_or_else_used_no_more() {
    for mut pair in Pair::all_with(with_keys_for_100_records) {
        let sent = (0..350).take_while(|_| pair.send(b"x").is_ok()).count();
        let data_bytes = sent * (HEADER_BYTES + 18);
        if pair.is_tls13 {
            assert_eq!((sent, pair.sent.len() - data_bytes), (350, 3 * (HEADER_BYTES + 22)));
        } else {
            assert!(sent < 100);
            _ = pair.send(b"never sent");
        }
        assert_eq!(pair.they_read().unwrap().len(), sent);
    }
}

#[test]
fn a_request_for_new_keys_is_answered_before_the_next_data() {
    for mut pair in Pair::all().filter(|it| it.is_tls13) {
        pair.theirs.refresh_traffic_keys().unwrap();
        let records = pair.their_records(b"under a new key");
        assert_eq!(pair.receive(&records, 1000).unwrap(), b"under a new key");
        pair.send(b"x").unwrap();
        assert_eq!(pair.sent.len(), 2 * HEADER_BYTES + 22 + 18);
        assert_eq!(pair.they_read().unwrap(), b"x");
    }
}

#[test]
fn a_record_with_any_byte_changed_gives_no_data_and_nor_does_what_follows() {
    for at in 0..HEADER_BYTES + 20 {
        for mut pair in Pair::all() {
            let mut records = [pair.their_records(b"move"), pair.their_records(b"next")];
            records[0][at] ^= 1;
            for record in records {
                assert_eq!(pair.receive(&record, 1000).unwrap_or_default(), b"", "byte {at}");
            }
        }
    }
}

#[test]
fn a_record_that_is_repeated_or_too_short_ends_the_connection_with_an_alert() {
    for is_repeated in [true, false] {
        for mut pair in Pair::all() {
            let record = pair.their_records(b"move");
            pair.receive(&record, 1000).unwrap();
            let bad = if is_repeated { &record[..] } else { &[23, 3, 3, 0, 1, 0] };
            assert_eq!(pair.receive(bad, 1000), Err(Error::DecryptError));
            assert_eq!(pair.they_read(), Err(Error::AlertReceived(AlertDescription::BadRecordMac)));
        }
    }
}

#[test]
fn what_came_before_a_goodbye_is_read_at_both_ends() {
    for mut pair in Pair::all() {
        pair.theirs.writer().write_all(b"last").unwrap();
        pair.theirs.send_close_notify();
        let records = pair.their_records(b"");
        assert_eq!(pair.receive(&records, 1000).unwrap(), b"last");
        pair.send(b"last").unwrap();
        pair.ours.end(|it| pair.sent.extend(it));
        pair.send(b"too late").unwrap();
        assert_eq!(pair.they_read().unwrap(), b"last");
        assert!(pair.theirs.process_new_packets().unwrap().peer_has_closed());
    }
}

#[test]
fn short_records_are_counted_however_the_reads_cut_them() {
    let mut pair = Pair::all().next().unwrap();
    for read_bytes in [1, 3, 7, 1000, 1 << 20] {
        pair.ours.take_short_records();
        let records = [1, 1400, 17, 16_000, 982].map(|bytes| pair.their_records(&vec![0; bytes]));
        pair.receive(&records.concat(), read_bytes).unwrap();
        assert_eq!(pair.ours.take_short_records(), 3);
    }
}

/// A client may wait for the answer to its goodbye before it closes TCP (RFC 5246 §7.2.1).
#[test]
fn a_goodbye_ends_a_stream_whose_tcp_stays_open() {
    for mut pair in Pair::all() {
        pair.theirs.writer().write_all(b"last").unwrap();
        pair.theirs.send_close_notify();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        theirs.write_all(&pair.their_records(b"")).unwrap();
        let (ours, _) = listener.accept().unwrap();
        ours.peek(&mut [0]).unwrap();
        ours.set_nonblocking(true).unwrap();
        let mut stream = Stream::new(mio::net::TcpStream::from_std(ours), Some(pair.ours)).unwrap();
        let mut buffer = Buffer::default();
        assert_eq!(stream.read(&mut buffer).unwrap(), b"last");
        assert!(stream.is_readable());
        assert!(matches!(stream.read(&mut buffer), Err(Ended::Closed)));
    }
}

#[test]
fn data_is_sealed_whole_in_the_fewest_records_and_never_from_where_its_copy_would_be_slow() {
    let buffer = Vec::from_iter((0..50_000).map(|i| (i % 251) as u8));
    for (start, length) in (0..LONG_ALIGNMENT).flat_map(|it| [(it, 5000), (it, 40_000)]) {
        let (data, mut records) = (&buffer[start..][..length], Vec::new());
        let seal = |record: &[u8]| {
            let is_in_place = buffer.as_ptr_range().contains(&record.as_ptr());
            assert!(!is_in_place || !record.as_ptr().addr().is_multiple_of(LONG_ALIGNMENT));
            records.push(record.to_vec());
            Ok(())
        };
        in_records(&[IoSlice::new(data)], seal).unwrap();
        assert!(records.concat() == data && records.len() == length.div_ceil(RECORD_BYTES));
    }
}

#[test]
fn aes_128_is_the_first_choice_of_cipher() {
    let tls = Authority::derive(&[1; 32], "tests").unwrap().server("host").unwrap();
    let first = tls.config().crypto_provider().cipher_suites[0].suite();
    assert_eq!(first, rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
}
