# S330. Two ways round the rules for going back to a layer

**State:** open. Both came with [S303's fix](s303-a-parcel-on-one-layer-keeps-nobody-out.md).

**Found by** two model testers of that fix.

**How it showed.**

1. The game hands a guest a thing with one of her token's ids and no `owner`. She hangs her own objects on it, goes to a layer, and logs out on a parcel of that layer. All stay there. 0.3.0 refused her change of layer.
2. A player is thrown out of a layer with a crate from it in her hand. She changes its size and its data, and logs out on a public parcel. It goes back to that layer so.

**Causes.** A passage doesn't know its player's ids, so `may_relayer` takes the gift for the game's. And only an addition asks whether the origin's layer is still hers.

**What was tried.** Whatever had a passage of its own was let go back to its layer. That mended the first case, but revealed a slow part of the game's, so it was taken out again. The passage should note whether its player owns the thing.

`931001867 --rules --economy --instances --journal` fails, and passed with that mend, so it is probably the first case.

**Tests.** In `region/tests/parcels_on_one_layer.rs`, the first case is expected to fail. The second has no test.
