# Where requests wait, on 450 nodes

> **Speed and scale.** Not run yet.

## The questions

They are about the few starved machines among 186, and about packets between machines.

1. The peak fell from 3.15 to 2.33 million a second. Do requests wait for slow nodes, for slow forwarders, or for leases?
2. Why do routers that start into the full load fail requests?
3. Do failures during a rack's repair come of the build or of the machines? Both builds lose a rack on one set.
4. What do 100,000 transfers a second cost there, and is a snapshot made beside them?
