# `charter --fetch` kept an amendment that the log had refused

**Found by** the work on [replaced keys](../../decisions/replaced-keys.md), which left it open.

**How it showed.** Release 0.3.0 could put a signed but refused amendment in a charter file. `--fetch` then printed it as the cluster's, and exited with 0.

**Cause.** It asked only for charters after the file's newest, and never compared those before.

**Fix.** It first reads the charters since the file's last epoch. Where two approvers show another in the place of the file's, and today's operators signed it, the file takes the log's.

**Test.** `fetching_mends_a_file_with_an_amendment_that_the_log_did_not_take`.

**Cost.** A fetch reads those charters again. While the log has nothing in the amendment's place, approvers that have lost their log look the same, and revoked keys would return. So the file is cut short only once all four approvers and most nodes have answered, and none knows that charter.
