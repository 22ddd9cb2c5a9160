# The audit of a member omitted how it got its rights

**Found by** the independent test of the operators' tools.

**How it showed.** `audit --node NAME` lacked the amendments that let a router purge, made a reader a feeder, or added an operator.

**Cause.** An amendment concerned only the members whose entry or site it changed. Rights, vouches and operators are kept elsewhere in the charter.

**Fix.** It now concerns those too.

**Test.** The script of this name.

**Cost.** `audit --node` lists more amendments, and compares each one's operators. Its time was not measured.
