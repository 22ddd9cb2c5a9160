# A stop refused a nameless ioredis 6 for five minutes

**Found by** the independent test of the fixes of late replies (`stop-refuses-nameless-ioredis`). [That fix](stop-cuts-nameless-go-redis.md) caused it.

**How it showed.** The real library, with `disableClientInfo`, got 5,933 refusals before the router exited.

**Cause.** We took `hello` in small letters for proof of go-redis 9, without trying ioredis 6.

**Fix.** The `auth` within it must be in small letters too.

**Test.** `a_stop_ends_the_connection_of_an_ioredis_6_that_gives_no_name`, which failed before the fix.

**Cost.** None.
