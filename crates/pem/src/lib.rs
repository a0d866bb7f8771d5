//! Reading certificates and keys in PEM, as other tools write them.
//!
//! Nothing is passed over: not a block that `cat` has joined to the last one's line, nor one that is cut short.

pub use pem::Pem;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

/// How each block begins.
pub const MARK: &str = "-----BEGIN";

/// Why a file can't be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Error {
    #[error(
        "it is binary, and not PEM; convert it with `openssl x509 -inform der`, \
         `openssl pkey -inform der` or `openssl pkcs12 -nodes`"
    )]
    Binary,
    #[error("a block of PEM in it is damaged or cut short")]
    Damaged,
    #[error("its private key needs a passphrase; take that off with `openssl pkey`")]
    Encrypted,
    #[error("it holds no certificate in PEM")]
    NoCertificate,
    #[error("it holds no private key in PEM")]
    NoKey,
}

/// All the blocks in a file, which may have other text between them.
pub fn blocks(file: &[u8]) -> Result<Vec<Pem>, Error> {
    let text = String::from_utf8_lossy(file);
    let marks = text.matches(MARK).count();
    if marks == 0 && text.contains(|it: char| it.is_control() && !it.is_whitespace()) {
        return Err(Error::Binary);
    }
    pem::parse_many(file).ok().filter(|all| all.len() == marks).ok_or(Error::Damaged)
}

/// The certificates in a file, in order. There is at least one.
pub fn certificates(file: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    let blocks = blocks(file)?.into_iter().filter(|it| it.tag() == "CERTIFICATE");
    let all = Vec::from_iter(blocks.map(|it| it.into_contents().into()));
    if all.is_empty() { Err(Error::NoCertificate) } else { Ok(all) }
}

/// The block of the first private key in a file.
pub fn key_block(file: &[u8]) -> Result<Pem, Error> {
    let block = blocks(file)?.into_iter().find(|it| it.tag().ends_with("PRIVATE KEY"));
    let block = block.ok_or(Error::NoKey)?;
    let is_encrypted =
        block.tag().starts_with("ENCRYPTED") || block.headers().get("DEK-Info").is_some();
    if is_encrypted { Err(Error::Encrypted) } else { Ok(block) }
}

/// That key itself.
pub fn private_key(file: &[u8]) -> Result<PrivateKeyDer<'static>, Error> {
    key_block(file)?.into_contents().try_into().map_err(|_| Error::Damaged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_certificate_of_a_chain_is_passed_over() {
        let one = pem::encode(&Pem::new("CERTIFICATE", [0x30; 200]));
        for joint in ["\n", "\r\n", "", "\n\u{feff}"] {
            let chain = [one.trim(), &one].join(joint);
            assert_eq!(certificates(chain.as_bytes()).unwrap().len(), 2, "{joint:?}");
            let damaged = [one.trim(), &one.replacen("\nM", "\n?", 1)].join(joint);
            assert_eq!(certificates(damaged.as_bytes()), Err(Error::Damaged), "{joint:?}");
            assert_eq!(certificates(&chain.as_bytes()[..chain.len() - 99]), Err(Error::Damaged));
        }
    }
}
