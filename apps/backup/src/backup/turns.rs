//! Has batches take turns while the link to the nodes is slow.
//!
//! Several batches can take a slow link longer than a router waits. It then sends them again, behind their own copies, and
//! none ever arrives in time. Small commands take no turn, so a range that is down cannot hold up a lease's renewal.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use countersign_client::Error;
use countersign_types::command::{Command, Reply};
use countersign_types::restore::RestoreStep;
use tokio::sync::Mutex;

use super::limits::{PROMPT_BATCH, PROMPT_BATCHES_NEEDED};

#[derive(Default)]
pub struct Turns {
    turn: Mutex<()>,
    /// Batches go one at a time until this many more have been prompt.
    prompt_needed: AtomicU32,
    answered: AtomicU32,
}

impl Turns {
    pub async fn execute<F>(&self, command: Command, send: impl FnOnce(Command) -> F) -> F::Output
    where
        F: IntoFuture<Output = Result<Reply, Error>>,
    {
        let is_batch = match &command {
            Command::Restore(step) if matches!(**step, RestoreStep::Fill(_)) => true,
            Command::Restore(step) => !step.items().is_empty() || countersign_kv::command_keys(&command) > 1,
            other => matches!(other, Command::At(_) | Command::Export(_)),
        };
        if !is_batch {
            return send(command).await;
        }
        let _turn = if self.prompt_needed.load(Relaxed) > 0 { Some(self.turn.lock().await) } else { None };
        let (sent, before) = (Instant::now(), self.answered.load(Relaxed));
        let result = send(command).await;
        let meanwhile = self.answered.fetch_add(result.is_ok().into(), Relaxed).wrapping_sub(before);
        // A link that has carried so many others is not the cause. A range that is down must not keep the turn from the rest.
        if result.is_err() && meanwhile < PROMPT_BATCHES_NEEDED {
            self.prompt_needed.store(PROMPT_BATCHES_NEEDED, Relaxed);
        } else if result.is_ok() && sent.elapsed() < PROMPT_BATCH {
            _ = self.prompt_needed.fetch_update(Relaxed, Relaxed, |needed| needed.checked_sub(1));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};

    use countersign_types::command::{Export, Op};
    use countersign_types::wire::replica::Cursor;
    use countersign_types::{Failure, Span};
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    /// How many of eight such commands leave while none is answered.
    fn sent_at_once(turns: &Turns, command: &Command) -> usize {
        let sent = Cell::new(0);
        let send = |_| {
            sent.set(sent.get() + 1);
            pending()
        };
        join_all((0..8).map(|_| turns.execute(command.clone(), send))).now_or_never();
        sent.get()
    }

    #[test]
    fn a_failure_amid_many_answers_has_none_wait() {
        let turns = Turns::default();
        let batch = Command::Export(Export { span: Span::default(), from: Cursor::START }.into());
        let fail_after_others = |_| {
            for _ in 0..PROMPT_BATCHES_NEEDED {
                turns.execute(batch.clone(), |_| ready(Ok(Reply::Cancelled))).now_or_never();
            }
            ready(Err(Error::Failed(Failure::Unavailable)))
        };
        turns.execute(batch.clone(), fail_after_others).now_or_never();
        assert_eq!(sent_at_once(&turns, &batch), 8);
    }

    #[test]
    fn after_a_failure_batches_go_one_at_a_time_and_small_commands_do_not() {
        let turns = Turns::default();
        let batch = Command::Export(Export { span: Span::default(), from: Cursor::START }.into());
        assert_eq!(sent_at_once(&turns, &batch), 8);
        turns.execute(batch.clone(), |_| ready(Err(Error::Failed(Failure::Unknown)))).now_or_never();
        assert_eq!(sent_at_once(&turns, &batch), 1);
        assert_eq!(sent_at_once(&turns, &Command::One(Op::Get { key: "k".into() })), 8);
    }
}
