# Three more drills failed on sound clusters

**Found by** the independent test of the command log.

| How it showed | Cause | Fix |
|---|---|---|
| `forged-deaths` "was not reported" just after nodes had started | A copy accuses no one of a false death until it has heard the node for 4 s, since that may really have come back. The moves were refused all the same | The drill forges at once and demands no effect, and then again after 4 s and demands an alert too |
| `denied-write` "lost 6 elections" with five copies | It kept the write from one voter, which with the liar is no majority of five | It keeps the write from half of the other voters |
| `funnel` gave up waiting for the drift warning, with sites and 48 ranges | The rules left the attacker 15 moves, and the warning takes 16 that lean | If it has made fewer than 16 moves of any kind, and has had none to make for 10 s, it judges only the caps, and says so |

The test of `funnel` on a default cluster still demands its alert.

**Tests.** The script of this name, in which all three failed before, and two in `apps/drill/tests/drills.rs`.

**What failed.** At first `forged-deaths` only waited, which stopped testing the early forgery, and `funnel` asked the rules under test which moves lean, so a bug there would have excused itself. An independent review found both.

**Left.** The early forgery raises no alert (`early-forged-death-unreported`, expected to fail). `funnel` [had another case](funnel-fails-after-moves-that-do-not-lean.md).

**Cost.** `forged-deaths` takes about 10 s more.
