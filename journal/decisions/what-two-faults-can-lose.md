# What two faults, or trusted keys, can still lose

> **Checking.** For each loss that the threat model admits: why no fix exists, or which is left to try. These are arguments, and none was modelled.

**Problem.** The manual admitted several losses and wrong answers with no word on whether they are forced. An admission is no reason to leave one.

Each argument below names two runs that the deciding party cannot tell apart. In one it must go on, and in the other going on is wrong.

## No fix exists

| Case | The two runs |
|---|---|
| `draft rebuild` loses the last writes, or tears a transaction | A write reached only the two lost copies, or was never sent. The survivor's disk is the same. [The reverse case](../bugs/rebuilds/rebuild-runs-declined-payment.md) is like it |
| `draft vouch` for a disk that ignored flushes | The disk lost a write whose only other holder is silent, or never had it. The range waits by itself, and the signature is what ends the wait |
| `draft vouch` for an altered single source | Its row was altered, or written so. No second copy is left to say |
| Two disks, or a resumed machine, go back while no approver answers | They saved a write while the third voter was out, or it was never sent. No party that answers has heard of it, and the manual promises service without approvers. With approvers [the range stops](../bugs/replication/two-disks-lose-their-last-second.md) |
| Replaced nodes serve a router that is cut off with most of the cluster | The approvers and the other nodes are down, or are rebuilding beyond a cut. The manual promises service in the first run |
| A node's version of a disputed row dies with it | Its disk is lost just after the dispute begins, or just before anyone compares. The version was on that disk alone in both, so copying it sooner only moves the moment |
| A router's key changes data | Its holder sends what an honest router would send for a client. Clients have no keys that nodes know |
| Two of a range's three nodes alter it | They are a majority that has gone on without the third, or two liars. A range must serve in the first run |
| Three approvers' keys give a starting router a false map | It knows only the charter, and sees a certified log in both runs |
| A process with an old charter file follows replaced keys | If it reaches no current process, nothing shows it that the charter has moved on |

## A fix is left to try

| Case | Idea | Its likely cost |
|---|---|---|
| A lying leader uses a replaced key, a void order or a withdrawn settlement | End those at a position in the range's log, and not by a timer | An entry in every range for each amendment |
| A signed epoch can be enacted for an hour | None but a shorter `--lapses-after` | Less time to sign |

The steady clock now counts a suspension. `the_steady_clock_counts_a_suspension` shows that in a time namespace, whose clocks are those of a machine that has slept for a day. No test suspends a running process's machine.

## Waits that are right

In each, going on would be wrong in a run that the waiting copy cannot tell from this one.

| The wait | The other run |
|---|---|
| A rebuilt range's voter was declared dead, and another is down | The other began the range meanwhile, and took writes |
| The only voter that answers joined during a clean stop | The disk is a backup, and a later start made promises that only the silent voter saw |
| A node is not let back while two approvers and a voter are down | Its disk is later put back to before that, and still proves that the peer was shut out |
| A key changed while a voter is down | The only holder has the old key, and sealed the entry itself. Keeping the old key's secrets on the disk would let a stolen key count for as long as its node stays down |
| A voter dies while another has the range's rows on a bad sector | The one readable copy is altered in those rows |
| Two holders differ in more than 256 rows, and the third needs an image | Any row beyond the list is wrong on the source. A longer list only moves the bound, and each settlement makes room |
| A key is wrong on the leader while both followers' reads hang | It is right, and they are slow. No second copy can read it |

## Waits that were weighed and kept

| The wait | The idea | Why not |
|---|---|---|
| A voter that needs an image waits for a cut link | Relay the far voter's manifest through the leader, under a tag | That end of the cut confirms and applies nothing until the link is mended, so its image would stand in for no one. It needs every note relayed |
| A disk from before a split holds up the child while the parent waits for a silent voter | Let the child's image take the upper keys | The parent's copy would be whole no longer, and it may be the survivor that a rebuild needs |
| A rebuilt range's voter was declared dead, and another is down | Pass the other if the map never had this node dead without it | Two nodes that fail together are declared dead in either order, so it ends half of such waits at most |
