//! Explores all that one witness and three starts of a node can do, with every message free to come late or twice,
//! and the witness to crash or to stop cleanly. The model of Raft takes what is shown here as given.

use std::collections::{BTreeSet, HashSet};

use countersign_types::ProcessId;
use countersign_types::starts::{Confirmations, LastStarts, NewStart, Records, Register, StartId};

const NODE: ProcessId = ProcessId(1);
const WITNESS: ProcessId = ProcessId(2);
const LAST_START: StartId = 3;
const WITNESS_STARTS: std::ops::Range<StartId> = 100..103;

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// Starts are numbered from 1. Each after the first has the disk on which the first stopped.
    node: Confirmations,
    register: Register,
    witness_start: StartId,
    to_node: BTreeSet<LastStarts>,
    to_witness: BTreeSet<NewStart>,
    /// The first start after the stop that has been told that it is on record, and so may have made promises.
    first_recorded: Option<StartId>,
}

impl State {
    fn successors(&self) -> Vec<Self> {
        let mut next = Vec::new();
        let mut add = |change: &dyn Fn(&mut Self)| {
            let mut state = self.clone();
            change(&mut state);
            let id = state.node.id();
            state.first_recorded =
                state.first_recorded.or((id > 1 && state.node.has_recorded(WITNESS)).then_some(id));
            next.push(state);
        };
        for id in 1..=self.node.id() {
            add(&|it| it.to_node.extend(it.register.challenge(NODE, id)));
        }
        add(&|it| it.to_witness.extend(it.node.reminder(WITNESS)));
        self.to_node.iter().for_each(|&known| add(&|it| it.to_witness.extend(it.node.hear(WITNESS, known))));
        self.to_witness
            .iter()
            .for_each(|&start| add(&|it| it.to_node.extend(it.register.record(NODE, start))));
        if self.node.id() < LAST_START {
            add(&|it| it.node = Confirmations::new(it.node.id() + 1, Some(1)));
        }
        if let start = self.witness_start + 1
            && WITNESS_STARTS.contains(&start)
        {
            add(&|it| (it.witness_start, it.register) = (start, Register::new(start, Records::new())));
            add(&|it| {
                (it.witness_start, it.register) =
                    (start, Register::new(start, it.register.clone().into_records()))
            });
        }
        next
    }
}

#[test]
fn a_witness_vouches_for_a_stop_only_if_it_has_confirmed_no_later_start() {
    let first = State {
        node: Confirmations::new(1, None),
        register: Register::new(WITNESS_STARTS.start, Records::new()),
        witness_start: WITNESS_STARTS.start,
        to_node: BTreeSet::new(),
        to_witness: BTreeSet::new(),
        first_recorded: None,
    };
    let (mut seen, mut open, mut vouched) = (HashSet::from([first.clone()]), vec![first], BTreeSet::new());
    while let Some(state) = open.pop() {
        if state.node.vouches(WITNESS) {
            assert_eq!(
                state.first_recorded,
                Some(state.node.id()),
                "{:?} {:?}",
                state.to_node,
                state.to_witness
            );
            vouched.insert(state.node.id());
        }
        open.extend(state.successors().into_iter().filter(|next| seen.insert(next.clone())));
    }
    println!("{} states", seen.len());
    assert_eq!(Vec::from_iter(vouched), [2, 3]);
}
