# A late GETDEL lost its values

> **Clients.** The cure for a late `EXEC` dropped replies that were the only copy of what they held. No release had it.

**Symptom.** An independent check took six values of 1 MiB with `GETDEL`, through blocking redis-py on the loopback, while the range stalled for 1.5 s. The release before delivered 12 of 12. The new build deleted all 12 and answered `UNKNOWN`, though its router had them.

**Cause.** [A write's large reply gives way](late-exec-reply-makes-asyncio-resend.md) if it could not arrive in time at 10 Mbit/s. We had reckoned that a reply can be asked for again. It cannot once the write has destroyed what it read.

**Fix.** Such a reply is always sent. That is any flight which gives a key's value and then sets or deletes the key. So it covers `GET` and `DEL` in one `EXEC`, as well as `GETDEL`, `GETSET` and `SET ... GET`. Under `ONCE` those three still give way, since the id keeps their reply. An add does not count, or a debit behind a read of its balance would be resent.

**Cost.** The commands are decoded only when their reply is about to give way. A lone write of over 1 KiB is not kept that long, so it is decoded as it leaves, if it has reads.

**Tests.** `a_late_reply_is_kept_if_it_is_the_only_copy_of_a_value`, and the script of this name. The planted bug is `only-copy-gives-way`.

**What is left.** On a slow link such a reply can still time its client out, which then resends the writes, as in the release before. The router does not know the link's speed, and a sure loss on every link is worse than a possible one on slow links. Also as before, a plain read in a pipeline can give way although a `DEL` behind it runs, and any write's reply becomes `UNKNOWN` if it is larger than twice the connection's share of memory.
