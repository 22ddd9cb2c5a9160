//! The thread that runs the router, and the mailbox through which callers reach it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use countersign_dispatcher::Dispatcher;
use countersign_net::Network;
use countersign_net::mio::Waker;
use countersign_types::command::Command;
use countersign_types::{Failure, Height, Now, Span};

use crate::call::Outcome;
use crate::calls::Calls;

/// The thread bounds the bytes that it takes on. This bounds what callers can pile up before it looks.
const MAX_POSTED: usize = 1 << 20;
/// A turn stays short, or answers from nodes would wait behind a burst.
const TRIES_PER_TURN: usize = 4096;

type Submission = (Command, oneshot::Sender<Outcome>);

#[derive(Default)]
struct Contents {
    submissions: Vec<Submission>,
    /// Whether the thread may be waiting. While it is busy, posting costs no system call.
    asleep: bool,
    closed: bool,
    log_height: Height,
    /// Those who wait for the bounds of the map's ranges.
    asking: Vec<oneshot::Sender<Vec<Span>>>,
}

pub struct Mailbox {
    contents: Mutex<Contents>,
    waker: Arc<Waker>,
}

impl Mailbox {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { contents: Mutex::default(), waker }
    }

    pub fn post(&self, command: Command, reply_to: oneshot::Sender<Outcome>) {
        let mut contents = self.lock();
        if contents.closed || contents.submissions.len() >= MAX_POSTED {
            let failure = if contents.closed { Failure::Unavailable } else { Failure::Overloaded };
            drop(contents);
            return answer(reply_to, Err(failure));
        }
        contents.submissions.push((command, reply_to));
        self.wake(contents);
    }

    pub fn log_height(&self) -> Height {
        self.lock().log_height
    }

    pub fn ask_for_ranges(&self) -> oneshot::Receiver<Vec<Span>> {
        let ((reply_to, receiver), mut contents) = (oneshot::channel(), self.lock());
        if !contents.closed {
            contents.asking.push(reply_to);
        }
        self.wake(contents);
        receiver
    }

    /// The thread ends once it has settled what was posted.
    pub fn close(&self) {
        let mut contents = self.lock();
        contents.closed = true;
        self.wake(contents);
    }

    fn wake(&self, mut contents: MutexGuard<'_, Contents>) {
        if std::mem::take(&mut contents.asleep) {
            drop(contents);
            // If this fails, the thread still wakes at its next tick.
            let _ = self.waker.wake();
        }
    }

    /// No step leaves the contents half changed, so they are sound even after a panic.
    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Worker {
    pub network: Network,
    pub dispatcher: Dispatcher,
    pub calls: Calls,
    pub mailbox: Arc<Mailbox>,
}

impl Worker {
    pub fn run(mut self) {
        let mut submissions = Vec::new();
        loop {
            let mut contents = self.mailbox.lock();
            contents.asleep = contents.submissions.is_empty();
            // A transaction's caller has its result before the locks are freed.
            if contents.closed
                && contents.asleep
                && self.calls.is_empty()
                && !self.dispatcher.has_transactions()
            {
                drop(contents);
                return self.dispatcher.router.save();
            }
            let is_idle = contents.asleep && !self.calls.has_due(countersign_net::now().steady_ms);
            let max_wait = if is_idle { Duration::MAX } else { Duration::ZERO };
            drop(contents);
            let now = self.network.receive(&mut self.dispatcher, max_wait, &mut |_, _| {});

            let mut contents = self.mailbox.lock();
            (contents.asleep, contents.log_height) = (false, self.dispatcher.router.chain().head().height);
            std::mem::swap(&mut contents.submissions, &mut submissions);
            let asking = std::mem::take(&mut contents.asking);
            drop(contents);
            let map = self.dispatcher.router.chain().map();
            asking
                .into_iter()
                .for_each(|it| _ = it.send(map.ranges().filter_map(|id| map.span(id)).collect()));
            submissions
                .drain(..)
                .for_each(|(command, reply_to)| self.calls.add(now.steady_ms, command, reply_to));
            for _ in 0..TRIES_PER_TURN {
                let Some((tag, command, patience_ms)) = self.calls.poll_due(now.steady_ms) else { break };
                self.dispatcher.router.set_patience(patience_ms);
                self.dispatcher.submit_across(now, tag, command);
            }
            self.dispatcher.router.set_patience(self.calls.patience_ms);
            self.hand_out_results(now);
            if self.network.flush(&mut self.dispatcher).is_err() {
                return;
            }
            self.hand_out_results(now);
        }
    }

    fn hand_out_results(&mut self, now: Now) {
        while let Some((tag, outcome)) = self.dispatcher.poll_done(now) {
            self.calls.settle(now.steady_ms, tag, outcome);
        }
    }
}

/// However the thread ends, no caller is left waiting.
impl Drop for Worker {
    fn drop(&mut self) {
        self.mailbox.close();
        self.mailbox.lock().asking.clear();
        let submissions = std::mem::take(&mut self.mailbox.lock().submissions);
        submissions.into_iter().for_each(|(_, reply_to)| answer(reply_to, Err(Failure::Unavailable)));
    }
}

pub fn answer(reply_to: oneshot::Sender<Outcome>, outcome: Outcome) {
    // A caller that dropped its call does not want the result.
    let _ = reply_to.send(outcome);
}
