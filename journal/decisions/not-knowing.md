# A monitor must be able to say that it does not know

> **Links and operators.** A monitor says when its figures are old.

**Problem.** With two approvers paused, the page stayed green for 14 s on frozen figures. One reading asked four questions,
each waited 4 s for the paused pair, and the only thread that could have said "this is old" was the one that was waiting. The
opposite fault came from the same habit: approvers that had just restarted had heard no node yet, and "600 of 600 ranges cannot
serve" went to the webhook while no request failed.

**Options for the first.** A watchdog thread that republishes "unknown" is the usual answer. It leaves a gap: a console that is
itself stopped and resumed serves its old view until the watchdog gets a turn. So no thread decides. Each publication holds two
accounts, the current one and the one to show after 5 s, and whoever reads it looks at the clock. That renders the view twice a
second. The page does the same one step further on: a header says for how many more milliseconds the view is good, and the page
counts them from when it asked, so the two hosts' clocks need not agree.

Expiry alone would have turned two hung approvers into "unknown" for most of the time, although the other two had news. The
client now remembers who let a whole wait pass, and gives them only 250 ms until they next send anything.

**Pause was a way to lie.** It froze the whole page, verdict included. It now freezes only the detailed panels, which go grey
and are dated, while the verdict and the problems stay live.

**Three states, not two.** A problem that was open when the approvers fell silent has neither ended nor been confirmed. Dropping
it would tell a pager "resolved", and keeping it would show the old as current. It is kept with `confirmed` false, which sets no
health and begins no call. The same flag serves for an outage that is only inferred from silence by approvers who may themselves
be cut off. Unknown used to outrank critical, because its exit status is higher; a confirmed critical problem now wins.

**What is left.** Approvers that hear each other and a router, but not some nodes, still report those nodes' ranges as without
a majority. Routers' silence does not refute it, since a range may simply have no requests.

**What 450 real nodes showed.** On a machine overloaded twenty times over, the webhook was called 82 times in under six minutes,
nearly always for `nodes-slow`, `no-leader` or `no-answer` coming and going. Delaying every beginning would delay real alarms, so
only endings are held back, only for a problem that keeps returning, and never for a critical one. Holding after one return was
tried first, and made a test that restarts processes in the ordinary way wait a minute for an ending. It takes two now. That run
has not been repeated since; a unit test replays the pattern.
