//! The maps that nodes hold, which may be further on than any approver's that is left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use countersign_chain::{Ledger, Lineage};
use countersign_net::Heard;
use countersign_types::block::Head;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Message, ProcessId, Role};

use super::{Panel, Wanted};
use crate::limits::*;

/// A large cluster's map takes a second to fetch. Nodes on one branch are at most a few blocks apart.
const MOST_MAPS: usize = 6;

impl Panel {
    /// The certified ledgers of the nodes that are furthest on, apart from those at `known`. Also how many nodes
    /// answered, less those whose ledger could not be read.
    pub fn nodes_ledgers(&mut self, known: Head) -> (Vec<Ledger>, usize) {
        let heads = self.nodes_heads();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (&node, head) in heads.iter().filter(|(_, head)| **head != known && head.height > 0) {
            holders.entry((Reverse(head.height), head.hash)).or_default().push((node, Wanted::Unconfirmed));
        }
        let mut answers = heads.len();
        let ledgers = holders.into_values().filter_map(|offers| {
            let count = offers.len();
            self.first_map(offers).inspect_err(|_| answers -= count).ok()
        });
        (ledgers.take(MOST_MAPS).collect(), answers)
    }

    /// Gives approvers those after `logged`. They take them if they end in an epoch.
    pub fn show_charters(&mut self, charters: &Lineage, logged: u32) {
        let message = ChainMessage::Charters(charters.page_after(logged));
        self.approvers().into_iter().for_each(|id| self.send(id, message.clone()));
    }

    fn nodes_heads(&mut self) -> BTreeMap<ProcessId, Head> {
        let mut awaited: BTreeSet<_> = self.charter().with_role(Role::Node).collect();
        let (mut heads, deadline) = (BTreeMap::new(), Instant::now() + ANSWER_WITHIN);
        self.forget_earlier();
        awaited.iter().for_each(|&node| self.send(node, ChainMessage::Fetch { after: Height::MAX }));
        while !awaited.is_empty()
            && let Some(heard) = self.hear(deadline)
        {
            match heard {
                Heard::Message(from, Message::Chain(ChainMessage::Blocks { head, .. }))
                    if awaited.remove(&from) =>
                {
                    heads.insert(from, head);
                }
                Heard::LinkDown(from, _) => _ = awaited.remove(&from),
                Heard::Message(..) => {}
            }
        }
        heads
    }
}
