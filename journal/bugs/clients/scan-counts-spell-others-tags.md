# A user who may write could still spell out others' tags with `SCAN`

**Found by** the independent test of the router's fixes.

**How it showed.** The user kept 10,000 keys of its own. A `SCAN` then came back short by exactly the number of others' keys after its cursor, which a key of its own could put anywhere. A binary search gave three tags.

**Cause.** [The first fix](scan-reveals-others-keys.md) still ended a scan after exactly 10,000 keys, allowed or not. We had thought only of users who read.

**Fix.** Such a user's scan reads 20 pages, each of a secret random size from 100 to 500. So where it ends varies by about 500 keys.

**Left.** Averaging can undo the noise. By arithmetic one count takes some million scans, and one letter five counts. The time that scans take would tell as much. Only refusing such users a scan across tags would end that.

**Tests.** `where_a_scan_ends_among_its_users_keys_does_not_count_the_others`. The script is `scan-counts-spell-others-tags`.

**Cost.** Such a scan gets through about 6,000 keys or 20 ranges in a call.
