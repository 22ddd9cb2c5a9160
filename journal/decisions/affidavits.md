# A voter signs where its log ends

> **Trust.** A leader that returns with an unsent entry no longer waits for the voter that replaced it. What a liar could do with that voter's signature, and the three rules that stop it.

**Problem.** In [one seed of the simulator](../measurements/checking-forwarders-and-the-dial.md#a-range-that-stays-stopped) a range stayed stopped for good. A led term 5, and logged an entry 35 that no one got. B was elected by C, gave C its opening as entry 35, and was lost 19 ms after its election. Then A lost its power.

**Cause.** A's disk cannot say whether A had passed its entry. Only B can: it either promised the entry or did not. C says that it has gone on without it, but a liar would say the same of a write that A and B had answered.
B's deposit for A would have told, but a leader makes that only once a follower has acknowledged its opening.

We had first blamed two short terms, and thought that vouches did not help. Neither was so. This was the known wait of a leader with an unsent entry. The two vouches were for the nodes' starts, and the simulator's operator never signs for missing writes unless a liar was emptied.

| Option | Verdict |
|---|---|
| Have the simulator's operator sign for this wait too | It hides the wait, and a real operator must then give up writes that may have been answered |
| Let the vouch for a start give up the silent voter | A liar could then lose a write after a vouch that is true |
| Store how far a copy has passed | A sync more for each write |
| C drops its opening, and A's log wins | B may have committed that opening. It also needs votes for a worse log |
| A new leader deposits before it sends its opening | A round trip to the approvers in each failover, and only once the old leader is out |
| **B signs where its log ends, and the opening carries that** | Chosen |

A voter that stands or votes beside a silent one signs an *affidavit*: its range, copy, start, term and last position. The leader puts its own and its voters' into the opening. So they are on disk exactly where they are needed, since A must drop its entry only if C holds that opening.
A takes one as it would take B's answer in a meeting. It covers a lost voter as well as a lost leader.

## A signature can be shown again

An answer has a nonce, and an affidavit has none. We found four ways to use an old one, all by reading. Random runs beside a liar are unlikely to reach them, so each is staged.

| After B has signed | Rule |
|---|---|
| A and B pass an entry of a later term | It ends no doubt of a log that has an entry of its term or later. A copy that drops such entries counts all that is left as relied on |
| A liar has B pass A's entry in a later term, on A's note and with no opening. No client is answered, but a split would carry the entry away | A node already keeps a line for each copy whose log lacks an entry of the present term. That now says how far the log was relied on |
| The same on a deposit, which A threw away because its log had the entry | A keeps it until its log has an entry of the deposit's term |
| B returns on a disk that has forgotten the term, and acknowledges the entry | It counts only for the start of B that A has on record. A reads no note of another start before its disk has that |

We first took the last rule to mean that an affidavit need not wait for a sync. A second reader found a fifth way. B signs, crashes before its disk has the term, and passes the entry in the old term on a deposit. A never hears that start, and throws the deposit away, since its log has the entry and the term. Shown the affidavit, it dropped an answered write.
So a voter's affidavit now waits for the sync, as its vote does. So does an answer to a `Fetch` that carries one: a liar could vote before it was asked, and fetch the leader's opening. Both are staged, and failed before. A preview of the log could carry that opening too, and waits likewise. That one is not staged.

**Cost.** One signature for each voter, and about 90 bytes each in the opening, in elections beside a voter that is not heard. No other election changes, and no write. A signature is checked only by a copy that is stuck. We did not time a failover with it.

**What is left.** The range still waits if B restarted while A was down, if B loses its disk and returns, or if a second copy has fetched the unsent entry and [both doubt it](../bugs/replication/two-short-terms.md). It also waits until the upgrade is signed.
After a power cut the line may be lost with the page, but then the node goes on without B only by a vouch, which says that nothing was lost.

**Tests.** The scenarios in `affidavits.rs` need no seed. The former known issue of an unsent entry passed as soon as this was built, and so did the simulator's seed. Raft's `liar/range/affidavits.rs` has these replays, and each has a planted bug.
