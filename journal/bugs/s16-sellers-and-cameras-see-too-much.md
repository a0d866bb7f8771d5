# S16. A seller finds what it has sold, and a camera gets a subscriber's frames

**State:** fixed. A part that falls in public can still be read, as any of a player's own objects can. The fix has left a wrong refusal, which is in [W38](w38-legal-changes-are-refused.md).

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A seller left a part on a sold car. When the buyer deleted its parent, or a service lent it out, the seller read where it had fallen, and on which layer. A camera's token was sent a service's subscription.

**Cause.** A part was out of its seller's reach only while it hung there. A view took its area from whatever avatar had its id.

**Fix.** A part that falls off another account's hidden thing stays out of reach while it is hidden, until a change names its parent, layer or owner (`rights::note_fall`). A player's view doesn't watch from a service's subscriber.

**What failed.** The first fix took a player's own crate away for good, once it had come off a friend's cart in a room that both saw. A player who has the layer now keeps the part, and any may delete it.

It also missed four ways in:

| way | fix |
| --- | --- |
| An export lacked what a part had fallen off, and that its player had hung it | Exports keep both, and an import's creation brings them back |
| The import itself put the part down, for want of its parent | The file says what it would fall off |
| A borrower took the part straight into his hand | That counts as a fall |
| A holder hung it on, and only then bought it (`2481 --rules`, and 7200989 with `--links internet`) | Who owns it is judged when the control ends |

**Tests.** Those of sellers in `crates/region/tests/carrying.rs` and `crates/cli/tests/sdk/imported_rules.rs`.

**Cost.** Two more fields in exports.
