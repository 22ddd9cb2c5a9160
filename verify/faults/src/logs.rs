//! Checks the membership that copies say they committed, which owes nothing to the command log.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use countersign_testkit::Cluster;
use serde::Deserialize;

const MIN_VOTERS: usize = 3;

/// Seats are written `node:copy`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
struct Membership {
    range: u64,
    version: u64,
    voters: String,
    learner: String,
}

impl Membership {
    fn voters(&self) -> BTreeSet<&str> {
        self.voters.split(',').collect()
    }

    fn seats(&self) -> BTreeSet<&str> {
        self.voters.split(',').chain([&*self.learner]).filter(|seat| !seat.is_empty()).collect()
    }
}

/// Returns how many distinct membership entries there were.
#[track_caller]
pub fn check(cluster: &Cluster) -> usize {
    check_history(settled(read(cluster), read(cluster))).unwrap_or_else(|problem| panic!("{problem}"))
}

/// The ranges whose last change of membership left the node a voter. The map may not show that change yet.
#[track_caller]
pub fn ranges_with_voter(cluster: &Cluster, node: &str) -> BTreeSet<u64> {
    let mut committed = read(cluster);
    committed.sort_by_key(|entry| entry.version);
    let newest: BTreeMap<_, _> = committed.iter().map(|entry| (entry.range, entry)).collect();
    let has_node =
        |entry: &Membership| entry.voters().iter().any(|seat| seat.split(':').next() == Some(node));
    newest.into_iter().filter(|(_, entry)| has_node(entry)).map(|(range, _)| range).collect()
}

/// The cluster still runs while its logs are read one after another, so one reading can hold a step without
/// the step before. That one was logged earlier, so a second reading has it. This returns all of the first
/// reading, and as much of the second as does not go beyond it.
fn settled(mut first: Vec<Membership>, second: Vec<Membership>) -> Vec<Membership> {
    let mut newest = BTreeMap::new();
    for entry in &first {
        let version = newest.entry(entry.range).or_insert(entry.version);
        *version = entry.version.max(*version);
    }
    first.extend(second.into_iter().filter(|entry| Some(&entry.version) <= newest.get(&entry.range)));
    first
}

#[track_caller]
fn read(cluster: &Cluster) -> Vec<Membership> {
    let mut committed = Vec::new();
    for path in cluster.members().iter().map(|member| &member.log) {
        let log = fs::read(path).expect("every process has a log");
        for line in String::from_utf8_lossy(&log).lines() {
            assert!(!line.contains("panicked"), "{} panicked: {line}", path.display());
            // SIGKILL may cut a line short. The range's other copies have logged the same entry.
            if line.contains("membership committed")
                && let Ok(event) = serde_json::from_str::<serde_json::Value>(line)
            {
                let fields = event.get("fields").unwrap_or(&event);
                committed
                    .push(Membership::deserialize(fields).unwrap_or_else(|error| panic!("{error}: {line}")));
            }
        }
    }
    committed
}

fn check_history(committed: Vec<Membership>) -> Result<usize, String> {
    let mut history = BTreeMap::new();
    for entry in committed {
        let first = history.entry((entry.range, entry.version)).or_insert_with(|| entry.clone());
        if *first != entry {
            return Err(format!("copies disagree: {first:?} and {entry:?}"));
        }
    }
    let (mut before, mut removed) = (None::<&Membership>, BTreeSet::new());
    for after in history.values() {
        let nodes: BTreeSet<_> = after.voters().iter().map(|seat| seat.split(':').next()).collect();
        if nodes.len() < MIN_VOTERS {
            return Err(format!("too few voters: {after:?}"));
        }
        if let Some(before) = before.replace(after).filter(|before| before.range == after.range) {
            check_step(before, after).map_err(|problem| format!("{problem}: {before:?} became {after:?}"))?;
            removed.extend(before.seats().difference(&after.seats()).map(|&seat| (after.range, seat)));
        }
        if after.seats().into_iter().any(|seat| removed.contains(&(after.range, seat))) {
            return Err(format!("a removed copy came back: {after:?}"));
        }
    }
    Ok(history.len())
}

fn check_step(before: &Membership, after: &Membership) -> Result<(), &'static str> {
    let changed = &(&before.voters() ^ &after.voters()) | &(&before.seats() ^ &after.seats());
    if after.version != before.version + 1 {
        Err("no copy logged the versions in between")
    } else if changed.len() > 1 {
        Err("more than one copy changed")
    } else if !after.voters().is_subset(&before.seats()) {
        Err("a new voter had not been the learner")
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is `version voters [learner]`.
    fn history(steps: &[&str]) -> Vec<Membership> {
        let entry = |step: &&str| {
            let mut words = step.split(' ').map(String::from);
            let mut word = || words.next().unwrap_or_default();
            Membership { range: 0, version: word().parse().unwrap(), voters: word(), learner: word() }
        };
        steps.iter().map(entry).collect()
    }

    fn verdict(steps: &[&str]) -> Result<usize, String> {
        check_history(history(steps))
    }

    #[test]
    fn a_gap_passes_only_if_the_second_reading_fills_it() {
        let [one, two, three] = ["1 a:0,b:1,c:2", "2 a:0,b:1,c:2 d:8", "3 a:0,b:1,c:2,d:8"];
        let verdict = |second| check_history(settled(history(&[one, three]), history(second)));
        let filled = [one, two, three, "5 b:1,c:2,d:8 e:9"];
        assert_eq!(verdict(&filled), Ok(3));
        assert!(verdict(&filled[2..]).unwrap_err().contains("in between"));
    }

    #[test]
    fn a_whole_move_passes() {
        assert_eq!(
            verdict(&["1 a:0,b:1,c:2 d:8", "2 a:0,b:1,c:2,d:8", "3 b:1,c:2,d:8", "1 a:0,b:1,c:2 d:8"]),
            Ok(3)
        );
    }

    #[test]
    fn each_broken_promise_is_named() {
        for (second, problem) in [
            ("2 a:0,b:1 d:8", "too few"),
            ("2 b:1,c:2,d:8", "more than one"),
            ("2 a:0,b:1,c:2,e:9 d:8", "not been the learner"),
            ("3 a:0,b:1,c:2", "in between"),
            ("1 a:0,b:1,c:2 e:8", "disagree"),
        ] {
            assert!(verdict(&["1 a:0,b:1,c:2 d:8", second]).unwrap_err().contains(problem), "{second}");
        }
        assert!(
            verdict(&["1 a:0,b:1,c:2 d:8", "2 a:0,b:1,c:2", "3 a:0,b:1,c:2 d:8"])
                .unwrap_err()
                .contains("came back")
        );
    }
}
