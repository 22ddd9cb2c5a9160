# A command whose result was lost exited with 0

**Found by** the independent test of the operator's commands.

**How it showed.** `user password NAME >file` on a full disk exited with 0 and left an empty file. The old password was void, and no one had the new.

**Cause.** Printing ignored every error, so that `| head` would not stop a command. `user` also saved before it printed.

**Fix.** The first error other than a closed pipe is remembered. The work goes on, and the command then fails; `health` exits with 3 in place of 0. A new password is printed before it is saved, and for it a closed pipe is a failure too.

**Tests.** `apps/countersign/tests/lost_output.rs`, and the script `lost-output-exits-0`.

**Cost.** If the users file cannot be saved, a password has been printed that is not in force. The command fails, and says so.
