# Other replies behind a stuck read still make go-redis resend

**Found by** the independent test of [the fix for large reads](held-replies-make-go-redis-resend.md). It is open.

**How it shows.** Behind one read of a range that is down lie 20 MiB of replies to writes at 100 Mbit/s, or 4,000 small reads at 10 Mbit/s. A debit in that pipeline is made up to four times.

**Cause.** Only reads of 1 KiB or more give way.

**Not tried.** End the stuck command as soon as the replies behind it need all the time that is left.

**Test.** The script of this name, which is expected to fail.
