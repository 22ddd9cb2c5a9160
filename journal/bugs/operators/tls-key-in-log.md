# Errors quoted secrets

**Found by** the independent test of links and TLS. 0.3.0 has it too.

**How it showed.** A TLS key that was saved on one line was refused with that line as a list of bytes: in the log, in `health` and at the webhook. A password that a client sent as its user's name was in the access log.
And a TLS key that anyone could read was accepted.

**Cause.** Libraries' messages were passed on, and the PEM reader's hold their input. The access log took the client's word for the name. Only the cluster's own keys had their mode checked.

**Fix.** Every reader of a file was checked:

| Reader | Before | Now |
|---|---|---|
| PEM | Quoted the line | Fixed sentences |
| TOML, and `cluster.json` | Quoted a value of the wrong type, or an unknown name | The value is left out, and so is a name as long as a password |
| Split keys | Quoted the line, of whatever file was named | Gives its number |
| Any file's name | A key that was given in place of its file was quoted | Left out |
| The cluster's keys, age identities, passwords, the webhook's URL, lists of new keys | Quoted nothing | |

A refused login names its user only if there is one of that name. TLS keys and age identities must be private, as the cluster's keys are.

**Tests.** `a_key_that_has_lost_its_line_breaks_is_not_quoted` and the mode in `io/gateway/tests/certificates.rs`, `no_error_repeats_a_value` in `io/credentials`, and
`a_password_that_is_sent_as_a_name_is_not_logged`. Tests that wrote keys with the usual mode now write them privately, and two that expected an unknown name in the log no longer do. The two of certificates were seen to fail with their fixes taken out.

**Cost.** A key file of mode 640 or 644 needs `chmod 600`. The log no longer shows a mistyped name. The console's password file and the webhook's are no keys, and their modes are not checked.
