//! Followers claim ranges side by side, one step at a time.

use anyhow::Result;

use super::Dice;
use crate::backup::share::Share;
use crate::backup::standby::runs::*;

struct Follower {
    share: Share,
    rank: Option<u64>,
    has_followed: bool,
    /// Each range that it has yet to claim, with its run as seen and as wanted.
    due: Vec<(usize, u64, u64)>,
    /// What it holds once those are done.
    held: Vec<(usize, u64)>,
}

impl Follower {
    fn new(index: usize, count: usize) -> Self {
        Self {
            share: Share { index, count },
            rank: None,
            has_followed: false,
            due: Vec::new(),
            held: Vec::new(),
        }
    }

    fn is_at_rest(&self, runs: &[u64]) -> bool {
        self.due.is_empty()
            && !self.held.is_empty()
            && self.held.iter().all(|&(place, run)| runs[place] == run)
    }

    fn step(&mut self, runs: &mut [u64], dice: &mut Dice) -> Result<()> {
        if let Some((place, from, to)) = self.due.pop() {
            match [from, to].contains(&runs[place]) {
                true => runs[place] = to,
                false => (self.due, self.held) = Default::default(),
            }
        } else if self.is_at_rest(runs) {
            self.has_followed = true;
        } else {
            let above = rank_above(runs, 0, dice.below(1 << 32) as u32);
            let own = *self.rank.insert(self.rank.map_or(above, |it| it + 1));
            let claim = claim_for_share(runs, self.share, own, self.has_followed)?;
            let (Claim::Take(wanted) | Claim::Label(wanted)) = &claim;
            let wanted =
                Vec::from_iter(wanted.iter().enumerate().filter_map(|(place, it)| Some((place, (*it)?))));
            self.due = wanted.iter().map(|&(place, to)| (place, runs[place], to)).collect();
            self.held = if matches!(claim, Claim::Take(_)) { wanted } else { Vec::new() };
        }
        Ok(())
    }
}

/// Starts the waiting ones at random moments, and runs all until they rest. Those that are displaced end.
fn settle(runs: &mut [u64], running: &mut Vec<Follower>, mut waiting: Vec<Follower>, dice: &mut Dice) {
    for _ in 0..100_000 {
        if waiting.is_empty() && running.iter().all(|it| it.is_at_rest(runs) && it.has_followed) {
            return;
        } else if !waiting.is_empty() && (running.is_empty() || dice.below(8) == 0) {
            running.push(waiting.swap_remove(dice.below(waiting.len())));
        }
        let place = dice.below(running.len());
        if let Err(error) = running[place].step(runs, dice) {
            assert!(error.is::<Displaced>(), "{error}");
            running.swap_remove(place);
        }
    }
    panic!("they never rest");
}

/// How many ranges each share holds. Every range must be held by just one.
fn holdings(runs: &[u64], running: &mut [Follower]) -> Vec<usize> {
    let mut held = Vec::from_iter(running.iter().flat_map(|it| it.held.iter().map(|(place, _)| *place)));
    held.sort_unstable();
    assert_eq!(held, Vec::from_iter(0..runs.len()));
    running.sort_by_key(|it| it.share.index);
    running.iter().map(|it| it.held.len()).collect()
}

fn all(count: usize) -> Vec<Follower> {
    (1..=count).map(|index| Follower::new(index, count)).collect()
}

#[test]
fn shares_divide_the_ranges_evenly_whenever_they_start_and_though_some_run_twice() {
    for seed in 0..300 {
        // As an earlier release's follower leaves them.
        let (mut runs, mut running, mut dice) = ([5 << 32 | 77; 12], Vec::new(), Dice::new(seed));
        let twice = all(3).into_iter().chain([Follower::new(2, 3)]).collect();
        settle(&mut runs, &mut running, twice, &mut dice);
        assert_eq!(holdings(&runs, &mut running), [4; 3], "seed {seed}");

        // A rebuild takes one range back to before the shares began.
        runs[dice.below(12)] = 0;
        settle(&mut runs, &mut running, Vec::new(), &mut dice);
        assert_eq!(holdings(&runs, &mut running), [4; 3], "seed {seed}");
    }
}

/// Splits have moved its place since the labels were dealt, so it would now be dealt to a share that will not look again.
#[test]
fn a_share_keeps_a_range_that_has_lost_its_label() {
    let [first, second] = [1, 2].map(|index| Share { index, count: 2 });
    let runs = [label_of(first) + 5, 0, label_of(second) + 5];
    let own = Some(label_of(first) + 6);
    assert_eq!(claim_for_share(&runs, first, 6, true).unwrap(), Claim::Take(vec![own, own, None]));
}

#[test]
fn another_number_of_shares_ends_the_earlier_followers() {
    for seed in 0..300 {
        let (mut runs, mut running, mut dice) = ([0; 12], Vec::new(), Dice::new(seed));
        for count in [1, 2, 4, 1, 3] {
            settle(&mut runs, &mut running, all(count), &mut dice);
            assert_eq!(holdings(&runs, &mut running), vec![12 / count; count], "seed {seed}");
        }
    }
}

#[test]
fn a_promotion_takes_every_shares_ranges_and_leaves_their_labels() {
    let (mut runs, mut running, mut dice) = ([0; 4], Vec::new(), Dice::new(0));
    settle(&mut runs, &mut running, all(2), &mut dice);
    let own = rank_above(&runs, PROMOTING, 0);
    let Claim::Take(taken) = claim_for_promotion(&runs, own).unwrap() else { panic!() };
    assert_eq!(Vec::from_iter(taken.iter().map(|it| label(it.unwrap()))), runs.map(label));

    runs[0] = taken[0].unwrap();
    for index in [1, 2] {
        let later = rank_above(&runs, 0, 0);
        assert!(
            claim_for_share(&runs, Share { index, count: 2 }, later, false).unwrap_err().is::<Promoted>()
        );
    }
    runs[1] = rank_above(&runs, PROMOTING, 0);
    assert!(claim_for_promotion(&runs, own).unwrap_err().is::<Displaced>(), "two promotions are at work");
}
