//! Who has asked for each purge. A purge is held until the router has saved that, so no crash leaves one without its user.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use countersign_types::Span;

/// All of a router's threads share one.
pub struct Purgers {
    /// How many purges there have been, and the last of them, which have yet to be saved.
    unsaved: Mutex<(u64, Vec<(String, Span)>)>,
    /// How many have been handed over for saving, and how many are saved.
    taken: AtomicU64,
    saved: AtomicU64,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Purgers {
    /// `wake` should bring about a call of [`Self::save_with`].
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            unsaved: Mutex::default(),
            taken: AtomicU64::new(0),
            saved: AtomicU64::new(0),
            wake: Box::new(wake),
        }
    }

    /// Returns the purge's number.
    pub(crate) fn note(&self, user: &str, span: &Span) -> u64 {
        let (count, unsaved) = &mut *self.unsaved.lock().expect("a panic ends the process");
        unsaved.push((user.to_owned(), span.clone()));
        *count += 1;
        (self.wake)();
        *count
    }

    pub(crate) fn has_saved(&self, number: u64) -> bool {
        self.saved.load(Ordering::Acquire) >= number
    }

    /// Call it only once all that an earlier `save` was given is durable. Those purges then go on.
    pub fn save_with(&self, save: impl FnOnce(Vec<(String, Span)>)) {
        self.saved.store(self.taken.load(Ordering::Relaxed), Ordering::Release);
        let mut unsaved = self.unsaved.lock().expect("a panic ends the process");
        let (count, purges) = (unsaved.0, std::mem::take(&mut unsaved.1));
        drop(unsaved);
        if !purges.is_empty() {
            save(purges);
            self.taken.store(count, Ordering::Relaxed);
        }
    }
}

impl std::fmt::Debug for Purgers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Purgers").field("saved", &self.saved).finish_non_exhaustive()
    }
}
