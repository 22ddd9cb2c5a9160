# A copy that was away for over 32 terms did not report the writes that it dropped

**Found by** the authors, and listed as a limit.

**How it showed.** Operators vouched for disks that had lost a write. The one copy that had it came back 40 terms later, and gave it up without a report.

**Cause.** A range remembers where its last 32 terms began. For an older entry the copy could not tell whether the range had kept it, and took it that it had.

**Fix.** The range's doubts are never forgotten, only joined. A copy now keeps and reports its writes of any doubted term that is older than those 32, and the report says that the range may still hold them.

**What we did not do.** Keeping the starts of doubted terms would give an exact answer. But they are part of what copies compare, so one that replayed an earlier release's log would differ from one that had applied it.

**Test.** `a_copy_reports_its_dropped_writes_however_many_terms_it_was_away`.

**Cost.** Such a report can be needless, so operators must check each write before they apply it again.
