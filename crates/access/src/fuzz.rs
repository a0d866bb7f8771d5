use std::time::Duration;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::ObjectId;
use ring::hmac;

use crate::{Claims, TokenKey};

const SECRET: &[u8] = b"thirty-two bytes that stay secret";
/// A header and claims, a line each.
const ADA: &[u8] = br#"{"alg":"HS256","typ":"JWT"}
{"sub":"ada","aud":"town","exp":2000,"nbf":5,"role":"player","avatar":7,"objects":[100,199]}"#;

fn sign(lines: &[u8]) -> String {
    let parts: Vec<_> = lines.split(|byte| *byte == b'\n').map(|it| BASE64.encode(it)).collect();
    let signed = parts.join(".");
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, SECRET), signed.as_bytes());
    format!("{signed}.{}", BASE64.encode(tag))
}

/// Each mutant is signed, so that its claims are read. It is also offered under the old signature.
#[test]
fn tokens() {
    let keys = [TokenKey::secret(SECRET).unwrap()];
    let verify = |token: &str| Claims::verify(token, &keys, "town", Duration::from_secs(1000));
    let genuine = sign(ADA);
    let (_, signature) = genuine.rsplit_once('.').unwrap();
    fuzz_decoder("tokens", Grammar::Text, &[ADA, genuine.as_bytes()], |input| {
        if input.starts_with(b"ey") {
            let token = String::from_utf8_lossy(input);
            assert_eq!(verify(&token).is_ok(), token == genuine);
            return token == genuine;
        }
        let token = sign(input);
        let forged = format!("{}.{signature}", token.rsplit_once('.').unwrap().0);
        assert_eq!(verify(&forged).is_ok(), forged == genuine);
        verify(&token).inspect(|claims| _ = claims.grant.may_read(ObjectId::MAX)).is_ok()
    });
}
