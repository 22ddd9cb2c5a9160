# Beside a liar, a restart could still give up what had been passed

**Found by** a longer run of Raft's test of a liar, in 7 of 220,000 new seeds. CI's own seeds had all passed.

**How it showed.** An honest copy backed another history, or dropped the only copy of an answered write. Each run had a restart, and one had only a single failure at a time.

| Cause | Fix |
|---|---|
| A follower had passed its leader's opening, which that leader dropped unanswered. The leader went on alone with the liar, and restarted. The follower's claim of another history then ended its doubt, in 4 seeds | No such claim ends the doubt of a later term's deposit. A node keeps its own deposit until the peer holds those entries |
| A peer said that it had gone on without an entry, before it learned of a deposit for it. With the revoked liar that made two, and released the entry | That word does not count against a later term's deposit |
| What a peer had passed counted as its promise, though its disk lacked it. A crash then left it bound by nothing | A claim says whether it is synced, and counts only then. A deposit never does |
| A peer asked for a note, lost the entry in a crash, and got another of the same term from the liar. Its new claim did not replace the old, since it was no later | Within a term, a claim that the log lacks replaces one that it holds |

Another 350,000 seeds then showed two more.

| Cause | Fix |
|---|---|
| A deposit left before its maker's sync, and a crash took the entry. The next start passed another, shorter history of that term, whose deposit the lost one outranked | A deposit leaves only after that sync. Raft's test still sends them sooner, so its seed 42949799276 still fails there |
| After a revocation a learner claims nothing. A voter that had just left counted as one | A copy that has voted since its start goes on claiming |

**What failed.** Keeping every doubt of a later term stopped ranges that had passed nothing, since a note's answer already shows the other history. Giving no credit at all for a claim failed requests beside a voter whose round trips take a second.

**Cost.** A claim has one more byte. Beside a voter that is out, a write's sync and its round trip to the approvers no longer overlap. In the first row's case the range can now stay stopped, where it used to lose the write.

**Not closed, by reading.** In the last row, the log may lack both entries when the second claim comes. The first then stands. No seed has shown that. A voter that had left and restarted claimed nothing after a revocation, which [has since been shown and mended](../../decisions/a-learner-follows-two-voters.md).

**Tests.** `a_copy_that_restarts_gives_up_nothing_that_it_or_its_peer_has_passed`, `no_deposit_leaves_before_its_makers_disk_has_it` and `a_voter_that_has_left_still_claims_what_it_passed_once_the_liar_is_revoked`.
