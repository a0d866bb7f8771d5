# S302. A token with no layers builds on a private layer

**State:** fixed.

**Found by** `world`, a model-run check of 0.3.0.

**How it showed.** A session with no layers said Hello, sent no login, and at once created a child of the avatar that a stronger token had left on layer 7. It then took the child off, and kept it there.

**Cause.** Each creation reads the avatar for its pin, and the session took that avatar's layers for its own, whoever had logged in as it. The region then intersected them with themselves.

**Fix.** The read says whether the reader is logged in as the avatar. If not, only the layers that its token has count, and the pin. The region had the same mistake where it asks whether a player sees a fallen part, so both now call `layers_seen`.

**Tests.** `a_weaker_token_builds_nothing_on_the_layer_of_an_avatar_that_a_stronger_one_has_left`.

**Cost.** One byte in the answer to that read.
