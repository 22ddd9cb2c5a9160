# Which archive the nodes' records belong to

> **The data path.** An archive that lacks what nodes have already released is not theirs, and its feeder refuses to go on.

**Problem.** A spare with the wrong `--to` [took records from the real archive](../bugs/feed/second-archive-takes-records.md). A note in each feeder's folder guards only a feeder that has written before.

| Option | Why, or why not |
|---|---|
| Only make sure that the real archive shows a gap | A slip would still cost every standby and restore |
| Nodes keep records for every archive that they have seen | A slip of seconds costs six hours of records and alerts. Two archives give one id to different records |
| Take over once the other archive has been quiet | A wrong spare would wait for the real feeder's next restart |
| An id for the archive, in the charter | A stale mirror has the same id, and each move needs signatures |
| **Compare the archive's last beat with what nodes have released** | Chosen. It covers a new place, a stale mirror and an abandoned archive, and needs no id |

Each answer of a node says how far an archive has taken its records. A first feeder stops if at least two nodes, and most of those that know of an archive, are beyond its own. It learns that before it begins a beat, so it does not disturb the real one. This guards against slips only: a feeder's key can release records anyway.

Operators override it with the very beat that the error names. An option that is left in a unit's file therefore does nothing the next time. Turning the feed off ends the claim too.

An exact copy of the archive passes that test. So a feeder also begins no beat while another key goes on beginning them, which one that it had displaced in the same store would not.

That left the copy to take over at the real feeder's next pause. No content can tell the two apart, so the archive now notes *where* it is written.

| Option | Why, or why not |
|---|---|
| A spare that has once seen the other go on never takes over | It may start during the pause, and a restart forgets it |
| Store every idle beat, so that a copy is soon stale | A mirror that is kept up to date catches up during the pause |
| The running feeder admits each spare | A new feeder could not replace a dead one |
| Note the folder's path | Hosts mount one folder under different paths, and keep mirrors under the same |
| **Note the folder's inode numbers, or the bucket and prefix** | Chosen. A copy has the notes, but lies in none of the places that they name |

A copy counts as an archive that has taken no records, so the same option lets it go on. The feeder that wrote the last beat needs none, since it takes the feed from no one.

**Limit.** A copy of a whole block device, or a bucket of the same name in another store, still passes for the original while its feeder is down. Whichever takes the next beat is whole, and the other is refused.
