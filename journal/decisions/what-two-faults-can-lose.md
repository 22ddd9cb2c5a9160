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
| A router's key changes data | Its holder sends what an honest router would send for a client. Clients have no keys that nodes know |
| Two of a range's three nodes alter it | They are a majority that has gone on without the third, or two liars. A range must serve in the first run |
| Three approvers' keys give a starting router a false map | It knows only the charter, and sees a certified log in both runs |
| A process with an old charter file follows replaced keys | If it reaches no current process, nothing shows it that the charter has moved on |

## A fix is left to try

| Case | Idea | Its likely cost |
|---|---|---|
| Two old disks, or a resumed machine, beside a down voter | Witnesses record a node's progress, and not only its starts | It narrows the loss to the time since the last record |
| Replaced nodes serve a router that is cut off with most of the cluster | Serve only while two approvers are heard | Reads and writes would need approvers |
| A dropped write goes unreported if its copy restarts | Keep every dropped entry until the range's doubts are known | Disk space |
| A node's version of a disputed row dies with it | Copy versions before the dispute opens | A slower dispute |
| A lying leader uses a replaced key, a void order or a withdrawn settlement | End those at a position in the range's log, and not by a timer | An entry in every range for each amendment |
| A signed epoch can be enacted for an hour | None but a shorter `--lapses-after` | Less time to sign |
