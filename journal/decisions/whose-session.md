# Whose session it is

> **The data path.** A session belongs to one member, floors are kept for each, and readers have none. No date decides which writes count.

**Problem.** A range found sessions by their number alone, dropped the one with the lowest numbers, and raised one floor for all that it did not list.
Numbers followed the date. So [any key that may seal](../bugs/clients/readers-key-reaches-sessions.md), or [any wrong date](../bugs/clients/dates-decide-writes.md), reached every router's writes.

| Option | Verdict |
|---|---|
| Keep sessions secret | Every node knows them |
| Bound floors by the nodes' dates | A thief goes right up to the bound, and a wrong date on a node then stops writes |
| A session's top 16 bits name its member | Chosen. No stored form changes: a member's floor is listed as a session that no one can have |
| A floor for each *key*, so that a rotation starts afresh | Floors pile up with rotations. Dropping an old one lets a liar replay that key's writes, and folding it into another passes the poison on |
| Each amendment allows 2^46 more numbers | Chosen. The amendment that replaces a stolen key frees its member |
| Sessions for readers, with a quota | They would still share the 16 MiB of replies. Their commands may run twice, so they get none |
| Refuse a reader's stamp that is not the open beat's | After an epoch a sound feeder has such stamps. The leader logs the beat that it allows instead |
| Drop the least recently used session of all | One key's restarts would push out another's |
| A fixed quota for each member | Too small for embedded clients that share a key, or too large for twenty routers |
| 16 for each member, and 240 that all share | Chosen |

A router skips ahead on its leader's word only as far as a leader could order a floor anyway. Beyond that the followers' disclaimers must name the number. Otherwise one liar could push a router to the last number, and stop all its writes.
Numbers still start at the date, since that usually spares a new start its first renumbering.

**Old ranges.** The first entry of the new meaning drops all earlier sessions with their floor. Their routers have stopped for the upgrade, and a copy runs no later entry that names one.

**Cost.** Twenty routers can leave 560 sessions in a range, where there were 256. A reader's repeated `SNAPSHOT DROP` may be told that the snapshot was not there.

**Left.** Routers still share the 16 MiB of replies, and the member that holds most loses its own first. A router's key must move stamps, so its thief can hold up the feed until the key is replaced.
A stamp that a thief left beyond all beats under an earlier release stays: that range takes writes, but the feed does not pass it.
