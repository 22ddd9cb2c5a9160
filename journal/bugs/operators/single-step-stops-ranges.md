# A proposal of one step stopped ranges

**Found by** the independent test of the operators' tools, as [the first step of a series](first-step-waits-for-nothing.md). That fix left single steps out.

**How it showed.** n3 was down. Operators replaced n1's key, and every range stopped, with no warning.

**Cause.** The review sees only the map, where a node is alive until it is declared dead. `submit` asked who runs only for a series.

**Fix.** Before a single step that cuts off a node with copies, `submit` counts the ranges that have a ready majority and would lose it. If there are any, it stops at the slip `outage`. It does not reuse the wait of a series, which would hold up an urgent revocation for an approver, a roll's lease or a range that has stopped already.

**Cost.** Such a `submit` listens for two heartbeats first. Revoking a node beside a down voter needs `--allow outage`.

**Not covered.** A voter that fails, or that `roll` restarts, after the check.

**Test.** The script of this name, which fails without the fix.
