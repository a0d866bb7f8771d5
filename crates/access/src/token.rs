//! Login tokens: JSON Web Tokens that the game's own login service signs.

use std::{fmt, time::Duration};

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation, errors::ErrorKind};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{Grant, KeyError, Role, signature};

/// A login service whose clock is this far ahead still makes tokens that work at once.
const SKEW_S: u64 = 60;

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
    match f64::deserialize(time)? as u64 {
        seconds @ ..=Claims::LATEST_S => Ok(seconds),
        _ => Err(D::Error::custom("`exp` and `nbf` must be seconds since 1970, not milliseconds")),
    }
}

/// Why a token lets nobody in.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Rejection {
    #[error("this cluster asks for a login token; `meridian token` makes one")]
    Missing,
    #[error("the token is not signed by a key that this cluster trusts")]
    Untrusted,
    #[error(
        "the token's key may not sign for its role; this cluster has --operator-key for operators, \
         and --token-key for all others"
    )]
    OtherRole,
    #[error("the token is for another world; its `aud` must be this world's name")]
    OtherWorld,
    #[error("the token is malformed: {0}")]
    Malformed(String),
    #[error("the token is not valid yet; check the clock of whatever made it")]
    Early,
    #[error("the token has expired; get a new one, and connect again")]
    Expired,
}

/// A key that tokens are signed with. Each is good for one algorithm, whatever a token claims.
#[derive(Clone)]
pub struct TokenKey {
    algorithm: Algorithm,
    verifying: DecodingKey,
    signing: Option<EncodingKey>,
    signs_for: fn(Role) -> bool,
}

impl TokenKey {
    pub(crate) fn new(
        algorithm: Algorithm,
        verifying: DecodingKey,
        signing: Option<EncodingKey>,
    ) -> Self {
        signature::install();
        Self { algorithm, verifying, signing, signs_for: |_| true }
    }

    /// The same key, trusted only for tokens of some roles.
    pub fn only_for(self, signs_for: fn(Role) -> bool) -> Self {
        Self { signs_for, ..self }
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
        match jsonwebtoken::decode::<Claims>(token, &self.verifying, &validation) {
            Ok(token) if (self.signs_for)(token.claims.grant.role) => Ok(token.claims),
            Ok(_) => Err(Rejection::OtherRole),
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
    /// The latest time that a token may name, some 30,000 years from now. A later one is today's
    /// date in a smaller unit, and would make a token that never expires.
    pub const LATEST_S: u64 = 999_999_999_999;

    /// A token without the line end or the byte order mark that a file may have given it.
    pub fn trim(token: &str) -> &str {
        token.trim_start_matches('\u{feff}').trim_ascii()
    }

    /// What `token` says, if one of `keys` signed it for `world` and it is good at `since_1970`.
    pub fn verify(
        token: &str,
        keys: &[TokenKey],
        world: &str,
        since_1970: Duration,
    ) -> Result<Self, Rejection> {
        let token = Self::trim(token);
        if token.is_empty() {
            return Err(Rejection::Missing);
        }
        let opened = keys.iter().map(|key| key.open(token, world));
        let mut opened = opened.filter(|opened| *opened != Err(Rejection::Untrusted));
        let claims = match opened.next().ok_or(Rejection::Untrusted)? {
            // The same key may be listed again, for other roles.
            Err(Rejection::OtherRole) => opened.flatten().next().ok_or(Rejection::OtherRole)?,
            first => first?,
        };
        if since_1970.as_secs() >= claims.expires_s {
            Err(Rejection::Expired)
        } else if since_1970.as_secs() + SKEW_S < claims.starts_s {
            Err(Rejection::Early)
        } else {
            Ok(claims)
        }
    }
}
