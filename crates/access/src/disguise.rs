//! Knows a public key in forms other than PEM. If one were taken for a shared secret, anyone could sign with it.

use base64::{
    Engine, alphabet,
    engine::{GeneralPurpose, general_purpose::NO_PAD},
};

/// No random secret has one of these, but once in billions.
const SIGNS: [&[u8]; 11] = [
    b"-----BEGIN",
    b"PUBLIC KEY",
    b"\"kty\"",
    b"KeyValue>",
    b"ssh-rsa",
    b"ssh-ed25519",
    b"ecdsa-sha2-",
    // How DER names RSA, elliptic curves and Ed25519, and writes RSA's usual exponent.
    b"\x2a\x86\x48\x86\xf7\x0d\x01\x01",
    b"\x2a\x86\x48\xce\x3d\x02\x01",
    b"\x30\x05\x06\x03\x2b\x65\x70",
    b"\x02\x03\x01\x00\x01",
];
const SHORTEST_ENCODED_KEY: usize = 40;
const BASE64: GeneralPurpose =
    GeneralPurpose::new(&alphabet::STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));

/// This drops a byte order mark, and makes ASCII of UTF-16.
pub(crate) fn ascii_of(file: &[u8]) -> String {
    file.iter().filter(|byte| (1..0x80).contains(*byte)).map(|&byte| char::from(byte)).collect()
}

/// Whether a key shows in the file, or in any run of base64 or hex in it.
pub(crate) fn hides_a_key(file: &[u8]) -> bool {
    let text = ascii_of(file);
    let has_a_sign =
        |bytes: &[u8]| SIGNS.iter().any(|&sign| bytes.windows(sign.len()).any(|it| it == sign));
    let unwrapped = text.replace(['\r', '\n'], "").replace('-', "+").replace('_', "/");
    let runs = unwrapped.split(|it: char| !it.is_ascii_alphanumeric() && it != '+' && it != '/');
    let mut decoded = runs
        .filter(|run| run.len() >= SHORTEST_ENCODED_KEY)
        .flat_map(|run| [BASE64.decode(run).ok(), from_hex(run)])
        .flatten();
    has_a_sign(file) || has_a_sign(text.as_bytes()) || decoded.any(|bytes| hides_a_key(&bytes))
}

fn from_hex(run: &str) -> Option<Vec<u8>> {
    (0..run.len()).step_by(2).map(|at| u8::from_str_radix(run.get(at..at + 2)?, 16).ok()).collect()
}
