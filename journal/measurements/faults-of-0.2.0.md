# Do the tests of 0.2.0's faults fail on 0.2.0?

> **Checking.** Each fault's test, run against the release that had it.

**Problem.** Trying 0.2.0 as a new user would turned up some twenty ways to get a wrong answer or stop repair. Each got a test along with its fix.
A test that was written beside its fix may pass for any program, or fail on the old one only because an option is new.

**Method.** The tests of `8a4f1d0` ran against the programs of `2ee68d6` through `COUNTERSIGN_PROGRAMS`, once each, and each failure was read.
Where the fault was in the guide or the example, the test got 0.2.0's file. Every one failed, and for the fault that it is about.

| Test | On 0.2.0 |
|---|---|
| `every_role_refuses_another_clusters_folder_and_another_members` | The node runs on the foreign folder |
| `a_change_of_password_neither_drops_a_watch_nor_splits_a_transaction` | `EXEC` commits over a changed key |
| `of_backups_to_one_place_exactly_one_is_taken` | More than one exits with 0 |
| `each_file_reloads_on_its_own_and_health_shows_the_one_that_did_not` | The removed user still logs in after 2 minutes |
| `s3_is_reached_directly_whatever_the_proxy_variables_say`, `a_redirect_from_s3_is_not_followed` | The proxy and the redirect's target get the session token |
| `the_webhook_is_called_directly_whatever_the_proxy_variables_say` | The proxy gets the secret URL |
| `every_file_that_a_command_writes_is_for_its_owner_only` | The export is readable by all |
| `a_restore_needs_proof_that_the_backup_is_the_one_that_was_taken` | It restores with no proof |
| `the_guide_stops_and_replaces_nothing_after_a_failure` | The guide stops nodes after a command has failed |
| `test_two_payers_may_use_one_id`, `test_nothing_is_posted_again_after_its_id_has_expired` | The credit gets `IDREUSED`; a balance of 130 is 160 |
| `a_purged_range_is_listed_without_holding_up_others_and_is_repaired` | No read passes a listing |
| `a_node_that_dials_out_but_cannot_be_dialled_gives_up_leading_and_is_named` | 3 ranges take no write for 2 minutes |
| `a_dead_nodes_name_that_hangs_holds_up_no_other_link` | 10 ranges take no write for 2 minutes |
| `users_beyond_the_file_limit_are_refused_and_counted_and_the_others_are_served` | A client hangs |
| `every_id_expires_while_one_tag_takes_ascending_ids` | An id of 10 s is kept for over 2 minutes |
| `a_flipped_bit_in_an_old_block_is_noticed_by_audit_and_fetched_again` | `audit` exits with 0 |
| `a_hold_is_refused_while_approvers_dates_are_fast_and_holds_once_they_are_corrected` | The hold is accepted |
| `a_rack_that_dies_amid_moves_within_it_costs_no_range_its_majority` | 98 ranges take no write |
| `status_says_why_both_halves_of_a_split_that_an_old_disk_missed_are_down` | `blocked` never says why |

## Drills

Today's drills cannot speak to 0.2.0, so these two were copied into its drill program, with only the names of messages and of the awaited alert changed.
Three default `dev` clusters gave the same outcome. [The other two](../decisions/neglect-and-refusals.md) were measured when they were written.

| Drill | On 0.2.0 |
|---|---|
| `false-stall` | The honest destination is skipped, and nothing is reported |
| `log-flood`, the standby's empty batches | 239, 238 and 241 blocks in 5 s, unreported |
| `log-flood`, an approver's repeated report | 1.9, 1.9 and 2.0 MB in 5 s, unreported |
