# One failed request stopped a backup to S3

**Found by** the independent test of backups.

**How it showed.** The reply that begins or completes a multipart upload was lost, or a listing broke off, or a connection went silent. The backup exited 1, though the store was well.

**Cause.** Only the library repeated requests. It does not repeat one whose reply breaks off, a repeated completion gets `NoSuchUpload`, and one silence used up all its time.

**Fix.** `vault::persist` repeats a whole listing, write or part after such a failure, for two minutes from the first. Each attempt at a part has a name of its own, so that a late completion cannot replace it.

We did not shorten the two minutes for which a request may be silent, since that time also covers sending a chunk over a slow link.

**Test.** `no_reply_that_is_lost_or_breaks_off_stops_a_backup` spoils the first reply of each kind. A silent connection is not tested.

**Cost.** A store that accepts connections and never answers is given up after four minutes, and not two.
