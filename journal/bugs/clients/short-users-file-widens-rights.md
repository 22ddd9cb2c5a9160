# A users file that was cut short widened rights

**Found by** the independent test of clients, and shown by that of links.

**How it showed.** A copy of the file ended in the middle of its last user, who might only read one prefix. It loaded, and that user wrote every key.

**Cause.** Each right that was missing took its default, which is to allow.

**Fix.** Every user must state every right. A new file also begins and ends with a comment, and one with the first but not the last is refused, so a cut between two users shows too. Earlier releases can still read it.

Files of 0.2 and earlier lack three rights, and look just like a later file that was cut after its first user's prefixes. With two users or more they cannot be that, and load. With one they are refused, and the error says
which lines to add. `dev` adds them itself if the user is the one that it made.

**Tests.** `a_file_that_is_cut_short_or_has_lost_a_line_gives_no_user_other_rights` and `files_of_earlier_releases_load` in `io/gateway/tests/users.rs`.

**Cost.** The step above. An earlier release's file that is cut between two users still loads, with fewer users, until `user` has written it again.
`known_issue_an_earlier_releases_file_that_is_cut_between_two_users_is_refused` shows it.

**Not chosen.** A digest, since people edit this file by hand.
