# Tests made strict again

> **Checking.** Some tests were loosened when cells, streams and deposits came. With their old demands back, five fail, and are kept as known issues.

| Test | What came back | Result |
|---|---|---|
| Merges, in the model | The attacker that keeps its ranges, under rules 7 | Under 2.6 times chance. One that takes part in no merge is not: a known issue |
| Merges, in the rules | Eight tests run under rules 7 as well as 6 | Pass. The rules 7 cluster has 3,600 ranges, since with 240 a pair's cap refuses a move before the merge does |
| Pieces | Each fault under rules 6 too, where nothing is streamed | Pass |
| Streams | Cuts and restarts in the middle of a stream | No image is joined from two entries. 7 s without the sender, or 3 s without anyone, costs a second image: two known issues |
| The simulator | It counts streams that are followed by another round's first piece in a calm | 11 of 481 in the 195 seeds that were counted, all in `proofs`, `disks` and `outages`. None was traced, so some may be late pieces. A known issue, and no seed fails for it |
| A vouch for ignored flushes | The write while no approver answers | It is no longer acknowledged, so the vouch cannot lose it |
| Raft beside a liar | Eager deposits on the usual seeds and ceilings | Five voters stop 6 ranges (ceiling 7), moves 21 (25), vouched 1 (1). Three that fail together stop 73 (72): a known issue |
| The upgrade | Every process goes forward and back, and must show a version | Passed, in one run of 215 s |

**A false alarm.** The test of a joined stream first compared the new copy with a follower that had not yet applied the last write. The new copy was right.
