//! What a file of token keys holds.
//!
//! Whoever knows a shared secret can sign, and a public key can be written in any number of ways. So
//! nothing is a secret for want of being anything else: the file or the operator must say that it is one.

use ed25519_dalek::VerifyingKey;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey};
use meridian_files::text_of;
use meridian_pem::{MARK as PEM_MARK, Pem};
use p256::elliptic_curve::sec1::ToSec1Point;
use p256::pkcs8::{DecodePublicKey, SubjectPublicKeyInfoRef};

use crate::TokenKey;

/// A file that begins with this says that all of it, this included, is a shared secret.
pub const SECRET_MARK: &str = "meridian-secret-";
const MIN_SECRET_BYTES: usize = 32;
/// The lengths of modulus that ring verifies with.
const RSA_BYTES: std::ops::RangeInclusive<usize> = 256..=1024;

/// Why a key can't be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum KeyError {
    #[error("a shared secret needs at least {MIN_SECRET_BYTES} bytes")]
    Short,
    #[error("a key in PEM must be a public key for RSA of 2,048 to 8,192 bits, P-256 or Ed25519")]
    NotPublic,
    #[error(
        "it holds neither public keys in PEM nor a secret that `meridian keys` has marked. Give a \
         public key in PEM. If this is a shared secret, write secret: before the file's name"
    )]
    UnknownKind,
    #[error("it holds more than one secret; give each a file of its own")]
    SeveralSecrets,
    #[error(
        "a key in PEM is no shared secret; tokens for a public key come from whoever holds the private one"
    )]
    CannotSign,
}

impl TokenKey {
    /// The keys in a file that says what it holds: public keys in PEM, or a secret from `meridian keys`.
    pub fn all_in(file: &[u8]) -> Result<Vec<Self>, KeyError> {
        let text = text_of(file).ok_or(KeyError::UnknownKind)?;
        let text = text.trim_ascii();
        if text.starts_with(SECRET_MARK) || is_unmarked_secret(text) {
            return Ok(vec![Self::secret(file)?]);
        } else if !text.contains(PEM_MARK) {
            return Err(KeyError::UnknownKind);
        }
        let blocks = meridian_pem::blocks(text.as_bytes()).map_err(|_| KeyError::NotPublic)?;
        // The parser passes over whatever is between blocks.
        if has_made_secret(text) {
            return Err(KeyError::NotPublic);
        }
        blocks.iter().map(|block| public_key(block).ok_or(KeyError::NotPublic)).collect()
    }

    /// The key in a file that is known to hold a shared secret. The space around that doesn't count.
    pub fn secret(file: &[u8]) -> Result<Self, KeyError> {
        // Random bytes can begin like UTF-16, but don't go on as ASCII.
        let text = text_of(file).filter(|text| text.is_ascii() || str::from_utf8(file).is_ok());
        let text = text.as_deref().map(str::trim_ascii);
        let secret = text.map_or(file.trim_ascii(), str::as_bytes);
        let after_mark = secret.strip_prefix(SECRET_MARK.as_bytes());
        if text.is_some_and(|text| text.contains(PEM_MARK)) {
            return Err(KeyError::CannotSign);
        } else if text.is_some_and(|it| has_made_secret(it) && it.contains(char::is_whitespace)) {
            return Err(KeyError::SeveralSecrets);
        }
        match (DecodingKey::from_secret(secret), EncodingKey::from_secret(secret)) {
            (Ok(verifying), Ok(signing))
                if after_mark.unwrap_or(secret).len() >= MIN_SECRET_BYTES =>
            {
                Ok(Self::new(Algorithm::HS256, verifying, Some(signing)))
            }
            _ => Err(KeyError::Short),
        }
    }
}

/// Whether any line of `text` has a form that `meridian keys` has ever written.
fn has_made_secret(text: &str) -> bool {
    text.contains(SECRET_MARK) || text.lines().any(|line| from_hex(line.trim()).is_some())
}

fn from_hex(text: &str) -> Option<[u8; 32]> {
    base16ct::lower::decode(text, &mut [0; 32]).ok()?.try_into().ok()
}

/// Up to 0.2.0 `meridian keys` wrote 32 bytes in hex, with no mark. Of the public keys, only one for
/// Ed25519 has that length, and it is a point of prime order. Fifteen secrets in sixteen are not.
fn is_unmarked_secret(text: &str) -> bool {
    from_hex(text).is_some_and(|bytes| {
        !VerifyingKey::from_bytes(&bytes).is_ok_and(|key| key.to_edwards().is_torsion_free())
    })
}

/// The key in `block`, if a token can be verified with it.
fn public_key(block: &Pem) -> Option<TokenKey> {
    let der = block.contents();
    let (algorithm, verifying) = match block.tag() {
        "PUBLIC KEY" => ed25519(der).or_else(|| p256(der)).or_else(|| {
            let info = SubjectPublicKeyInfoRef::try_from(der).ok()?;
            info.algorithm.assert_algorithm_oid(pkcs1::ALGORITHM_OID).ok()?;
            rsa(info.subject_public_key.as_bytes()?)
        }),
        "RSA PUBLIC KEY" => rsa(der),
        _ => None,
    }?;
    Some(TokenKey::new(algorithm, verifying, None))
}

fn ed25519(der: &[u8]) -> Option<(Algorithm, DecodingKey)> {
    let key = VerifyingKey::from_public_key_der(der).ok().filter(|key| !key.is_weak())?;
    Some((Algorithm::EdDSA, DecodingKey::from_ed_der(key.as_bytes())))
}

fn p256(der: &[u8]) -> Option<(Algorithm, DecodingKey)> {
    let point = p256::PublicKey::from_public_key_der(der).ok()?.to_sec1_point(false);
    Some((Algorithm::ES256, DecodingKey::from_ec_der(point.as_bytes())))
}

fn rsa(der: &[u8]) -> Option<(Algorithm, DecodingKey)> {
    let modulus = pkcs1::RsaPublicKeyRef::try_from(der).ok()?.modulus;
    let is_usable = RSA_BYTES.contains(&modulus.as_bytes().len());
    is_usable.then(|| (Algorithm::RS256, DecodingKey::from_rsa_der(der)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_beside_an_unmarked_secret_is_not_passed_over() {
        let old = format!("02{}", "00".repeat(31));
        for new in ["ab".repeat(32), format!("{SECRET_MARK}{old}")] {
            let error = TokenKey::secret(format!("{old}\n{new}\n").as_bytes()).err();
            assert_eq!(error, Some(KeyError::SeveralSecrets));
        }
        let public = "-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\n-----END PUBLIC KEY-----";
        assert!(TokenKey::all_in(format!("# SHA-256 {old}\n{public}").as_bytes()).is_ok());
        assert!(TokenKey::all_in(format!("{old}\n{public}").as_bytes()).is_err());
    }
}
