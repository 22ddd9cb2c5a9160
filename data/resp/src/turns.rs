//! The order in which commands get room in a crowded [access log](crate::access), whichever threads they are on.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

/// Its clones share one line.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns(Arc<Mutex<Line>>);

#[derive(Debug, Default)]
struct Line {
    joined: u64,
    waiting: VecDeque<u64>,
}

/// A place in the line, until it is dropped.
#[derive(Debug)]
pub(crate) struct Turn(Turns, u64);

impl Turns {
    pub(crate) fn join(&self) -> Turn {
        let line = &mut *self.line();
        line.joined += 1;
        line.waiting.push_back(line.joined);
        Turn(self.clone(), line.joined)
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Turn {
    pub(crate) fn is_first(&self) -> bool {
        self.0.line().waiting.front() == Some(&self.1)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.line().waiting.retain(|number| *number != self.1);
    }
}
