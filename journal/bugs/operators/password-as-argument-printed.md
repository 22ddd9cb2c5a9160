# A password that was given in place of its file was printed

**Found by** the [fix for keys](key-as-argument-printed.md), which left it open.

**How it showed.** `bench --password-file PASSWORD` quoted it in the error, and `console` in its first line.

**Cause.** A password cannot be told from a file's name, and errors name their files.

**Fix.** Nothing tries to tell them apart. A password file that does not exist is not named.

**Test.** `a_password_that_is_given_in_place_of_its_file_is_not_quoted`.

**Cost.** A mistyped name is not repeated either. The console [no longer makes](console-makes-password-a-file.md) a file that it is given.
