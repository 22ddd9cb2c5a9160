# Checking the changed tests of format 7

> **Checking.** A model that wrote none of the changes read them and ran nothing: most are as strict or stricter, but one workload now avoids a real bug, and several checks allow more.

| Test or check | Verdict | Why |
|---|---|---|
| `a_copy_that_took_an_image_is_no_witness…` | **Weaker** | It failed on a real bug, and gained a write that avoids it. After this review its old form returned, expected to fail. The bug is open |
| `upgrade-replays-mixed-log` | Mended after review | It was listed as open, which hid any failure |
| `a_range_that_has_absorbed_hundreds…` | Mended after review | Its 30 s for each merge had become 1,200 s for all |
| Simulator: the feed after a gap | Much stricter | One gap ended most checks. It now excuses only the writes that it may have lost |
| Simulator: a gap's cause | Mostly stricter, **partly weaker** | Any fault anywhere sufficed. Now two holders must be impaired. But images and deaths newly count, even needless ones. Two harmed disks explain going back without a vouch. A lost node still counts for ever |
| Simulator: rulings | Mixed | A client's record no longer passes for a ruling. But a ruled row's value may be restated any number of times, and an id's deletion needs no client |
| Simulator: one image per repair | Slightly weaker, rightly | A holder's restart already excused a second image. It now counts from the manifest, since it loses the view |
| `pieces.rs`: paused or cut holder | Weaker, by design | The image may now finish during the fault. It must be unfinished before, and still be the only one |
| `pieces.rs`: the rest | As strict | No row comes before both manifests. No image joins two entries. The test of overdue pieces loses pieces in place of hashes, and must pass |
| Two tests and four planted bugs of streams | Deleted with their code | `any-piece` still guards against a lying sender |
| `a_reader_brings_a_range…` | Mixed | A reader may move no beat. A feeder may reach any but the last, where it had 100 |
| Routers' numbers | Mixed, by design | More lies are tried. Numbers must pass a named floor, but need not keep that lead |
| Three tests of new passwords | Slightly weaker | They expect `EXECABORT`, whether or not the key changed. Only a test of lost rights shows a later success |
| A stop amid a pipeline | Changed by design | Only the last reply is held back |
| Pipelined `SET`s, feed ids, shown purges, the access log's order | As strict | Other exact values |
| Deletion across tags | As strict | It must now count as a transaction. Three set-ups delete key by key, and a new test has their old case |
| Feed: old archives, two images, liars | As strict | A refusal must come first. Two emptied disks have a new test. Lies follow the new beat numbers |
| Forgotten numbers | As strict | The router's own key now crowds it out. Outcomes are unchanged |
| `rebuild-during-beat-holes-standby` | As strict | Its source stays up. Otherwise promotion would always be refused |
| `scan-counts-spell-others-tags` | Narrower | It tries three ranks, which still catches exact counts |
| `rebuild-runs-declined-payment` | Stricter | A warning no longer passes |
| Four other known issues | Stricter | They must now pass. The one of wrong dates adds a restart under the true date |
| Restore times, samples, forgeries, cursors | Stricter | A bound fell from 10 s to 2 s. Cases were added |
| Re-aimed planted bugs | As strict, by reading | Each breaks the same rule. No run of them was seen |
| Rigs, ports, paged reads, format numbers, CI | As strict | Failures still fail |

No random seed was changed.
