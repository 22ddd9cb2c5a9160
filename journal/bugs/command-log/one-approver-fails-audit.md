# One approver can make `audit` fail, and slow a newcomer's replay

**Found by** the tests with a lying approver. **It is open.**

**The audit.** An approver that gives an altered block is named, and `audit` exits with 1 though the other three copies are sound. No fix keeps both promises. A copy that has been tampered with on disk must fail the audit, and a liar can send exactly those bytes. The failure is true in both cases: that approver does not give the log. Replace it, and the audit passes.

**The replay.** A new approver asks one source at a time for old blocks. A silent one costs it 0.5 s, and then rests for eight times as long, so by calculation it takes a ninth of a long replay. The newcomer votes meanwhile. Asking two sources for everything would end that, for twice the traffic. We did not build it.

**Tests.** `known_issue_one_approver_cannot_make_the_audit_of_a_sound_log_fail` and `known_issue_an_approver_that_gives_nothing_does_not_slow_a_newcomers_replay`.
