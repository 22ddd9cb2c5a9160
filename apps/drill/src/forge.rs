//! Blocks and warrants that the approvers never agreed on, signed with whichever keys an attacker holds.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use countersign_chain::Ledger;
use countersign_rules::{Entry, Testimony};
use countersign_types::block::{
    Block, Certificate, CertifiedBlock, CertifiedHeader, Head, Header, Phase, Vote, Warrant,
};
use countersign_types::order::{Cause, Order, Shape, Task};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Hash, Height, Millis, ProcessId, Signed, codec};

use crate::rig::Rig;

/// The age of the newest block: past any that follow it at once, and short of the next empty one.
const LULL: Range<Duration> = Duration::from_millis(150)..Duration::from_secs(4);

/// The block after the ledger's head. Blocks that differ in `variant` are rivals.
pub fn draft(ledger: &mut Ledger, entries: &[Entry], variant: Millis) -> Result<Block> {
    let mut draft = ledger.draft(log_time(ledger) + variant)?;
    entries.iter().try_for_each(|entry| draft.push(entry, codec::encode(entry).into()))?;
    Ok(draft.finish())
}

/// A next block that would replay, and that no approver could happen to make too, as it could an empty one.
pub fn marked(ledger: &mut Ledger, variant: Millis) -> Result<Block> {
    draft(ledger, &[Entry::Report("a drill's block".into())], variant)
}

/// A time that approvers would accept for the next block.
pub fn log_time(ledger: &Ledger) -> Millis {
    countersign_net::now().unix_ms.max(ledger.map().time_ms() + 1)
}

/// The message that offers a block as its sender's newest.
pub fn offer(block: &Arc<CertifiedBlock>) -> ChainMessage {
    ChainMessage::Blocks { blocks: vec![block.clone()], head: head_of(block) }
}

pub fn head_of(block: &CertifiedBlock) -> Head {
    block.certified.header.head()
}

impl Rig<'_> {
    /// Votes for a block in its first round.
    pub fn votes(&self, header: &Header, phase: Phase, signers: &[ProcessId]) -> Result<Vec<Signed<Vote>>> {
        let vote = Vote {
            charter: header.charter,
            height: header.height,
            round: 0,
            phase,
            block: Some(header.hash()),
        };
        signers.iter().map(|&signer| Ok(self.identity(signer)?.sign(vote))).collect()
    }

    /// The certificate is valid only if the signers are three approvers or more.
    pub fn certify(
        &self,
        Block { header, entries }: Block,
        signers: &[ProcessId],
    ) -> Result<Arc<CertifiedBlock>> {
        let votes = self.votes(&header, Phase::Precommit, signers)?;
        let signatures = votes.into_iter().map(|vote| (vote.signer, vote.signature)).collect();
        let certified = CertifiedHeader { header, certificate: Certificate { round: 0, signatures } };
        Ok(Arc::new(CertifiedBlock { certified, entries }))
    }

    /// An approver's word that these nodes are silent, and that the coordinator is idle if `idle`.
    pub fn testimony(
        &self,
        approver: ProcessId,
        silent: &[ProcessId],
        idle: bool,
    ) -> Result<Signed<Testimony>> {
        let (map, time_ms) = (self.map(), log_time(&self.view.ledger));
        let silent = silent.iter().map(|&node| map.incarnation(node)).collect();
        Ok(self.identity(approver)?.sign(Testimony {
            time_ms,
            silent,
            heard: Vec::new(),
            idle: idle.then(|| map.term()),
        }))
    }

    /// The approvers, in the order in which they may propose the next block.
    pub fn proposers(&self) -> Vec<ProcessId> {
        let mut approvers = self.view.approvers();
        let turn = (self.head().height + 1) as usize % approvers.len();
        approvers.rotate_left(turn);
        approvers
    }

    /// Opens links ahead of time, so that rival messages arrive together.
    pub fn dial(&mut self, from: &[ProcessId], to: &[ProcessId]) -> Result<()> {
        let nothing = ChainMessage::Fetch { after: Height::MAX };
        from.iter().try_for_each(|&from| self.send(from, to, nothing.clone()))?;
        self.linger()
    }

    /// Waits for a moment at which the approvers are unlikely to be making a block of their own.
    pub fn await_lull(&mut self) -> Result<()> {
        self.until("the log is quiet", |rig| {
            let is_lull = LULL.contains(&rig.view.grew_at.elapsed());
            Ok((is_lull && rig.habits.iter().all(|habit| habit.is_at_rest(LULL.start))).then_some(()))
        })
    }

    /// A block that claims to have given rise to this one order.
    pub fn block_ordering(&mut self, order: &Order) -> Result<Block> {
        let mut block = draft(&mut self.view.ledger, &[], 0)?;
        block.header.orders_root = sole_root(order);
        Ok(block)
    }

    /// A block with this one entry, which is valid if the rules admit that.
    pub fn block_holding(&mut self, entry: &Entry) -> Result<Block> {
        let ledger = &mut self.view.ledger;
        draft(ledger, std::slice::from_ref(entry), 0).or_else(|_| {
            let (mut block, encoded) =
                (draft(ledger, &[], 0)?, countersign_types::Bytes::from(codec::encode(entry)));
            (block.header.entries_root, block.entries) = (sole_root(&encoded), vec![encoded]);
            Ok(block)
        })
    }

    pub fn warrant(&mut self, order: Order, signers: &[ProcessId]) -> Result<Warrant> {
        let block = self.block_ordering(&order)?;
        let CertifiedHeader { header, certificate } = self.certify(block, signers)?.certified.clone();
        Ok(Warrant { order, header, certificate, position: 0, path: Vec::new() })
    }
}

/// The order to take a range's last copy away, and put none in its place.
pub fn removal(shape: &Shape) -> Order {
    let task = Task::Move {
        add: None,
        remove: shape.voters.last().copied(),
        cause: Cause::Resize,
        relies_on: Default::default(),
    };
    Order { range: shape.range, version: shape.version, task }
}

/// A Merkle tree of one leaf has that leaf's hash for its root.
fn sole_root(leaf: &impl serde::Serialize) -> Hash {
    Hash::of("merkle-leaf", leaf)
}
