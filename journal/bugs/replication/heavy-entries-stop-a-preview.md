# A voter that has missed heavy entries cannot stand in

> **Replication.** A range stopped when one voter died while another owed it hundreds of purges, or of writes with large replies. The links of its preview were further apart than it had room for.

**How it was found.** We read [the change that holds a catching-up copy to a follower's room](../disks/memory-while-catching-up.md) for ways to stall, and staged the likeliest. No seed could have shown it, since simulated nodes have 160 MiB for entries that weigh little.

**Cause.** Such a copy applies entries only from one link of its [preview](../../decisions/nothing-on-trust.md) to the next, and must hold all between them. Links were 16 KiB of log apart. But a short entry weighs 256 KiB if it is a purge, and 4 MB if its reply has 1 MB. The copy was full before the first link. An image needs two sources, and there was one.

| Missed, by a node with 48 MiB for entries | Caught up within 10 s, before | After |
|---|---|---|
| 10 replies of 1 MB, or 100 purges | Yes | Yes |
| 200 replies, or 600 purges | No, whichever voter died | Yes |

| Option | Verdict |
|---|---|
| Give the copy its overdraft of 48 MiB back | Not tried. That is a dozen such replies, and it took a small node past its memory |
| A link for every entry | Not tried. The links' 6 MiB would cover only 131,072 entries |
| **A link for each 256 KiB of weight** | Taken. A preview now decodes what it hashes. By calculation its links cover no less of usual entries than before |

**Test.** `a_voter_that_owes_heavy_entries_stands_in_for_the_one_that_dies`.
