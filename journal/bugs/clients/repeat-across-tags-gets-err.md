# A repeat of a write that had been made got `ERR` or `DISKFULL`

**Found by** the independent tests of transactions and of clients.

**How it showed.** A `ONCE` write put 1 MiB into each of five tags, under `EQUALS`. Its repeat got `ERR`, which says that a write was not made. On full disks [any repeat got `DISKFULL`](full-tag-refuses-repeat.md).

**Cause.** A repeat is locked, worked out and logged like a new write, and its id is looked at only then. So whatever refuses a write earlier refused the repeat too.

**Fix.** Before the dispatcher passes on a refusal for size or for a full disk, it looks up the command's ids with a new read, `Op::Recall`. If all are kept, it gives their first results. Two copies confirm that read like any other, and it needs no room. If the read fails, the client gets that failure in place of `ERR`.

**Not chosen.** Looking the id up before every write would add a round trip to each payment.

**Tests.** `a_repeat_gets_its_first_reply_though_its_keys_have_grown_too_large_to_read`, `a_repeat_across_tags_gets_its_first_reply_from_full_disks`, and `a_full_disk_gives_a_repeat_its_first_reply`, which had been expected to fail. The script is `repeat-across-tags-gets-err`.

**Cost.** The protocol has a new operation. A router keeps a second copy of each write in flight other than a lone `SET`, and such a refusal takes one more read. Speed was not measured.
