# With five copies, two voters handed a stopped range to and fro

**Found by** the simulator's check of isolation, at `1af0c846`: `--feed --seed 1010034`, `--mode sites --seed 1060097` and `--mode resp --seed 1100015`.

**How it showed.** One node was cut off from two of a range's five voters. Those two then led in turn, for a second each, and the range applied nothing.

**Cause.** Approvers had let the one node go on, so each of the two had to wait for it at every entry. A leader that is held up asks a voter that has the entry to take over. It chose the first in the order of succession, which was the other of the two. With three copies there is only one choice.

**Fix.** It chooses the voter that is cut off from the fewest others.

**Test.** `five_copies_go_on_when_a_node_is_cut_from_the_two_that_come_first_as_leaders`, among the node's scenarios.

**Cost.** None.

**A wrong guess.** The first test cut off the leader itself, and passed without the fix. The two must lose the claim, and one of them must lead.

## Four seeds with other causes

These failed on the same build, and nothing was changed for them. None lost a write or gave a wrong answer before it stopped.

| Mode | Seed | Message | What the trace shows |
|---|---|---|---|
| `sectors` | 1090001 | A request failed beside one unreachable node | The end of the cut that went on was three entries behind. This seed keeps 1 KiB of log and stores no missed entries, so it needed an image, and the cut kept it from one. That is [a known issue](../../../docs/operate/outages.md#a-cut-link), with the test `known_issue_a_voter_gets_its_image_though_its_link_to_another_is_cut` |
| `resp` | 1100085 | The same | Five copies, with the same settings. Both voters at one end of the cut needed images, and one of them two. They were ready 2.9 s after the election, and a read ran out of time. That is taken for the same known issue, and has no test in this form |
| `resp` | 1100042 | A range's leadership flaps | There was one handover, away from a voter that was cut off. The successor had been taking images at 20 kB a second, and led 0.4 s after the last. The check allows it 3 s, and it took 7 |
| `sites` | 1060072 | Ranges do not spread over the sites | Three merges were ordered and given up. Before each, a range moved to its neighbour's nodes, and afterwards back, at up to 60 s for each move in pieces of 128 bytes. So some order was always open, and the check waits for none. In the first, no one was asked to consent to the freeze, and both leaders gave up after 4.6 s. Why is not traced, but open snapshots can do that. The wasted moves are a known issue, with the test `known_issue_a_range_that_has_moved_for_a_merge_stays_for_a_second_try` |
