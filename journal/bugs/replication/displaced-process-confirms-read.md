# A displaced process confirmed an old value

**Found by** the author of [the fix for two processes with one key](old-host-returns.md), by reading, and then shown in a scenario.

**How it showed.** A node's place had gone to a second process, which had acknowledged a new value with one voter. The first process and the other voter, both cut off, gave a router the old value.

**Cause.** A read passes no note between its two copies, so the check of starts never ran. The router compared terms, and both were in the old one.

**Fix.** Each claim and opinion has a word of `Pairs`. A leader fills a part for each follower, and a follower its own part: a hash of the two ids that the two nodes have on record for each other. The router pairs
two answers only if the parts are equal. Unless [operators vouch for it](vouched-clone-old-read.md), a clone can go on in only two ways. Either the voter has recorded it, and then the hashes differ. Or the disk had shut that voter out, and then the first process leaves its part empty
until witnesses have recorded that it let the voter back.

The ids are the exact ones, and not each start's first. A displaced process takes its place back under its next id, and an opinion from before that must not fit a claim from after it.

**Tests.** `proofs::doubles` among the node's scenarios, with the displaced process as leader, as follower, and beside a voter that never met the clone. All three read the old value without the router's check.
The planted bugs are `read-with-displaced` and `read-with-shut-out`.

**Cost.** Eight bytes in each claim and each version of an opinion, and a few lookups. We did not measure the speed. A read that falls within the round trip in which a peer records a new id is asked again.
A part has 30 bits of hash with three voters, 14 with five and 7 with eight, so a false pair passes with that chance.

**Not chosen.**

| Idea | Why not |
|---|---|
| One hash over all the voters' starts | Two voters can differ about a third for as long as that is down, and all their reads would go through the log |
| Each node tells routers its whole register | It changes several times a second after a rack returns, and reads would wait for each change |
| An empty entry in every range at each restart | It wakes every idle range, and misses the voter that was shut out |
