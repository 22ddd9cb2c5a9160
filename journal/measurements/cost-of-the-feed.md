# What the change feed costs

**The target was a tenth of the writes at most. It is met for payments and transfers, about missed for mixed traffic, and missed for plain writes, which lose 23 to 37%.**

## On and off

Three nodes and a router shared six cores of a quiet machine, and the feeder had three more. Each trial ran for 14 s at the peak, on 300,000 keys, with every answer checked.
Two builds ran in turns, three times each. Rates are in thousands a second, first with the feed off and then on.

| Load | Records as rows of the store | Records in memory |
|---|---|---|
| Plain writes | 246; 233; 212 to 153; 139; 133 | 251; 227; 226 to 160; 175; 155 |
| Realistic mix | 257; 260; 236 to 241; 210; 190 | 264; 277; 250 to 234; 238; 237 |
| Payments | 97; 79; 74 to 77; 69; 62 | 86; 92; 80 to 80; 84; 80 |
| Transfers to one bank | 17.6; 14.8; 14.2 to 16.3; 13.5; 14.3 | 15.4; 15.7; 15.2 to 15.0; 16.7; 15.0 |
| The nodes' added CPU for a plain write, µs | 11.4; 12.3; 12.4 | 7.1; 5.2; 6.1 |

The first version put each record into the store. In a profile, checkpoints and merges went from 8% of a node's time to 29%, for rows that were deleted a second later.
The second column also has two smaller changes, which were not timed by themselves: nodes hear at once that a beat is archived, and a plain `SET` is recorded as it is applied.

A plain write costs the nodes 15 µs, so a tenth is 0.5 µs for each copy to keep, sort, encrypt and send a record. It takes about 2. In a profile on a crowded machine, 5% of a node's time went to sorting and copying pages, and nothing else stood out.
Untried, in the order of what each should give: reading from only two copies while they agree, and sending a short beat's chunks as they are, for the feeder to sort.

Beats now end early while a node has over 8 MB in each, so that checkpoints find less to write. **That has not been timed on the quiet machine.** One pair of runs on a crowded one gave 61 and 55 thousand writes a second, and 5 µs more for each.

The feeder took 2.6 to 3.5 µs for each write, archive included, at up to 175,000 a second.

## While it is off

Every write carries and counts a stamp. Instructions in a router and three nodes, before and after, were 143,735 and 144,816 for a write, and 53,628 and 56,596 for the mix.
Those are single runs on an overloaded machine, where the count includes turns spent waiting for the store. Reads gained no work, so the second pair is probably noise, but it was not repeated.

## At 180,000 ranges

`data/feeder/examples/full_size.rs` gives one feeder the made-up answers of 450 nodes, with a third of 300,000 records in each beat. No real cluster of that size has run the feed.

| For each beat | A search for each copy, crowded machine | One pass in order, crowded | The same, quiet |
|---|---|---|---|
| Fixing the cut, from 19 MB | 1.7 to 1.9 s | 0.27 to 0.35 s | 0.25 s, and once 0.38 |
| Gathering 100,000 records, from 102 MB | 1.8 to 2.2 s | 0.54 to 1.2 s | 0.51 to 0.58 s |

So the first feeder's loop is four fifths busy with three shares, and such a cluster should have more. An idle one still costs it a quarter of a core and 17 MB a second.

## Simulated runs

About 800 seeds ran with the feed, over several versions. None lost, repeated or misplaced a record without a gap. They and real processes found:

| Fault | Cure |
|---|---|
| No range served once a feeder ran: a boxed pulse broke a batch's bound on memory, which the simulator does not apply | It is not boxed, and a test decodes one |
| A range that still had three voters was asked for a majority of five | A cut notes the least majority among the ranges |
| After a gap, each queued beat waited another minute for the same dead nodes | They wait 2 s |
| After the change to one pass, a feeder that no node answered never asked again | Every range is open from the start. A scenario covers it; its four seeds were not run again |

Gaps are common under the simulator's faults: an eighth of the usual seeds, mostly after `vouch`, and two fifths of those in which a disk loses writes while their other holder is silent. One witness is then all that is left.
