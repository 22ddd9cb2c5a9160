# An export replaced an earlier file

**Found by** a review of the program's assumptions.

**How it showed.** `audit --export`, `alerts --export` and `backup verify --split-keys` wrote over any file but the cluster's keys and charters. So a log that had been rewritten could replace the export that showed the true one.

**Cause.** It was meant as a convenience for scheduled exports.

**Fix.** They refuse a file that holds anything, before the work and again as the new file gets its name. An empty file, as `mktemp` makes, is still taken, and so is a pipe.

**Tests.** `an_export_takes_the_place_of_no_earlier_file` and `of_two_exports_to_one_name_the_first_to_end_is_kept`.

**Cost.** A script that exports to one name each time must now choose new names, or move the file.
