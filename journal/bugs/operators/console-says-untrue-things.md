# The console said untrue things

**Found by** the independent test of the console, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| "Nothing to do" beside "Repair is blocked" | An obstacle counted only while a copy was missing | Any obstacle shows as "Blocked", with the ranges that wait |
| "5 to go" beside a count of moves, with no move approved | Copies that catch up took the words of a move | They are "Catching up", and the count says that it is of ranges |
| "It cannot go on", while short ranges fell from 60 to 32 | One blocked range spoke for all | It says "some ranges", and gives the tally |
| A key in quotes, or after two spaces, found another range and its signers | Both were taken as part of the key, though commands print keys in quotes | They are left out, and the literal key is offered too |
| 1,000 payments a second showed as 3,800 "Writes" | Nodes count what they log | The figure is "Logged steps". Only routers know clients' commands |
| "Consumers get no new records", beside "Feed archived 0.9 s ago" | An alert is an event, but several were worded as states | Those speak in the past. The live problems say what lasts |
| A drained node that was stopped was "dead", with "Restart them" | Approvers' state for it hides its standing | The console reads that from the charter: the node is "drained", and the problem `nodes-drained` |
| Planned moves flashed `no-leader` | The count adds up heartbeats of different moments | While moves go on and every range is whole, the count is not used. A range that stays without a leader is not whole after 3 s |
| A feeder was "Reader", and in no panel | The page had no row for feeders | It has one. Approvers already reported their state |
| Raw backticks | Only "Next" was drawn as prose | All advice is |

With two approvers down the header says "critical", where the manual said "unknown". The header is right, since `no-quorum` is known, so the manual was mended.

**Tests.** New ones in `monitor/reading.rs`, `repair.rs` and `search.rs`, and "the panels agree with each other" in `tests/console/synthetic.test.mjs`. No test reads the alerts' tense.

**Cost.** During moves, `no-leader` can come 3 s later. Rules that match `nodes-down` no longer see drained nodes.
