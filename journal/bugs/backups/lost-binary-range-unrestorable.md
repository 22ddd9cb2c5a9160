# A lost range with binary bounds could not be restored

**Found by** the independent test of operators' tools (`lost-binary-range-unrestorable`).

**How it showed.** A range whose bounds held a zero byte was rebuilt empty. No argument can hold that byte, `restore` took the printed `\x00` for four characters, and a wider span is refused as not empty.

**Fix.** `restore --escaped` reads its keys as the other commands print them, with the code that the console's search had.

**Rejected.** Always reading escapes would have a script that names a key with a backslash restore another span, with no error.

**Test.** `bounds_can_be_given_as_they_are_printed`. The script now passes the option.

**Cost.** One more option. `locate`, `draft split` and `draft merge` still cannot name a key with a zero byte, but a neighbouring key serves there.
