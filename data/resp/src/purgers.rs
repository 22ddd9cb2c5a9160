//! Who has asked for each purge. A purge is held until the router has saved that, so no crash leaves one without its user.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use countersign_types::Span;

/// All of a router's threads share one.
pub struct Purgers {
    /// How many purges there have been, and the last of them, which have yet to be saved.
    unsaved: Mutex<(u64, Vec<(String, Span)>)>,
    saved: AtomicU64,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Purgers {
    /// `wake` should bring about a call of [`Self::save_with`].
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { unsaved: Mutex::default(), saved: AtomicU64::new(0), wake: Box::new(wake) }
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

    /// Lets the purges that are held go on once `save` returns.
    pub fn save_with(&self, save: impl FnOnce(Vec<(String, Span)>)) {
        let mut unsaved = self.unsaved.lock().expect("a panic ends the process");
        let (count, purges) = (unsaved.0, std::mem::take(&mut unsaved.1));
        drop(unsaved);
        if !purges.is_empty() {
            save(purges);
            self.saved.store(count, Ordering::Release);
        }
    }
}

impl std::fmt::Debug for Purgers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Purgers").field("saved", &self.saved).finish_non_exhaustive()
    }
}
