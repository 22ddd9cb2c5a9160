//! The approvers' shares of the draw that seeds new ranges.

use std::collections::BTreeMap;

use countersign_chain::{ChainClient, Claim, Denial, Handled};
use countersign_rules::{Entry, Map};
use countersign_types::beacon::Share;
use countersign_types::block::QUORUM;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Millis, Now, Outbox, ProcessId, PublicKey, Role};

use crate::limits::RESEND_MS;

#[derive(Default)]
pub struct Draw {
    /// Each approver's latest share, with its round and the key that made it.
    shares: BTreeMap<ProcessId, (u64, PublicKey, Share)>,
    shared_ms: Millis,
}

impl Draw {
    /// The round is named by a committed block, so a share is never revealed before the split is in the log.
    pub fn share_if_due(&mut self, now: Now, chain: &ChainClient, out: &mut Outbox) -> Option<Entry> {
        let (round, me) = (chain.map().draw_due()?, chain.identity().id);
        let is_drawn = self.shares.get(&me).is_some_and(|(drawn, ..)| *drawn == round);
        if is_drawn && now.steady_ms < self.shared_ms + RESEND_MS {
            return None;
        }
        let share = Share::draw(chain.identity(), round);
        self.shared_ms = now.steady_ms;
        chain.tell_approvers(ControlMessage::Share { round, share: share.clone() }, out);
        self.add(chain.map(), (round, chain.identity().key.public(), share))
    }

    /// Returns the draw, once three shares of it are here.
    pub fn receive(
        &mut self,
        now: Now,
        chain: &mut ChainClient,
        from: ProcessId,
        (round, share): (u64, Share),
    ) -> Handled<Option<Entry>> {
        let (map, cluster) = (chain.map(), chain.map().cluster());
        let is_counted = share.signer == from && share.output(&cluster, map.charter(), round).is_some();
        if !is_counted {
            // Around an amendment, the two may differ on the sender's key.
            let is_by = |key: &PublicKey| share.signer == from && share.is_by(&cluster, key, round);
            chain.screen_key(from, from, "share of a draw", is_by)?;
        }
        let key = map.charter().member(from).map(|member| member.key).filter(|_| is_counted);
        let draw = key.and_then(|key| self.add(map, (round, key, share)));
        if map.draw_due() != Some(round) {
            let claim = Claim::Draw { round, since: map.oldest_recent_head() };
            let report = Report::observed(
                Kind::LateProposal,
                from,
                None,
                format!("sent its share of {claim}, which is not due"),
            );
            chain.refuse(now, from, Denial::unless(claim, report));
        }
        Ok(draw)
    }

    /// Only the keys in force count in a draw, and an amendment may have replaced one since its share came.
    fn add(&mut self, map: &Map, share: (u64, PublicKey, Share)) -> Option<Entry> {
        let (charter, round) = (map.charter(), map.draw_due());
        self.shares.insert(share.2.signer, share);
        self.shares.retain(|&id, _| charter.role(id) == Some(Role::Approver));
        let counts = |(drawn, key, share): &&(u64, PublicKey, Share)| {
            Some(*drawn) == round && charter.member(share.signer).is_some_and(|member| member.key == *key)
        };
        let shares: Vec<_> =
            self.shares.values().filter(counts).map(|it| it.2.clone()).take(QUORUM).collect();
        round.filter(|_| shares.len() == QUORUM).map(|round| Entry::Draw { round, shares })
    }
}
