//! Leaves with the approvers what copies here are about to back without a peer.
//!
//! This node may fail before that peer returns. The peer then could not tell a third copy that hides those writes from
//! one that never had any. So it collects the deposits into its [notebook](super::notebook) before it goes on in turn.

use std::collections::BTreeSet;

use countersign_raft::Environment;
use countersign_types::Role;
use countersign_types::rate::Rate;
use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::{PARCEL_DEPOSITS, Parcel};

use super::deposits::{Depositor, Lane, Sent};
use crate::env::Env;
use crate::executor::{Executor, Services};
use crate::limits::*;
use crate::storage::age::DiskAge;
use crate::storage::wal::SharedWal;

impl Depositor {
    /// Ranges take turns, and gather while the approvers are slow to answer.
    fn pack(&mut self, env: &mut Env, wal: &mut SharedWal) {
        for (&peer, Lane { latest, unpacked, packed, sent }) in &mut self.lanes {
            while !unpacked.is_empty() && sent.len() < PARCELS_IN_FLIGHT {
                let ranges = unpacked.range(*packed..).chain(unpacked.range(..*packed));
                let deposits = Vec::from_iter(ranges.take(PARCEL_DEPOSITS).map(|range| latest[range]));
                for deposit in &deposits {
                    unpacked.remove(&deposit.range);
                    *packed = deposit.range;
                }
                self.serial += 1;
                let id = (env.starts.saved.history.first_id(), self.serial);
                let parcel = env.chain.identity().sign(Parcel { peer, id, deposits });
                let logged_at = env.local.notebook.add_own(&parcel.value, wal);
                sent.insert(
                    id,
                    Sent { parcel, holders: BTreeSet::new(), packed_ms: env.now(), due_ms: 0, logged_at },
                );
            }
        }
    }

    /// Sends each approver a message, if any parcel is due and the node's share of the approvers' time allows.
    fn send(&mut self, age: &DiskAge, env: &mut Env, services: &mut Services) -> bool {
        let (now, charter, out) = (env.now(), env.chain.charter().clone(), &mut services.outgoing.out);
        let rate = Rate { per_s: 1 + DEPOSITS.per_s / charter.members.len() as u64, ..DEPOSITS };
        if self.messages.available(now, rate) == 0 {
            return false;
        }
        self.pack(env, &mut services.wal);
        let all = self.lanes.values_mut().flat_map(|lane| lane.sent.values_mut());
        // If a crash took a deposit that had left, it would outrank the next start's of other entries in that term.
        let is_due = |it: &&mut Sent| now >= it.due_ms && it.logged_at <= services.wal.synced;
        let (mut due, mut count) = (Vec::from_iter(all.filter(is_due)), 0);
        due.sort_by_key(|it| (it.due_ms, it.parcel.value.id));
        due.retain(|it| {
            count += 1 + it.parcel.value.deposits.len();
            count <= MESSAGE_DEPOSITS
        });
        let mark = (!due.is_empty()).then(|| age.mark(services.wal.synced, env)).flatten().map(Box::new);
        for approver in charter.with_role(Role::Approver).take_while(|_| !due.is_empty()) {
            let lacked = due.iter().filter(|it| !it.holders.contains(&approver));
            let parcels = Vec::from_iter(lacked.map(|it| it.parcel.clone()));
            out.send_any(
                approver.into(),
                (!parcels.is_empty()).then(|| HealthMessage::Deposit(parcels, mark.clone())),
            );
        }
        due.iter_mut().for_each(|it| it.due_ms = now + env.peers.patience(PROBE_MS));
        !due.is_empty() && self.messages.take(now, rate, 1)
    }
}

/// For every turn. Sends what is due, and tells the copies whose deposits are held.
#[inline]
pub fn flush(executor: &mut Executor, age: &DiskAge) {
    while !executor.env.local.depositor.lanes.is_empty() && take_turn(executor, age) {}
}

/// Returns whether any copy was told, and so may have more.
fn take_turn(executor: &mut Executor, age: &DiskAge) -> bool {
    let Executor { env, services, .. } = executor;
    let (mut depositor, mut held) = (std::mem::take(&mut env.local.depositor), Vec::new());
    if std::mem::take(&mut env.peers.alone.claims.has_newcomer) {
        depositor.lanes.values_mut().for_each(|lane| lane.unpacked.extend(lane.latest.keys()));
    }
    // A copy asks only once, and waits for the same receipt if the peer is put out again.
    let is_open = |lane: &Lane| !(lane.unpacked.is_empty() && lane.sent.is_empty());
    depositor
        .lanes
        .retain(|&peer, lane| !env.chain.charter().has_given_up(peer) && (env.is_out(peer) || is_open(lane)));
    while depositor.send(age, env, services) {}
    let needed = env.peers.alone.claims.needed();
    for lane in depositor.lanes.values_mut() {
        held.extend(lane.sent.extract_if(.., |_, it| it.due_ms > 0 && it.holders.len() >= needed));
    }
    env.local.depositor = depositor;
    for Parcel { peer, deposits, .. } in held.iter().map(|(_, it)| &it.parcel.value) {
        for deposit in deposits {
            executor.call(deposit.range, |replica, turn| {
                replica.state.raft.deposited(*peer, deposit, turn.env, &mut turn.out.raft)
            });
        }
    }
    !held.is_empty()
}
