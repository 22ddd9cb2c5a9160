# A repair over a slow link sent its data six times

**Found by** the independent test of reports, on real processes.

**How it showed.** Over 40 Mbit/s, 48 MB of repairs sent 150 to 307 MB, and half of the runs had not ended after a minute.

**Cause.** A piece that took over a second was asked for again, and the repeat queued behind it. Slow pieces also made a copy ask for two at once, which is right for a slow disk and doubles the queue on a slow link.

**Fix.** Each time that a piece is overdue, the copy doubles its wait, up to 16 s, and prompt pieces bring it down again. It asks for two at once only while pieces take less than half a second.
Only a timeout raises the wait, and a timeout also turns to the other holder. So a holder that answers slowly on purpose gains nothing.

**Tests.** `refills::a_slow_link_carries_few_pieces_twice`, among the node's scenarios, and the script of this name: 57 MB in 12 s.

**Cost.** A transfer whose pieces are all lost is given up after 7 s or more, and not 5.
