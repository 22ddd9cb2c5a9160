# Checking gathered payments under faults

> **Checking.** Eleven runs of `0dae5f2e`, with 171,561 payments, 272 faults and six drills, showed no loss, wrong answer or crash. The machine was so crowded that they say little about service. An `MGET` of 400 busy accounts nearly always ran out of time.

A model that wrote none of this code listed the promises, and wrote its own recorder and checker. The programs were the `counted` build of `0dae5f2e`. That lacks `d3dcc4eb`, which takes back a change to how small nodes free memory.

## Method

Some 35 to 50 redis-py 8.2 clients recorded each attempt and reply. Two or three of them had the library's defaults, and the others had its resends turned off.

- They sent `ONCE ... ATOMIC` payments in pipelines of 1 to 300, among five banks and 60 to 400 customers, of whom a few were far busier than the rest.
- Beside those ran `GET`, `INCR`, `SET` of up to 1 MB, `MGET` and `WATCH` across tags, snapshots and backups.
- Payments with no answer were sent again through any router. Some that had only got `TRYAGAINLATER` were given up, and so must not exist.

Each payment adds one to a counter of each customer that it adjusts, so the replies give each customer's order. The checker looks for one order of all commands that agrees with those, with real time and with each pipeline. Afterwards every key is listed, from the cluster and from restored backups.

The checker rejected all 20 doctored forms of a serial model's record, and of two real ones. They included a lost payment, a double one, a stale read, a swapped pipeline and a torn payment.

## Runs

Nodes had `--memory 128MiB`. Unless the table says otherwise, there were eight in four racks. Each run had eight cores, which it shared with other work: the load was 60 to 700 on 32 cores. So no run averaged over 600 payments a second.

| Run | Seconds | Attempts | Payments made | Snapshots made, and not | Faults |
|---|---|---|---|---|---|
| Killed nodes and routers, and cut links | 18 | 17,395 | 10,099 | 8, 0 | 7 |
| Nodes and approvers killed, paused, cut off, and given old or empty disks. One-way cuts and a hung disk | 90 | 37,741 | 25,835 | 38, 0 | 32 |
| Routers treated alike, two at a time, beside failing nodes | 75 | 22,778 | 10,838 | 16, 6 | 55 |
| Whole racks treated alike, beside routers and approvers | 90 | 51,655 | 35,401 | 28, 3 | 49 |
| Four of nine nodes with round trips of 120 to 500 ms, beside pauses and kills. The charter had 400 members | 90 | 13,658 | 4,388 | 8, 1 | 18 |
| Three nodes that catch up, with more data than memory | 100 | 50,916 | 26,914 | 27, 6 | 11 |
| The same again | 100 | 42,679 | 23,159 | 31, 5 | 14 |
| Up to four faults at once, with 60 customers | 90 | 19,918 | 6,916 | 48, 11 | 70 |
| All three nodes killed or paused together | 50 | 11,046 | 7,246 | 10, 2 | 9 |
| Kills and pauses, with ranges of 32 KiB that keep splitting | 45 | 10,884 | 6,600 | 18, 0 | 7 |
| Six drills | 70 | 21,378 | 14,165 | 28, 0 | |

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| An acknowledged write is never lost or altered | All payments, and 15,001 values | Held |
| Keys are linearizable, and commands across tags strictly serializable | Those, and 33,261 reads | Held |
| A pipeline's commands take effect in order if they share a tag | 209,175 pairs | Held |
| `ONCE` runs once, and repeats its first reply | 11,533 settled by a resend, and 13,059 later repeats | Held |
| `TRYAGAINLATER` writes nothing, and floors are exact | 40,270 and 5,416 refusals | Held |
| `EXEC` fails if a watched key was written | 4,657 made, and 2,492 nil | Held |
| A snapshot shows one moment, and reads the same later | 260 snapshots, and 778 readings of all accounts | Held |
| So does a backup, with its ids | 16 restored | Held |
| A command is answered within 4 s | Lone commands on running routers took at most 3.81 s | Held |
| No range has fewer than three voters, and `audit` passes | Polls of `status`, through 362 moves | Held |
| Old and empty disks are repaired unaided, and faults accuse no one | Every run ended whole | Held |
| Unapproved commands, replays and forks are refused, and reported within 10 s | 23 attempts, judged by the drills themselves | Held |
| `MGET` reads up to 1,000 accounts at one moment | Of 66 answers for 400 accounts, 65 were `TRYAGAINLATER` | The one was right |

## What went badly

- **A wide `MGET` starves.** 64 of those errors blamed other transactions' locks. With lighter payments and no fault it succeeded, but took up to 2.7 s. A build from before the latest changes to gathering was no faster.
- **Payments failed with no fault,** mostly in deep pipelines. In one more run of 25 s, 867 of 5,637 attempts got `TRYAGAINLATER` or `UNKNOWN`. With the earlier build 1,315 of 6,249 did. The machine's load was about 500, so this does not tell the product's share from the machine's.
- **The first run of catching up served almost nothing for 100 s** after its last fault. The load reached 700 just then, and all three nodes logged that their disks made no progress. A second run with the same seed did not stall. The machine is the likely cause, but that is not proved.
- **One backup did not begin** while all nodes were failing. It said that the approvers had yet to hear from everyone.

The checker was wrong twice, and the same records were judged again once it was mended. It took the word "nothing" in a refusal for the bank named `thin`. And it had no place for the 13 writes that were made in the stall, but whose clients gave up after `UNKNOWN`. It now finds places for such writes, and judges them like the others.

After three runs the wide `MGET` was sent less often, in case it was holding up the payments.

## What was not checked

- Any later build, the release build, a quiet machine, and high rates.
- Other clients, TLS, five copies, sites, the change feed, upgrades and lying nodes.
- Power cuts that drop unsynced writes, full disks and wrong dates.
- Merges and `TAGFULL`. The runs asked for merges and had small tags, but neither came about.
- That a range changes one copy in a step, apart from what `audit` and the drills check.
- That later writes fail behind a failed one, and the bound on when an `UNKNOWN` write may land.
- The order of two commands that share only a bank, unless a read showed it. A bank's `BELOWFLOOR` was checked only against the balance that it named.
