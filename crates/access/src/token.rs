//! Login tokens: JSON Web Tokens that the game's own login service signs.

use std::{fmt, time::Duration};

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation, errors::ErrorKind};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Grant, disguise, signature};

/// A login service whose clock is this far ahead still makes tokens that work at once.
const SKEW_S: u64 = 60;
const MIN_SECRET_BYTES: usize = 32;

/// What a token says, apart from the world that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Who bears it, and what they may do.
    #[serde(flatten)]
    pub grant: Grant,
    /// When it stops working, in seconds since 1970.
    #[serde(rename = "exp", deserialize_with = "whole_seconds")]
    pub expires_s: u64,
    /// When it starts to work.
    #[serde(rename = "nbf", default, deserialize_with = "whole_seconds")]
    pub starts_s: u64,
}

/// RFC 7519 lets a time have a fraction, and many a login service writes one.
fn whole_seconds<'de, D: Deserializer<'de>>(time: D) -> Result<u64, D::Error> {
    f64::deserialize(time).map(|seconds| seconds as u64)
}

/// Why a token lets nobody in.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Rejection {
    #[error("this cluster asks for a login token; `meridian token` makes one")]
    Missing,
    #[error("the token is not signed by a key that this cluster trusts")]
    Untrusted,
    #[error("the token is for another world; its `aud` must be this world's name")]
    OtherWorld,
    #[error("the token is malformed: {0}")]
    Malformed(String),
    #[error("the token is not valid yet; check the clock of whatever made it")]
    Early,
    #[error("the token has expired; get a new one, and connect again")]
    Expired,
}

/// Why a key can't be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum KeyError {
    #[error("a shared secret needs at least {MIN_SECRET_BYTES} bytes")]
    Short,
    #[error("a key in PEM must be a public key for RSA, P-256 or Ed25519")]
    NotPublic,
    #[error(
        "it holds a key in some other form, and is no shared secret; give the public key in PEM"
    )]
    NotPem,
    #[error("a public key can't sign; tokens for it come from whoever holds the private key")]
    CannotSign,
}

/// A key that tokens are signed with. Each is good for one algorithm, whatever a token claims.
#[derive(Clone)]
pub struct TokenKey {
    algorithm: Algorithm,
    verifying: DecodingKey,
    signing: Option<EncodingKey>,
}

impl TokenKey {
    /// Reads a key file: a public key in PEM, or else a shared secret without the space around it.
    pub fn parse(file: &[u8]) -> Result<Self, KeyError> {
        signature::install();
        let file = file.trim_ascii();
        let text = disguise::ascii_of(file);
        // Whatever may be public must never be taken for a secret, or anyone could sign with it.
        if text.contains("-----BEGIN") {
            let key = public_key(&text).filter(|_| text.contains("PUBLIC KEY-----"));
            let (algorithm, verifying) = key.ok_or(KeyError::NotPublic)?;
            return Ok(Self { algorithm, verifying, signing: None });
        } else if disguise::hides_a_key(file) {
            return Err(KeyError::NotPem);
        }
        match (DecodingKey::from_secret(file), EncodingKey::from_secret(file)) {
            (Ok(verifying), Ok(signing)) if file.len() >= MIN_SECRET_BYTES => {
                Ok(Self { algorithm: Algorithm::HS256, verifying, signing: Some(signing) })
            }
            _ => Err(KeyError::Short),
        }
    }

    /// Makes a token for the world of this name.
    pub fn mint(&self, world: &str, claims: &Claims) -> Result<String, KeyError> {
        #[derive(Serialize)]
        struct Addressed<'a> {
            aud: &'a str,
            #[serde(flatten)]
            claims: &'a Claims,
        }
        let key = self.signing.as_ref().ok_or(KeyError::CannotSign)?;
        let claims = Addressed { aud: world, claims };
        Ok(jsonwebtoken::encode(&Header::new(self.algorithm), &claims, key).expect("plain data"))
    }

    fn open(&self, token: &str, world: &str) -> Result<Claims, Rejection> {
        let mut validation = Validation::new(self.algorithm);
        validation.set_audience(&[world]);
        validation.set_required_spec_claims(&["aud"]);
        // The library would read the clock itself.
        validation.validate_exp = false;
        validation.validate_nbf = false;
        match jsonwebtoken::decode(token, &self.verifying, &validation) {
            Ok(token) => Ok(token.claims),
            Err(error) => Err(match error.kind() {
                ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm => Rejection::Untrusted,
                ErrorKind::InvalidAudience => Rejection::OtherWorld,
                _ => Rejection::Malformed(error.to_string()),
            }),
        }
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "TokenKey({:?})", self.algorithm)
    }
}

impl Claims {
    /// What `token` says, if one of `keys` signed it for `world` and it is good at `since_1970`.
    pub fn verify(
        token: &str,
        keys: &[TokenKey],
        world: &str,
        since_1970: Duration,
    ) -> Result<Self, Rejection> {
        if token.is_empty() {
            return Err(Rejection::Missing);
        }
        let mut opened = keys.iter().map(|key| key.open(token, world));
        let claims = opened.find(|opened| *opened != Err(Rejection::Untrusted));
        let claims = claims.ok_or(Rejection::Untrusted)??;
        if since_1970.as_secs() >= claims.expires_s {
            Err(Rejection::Expired)
        } else if since_1970.as_secs() + SKEW_S < claims.starts_s {
            Err(Rejection::Early)
        } else {
            Ok(claims)
        }
    }
}

fn public_key(pem: &str) -> Option<(Algorithm, DecodingKey)> {
    let pem = pem.as_bytes();
    (DecodingKey::from_ed_pem(pem).map(|key| (Algorithm::EdDSA, key)))
        .or_else(|_| DecodingKey::from_ec_pem(pem).map(|key| (Algorithm::ES256, key)))
        .or_else(|_| DecodingKey::from_rsa_pem(pem).map(|key| (Algorithm::RS256, key)))
        .ok()
}
