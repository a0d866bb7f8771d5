# H206. Ordinary credentials are misread or refused

**State:** fixed. `credentials.rs` and `security.rs` in the command's tests show it.

**Cause.** Five places read PEM, with three parsers. Two of those passed over a block that didn't begin its line, and none knew why it had found nothing. The certificates of `--tls` lacked the key usages and the authority's key identifier that RFC 5280 asks for. The cluster's secret lost one final newline, and no other white space.

**Fix.** The crate `pem` is the one reader, and names DER and a passphrase. The authority keeps its name and key, so an old `authority.pem` still serves the clients that took it. A self-signed certificate that is marked as an authority is still refused by the Rust SDK, as rustls does, but with the flag that mends it.
