# An altered balance escaped every comparison

**Found by** the independent test of a range's state machine, in 4 of 4 runs on `e1d06905`. A balance was altered in a table's dense copy of small rows. `answers-differ` was raised, but no copy was blamed, and the key stopped at the next maintenance. An image did not mend it either.

**Cause.** Commands look rows up, through filters and the dense copy. Comparisons and images only scanned, which reads neither.

**Fix.** A comparison that has a cause also looks up each row that it scans. A row on which the two differ is hashed and listed with both values, so it differs from a sound copy's whichever is wrong. A copy that takes an image keeps a row only if a lookup finds it too.

**Cost.** A lookup for each row, in the background, in such comparisons and in images over old data. The routine comparisons still only scan, so this fault is found at the first read of the key, which gets the other copies' answer.

**A key that exists only in the dense copy** is in no scan, and so was never looked up. A comparison now also reads each section's dense copy, which is a fifth of it at most, and takes a key that the section lacks for damage. The next start writes the table anew, and loses no row. `a_comparison_finds_a_key_that_is_only_in_the_copy_of_small_rows` failed before that.

**Tests.** `a_row_that_is_wrong_only_for_lookups_is_found_and_repaired`, and the script `altered-balance-escapes-comparisons`.
