# A stopping router, or a tool with its key, counted as a running router

**Found by** the independent test of the operators' tools.

**How it showed.** A router's stop can last minutes beside a slow reader. Meanwhile `health` was ok, and the last other router was safe to stop. And once the approvers had restarted, `standby follow` hid a router that never came back.

**Cause.** The router went on reporting a port that it had closed. Approvers could not tell a tool from an embedded client.

**Fix.** A router's report says whether it stands aside, as a tool and a stopping router do. Such a report is no sign of life.

**Cost.** One more field in that report.

**Test.** `a_tool_stands_in_for_no_router_and_hides_no_embedded_client`, which needs the new field and so was not seen to fail. The scripts `can-stop-counts-stopping-router` and `follower-hides-router-that-never-started` failed before.
