# Checks that failed by chance

> **Checking.** Crowded rounds of the short scripts, and two failures that had been put down to load. Two were faults of the product, and three scripts had stopped testing their bugs.

**The problem.** One of 235 scripts failed by chance on a slower machine, and that refused a whole run. So we looked for the next.

**Method.** The short scripts ran three times with 12 jobs on 8 cores and once with 8, where CI has 17 on 32. Other work shared those cores, and the machine's load average was 100 to 290. Three scripts that need the drill program ran only in the last round. About 75 tests of real processes ran once beside them.

## What failed

| Check | Cause | What was done |
|---|---|---|
| The test of floods, once | **The product.** A copy assembled entries for each fetch, only to find them too long to send. Its answer was then short, so nothing ended the flood. A lying voter held two turns for 1 s each | It adds up their lengths. 1,000 fetches before an entry of 1 MiB had taken 39 ms, against 3 before one of 40 KiB |
| A stream thrown away, seed 94 of `proofs` | **The product.** A holder's "still hashing" arrived after its manifest, and undid the agreement | Such an offer is ignored |
| The same, seeds 173 and 185 | The count. One round was asked for in a storm, which cost it a holder. The other had ended before its first piece came | A stream counts if it was asked for in a calm. Asking for a second piece too would excuse one that is given up after its first, so that was undone. A first piece for a round that has ended still counts, and CI's seeds have none |
| The same, seed 20 | **The product,** and not such a first piece, as we had guessed. A leader chose index 235 as it handed over, and no one else heeded that. The next chose 240 for the same round. The manifests differed, after the whole image had been streamed | An asker that knows of no choice repeats its question with the index of a manifest that it has. The count is unchanged. This drew 6 of the 30 seeds anew |
| Two `short-memory` scripts | Their crowd took over 10 s to gather, so the router rightly closed the half-sent request. In a run that passed, the crowd had stopped 2 MiB short of the refusal | The sender keeps moving, and the crowd grows until the router's own count is high enough. 4 of 4 quiet runs then had the refusal. Crowded ones can still miss it, and pass |
| `full-tag-stops-stream` | Python's `sendall` has one timeout for all its bytes | The timeout is for each piece |
| `give-up-leaves-keys-closed` | It took any `GET` slower than 50 ms for a closed range, and gave up a restore that had not begun | The pause confirms it, or the restore goes on |
| `a_hundred_trial_balances`, once | It tried a `RANGE` again that ran out of time with `TRYAGAINLATER`, but not with `PARTIAL` | It tries both again |
| `lost-range-with-open-repair`, once | No repair was seen within 30 s. **Not traced:** 40 repeats of that step took 3.1 to 4.5 s | Nothing |
| `no_request_fails_as_a_cells_forwarders_stand_still` and `a_node_can_be_lost_as_soon_as_a_repair_shows_as_done`, once each | **Not traced,** and their messages were lost. A core had up to 20 runnable threads. Each passed one repeat, which does not clear it | Nothing |
| The rolling restart, once | Two requests were refused while nodes took up to 1.7 s to open their disks. **Not traced** | Nothing |

**A wrong guess.** The floods had been read as a starved thread. But the log's `work_ms` is the thread's own processor time.

**Thin margins.** A router answers at up to 3.75 s, and the checks allow 4 to 4.5. Beside other clusters, `paced-pipeline-answered-late` took 4.03 s of its 4.1, and the record of promises 3.84 of its 4. Those and four more scripts now run with no other cluster beside them, for about four minutes more. No limit changed.
We did not subtract standstills, or try such a script again. Either could hide a late answer.

## Tests that had become looser

| Test | Now |
|---|---|
| `resumed-restore-keeps-damaged-rows` | Backups had become encrypted, so it found no key to alter, and its assertion failed in another thread. It now shows the bug when that is planted |
| `open-after-change` | The mode `unsigned` runs the last release's rules. Seed 187 shows a torn snapshot with the bug, and passes without |
| `standby-replays-twice` | It had replayed only the last stretch, which may be empty. It now replays all, and a test on real processes caught it in its one run |
| A slow leader keeps the lead | It has a scenario and a planted bug |
| Seven bugs of affidavits, and three of background users | Each was seen caught |

**CI still runs 30 seeds of `proofs`, and not 200.** The other 170 ran by hand, for half an hour of a core. Besides the three above, seed 169 failed on a known issue: a voter that needs an image waits for a cut link, and that seed's nodes keep no missed entries.
Any change of timing draws the seeds anew, so 200 would often fail for reasons other than streams. A long run should look for "streams thrown away in a calm" in its tally.
