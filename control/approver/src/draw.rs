//! The approvers' shares of the draw that seeds new ranges.

use std::collections::BTreeMap;

use countersign_chain::{ChainClient, Claim, Denial, Excuse, Handled};
use countersign_rules::{Entry, Map};
use countersign_types::beacon::Share;
use countersign_types::block::QUORUM;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Millis, Now, Outbox, ProcessId, Role};

use crate::limits::RESEND_MS;

#[derive(Default)]
pub struct Draw {
    /// Each approver's latest share, with its round.
    shares: BTreeMap<ProcessId, (u64, Share)>,
    shared_ms: Millis,
}

impl Draw {
    /// The round is named by a committed block, so a share is never revealed before the split is in the log.
    pub fn share_if_due(&mut self, now: Now, chain: &ChainClient, out: &mut Outbox) -> Option<Entry> {
        let (round, me) = (chain.map().draw_due()?, chain.identity().id);
        let is_drawn = self.shares.get(&me).is_some_and(|(drawn, _)| *drawn == round);
        if is_drawn && now.steady_ms < self.shared_ms + RESEND_MS {
            return None;
        }
        let share = Share::draw(chain.identity(), round);
        self.shared_ms = now.steady_ms;
        chain.tell_approvers(ControlMessage::Share { round, share: share.clone() }, out);
        self.receive(chain.map(), me, round, share).ok()?
    }

    /// Returns the draw, once three shares of it are here.
    pub fn receive(
        &mut self,
        map: &Map,
        from: ProcessId,
        round: u64,
        share: Share,
    ) -> Handled<Option<Entry>> {
        if share.signer != from || share.output(&map.cluster(), map.charter(), round).is_none() {
            // Around an amendment, the two may differ on the sender's key.
            let is_certain = map.draw_due() == Some(round)
                && map.charter().member(from).is_some_and(|member| member.former_keys.is_empty());
            let report = Report::observed(Kind::Malformed, from, None, "sent a false share of a draw".into());
            // Its first new key may be in a block that is not here yet.
            let false_share = || Denial::unless(Claim::Charter(map.charter().number + 1), report);
            return Err(if is_certain { false_share() } else { Excuse::CannotJudge.into() });
        }
        self.shares.insert(from, (round, share));
        self.shares.retain(|&id, _| map.charter().role(id) == Some(Role::Approver));
        let shares = self.shares.values().filter(|(drawn, _)| Some(*drawn) == map.draw_due());
        let shares: Vec<_> = shares.map(|(_, share)| share.clone()).take(QUORUM).collect();
        Ok(map.draw_due().filter(|_| shares.len() == QUORUM).map(|round| Entry::Draw { round, shares }))
    }
}
