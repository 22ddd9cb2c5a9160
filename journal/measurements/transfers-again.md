# Transactions against all that was asked of them

> **Speed and scale.** Every promise about answers has a test, and one bank takes 20,000 to 40,000 payments a second. The four other targets for transfers are still missed.

## Speed

`scripts/transfers` gives this table. These figures are from before that script, by `scripts/builds` with the same loads. They are of `e1d06905`, built with `--profile counted`, with six nodes on twelve cores of a 32-vCPU guest. Trials took 4 s, and customers were drawn evenly. The peaks of six nodes had a second cluster beside them, which costs up to a quarter, so the ratio for scaling is flattered. The host was busy in the last two trials.

| Target | Thousands a second | Result |
|---|---|---|
| 20,000 a second through one bank | 29; 41; 35 in pipelines, and 20; 27; 25 one by one | Met. With [busy customers](../decisions/a-backlog-of-payments.md) it was **missed,** at 6 to 15, and is now 17 to 22 |
| Half of the rate under one tag | That is 119; 94; 103, and 75; 61; 62 | **Missed:** 0.24; 0.44; 0.34, and 0.27; 0.44; 0.40 |
| p99 within 10 ms at 20,000 | | **Missed:** 412; 36; 103 ms. Under one tag it is 4.7; 5.1; 9.4 |
| Among 32 banks, twice the outbox | 35; 26; 31 against 58; 38; 49, and 29; 22; 24 against 40; 16; 34 | **Missed:** 0.60; 0.68; 0.63, and 0.72; 1.38; 0.71 |
| Twice the nodes give 1.8 times as much | 58; 43; 54 | **Missed:** 1.66; 1.65; 1.74 |
| Commands of one tag no slower | | Transactions [add 0.6% to their instructions](../decisions/transactions.md#cost). The build as a whole [was slower](transfers.md#the-targets), and was not timed again here |

Latency depends much on the host. With 1,024 connections and a generator that connects first, `3f42faaf` gave 76; 30; 66 ms. A guest with faster cores, but other work, gave 15 to 45 ms, and a p50 of 5.5.

## What bounds them

| For one payment | Under one tag | Across tags | By the outbox |
|---|---|---|---|
| Entries, each worked out by three copies | 1, which a pipeline shares | 2 of its own, and a shared `Decide` and `Forget` | 3 |
| Rows written or deleted | 4 | 14 | 7 |
| Rounds of replication before the reply, each with its syncs | 1 | 2 | 3 |
| CPU in deep pipelines, in µs | 41 to 48 | 167 to 222 | 151 to 188, among 32 banks |
| CPU at 20,000 a second | 201 to 204 | 362 to 407 | |

- **Half of one tag's rate.** Under one tag, 128 payments share an entry. Across tags each has two entries in a customer's range, which no other shares, and each of six nodes has a copy of half of those ranges. The busiest loop is then 92% full. Half would need a transfer to cost a third less, and [no part of the profile is that large](../decisions/hashed-locks.md).
- **10 ms.** At 20,000 a second the loops are 70 to 90% busy, over a third of that with packets. A payment waits for a loop about ten times in its two rounds. With the data in memory-backed files, p50 fell only from 5.6 to 4.3 ms, so the syncs are not the bound. At 10,000 a second, p99 was 12 ms in one trial. More nodes would take the customers' work off the bank's. [Longer trials](../decisions/a-payments-time.md) agree.
- **Twice the outbox.** Both take three entries, so [free locks would only equal it](transfers.md#the-roofline).
- **1.8 times.** The busiest of 32 banks has a quarter of the payments, and its range does not spread. Twelve nodes and their generator also fill all 32 vCPUs, which share physical cores. We did not time these two apart.

A later profile at 20,000 a second was flat too. It had 47,775 samples from one run on a crowded machine. The nodes' loops and other main threads took 62%, the router's client threads 23%, and the logs' threads 10%. Over 40% of it all was in the kernel. Outside it, the largest function was allocation, at 3.9%.

## The promises

| Promise | Where it is checked, and what is left |
|---|---|
| Commands and `WATCH` work across tags, in one order | `one_order`, the simulator's payments, and `commands_across_tags_have_one_order` in `tests/promises`. `every_method_is_atomic_across_ranges_up_to_the_limit` has the embedded client. A reader's key [cannot read two keys that never rest](../decisions/reads-across-tags.md#left-open). That stays, since a reader that could lock could stop payments |
| 1,000 tags, and past that a refusal or parts | `a_thousand_tags_are_one_command_and_more_are_refused_or_run_in_parts` |
| Rights and write-once keys | `rights_and_write_once_keys_hold_in_every_tag` |
| `ADD`, and `ADJUST` on two hot accounts | `additions_share_a_balance_while_it_covers_them_all_and_the_next_gets_an_exact_refusal`, `exact_balances_of_two_busy_accounts_slow_down_and_never_fail` |
| Contention never aborts | `a_crowd_of_every_kind_on_few_keys_all_gets_through_and_loses_no_money`. It holds only up to the deadline. With busy customers a backlog fed itself, which [has since been mended](../decisions/a-backlog-of-payments.md) |
| A dead router's locks go within a second | `a_dead_routers_payment_is_whole_or_absent_within_a_second`. Real processes took [0.24 s after a kill, and 0.60 s after a pause](checking-transactions.md) |
| A range that is down holds up only those that need it | `a_range_that_is_down_holds_up_only_the_transactions_that_need_it`, and the run below. A connection's later commands on the same tags wait too. A command can also wait for a second in the line of another whose first lock is stuck |
| All or nothing, through faults and in snapshots and backups | The simulator, `every_snapshot_balances_while_nodes_and_routers_are_killed_amid_payments`, `a_backup_that_begins_as_a_router_dies_balances_and_takes_each_missing_payment_once` |
| A rebuild or a partial restore waits for operators | `a_restore_of_some_keys_waits_for_operators_once_the_cluster_has_run_a_transaction`, `so_does_a_rebuild_even_if_it_was_signed_before` |
| A hot tag's range sheds its other keys | `a_range_that_one_tag_keeps_busy_sheds_the_keys_on_both_sides_of_it` |
| `status` and metrics show waiting and the oldest lock | `a_key_that_is_locked_for_a_range_that_is_down_shows_everywhere_until_that_is_back` |
| The ledger example | It has no outbox, and its page shows a payment between banks, a hold and netting |
| Planted bugs, and an attempt on the money | `verify/mutations/transactions.toml`, and [a tester's record](checking-transactions.md) |

## A range that is down, under full load

`scripts/transfers --rows outage` pauses two of six nodes, which stops a spare range. While 1,024 clients pay one bank flat out, 2,000 more try to pay into that bank's tag from the stopped range. This is one run of 9 s each on a crowded machine, with all paying customers in three ranges.

| | Thousands a second | p99, in ms | Errors |
|---|---|---|---|
| As the two nodes stop | 15 | 219 | 0 |
| Beside the 2,000 | 14 | 132 | 0. Those got `TRYAGAINLATER` 4,000 times, and nothing else |
| Without them | 15 | 132 | 0 |
