# Three drills tested less than they seemed to

**Found by** the independent reviews of [changed tests](../../measurements/checking-the-tests-of-transactions-and-scale.md).

| Drill | How it showed | Fix |
|---|---|---|
| `forked-range`, `denied-write` | They take back the liar's claims before its node returns, so that a user's range needs no vouch. No real process ever met the wait that follows otherwise | A hidden option leaves the claims. The drill then demands that a copy asks for operators and that no old value is read meanwhile. It signs the vouch, and reads the acknowledged count |
| `log-flood` | It timed the first `flood` alert, which comes at once. The report of the refusal could come two minutes late | A spent allowance admits one batch in 20 s. So the drill fails if the log takes none for 10 s, and no alert has said why |

**Cause.** Each was eased to pass on a sound cluster, and nothing took the place of what went.

**Tests.** `a_range_waits_for_a_vouch_and_loses_nothing_when_a_liar_returns_without_what_it_has_claimed`, which is started by hand, and `log-flood` itself. `log-flood` passed 10 runs of 10, with pauses under half a second. With its claims left, `denied-write` passed 16 of 16.

**What failed.** At first the drill signed once, and demanded a wait even after an election that it had lost. `forked-range` passed 10 of 10 so, but `denied-write` failed 4 of 10. In three of those the range did not serve after the vouch. The drill now signs whenever a copy asks, and 4 of the 16 runs took two vouches. Why a second is needed was not traced.

**Left.** The approver's half of `log-flood` has no such deadline, since its spent allowance still admits a block every 2 s. In each run its first alert, which is timed, was the refusal's.

**Cost.** None in the cluster's programs, or in CI's time.
