# The check of 0.3.0

A model tester that wrote none of the servers' code recorded clients on real processes while servers failed, and held the records to the brief and the guides.
"Held" means only that the named runs showed no violation.

**No run lost an acknowledged change, showed a hidden thing, or sent a wrong state. Three kinds of promise are broken:**

1. **Near objects pause for up to 21 s in a deep overload**, where 5 s is promised. That is [D3](bugs/d3-overload-freezes-near-objects.md).
2. **The 250 ms were missed** in 10 of 13 outside runs, from 2 to 15,706 times in a run. They shared the machine with each other, so we can't say how much of that is the servers'.
3. **Control ended while its holder was logged in**, once. The holder had logged out and come back just before. [The limits](../docs/concepts/limits.md#a-client-can-be-left-in-doubt) now state that case.

## What was run, and on which commit

**Every verdict is of 43a93615**, unless it names another commit. One rule of the servers changed afterwards, in 315b508d: a stand-in founds no team while over four servers are slow. [A few runs](#after-the-last-change) were repeated with it.

| name | what it is | size |
| --- | --- | --- |
| outside | A recorder and checker in Go, written from the guides alone. Five servers, 100 to 240 viewers and up to 3,000 objects, with attachments, layers, events, control, rules and calls | 13 runs, 45 faults, 24 million changes. It caught 52 of 52 planted corruptions at 34cc793f |
| games | The tester's programs on the SDKs, with TLS and tokens. Every few seconds servers are killed, frozen, cut off, stopped, drained or wiped, or the directory is killed. They judge answers, and not deadlines | 18 runs and about 150 faults. Four used etcd, and three had games in Rust, C and C# beside TypeScript |
| crowds | `meridian bench concert --faults mixed`, with 2,500 fans, and with 1,200 who wear ten attached things each. These use our own checker | Three runs, 9 million changes |
| audit | [Our audit](../docs/testing/audit.md), with a crowd of 1,500, a kill, a pause and a wipe | 1.9 million changes. **It passed, deadlines included.** Its whole plan of faults passed at 34cc793f, without deadlines |
| scripts | One script for each bug that a tester has found, on real processes | [254](#the-scripts) |

The outside runs went six at a time, on four cores each of a machine with 32, beside the crowds on the other eight. The host withheld about 5% of the CPU. The outside checker found its own clients prompt enough to judge deadlines in all 13.
The bench called all three crowds invalid, since its workers were late in reading, so their deadlines count for nothing. Two had no miss all the same. The third had 590,000, and other runs had shared its cores as it began.

## Whatever fails

| promise | verdict | evidence |
| --- | --- | --- |
| `lost`: an acknowledged change is never undone | held | outside, crowds, audit, games. Those include empty disks, old disks, and every server killed at once |
| `two_owners`: one region and one content for a version, and one region for a group | held | outside, crowds, audit |
| One holder at most, and no change in an ended term | held | outside, audit |
| Control doesn't end by itself while its holder is logged in | **broken** | Once, at e3bedbb5: see [the alarms](#alarms-that-were-traced). It held in all other runs |
| `replayed`: at most once, and in each session's order | held | outside, crowds, audit |
| `order`, of versions and of events | held | outside, crowds, audit, and the games in all four SDKs |
| `stream`: enter, update, leave, and no child without its parent | held | outside, crowds, audit |
| `wrong_state`: only accepted and visible states; revocations last; cameras are unseen | held | outside, crowds, audit |
| `flicker`: no leave without a cause | held | outside, crowds, audit |
| `exceeded`: owners, reserved fields, movement rules and parcels | held | outside, audit |
| `diverged`: sets end as the stored world | held | outside, crowds, audit |
| A server with an old or empty disk catches up before it answers | held | outside, audit, `old_disk_rolls_world_back`, `returning_servers_serve_old_copy` |

## Deadlines

| promise | verdict | evidence |
| --- | --- | --- |
| `late`, `leaked` and `stale`, for states and events | **broken** on this machine | The audit and three outside runs had no miss. The other ten are in the next table |
| The same for players 120 ms away | **broken** | 12 misses in 45 s with no fault, all in one second and at teleports. The worst took 259 ms |
| `refused`: a legal change or login is accepted and answered | held | outside, audit |
| One machine's failure pauses updates for at most 5 s | held | A kill paused a set for 0.3 to 0.5 s, a partition for 0.4 to 1.2 s, and a freeze for 2.0 s. So the goal of 0.6 s for a kill was met, and that of 1 s for the others was not |
| An overload pauses near objects for at most 5 s | **broken** | The next table |
| Deadlines hold again 5 s after an overload | **broken** on this machine | `squeezed`, `starved` and `two-slow` each had misses in normal time |
| A drain or a restart costs players nothing | **broken** on this machine | 619 misses in a run of drains, stops and exports. [D24](bugs/d24-drains-and-exports-make-players-late.md) is open |
| A crowd's nearest and featured objects are fresh | held in part | The audit's crowd. The bench's runs were invalid |
| Logins are refused first, then distant objects slow, then writers wait | not checked | All three were seen, but nothing judged their order |
| 256 servers carry the whole world, and one region 20,000 avatars | not checked | They need more machines. [The benchmarks](../docs/testing/benchmarks.md) have those runs |

| outside run | what it does | longest pause | misses in normal time |
| --- | --- | --- | --- |
| `squeezed` | All five servers get 0.67 cores for 20 s, and then 0.19 | **18 s and 21 s**, of near objects | 627 |
| `starved` | One server gets 0.04 cores. Then each runs for 20 ms in turn. Then all freeze for 10 s | 2.8 s of any object. **12 s** of near ones. 12.8 s of any | 6,492 |
| `two-slow` | Two servers share 0.07 cores for 60 s | 4.0 s, of any object | 289 |
| `slow-disk` | A disk is slow, in three degrees, and another server is killed | 0.3 s of any object, and 0.8 s of an answer | 2 |
| `processes` | Kills and freezes, of one server, two and all | 2.0 s for one server | 1,119 |
| `partitions` | Six kinds | 1.2 s | 15,706 |
| `planned` | Drains, orderly stops and exports | | 619 |
| `storm`, `stops-stacks` | Faults that overlap, and two servers down | | 48 and 54 |
| `calm-120ms` | No fault | | 12 |
| `disks`, `blackouts`, `storm-stacks` | Old and empty disks, and all servers killed | | none |

`starved`'s figure includes one logout whose session closed after 2.03 s, where 2 s is promised.
At 6eda687e the first four ran beside builds and tests. Only `slow-disk` could judge deadlines then, and paused for 1.1 s.

## The economy, instances and the journal

These are all from the games.

| promise | verdict | evidence |
| --- | --- | --- |
| No frame has private properties, and a player's own never go back and end current | held | All four SDKs |
| A private change takes no version, and can't be noticed | not checked | Only the simulator's test of secrecy judges that |
| A condition is judged as the change commits | held | Contested counters ended at the number of accepted additions, in all four SDKs |
| A deal is made wholly or not at all, and its id has one outcome | held | 968 answers that a deal was made, with no gold made or lost. 765 ids gave the same outcome when asked again, also in an imported world |
| An export has each deal wholly or not at all | held | 23 exports under faults |
| A deal's outcome lasts for an hour | not checked | No run was that long |
| Locks hold against the owner | held | 49 ways to try, with no fault. The lock on deletion also under faults, in Rust, C and C# |
| A find has all that passes throughout, and nothing else | held | About 1,500 finds while groups teleported and swapped parts, in all four SDKs |
| A pinned player and what it creates stay on its layer, whatever players or services do to its vehicle | held | A public witness saw none. An earlier form of that game saw 8 at 6eda687e, which was [S202](bugs/s202-a-service-reveals-a-pinned-player.md) |
| A parcel on one layer binds there, even for what is carried from another | held | Eight players carried things about one, and none was ever left on it |
| A journal's reader gets each edit once, with its author, or a gap | held | Readers that kept crashing, and a journal of 4,096 bytes. Cursors and deals' entries also in Rust, C and C# |
| The faster tick gives the rate that was asked for | held in part | 10, 17 and 24 updates a second for 0, 12.5 and 25. A service's object gave 33 to 38 for 50, as [the guide](../docs/operating/sizing.md#a-faster-tick) warns |
| A rollback's dry run changes nothing and foretells it, and what is spared or sold stays | held | 38 random rollbacks under faults |
| A rollback names each part that it puts down | held | 48 such parts, each named by both runs, and none named falsely |
| An upgrade from c9aa2778 keeps sessions, sets, objects and parcels | held | Under load. The longest wait was 4.4 s. The old release then refused the folder, and its export opened in a new world |
| `check-upgrade` says what will happen, and new commands don't change an old cluster | held | The same run |

## The other guides

| promise | verdict | evidence |
| --- | --- | --- |
| Answers are true for ten minutes, and a refusal means that nothing was made | held | outside, `retry_limit`, `forgotten_after_a_long_stop`, `refused_term_is_made_later` |
| A read or scan has all that was acknowledged, and a scan is of one moment | held | outside, audit |
| Sessions move between servers, and a second login or a ban ends the first | held | outside, audit. One close was 32 ms late |
| An avatar expires only after its grace, and stopped time doesn't count | held | outside, `avatar_expires_before_its_grace`, `vanished_rider_lingers` |
| A first frame has the nearest objects, and a server speaks every 250 ms | **broken** on this machine | 30 first frames and 26 silences, which are among the misses above |
| Attaching keeps the pose, and players can't steal or trap | held | outside, `theft`, `stowaway`, `forged_parents` |
| A hidden object is in no frame, read or answer, and a revocation takes 300 ms | held | outside, `leaks`, `revoked_layer_stays_open_in_a_split` |
| Events reach only those in range, and subscribers get the state first | held | outside, `subscriber_event_without_state` |
| Calls and messages come at most once, in order, with a true outcome | held | outside, `calls_in_an_outage_are_left_in_doubt` |
| Slow readers and narrow links keep exact sets | held | outside, `slow_reader_falls_ever_further_behind`, `narrow_link_queues_old_state` |
| Tokens, keys and certificates are checked, and defaults are safe | held in part | `bare_public_key_is_a_secret`, `renewed_token_expires`, `any_web_page`, `proxy_on_loopback_needs_no_token`, `expired_certificate_is_all_well`. The table of roles was not gone through |
| The exact limits of sizes, windows and caps | not checked | They were [at 56609182](check-after-0.2.md) |
| No input makes a decoder panic | not checked | Nothing was fuzzed |
| The SDKs reconnect and retry by themselves | held | games, and the scripts named after each SDK |
| The guides' examples, the town, the inspector, and what C and C# allocate | not checked | Only our own tests cover them |
| The world goes on with the directory down, and with etcd | held | games, `restart_without_directory`, `etcd_behind_one_address`, `recovery_fills_etcd`. etcd's client certificates were not tried |
| Damaged, full and hung disks lose nothing that has two sound copies | held | `one_bit_in_each_log`, `only_copy_cut_short`, `own_garbage_fills_the_disk`, `hung_disk_goes_unreported` |
| Containers, names, and replacing servers by `/ready` | held | `containers_on_one_machine_are_three_domains`, `name_with_two_addresses`, `process_one_ignores_sigterm`, `rolling_replacement_by_ready`. No Kubernetes cluster was run |
| An export is one instant, and an import undoes nothing | held | outside, `export_is_no_cut`, `export_loses_objects_at_a_change_of_owner`, `slow_import_hangs_child_on_reused_id` |
| The times of exports and imports of four million objects | not checked | They are a benchmark |
| Drills never touch the live world, and a safe recovery loses nothing | held | `drill_reaches_live_world`, `safe_recovery`, `forced`, `salvage_omits_rules` |
| Folders of 0.1.0 and 0.2.0 open, and old servers can't lose a change in an upgrade | held | `upgrade_beside_old_servers`, `old_folder_tried_by_first_release`, `thing_held_through_upgrade_stays_on_parcel` |
| A wrong clock changes no answer | held | `clock_at_1970_stops_the_world`, `fast_clock_ends_sessions`, `wrong_clock_voids_all_bans` |
| Every documented metric exists, and alerts fire | not checked | No Prometheus was run |

## Alarms that were traced

All but the last row came from earlier commits, on a machine with a load of 60 to 150. Several such runs also never became whole again, since their servers stayed short of CPU.

| alarm | what it was |
| --- | --- |
| 17 `flicker`, in three runs of `two-slow` with seed 83. This is [the one that was untraced](the-concert-at-the-edge.md#untraced) | No bug. Each child had a change of parent under way for over 3 s, so it was a lost child, which the promise allows. The outside checker still had the rule of 0.2.0, and was given today's. It can't see whether the parent had gone on |
| 11 `hidden` | The checker. Two sessions logged in as one camera, and it overlooked that both tokens allowed that |
| 1 `lost`, 1 `two_owners`, 1 `misplaced` and 29 `wrong_state`, all of one object | **Control ended while its holder was logged in.** It had logged out, was back within 4 s, and went on in its old term. About 10 s after the logout, that term ended. We infer that a region's check found the avatar gone, and that its answer was slow. The checker blamed a later logout, and so misjudged that version. Nothing was lost |
| 35 `UNAVAILABLE` that seemed too early, of which a dozen were read | Those were players' changes that had waited for over 2 s, and reads for over 5 s, as the protocol allows. The checker counted from the latest fault, and the machine was overloaded before it |
| 1 `UNKNOWN_PARENT` | Right. The vehicle was on a layer whose grant had yet to commit |
| Three rollbacks and one upgrade failed at 43a93615 | The tester's scripts. One took no notice when a command failed while the directory was down, and so once rolled back to an older export. The other put an object exactly where a player stood, and took its leave for a fault. Both were mended and run again |

## After the last change

Nine runs were repeated at 3ebfad0a, whose servers are those of 315b508d. They were five games, `squeezed`, `stops-stacks`, `storm-stacks` and the dressed crowd. **None had a loss, a leak or a wrong answer.**
They went two at a time on four cores, beside other tests, and the four that judge deadlines all missed some. `squeezed` paused near objects for over 20 s, and its misses included 1,149 `refused`.
None of them tests the new rule itself, since five servers are too few for it. The scripts were not repeated.

## The scripts

**251 of 254 pass.** The scripts are the testers' own, and are not in this repository.

| script | result |
| --- | --- |
| `griefer_outlasts_replace` | Shows a stated limit: [a rollback](../docs/operating/backups.md#one-area) leaves a vehicle that has a rider alone |
| `power_cut_waits_for_all` | Shows a stated limit: after a power cut, [a region waits for all three servers](../docs/concepts/limits.md#a-region-can-stop) |
| `stopped_region_starves_new_views` | Proves nothing. It finds no placement that suits it, as before |

Two of those that pass were mended first. `name_with_two_addresses` now names three failure domains, since servers on one kernel are one by default. `halted_player_logs_in_anywhere` now accepts the refusal that [W38](bugs/w38-legal-changes-are-refused.md) decided on.

**The separate controls ran only at 6eda687e.** There all 150 passed, though ten needed a second run with fewer scripts beside them. So did six of the scripts themselves. `feed_restarts_without_end` showed its bug in that second run, with a load of 80, and passed at 43a93615 on cores of its own.

These pass:

    any_web_page, area_restore_dismantles_a_tram, area_restore_drops_junk_in_the_area, attachment_waits_a_step_at_each_hop,
    avatar_expires_before_its_grace, avatar_never_expires_after_clock_glitch, backlog_of_attachments_outlasts_recovery, ban_that_ends_nothing,
    ban_waits_for_stopped_keeper, bans_void_after_a_clock_glitch, bare_public_key_is_a_secret, boarding_refused_while_view_is_late,
    burst_of_detachments_stalls_servers, burst_of_scans_stops_region, bus_frozen_by_stopped_region, c_gentle_stop_loses_replies,
    c_renewal_breaks_a_transfer, c_token_ignored_until_connected, calls_in_an_outage_are_left_in_doubt, camera_token_sees_a_subscription,
    checker_misses_loss_of_untraced, child_carried_by_former_parent, claim_told_wrong_term_after_recovery, clock_at_1970_stops_the_world,
    colliding_parents, command_for_a_drill_hits_the_live_world, containers_on_one_machine_are_three_domains, copy_writes_to_live_world,
    crash_during_rolling_restart, crash_while_a_domain_restarts, create_counts_servers_that_have_gone, csharp_logout_without_avatar,
    csharp_move_undoes_teleport, csharp_null_data_erases, cut_off_start_forgets_fresh_changes, damaged_log_never_starts, delete_ignores_its_term,
    deleted_parent_enters, deleted_parent_stays, deletion_forgotten_early, directory_held_shut, drain_undone_by_pause, drained_server_is_waited_for,
    drill_of_some_folders_never_runs, drill_reaches_live_world, drop_at_the_edge_refused, etcd_behind_one_address, etcd_loses_seats_at_second_restart,
    etcd_pause_kills_server, event_of_a_life_that_never_entered, events_lost_at_a_teleport, every_close_is_normal, expired_certificate_is_all_well,
    expired_token_let_in_at_boot, expiry, export_drops_revocations, export_is_no_cut, export_loses_objects_at_a_change_of_owner, export_never_ends,
    export_of_large_region, failed_log_line_kills_server, failed_order_fires_later, failing_server_never_replaced, far_move_circles_for_ever,
    fast_clock_ends_sessions, feed_restarts_without_end, firefox_login_waits_for_hung_server, first_frame_lacks_the_nearest,
    flipped_bit_in_last_write, flipped_ledger_spreads, forced, forged_parents, forgotten_after_a_long_stop, forgotten_server_rolls_world_back,
    fractional_expiry_refused, fronts_link_down, frozen_passenger_is_driven_off, frozen_while_logged_out, full_directory_goes_unreported,
    full_network_is_never_found_slow, gentle_stop_loses_replies, given_up_servers_acknowledge, gives_up_on_waking, halted_player_logs_in_anywhere,
    healed_servers_are_declared_lost, healthy_directory_taken_for_down, heavy_region_freezes_viewers, holder_told_not_in_control,
    hung_disk_goes_unreported, hung_disk_is_flooded, idle_views_block_logins, idless_player_makes_forgotten, if_safe_after_forced,
    import_leaves_visitors_things_on_parcels, large_entry_livelock, large_set_ends_at_a_failover, last_words_stall_views_of_a_subscribed_region,
    late_child_on_next_life, later_recovery_overruled, layers_without_login, leaks, lease_outlasts_a_suspend, line_ends_in_secret_and_token,
    login_swings_for_free, logins_hold_whole_sets_in_memory, logout_during_transfer, logout_loses_its_answer, logout_sends_flag_home,
    logout_teleports_passenger, long_account_cannot_be_banned, long_drill_takes_live_directory, looping_plane_spins, machine_dies_during_drain,
    machine_restored_with_directory, memory_grows_with_square_of_regions, minority_serves_no_views, minority_takes_all_after_an_orderly_stop,
    mutual_attachments_pass_each_other, name_with_two_addresses, narrow_link_queues_old_state, needs_text_decoder, nested_creation_is_late,
    new_change_to_stopped_region_hangs, new_changes_forgotten_after_restart, new_owner_glues_to_hand, new_world_lost_in_power_cut,
    newcomer_takes_an_id, newcomer_unknown_to_a_cut_off_server, no_one_change_jails_everyone, nobody_is_nearest_at_a_spawn_point,
    old_child_on_new_life_after_reconnect, old_directory_reuses_id, old_disk_rolls_world_back, old_folder_tried_by_first_release,
    old_map_strips_copies, old_recovery_order_replayed, one_bit_in_each_log, one_hitch_throttles_for_good, one_new_disk_storm, only_copy_cut_short,
    operators_token_judged_by_one_clock, own_garbage_fills_the_disk, owner_that_cannot_commit_stays, parcel_makes_new_change_hang,
    parcels_set_off_elections, passenger_cannot_put_down, planned_restart_interrupts_calls, process_one_ignores_sigterm,
    proxy_on_loopback_needs_no_token, ready_before_bans_are_read, reconnect_keeps_deleted_object, recovery_fills_etcd,
    recovery_lists_no_logged_out_avatars, refused_ruling_is_in_force, refused_term_is_made_later, region_too_large_to_copy, remount_ends_new_session,
    renewed_token_expires, repeated_import_leaves_parcels_open, replace_takes_an_imported_lookalike, requests_circle_while_a_source_is_stopped,
    resent_ruling_is_made_twice, respawn_at_teleport_is_an_update, respawn_slides, restart_while_one_is_dead, restart_without_directory,
    resting_servers_serve_no_views, retry_limit, returning_servers_serve_old_copy, revoked_layer_stays_open_in_a_split,
    rider_misses_event_in_its_group, rider_misses_event_of_its_vehicle, rolling_replacement_by_ready, rush_of_handshakes_never_ends,
    rust_drops_early_message, rust_move_undoes_teleport, rust_slow_listener_holds_up_the_rest, safe_recovery, safe_recovery_undoes_deletions,
    salvage_drops_arrivals_after_a_gap, salvage_of_live_copy, salvage_omits_rules, salvage_prefers_old_rules, saved_files_lost_in_power_cut,
    saved_update_is_dropped, scan_on_a_slow_link_never_ends, seat_given_twice, second_address_never_tried, second_public_key_is_ignored,
    second_token_sheds_rules, seller_finds_sold_object, service_login_erases_gold, skewed_clock_lifts_caps, slow_failing_start_is_never_replaced,
    slow_import_hangs_child_on_reused_id, slow_network_on_one_server, slow_reader_falls_ever_further_behind, snapshot_blocks_links,
    sold_vehicle_leaves_buyers_parcel, split_keeps_old_session_and_layer, stale_child, stale_ledger_reuses_id, stale_route_refuses_healthy_object,
    steady_reader_never_fills, stopped_home_strands_running_object, stopped_region_blocks_logins, stowaway, stowaway_blocks_a_move,
    stranger_makes_forgotten, stranger_sends_4_mib_before_hello, strangers_use_up_files, stray_folder_halts_all,
    stray_folder_halts_true_servers_for_good, stuck_bus, stuck_host_keeps_clients, subscriber_event_without_state, subscriber_gets_respawn_as_update,
    subscriber_keeps_child_on_next_life, subscriber_loses_events, subscriber_loses_events_of_large_objects, takeover_forbids_own_layer, teleports,
    tested_folder_deletes_live_objects, theft, thing_held_through_upgrade_stays_on_parcel, torn_rewrite_ruins_log, true_server_halts_for_its_name,
    turn_parks_on_a_parcel, two_copies_in_one_domain, two_copies_on_one_machine, two_owners, typescript_drain_loses_messages,
    typescript_endless_loops, typescript_past_time_bans, typescript_saves_other_data, typescript_stuck_after_a_move, unknown_parent,
    unmounted_volumes, unpadded_claims, unreachable_newcomer_gets_its_share, unusable_token_key_replaces_the_good_one, up_after_drain,
    upgrade_beside_old_servers, vanished_rider_lingers, waits_on_a_paused_server, walker_waits_behind_heavy_handoffs,
    welcome_says_three_copies_while_one, worn_object_freezes_viewer, wrong_clock_voids_all_bans, wrong_directory, zombie_evicts_replacement.
