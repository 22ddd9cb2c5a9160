# One rack holds both ends of a move

> **The data path.** Both ends of a move share one vote.

**Problem.** With three racks a copy can move only within its rack. Between promotion and removal the range had four
voters, two of them in that rack, and needed three. Killing the rack while 900 ranges moved left 84 of them unwritable until
it returned. The stage lasts milliseconds: a test that killed the rack once `status` showed moves passed on the faulty code,
and only one that watches the node's own log hits it.

| Option | Outcome |
|---|---|
| Forbid moves within a rack | Three racks could then neither repair nor drain a node |
| Remove first, then add | Two voters, against R1 |
| Swap both in one entry | Unsafe: {A, B} and {C, D} are quorums with nothing in common |
| Go by way of five voters | The way there is through four |
| Joint consensus | Chosen. The two voters that stay are a quorum, and every old quorum of three still is |

Joint consensus for one swap is the same as giving each end half a vote, which is how the code counts it. Every move uses it,
not only those within a rack. That also lets a repair outlive the loss of its new copy.

**A dead third voter.** A move may end by removing a voter that died meanwhile, in place of its source. From a joint
membership that is unsafe: {B, C} is a quorum before, and {A, D} after. The first plan was a further step back to four equal
votes. But a range could not then tell from its version and voters whether the order had ended, and with five copies it could
have removed a second voter. Instead `Join` may be taken again, naming the dead voter as the one that leaves. Every quorum on
the way holds a majority of the old voters, so any two meet. The model checker finds no lost commit with two terms and a
wiped disk, and finds the rack's loss fatal only under the first rules.

**Relatives.** With five copies on three racks, a window could take its extra nodes all from one rack, and three copies could
rest there. Windows now go round the racks, and a copy goes to the rack with the fewest. Also, the two ends of a move were a
majority of the voters that a receipt *names*, so they could claim to have removed a healthy third. They now count as one.

**Three copies to five** on three racks rested at four equal voters, and we thought that closing that would break R2.
[Minors](minors.md) close it a copy at a time.
