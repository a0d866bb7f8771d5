# W90. Certificates that no client accepts, and files as Windows saves them

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A SIGHUP replaced a working certificate with one that had expired or was not valid yet. The log said that it was reloaded, and nobody could connect. The same followed from a chain that `cat` had joined from files with a byte order mark, or with no final newline. A certificate, key or authority that began with such a mark was refused for a false reason, and a world's config in UTF-16 couldn't be read.

**Cause.** Only the key was checked against the certificate. And rustls passes over a block of PEM that doesn't begin its line.

**Fix.** A reload checks the first certificate's dates by the cluster's clock. A chain is read by the `pem` library. All those files go through `meridian_files::read_as_utf8`.

**Tests.** `a_hangup_reloads_the_certificate_and_the_keys_together_or_not_at_all` in `crates/cli/tests/security.rs`, and one each in `socket/src/tls.rs`, `cli/src/security.rs` and `cli/src/config.rs`.

**Cost.** Servers link `x509-parser`.

**What was not done.** A server that starts doesn't check the dates. Its clock may be wrong, and its regions need it whatever its clients do.
