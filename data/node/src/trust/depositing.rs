//! Leaves with the approvers what copies here are about to back without a peer.
//!
//! This node may fail before that peer returns. The peer then could not tell a third copy that hides those writes from
//! one that never had any. So it collects the deposits into its [notebook](super::notebook) before it goes on in turn.
//!
//! The node logs each deposit too, while that is on its way. So a write waits for one round trip and one sync.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::disk::Lsn;
use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::{PARCEL_DEPOSITS, Parcel};
use countersign_types::{Role, Signed};

use super::deposits::{Depositor, Lane, Pace, Sent};
use crate::env::Env;
use crate::executor::{Executor, Services};
use crate::limits::*;
use crate::storage::age::DiskAge;
use crate::storage::wal::SharedWal;

impl Depositor {
    /// Ranges take turns, and gather while the approvers are slow to answer.
    fn pack(&mut self, env: &mut Env, wal: &mut SharedWal) {
        let (now, pace) = (env.now(), &mut self.pace);
        let is_awaited = self.sent.last_key_value().is_some_and(|(_, it)| it.packed_ms == pace.packed_ms);
        if is_awaited && now < pace.packed_ms + pace.gap_ms() {
            return;
        }
        for (&peer, Lane { latest, unpacked, packed, in_flight }) in &mut self.lanes {
            while !unpacked.is_empty() && *in_flight < PARCELS_IN_FLIGHT {
                let ranges = unpacked.range(*packed..).chain(unpacked.range(..*packed));
                let deposits = Vec::from_iter(ranges.take(PARCEL_DEPOSITS).map(|range| latest[range].0));
                let is_saved = deposits.iter().all(|it| latest[&it.range].1);
                for deposit in &deposits {
                    unpacked.remove(&deposit.range);
                    *packed = deposit.range;
                }
                (self.serial, *in_flight, pace.packed_ms) = (self.serial + 1, *in_flight + 1, now);
                let id = (env.starts.saved.history.first_id(), self.serial);
                let parcel = env.chain.identity().sign(Parcel { peer, id, deposits });
                let logged_at = env.local.notebook.add_own(&parcel.value, wal);
                let (holders, leaves_at) = (BTreeMap::new(), if is_saved { 0 } else { logged_at });
                self.sent
                    .insert(id, Sent { parcel, holders, packed_ms: now, due_ms: 0, leaves_at, logged_at });
            }
        }
    }

    /// Sends each approver a message, if any parcel is due.
    fn send(&mut self, age: &DiskAge, env: &mut Env, services: &mut Services) -> bool {
        let (now, charter, out) = (env.now(), env.chain.charter(), &mut services.outgoing.out);
        let all = self.sent.values_mut();
        let is_due = |it: &&mut Sent| now >= it.due_ms && it.leaves_at <= services.wal.synced;
        let (mut due, mut count) = (Vec::from_iter(all.filter(is_due)), 0);
        due.sort_by_key(|it| (it.due_ms, it.parcel.value.id));
        due.retain(|it| {
            count += 1 + it.parcel.value.deposits.len();
            count <= MESSAGE_DEPOSITS
        });
        let mark = (!due.is_empty()).then(|| age.mark(services.wal.synced, env)).flatten().map(Box::new);
        for approver in charter.with_role(Role::Approver).take_while(|_| !due.is_empty()) {
            let lacked = due.iter().filter(|it| it.holders.get(&approver) != Some(&true));
            let parcels = Vec::from_iter(lacked.map(|it| it.parcel.clone()));
            out.send_any(
                approver.into(),
                (!parcels.is_empty()).then(|| HealthMessage::Deposit(parcels, mark.clone())),
            );
        }
        let patience_ms = env.peers.patience(PROBE_MS).max(self.pace.patience_ms());
        due.iter_mut().for_each(|it| it.due_ms = now + patience_ms);
        !due.is_empty()
    }

    /// The parcels that a quorum holds, with a disk in every other quorum. Otherwise a power cut could leave one unaware.
    fn take_held(&mut self, env: &Env, synced: Lsn) -> Vec<Signed<Parcel>> {
        let claims = &env.peers.alone.claims;
        let is_held = |it: &Sent| {
            let disks = it.holders.iter().filter(|(_, is_synced)| **is_synced).map(|(&id, _)| id);
            claims.usable().is_among(it.holders.keys().copied()) && claims.quorums.all_meet(disks)
        };
        let held = self.sent.extract_if(.., |_, it| it.logged_at <= synced && is_held(it)).map(|(_, it)| {
            self.pace.note_held(env.now() - it.packed_ms);
            self.lanes.entry(it.parcel.value.peer).and_modify(|lane| lane.in_flight -= 1);
            it.parcel
        });
        held.collect()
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
    let mut depositor = std::mem::take(&mut env.local.depositor);
    if std::mem::take(&mut env.peers.alone.claims.has_newcomer) {
        depositor.lanes.values_mut().for_each(|lane| lane.unpacked.extend(lane.latest.keys()));
    }
    // A copy asks only once, and waits for the same receipt if the peer is put out again.
    let is_open = |lane: &Lane| !lane.unpacked.is_empty() || lane.in_flight > 0;
    let Depositor { lanes, sent, .. } = &mut depositor;
    lanes
        .retain(|&peer, lane| !env.chain.charter().has_given_up(peer) && (env.is_out(peer) || is_open(lane)));
    sent.retain(|_, it| lanes.contains_key(&it.parcel.value.peer));
    let held = depositor.take_held(env, services.wal.synced);
    // The copies that are about to be told may have more, which can share the next message.
    if held.is_empty() {
        depositor.pack(env, &mut services.wal);
        while depositor.send(age, env, services) {}
    }
    if depositor.lanes.is_empty() {
        depositor.pace = Pace::default();
    }
    env.local.depositor = depositor;
    for Parcel { peer, deposits, .. } in held.iter().map(|it| &it.value) {
        for deposit in deposits {
            executor.call(deposit.range, |replica, turn| {
                replica.state.raft.deposited(*peer, deposit, turn.env, &mut turn.out.raft)
            });
        }
    }
    !held.is_empty()
}
