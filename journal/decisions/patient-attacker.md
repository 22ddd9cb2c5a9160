# The patient attacker: a cap per pair, and what to warn about

> **The rules and the command log.** A cap and a target for each pair of nodes, and a test for pairing.

**Problem.** Windows bound an attacker at about twice chance's majorities. The open questions were whether a
cap on the ranges that two nodes share is worth its complexity, and how to warn of drift without false alarms.

All figures are from `countersign-model funnel --owned 22`, one seed, at the commits named.

## Judge choices, not counts

The plan was to warn when a pair's count is improbable. Arithmetic ruled that out: chance gives a pair 5.5
ranges and the attack about 11, while the largest of 98,000 honest pairs would be higher still. So the rules
look at each choice instead. A move *leans* if it takes an option that the honest planner never takes. It is
counted only when the map has not changed since the batch's head, and otherwise dropped as stale, so no race
can raise a false alarm.

## A warning, or a cap

Both were built with the same line, 1.25 times chance plus 2. Majorities after 30 days, as a multiple of
chance:

| | Passing the line counts as leaning (`57a10ba`) | Passing it is refused (`d2b7f6a`) |
|---|---|---|
| Honest coordinator | 0.99 | 1.00 |
| Attacker that never leans | 1.51 | 1.50 |
| Attacker that leans | 1.54 | 1.54 |
| Operators dismiss every warning | 1.93 | 1.52 |
| Its nodes also lie inside ranges | 3.36 | 1.95 |
| Honest moves; fullest node over its share | 219,041; 1.006 | 219,037; 1.004 |

The warning does as well as the cap only while operators heed it and nodes do not lie: it stops balance, but
cannot stop the due moves that follow a split. The cap cost the honest planner nothing measurable, and it was
kept. Other heights for the line were not measured.

## What the attacker taught us

- **Playing dead makes no majority by itself.** Repair never removes an honest copy. What it gives is empty
  nodes, toward which any balance move looks honest.
- **Deaths raised the cap,** since shares were counted among live nodes, and the gain stayed when the dead
  returned. The set peaked at 1.109 times its share. Counting dead nodes' weight (`99fc154`) brought that to
  1.100.
- **Not leaning was enough to fill nodes.** Such an attacker peaked at 1.095 and was never reported. We
  guessed that it profited from free choices among full nodes, and made those count as leaning (`afa6c66`).
  The peak fell only to 1.092. Hence the overfill report, which looks at how long a node is left full.
- **That 1.092 is the worse run.** The model then noticed lapsed skips only at the next failure, so some
  strays came home after balance had filled the attacker's nodes. With prompt notice the peak is 1.050. An
  attacker can probably arrange the same delay by stalling, so the cap is the figure to rely on.
- **The first bold attacker was weaker than the quiet one** (1.02 against 1.42 after two days). It set off the
  warning before making its free moves. It now leans last.
- **Open moves must count at both ends,** found by reasoning and not measured. Counting only where copies will
  end up would let repairs that are ordered and then abandoned make a node look empty for a moment.

## Ten seeds, and reporting pairs

With a target of 1.05 for each pair, nine nodes fell from 1.64 times chance in the worst seed to 1.40, and with false stalls from 10.2 to 1.57. The aim of 1.25 is met
only by the mean for the largest set.

The test for pairing first used the 16 moves of leaning as its line. Nine nodes then went unreported in 3 seeds of 10, since they have so few ranges to pair. At 8 it is 1 of those 10, and
none of 20 further seeds. Forty honest months raised nothing. The manual's rows for 45 nodes and for aimed sets are from before that change, which affects only the day of the report.

## Three lines for pairing

The seed that went unreported made 8 pairings in 31 moves, where chance gives 0.4, and the tolerance of three times chance left its score under 7. One tolerance cannot suit both a mild habit and
a few blatant moves. So there are now three tests side by side, each about as hard to pass by luck. All of 30 seeds are reported on the first day, and 40 honest months still raise nothing.

## Two more tries for 1.25

A pair that begins above its target stays there, and one below is filled up to it, so even a target at chance gives about 1.2. Both trials are in `fdad45c`. The figures are nine nodes' majorities over chance, as the
mean and the worst day of five seeds, or of ten in the first row.

| | Operators dismiss every warning | Its nodes also lie |
|---|---|---|
| As it is | 1.32, 1.41 | 1.47, 1.55 |
| A target one lower | 1.19, 1.27 | 1.69, 1.76 |
| A genesis that evens out pairs | 1.26, 1.32 | 1.46, 1.49 |
| Both | 1.17, 1.26 | 1.67, 1.70 |

None reaches 1.25 in its worst seed, and an honest coordinator's worst day is already 1.12. The lower target helps lying nodes, for a reason that we did not trace. The even genesis is a real gain, but only until a cluster's
ranges have split. Neither was kept.
