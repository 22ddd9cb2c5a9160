# One hold let a lost site's nodes be declared dead

**Found by** the independent test of the command log.

**How it showed.** The site's other nodes died, and used up the limit on deaths. A node that was then lost elsewhere was not repaired.

**Cause.** Approvers counted the held node toward the site's loss, but never named it. The rules count only named nodes.

**Fix.** While a site is down, approvers name its silent held nodes too. The rules then let none of its nodes die. A held node that is heard no longer counts.

**Not chosen.** The rules could count every held node as lost. But they cannot tell whether it runs, so in a small site a hold would stop the repair of one lost node.

**Test.** The script `hold-lets-lost-sites-nodes-die`.

**Cost.** In a site that is down, only block time guards a hold, and no longer each approver's steady clock too.
