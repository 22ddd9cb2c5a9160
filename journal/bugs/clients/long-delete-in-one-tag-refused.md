# `MGET`, `EXISTS` and `DEL` of over 5,000 keys of one tag were refused

**Found by** the independent test of clients, and the list of promises.

**How it showed.** The manual says that beyond the limits each key stands alone. But over 5,000 keys of one tag got `ERR`, and ran if one more key had another tag.

**Cause.** Only commands of several tags ran in parts.

**Fix.** These run in parts too. Inside `MULTI` they are still atomic or refused.

**Options.** We had made this change once and undone it, since it turns a clear error into a delete that is not atomic. But the manual has always promised just that, and one rule for all tags is easier to rely on than a refusal that one more key lifts. Refusing all such commands would break programs that follow the manual, such as a clean-up that deletes 10,000 untagged keys at once. Making them atomic would mean locks and log entries without a bound.

The manual also said, with no condition, that commands are strictly serializable. That sentence now names the limits, as its table of commands always did.

**Later reversed.** All such commands are now [refused](../../decisions/atomic-or-refused.md), and this bug's test and script went with the code.
