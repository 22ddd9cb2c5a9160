# A rebuild from a deposed leader makes a payment that was declined

**Found by** the independent test of the operator's tools, on real processes. **Open:** no rule for the survivor is right in every case.

**How it shows.** A leader is cut off with a payment in its log. The two other voters take another payment first, and answer the router's retry with `BELOWFLOOR`. Both are then lost for good, and operators rebuild from the old leader. The declined payment is made.

**Cause.** A survivor applies its whole log (`apply_tail` in `rebuild/leftovers.rs`), since the lost copies may have committed any of it.

## Why the survivor cannot know

Take two runs. In both, leader A syncs entry E, sends it, and hears nothing more. B and C elect a leader, answer the client, and are lost.

| Run | E reached B | The client was told | The right rebuild |
|---|---|---|---|
| 1 | Yes, and B committed it | The new balance | Applies E |
| 2 | No, and the retry came after another payment | `BELOWFLOOR` | Drops E |

A's disk is the same in both, and so is the command log, which records no elections. The router forgets a reply once it has passed it on. So whatever a rebuild does with E is wrong in one of the runs.

## Options

None was built.

| Option | Why not |
|---|---|
| Apply only what is known to be committed, and keep the rest for operators | It is wrong in run 1. A follower learns of commits late, and a crashed copy forgets the last ones, so most rebuilds of busy ranges would drop acknowledged writes that the survivor has |
| Drop only the entries that the survivor itself proposed | Still wrong in run 1. After a crash it also cannot tell which of those it had acknowledged |
| Put the rows of those entries in dispute | It answers nothing wrongly. But the busiest keys of every rebuilt range would be refused until each was settled, with their ids and locks, and a range lists only 256 disputes |
| Record every reply at a fourth party | That is a fourth copy. Five copies give it already |

**What changed.** The review that operators sign left this case out, and now names it. That is no fix. The script used to accept such words, and no longer does.

**Tests.** `known_issue_a_rebuild_from_a_deposed_leader_makes_no_declined_payment`, and the script of this name. Both are expected to fail.
