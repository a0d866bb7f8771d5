# A check of 157 promises, at 56609182

A model tester that wrote none of the code made these runs. Each P number is a promise of the brief or of 0.2.0's guides. "Held" means only that the named runs showed no violation.
The machine's load was 30 to 115 on 32 cores, so small lateness proves little. Several of the bugs named here [have been fixed since](bugs/README.md), and the check has not been repeated.

- **A** is a recorder and checker that was written from the guides alone: 5 servers, 80 viewers and 600 objects, with all features. Its 20 judged runs had 14.9 million changes. It caught 52 of 52 planted corruptions. A suffix names one run's faults.
- **B** is the tester's own checker, on the TypeScript SDK: 12 runs with crowds of 1,500 to 2,700, most under faults. No corruptions were planted to test it.
- **TS** is our own TypeScript tests, so it is not independent.
- Any other name is a tester's script, on real processes.

## Alarms other than lateness

| alarm | verdict |
| --- | --- |
| 3 `wrong_state` | The servers: W66. |
| 2 `lingered` | The servers: S15. |
| 25 `flicker` | A lost child left as its parent went on. That was our wider exception, which is undone (W31). |
| 2 `wrong_event` | The viewer rode within 2 m of the emitter. The server measured to the id's next life, and happened to be right. |
| 1 `wrong_event` | The checker: one tick came as three frames. |
| 31,654 `refused` | The harness ended its excuse before it had restarted the last server. |
| 4 `hidden` | Refusals after 244 ms, while a server's clock ran 10% fast. |
| 1 `misplaced` | It fits a put-back to the millimetre. The parcel was not checked. |
| A few `missed_event` just after recoveries | **Not settled.** |
| Frames paused for 8.7 and 11.4 s in B, on short cores. Two viewers stayed `throttled` in a still world. | **Not traced.** |
| `restore-directory` failed on an old directory, in two runs | **Both records are unjudged**, and the messages were not kept. |

## Verdicts

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | held | A: no `lost` in any run; B |
| P2 | **broken** | known L33, after a forced recovery: `given_up_servers_get_five_seconds` (shows). Otherwise held: A, B, `two_owners` (passes) |
| P3 | held | A, B: no `order` |
| P4 | **broken** | `late` in A-planned (drains, known D24) and most other runs. The cores were short, so not traced |
| P5 | **broken** | `leaked`, as P4 |
| P6 | **broken** | known D3: 11 s in A-slowdisk's stutter |
| P7 | **broken** | W66; otherwise held in A, B |
| P8 | held | A, B, `limits` (passes). The grid itself can't be seen from outside |
| P9 | not checked | needs 256 servers; known D6 |
| P10 | not checked | needs far more than 6 cores; known D6 |
| P11 | held in part | A, B border: no duplicates or gaps; the rate of crossings was not measured |
| P12 | **broken** | S15, with a login into a stopped region; known S18: `superseded_writes_after_the_other_left` (shows) |
| P13 | held | A-disks, A-lost, `old_disk_rolls_world_back` (passes) |
| P14 | **broken** | known L33 (see P2). Otherwise held: A, `seat_given_twice` (passes), `tested_folder_deletes_live_objects` (passes) |
| P15 | held | A-directory, `restart_without_directory` (passes) |
| P16 | held | another tester ran 8 programs of 0.1.0's guides and 16 of 0.2.0's |
| P17 | held in part | `upgrade_sweep first` (passes), `old_folder_tried_by_first_release` (passes); not every format |
| P18 | held | A-odd, `two_copies_in_one_domain` (passes), `two_copies_on_one_machine` (passes) |
| P19 | held | `welcome_says_three_copies_while_one` (passes) |
| P20 | held | A-stops, A-lost, `new_change_to_stopped_region_hangs` (passes), `parcel_makes_new_change_hang` (passes); the alarms above |
| P21 | held | A-odd, A-disks |
| P22 | held | A, B |
| P23 | held | A, B |
| P24 | held | `limits` (passes) |
| P25 | held | A, B, `limits` (passes) |
| P26 | held | A, B, `respawn_at_teleport_is_an_update` (passes) |
| P27 | held | A, B; the alarms above |
| P28 | held | A, B: no `diverged` |
| P29 | **broken** | `stale` for 9 s beside a stopped region (A-stops, known D21), and in drains (D24) |
| P30 | **broken** | known D25: `first_frame_lacks_the_nearest` (shows), and every run of A |
| P31 | held | `featured_ages` (passes), 2,200 movers, no fault: near and 64 featured at most 113 ms old, the rest 1.61 s. In B they were seconds old, while its one process stalled, so B judges no ages |
| P32 | held in part | `featured_ages` (passes), calm: near and featured 112 ms, the rest 510 ms; `nobody_is_nearest_at_a_spawn_point` (passes). The halving of bytes was not measured |
| P33 | held | B (1 to 80 kB/s, stalls of 4 s: exact sets), `limits2` (passes), `one_hitch_throttles_for_good` (passes); see the last lead |
| P34 | held in part | nothing dropped in A-slowdisk; the order of giving way was not checked |
| P35 | held | A-clocks2, A-clocks3, B |
| P36 | held | A, `refused_term_is_made_later` (passes), `refused_ruling_is_in_force` (passes) |
| P37 | held | `retry_limit` (passes), `forgotten_after_a_long_stop` (passes) |
| P38 | held | A, B |
| P39 | held | A: no `stale_read` |
| P40 | held | A |
| P41 | held | A, B |
| P42 | **broken** | S15, with a login into a stopped region. Logouts: `logout_loses_its_answer` (passes) |
| P43 | held | A (freeze40, split45), `avatar_expires_before_its_grace` (passes), `vanished_rider_lingers` (passes) |
| P44 | held in part | A, but for 18 `silent` in A-slowdisk (up to 373 ms) and A-far, on short cores |
| P45 | held | `limits` (passes), `every_close_is_normal` (passes) |
| P46 | held | `limits` (passes) |
| P47 | held | A |
| P48 | held in part | A, TS, but the alarms above is not settled |
| P49 | held | `limits` (passes) |
| P50 | held | A, `theft` (passes) |
| P51 | held | A, B: no `orphan` or `torn` |
| P52 | held | A-lost (the alarms above), `deleted_parent_stays` (passes), `bus_frozen_by_stopped_region` (passes) |
| P53 | held | A |
| P54 | held | `limits` (passes) |
| P55 | held | `stowaway` (passes), `stowaway_blocks_a_move` (passes) |
| P56 | held | A, `theft` (passes) |
| P57 | held | `limits` (passes), A; the time as P4 |
| P58 | held | A, B, `leaks` (passes). Known S16 was not retried |
| P59 | held | A, `export_drops_revocations` (passes), `revoked_layer_stays_open_in_a_split` (passes) |
| P60 | held | A, `layers_without_login` (passes) |
| P61 | held | `leaks` (passes) |
| P62 | held | A, `limits` (passes), `camera_token_sees_a_subscription` (passes) |
| P63 | held | A, `limits` (passes), `delete_ignores_its_term` (passes) |
| P64 | held | `limits` (passes) |
| P65 | held | A |
| P66 | held | A, B |
| P67 | **broken** | W66 (an event from out of range); also `late_event`, and the alarms above |
| P68 | held | `event_budget` (passes): 726 near and 20 far delivered, and 1,654 counted, of 2,400 |
| P69 | **broken** | W66 sends more than this; nothing was lacking in A |
| P70 | held | A, `subscriber_event_without_state` (passes) |
| P71 | held | `limits` (passes) |
| P72 | held in part | A, B: nothing rounded, and plain clients got plain frames. The 40% was not measured |
| P73 | held | A's and kit.py's clients work from the documents; `limits` (passes) |
| P74 | held | `limits` (passes), B |
| P75 | held | A, B |
| P76 | held | A, `saved_round_trip` (passes) |
| P77 | held | A, `limits` (passes) |
| P78 | held | `limits` (passes) |
| P79 | held | A, `saved_update_is_dropped` (passes), `service_login_erases_gold` (passes) |
| P80 | held | `limits` (passes). What is left of S13 and W38 was not retried |
| P81 | held | A, `frozen_passenger_is_driven_off` (passes) |
| P82 | held | A, `typescript_stuck_after_a_move` (passes) |
| P83 | held | A, `turn_parks_on_a_parcel` (passes); not the limit of 128 |
| P84 | held | `logout_sends_flag_home` (passes), `sold_vehicle_leaves_buyers_parcel` (passes). What is left of W39 was not retried |
| P85 | held | A, `ban_waits_for_stopped_keeper` (passes) |
| P86 | held | A: no `wrong_talk` |
| P87 | held | A, `planned_restart_interrupts_calls` (passes) |
| P88 | held | `limits2` (passes) |
| P89 | held | `limits` (passes), `bare_public_key_is_a_secret` (passes) |
| P90 | held | `limits` (passes), `renewed_token_expires` (passes) |
| P91 | held | `limits` (passes) (a sample of the table) |
| P92 | held | `limits` (passes), A; the alarms above |
| P93 | held | `limits` (passes), `any_web_page` (passes) |
| P94 | held | `limits` (passes), `unusable_token_key_replaces_the_good_one` (passes); mutual TLS was not probed |
| P95 | held | `limits` (passes); in B the default caps refused no legal move under faults |
| P96 | held | `limits` (passes) |
| P97 | held in part | `stranger_sends_4_mib_before_hello` (passes), `limits` (passes); no fuzzing |
| P98 | held in part | TS (the JavaScript examples, and up), `up_after_drain` (passes); not the other languages' examples |
| P99 | held | B, `gives_up_on_waking` (passes), `second_address_never_tried` (passes), `narrow_link_queues_old_state` (passes) |
| P100 | held | TS |
| P101 | held | TS |
| P102 | held | TS, `remount_ends_new_session` (passes) |
| P103 | held | TS, `looping_plane_spins` (passes), `respawn_slides` (passes) |
| P104 | held | TS, `typescript_saves_other_data` (passes) |
| P105 | held in part | `rust_slow_listener_holds_up_the_rest` (passes), `rust_drops_early_message` (passes) |
| P106 | held | `sdk_programs` (passes), without sanitizers |
| P107 | not checked | no script lets 262,144 events wait in C |
| P108 | held | `sdk_programs` (passes) (misuse.c) |
| P109 | held | `sdk_programs` (passes) (misuse.c) |
| P110 | held in part | `sdk_programs` (passes), `csharp_null_data_erases` (passes) |
| P111 | held | `sdk_programs` (passes) |
| P112 | held in part | TS, `sdk_programs` (passes); not all of it in Rust |
| P113 | held | TS (town.test) |
| P114 | held | A-directory |
| P115 | held in part | `etcd_pause_kills_server` (passes), `recovery_fills_etcd` (passes) (with operating.py mended for empty values); no client certificates |
| P116 | held in part | A-directory, `old_directory_after_restore` (passes); the alarms above and 12 are not settled |
| P117 | held | `zombie_evicts_replacement` (passes), `true_server_halts_for_its_name` (passes) |
| P118 | held | `limits2` (passes), `unmounted_volumes` (passes) |
| P119 | held | `flipped_bit_in_last_write` (passes), `one_bit_in_each_log` (passes) |
| P120 | held | `only_copy_cut_short` (passes), `damaged_log_never_starts` (passes) |
| P121 | held in part | `flipped_ledger_spreads` (passes); not identity.toml |
| P122 | held | A-odd, `failed_log_line_kills_server` (passes) |
| P123 | **broken** | known D24: A-planned and A-roll are late, on short cores. No wrong answers |
| P124 | held | A-lost, `failing_server_never_replaced` (passes) |
| P125 | **broken** | known H49: `machine_with_etcd_leader_dies_during_restart` (shows). Otherwise A-roll, `restart_while_one_is_dead` (passes) |
| P126 | held in part | A-processes, A-partitions: within 5 s. The milliseconds were not measured |
| P127 | held | `slow_network_on_one_server` (passes), `full_network_is_never_found_slow` (passes) |
| P128 | held in part | `behind_haproxy` (passes) (an exploratory script, few assertions); known D29 not retried |
| P129 | held | A-planned, A-storm-stacks, `export_is_no_cut` (passes) |
| P130 | held in part | `export_never_ends` (passes), `saved_files_lost_in_power_cut` (passes); not the ten attempts |
| P131 | held | `limits2` (passes), `repeated_import_leaves_parcels_open` (passes) |
| P132 | held in part | `limits2` (passes), `saved_round_trip` (passes); known L50 not retried |
| P133 | held | `limits2` (passes) (not stdin) |
| P134 | **broken** | known L38: `griefer_outlasts_replace` (shows). Otherwise `area_fuzz` (broke) |
| P135 | not checked | needs 32 quiet cores |
| P136 | held | `drill_reaches_live_world` (passes). copy_writes_to_live_world breaks since the copy closes its client with 1013, before any deletion |
| P137 | held | `stray_folder_halts_all` (passes) |
| P138 | not checked | no script puts regions back to different moments |
| P139 | held | `safe_recovery` (passes), `if_safe_after_forced` (passes) |
| P140 | **broken** | known L33 (see P2). Otherwise `failed_order_fires_later` (passes), `old_recovery_order_replayed` (passes) |
| P141 | held | `forced` (passes), `recovery_lists_no_logged_out_avatars` (passes) |
| P142 | held | `safe_recovery` (passes) |
| P143 | held | `salvage_of_live_copy` (passes), `salvage_omits_rules` (passes), `salvage_drops_arrivals_after_a_gap` (passes) |
| P144 | held in part | `limits2` (passes), `upgrade_sweep first` (passes); not every format |
| P145 | held | `early_upgrade_cannot_go_back` (passes), `upgrade_beside_old_servers` (passes) |
| P146 | held in part | `limits2` (passes); not new commands on an old cluster |
| P147 | held in part | A's clients without features; not 0.1.0's own SDK |
| P148 | held | `limits` (passes), `full_directory_goes_unreported` (passes) |
| P149 | held | `hung_disk_goes_unreported` (passes), `ready_before_bans_are_read` (passes) |
| P150 | held | `limits` (passes); duplicate_records was 0 in A and B |
| P151 | held in part | promtool passes deploy/alerts.test.yml; no live Prometheus |
| P152 | held | `limits` (passes) |
| P153 | held | A-clocks2, `fast_clock_ends_sessions` (passes), `skewed_clock_lifts_caps` (passes) |
| P154 | held in part | `checker_misses_loss_of_untraced` (passes); the audit was not run |
| P155 | held | `limits` (passes), TS |
| P156 | held in part | TS (inspector.test); not 120,000 dots |
| P157 | held in part | TS (inspector.test); the cost was not measured |
