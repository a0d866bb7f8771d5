# W305. Legal requests are refused around pins and locks

**State:** fixed.

**Found by** `world`, `record`, `known` and `seeds`, model-run checks of 0.3.0.

**How it showed.** A creation was `FORBIDDEN` if the player's pin changed just then. A pinned player couldn't attach her own things right behind her login. A camera could be neither pinned nor let go. A login on another layer was refused for 35 s, for a locked key in her hand.

**Cause.** The session wrote the pin that it had read into the creation, and the region judged that as the player's choice. It also took a token with no layers for a player that sees none. A login was held to the rules of an update, though a logout would have left anything behind.

**Fix.** The session passes the pin on beside the creation, and a region that has the avatar goes by its own. `Proviso::Hidden` is left only for format 13. After a login the layers are unknown until a frame or a read tells them. A pin leaves a camera's layer alone. A login leaves behind whatever stands in its way.

**Tests.** The last three in `region/tests/pins.rs`, `node/src/front/pin_tests.rs`, `a_login_on_another_layer_leaves_behind_whatever_may_not_follow`, and seeds 780100622 and 780102775.

**Cost.** One byte in a player's change that is no plain move. A change to another object right behind a login waits for one read of the avatar, as it did for a token that has layers.
