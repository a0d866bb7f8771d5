//! Which tokens let a client in.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use meridian_access::{Claims, Grant, KeyError, Rejection, Role, TokenKey};
use meridian_world::ObjectId;
use rcgen::KeyPair;
use ring::{
    hmac,
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair},
};

const SECRET: &[u8] = b"meridian-secret-thirty-two-bytes-that-stay-secret";
/// As a login service would write it.
const ADA: &str =
    r#"{"sub":"ada","aud":"town","exp":2000,"role":"player","avatar":7,"objects":[100,199]}"#;

fn ada() -> Claims {
    let (avatar, objects) = (Some(ObjectId(7)), Some((ObjectId(100), ObjectId(199))));
    let grant = Grant { avatar, objects, ..Grant::new("ada", Role::Player) };
    Claims { grant, expires_s: 2000, starts_s: 0 }
}

/// Makes a token by hand, without the library that checks it.
fn token<S: AsRef<[u8]>>(algorithm: &str, claims: &str, sign: impl Fn(&[u8]) -> S) -> String {
    let header = format!(r#"{{"alg":"{algorithm}"}}"#);
    let signed = [&header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
    format!("{signed}.{}", BASE64_URL_SAFE_NO_PAD.encode(sign(signed.as_bytes())))
}

fn hs256(secret: &[u8], claims: &str) -> String {
    token("HS256", claims, |signed| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), signed))
}

fn verify(token: &str, files: &[&[u8]]) -> Result<Claims, Rejection> {
    let keys: Vec<_> = files.iter().flat_map(|file| TokenKey::all_in(file).unwrap()).collect();
    Claims::verify(token, &keys, "town", Duration::from_secs(1000))
}

#[test]
fn a_token_from_any_trusted_key_is_taken() {
    let random = SystemRandom::new();
    let ed = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let ec = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let ed_signer = Ed25519KeyPair::from_pkcs8(ed.serialized_der()).unwrap();
    let ec_signer =
        EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, ec.serialized_der(), &random);
    let (ed, ec) = (ed.public_key_pem(), ec.public_key_pem());
    let other = [SECRET, b"x"].concat();
    let files = [&other, SECRET, ed.as_bytes(), ec.as_bytes(), include_bytes!("rs256.pem")];
    for token in [
        TokenKey::secret(SECRET).unwrap().mint("town", &ada()).unwrap(),
        hs256(SECRET, ADA),
        token("EdDSA", ADA, |signed| ed_signer.sign(signed)),
        token("ES256", ADA, |signed| ec_signer.as_ref().unwrap().sign(&random, signed).unwrap()),
        // Made by OpenSSL, with a key that was then thrown away.
        include_str!("rs256.jwt").to_owned(),
    ] {
        assert_eq!(verify(&token, &files), Ok(ada()));
    }
}

#[test]
fn any_other_token_is_rejected_with_the_reason() {
    let public = include_bytes!("rs256.pem");
    let edited = |from, to| hs256(SECRET, &ADA.replace(from, to));
    let (honest, promoted) = (hs256(SECRET, ADA), edited("player", "service"));
    let spliced = [promoted.rsplit_once('.').unwrap().0, honest.rsplit_once('.').unwrap().1];
    for (token, words) in [
        (String::new(), "asks for a login token"),
        ("nonsense".to_owned(), "malformed"),
        (token("none", ADA, |_| []), "malformed"),
        (hs256(&[b'x'; 32], ADA), "not signed"),
        (hs256(public.trim_ascii(), ADA), "not signed"),
        (spliced.join("."), "not signed"),
        (edited("town", "city"), "another world"),
        (edited(r#""aud":"town","#, ""), "aud"),
        (edited(r#""exp":2000,"#, ""), "exp"),
        (edited("player", "god"), "malformed"),
        (edited("2000", "1000"), "expired"),
        (edited("2000", r#"2000,"nbf":1500"#), "not valid yet"),
    ] {
        let rejection = verify(&token, &[SECRET, public]).unwrap_err().to_string();
        assert!(rejection.contains(words), "{token}: {rejection}");
    }
}

#[test]
fn a_token_that_names_a_public_keys_algorithm_must_be_signed_by_that_key() {
    let ed = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap().public_key_pem();
    let ec = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap().public_key_pem();
    let files = [ed.as_bytes(), ec.as_bytes(), include_bytes!("rs256.pem")];
    let stranger = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let stranger = Ed25519KeyPair::from_pkcs8(stranger.serialized_der()).unwrap();
    let signature = include_str!("rs256.jwt").trim().rsplit_once('.').unwrap().1;
    let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).unwrap();
    for token in [
        token("EdDSA", ADA, |signed| stranger.sign(signed)),
        token("ES256", ADA, |_| [7; 64]),
        token("RS256", &ADA.replace("player", "service"), |_| &signature),
    ] {
        let rejection = verify(&token, &files).unwrap_err().to_string();
        assert!(rejection.contains("not signed"), "{token}: {rejection}");
    }
}

#[test]
fn a_weak_secret_or_a_private_key_is_no_key() {
    let private = KeyPair::generate().unwrap().serialize_pem();
    for file in
        [&b"hunter2"[..], private.as_bytes(), b"-----BEGIN PUBLIC KEY----- cut short, and long"]
    {
        assert!(TokenKey::all_in(file).is_err() && TokenKey::secret(file).is_err());
    }
}

#[test]
fn a_public_key_is_taken_for_no_secret_however_it_was_saved() {
    let pem = include_str!("rs256.pem");
    let marked = format!("\u{feff}{}", pem.replace('\n', "\r\n"));
    let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    for file in [marked.as_bytes(), &utf16] {
        assert_eq!(verify(include_str!("rs256.jwt"), &[file]), Ok(ada()));
    }
    let bare = String::from_iter(pem.lines().filter(|line| !line.starts_with('-')));
    let der = base64::prelude::BASE64_STANDARD.decode(&bare).unwrap();
    let jwk = br#"{"kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}"#;
    let ssh = b"ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAINdamAGCsQq31Uv+08lkBzoO4XLz2qYjJa8CGmj3B1Ea";
    let pkcs1 = &der[24..];
    let wrapped = [
        format!(r#"{{"realm":"town","public_key":"{bare}"}}"#),
        format!("<RSAKeyValue><Modulus>{}</Modulus></RSAKeyValue>", &bare[50..150]),
        BASE64_URL_SAFE_NO_PAD.encode(pem),
        BASE64_URL_SAFE_NO_PAD.encode(pkcs1),
        der.iter().map(|byte| format!("{byte:02x}")).collect(),
    ];
    for file in [bare.as_bytes(), &der, pkcs1, jwk, ssh]
        .into_iter()
        .chain(wrapped.iter().map(String::as_bytes))
    {
        assert!(TokenKey::all_in(file).is_err_and(|it| it.to_string().contains("in PEM")));
    }
}

#[test]
fn times_may_have_fractions_as_the_standard_allows() {
    let with = |times| verify(&hs256(SECRET, &ADA.replace(r#""exp":2000"#, times)), &[SECRET]);
    assert_eq!(with(r#""exp":2000.5,"nbf":0.5,"iat":0.5"#), Ok(ada()));
    assert_eq!(with(r#""exp":2e3"#), Ok(ada()));
    assert_eq!(with(r#""exp":999.5"#), Err(Rejection::Expired));
    assert!(matches!(with(r#""exp":"2000""#), Err(Rejection::Malformed(_))));
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn a_bare_public_key_is_taken_for_no_secret() {
    for algorithm in [&rcgen::PKCS_ED25519, &rcgen::PKCS_ECDSA_P256_SHA256].repeat(50) {
        let pair = KeyPair::generate_for(algorithm).unwrap();
        let bare = pair.public_key_raw();
        let (hex, base64) = (hex(bare) + "\n", BASE64_URL_SAFE_NO_PAD.encode(bare));
        for file in [bare, hex.as_bytes(), base64.as_bytes(), format!("pub: {hex}").as_bytes()] {
            assert_eq!(TokenKey::all_in(file).err(), Some(KeyError::UnknownKind));
        }
    }
}

#[test]
fn an_unmarked_secret_of_an_earlier_release_is_taken_if_it_can_be_no_public_key() {
    let secrets =
        (0..=255).map(|it| hex(ring::digest::digest(&ring::digest::SHA256, &[it]).as_ref()));
    let taken = Vec::from_iter(secrets.filter(|it| TokenKey::all_in(it.as_bytes()).is_ok()));
    assert!(taken.len() > 225, "{}", taken.len());
    let secret = taken[0].as_bytes();
    assert_eq!(verify(&hs256(secret, ADA), &[secret]), Ok(ada()));
}

#[test]
fn a_public_key_that_can_verify_nothing_is_refused_even_after_a_good_one() {
    let good = include_str!("rs256.pem");
    for bad in [
        include_str!("unusable/p384.pem"),
        include_str!("unusable/secp256k1.pem"),
        include_str!("unusable/rsa1024.pem"),
        include_str!("unusable/ed448.pem"),
        include_str!("unusable/x25519.pem"),
        &good[..80],
    ] {
        for file in [bad.to_owned(), format!("{good}{bad}")] {
            assert_eq!(
                TokenKey::all_in(file.as_bytes()).err(),
                Some(KeyError::NotPublic),
                "{file}"
            );
        }
    }
}

#[test]
fn no_key_in_a_file_is_passed_over() {
    let (first, second) = (
        KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap().public_key_pem(),
        include_str!("rs256.pem"),
    );
    let both = format!("{first}{second}");
    assert_eq!(verify(include_str!("rs256.jwt"), &[both.as_bytes()]), Ok(ada()));
    for parts in [[SECRET, SECRET], [SECRET, second.as_bytes()], [second.as_bytes(), SECRET]] {
        assert!(TokenKey::all_in(&parts.join(&b'\n')).is_err());
    }
}

#[test]
fn a_secret_or_a_token_is_the_same_however_it_was_saved() {
    let saved = |text: &str| format!("\u{feff}{text}\r\n");
    let (secret, token) = (saved(str::from_utf8(SECRET).unwrap()), saved(&hs256(SECRET, ADA)));
    let utf16 = Vec::from_iter(secret.encode_utf16().flat_map(u16::to_le_bytes));
    for file in [secret.as_bytes(), &utf16] {
        assert_eq!(verify(&token, &[file]), Ok(ada()));
    }
}

#[test]
fn a_token_whose_end_is_in_milliseconds_is_refused_and_not_kept_for_ever() {
    let ending_at = |exp| verify(&hs256(SECRET, &ADA.replace("2000", exp)), &[SECRET]);
    for exp in ["1799539200000", "1799539200000000", "1.7995392e18"] {
        assert!(ending_at(exp).unwrap_err().to_string().contains("not milliseconds"), "{exp}");
    }
    let end_of_9999 = "253402300799";
    assert!(ending_at(end_of_9999).is_ok());
}
