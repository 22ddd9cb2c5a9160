# `MGET`, `EXISTS` and `DEL` of over 5,000 keys of one tag are refused

**Found by** the independent test of clients, and the list of promises. Open.

**How it showed.** The manual said that beyond the limits each key stands alone. But over 5,000 keys of one tag get `ERR`. The same page also said that a command is atomic whichever keys it names.

**Cause.** Only commands of several tags run in parts. Within a tag they have always been atomic or refused.

**No fix.** We reworded the manual to match, and took that back, since a weaker promise mends nothing. It now does say that `MULTI` makes any of them atomic or refused.

**What we tried.** We first let one tag run in parts too. That turns a clear error into a delete that is silently not atomic, so it was undone. Refusing all such commands would break programs that follow the manual, such as a clean-up that deletes 10,000 untagged keys at once. Making them atomic would mean locks and log entries without a bound.

**Tests.** `too_many_keys_of_one_tag_are_refused_at_once_and_a_pipeline_of_as_many_is_not`, which is older. The script is `long-delete-in-one-tag-refused`, and is expected to fail.
