# A reader's key reached routers' sessions, and the feed's stamps

**Found by** the independent test of the control plane and the keys.

**How it showed.** With a reader's key, an `INCRBY` ran twice, every range refused every write for good, the feed lost writes in silence, or it stopped for good.

**Cause.** A reader may seal a snapshot's steps. Nodes checked the command, and took the session, number, floor and stamp on trust.

**Fix.** [Sessions belong to members](../../decisions/whose-session.md), which the leader and each follower check, for reads too. A reader's entry leaves no session, and its stamp counts for nothing, apart from a feeder's beat that has begun.
A router's numbers and beats are bounded by the charter's number, and its count leaves room for later writes.

Going through the other fields found that a *read* in another's session could have that router's waiting writes refused, since its challenge was taken for a floor. The same check ends that.

**Wrong guess.** We first took the session out of a reader's entry only where followers read it. The seeded test showed that the leader still kept one.

**Tests.** `data/node/tests/scenarios/sessions.rs`, and `a_genuine_seal_reaches_no_other_members_session_and_uses_up_no_numbers` for a follower.
The scripts are `readers-key-makes-write-apply-twice`, `readers-key-stops-all-writes-for-good`, `readers-stamp-falsifies-feed` and `readers-stamp-stops-feed-for-good`.
