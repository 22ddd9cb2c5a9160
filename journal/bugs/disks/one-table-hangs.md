# Reads that worked hid one that hung

**Found by** the second independent test of the core, on real processes.

**How it showed.** Reads of one table hung on a leader while another client listed other keys. The node stayed healthy and went on leading. Each retry hung one more thread, until no uncached key could be read.

**Cause.** All reading threads shared one count of progress.

**Fix.** Each thread has its own, and the store's count moves on only when every thread that was in a job has moved.

**Test.** The store's `reads_that_work_do_not_hide_one_that_hangs`.

**Cost.** One thread that gets no processor for 700 ms now makes its node unhealthy, even while others run.
