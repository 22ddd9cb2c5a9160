# Signing differences

> **The rules and the command log.** Operators sign a change, and each charter lists the last 32, so that unrelated proposals pass each other and none applies twice.

**Problem.** In a trial as a new user, a hold and an unrelated weight were signed at the same time, and the second had to be drafted and signed again. Retiring a rack took two rounds of signatures, and every change meant copying a file to every host. A signature covered the whole next charter, with its number.

## Options

| Option | Why not |
|---|---|
| A new kind of entry that holds a difference | Charter files, checkpoints, epochs and every message that carries charters would need a second form |
| A difference with its old values, and nothing else | Drain, undrain, and anyone with an observer's key can replay the drain |
| A version on each member and limit | It grows with the members, and binds a signature to no line of charters |
| Whole charters as before, whose signatures cover only the difference from the one before | Chosen |

Each charter lists its last 32 changes, with the parts that each touched. A change names its base by the id of the last change, and not by the charter's hash. That was the second draft: with the hash, the second step of a proposal was void as soon as its first had passed another.

## What it broke, found by reading

- **A signature no longer vouches for the rest of the charter.** A rival line used to pass if today's operators had signed its last charter. Removed operators could have put their own approvers under a change that they had read in the log. A run of changes must now start from a charter that is shared, or signed whole.
- **A change cannot be checked on the other side of a fork,** so a process there would never have reached the epoch behind it. It now skips to the epoch.
- **A retirement that is signed with its drain would have been valid once the nodes died,** copies and all. So a change retires only empty nodes, and giving up copies is signed whole.
- **Two harmless drains can leave too few racks.** `submit` reviews again, and stops at a slip that no signer saw.
- **A signed proposal lives longer.** Any amendment used to void it. `draft acknowledge` still does.

## Inventories

`draft apply` leaves drains and holds alone. Otherwise an unrelated edit during a site's outage would have undrained the site. An inventory with a replaced key is refused, since applying an old file must never undo a revocation.
Of 29 ways to save one inventory, those with other line ends, marks and spacing gave the same proposal. Lone carriage returns and changed values were refused, with the line or the value. None was misread.

## The charter file

Writing to the given file was simplest, but on a shared host it belongs to root so that a coordinator cannot change whom an approver trusts. The data folder has the charters already, and is exactly what is lost when the file matters. So each process has a second file, off the data disk, which counts only while it continues the first. It is written only when three approvers have just confirmed the log.
