# L5. An order to start a region empty never lapses

State: fixed.

## How it showed

An order stayed in the ledger after it was carried out. Much later the same process was given the region again while it couldn't reach its peers. It had no copy and heard of none,
so it started the region empty once more, and that overruled the healthy copies. An order that the operator had given up, because its server hung, did the same when the server woke.

## Cause

An order held whenever the process and its report matched, and one report of "no copy" looks like any other.

## Fix

A server must *claim* an order before it acts: one guarded write takes the order out of the ledger, and adds it to the list of forced recoveries (`Member::claim_recoveries`). It can claim only

- within 10 s of the report that the order answers, by its own uptime;
- if no recovery of the region has been listed since that report, so a repeated order or a restored directory changes nothing.

A server that starts with its disk withdraws any order that waits, and so does one that owns the region. The same key is written either way, so either the order is gone, or that server learns of the recovery.
A replica also refuses an order whose number is no higher than its own lineage's.

We first meant to list a recovery when the order is *given*. But then an order that lapses would leave every copy of the region in doubt, and its next restart would need an operator.

## Tests

`directory/src/member/tests/orders.rs`, and the random faults beside it.

## Costs

Recovery needs one more write to the directory. If the chosen server dies between its claim and its first fsync, the region needs `recover --accept-loss`, [unless every disk returns](h19-power-cut-during-forced-recovery.md).
