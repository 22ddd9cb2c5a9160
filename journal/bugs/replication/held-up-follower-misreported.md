# A follower that another held up was reported too little, and too much

A follower whose log lacks what another copy claims, and its leader does not, reports `forked-range` and shows as `WAITING`. Two seeds found a fault in each half.

| Seed | What happened | Cause | Fix | Planted bug |
|---|---|---|---|---|
| `forks` 130001289 | A lying learner made a false claim to one voter. Operators got no ticket, and a move that needed that voter's consent never ended | The wait began anew whenever the copy applied an entry, and it went on applying what the two other voters had passed | Applying counts as progress only while the copy lacks something of its leader's | `owing-hidden-by-writes` |
| `promises` 130003142 | `forked-range` with no liar | A node was stopping, so its leader sent it no entries. The other follower had passed one, and its disk hung before it had acknowledged that. So only it claimed the entry | A node that sits out does not judge | `sitting-out-reports-a-fork` |

Our first two scenarios for the first seed passed without the fix, because their copy soon stopped applying. The one that we kept has five voters.
