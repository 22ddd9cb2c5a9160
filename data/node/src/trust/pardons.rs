//! A copy waits for good for what another voter says that it has passed. Only operators can end that wait: they revoke a
//! node that lies, or vouch for a copy whose range has lost the entries along with a silent voter.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::ProcessId;

use super::signers;
use crate::env::Env;
use crate::executor::Executor;
use crate::replica::copy::Replica;

/// What operators had vouched for, as of the last amendment.
pub struct Pardons(BTreeMap<ProcessId, u64>);

impl Pardons {
    pub fn new(env: &Env) -> Self {
        Self(env.chain.charter().vouched_starts.clone())
    }

    /// The charter has been amended since the one with the number `earlier`.
    pub fn follow(&mut self, earlier: u32, executor: &mut Executor) {
        let before = std::mem::replace(self, Self::new(&executor.env)).0;
        let is_vouched = |node: &ProcessId| self.0.get(node).is_some_and(|it| before.get(node) != Some(it));
        executor.call_all(|Replica { state, .. }, turn| {
            let env = turn.env;
            let members = state.latest().members().chain(state.shape().members()).map(|seat| seat.node);
            let nodes = Vec::from_iter(members.chain(state.raft.creditors()).filter(|&node| node != env.me));
            let has_vouched = nodes.iter().chain([&env.me]).any(is_vouched);
            for node in nodes {
                let is_revoked = signers::is_revoked_since(earlier, node, env);
                if is_revoked || (has_vouched && env.is_out(node) && !env.hears(node)) {
                    state.raft.forgive(node, env, &mut turn.out.raft);
                }
                // A copy that is recovering may wait for a log or a voter that a liar has made up.
                if is_revoked {
                    state.raft.ask_anew();
                }
            }
        });
    }
}
