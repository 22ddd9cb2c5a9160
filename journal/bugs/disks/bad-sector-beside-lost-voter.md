# A range is not repaired when one voter dies and another has its rows on a bad sector

**Found by** the independent test of the changes to the nodes, with [a wider stall](bad-sector-blocks-repair.md). **It is open.**

**How it shows.** Of four ranges, three are repaired at once. The one with the sector stays short of a copy, and the bad node exited 15 times in a minute. No data is lost.

**Cause,** by reading. A new copy takes an image only if two voters agree on it. One of the two that are left exits whenever it reads the range through.

**Why it is not fixed.** The range has one whole copy, and [taking its word](../../../docs/trust/second-opinions.md#when-only-one-source-is-left) is for operators. Giving up the unreadable rows unasked [has lost data](passing-read-errors.md). No fix was tried.

**Test.** The script `bad-sector-beside-lost-voter` is expected to fail.
