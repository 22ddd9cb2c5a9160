# A follower retried an expired token for ever

**Found by** reading the source of the store's library.

**How it showed.** `standby follow` said "trying again" and never exited, so no supervisor restarted it with a new token.

**Cause.** It took the library's generic error for an outage. That also covers S3's status 400, and a folder that may not be read.

**Fix.** A status from 300 to 499 is a refusal, except for a timeout and too many requests. So is a folder's refused permission.

**Cost.** None.

**Tests.** `a_follower_ends_when_its_token_expires`, and `a_follower_outlasts_an_outage_but_not_damage`.
