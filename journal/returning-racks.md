# Lost racks that come back after a rebuild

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

**Still open.** Racks that were cut off but never stopped keep their leaders, and serve any router on their side. Ending that
would take leases, and so clocks, on the data path. The guide tells operators to make sure that the racks are down.
