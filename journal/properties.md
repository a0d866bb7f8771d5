# Changed properties are found at the view

## Problem

An object has up to 4 kB of properties. When one flag changes, each viewer may be sent 16 bytes at most. Viewers hold different
versions, and the server [keeps nothing for any pair](frame-encoding.md).

## Options

1. **Send the whole data**, as for the opaque bytes. A flag beside 1 kB of properties costs over 1,024 bytes a viewer.
2. **Pass the writer's patch along**, from the log through feeds to frames. But feeds and frames both skip versions, so each
   would have to merge patches, and know which of them its receiver has.
3. **Give each property a version**, stored with it. That is exact everywhere, and makes the log, snapshots and handoffs larger.
4. **Compare at the mirror.** The feed carries the whole data. The view compares it with what it had, and notes the step in which each
   property changed. A viewer is sent those that changed since it was last up to date, which it knows already.

## Choice

The fourth. Regions and feeds know nothing of it, and the notes exist only for objects whose properties have changed in this mirror.

A flag costs **9 bytes**, or 15 if it is all that its frame has. `view/tests/view/properties.rs` holds that, beside 1 kB of other properties.
The changes go before an ordinary update as a prefix, so they take no wide record.

It has two prices. Each mirror is sent the whole data for a flag, though there are far fewer mirrors than viewers. That is why a player's
properties are capped at 1 kB, and a change to them counts double. And a viewer whose view moves just as a property changes is
sent that object's whole data once, since the new mirror may have no notes.

The simulator catches a view that keeps a cleared property: `--bug keep-cleared-properties`.
