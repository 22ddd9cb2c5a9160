# The last seeds

> **Checking.** Of 20,000 new seeds on the last build, 24 failed. On ten earlier builds, 94 of 65,626 did. None showed a client a wrong answer. Two showed an honest copy that went wrong, and are fixed. In a third, which is open, a copy with an altered row differs in a snapshot's id.

## What ran

Seeds were consecutive, and at first the mode changed after every ten. From `5dfab5b5` on, each hundred seeds held the whole mix of modes, and the check of R3 took a liar's word only where it consented to a removal.
The programs of `0dae5f2e` and `5dfab5b5` differ only in the allocator's purges, which the simulator does not run. A run that did not end counts as failed in this table.

| Build | First seed | Seeds | Failed |
|---|---|---|---|
| `e1d06905` | 130000000 | 2,890 | 7 |
| `26228cea`, with the fix for seed 130001289 and the check of stamps | 130002890 | 7,450 | 4 |
| `c8314abe` | 130010340 | 970 | 2 |
| `be0900ec` | 130011310 | 800 | 1 |
| `f50c3532` | 130012110 | 4,000 | 3 |
| `4d1bdf0c` | 130016110 | 8,090 | 13 |
| `ecb0a14a` | 130024200 | 1,330 | 1 |
| `0dae5f2e` | 140000000 | 5,996 | 12 |
| `5dfab5b5` | 141000000 | 14,100 | 16 |
| `31baf0c3` | 142000000 | 20,000 | 35 |
| `6a757378`, the last | 144000000 | 20,000 | 24 |

On `5dfab5b5`:

| Failed, of those run | `forks` | `liar` | `promises` | `outages` | `disks` | `proofs` | `sites` | `fuzz` | `resp` | `sectors` |
|---|---|---|---|---|---|---|---|---|---|---|
| Plain | 2 of 3,102 | 0 of 1,974 | 1 of 1,974 | 3 of 1,128 | 0 of 846 | 0 of 846 | 8 of 846 | 0 of 423 | 0 of 705 | 1 of 141 |
| `--feed` | 0 of 423 | 0 of 423 | 0 of 423 | | 0 of 423 | | | | | |
| `--no-payments` | | | | 1 of 282 | 0 of 141 | | | | | |

On the first seven builds:

| Failed, of those run | `forks` | `liar` | `promises` | `outages` | `disks` | `proofs` | `sites` | `fuzz` |
|---|---|---|---|---|---|---|---|---|
| Plain | 3 of 6,170 | 0 of 3,870 | 3 of 3,860 | 11 of 2,310 | 0 of 1,540 | 1 of 1,550 | 9 of 1,540 | 0 of 770 |
| `--feed` | 2 of 770 | 0 of 770 | 0 of 770 | | 0 of 770 | | | |
| `--no-payments` | | | | 1 of 420 | 1 of 420 | | | |

A seed took 2.7 s of one core on average. A profile gave an eighth of that to the simulated store, which added up all its rows for each `usage` and took a lock for each scanned row. Both are mended, but the machine's load varied too much to time the gain. The check of soundness hashed a whole range at every entry. It now keeps a running hash, which with two smaller changes made a seed 18% cheaper.

Two later runs over all modes had no failure: 1,000 seeds from 139000000 with the fixes for seeds 130013478 and 130022793, and 400 from 139100000 with all the node's fixes below. For those 400, nodes had 1 MB for unapplied entries in place of 160 MiB.

## The failures of the first seven builds

No client got a wrong answer in any of them.

| Mode | Seed | What it was | Now |
|---|---|---|---|
| `forks` | 130001241 | [A copy applied a dropped write in another entry's place](../bugs/replication/dropped-entry-applied.md) | Fixed |
| `forks` | 130001289 | [A voter that a liar held up was not shown to operators](../bugs/replication/held-up-follower-misreported.md) | Fixed |
| `promises` | 130003142 | [A false `forked-range`](../bugs/replication/held-up-follower-misreported.md) | Fixed |
| `proofs` | 130002657 | [A range stopped after two short terms](../bugs/replication/two-short-terms.md) | It asks for operators. A known issue |
| `forks --feed` | 130000718 | [A range stayed stopped after its liar was emptied, and not revoked](../bugs/replication/stopped-after-revocation.md#a-liar-that-is-emptied-and-keeps-its-key) | A known issue |
| `outages` | 130000036, 130001783, 130002741 | A slow copy beside busy writers. The last was not traced, and has the same message as the first | A known issue |
| `sites` | 130007474, 130010034 | The same. In the first, one busy range made three moves in a row, which took 10 s, 50 s and over 55 s. The second was not traced, and has the same message | A known issue |
| `outages` | 130007867, 130010546 | A copy began its image again. In the second, its holders gave only 50 pieces in 14 s, and it gave up the stream just after an overdue piece. The first shows the same turn, and was traced no further | A known issue |
| `forks` | 130010603 | The check of R3 counted two voters as caught up, and wanted three. Both honest ones were. The third was the liar. Its twin reached that version, consented and ceased to be ready, all in one turn, and the check looks only between turns | The check was wrong. It now counts a liar's consent, as any leader must |
| `promises` | 130013478 | A false `false-answer`. The network repeated a `NeedsTag`, and the router took the second for a refusal of its next attempt. The client got the true reply. Real links repeat nothing | Fixed |
| `forks --feed` | 130017413 | Five copies stayed stopped after their liar was retired. Two needed an image, and only one voter had applied its entry | A known issue. No test has this form |
| `sites` | 130013370, 130016591, 130017458, 130018479 | With five copies, a repair or a stray's move was ordered out of a lost site. In the third no one lied. Why they were due was not traced | A known issue |
| `promises` | 130022793 | **A range stopped for good with no lying node.** One voter had half an image. Another node's old disk brought back a copy that had long been removed, which kept its newer seat from starting. That copy went only on the word of two whole voters, and there was one. Its own node's newer seat now counts as one | Fixed |
| `outages` | 130017307 | A node touched 231 rows in its first turn after a pause, where the bound is 128. The short path for reads looked up every waiting read's keys before it asked for its budget, and charged nothing for those that it passed on | Fixed |
| `outages` | 130022408 | A read took just over 2 s after a voter restarted beside a move's failed newcomer. For 1.6 s that voter waited for approvers to miss the newcomer, as it must. Meanwhile it worked out the read, which this seed's tiny budget made a long one, and dropped its confirmation. We first blamed the confirmations of short reads, but those are kept | A known issue. In its test a range serves after 1.0 s, and the read after up to 1.9 |
| `resp` | 470, from [another run](../decisions/resp-in-the-simulator.md) | One range needed three new copies at 20 kB a second. The first two took about 70 s and 40 s, so the third was under way at 120 s | A known issue |

These came too late to be traced, and have no tests. They are sorted by their messages alone:

| Message | Seeds |
|---|---|
| A second image | `outages` 130015486, 130018666 and 130019348. Without payments, `outages` 130022766 and `disks` 130025153 |
| Ranges are not whole, or not spread, after 120 s under load | `outages` 130023981. `sites` 130012018, 130017957 and 130020176 |

## The failures at `0dae5f2e`

These seeds ran from 140000000. None of those below lost an acknowledged write or gave a client a wrong answer before it stopped. None is fixed, and each is a known issue.

| Mode | Seed | What it was | Expected failure, among the node's scenarios |
|---|---|---|---|
| `forks` | 140000711 | **A false `writes-dropped`.** A lying leader told a move's learner that two entries were committed. Both honest voters noted them, so the learner believed it. Neither voter committed or confirmed them, and they went on without them once the liar was retired. The learner took an image, and reported what it had committed as the range's | `known_issues::reports` |
| `liar` | 140005280 | **A false `false-answer`.** A router had just got a new key. An honest follower lacked that block, took the router's write because two voters held it, and confirmed it for the old key. The lying follower spoiled its own confirmation. The router blames the leader for two bad ones, since it assumes that a follower takes no write that it cannot check | `keys` |
| `promises` | 140005844 | **[A repair did not end.](../bugs/repair/resolved-names-differ.md)** One voter needed an image. Another could not decode an altered outcome, and so did not list that transaction as resolved. The two holders' images then differed, with no row to dispute. The range served on | `known_issues::repairs` |
| `sites` | 140002107 | **A range was called whole too soon,** and did not answer within 2 s of a site's loss. A repaired voter had logged everything, and had 3,700 entries left to work out. A lag is timed only from the end of catching up, so it counted as a passing one. `can-stop` counts those too | `known_issues::reports` |
| `sites` | 140002040 | A second image. A partition kept a learner with one holder for 9 s. The others gave up their views, as they do after 5 s if approvers miss the asker too | `streams` |
| `outages` | 140001220 | A second image. The copy [gave up its stream](../bugs/repair/stream-given-up.md) 22 ms after it had asked again, and 19 ms before the hash came | `streams`, as before |
| `resp` | 140005808 | A second image. The first began just as a storm ended, and was of entry 93. Its two holders then had missed entries only after 97 and 99. Why they lacked the rest is not traced | None in this form |
| `sites` | 140000240 | A second image. The first took 37 s, and [writers outran the replay](../bugs/repair/writers-outrun-repair.md) | None in this form |
| `sites` | 140001394, 140004507 | Images took 47 and 50 s, and the copies were still 10,000 and 20,000 entries behind at the limit | The same |
| `outages` | 140000603 | One image was still arriving after 120 s and 6,400 pieces | The same |
| `sites` | 140002277 | One range made two moves in a row. The first took 86 s, and the second's image was still arriving | The same |

All five slow repairs had pieces of 128 bytes, where real nodes use 1 MiB.

**Likely mends, none tried.** A copy that has only been a learner could report a fork in place of dropped writes. A follower could confirm no write that was sealed under a charter that it lacks. A copy's lag could be timed from when it began to pull.

**A wrong guess.** We first thought that `status` goes only by what a follower has logged. A test with a slow follower refuted that: its lag showed within a second.

## The failures at `5dfab5b5`

None lost an acknowledged write, gave a client a wrong answer or accused an honest process before it stopped. None is fixed.

| Mode | Seed | What it was | Expected failure, among the node's scenarios |
|---|---|---|---|
| `sectors` | 141001599 | **A node could not start after one flipped bit.** The store reported its pages of remembered replies as lost. But `restore` in `boot.rs` works out a checkpoint's unapplied entries before the node discards the copies that the damage hit, and one of those entries read a lost page. A backtrace showed this. By the code, every later start fails alike | `known_issues::service` |
| `forks` | 141008318 | **Five copies stayed stopped after their liar was emptied, and not revoked.** The liar led terms 6 and 7. Two honest copies applied term 6's first entry, which the other two had noted and did not hold. Those two then logged term 7's in its place. One of each pair restarted, and the one of the first pair never became ready. The range had no leader at the end, after two rounds of vouching. Which rule held up the election is not traced, and revocation was not tried | None in this form |
| `forks` | 141008205 | **The run did not end in 900 s.** At 6.3 s a lying leader's twins and an honest follower flooded each other: over two million appends within 4,000 lines of the trace, answered with `Appended` and `Busy`. Both twins heard that follower, so each round probably doubled. What draws a new append from such an answer is not traced, nor whether an honest leader can be drawn in. The rest of this seed is unchecked | None |
| `promises` | 141011738 | **[A repair did not end](../bugs/repair/resolved-names-differ.md),** as in 140005844. A transaction's outcome was altered on one holder, and its list of resolved names lacked just that one. The third voter was lost, and four learners in turn were given up | `known_issues::repairs` |
| `sites` | 141003271, 141012971 | With five copies, a stray was leaving a lost site. Both moves were ordered *before* the loss, the first by 0.3 s. So the check may be wrong here: it waits until no order is open, but then waits again for whole ranges before it takes the site away. It is unchanged | None |

The rest are sorted by their messages and the last lines of their traces. Their causes are not traced, and they have no tests of their own:

| Message | Seeds |
|---|---|
| A second image | `outages` 141000951 and 141005253, and 141006591 without payments. `sites` 141005374 |
| Ranges are not whole, or not spread, after 120 s under load | `outages` 141012157. `sites` 141003371, 141008373, 141008870, 141009471 and 141011870 |

In the last six, a late image had reached 600 to 5,900 pieces. Those were of 1,024 bytes in 141009471, and of 128 in the others.

## The failures at `31baf0c3`

20,000 seeds ran from 142000000. **35 failed.** No client got a wrong answer before its run stopped. All 35 fail with the same message on the build before, and all but `resp` 142010596 at the same millisecond.

| Failed, of those run | `forks` | `liar` | `promises` | `outages` | `disks` | `proofs` | `sites` | `fuzz` | `resp` | `sectors` |
|---|---|---|---|---|---|---|---|---|---|---|
| Plain | 0 of 4,400 | 0 of 2,800 | 1 of 2,800 | 12 of 1,600 | 1 of 1,200 | 0 of 1,200 | 13 of 1,200 | 0 of 600 | 3 of 1,000 | 0 of 200 |
| `--feed` | 1 of 600 | 0 of 600 | 0 of 600 | | 1 of 600 | | | | | |
| `--no-payments` | | | | 3 of 400 | 0 of 200 | | | | | |

Seven traces were read. Only the first of these is fixed, and the others have no tests:

| Mode | Seed | What it was | Cause found |
|---|---|---|---|
| `outages` | 142011551 | **[An honest copy missed acknowledged writes.](../bugs/repair/image-of-two-entries.md)** It is fixed in `6a757378` | Yes |
| `resp` | 142005498 | A false `false-answer`. The network repeated a `NeedsSeal`, so the router sent its sealed write twice. The leader ran it once, and refused the other as disputed. The router took that for a refusal of the write. It is the sibling of seed 130013478, and real links repeat nothing | Yes |
| `disks --feed` | 142011389 | The check is wrong. The feed has the write that it is said to lack. Operators had ruled for the same value before that beat was read, so `is_ruling` took the client's record for theirs | Yes |
| `resp` | 142005095 | A false `forked-range` from a move's new copy, with no lying node. The copy that it named had an entry altered in memory, and was one of its sources for missed entries. `MissedLogs::read` hashes the entries that it skips without checking their seals, so it sent sound entries under a wrong hash. The new copy refused them and turned to another source, but took the hash for a fork. Checking those seals is untried. `known_issues::reports` has its test | Yes |
| `forks --feed` | 142005181 | A change from four copies to three stayed open, while the range served. As the liar left, it claimed to have entrusted entry 1,073,743,900. The voter that it told applied all later entries, but confirmed none, gave no consent and said that it was owing. It showed the same ticket 120 s after operators had signed for it | In part |
| `forks` | 142019115 | It passed, but took 395 s, and so resembles 141008205. Just after the liar became twins, they and an honest follower traded so many notes that simulated time all but stopped, at 24.6 s. The build before does the same | In part |
| `promises` | 142016348 | A write ended `UNKNOWN` 18 s into a calm. Its leader answered after 4.3 s, and the repeat got the right reply | No |

The other 29 are sorted by their messages alone, so a new cause could hide among them:

| Message | Seeds |
|---|---|
| A second image | `outages` 142001550, 142009454, 142010050, 142017951, 142018651 and 142019451. Without payments, 142003792, 142016592 and 142018191. `disks` 142001563 |
| Ranges are not whole, or not spread, after 120 s | `outages` 142002655, 142005854 and 142019751. `sites` 142000875, 142003672, 142010871, 142011071, 142011472, 142012073 and 142014571 |
| A move is still open | `outages` 142004856, `resp` 142010596 |
| A copy leaves a lost site | `sites` 142002175, 142005474, 142009673, 142011573, 142013575 and 142016075 |
| No answer 2 s after a restart beside a failed node | `outages` 142004152 |

## The failures at `6a757378`

20,000 seeds ran from 144000000, and **24 failed.** The first 16 to fail were run on `31baf0c3` too, and fail there with the same message at the same millisecond. The others were not compared. None is fixed. Seed 142011551 now passes.

| Mode | Seed | What it was | Cause found |
|---|---|---|---|
| `proofs` | 144007165 | **Two copies opened a snapshot under different ids,** from the same entry just after a split. One then replied that it lacked the snapshot. Each works the id out from its own last change, so those must have differed. That copy had an altered lock or outcome in the half that split off, and the check had just called it sound. A commit did nothing on that copy, so its last change stayed older, and the split handed that to both halves. The others matched the leader, and it reported its difference. So this is one faulty copy, which the check calls sound because it tracks damage by keys | Yes |
| `promises` | 144018644 | A false `forked-range`, with the cause of 142005095. The copies' hashes agree later | Yes |
| `promises --feed` | 144010385 | A false `false-answer`. The network repeated an `Overloaded` after the write had been sent again. The client got the true reply | Yes |
| `forks` | 144006303 | [A range stayed stopped after its liar was emptied, and not revoked.](../bugs/replication/stopped-after-revocation.md#a-liar-that-is-emptied-and-keeps-its-key) The liar had claimed entry 1,073,742,461, and the emptied node went on naming it as entrusted. An honest follower applied nothing after entry 676, though operators vouched | Yes. A known issue |
| `outages` | 144003256 | One range made two moves in a row. The first took over 70 s, and the second's image was still arriving after 2,290 pieces | Yes. A known issue |

The other 19 are sorted by their messages alone, so a new cause could hide among them:

| Message | Seeds |
|---|---|
| A second image | `outages --no-payments` 144000291, `outages` 144006255, `outages` 144007656, `outages` 144012052, `sites` 144019973 |
| Ranges are not whole, or not spread, after 120 s | `sites` 144001071, `sites` 144001874, `outages` 144003751, `sites` 144007672, `sites` 144017873 |
| No answer 2 s after a failure or a restart | `outages` 144005450, `sites` 144011870, `outages` 144016455 |
| Too many rows in one turn | `forks` 144009514 |
| A move is still open | `outages` 144015253, `forks` 144018406 |
| A copy leaves a lost site | `sites` 144016972 and 144018570 |
| An event loop waited for its disk | `disks --feed` 144019288 |

## Three earlier failures

| Seed | What it was |
|---|---|
| `sites` 18 | The check was wrong. It failed a balance move that was ordered 0.4 s after a site had crashed, when no coordinator could know. It now lets a balance move from the first 2 s stand. The seed had shifted, and passed before that change too. Another model then found that it should excuse such a move only if the range has two voters in that site. It does now, but these seeds ran before that |
| `sites` 20 | It had nothing to do with sites. A voter and a learner each took 95 s for an image, at the charter's 20 kB a second and in pieces of 128 bytes. They then had 40,000 entries to replay. Writers are paced for only one copy of a range, so the voter gained nothing meanwhile |
| `forks --feed` 34 | It had shifted, and passes. Its message was that of the first two seeds above, so it may have been either |

**Slow copies.** Payments leave an id each, so a simulated range now grows to 30,000 rows, and an image in the smallest pieces takes a minute. A copy whose reads are also slow then replays for longer than the check's 120 s, or turns to a second image as it is meant to. We left the limits as they are, and count these seeds as [writers that outrun a repair](../bugs/repair/writers-outrun-repair.md).
