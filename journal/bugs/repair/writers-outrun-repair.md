# Writers outrun a very slow new copy

**Found by** the author of the pacing, and shown on real processes by the independent test of the core. **It is still open.** Its causes are known, and a patch is not yet safe.

**How it showed.** A move's destination has about 1% of a core, and clients write flat out. It got its image in 2 s, and the move was still open after 100 s.

**Why it stayed open.** The leader has only the copy's word for its pace, so whatever rate a slow copy may impose, a lying one may too. We first kept a floor for writers, and later gave that up for a ration of half the copy's rate.

**Causes that were left.**

1. Only the leader knew the copy's pace, and a drain's leader hands over before the last step. The next one began anew, with 10 s before any ration. Now every voter follows the pace, and a slow copy goes on reporting it until its move has ended.
2. The copy weighed a second image against the entries that were left. Writers go on at half its pace, so those count twice.
3. A ration that began with a second image was counted from the start of the last lap. Writers then owed all that they had written since, and **no write succeeded until the image was done.**
4. Held writes are served oldest first, so a ration can go to writes whose routers have given up. Those are now refused. This was our first guess at cause 3, and no test shows it by itself.

With the first mend alone the script's move ended after 50 and 61 s. With the second, at a load average of 130, it ended after 35 and 45 s, and once not within 100 s. With all four, at load averages of 100 to 170, four of eight runs ended within 100 s.

**Why the tests missed it.** Three planted bugs of the ration passed them. A second image came within one tick and ended each test, so no ration ever lasted. A second image now takes 12 s, the tests bound the writers' rate, and some write must succeed in every 10 s.

**Why a crowded machine still failed.** We had blamed the crowding, but it only slows the writers. Writers that nap for 0.15 or 0.3 s between batches showed the bug at will: one move took 96 s, and one was given up as stalled. A log of each voter's view then gave these causes. [A patch](writers-outrun-repair.patch) mends them, and is not applied.

5. Slower writers leave a backlog that fits in the leader's memory, so Raft sends it. A copy considered a second image only while it fetched stored entries. With the patch it also does once it has worked for 10 s toward one commit. Without that condition, a learner that has been idle would take an image at the first burst.
6. The copy reported what it had *logged*. It logged 40,000 entries ahead of what it had applied, which was 15 s of work, and each consent waits for that work. The leader saw it keep up, and freed the writers. The patch has it report what it has applied.
7. The ration ended whenever the copy's node had been silent for 3 s. That node answers pings too late to count as heard, though its reports keep coming. The patch counts those.
8. A copy that had all of the log, and turned to a second image, was taken for done. We read this in the code after mending 5, when one move took four images and 81 s.

**Wrong guesses.** Neither the number of voters that the copy hears nor its time without a leader played any part. Reporting just the applied index was too strict: a fetched slice is applied only when the next one shows another voter's hash, so the ration began a lap later, and an old test failed.

**Why the patch is not applied.** With it, eight moves of eight ended, in 31 to 69 s, in debug builds at a load average of about 140. Four had napping writers. Sixty seeds of `outages` passed. But two tests failed:

- `a_range_that_is_overwritten_flat_out_is_repaired_with_one_transfer` saw a second image, in its one run. The first had taken 18 s, and the new copy's disk then stalled. A stalled store applies nothing, which the patch may take for a slow copy. We have no run without the patch at that load.
- `promises` 107 ends with "unreachable node 0 still leads range 0", 27 s after the last report of a replay. The patch may only have shifted that seed onto another bug. It is not traced.

Its five planted bugs have not been run.

**A second trial, on `22c00c73`.** The patch applies there, but for its line of the known issues. **It does not cure the simulator's slow repairs,** so it stays out.

| With the patch | Result |
|---|---|
| 57 of the node's tests: images, streams, refills and its own replays | All pass |
| 100 seeds each of `outages`, `sites` and `promises`, from 140000000 | Only `outages` 140000006 fails, with [a second image](stream-given-up.md), at the same moment as without the patch |
| `promises` 107 | It passes, but seeds have shifted, so its failure is still not explained |
| `outages` 130023981 | It passes, and fails without the patch. That too may be a shift |
| `sites` 130017957 and 130020176 | Both still fail. The second does at the same millisecond, so it may have another cause |

Nothing ran on real processes, and what the patch costs a healthy cluster was not measured.

**What remains.** A write that waits past its router's deadline ends `UNKNOWN`, though it never ran. We tried refusing it after 1.5 s. A sealed write must then be cancelled through the log, so a refusal costs the slow copy an entry as the write would have, and some still ended `UNKNOWN`. It would take routers that seal no more writes than the ration admits.

**Tests.** `images::writers_do_not_outrun_*` and `known_issue_a_rationed_write_succeeds_or_is_plainly_refused` among the node's scenarios, and the script of this name.
