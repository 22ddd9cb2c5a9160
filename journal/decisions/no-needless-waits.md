# No repair waits needlessly

> **The data path.** Moves avoid nodes that are down, writers are rationed for a very slow copy, and a large map can be fetched.

## Nodes that have not started

An admitted node is in windows at once, so moves to it were due at once. Each such order tied its range up until the destination was given up or died, and a repair of that range had to wait.

The coordinator now leaves such a move unordered while two approvers do not hear the destination, and approvers do not count that wait as neglect. An approver's hint used to list only nodes that it had missed for over a second. It now lists all that it does not hear, and says how many members it knows, since a hint from just before the amendment would otherwise speak for the new nodes.

Our first rule was to hold back every move but a repair. That would have stopped a drain whose one destination is under a long hold: the stall is what leads it to another node. So a drain waits only for a node that has no copy, which will soon start or die.

## A repair whose only destination is down

| Option | Verdict |
|---|---|
| Let the range find it stalled, as before | Kept for a node that has just failed. It costs some seconds and a second order |
| Log approvers' testimony that a node is down, short of dead | Not built. It changes the testimony and the map's state, for those few seconds |
| Pass over a node that has no copy yet | Built and dropped. Whether a node is empty can change between a plan and its verdict, and the honest coordinator would then be found guilty of leaving the window |
| **Pass over a node that operators hold** | Chosen, under version 5 of the rules. A hold is the usual reason for a node to be down and not dead, and operators have signed it |

The coordinator gains a choice of one more node, for ranges in repair whose every destination is held. The copy is then a stray, and must move back. A hold can end while a batch is on its way, so the rule allows the move for a day longer than planners are offered it.

## Writers that outrun a copy

Writers get one entry for every two that a new copy replays, but also ran freely for 30 ms in every 250 if the copy was very slow. That floor outran a copy on a hundredth of a core for ever.

The leader now looks every 5 s. If the copy has twice gained too little, writers get half its measured rate, evenly spread. That alone would end, but late: in the scenario they are 8,000 entries ahead by then, and the copy gains four a second. So a copy that sees far more ahead of it than a new image would take asks for one. The scenario then ends within half a minute. At first only a copy that had been outrun was rationed for. One that gained steadily from far behind also turned to a second image, beside free writers, and could do so for ever. So any second image after a long replay now begins the ration.

**It is not enough on real processes.** With a destination on a hundredth of a core, `writers-outrun-repair` got the copy its vote after 62 and 101 s in debug builds on a crowded machine, and no run ended the move within the script's 100 s. The ration was lifted whenever the copy missed a ping, which we changed afterwards, and a new leader knows of none.

The price is that writes to that one range can wait for seconds, and some may be refused. The old test of this issue asked for an end with no write slower than 2 s, while 16 were open and the copy replayed 8 a second. No system can do that, so its successor asks for an end, and for every write to get an answer in time.

**A wrong guess.** The ration at first had no effect, and we blamed the router's complaints for moving the leadership. So we refused writes in place of holding them, which failed writes and changed nothing. A trace showed that the leader's own routine comparison ended with a release, which dropped any pace that had stood still for 3 s.

## A map of a million ranges

A checkpoint from a node could have 32 MiB, which is about 400,000 ranges with real keys, so no router could start at the next size while approvers were down. The limits are now 192 MiB from a node and 512 MiB from an approver. What a liar costs is mostly the decoding, which could take 16 times the size. Only the first 32 MiB may swell so, and the rest four times. So the worst from a node rose from about 0.5 to 1.3 GiB, and from an approver from 2.1 to 2.9.

We weighed having no limit, and believing a size that two sources claim. Two of a thousand nodes are too few to trust with a router's memory.

Opening such a map takes seconds, and the 2 s in which approvers must confirm it were counted from before that. We found this by reading. Time in which a process did not listen no longer counts.
