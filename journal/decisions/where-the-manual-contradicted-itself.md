# Where the manual contradicted itself

The independent list of promises found fifteen places where two pages disagreed, and five promises that a shorter manual had dropped. Each was checked against the present pages.
The stronger promise stays unless it was a slip of the pen, or cannot be kept. Where the code falls short, that is a known issue, and the promise is left as it was.

| One page said | Another said | Outcome |
|---|---|---|
| Three sites lose no write with one | A death during a move leaves two copies in one site | [The code was mended](../bugs/repair/death-during-move-fills-site.md) |
| Revoking a liar brings its ranges back | They can stay stopped | **Open.** The promise stays |
| A node stays within a tenth of its memory | Watches and large commands exceed it | **Open.** The promise stays |
| After a rack's loss clients see only a pause | 18,239 requests failed on many machines | **Open,** for congested machines. The promise stays, and 210 nodes on one machine kept it |
| A dead router's locks go within a second | A dead embedded client's can stay while no router runs | **Open.** The promise stays |
| Clients see a restore whole or not at all | A restore to a moment can hold part of one | The code was mended: it stops, unless operators add `--allow unfinished-restore` |
| A command is atomic whichever keys it names | Past the limits `MGET` and `DEL` are not | It says "within the limits". [More would take locks and entries without a bound](../bugs/clients/long-delete-in-one-tag-refused.md) |
| The feed has every write once | It can have gaps | It says "or reports a gap". [Records that too few copies have kept](records-of-the-feed.md#gaps) cannot be checked, and the alternative is to stop writes while no feeder runs |
| Leaving a node out takes up to a second | Up to 5 s after a restart | The first now links to the second. A node that has been away [must not take its own absence for its peers'](a-full-network.md) |
| A site's loss needs no operator | A lost site is not repaired | Service needs none. A repair would put a majority in one site, so [that is for operators](three-sites.md) |
| Every refusal is logged, and alerts stay for good | Floods drop lines, and old alerts are left out | Each sentence now has its bound. Without one, a stranger could [fill the disk](../bugs/clients/many-refusals-fill-log.md), or [push new alerts out of an answer](../bugs/operators/alerts-past-256-hidden.md) |
| A liar loses writes in three cases | One table omitted the lost disk | A slip. The table has it |
| An overloaded router closes no client for memory | It closes hung ones past 512 MiB | A slip in the changelog |
| Disks are sized at 1.5 times the data | Overwrites can double it | Only flat out, which is several times the planned load. The plan now shows that its disks hold that too |
| Peaks of 345,000 to 517,000 | 326,000 | Both pages have since had the same runs |
| One seed in 200 fails | `sites` fails in 2 of 30 | The page has since given one count of all seeds |

The dropped promises hold, and are stated again:

| Promise | Test |
|---|---|
| An illegal command is reported within a second | `an_illegal_command_is_reported_without_a_quorum`, which waits that long |
| An alert is saved before its report is acknowledged | `an_alert_that_was_just_shown_outlasts_a_power_cut_at_every_approver` |
| A node's statement never counts twice | `a_logged_statement_never_counts_again_though_its_vote_has_lapsed` |
| An interrupted backup never looks whole | `a_backup_that_is_shared_or_resumed_is_still_of_the_moment_at_which_it_began` |
| A new cluster serves although one node never comes | `a_new_cluster_serves_without_a_node_that_never_came`. Approvers that come late are a known issue |
