# An observer's key can keep the lease of `roll`

**Found by** the check of the operators' tools. **It is open.**

**How it shows.** Whoever has an observer's key can claim the lease and renew it for ever. `roll`, `can-stop` and proposals of several steps then refuse, and name that key. No data is at risk, and `draft revoke` takes one step, which heeds no lease.

**Why no rule at the approvers mends it.** An honest roll has nothing but the same key, and sends the same messages. So whatever ends a thief's lease ends some honest one's, and two rolls or a roll and a stop then overlap, which stops ranges.

| Rule | What defeats it |
|---|---|
| A longest time for one roll | The thief takes a new id |
| Renewal only while processes restart | An honest command may work for minutes before it stops its process, and is unguarded just then |
| A lease binds only its own key | Two desks with two keys are what it is for |

Only another credential tells them apart: operators would sign each roll. That takes their keys out for routine work, to guard against a delay that one revocation ends. We did not build it.

**Test.** `known_issue_a_key_that_restarts_nothing_loses_the_lease`.

**Cost.** None, since nothing was changed. The one fix would cost operators a signature for each roll.
