# The console made a file that was named after a password

**Found by** the fix for [a password that was printed](password-as-argument-printed.md), which left it open.

**How it showed.** `console --password-file PASSWORD` made a file of that name, with another password in it, and `--json` printed the name.

**Cause.** It made any password file that was missing.

**Fix.** It makes only the default one. The systemd unit makes its own before the start.

**Test.** `the_console_needs_its_password_changes_nothing_and_keeps_to_loopback_without_tls`.

**Cost.** Whoever names a file must write it first.
