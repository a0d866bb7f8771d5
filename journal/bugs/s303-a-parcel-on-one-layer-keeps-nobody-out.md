# S303. A parcel on one layer keeps nobody out

**State:** fixed.

**Found by** `world` and `known`, model-run checks of 0.3.0.

**How it showed.** A guest left her crate on such a parcel by stepping off a public stool, by deleting the stool, by riding the tenant's cart, by a service's pin, and by changing layer in a distant region. The same check refused legal logins, and let a stowaway's cup block a driver.

**Cause.** `check_new_layer` judged one way of changing layer, and there are many. A passage remembered a place, which had been clear only on the layer of that time.

**Fix.** A passage's origin has its layer. A thing that is left on a parcel goes back to that place, and to that layer unless the region knows the place to be clear on the present one. `check_new_layer` is gone: a thing's own change of layer is judged as its move is.

| option | verdict, on paper |
| --- | --- |
| Judge each way of changing layer | A fall or a pin can't be refused, and the next way would be missed |
| Drop what is held, at a change of layer onto a parcel | A guest who is pinned into a friend's home would lose her sword in the street. The guide lets anyone walk through with what it holds |
| **Go back to the layer too** | It judges only where the thing ends |

Going back must not undo a change that names a vehicle's own layer, which a test of the checker brought to light. So that change is refused if the vehicle stands on a parcel, and has no place to go back to on the new layer.

Going back may reveal a thing, so it is done only for what the player could have published herself. What has a holder or a `layer` lock, or is a service's part, stays on its layer, and so may stay on the parcel: a service brought it there. So may a thing that was in a hand at the upgrade, since format 13 kept no layer.

The checker now passes the layer to every question about a parcel, and demands the rule. It then found that a rider who is put at the land's edge, and goes back to its own layer, could shift a thing onto that layer's parcel (seed 910101418).

**Tests.** `region/tests/parcels_on_one_layer.rs`.

**Cost.** Two to six bytes in the record of a thing that is held or driven.

**What a tester of the fix found.** A player could add things to a crate from a layer that she had since lost, and have all of it put back there. Such an addition now makes the crate's present place its origin, or is refused on a parcel. It has a test in `parcels_on_one_layer.rs`, which failed first. [Two more ways are open](s330-two-ways-round-a-parcel-on-one-layer.md).
