# Revoked keys blocked their own rotation

**Found by** the independent test of the fixes to operators' decisions, on real processes. No release had it.

**How it showed.** Both routers were revoked. The first step of giving them new keys waited for a router to be up.

**Cause.** [The new wait of a first step](first-step-waits-for-nothing.md) counted a revoked member as one that the step cuts off.

**Fix.** It waits only if it cuts off a member that has a key. That costs nothing.

**Test.** The script of this name, which CI runs.
