# Keeping the whole history for the console's search

> **Links and operators.** It keeps the whole history.

**Problem.** "Who approved the move of this key?" had no answer on the page. It kept 30 blocks and four records of each kind,
and the signers beside a finished move were those of the block that recorded its receipt, who had approved nothing.

| Option | Why not |
|---|---|
| Ask the approvers at each search | What came of a command exists only by replaying the log up to it, which takes minutes for each year |
| Keep every record in memory | A record is a dozen small strings, and a lost rack at full size logs 36,000 of them |
| An embedded database that lasts between runs | It would hold conclusions that the next start has not checked, and be one more stored format |

**Chosen.** The console already replays every block. It appends each record to an unnamed temporary file, and keeps in memory
only its offset and its place in the lists of the ranges and members that it concerns: about 40 bytes, by counting, not by
measuring. If that file cannot be written, the history ends and says so, while checking and alarms go on.

A receipt is stored with a copy of the approval that it closes, so no reader has to pair them. A split's child starts with its
parent's list, so a key's history is one look-up however often its range has divided.

**The price** is that a console that has just started on an old cluster knows only the early history. Every result names the
block that it is as of.

**Connections.** Searching made the server worth protecting. A plain cap on connections would let 256 idle sockets lock out
every operator during an incident, so a newcomer always gets in, and the oldest connection without the password goes, from the
address that has most. That needed our own accept loop over `hyper`, since the server library that was in use accepted without
limit.
