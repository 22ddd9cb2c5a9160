# Drills failed on sound clusters with sites or a feeder

**Found by** the independent tests of the feed and of the command log.

**How it showed.** `aim-at-key`, `hidden-moves` and `forced-merge` "met another check", and `false-answer` "was not reported".

**Cause.** The first three chose a destination in any site, which the rule for sites refuses before the rule for windows. The last did not falsify replies that carry a stamp.

**Fix.** The destination is in the site of the copy that it replaces, and stamped replies are falsified too.

**Test.** The scripts `drills-fail-on-sound-cluster-with-sites` and `feed-fails-false-answer-drill`.

[Three more](drills-fail-on-new-or-wide-clusters.md) had other causes.
