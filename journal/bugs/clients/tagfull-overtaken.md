# A write overtook one that got DISKFULL, TAGFULL or DISPUTED

**Found by** going through the errors while [the same gap behind `NOLOG`](nolog-leaves-a-gap.md) was closed. It was left open then, since deletes must run behind a full disk.

**How it showed.** In a full tag, `SET hold 1; DEL hold` got `TAGFULL` and `0`. Sending the `SET` again once there was room brought back a key that the pipeline had deleted.
Two `SET`s change places in the same way if room comes between them.

**Cause.** These three errors barred nothing.

**Fix.** `DISPUTED` bars its tag like `TRYAGAIN`, since no later command cures it. Want of room raises a narrower bar, which ends like any other.
It refuses the tag's writes with the same error, and notes their keys. Reads pass, and so does a plain delete or a `DELRANGE` that names none of those keys: it commutes with every refused write.
A delete that does name one is refused, and its own keys are noted.

**What would not have worked.**
- Barring all writes starves the cure. A client that resends `SET new; DEL old` in order never gets its delete through, and nor does any delete on a shared connection whose other users keep writing.
- Letting all deletes pass leaves the bug, as the script shows.
- Answering the later writes with `TRYAGAIN` has some clients resend them by themselves, ahead of the first.

**Tests.** `data/resp/tests/session/resending.rs`. Its property test fails commands at random, resends what failed, and compares the data with a run that had no failure. The planted bug is `delete-passes-its-key`.

**Cost.** A small write that travels alone is now copied once, and a large one's keys are, so that they are known if it is refused. Copying the large ones too raised a router's peak in an overload from 440 to 610 MB. Reads behind a `DISPUTED` write of their tag get `TRYAGAIN`.
On a connection whose writes to that tag never pause, each refusal bars the next, so they go on failing after there is room, until one pause.

**Two mistakes in the first version,** both found by its independent test. Past the bound on keys, queued writes were refused without renewing the bar, so one could still be overtaken (`barred-write-overtaken`).
And a bar that was renewed for a second had everything refused, as for a tag that is down. On a connection that streams, that never ended, and it stopped other tags and the deletes too (`full-tag-stops-stream`). A third has [its own page](tagfull-overtaken-in-long-pipeline.md).
