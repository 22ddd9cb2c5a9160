# Any two sets of approvers that let a node go on must meet

> **Trust.** Failover needs three approvers, or the two that a site's loss leaves. It no longer works without them, and a liar beside a cut link loses nothing.

**Problem.** A node did without every approver that it and one router missed: it needed three, three, two, one or none. So both ends of a cut link could go on, and a third node that lied gave them two histories.
On real processes, with all approvers paused, a follower confirmed another write in the place of the first. [Deposits](deposits.md#what-is-left) had called that unavoidable. It is so only if *any* two approvers may be lost.

| Option | Verdict |
|---|---|
| Always three | Any two share an honest approver. But the manual promises service through the loss of a site that has two |
| Of each two pairs that have no approver in common, one may go on | They all meet, and half of all double failures still fail over. But every cluster then has quorums that share only one approver, which may lie. And two disks would not do for a deposit in half of the cases |
| **Three, or the two that are left when one site or rack holds the other two** | Chosen. There is at most one such pair. With approvers placed as the manual says there is none, and every two quorums share an honest one |

The pair counts only while the other two answer neither the node nor a router, as before. A unit test goes through 20,736 placements.

**Two sites.** If each has two approvers, only one side can ever go on: the one with the first approver in the charter. No design does better, since each side's loss looks like a cut. Two sites could not keep a majority of every range anyway.

**Cost.**

- With two approvers down, a node that fails stops its ranges until it or an approver is back. So does a cut link, and a node that was out already. `health` says so while one is down, and names a rack or a site that would take too many.
- A site with two approvers must be in the charter for its loss to be ridden out.
- The pair follows the charter. While an amendment that moves approvers is on its way, two nodes may differ on it. The log needs three approvers up for that amendment, so neither has a use for the pair unless those then fail.

**What else it closed.** Four known issues needed a failover with no approver, and their tests now pass: a machine that is put back with its memory, a vouch for a disk that ignored flushes, retired nodes that are most of the cluster, and a clone that is cut off with most nodes.
Two old disks still lose a write if no approver answers as they return.

**An emptied node waits for a third approver too.** Its disk no longer says whether it had backed writes without a peer, so it asks a quorum which peers have yet to collect its deposits. Two approvers meet every quorum of three, so we weighed asking only those.

| Run | Before its disk was emptied | The two approvers that are up |
|---|---|---|
| 1 | It had left no one out | Both say so |
| 2 | It and a liar had backed a write without the third voter. The two that are down held the deposit, and one other | One never got it. The other lies, or crashed before its sync |

No node can tell those apart, and the second loses the write. So one approver's fault would do what now takes two. The ranges were stopped while that node was down anyway, and starting an approver ends both. It stays, and `known_issue_an_emptied_node_needs_no_third_approver` shows it.

**Tests.** Some twenty had used absent approvers to get a write past them, and so to reach the defences behind. In the scenarios, *rubber stamps* now take the approvers' place there: they agree to everything and keep nothing. On real processes, approvers lose their depot, or are cut from each other so that only the log stops.
Three scripts showed bugs in the promise that is withdrawn, and are gone.
