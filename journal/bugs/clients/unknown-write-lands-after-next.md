# An `UNKNOWN` write across tags landed after the connection's next write

**Found by** two independent tests that checked a record of requests.

**How it showed.** A payment and a pipelined `SET {alice}:status` got `UNKNOWN` while the bank's range was slow to reach. A later `SET` in Alice's tag got `OK`, and a snapshot had it without the status, which landed afterwards. Earlier, an `ADD` had passed an `UNKNOWN` payment in the same way, and the manual had gained an exception for that.

**Cause.** Such a write commits in its home, and the router's fence covers only the home's range. In its other tags only locks held later writes back, and those cover neither other keys nor an `ADD`.

**Fix.** The driver remembers each transaction that it has answered as unknown, until the home says that it has committed or never will. Until then the session refuses the connection's writes to any of its tags, and its purges. The session asks at each tick, which makes the driver ask the home again. The manual's exception is gone.

**Not chosen.** Keeping commands of one tag out of batches across tags mends the `SET`, but not the `ADD`. A fence in the router on all the tags would stop every client of a bank for one payment. Holding the result back until the home answers would fill the session, which then stops reading.

**Tests.** `no_write_passes_an_unknown_one_across_tags_while_that_may_yet_commit` and `an_unknown_payment_is_in_doubt_until_its_home_has_given_its_word`. The script is `unknown-write-lands-after-next`.

**Cost.** That connection cannot write to those tags for as long as the home is down. Its reads, its other tags and other connections go on.
