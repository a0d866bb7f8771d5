//! A bot's records against rustls's buffered server.

use std::io::{Read, Write};

use meridian_socket::Authority;
use rustls::{ClientConfig, RootCertStore, ServerConnection, crypto::CryptoProvider};

use super::*;

struct Pair {
    bot: Records,
    server: ServerConnection,
    /// What the bot has sent, and the server has yet to read.
    sent: Vec<u8>,
}

fn authority() -> Authority {
    Authority::derive(&[1; 32], "tests").unwrap()
}

impl Pair {
    fn new() -> Self {
        let pair = Self::with(&Records::trusting(&authority().to_pem()).unwrap());
        assert!(matches!(pair.bot, Records::Own(_)));
        pair
    }

    fn with(tls: &ClientTls) -> Self {
        let mut server = authority().server("host").unwrap().accept().unwrap();
        server.set_buffer_limit(None);
        let bot = TlsChannel::connect(tls, "host").unwrap().into();
        let mut pair = Self { bot, server, sent: Vec::new() };
        pair.bot.begin(|it| pair.sent.extend(it)).unwrap();
        pair.send(b"early");
        let mut early = Vec::new();
        for _ in 0..3 {
            early.extend(pair.server_reads().0);
            let records = pair.server_seals(b"");
            pair.receive(&records, 7).unwrap();
        }
        assert_eq!(early, b"early");
        pair
    }

    fn send(&mut self, data: &[u8]) {
        let (first, second) = data.split_at(data.len() / 3);
        self.bot.seal(&[first, second].map(IoSlice::new), |it| self.sent.extend(it)).unwrap();
    }

    /// The data, and whether a goodbye followed it.
    fn server_reads(&mut self) -> (Vec<u8>, bool) {
        let (sent, mut data, mut has_ended) = (mem::take(&mut self.sent), Vec::new(), false);
        let mut rest = &sent[..];
        while !rest.is_empty() && self.server.read_tls(&mut rest).unwrap() > 0 {
            has_ended = self.server.process_new_packets().unwrap().peer_has_closed();
            _ = self.server.reader().read_to_end(&mut data);
        }
        (data, has_ended)
    }

    fn server_seals(&mut self, data: &[u8]) -> Vec<u8> {
        self.server.writer().write_all(data).unwrap();
        let mut records = Vec::new();
        while self.server.wants_write() {
            self.server.write_tls(&mut records).unwrap();
        }
        records
    }

    fn receive(&mut self, records: &[u8], read_bytes: usize) -> Result<Vec<u8>, Error> {
        let mut data = Vec::new();
        for read in records.chunks(read_bytes) {
            self.bot.open(&mut read.to_vec(), |it| data.extend(it), |it| self.sent.extend(it))?;
        }
        Ok(data)
    }

    fn check_both_ways(&mut self) {
        for length in [1, 70, 5000, MAX_DATA_BYTES, MAX_DATA_BYTES + 1, 100_000] {
            // It ends in zeros, which are not padding.
            let data = Vec::from_iter((0..length).rev().map(|it| (it / 2 % 251) as u8));
            for read_bytes in [3, 1400, usize::MAX] {
                let records = self.server_seals(&data);
                assert!(self.receive(&records, read_bytes).unwrap() == data);
            }
            self.send(&data);
            assert!(self.server_reads() == (data, false));
        }
    }
}

#[test]
fn data_of_any_length_passes_both_ways_however_the_reads_divide_it() {
    Pair::new().check_both_ways();
}

#[test]
fn any_other_cipher_stays_with_rustls() {
    use rustls::pki_types::{CertificateDer, pem::PemObject};
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority().to_pem().as_bytes()).unwrap()).unwrap();
    let usual = Records::trusting(&authority().to_pem()).unwrap();
    let mut provider = CryptoProvider::clone(usual.0.crypto_provider());
    provider.cipher_suites.retain(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let config = ClientConfig::builder_with_provider(provider.into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let mut pair = Pair::with(&ClientTls(config.into()));
    pair.check_both_ways();
    assert!(matches!(pair.bot, Records::Rustls(_)));
}

#[test]
fn no_altered_or_repeated_record_is_delivered() {
    for at in 0..HEADER_BYTES + b"frame".len() + 1 + TAG_BYTES {
        let mut pair = Pair::new();
        let mut records = pair.server_seals(b"frame");
        records[at] ^= 1;
        records.extend(pair.server_seals(&[7; 300]));
        assert_eq!(pair.receive(&records, usize::MAX), Err(Error::DecryptError));
    }
    let mut pair = Pair::new();
    let record = pair.server_seals(b"frame");
    assert_eq!(pair.receive(&record, usize::MAX).unwrap(), b"frame");
    assert_eq!(pair.receive(&record, usize::MAX), Err(Error::DecryptError));
    let oversized = [DATA, 3, 3, 0xFF, 0xFF];
    assert_eq!(Pair::new().receive(&oversized, usize::MAX), Err(Error::PeerSentOversizedRecord));
}

#[test]
fn each_end_hears_the_others_goodbye() {
    let mut pair = Pair::new();
    let mut records = pair.server_seals(b"last");
    pair.server.send_close_notify();
    records.extend(pair.server_seals(b""));
    assert_eq!(pair.receive(&records, usize::MAX).unwrap(), b"last");
    assert!(pair.bot.has_heard_goodbye());
    pair.bot.end(|it| pair.sent.extend(it));
    assert_eq!(pair.server_reads(), (Vec::new(), true));
}

#[test]
fn a_ticket_is_ignored_and_a_new_key_ends_the_connection() {
    let key = || {
        let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
        Key { cipher, iv: [2; 12].into(), sequence: 0 }
    };
    let (sealing, opening, mut ticket) = (key(), key(), SmallVec::new());
    let mut traffic = Traffic { sealing, opening, unread: Vec::new(), has_heard_goodbye: false };
    traffic.sealing.seal(HANDSHAKE, &[TICKET, 0, 0, 1, 7], &mut ticket).unwrap();
    assert_eq!(traffic.open(&mut ticket, |_| panic!("it is no data")), Ok(()));

    let mut pair = Pair::new();
    pair.server.refresh_traffic_keys().unwrap();
    let records = pair.server_seals(b"frame");
    assert!(matches!(pair.receive(&records, usize::MAX), Err(Error::General(_))));
}
