# Fitting into etcd

## Problem

After a forced recovery each report carried up to 6,144 ids, every second, until an operator dropped the old copies. etcd kept each revision for five to ten minutes.
With a quota in proportion to four servers it was full in 7 minutes, and the order that would have ended that could not be written.

By default etcd takes 1.5 MiB in a request, and 2 GiB in all.

## Measuring

`directory/src/capacity.rs` runs the real reporters and coordinators of 1,000 servers and 128 × 128 regions for three virtual minutes, with names as long as a cloud's. It recovers 1,000 regions that each wait for 500 servers,
and changes the coordinator every 10 s. Its store adds up each revision until it is compacted.

| change | without it | with it |
| --- | --- | --- |
| The lists of ids and of kept copies have a key that is written only when they change | 426 MB, with the next change in place | 174 MB, as before the recovery |
| The cluster lists 32,768 ids of each kind, however many servers it has | 129 MB for one `status`, by arithmetic | 7.1 MB |
| An order has a checksum in place of its lists of servers | a ledger of 4.96 MB, which etcd refuses | 1.00 MB |
| Compaction every 30 s, by revisions that every server notes | 582 MB after three minutes, and rising | level after one minute |

We had thought the ids were the whole problem. But plain reports of 2.9 kB would have taken 1.7 GB in ten minutes, and coordinators that each lasted under five minutes never compacted at all.

Fetching the ids from each server's admin port would keep them out of etcd. We didn't, since an operator who can reach the directory needn't reach those ports.

Each survivor writes the ledger once as it takes its orders. If all 1,000 do so within one interval, the sum is 1.22 GB. Values of those sizes, written to a real etcd 3.4.23 with its defaults, gave a database
that levelled off at 251 MB, and at 1.45 GB after that burst. The four servers above now stay under 1 MiB.

## An etcd that others share

The coordinator now compacts [only a history that is all Meridian's](bugs/l203-compaction-of-a-shared-etcd.md).

## Limits

The ledger is still one value, and survivors take turns at it. How many get theirs within an order's 10 s has not been measured at this size. The operator repeats the command for the rest.
