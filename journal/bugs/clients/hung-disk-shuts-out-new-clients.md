# A router whose disk hung accepted no new clients

**Found by** reading, and then by the script of this name.

**How it showed.** The router's syncs hung, and it got a new user or a `DELRANGE`. New clients then got no answer.

**Cause.** The thread that accepts clients and follows the log waited for the record of that act to be durable. By reading, a full disk stopped it too.

**Fix.** The record is written in the background. What must follow it waits until it is durable: the purge, the list of users that are described, and the message to the approvers. A write that has failed is tried again each second.

**What failed.** At first a test of purges got only `NOLOG`. We blamed writing the file anew each second, which would indeed never end on a slower disk, and changed that. But the cause was older: the writer knew a finished write by its address, and short contents have none of their own. So a nearly empty file stayed pending for good. It now compares the contents.

**Test.** The script, with a new user and with `VIA=purge`. Both failed without the fix. `a_purge_waits_until_the_router_has_saved_its_user` has one more step, since saving now has two.

**Cost.** A purge waits for up to a tick more, and behind a checkpoint of the map that is being written.

**Later.** [A rename that hung](hung-rename-stops-router.md) still stopped the thread.
