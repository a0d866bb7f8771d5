# Every stored thing, on every path

## Problem

Rules, bans and saved avatars were added beside objects, and each path that copies objects had to be taught about each of them. Most weren't: [L28](bugs/README.md), L37, L39, L42, L43 and L49 are each one missing pair.

## Choice

Cuts and salvage now share one listing of a record (`Holdings`, from `region/src/cut.rs`), and an import has [one way](bugs/l42-import-undoes-acknowledged-rules.md) to make its changes conditional. A new kind of thing needs a row here, and a place in test 1's town.

The numbers are the tests below. A ruling is never handed off, so that column has its way to its other keepers.

| thing | retry | handoff | snapshot | export | import | salvage | census | upgrade |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| An object, or a group | 4 | 5 | 6 | 7 | 7 | 8 | 9 | 10 |
| An object's own rules | 4 | 11 | 11 | 12 | 12 | 2 | 1 | 10 |
| Its life, and that an import began it | 3 | 1 | 1 | 13 | 13 | 2 | 1 | 10, 27 |
| Where it would be put back | 4 | 1 | 1 | 14 | 14 | 2 | 1 | none |
| What it fell off, and who hung it | 4 | none | none | 28 | 28 | none | none | 10 |
| A revocation | 4 | 15 | 1 | 16 | 16 | 17, 18 | 1, 17 | 10 |
| An avatar's rules, and protected values | 19 | 12 | 1 | 12 | 12, 20 | 17, 18 | 1, 17 | 10 |
| Values that await a player | 19 | 21 | 1 | 21, 22 | 22 | 2, 21 | 1 | new |
| What a player has had | 19 | none | none | 29 | 29 | none | none | new |
| A parcel | 23 | 24 | 1, 23 | 12 | 12, 20 | 17, 18 | 1 | 10 |
| A ban | 23 | 18 | 1, 23 | 12 | 12, 20 | 17, 18 | 1 | 10 |
| The repeal of either | 23 | 17 | 23 | left out | 25 | 17 | none | 10 |
| Control, and receipts | 4 | 4 | 6 | left out | left out | left out | 26 | 10 |

Test 4 stands for all that is changed through a record's receipts. The cells with "none" have no test of their own.

| | test | in `crates/` |
| --- | --- | --- |
| 1 | `all_comes_through_a_handoff_a_snapshot_and_a_census` | `region/tests/stored_things.rs` |
| 2 | `all_is_salvaged_even_during_a_census` | `region/tests/stored_things.rs` |
| 3 | `a_retry_of_an_imports_change_gets_its_first_answer` | `region/tests/stored_things.rs` |
| 4 | `a_retry_gets_its_first_answer_wherever_the_object_has_gone` | `region/tests/stories.rs` |
| 5 | `a_roots_move_is_one_transition_and_takes_its_group_along` | `region/tests/groups.rs` |
| 6 | `a_snapshot_taken_mid_handoff_restores_everything` | `region/tests/stories.rs` |
| 7 | `each_export_is_one_instant_and_imports_with_every_place_and_layer_though_servers_are_killed` | `cli/tests/operating/one_instant.rs` |
| 8 | `salvage_takes_the_arrivals_that_follow_a_lost_one` | `cli/tests/operating/stored_rules.rs` |
| 9 | `a_group_comes_through_a_census_whole` | `region/tests/groups.rs` |
| 10 | `a_world_in_format_11_opens_with_all_its_rules_and_goes_on` | `cli/tests/operating/upgrade.rs` |
| 11 | `a_top_speed_takes_the_place_of_the_clusters_across_a_border` | `region/tests/rules.rs` |
| 12 | `rules_outlast_a_logout_every_servers_death_and_a_backup` | `cli/tests/sdk/rules.rs` |
| 13 | `a_lookalike_that_is_made_meanwhile_stays_and_what_was_restored_once_is_fetched_again` | `cli/tests/operating/area_groups.rs` |
| 14 | `what_a_visitor_held_or_drove_on_a_parcel_is_imported_where_a_logout_leaves_it` | `cli/tests/sdk/imported_rules.rs` |
| 15 | `no_order_of_logout_login_and_handoff_undoes_a_revocation` | `region/tests/control_model.rs` |
| 16 | `layers_offers_and_revocations_survive_an_export_and_an_import` | `cli/tests/operating/backup.rs` |
| 17 | `a_recovery_lists_a_logged_out_avatar_and_salvage_prefers_what_came_after_it` | `cli/tests/operating/stored_rules.rs` |
| 18 | `salvage_gives_the_rulings_of_every_keeper_and_a_record_that_is_on_its_way_home` | `cli/tests/operating/stored_rules.rs` |
| 19 | `a_retry_of_it_undoes_no_later_update` | `region/tests/saved_avatars.rs` |
| 20 | `an_import_leaves_the_rules_that_were_set_while_it_ran` | `cli/tests/operating/stored_rules.rs` |
| 21 | `what_awaits_a_player_is_exported_and_salvaged_while_a_service_is_its_avatar` | `cli/tests/operating/stored_rules.rs` |
| 22 | `an_imported_value_outlasts_its_rule_only_if_it_was_set_after_the_logout` | `cli/tests/operating/stored_rules.rs` |
| 23 | `no_copy_of_a_request_undoes_a_later_ruling_however_late_it_comes` | `region/tests/rulings.rs` |
| 24 | `a_parcel_whose_client_gives_up_half_way_reaches_all_its_regions` | `node/src/front/ruling_tests.rs` |
| 25 | `a_repeated_import_brings_back_no_ruling_that_is_lifted_while_it_runs` | `cli/tests/operating/stored_rules.rs` |
| 26 | `a_claim_that_is_resent_after_a_recovery_is_told_its_term` | `region/tests/recovery.rs` |
| 27 | `an_export_of_a_world_in_format_11_imports_whole_with_its_rules` | `cli/tests/operating/upgrade.rs` |
| 28 | `no_import_shows_a_seller_where_her_part_fell_off_a_hidden_thing`, and the next | `cli/tests/sdk/imported_rules.rs` |
| 29 | `nor_does_it_replay_one_after_her_logout_even_in_a_world_that_was_restored_since` | `cli/tests/operating/stored_rules.rs` |

## Left

A census compares records, and not rulings. So a recovery that loses changes can leave a recent parcel or ban at only some of its keepers, and doesn't list it.
