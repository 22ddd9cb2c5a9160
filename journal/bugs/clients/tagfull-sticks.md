# `TAGFULL` outlasted both of its cures

**Found by** the independent tests of storage and of clients (`tagfull-outlasts-deletes`).

**How it showed.** A full tag was still refused after `range_bytes` was raised, even once it was empty. And it was still refused after a large delete that came while the leader was measuring it.

**Cause.** Only the end of a survey cleared the mark. A survey began only in a range that was over the limit, and its end forgot all that had been written meanwhile.

**Fix.** The mark holds the tag's size, which is compared with the present limit. A range with a full tag is surveyed after any write, whatever its size. A survey forgets only what was written before it began.

**Test.** `a_full_tag_takes_writes_again_once_the_limit_is_raised_or_its_keys_are_deleted`.

**Cost.** What is written during a survey may be counted twice, so the next one can come sooner.
