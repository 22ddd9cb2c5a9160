//! Explores all that a node's disk, one peer and one witness can do. The witness is the honest one that any two
//! quorums share. The last two messages each way may come late or twice, the witness may lose its records, and the disk may go back to
//! any state that it has had, with no one noticing. The model of Raft takes what is shown here as given.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};

use countersign_types::starts::{
    History, NewStart, Pairs, Register, StartId, StartNumber, Witnessed, marked,
};
use countersign_types::{ProcessId, codec};

const NODE: ProcessId = ProcessId(1);
const PEER: ProcessId = ProcessId(2);
const STARTS: StartId = 3;

#[derive(Clone, Hash)]
struct Disk {
    history: History,
    has_stopped: bool,
    recovered_in: StartNumber,
    /// How many of its promises to the peer it holds.
    promises: u8,
}

impl Default for Disk {
    fn default() -> Self {
        Self { history: History::of_blank_disk(), has_stopped: true, recovered_in: 0, promises: 0 }
    }
}

impl Disk {
    fn recover(&mut self) {
        self.recovered_in = self.history.number;
        self.history.forget_blank();
    }
}

#[derive(Clone, Default, Hash)]
struct State {
    disk: Disk,
    /// The one earlier state that the disk can go back to.
    backup: Option<Disk>,
    starts: StartId,
    promises: u8,
    /// The rank that the witness must have recorded before the node promises anything, and the highest that it has.
    needed: u64,
    recorded: Option<u64>,
    has_let_back: bool,
    heard: Option<Witnessed>,
    register: Register,
    witness_start: StartId,
    said_before: Option<Witnessed>,
    requests: [Option<NewStart>; 2],
}

impl State {
    fn start(&mut self, has_page: bool) {
        self.starts += 1;
        self.backup.take_if(|_| self.starts == STARTS);
        let is_whole = std::mem::take(&mut self.disk.has_stopped) || has_page;
        self.disk.history.begin(10 * self.starts, is_whole);
        (self.needed, self.recorded, self.heard) = (0, None, None);
    }

    fn held(&self) -> Witnessed {
        self.register.of(NODE, self.witness_start)
    }

    fn has_proof(&self) -> bool {
        let Disk { history, recovered_in, .. } = &self.disk;
        // The witness that a blank disk relies on is one of the three in four that have kept their records.
        let first = if history.began_blank() && self.witness_start == 0 { 0 } else { 1 };
        (first..history.number).contains(recovered_in)
            && history.has_kept_since(*recovered_in, PEER)
            && self.heard.is_some_and(|heard| history.is_vouched_since(*recovered_in, heard))
    }

    /// `renews` is the guard under test: a node takes a new id to let a peer back.
    fn successors(&self, renews: bool) -> Vec<Self> {
        let mut next = Vec::new();
        let mut add = |may: bool, change: &dyn Fn(&mut Self)| {
            let mut state = self.clone();
            next.extend(may.then(|| change(&mut state)).map(|()| state));
        };
        let Disk { history, recovered_in, has_stopped, .. } = &self.disk;
        let (runs, is_shut_out) = (!has_stopped, history.is_shut_out(PEER));
        let may_exchange = runs && !is_shut_out && self.recorded >= Some(self.needed);
        add(may_exchange, &|it| {
            it.disk.recover();
            it.disk.promises = it.promises;
        });
        add(runs && self.has_proof(), &|it| it.disk.recover());
        add(may_exchange && *recovered_in == history.number && self.promises < 1, &|it| {
            (it.promises, it.disk.promises) = (it.promises + 1, it.disk.promises + 1)
        });
        add(runs, &|it| it.disk.history.shut_out(PEER));
        add(runs && is_shut_out && !self.has_let_back, &|it| {
            let rank = it.disk.history.let_back(PEER);
            (it.has_let_back, it.needed) = (true, if renews { rank } else { 0 });
        });

        add(runs, &|it| it.disk.has_stopped = true);
        add(self.backup.is_none() && self.starts < STARTS, &|it| it.backup = Some(it.disk.clone()));
        for has_page in [true, false] {
            add(self.starts < STARTS, &|it| it.start(has_page));
        }
        for disk in self.backup.iter().chain([&Disk::default()]) {
            add(self.starts < STARTS, &|it| {
                (it.disk, it.backup) = (disk.clone(), Some(Disk::default()));
                it.start(false);
            });
        }

        add(self.witness_start == 0, &|it| (it.witness_start, it.register) = (1, Register::default()));
        for held in [self.held(), self.said_before.unwrap_or(self.held())].into_iter().filter(|_| runs) {
            add(true, &|it| {
                it.heard = Some(held).filter(|held| history.rank(held.latest).is_some());
                it.recorded = it.recorded.max(history.rank(held.latest));
                if held.latest != history.id() && !it.requests.contains(&Some(history.request(held))) {
                    it.requests = [Some(history.request(held)), it.requests[0]];
                }
            });
        }
        for start in self.requests.into_iter().flatten() {
            add(true, &|it| {
                it.said_before =
                    it.register.record(NODE, start, it.witness_start).then(|| self.held()).or(it.said_before)
            });
        }
        next
    }
}

/// Returns the starts in which a proof held, with whether the peer was shut out, unless one was false.
fn explore(renews: bool) -> Option<BTreeSet<(StartNumber, bool)>> {
    let mut first = State::default();
    first.start(false);
    let (hasher, mut seen) = (RandomState::new(), HashSet::new());
    let (mut open, mut proofs) = (vec![first], BTreeSet::new());
    while let Some(state) = open.pop() {
        if state.has_proof() {
            (state.disk.promises == state.promises).then_some(())?;
            proofs.insert((state.disk.history.number, state.disk.history.is_shut_out(PEER)));
        }
        open.extend(state.successors(renews).into_iter().filter(|next| seen.insert(hasher.hash_one(next))));
    }
    println!("{} states", seen.len());
    Some(proofs)
}

#[test]
fn a_disk_with_a_proof_holds_every_promise_to_the_silent_peer() {
    assert_eq!(
        explore(true),
        Some([(1, false), (1, true), (2, false), (2, true), (3, false), (3, true)].into())
    );
}

#[test]
fn that_fails_if_a_peer_is_let_back_before_a_witness_knows() {
    assert_eq!(explore(false), None);
}

#[test]
fn an_id_that_an_earlier_release_may_have_dropped_does_not_show_a_disk_old() {
    let (earlier, later) = (12_345, marked(12_345));
    let (mut whole, mut upgraded) = (History::of_blank_disk(), History::default());
    upgraded.begin(0, false);
    for history in [&mut whole, &mut upgraded] {
        (1..5).for_each(|start| history.begin(marked(start << 50), true));
    }
    let mut cut_short = whole.clone();
    (5..2_000).for_each(|start| cut_short.begin(marked(start << 50), true));
    let excuses = |history: &History| [earlier, later].map(|id| history.may_have_forgotten(id));
    assert_eq!([&whole, &upgraded, &cut_short].map(excuses), [[false, false], [true, false], [true, false]]);

    // Format 4 kept the last 32 starts, so its list can be short and have gaps, with no sign of 0.3.0.
    for (starts, has_gaps) in [(32_u32, false), (33, true)] {
        let ids = Vec::from_iter((1..=32_u64).map(|start| (start << 30, 0_u64)));
        let mut history: History = codec::decode(&codec::encode(&(starts, ids, 1_u32, 0_u8, 0_u8))).unwrap();
        history.begin(marked(1 << 50), true);
        assert_eq!(excuses(&history), [has_gaps, false]);
    }
}

#[test]
fn a_leaders_pairs_include_just_those_of_the_starts_that_it_counts() {
    let (leader, start) = (marked(u64::MAX), |place: usize| marked((place as u64) << 50));
    for followers in 2..8 {
        let mut all = Pairs::default();
        (0..followers).for_each(|place| all.add(place, followers, leader, start(place)));
        let includes = |place, leader, follower| {
            let mut one = Pairs::default();
            one.add(place, followers, leader, follower);
            all.includes(one)
        };
        for place in 0..followers {
            let own = start(place);
            assert!(includes(place, leader, own));
            let others = [(leader, own + 1), (leader - 1, own), (leader, start(9)), (own, leader)];
            assert!(others.iter().all(|&(leader, follower)| !includes(place, leader, follower)));
        }
        assert!(!all.includes(Pairs::default()));
    }
}
