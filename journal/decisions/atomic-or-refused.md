# Atomic or refused

> **Routers and commands.** `MGET`, `EXISTS` and `DEL` no longer run a key at a time past the limits. They get an error that names the way round.

## The problem

A user summed accounts with one `MGET` while transfers ran. With 1,000 tags every total was right. With 1,001, 57 and 53 of 100 were wrong, and there was no error. The manual allowed that, but a program that is right in its tests goes wrong on the day that it gets one more customer.

We looked for every size at which a command changed its meaning:

| Command | Past a limit, before | Now |
|---|---|---|
| `MGET`, `EXISTS`, `DEL`, `UNLINK` of over 1,000 tags or 5,000 keys | Each key by itself | Refused |
| The same across tags, with over 3 MiB of keys | Each key by itself | One transaction, or refused if a step would pass 8 MiB |
| Those in `MULTI` or under `ONCE`; `MSET`, `MSETNX`, `ATOMIC`, `WATCH` | Refused | The same |
| `AT ... MGET` and `EXISTS` | In parts, of one moment | The same. This is the way round |
| The embedded client | Refused. It divides only a snapshot's reads | The same |
| `RANGE` | A tag is read whole, or the reply is an error | The same |
| `TOUCH` | No such command | |

## Options

| Option | Why, or why not |
|---|---|
| Raise the limits | It moves the edge. A write's locks and entries need some bound |
| Make a snapshot for a large read, unasked | A snapshot pauses commits across tags in the whole cluster, few may be open, and it does nothing for `DEL` |
| Keep `DEL` in parts, as [we once chose](../bugs/clients/long-delete-in-one-tag-refused.md) for clean-ups | Half a delete is as wrong as half a read. A clean-up that breaks gets an error at once, and needs one loop |
| **Refuse** | Chosen |

## What it cost

Programs that name more must change. No write runs in parts any more, so the router lost the code that kept such a delete in order, logged it, and reported it half done. Commands within the limits save a pass over their keys.

The rule of 3 MiB made sure beforehand that a transaction's steps would fit. They are checked anyway, so it is gone. A read with over 4 MiB of keys can therefore succeed while its keys are quiet, and be refused when it needs locks. It is never wrong.

## Tests

`a_thousand_tags_are_one_command_and_more_are_refused` and `too_many_keys_are_refused_whatever_their_tags` had asserted the parts before. The script `wide-read-is-torn` sums accounts on real processes. The planted bug is `present-read-in-parts`.
