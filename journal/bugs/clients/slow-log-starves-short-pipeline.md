# Beside bulk loads on a slow log, a short pipeline is answered late

**[Fixed later](../../decisions/what-clients-resend.md#counting-the-wait-in-the-socket).** Found by the independent test of clients (`slow-log-starves-short-pipeline`). It is the price of [slowing a bulk load to its log's pace](slow-log-stalls-router.md).

**How it shows.** The log takes 1 MB a second, and four clients pipeline `MSET`s of 1,000 keys. Another's 2,000 `SET`s all succeed, but took up to 23 s. With held writes looked at every millisecond, three runs took 5.9 to 6.2 s.

**Cause.** Under a backlog a connection is read no further than its first held write, whatever that weighs. So small writes get a smaller share of the log, and the time for which they lie unread is not counted.

**Considered, and not built.**
- Counting the unread time answers within 4 s, but with `NOLOG`, for every bulk load too. That was `bulk-load-outruns-log`.
- Letting each connection hold a thousand lines makes fifty loaders of small writes queue over 8 s of lines. The log then counts as failing, for everyone.
- One allowance for all small writes, as large as the largest waiting command, would be fairer. It can double a turn of the log, and so pass the 2 s, and 4,000 `SET`s would still be late.

**Tried.** Letting less wait in the log, so that its turns are shorter. On a busy machine the pipeline took 13 s with 1 or 4 MiB, 21 s with 256 KiB, and 27 s with 128 KiB.

**Test.** The script.
