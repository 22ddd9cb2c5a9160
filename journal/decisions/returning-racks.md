# Lost racks that come back after a rebuild

> **The rules and the command log.** Lost copies that come back after a rebuild.

**The plan** was that retiring the lost nodes' keys keeps an old range from serving. The first test agreed: the racks came
back under load, and nothing happened. But it only showed that no one who knew the new charter would talk to them.

**What was wrong.** Retired nodes never learn that they are retired, since everyone who knows refuses their links. Two lost
copies are a majority of the old range. After a restart each must hear from the third voter, or else wait the charter's time
and pass the test for an old disk, and any peer's answer was enough for that test. They vouched for each other. A second test
added a router that had been down during the rebuild and could reach only them, and it got `+OK` for a write to a replaced range.

Options, of which only the last was built:

- Routers wait for a fresh head before they serve. Then no router could start while approvers are down, and a bounded wait
  leaves the hole open.
- Nodes need a fresh head, from three approvers. Then two lost approvers would also keep some restarted copies out.
- Chosen: the disk test needs answers from two approvers, of which one is honest and answers no retired key.

**The price.** While three or more approvers are down, a copy that restarts needs every other voter, and cannot go on without a
dead one. Restarting a whole range, and elections, still need no approver.

**Racks that never stopped** keep their leaders, and serve any router on their side. We looked for a way to make a rebuild wait
until they must have stopped, and built none:

- Nodes stop serving some time after their last fresh head. Then an outage of the approvers becomes an outage of the data.
- Only a range that also lacks one voter stops. Then, with approvers down, one failed node stops its 1,200 ranges, although each
  has had only one failure.
- Only nodes that hear neither approvers nor half of all nodes stop. That misses a cut-off side that is the larger one, as two racks
  of three are, and it stops a minority that operators never meant to replace.

Each also puts a clock on the data path. The case takes two failed copies and operators who sign without making sure, so it is
stated in the threat model and the guide.

## A range that loses two of four

An operating test once left a range without a leader after a rebuild. A drain had proposed its new copy's promotion when the
racks of that copy and of the old one were lost. The two survivors were no majority of four. But the map counts the voters of the
last receipt, saw two of three, and refused to rebuild a range that could never serve again.

A rebuild now counts an open move's destination too. A range that had not yet promoted it gives the move up within moments of the
death, and must not be rebuilt, so `draft rebuild` first waits for such moves to end.
