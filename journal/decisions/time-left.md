# When will the repair be over?

> **Links and operators.** Forecasting a repair.

**Problem.** The console divided ranges left by moves a minute. Moves finish in bursts, so the first one to finish gave "16.7 h"
for a repair of 35 s, and a blocked repair kept its last pace and said "3 s".

All runs below killed one rack of 36 nodes under light load, with 600 ranges and the repair rate held to 24 KiB/s for each node.
Copying then took 23 to 26 s.

| Forecast | Runs | First figure | Said, against what was really left |
|---|---|---|---|
| Bytes left, over how fast that figure fell | 2 | After 14 s | 3 s against 12; 4 against 10 |
| The busiest destination's bytes, at the median destination's pace | 2 | After 2 to 3 s | 26 s against 21; 18 against 15; 14 against 9; never short |

**The first was the neater idea.** Nodes only estimate their ranges' sizes, and dividing a figure by its own rate of fall
cancels the error. It passed its unit tests, on made-up readings that fell smoothly. Real ones fell in steps of 4 s, since every
node pulls a piece and then waits, and between steps they rose, since clients kept writing. Each rise restarted the window.
Worse, the total says nothing of the tail: a tenth of the bytes took a third of the time, on the few nodes that had drawn most
moves.

**Chosen.** The console has the map from its own replay, so it knows each destination's open moves. It takes moves to be of equal
size, and the nodes' size estimates at their word. Those are upper bounds, so it errs long, which is the better side.

**When to say nothing.** No list of conditions would catch every slow start, so the forecast checks itself: three in a row must
name the same end. Receipts reach the log a moment after the bytes move, and that blanked the figure for a second or two several
times in each tail, so an agreed figure now stands for 4 s.

**Bursts.** At 40 KiB/s a node pulls for 3 s and waits for 3 s, and every pause cleared the forecasts: 24 s into such a repair the page still
had no estimate. The pace is now the mean of 12 readings, pauses included.

**A second rack.** Later the page was seen to say "3 min" with 27 s to go. Four runs on 12 to 16 nodes did not show it again: a second rack lost after the
first repair, in its tail, in its middle with five copies, and during balancing. The worst said 71 s with 39 to go, since the open balance moves count too.
Reading found two ways to that error, and made-up readings show both. The mean pace kept the first repair's trickle while it waited for the second death. And
the spread of one open move, which is all on one node, was applied to a hundred that had yet to open. Both now start afresh once every silent node is dead
and enough moves are open.
