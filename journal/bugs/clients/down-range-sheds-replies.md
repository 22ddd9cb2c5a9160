# A range that was down made a busy one forget its replies

**Found by** reading, and then by a scenario.

**How it showed.** While one range kept a router waiting, a write to a sound range got `UNKNOWN` if its first reply was lost. No write ran twice, and none was lost.

**Cause.** A router tells ranges one floor, below which all its requests are settled. One unanswered request holds that for 3.5 s, so every other range keeps its replies of that time. At 16 MiB, which is 250,000 plain replies or 64 of 256 KiB, a range dropped the router's whole session, with the replies to writes that were still under way.
Until then, each write that came out of order searched all those replies.

**Fix.** A range that has too many replies drops the oldest, until half of the room is free. It keeps them in the order of their numbers, and searches by halves.

**Rejected.** A floor for each range, which passes the requests that wait elsewhere. A merge would then carry the higher floor to the waiting write's keys, and a merge is just when writes wait.

**Test.** `a_busy_range_still_answers_retries_while_another_keeps_their_router_waiting`.

**Left.** A retry still gets `UNKNOWN` if its range has given 8 MiB of later replies and then run out of room.
