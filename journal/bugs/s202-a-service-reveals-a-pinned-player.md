# S202. A service takes a pinned player into public view

**State:** fixed.

**Found by** a model tester, [on real processes](../breaking-the-journal-and-instances.md#what-it-found).

**How it showed.** A service put a pinned player's vehicle, or the avatar itself, on layer 0. Everybody saw the player and all that it held, until its next login. The pin stayed, so the game had no sign of it.

**Cause.** A pin was checked as a lock, and locks bind only players. Reading the code gave four more ways: a service seats the avatar on something public, hangs its vehicle on something public, or logs in as it. And an avatar that carries it falls back to its own public layer when its parent is deleted, which nobody can be refused.

| option | verdict |
| --- | --- |
| End the pin | The secret is out all the same |
| Refuse every such change | A fall can't be refused. And any player may board, so one pinned passenger could keep a service from its own ferry, or fail a rollback |
| **Refuse a change to the avatar itself, and leave a rider behind** | Chosen. A player's vehicle already left it behind |

**Fix.** `region/src/pins.rs` judges a service's change by the layer that it leaves the group on, and `Forest::detach` asks it too. A change to the avatar itself is `RESERVED`, unless it also ends the pin. A service's login that names no layer is on the pin's. A service may still move a pinned avatar to another private layer.

**Tests.** `region/tests/pins.rs`, of which four failed. The checker has the rule both ways, and `a-service-reveals-a-pinned-player.patch` plants the bug.

**Left.** What a pinned player has put down, or has hung on the vehicle, goes wherever a service takes it.
