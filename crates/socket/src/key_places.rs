//! Where rustls keeps a connection's keys, so that they can be fetched into the cache ahead of a record.
//!
//! A client is served ten times a second, and its keys are cold each time. rustls boxes them and doesn't say
//! where, so the cipher that clients pick notes that as it makes them. The addresses are only ever hints.

use std::{cell::Cell, ptr, sync::LazyLock};

use meridian_index::prefetch_at;
use rustls::{
    CipherSuiteCommon, ConnectionTrafficSecrets, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        cipher::{
            AeadKey, Iv, MessageDecrypter, MessageEncrypter, Tls13AeadAlgorithm,
            UnsupportedOperationError,
        },
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
    },
};

const LINE_BYTES: usize = 64;

thread_local! {
    /// The keys that this thread has made since they were last taken.
    static MADE: Cell<KeyPlaces> = Cell::default();
}

/// The places of one connection's two keys.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyPlaces {
    pub sealing: KeyPlace,
    pub opening: KeyPlace,
}

/// It is empty until the key has been made, and for any other cipher.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyPlace {
    address: usize,
    size_bytes: usize,
}

impl KeyPlaces {
    /// Takes the places of any keys that rustls makes during the `work`.
    pub fn watch<T>(&mut self, work: impl FnOnce() -> T) -> T {
        MADE.set(*self);
        let result = work();
        *self = MADE.get();
        result
    }
}

impl KeyPlace {
    fn of<T: ?Sized>(key: &T) -> Self {
        Self { address: ptr::from_ref(key).addr(), size_bytes: size_of_val(key) }
    }

    pub fn prefetch(self) {
        let first_line = self.address - self.address % LINE_BYTES;
        for line in (first_line..self.address + self.size_bytes).step_by(LINE_BYTES) {
            prefetch_at(ptr::without_provenance(line), 1);
        }
    }
}

/// rustls's own suite of TLS 1.3 with AES-128, whose keys' places are noted.
pub(crate) fn noting_suite() -> SupportedCipherSuite {
    static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
        let common = CipherSuiteCommon { ..usual_suite().common };
        Tls13CipherSuite { common, aead_alg: &Noting, ..*usual_suite() }
    });
    SupportedCipherSuite::Tls13(&SUITE)
}

fn usual_suite() -> &'static Tls13CipherSuite {
    TLS13_AES_128_GCM_SHA256.tls13().expect("it is of TLS 1.3")
}

struct Noting;

impl Tls13AeadAlgorithm for Noting {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let made = usual_suite().aead_alg.encrypter(key, iv);
        MADE.set(KeyPlaces { sealing: KeyPlace::of(&*made), ..MADE.get() });
        made
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        let made = usual_suite().aead_alg.decrypter(key, iv);
        MADE.set(KeyPlaces { opening: KeyPlace::of(&*made), ..MADE.get() });
        made
    }

    fn key_len(&self) -> usize {
        usual_suite().aead_alg.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        usual_suite().aead_alg.extract_keys(key, iv)
    }
}
