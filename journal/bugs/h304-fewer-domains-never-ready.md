# H304. When domains are lost, servers never become ready

**State:** fixed. The check `operator`, a model-run check of 0.3.0, found all three.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a forced recovery on the last rack, every server answered `/ready` with 503. | The plan moved regions within the rack, and still named the lost servers. A lone voter gave a neighbour a vote only if the plan named one server. | Servers that are off duty don't count for that, nor for dropping the old voter afterwards (`is_confined`). | `a_region_whose_other_domains_are_lost_moves_within_the_last_and_spreads_again_when_they_return` |
| A lost server that returned in another copy's rack stayed `joining`. | The plan was made again only when the available servers changed, and it waited for votes that no leader would give. | A plan with two copies in one domain is outdated. | `a_lost_server_that_returns_on_anothers_machine_is_no_longer_planned_beside_that_one` |
| An upgrade waited for drained servers, though its check had found nothing. | The check left out empty servers, and the majority didn't. | Both leave them out. | `servers_that_have_been_drained_are_not_waited_for` |

**Cost.** Each of the coordinator's rounds goes through the plan once more.

**Not done.** No test plays the planner and replication together on random histories of domains. A new server still stays unready while one of only three domains is down: that is [L202's rule](l202-ready-lets-the-last-copies-go.md), since its readiness is taken as leave to delete another.
