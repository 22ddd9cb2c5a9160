//! Everything that a node does differently as its cluster grows.
//!
//! Two sizes matter, and cells set them apart. What a node sends to each of its *partners* adds up with their number, and
//! shares fewer packets. What every node does at once adds up with the *cluster*, in which some machine is always starved.
//! `journal/decisions/one-scale.md` has the reasons for each choice.

use std::ops::RangeInclusive;

use countersign_types::Millis;

use crate::limits::*;

#[derive(Clone, Copy, Debug, Default)]
pub struct Scale {
    /// The processes of every role that follow the log.
    pub members: u64,
    /// The cluster's other nodes.
    pub nodes: u64,
    /// Those of them that share a range with this one.
    pub partners: u64,
}

impl Scale {
    /// How many times rarer repeats to partners are than in a small cluster. A node that seems silent is asked by all its
    /// partners, and if it is only swamped then hundreds of them would keep it so.
    pub fn thinning(self) -> u64 {
        1 + self.partners / MANY_NODES
    }

    /// The same for what every node of the cluster does.
    pub fn crowding(self) -> u64 {
        1 + self.nodes.max(self.partners) / MANY_NODES
    }

    /// A large cluster has so many ranges that few take a second write soon. A notice for each would double its notes.
    pub fn notice_ms(self, usual_ms: Millis) -> Millis {
        usual_ms * self.crowding().pow(2)
    }

    /// A lost rack brings each node of a large cluster dozens of copies, which should share their checkpoints.
    pub fn extra_checkpoint_ms(self) -> Millis {
        (self.crowding() - 1) * THINNED_CHECKPOINT_MS
    }

    /// The least time between two messages of claims. Every partner of a lost node sends them to the same approvers.
    pub fn claims_gap_ms(self) -> Millis {
        if self.thinning() > 1 { PROBE_MS } else { 0 }
    }

    /// The least time between two batches of statements, and how long they gather while moves are under way.
    pub fn statements_ms(self) -> (Millis, Millis) {
        (STATEMENT_SPACING_MS.max(self.members * SPACING_MS_PER_MEMBER), self.members * GATHER_MS_PER_MEMBER)
    }

    /// How many moves a busy leader and an idle one may be starting, if there is a limit. Moves within a cell share
    /// their packets, so more of them cost the network the same.
    pub fn starting_moves(self) -> Option<RangeInclusive<u64>> {
        let sharing = (self.nodes.min(MANY_NODES) / self.partners.max(1)).pow(2).clamp(1, MOST_SHARING_MOVES);
        (self.members > UNPACED_MEMBERS)
            .then(|| sharing * STARTING_MOVES.start()..=sharing * STARTING_MOVES.end())
    }

    /// How long any leader may take to start so many moves, however busy or far it is, and whoever its partners are.
    pub fn time_to_start_ms(self, moves: u64) -> Millis {
        self.starting_moves().map_or(0, |_| moves * STARTING_MS / *STARTING_MOVES.start())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL_TO_ALL: Scale = Scale { members: 490, nodes: 449, partners: 449 };
    const IN_CELLS: Scale = Scale { partners: 14, ..ALL_TO_ALL };

    #[test]
    fn cells_hasten_what_goes_to_partners_and_nothing_that_the_whole_cluster_does() {
        assert_eq!([ALL_TO_ALL, IN_CELLS].map(|it| (it.thinning(), it.claims_gap_ms())), [(4, 100), (1, 0)]);
        let shared = |it: Scale| (it.notice_ms(1), it.extra_checkpoint_ms(), it.statements_ms());
        assert_eq!(shared(IN_CELLS), shared(ALL_TO_ALL));
    }

    #[test]
    fn a_leader_with_few_partners_starts_more_moves_at_once() {
        let small = Scale { members: 40, ..IN_CELLS };
        assert_eq!(
            [ALL_TO_ALL, IN_CELLS, small].map(Scale::starting_moves),
            [Some(4..=12), Some(112..=336), None]
        );
    }
}
