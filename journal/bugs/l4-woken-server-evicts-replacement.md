# L4. A hung server that wakes shuts down its healthy replacement

State: fixed.

## How it showed

Two servers hung in turn, and each was replaced under its name with an empty disk, as the guide says. When they woke, both replacements exited.
An acknowledged change that only the replacements held was gone, and the status said that all was well.

## Cause

Of two processes with one name, the one with less uptime gave way. A woken process always has more. Nothing recorded that the name had changed hands.

## Fix

Each data folder draws a random id, and the ledger says which folder has each name, and since which revision (`directory/src/tenure.rs`).

- A process on another folder watches the holder's report. If that stands still for 3 s, it writes itself into the ledger, guarded by that report's revision. If the report keeps changing, it exits.
- A process that has had the name exits when the ledger gives it to another folder. Its reports count for nothing meanwhile.
- An old ledger can't undo this. Whenever a server compares its ledger with the directory's, each name keeps the later of its two folders (`Ledger::reconcile`).
- Greetings carry the folders. Servers end their links with a replaced one, which learns why from their greetings and stops, even with the directory down.
- A copy of a folder has the same id. Between two processes on one id, the one that has reported for longer *without a break* stays (`reporter.rs`), so the woken one gives way there too.

A replaced folder must be able to take its name back, since an operator may only have forgotten to mount the disk. But if its replacement has held copies, it is known to be an old disk.
A region masks one of those, so only one at a time is let in, until it has caught up. Meanwhile `recover --if-safe` refuses.

The first version of this fix froze some viewers for up to 3 s, just after a replacement on another address had begun to serve. The others had ended their links with the hung process, and dialled it again,
since the new address came a second after the new folder. A hung process takes a dial and never answers, and no second dial was made until that one timed out.
Now the folder and the address change in one edit, and a new address or folder ends any dial that is under way.

Folders of earlier releases all have the id 0. At first each drew a random one when it was upgraded. A backup from before the upgrade then passed for a replaced folder, got no links, and so never learned that it was old.

## Tests

`directory/src/member/tests` plays real members, on real folders, in virtual time. `names.rs` has the stories, and `faults.rs` random faults: old and empty directories, old folders, pauses and repeated orders.
`server/src/peers/tests.rs` has the links.

## Costs

A server with a new disk starts 3 s later. The directory's records are in format 2, and the links in format 13.

A woken process on a *copy* of the holder's folder can still win, if the directory was down for 3 s just before it woke. It then counts as one old disk.
