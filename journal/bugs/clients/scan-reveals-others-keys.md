# `SCAN` let a user with a `{*}` prefix spell out other keys' names

**Found by** the independent test of clients.

**How it showed.** `SCAN 0 MATCH GUESS* COUNT 1` gave the cursor 0 only if no key began with the guess. 2,964 of them gave three whole names. By reading, `DISPUTED` could name another's key, and any user could go on from another's cursor.

**Cause.** Such a user's scan reads all tagged keys and drops the forbidden ones, but those counted toward `COUNT`.

**Fix.** Only allowed keys count. The scan reads 500 keys at a time, and after each page skips the forbidden rest of the tag that it is in. So no one tag can use up its bound of 10,000 keys. Its errors name no key, and a cursor serves only its own user.

**Left.** A scan over all tags must pass other keys, in bounded steps. So its time shows roughly how many lie under a pattern, as does a cursor after 10,000 of them or 64 ranges.

**Tests.** `a_scan_is_the_same_without_the_keys_that_its_user_may_not_read`, `not_even_a_large_tag_shows_in_anothers_scan` and `a_listing_does_not_name_anothers_disputed_key`. The script is `scan-reveals-others-keys`.

**Cost.** Such a user's scan reads up to 500 keys even for a small `COUNT`.
