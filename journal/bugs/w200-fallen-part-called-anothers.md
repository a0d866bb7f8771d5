# W200. A player is told that her own fallen part is another's

**State:** fixed. The servers were wrong, and the checker is unchanged.

**Found by** `simulate 311121 --rules`, as two refusals with no cause.

**The trace.**

| second | what happened |
| --- | --- |
| 4.7 | A player hangs 800005 on her 800003. Both end up on layer 11, which she has |
| 6.1 | Two servers lose power, and region 4 stops |
| 6.4 | A service sells 800003 |
| 7.6 | Her avatar moves into region 4, and is stuck there |
| 8.0 | Her connection moves. The new session learns her layers only from a frame or from a read of the avatar, and can get neither |
| 11.7 | The buyer deletes 800003. 800005 falls off, in region 0. By [S16](s16-sellers-and-cameras-see-too-much.md) it is hers again only if she has its layer |
| 11.8, 14.2 | She changes 800005. The session gives up waiting, and sends each change on with no layers and the veto `UNAVAILABLE`. Region 0 answers `NOT_OWNER` |

**Cause.** A region asks whether a change is a stranger's before it looks at the veto, so that the answer doesn't show whether an id is in use. Until fallen parts, that question needed only the token. Now it can need the layers, and the region took "unknown" for "none".
The same went for the veto `FORBIDDEN`, which a new connection's view can give for an unseen parent before it has named any layers. That case was found by reading.

**Fix.** If the player owns a fallen part, those vetoes are its answer (`rights::refusal_of_stranger`). Every other use of the layers already came after the veto. The receipt differs, so entries up to format 12 keep the old rule.

**Options not taken.**

- Change only the answer, and keep the receipt. That needs no new format, but a retry through a healthy server would recall `NOT_OWNER`.
- Let any veto win over `NOT_OWNER`. A seller could then leave receipts for `OVER_LIMIT` on what she has sold, which are not folded as a stranger's are. And `FORBIDDEN` for an id that the token lacks would come at once, while an unused id's is held back.

**Tests.** `a_player_whose_layers_cannot_be_learned_is_not_told_that_her_fallen_part_is_anothers` in the simulator's stories, `a_fallen_part_is_not_said_to_be_anothers_when_its_players_layers_may_be_unknown` in `crates/region/tests/carrying.rs`, and the seed.

**Cost.** None for a change that is accepted.
