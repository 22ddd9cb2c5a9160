# The advice for waiting copies led nowhere, or made things worse

**Found by** the independent test of operators' tools, which followed every message word for word.

**How it showed.**
- `retire-ends-wait-for-voter`: after a power cut with one dark machine, `draft rebuild` advised `draft retire`. That helped nothing, gave no warning, and ended the one remedy that is sure to lose nothing.
- `emptied-beside-lost-advice-circles`: with one voter lost and another emptied, the commands sent operators to each other, and to a drain that cannot end.

**Cause.** Both commands judged by the map, which shows a majority there. The way out of the second case was written nowhere.

**Fix.** A retirement stops at the slip `majority` if running copies wait for that node. `status`, `draft vouch`, `draft rebuild` and the manual give the way out: stop the emptied node, and name it as lost too.
`status` no longer asks for a retired node back.

**Rejected.** Rebuilding without retiring the emptied node would need a new version of the rules, since the retirement is what keeps the old range from serving.

**What failed.** At first `submit` checked the new slip too, and so stopped scripts that give `--allow majority` only to `draft`.

**Tests.** `a_node_for_which_running_copies_wait_is_not_retired_unawares`, seen to fail when the rule gives no slip, and both scripts. The second script had tried the old messages' steps, and now checks that all three give the new ones, and follows them.

**Cost.** The emptied node needs a new key afterwards.
