//! A clean stop.

use countersign_types::disk::DiskError;

use super::Node;
use crate::executor::Executor;
use crate::liveness::starts::SavedStarts;
use crate::restart;
use crate::storage::record::Record;
use crate::storage::wal::SharedWal;
use crate::trust::keeping;

/// All that is left of a node that has stopped. A crash before its log is durable costs only time.
pub struct Stopping(SharedWal);

impl Stopping {
    pub fn is_durable(&mut self) -> Result<bool, DiskError> {
        self.0.is_durable()
    }
}

impl Node {
    /// Hands leadership away and tells others that this node is unhealthy, so that stopping fails no request.
    pub fn begin_shutdown(&mut self) {
        self.executor.env.local.is_stopping = true;
        self.executor.env.peers.has_changed = true;
    }

    pub fn can_stop(&self) -> bool {
        let Executor { env, replicas, services, .. } = &self.executor;
        !self.has_backlog()
            && self.heartbeats.has_sat_out(env)
            && !services.checkpoints.is_worth_awaiting()
            && !services.background.serves_clients()
            && !replicas.all().any(|replica| replica.has_successor(env))
    }

    /// Ends the node, and records that its disk holds all that it has promised.
    pub fn stop(mut self) -> Stopping {
        let Executor { env, actions, .. } = &mut self.executor;
        actions.acts.drain(..).for_each(|act| self.teller.acts.note(act, env.clock, &env.chain));
        self.teller.acts.save(env.chain.files());
        restart::note_recoveries(&mut self.executor, true);
        keeping::log_all(&mut self.executor);
        let Executor { env, mut services, fault, .. } = self.executor;
        services
            .wal
            .append(&Record::Starts(SavedStarts { has_stopped: fault.is_none(), ..env.starts.saved }));
        services.wal.submit(env.clock.steady_ms);
        Stopping(services.wal)
    }
}
