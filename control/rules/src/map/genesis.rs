//! The first map, which every process computes for itself.

use std::sync::Arc;

use countersign_types::order::Seat;
use countersign_types::{CopyId, Genesis, Hash, ProcessId, Role};
use smallvec::SmallVec;

use super::Map;
use super::range::Range;
use super::state::State;
use crate::layout::{Layout, Nodes, mix};
use crate::moves::spread_over_racks;
use crate::splits::seed_from;
use crate::{CharterError, check_genesis};

impl Map {
    /// Places each range on the emptiest nodes of its window.
    pub fn genesis(genesis: &Genesis) -> Result<Self, CharterError> {
        check_genesis(genesis)?;
        let charter = Arc::new(genesis.charter.clone());
        let layout = Layout::new(&charter, |_| false);
        let first_seed = seed_from(Hash::of("genesis-seed", &genesis.seed));
        let mut loads = vec![0; charter.members.len()];

        let mut ranges = Vec::with_capacity(genesis.splits.len() + 1);
        for start in [&[][..]].into_iter().chain(genesis.splits.iter().map(|split| &split[..])) {
            let seed = mix(first_seed.wrapping_add(ranges.len() as u64));
            let window = layout.window(seed, &[]);
            let voters = layout.first_seats(&window, Nodes::new(), |node| loads[usize::from(node.0)]);
            voters.iter().for_each(|seat| loads[usize::from(seat.node.0)] += 1);
            ranges.push(Range { start: start.into(), voters, seed, ..Range::default() });
        }

        let coordinator = charter.with_role(Role::Coordinator).next().ok_or(CharterError::NoCoordinator)?;
        let state = State { cluster: genesis.cluster(), coordinator, ..State::default() };
        Ok(Self::assemble(charter, state, ranges))
    }
}

impl Layout {
    /// The seats of a new range: the nodes already `chosen`, and the emptiest others that R5 allows. Fewer
    /// than the charter's copies only if the window is too small.
    pub(crate) fn first_seats(
        &self,
        window: &[ProcessId],
        mut chosen: Nodes,
        load: impl Fn(ProcessId) -> u32,
    ) -> SmallVec<[Seat; 3]> {
        // Counting half a copy more makes heavier nodes fill first while all are empty.
        let fullness = |a, b| (2 * u64::from(load(a)) + 1) * self.weight(b);
        while chosen.len() < self.copies {
            let allowed = spread_over_racks(self, window, &chosen, None).into_iter();
            let Some(emptiest) = allowed.min_by(|&a, &b| fullness(a, b).cmp(&fullness(b, a))) else { break };
            chosen.push(emptiest);
        }
        chosen.sort_unstable();
        (0..).zip(chosen).map(|(copy, node)| Seat { node, copy: CopyId(copy) }).collect()
    }
}
