# A key that was given in place of its file was printed

**Found by** the independent test of the router's fixes. Earlier releases have it too.

**How it showed.** `--tls-key "$(cat key)"` printed the key, and so did a key without its `BEGIN` and `END` lines.

**Cause.** The [earlier fix](tls-key-in-log.md) hid keys in errors about files. But a PEM key begins with dashes, so the argument parser took it for an option and quoted it first.

**Fix.** Before anything is parsed, the program refuses any argument that holds a TLS key, an age identity or one of the cluster's keys, whatever the option. An error about a file also leaves out a name that is a URL, which is the secret of `--webhook-file`.

**Tests.** `a_secret_that_is_given_in_place_of_its_file_is_not_printed` and `only_secrets_are_left_out_as_names_of_files`.

**Cost.** None. A password cannot be told from a file's name, so one that is given to `--password-file` is still taken for that, but [no longer quoted](password-as-argument-printed.md).
