# One history under a node that lies

> **The data path.** No copy backs an answer until the other voters have promised the same hash, noted it, or been found silent. Why not a notary, and why the leader now syncs before it sends.

**Problem.** A leader that lies could give its followers different logs, and a follower could deny what it had acknowledged. Both lose acknowledged writes, with no honest copy at fault.
Two scenarios showed it, and a simulated liar that forks broke 31% of seeds. [An earlier page](lying-nodes.md#why-there-is-no-v6) set this aside as impossible with three copies. It is impossible only if the two honest copies fail as well.

## The options

| Option | Safe against one liar | What it costs | Verdict |
|---|---|---|---|
| A hash chain alone | No. It shows a fork and stops none | A hash for each entry | Needed by all the others |
| A fixed second that hands over in person | Always | A range stops when its second dies | Rejected before |
| Approvers exclude a silent copy (Vertical Paxos) | Always | Every failover needs three approvers, and failures in turn need operators | Rejected |
| Leases between nodes | As the last row | 2,200 pings a second from each of 450 nodes, against a budget of 125 | Rejected |
| A notary: a fourth party without data, and three of four for everything | Always, whatever the network does | About 4,000 lines, in the map, the rules, moves and elections. Any two failed parties stop a range, so a double failure stops twice as many. Three-node clusters need approvers for it. In a trial a write took 75,197 instructions for 60,481, and mixed traffic 11% more. Its model held in 42,651,378 states | The fallback. It could later replace going on alone |
| **Account for the third copy** (as XFT does) | Unless both honest copies have failed since they last met | Two more messages for a write, and a pause when a follower fails | Built |

The limit that remains is the price of riding out a failure with no fourth party. Two honest copies that cannot hear each other each take the other for dead, and the liar makes a majority with either.
`known_issue_a_liar_loses_no_write_while_its_two_peers_are_cut_off_from_each_other` shows it. The copy that loses keeps its writes and reports them.

`data/raft/src/accounts.rs` has the protocol. The rest of this page is what changed between the design and the code, and why.

## The stall with no liar

The design's model found a range that waited for operators after two honest failures. The cause was general: a promise could name an entry that Raft might still drop.
The leader sent entries while its own disk took them. If it crashed, a follower was bound to an entry that no later leader had. It could not be released while the other party was silent, since that looks exactly like a liar who denies a write.

| Cure | Messages for a write | Added to a write's time | Stalls left |
|---|---|---|---|
| Meet the third copy before taking a term's opening (the design's guess) | 6 | None | Several. No rule for meetings helps when the creditor is dead |
| Followers promise after their sync, and pass only what a quorum has synced | 6, and more beside a failed copy | A hop | One: the leader loses an entry, a follower that has it is cut off, and a third copy then dies for good |
| The leader sends at once, and says when it has synced | 8 | About a hop | None |
| **The leader sends only what it has synced** | 6 | The leader's sync, which used to overlap the followers' | None with three voters |

I had the second half designed before the model showed that its stall needs less than I thought. The last is also the simplest, and packets are what limits a large cluster.
The third is the way to win the sync back, where disks are slow and links are not. [Small clusters now use it](early-entries.md).

With more than three voters, a leader and one follower are no quorum, so a promise can still name an entry that is dropped. The script `move-learner-votes-for-a-worse-log` stalled on that at once.
There followers promise after their sync, and pass only what a quorum has. Two voters that have gone on without an entry release a third from its promise.

## Simpler than the design

- **One question does everything.** The design had notes, meetings for each pair of nodes, and rounds that void promises. Here `Ask` and `Answer` each carry how far the sender has passed and wants to pass.
  After going on alone, the meeting is a note, and a range that passed nothing sends nothing.
- **Terms release promises.** A promise counts only in its own term, as an acknowledgment does. So a copy that names a later term has released every earlier promise beyond what it says it has passed.
- **A promise is unconditional.** It only locks the promiser's own log, and is kept apart from what others claim. So a laggard's acknowledgments go on pacing its leader.
- **A restarted copy does not restore what it passed.** It *doubts* its whole log, and the other's answer cuts that down. Restoring made a liar's claim servable.
- **A term's opening names the hash before it.** Otherwise a follower with a forked tail matched the new leader by terms, promised the opening, and was locked again in every term. It also spares each `Append` 32 bytes.

## Where a chain starts

Copies of earlier releases have trimmed their logs at different points, so no two could hash the same entries. Their hash stays zero until the first opening that names one, which every copy sees at the same index.
A cluster that is founded under rules 5 starts from a constant. In an upgraded one, a liar that leads the first term can still give two copies different entries from before that opening. Comparisons of copies find that, as they did before.

Each entry keeps its 32-byte hash in memory. One for each bundle would save a tenth of the log's memory, but a 50-byte message could then ask for 32 KB to be hashed. The entry's 64-bit checksum would not do, since a leader can search for two logs that share it.

## What tests and models found in the first version

| Found by | Fault | Cure |
|---|---|---|
| Model | A copy that joins was never asked to note what the old voters passed, and forked with one failure | It gets past its own promotion only behind two other voters |
| Model | A copy that slept through a move found the removed voter silent, and went on with the liar | A node answers for a copy that is gone, and the asker then passes nothing until its log has the removal |
| Model | A liar keeps a split from a follower, whose node then has no copy to take notes | An empty Raft copy takes them, and hands them to the child |
| Scenarios | A learner that needed two witnesses could not become the second source beside two lagging voters | It asks for notes like a voter, up to its promotion |
| Simulator | Catching up judged progress by the commit index, which now trails by a round trip. It gave up and took a second image, in 9 of 120 seeds | It goes by what it has heard is committed |
| Simulator | A joining copy was elected, and waited for two voters that waited for its commit | Its request for a note tells them of the quorum |
| A liar beside the real Raft | After each of two copies restarted in turn, a note was forgotten | The restarted copy hands the note back for as long as it doubts |
| The same | A copy that was behind applied another history, because its witness was merely ahead | The witness confirms the very hash. At first a witness that had trimmed the entry was excused, which [was wrong](nothing-on-trust.md) |
| Scenarios | A liar took one copy's term out of the other's reach, so its questions were dropped and it went on alone | Every question is answered |
| Scenarios | An emptied node said that its copy was gone, by a map that it had yet to read, and stopped the range | It says so only on a map as new as the asker's |
| Simulator | A copy replaced entries by others of the same terms, and applied the results that it had worked out for the first. Its hash was right and its rows were not | Every cut of the log discards what was worked out |
| Simulator | The report of a follower that holds up another went by a timer, which ran out in pauses: a false alert in 3% of seeds | It goes by four fresh answers |
| Simulator | A liar's word alone raised `writes-dropped` | One node's word raises `forked-range`, and it takes two, or an agreed image |

Raft's exhaustive model grew past 2 GB with the accounts in its states. It now forgets them after each step, and checks Raft beneath them as before. [A second model](model-with-accounts.md) keeps them.

A follower that answers pings and no question is left out after 600 ms. Otherwise a liar could stop ranges that it does not lead, merely by saying nothing.
It can still stop them by claiming to have passed what no one has, and at first that was reported only if it told the leader. No copy can tell that from a leader that hides a write, so it is reported, and operators revoke it.

## What is still open

- During a move, a range can [stay stopped](../bugs/replication/stopped-after-revocation.md) after its liar is revoked. It loses nothing.
- While two honest copies are apart, a liar can have one of them apply genuine writes in another order. That copy backs no answer, and needs an image.
- A liar beside a lost disk is two failed copies. The range [waits if the third copy has noted a write](../bugs/replication/liar-and-lost-disk.md) that only those two had.

## Cost

`scripts/costs --ranges 1200` counts instructions in a router and three nodes, outside the kernel. The first column is from the notary's trial. The others include everything else that changed meanwhile, such as leases for reads and the locks of transactions.

| Instructions | Before | First version | Now |
|---|---|---|---|
| Write | 60,481 | 88,276 | 81,713 |
| Mixed, a fifth of it writes | 32,455 | 41,242 | 38,697 |
| Read | 14,093 | 17,275 | 15,928 |

That is 19% more for mixed traffic. Of a write's 21,000 more, 8,400 are the hash on three copies, and about 4,300 are the accounts. Most of the rest is two more notes and a follower's call at its sync.
A read only looks at the accounts. What it costs more is mostly [its lease](read-leases.md).

Three changes were measured together, and not each by itself:

- A promise no longer settles the copy or prefetches its rows, unless it lets the copy pass something.
- Every append made a follower repeat its last results, which was a whole extra note once results waited for a promise.
- Where a disk is faster than a message, a follower acknowledged first and confirmed later, which made eight notes. The node now keeps the acknowledgment until the confirmations can go with it.
  I first put that wait into Raft, where it upset ten scripts that deliver messages one at a time. It is only about packing, so it is the owner's.

| Hash of one entry, ns, on an AMD EPYC with SHA instructions | 120 bytes | 350 | 1,200 | 65,536 |
|---|---|---|---|---|
| BLAKE3, keyed with the hash before | 224 | 634 | 2,000 | 8,190 |
| SHA-256 | 170 | 342 | 801 | 38,528 |

SHA-256 would save 0.9 µs of a usual write there. But it is five times slower for large entries, slower on processors without those instructions, and Valgrind would count its software form. [It is now used up to 4 KiB](bytes-stored-once.md#the-skeleton).
Hashing only a sealed write's ticket and tags would be one block, but a liar could mix the tags of a write and of its cancellation.

**The peak misses its target,** which was a fall of a tenth at most. Real processes on one machine ran the last release and this one alternately, three times each, and no ranges overlapped.
These are medians, and they include leases, encryption and the other changes of the time. No run has this protocol by itself.

| | Before | After |
|---|---|---|
| Realistic mix, a second | 429,000 | 308,000 (28% fewer) |
| Writes | 301,000 | 232,000 (23% fewer) |
| Payments | 85,000 | 69,000 (19% fewer) |
| One client's writes, p99 | 1.6 ms | 2.7 ms |
| CPU for a realistic operation, user and kernel | 8.3 and 3.0 µs | 10.9 and 4.2 µs |

Untried, in the order of what each should give: the leader's word that it has synced, so that the syncs overlap again; SHA-256 for short entries; and a shorter way through `review` when nothing is unusual.

**Packets.** A write takes six notes between nodes where it took four, which `a_write_takes_six_notes` checks. A turn's notes for one node share a packet, so the two more are packets only where links are cold. An idle range takes none.
A restart takes two more notes for each pair of copies.

**Time.** A write now waits for two syncs in a row, and for the slower follower or a note. In simulated time, a write is answered 220 ms after any voter is killed, and 500 ms after one falls silent.
[On real processes](going-on-alone.md) that is 288 ms for 89, and 557 for 387, and it now holds for every range of the node, not only those that it led.
