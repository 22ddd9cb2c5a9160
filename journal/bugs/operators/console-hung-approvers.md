# Two hung approvers made the console blame itself

**Found by** the independent test of the console.

**How it showed.** With two approvers stopped, the page changed between critical and unknown, and said that no reading had come.

**Cause.** An approver that lets a whole wait pass is marked as hung, and is then waited for only briefly. But any lost link cleared the mark, and a hung approver's link times out every few seconds. So a reading waited in full several times, and outlived its 5 s.

**Fix.** A link that falls silent sets the mark.

**Test.** `hung_approvers_are_waited_for_only_once`.

**Cost.** None.
