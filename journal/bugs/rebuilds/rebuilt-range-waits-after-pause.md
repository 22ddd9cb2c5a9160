# A rebuilt range waits for operators if one new voter is down and another was paused

**Found by** the independent test of rebuilds. Open.

**How it shows.** One of the new range's voters is killed, and another is paused for longer than `dead_after` as the rebuild is submitted. The range then waits for `draft vouch`. Nothing is lost.

**Cause.** The paused voter has been declared dead, so it cannot show that the range never began without it (`has_not_begun` in `transfer/first_copy.rs`). It will not take the survivor's image alone.

**Why it is open.** That wait is [what keeps one copy's word from being served](../../../docs/trust/second-opinions.md#when-only-one-source-is-left). We tried no fix.

**Test.** The script of this name, which is expected to fail.
