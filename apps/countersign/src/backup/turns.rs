//! Has batches take turns while the link to the nodes is slow.
//!
//! Several batches can take a slow link longer than a router waits. It then sends them again, behind their own copies, and
//! none ever arrives in time. Small commands take no turn, so a range that is down cannot hold up a lease's renewal.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use countersign_client::{Client, Error};
use countersign_types::command::{Command, Reply};
use tokio::sync::Mutex;

use super::limits::{PROMPT_BATCH, PROMPT_BATCHES_NEEDED};

#[derive(Default)]
pub struct Turns {
    turn: Mutex<()>,
    /// Batches go one at a time until this many more have been prompt.
    prompt_needed: AtomicU32,
}

impl Turns {
    pub async fn execute(&self, client: &Client, command: Command) -> Result<Reply, Error> {
        let is_batch = match &command {
            Command::Restore(step) => !step.items().is_empty() || countersign_kv::command_keys(&command) > 1,
            other => matches!(other, Command::At(_) | Command::Export(_)),
        };
        if !is_batch {
            return client.execute(command).await;
        }
        let _turn = if self.prompt_needed.load(Relaxed) > 0 { Some(self.turn.lock().await) } else { None };
        let sent = Instant::now();
        let result = client.execute(command).await;
        if result.is_err() {
            self.prompt_needed.store(PROMPT_BATCHES_NEEDED, Relaxed);
        } else if sent.elapsed() < PROMPT_BATCH {
            _ = self.prompt_needed.fetch_update(Relaxed, Relaxed, |needed| needed.checked_sub(1));
        }
        result
    }
}
