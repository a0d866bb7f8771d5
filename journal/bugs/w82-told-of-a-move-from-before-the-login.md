# W82. A game is told of a move that its login has replaced

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A service moved an avatar during its grace period, and the player logged in again elsewhere. TypeScript and C said `moved`, with the service's place, 800 m from where the avatar then was.

**Cause.** Frames begin as soon as the avatar exists, which can be before the new login commits. The SDKs took the earlier session's unacknowledged move for their own.

**Fix.** A move counts only if it is no older than the session's login, so none is told before the login's answer.

**Test.** `a_game_is_not_told_of_a_move_that_its_own_login_replaces` in `cli/tests/sdk/avatars.rs`, and `a service's move is told only if…` in `session.test.ts`.

**Cost.** None.
