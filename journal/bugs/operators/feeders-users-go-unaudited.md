# A feeder's users were not in the audit

**Found by** the authors of the feed, who listed it as a known issue.

**How it showed.** A user was added to the users file, and only a feeder read it again. That user could read every change in the cluster, and `audit` never named it.

**Cause.** Only routers kept records of their users, and the log took them from no other key.

**Fix.** A feeder that serves consumers keeps the same records. Under version 6 of the rules the log takes them from a reader's key, but no purge and no statement about a range.

**Cost.** A stolen reader's key can add as much to the log as a router's can, which is 64 bytes a second.

**A slip.** The rules' test passed while the script still failed: the links' table of who may send what refused the message.

**Tests.** `a_feeder_records_its_users_but_no_purge`, and the script of this name.
