//! A node and its copies as the runtime and outside checks see them.

use countersign_chain::ChainClient;
use countersign_liveness::touch;
use countersign_raft::{Index, Position, Term};
use countersign_types::dispute::Dispute;
use countersign_types::order::Shape;
use countersign_types::wire::health::Isolation;
use countersign_types::{CopyId, Millis, ProcessId, RangeId};

use super::Node;
use crate::env::Env;
use crate::executor::Executor;
use crate::limits::LAPSE_MS;
use crate::replica::copy::Replica;
use crate::transfer::single_source;

/// One copy as an outside check sees it.
#[derive(Clone, Copy, Debug)]
pub struct CopyView<'a> {
    pub copy: CopyId,
    /// The applied shape.
    pub shape: &'a Shape,
    pub term: Term,
    pub applied: Position,
    pub last: Position,
    pub leads: bool,
    /// It has recovered, and holds all its data.
    pub ready: bool,
    /// It is at the first step of its recovery.
    pub is_asking: bool,
    /// It is behind its leader's log, and asks for missed entries or an image.
    pub is_pulling: bool,
    /// It waits for a silent voter, or for operators to vouch for the node's start.
    pub is_unproved: bool,
    /// The store holds exactly the state at `applied`.
    pub consistent: bool,
    /// Its data is known to share no other copy's fault.
    pub checked: bool,
    /// A leader has said that its data is wrong, and it has not been compared since.
    pub is_accused: bool,
    /// The index of its latest image, or of its latest comparison with the other voters' images.
    pub imaged_at: Index,
    pub disputes: &'a [Dispute],
    /// The epoch under which it keeps old values.
    pub keeping: Option<u64>,
}

fn view<'a>(replica @ Replica { state, .. }: &'a Replica, env: &Env) -> CopyView<'a> {
    CopyView {
        copy: state.raft.me().copy,
        shape: state.shape(),
        term: state.raft.term(),
        applied: state.summary.applied,
        last: state.raft.log().last(),
        leads: state.raft.leads(),
        ready: state.raft.is_ready(),
        is_asking: state.raft.is_asking(),
        is_unproved: state.raft.awaits_silent_voter(env),
        is_pulling: replica.is_pulling(),
        consistent: state.is_whole() && state.applied() >= state.consistent_at,
        checked: state.is_checked(),
        is_accused: state.is_accused(),
        imaged_at: state.consistent_at,
        disputes: &state.summary.disputes,
        keeping: state.summary.keeping,
    }
}

impl Node {
    /// How long a node goes on counting a key or a right that an amendment has taken away.
    pub const KEYS_LAPSE_MS: Millis = LAPSE_MS;

    /// How long a node that is cut off from the cluster goes on serving, by a charter with these figures.
    pub fn serves_cut_off_ms(members: usize, dead_after_ms: Millis) -> Millis {
        touch::serves_for_ms(members, dead_after_ms)
    }

    /// What operators name to vouch for this start.
    pub fn start_id(&self) -> u64 {
        self.executor.env.starts.saved.history.first_id()
    }

    /// What operators name to let its waiting copies take their data from one source, and each one's range and source.
    pub fn single_sources(&self) -> Option<(u64, Vec<(RangeId, ProcessId)>)> {
        let Executor { env, replicas, .. } = &self.executor;
        let waits = replicas.all().filter_map(|it| Some((it.state.range(), it.unsigned_wait(env)?)));
        let mut waits = Vec::from_iter(waits.map(|(range, it)| (range, it.source.node, it.since_ms)));
        waits.extend(
            env.local.permit.unsigned_losses().map(|(range, it)| (range, it.source.node, it.since_ms)),
        );
        let (ticket, _) = single_source::ticket(waits.iter().map(|&(.., since_ms)| since_ms), env)?;
        Some((ticket, waits.into_iter().map(|(range, source, _)| (range, source)).collect()))
    }

    /// What operators name to let its copies go on without entries that no voter gives them, and how many those are.
    pub fn owing(&self) -> Option<(u64, u32)> {
        self.owing.ticket(&self.executor.env)
    }

    pub fn owing_copies(&self) -> impl Iterator<Item = CopyView<'_>> {
        self.owing.ranges().filter_map(|range| self.copy(range))
    }

    /// Whether it has a version of a disputed row, which may have outlasted its copy.
    pub fn has_disputed_version(&self) -> bool {
        self.executor.env.local.versions.all().next().is_some()
    }

    /// Whether it goes on without `peer`.
    pub fn is_without(&self, peer: ProcessId) -> bool {
        self.executor.env.peers.alone.is_out(peer)
    }

    pub fn isolation(&self) -> &Isolation {
        &self.executor.env.local.isolation
    }

    pub fn chain(&self) -> &ChainClient {
        &self.executor.env.chain
    }

    pub fn copies(&self) -> impl Iterator<Item = CopyView<'_>> {
        self.executor.replicas.all().map(|it| view(it, &self.executor.env))
    }

    pub fn copy(&self, range: RangeId) -> Option<CopyView<'_>> {
        self.executor.replicas.get(range).map(|it| view(it, &self.executor.env))
    }
}
