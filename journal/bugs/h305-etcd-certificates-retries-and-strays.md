# H305. etcd's certificates, one failed request, and a stray key

**State:** fixed. The checks `outside` and `known`, model-run checks of 0.3.0, found them.

| how it showed | cause | fix |
| --- | --- | --- |
| A certificate of X.509 version 1, a P-521 key, or a key that didn't match aborted every command. | ureq panics at a pair that rustls refuses. | rustls is asked first, and the error names the file and the remedy (`etcd/tls.rs`). The first two still can't be used. |
| When the identity ran out, all servers lost the directory, though its file had been renewed. | It was read once. | After any failed request the files are read again, and taken up if they have changed and are good. |
| With one address for three members, 3 of 8 stops had no full hand-over. | Each address was tried once, and one failed report counted as "the directory is down". | Up to six tries within a second. A hand-over is given up only after 3 s of failures. |
| With a certificate for `serverAuth` only, etcd answered 503, and we asked whether it was running. | Its gateway dials it with that certificate. | The error and the guide say so. Only a gRPC client would do without. |
| One key that was put and deleted stopped compaction for good. | Any other change counted as a program's. | See below. |

**Strays.** etcd doesn't say who may read its history, so no rule is exact. Up to eight keys and eight changes count as *strays*. Their history goes only once they have lain still for four rounds, which is two minutes, and a quarter of the quota is used. Anything more is a program, whose history is never compacted. A time alone was turned down: a queue's consumer may be away for longer than any.

**Tests.** Three in `directory/src/member/tests/etcd.rs`, on a real etcd, `the_directory_counts_as_down_only_once_reports_have_failed_for_seconds`, and two more cases in `cli/tests/operating/credentials.rs`.

**Cost.** A server that is stopped just as the directory fails waits up to 3 s longer. A program that makes at most eight changes while a quarter of the quota fills may find its old revision compacted.
