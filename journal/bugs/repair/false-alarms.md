# Ordinary work raised alarms

A repair said that data was at risk and named an honest node, and `status` showed ranges short of copies with no fault.

All three were seen on 450 nodes, when a rack was cut off under full load.

## "Data: at risk"

Nineteen nodes reported that a copy had had no piece of its image for 30 s, though no image took over 0.4 s. Our guess from reading was a timer that outlived an abandoned start. Two scenarios showed two other causes.

- **A comparison woke a destination whose move had not begun.** A round asks the destination of an open move, since that may be a voter by an entry that the asker lacks. The question created an empty copy there. That copy asked for an image, found no seat for itself in it, and asked again, for as long as the move waited for its turn. So the voters also hashed the whole range every 2 s. A leader lacks no entry, so it now asks only a destination that it has added. A copy that someone else wakes no longer counts an image without its seat as a stall.
- **The wait for a turn counted.** A node takes four images at a time, so with ranges of real size most copies wait for minutes. Each then reported at its first tick, unless its first piece had come by then. The first version of this test passed, because messages in a scenario take no time.

## An honest leader was named

A follower allows for the time that its leader may need to start all its moves. The leader slowed down with its round trips, without a bound, and the follower cannot see those. The brake now has a floor, and the allowance is worked out from that floor.

## Ranges short of copies

A heartbeat listed a copy as behind if it caught a change of members under way, a range between two leaders, or a follower half a second late. A drain under load showed 7 of 64 ranges short in a scenario.

| Option | Why not |
|---|---|
| Count a lag only once it has lasted 3 s | Scripts restart a node, wait for `status` to show no range short, and stop the next. For 3 s after each restart they would be told too soon |
| Have approvers time each listed copy | They cannot tell a pause or a cut link from load, and the nodes can |
| **A node marks a lag as passing if it is under 3 s old, and none of the range's nodes has been silent for 10 s** | Chosen. `status` leaves those out, and `can-stop` counts them all |

A node that misses its heartbeats under load still makes all its ranges short. The 2,300 ranges of the large run are about two nodes' worth, so that may have been their cause. We count that as a fault.
