# Brief refusals jammed a very long pipeline of go-redis

**Found by** the independent test of the fixes of late replies (`brief-refusals-jam-go-redis`). [That fix](late-replies-make-go-redis-resend.md) caused it.

**How it showed.** With over 64 MiB of replies and a million commands behind them, the router stopped reading, and one debit was made four times.

**Cause.** Unread output is compressed only if it has an error in it, and a brief refusal did not count as one.

**Fix.** It does.

**Test.** `brief_refusals_take_little_room_while_they_wait`, which failed before the fix.

**Cost.** Beyond 1 MiB of waiting output, refusals count for less than they take on the link.
