# D335. Two late frames

**Found by** two pinned seeds, which [other changes](w330-seeds-that-lose-events.md) had sent on new courses.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| `113301514 --links 120`, 8 ms late | A teleport's first frame waited 128 ms for a quiet region to pass its floor. The region had changed hands just as it was asked, and nobody asked again. | The mirror asks the next owner. | `a_stamp_that_was_awaited_as_a_region_changed_hands_is_asked_of_its_next_owner` |
| `510408 --tumble`, 0.2 ms late | A move had waited behind [a queue of attachments](queue-of-attachments.md). It came a step after their early turn, and waited out a whole tick. | A change within two steps of an attachment gives an early turn too. | `a_change_that_comes_just_behind_an_attachment_does_not_wait_out_a_tick_either` |

**Cost.** At most one more question when a region changes hands, and one more early turn for an attachment.
