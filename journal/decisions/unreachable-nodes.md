# A node that runs and cannot be reached

> **The data path.** Routers complain, and leaders hand over.

**Problem.** In 0.2.0 a node that listened on the wrong port kept leading. It dialled its peers, a link carries both ways, and so they
heard it. Only routers, which must dial, could not. Its ranges failed for good and `health` said ok. A router did tell a voter, but the
voter only probed the leader, heard it, and did nothing.

## Options

| Option | Why not |
|---|---|
| A voter relays the router's requests | It would serve every pattern of cuts, but a node could then forge a client's write unless routers signed each batch |
| Followers believe the router and hold an election | Leadership returns to the first voter within a second, so it flaps. And a handover, unlike an election, interrupts no write |
| The node dials its own address | That tests one path, and not the router's |
| Approvers tell the node, in the answer to its heartbeat | Simplest, but service must not need the control plane |
| **The router complains through another node, and the node hands over** | Chosen. None of the others was built |

The complaint is a lease: the router repeats it for as long as its pings go unanswered. So the node stays away when it leads nothing
and no request could show the trouble. It is a count of routers and not a flag, or one router that complained about everyone would make
all voters equal again. A router or a relaying node that lies can move leadership, and nothing else.

Routine pings are 45 s apart at 450 nodes, so a new leader's last word from the old one may say that all is well. A handover that is not
urgent now waits for a pong that is newer than the election. This comes from reasoning: the simulator's clusters are too small to show it.

## What the simulator found

It now cuts one node off and lets no request fail. The first version also counted the voters that a node cannot reach, once each cut had
lasted 2 s. With one node cut off from all, its healthy peers reached that point at different moments, and ranges went from one to
the other and back (1 seed in 5,000). Now a candidate counts its cuts at once, and a leader counts its own only when they have lasted.

Three other failures were the check's own. Each was a storm's aftermath: a probation that ended, a failed sync that restarted an approver
late, and an outage that was still being reported. The check now waits for the first and last to end, and skips such an approver.

## The eight failed reads

One run at 450 nodes had eight `TRYAGAIN`s in ranges with three healthy copies, while `status` showed nothing. Reading the router, we found
one way for a read to wait out its deadline there: the voters keep naming a leader that the router takes for down. Cuts between nodes
would not do it, since a read asks both witnesses after 30 ms.

An experiment agreed. Five seconds between one router and one machine cost 0.2.0
one read for each of that router's 13 clients, which is as many as each router had in the original run. The new code lost none.

Both versions ran side by side on 24 four-vCPU machines: 60 nodes, 6,000 ranges and three routers each, with 13 clients reading through
each router. One run; `b843293` is a development build.

| Cut | Failed reads, 0.2.0 | Failed reads, `b843293` | Its slowest read |
|---|---|---|---|
| None, in 460,000 reads while a rack and a node were lost and 36 machines joined and left | 0 | 0 | Under 1 s |
| One router from one machine, for 2 s | 0 | 0 | 1.4 s |
| The same for 5 s | 13 | 0 | 1.4 s |
| The same for 15 s | 47 | 0 | 1.3 s |
| Two nodes' machines from each other, for 15 s | 0 | 0 | Under 1 s |
| One router from half of the machines, and so from all copies of some ranges, for 15 s | 52 | 41 | 3.3 s |

Our guess had been that adding machines broke the tunnels. We added 36 under a probe between every pair, and saw no gap of 0.6 s. So we know
a sufficient cause and have removed it, but not what set it off that day.

It can be repeated on one machine, with six nodes, 24 ranges and 13 clients that read through one router. One run each, on an eight-vCPU machine:

```sh
COUNTERSIGN_PROGRAMS=FOLDER cargo test -p countersign-faults --test faults reads_that_fail_in_a_break -- --ignored --nocapture
```

| The router is cut off from | Failed reads, 0.2.0 | Its `health` | Failed reads, 0.3.0 | Its `health` |
|---|---|---|---|---|
| A leader, for 3.0 s | 0 | ok | 0 | ok |
| The same for 3.7 s, or 5 s | 13 | ok | 0 | Names the node |
| Two copies of one range, for 3.7 s, or 5 s | 13 | ok | 0 | Names both |
| All three, for 12 s | 39 | ok | 27 | Critical: names the router, the ranges and the cause |

In 0.2.0 this has every mark of the original: `TRYAGAIN` in ranges with three healthy copies, at most one for each client, nothing in `health`, and every key readable
afterwards. A client fails only if it meets the break in its first moments, 3.5 s before the end. So eight of 13 fits a break of a little over 3.5 s to one or both of the machines that
those ranges shared.

## What that run taught about reporting

Routers first reported a range once it had failed for 7 s. With a router cut off from half of the machines, 41 reads failed in 15 s and no
range was reported: among 6,000, none was asked twice. A cause that keeps failing requests now counts as well, whichever ranges they are for.
