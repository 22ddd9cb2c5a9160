# A settlement whose `submit` failed can take effect after its withdrawal

**Found by** the independent test of the fixes to operators' decisions, on real processes. **Open.**

**How it shows.** The link between a range's two live voters is cut, so `submit` gives up. Operators enact `draft acknowledge`. The link returns, and the settlement deletes the key.

**Cause.** The leader had logged it already. [Only the request is checked](withdrawn-settlement-deletes-key.md), since a follower cannot tell whether an entry was committed before the amendment.

**Why it is open.** No fix was tried. It would need the amendment to be ordered in the range's own log. Both messages of `submit` now say that the settlement may still take effect, which is no fix.

**Test.** The script of this name, which is expected to fail.
