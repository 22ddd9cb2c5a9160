# Writes of many tags take turns

> **Routers and commands.** A router's thread runs about 2,000 tags' worth of wide writes at a time. The others wait where refusing them costs nothing.

## The problem

One write of 1,000 tags took 54 ms, and twenty clients that sent them got 20 a second. Two hundred clients brought the cluster down: hardly any succeeded, a bystander's `SET` failed, and a new load five seconds later had no success at all.

The router paces single requests, and refuses those that wait 700 ms for a crowded node. One refused `Lock` fails its whole transaction, after the other 999 have been paid for. We infer that their `Finish` steps were refused as well, and left locks to be recovered one by one.
A bulk `DEL` of untagged keys is such a write, and it used to be paced key by key.

## Options

| Option | Verdict |
|---|---|
| Admit one only while the driver has few requests out | Small payments that wait for a range that is down would starve every wide write and batch |
| Never refuse a step of a transaction that has begun | The queues would then grow past every deadline |
| **Count the tags of the wide writes that run, for a second at most** | Chosen. One that is stuck soon stops counting. One that has waited half of its time is refused |

Only the last was built.

## Results

Six nodes and two routers shared eight cores, and a disk with other work. Each load ran once for 5 s, in this order on one cluster. The second build also has faster reads across tags, which these loads do not use.

| Load | Before | After |
|---|---|---|
| 20 clients, `ATOMIC` of 1,000 tags | 104 made | 97 made |
| 200 such clients | 32 made, 82 `UNKNOWN`. A bystander waited 4.7 s | 119 made, no `UNKNOWN`. 0.2 s |
| 200 clients, `DEL` of 1,000 | 31 made. The bystander failed | 165 made. 0.2 s |
| 20 clients, `ADD` to the same 100 keys | None made, as the last load's damage went on | 1,321 made |

Writes of fewer than 32 tags never wait here. A thousand clients with 31 tags each had no error.

## Left open

- The bound is for each thread, and does not follow the cluster's size. Very many routers could still crowd a small cluster, and a slow network limits a thread to 2,000 tags for each two rounds.
- Writes whose keys overlap at random are slow. A hundred clients that each delete 10 of the same 100 keys make 70 a second, though none fails.
