# W1. One flipped bit in a ledger changes the world's threshold on every server

State: fixed.

A bit flipped in one server's `membership.json`, and turned the threshold from 0.02 into 0.03. That server was the first to fill a new directory. The others had the same revision, and overwrote their good copies.

The file had no checksum, and a server compared only the cluster's number before it adopted a ledger.

Every document of the directory now has a CRC-32: the ledger, reports, each server's copy, and the embedded store's file. A server ignores its copy if that is damaged, and gets another from the directory.
Documents of format 1 have no checksum and are still read. So a server also refuses any ledger whose world differs from its own. At its start it exits and says what to do, and later it goes on with its last map.

We looked at the other small files. Any change to `identity.toml` makes it unreadable or another server's, unless it only names an older format, which is opened in the same way.
A changed secret, token key or certificate fails to match its counterpart. A world's config is read once, from the operator's own file.

The tests are `no_flipped_bit_goes_unnoticed`, which tries every bit of a ledger, and two stories in `directory/src/member/tests/names.rs`.

The directory's records are in format 2, and can no longer be edited by hand.
