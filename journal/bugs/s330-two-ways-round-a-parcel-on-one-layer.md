# S330. Two ways round the rules for going back to a layer

**State:** fixed. Both came with [S303's fix](s303-a-parcel-on-one-layer-keeps-nobody-out.md).

**Found by** two model testers of that fix.

**How it showed.**

1. The game hands a guest a thing with one of her token's ids and no `owner`. She hangs her own objects on it, goes to a layer, and logs out on a parcel of that layer. All stay there. 0.3.0 refused her change of layer.
2. A player is thrown out of a layer with a crate from it in her hand. She changes its size and its data, and logs out on a public parcel. It goes back to that layer so.

**Causes.** A passage doesn't know its player's ids, so `may_relayer` takes the gift for the game's. And only an addition asks whether the origin's layer is still hers.

**What failed.** Whatever had a passage of its own was let go back to its layer. That mended the first case, but revealed a slow part of the game's, so it was taken out again.

**Fix.** An avatar's record keeps its token's ids while its player is logged in. A passage copies them, and a new login renews them. So going back asks what every other right asks: whether the player owns the part.
A flag for "she owns it" was the first plan. But a passage covers parts that come later, and a sale would have to renew the flag.

The question about a lost layer has moved out of `new_origin`. It is now asked once, after any change of a player's but a move of the whole thing.

**Tests.** In `region/tests/parcels_on_one_layer.rs`: the hat, the gift on a bag, and `no_change_of_a_thing_or_its_part_goes_back_to_a_layer_which_its_player_has_lost`.

**Cost.** Up to 20 bytes in the record of a player's avatar, and in each passage.
