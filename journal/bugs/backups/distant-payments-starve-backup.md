# No backup succeeded beside payments between distant sites

**Found by** the independent test of restores.

**How it showed.** At round trips of 80 ms and 60 payments a second across tags, `backup create` failed after two minutes. One distant router did the same to others' snapshots.

**Cause.** No snapshot opens beside a committed transaction that is unfinished. Finishing takes about six round trips, and the pause of commits for that was a fixed 150 ms.

**Fix.** The driver asks for a long drain if a node says that its median round trip is 25 ms or more, or that its last two drains were slow and the outcomes that they waited for have ended since. A stuck outcome therefore does not earn one. A drain still ends as soon as all nodes are done.

**Wrong guess.** The driver first went by the time of its own first round, and a node by one slow drain. Then one lost message or one pause of a router lifted the bound of 250 ms in a cluster on one switch. `one_late_reply_or_one_slow_drain_earns_no_long_pause_of_commits` failed on that form.

**Not chosen.** A long drain always would stall payments whenever a range is down. Doubling it at each try takes more tries than a command has time for. Snapshots that hold unfinished transactions need no drain, but are a new design.

**Tests.** `a_snapshot_is_made_among_payments_between_distant_sites`, `a_snapshot_is_made_among_the_payments_of_another_router_that_is_far_away`, and the script of this name.

**Cost.** Commits across tags then wait for those six round trips, and for 1.84 s if the driver dies or a node lies, where the bound was 250 ms. They still run four fifths of the time. At short round trips the old bound stands, unless two drains in a row are slow, or a stolen key asks for the long one. Two messages have a new field.

**Left.** A long drain is given up after 1.2 s, and the pause of all writes still ends after 230 ms. So by arithmetic round trips over about 200 ms still defeat the snapshots of a small, busy cluster.
