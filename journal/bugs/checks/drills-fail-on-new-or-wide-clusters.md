# Three more drills failed on sound clusters

**Found by** the independent test of the command log.

| How it showed | Cause | Fix |
|---|---|---|
| `forged-deaths` "was not reported" just after nodes had started | A copy accuses no one of a false death until it has heard the node for 4 s, since that may really have come back. The moves were refused all the same | The drill lets those 4 s pass before it forges |
| `denied-write` "lost 6 elections" with five copies | It kept the write from one voter, which with the liar is no majority of five | It keeps the write from half of the other voters |
| `funnel` gave up waiting for the drift warning, with sites and 48 ranges | The rules left the attacker 15 moves, and the warning takes 16 that lean | If it has offered fewer than 16 such moves, and has had none to make for 10 s, it judges only the caps, and says so |

The test of `funnel` on a default cluster still demands its alert.

**Tests.** The script of this name, in which all three failed before, and two in `apps/drill/tests/drills.rs`.

**Cost.** `forged-deaths` takes 4 s more.
