# Rebooting every rack on one signature

> **Links and operators.** A window of maintenance is one proposal with a step for each rack. The rules take its steps only in order, so it needs no new message, key or rule.

**Problem.** A reboot of 80 s got a rack declared dead and copied anew, which is 4 TB at full size. The ways round were 30 signed holds, or one hold that stopped all repair. And a roll took each router alone, so 450 nodes with 60 routers needed 96 steps.

These were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The roll's lease also holds its rack | An observer's key could then stop repair |
| The charter names a key for the window, and approvers keep that key's hold in memory | New settings and messages, and nothing in the log. Two pairs of approvers could be told of two racks, and each pair blocks a death |
| The same, as an entry in the log | A new rule and new state in the map, and of no use for the upgrade that brings it |
| **Amendments that are signed together, each on top of the last** | Chosen. Step *n* holds rack *n* and frees the one before. It works under the sixth rules too, and `status` and the audit show it as any hold |

The signed file is the authority, so the coordinator and an observer's key gain nothing without it. With it one can choose which rack is held, going forward only, until the window ends.

**Costs.** A hold lasts until the next step, and not for a fixed time, so a roll that is killed leaves its rack held. `submit` ends the window. Each rack takes one amendment, and 32 void other drafts. A rack that the window has passed needs another.

## Steps

After the racks, each step takes an approver, a coordinator, a feeder and a quarter of each site's routers. The four approvers need four steps anyway, so that makes 34 for 30 racks, however many routers there are.
Taking routers with their rack would need no more steps, but a router need not have a rack, and clients would then lose connections in every step.
