# H1. One large entry sets off elections without end

State: fixed.

## How it showed

A service created 20,000 objects of 5 kB at once, or moved them all over a border, on links of 1 Gbit/s. The region changed owner dozens of times, regions that had no part in it paused, and the changes were often never answered.

## Cause

Batches, shipments and entries were bounded in count, and reached 42 MB. Each crossed a link in one piece, with the heartbeats behind it. The followers deposed the leader before its entry arrived,
the sender gave up and sent it all again, and the next leader met the same fate.

## Fix

**Bulk waits at its source.**

- A gateway has at most 1 MiB of data and properties on its way to one owner (`gateway/src/window.rs`). Writers with little waiting may use twice that, and each region always gets 16 kB, so a backlog delays nobody else.
- All of one server's handoffs share a window of 1 MiB, of which each pair of regions always gets 4 kB (`host/src/courier.rs`). While it is over half full, a handoff is sent again half a second later than usual.
- An entry takes no more commands once it has 2 MiB, and a leader proposes no more while 4 MiB are uncommitted.

**Signs of life pass what is left**, such as feeds and the entries for a server that catches up. A link counts as congested for 3 s after it has had a backlog, or 128 kB at once.
Meanwhile a leader and its followers exchange small signs of life. Those, votes and the servers' own heartbeats are copied to a second connection, which is dialled only then.
They keep a leader in office for 3 s at most, since one whose links are slower than that is better replaced.

## Failed attempts

The first version had one window for each pair of regions, and no second connection. It passed the cases above. But when 12,000 such objects in 64 regions all changed region, at 200 Mbit/s,
there were 125 changes of owner in 40 s, and 11,624 moves had no answer. Now there is no change of owner, and the longest pause is 0.9 s.

Sending Raft's own heartbeats past the backlog was rejected on paper. For each answer the library sends a follower that lags another megabyte, so the backlog would feed itself.

## Tests

- `a_backlog_of_large_changes_goes_a_window_at_a_time_and_holds_no_other_writer_up`
- `all_of_a_servers_regions_share_one_window_and_each_gets_a_little`
- `a_flood_of_commands_is_cut_into_entries_of_a_bounded_size_in_order`
- `links_that_are_congested_either_way_set_off_no_election`, and the story after it
- `a_server_behind_a_congested_link_is_still_heard` and `the_express_lane_passes_a_backlog_on_the_hosts_lane`

## Costs

One gateway sends one owner at most a window of data for each round trip of a commit, however fast the link is. We did not measure that limit. Changes that carry no data are not counted.
A leader whose main link is stuck, while the second connection works, is replaced after 3.6 s instead of 0.6 s. Each pair of servers may have one more connection.
