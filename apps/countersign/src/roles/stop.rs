//! How a process learns that it should stop: by a signal, or by the stop file.
//!
//! Anyone may restart one of `dev`'s processes from its `argv`, and `dev` must stop that one too. A process id
//! read from a file may by then be someone else's, so `dev` signals none but its own children. Instead, each
//! process holds a shared lock on the stop file and leaves when the file is not empty. Whoever then gets the
//! exclusive lock knows that all have gone.

use std::fs::File;
use std::io::IsTerminal;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::limits::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// SIGTERM. The rest of the cluster goes on, so work is handed over first.
    Gracefully,
    /// SIGINT or the stop file. There may be no one left to hand work to.
    AtOnce,
}

/// True until the program has a [`StopWatcher`].
static IS_UNWATCHED: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// The kernel drops the signals that a container's first process does not handle. This has them end it as usual.
pub fn end_at_signals() -> Result<()> {
    for signal in [SIGTERM, SIGINT].into_iter().filter(|_| std::process::id() == 1) {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, IS_UNWATCHED.clone())
            .context("cannot handle signals")?;
    }
    Ok(())
}

/// Becomes true when its signal arrives.
#[derive(Clone, Debug)]
pub struct SignalFlag(Arc<AtomicBool>);

impl SignalFlag {
    pub fn new(signal: i32) -> Result<Self> {
        let flag = Arc::default();
        signal_hook::flag::register(signal, Arc::clone(&flag)).context("cannot handle signals")?;
        Ok(Self(flag))
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Lowers the flag, and returns whether it was raised.
    pub fn take(&self) -> bool {
        self.is_raised() && self.0.swap(false, Ordering::Relaxed)
    }
}

#[derive(Clone)]
pub struct StopWatcher {
    terminate: SignalFlag,
    interrupt: SignalFlag,
    file: Option<Arc<StopFile>>,
    next_look: Instant,
}

impl StopWatcher {
    pub fn new(stop_file: Option<&Path>) -> Result<Self> {
        let file = stop_file.map(StopFile::open).transpose()?.map(Arc::new);
        if let Some(StopFile(file)) = file.as_deref() {
            file.lock_shared().context("cannot lock the stop file")?;
        }
        // It comes from a closed terminal, a log rotation or a reload meant for a router, and never means "stop".
        SignalFlag::new(SIGHUP)?;
        let (terminate, interrupt) = (SignalFlag::new(SIGTERM)?, SignalFlag::new(SIGINT)?);
        IS_UNWATCHED.store(false, Ordering::SeqCst);
        Ok(Self { terminate, interrupt, file, next_look: Instant::now() })
    }

    /// For a command that people run in a terminal, and that must not leave its children behind when that closes.
    pub fn ending_with_terminal(self) -> Result<Self> {
        if std::io::stdout().is_terminal() {
            signal_hook::flag::register(SIGHUP, Arc::clone(&self.interrupt.0))
                .context("cannot handle signals")?;
        }
        Ok(self)
    }

    /// Cheap enough to call on every turn of a loop.
    pub fn requested(&mut self) -> Option<Stop> {
        if self.interrupt.is_raised() {
            return Some(Stop::AtOnce);
        }
        if let Some(StopFile(file)) = self.file.as_deref()
            && Instant::now() >= self.next_look
        {
            if file.metadata().is_ok_and(|metadata| metadata.len() > 0) {
                return Some(Stop::AtOnce);
            }
            self.next_look = Instant::now() + LOOK_EVERY;
        }
        self.terminate.is_raised().then_some(Stop::Gracefully)
    }

    /// Sleeps for this long, unless it is told to stop.
    pub fn is_requested_within(&mut self, time: Duration) -> bool {
        let deadline = Instant::now() + time;
        while self.requested().is_none() && Instant::now() < deadline {
            std::thread::sleep(LOOK_EVERY / 4);
        }
        self.requested().is_some()
    }
}

pub struct StopFile(File);

impl StopFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().append(true).create(true).open(path);
        file.map(Self).with_context(|| format!("cannot open {}", path.display()))
    }

    /// Asks every process that watches the file to stop, and returns whether all did in time.
    pub fn stop_all(&self, patience: Duration) -> std::io::Result<bool> {
        // A hole needs no space, so this works on a full disk.
        self.0.set_len(1)?;
        let deadline = Instant::now() + patience;
        let mut all_gone = self.0.try_lock().is_ok();
        while !all_gone && Instant::now() < deadline {
            std::thread::sleep(LOOK_EVERY / 4);
            all_gone = self.0.try_lock().is_ok();
        }
        self.0.set_len(0)?;
        self.0.unlock()?;
        Ok(all_gone)
    }
}
