//! A process's log: JSON lines, on standard error or in a file.
//!
//! A log that cannot be written, as on a full disk, does not stop the process. Its lines wait in memory, in order,
//! and a router refuses meanwhile the commands that must not take effect unlogged.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use signal_hook::consts::SIGHUP;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::stop::SignalFlag;

/// Further lines are lost, and counted. This holds some 40,000 logins.
const MAX_UNWRITTEN_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub struct Log(Mutex<State>);

#[derive(Debug)]
struct State {
    /// `None` stands for standard error.
    path: Option<PathBuf>,
    file: Option<File>,
    hangup: SignalFlag,
    unwritten: Vec<u8>,
    lost_lines: u64,
}

impl Log {
    /// Makes it the destination of all that this process logs. The level does not apply to the access log.
    pub fn install(path: Option<&Path>, level: LevelFilter) -> Result<Arc<Self>> {
        let file = path.map(|path| open(path).with_context(|| format!("cannot open {}", path.display())));
        let log = Arc::new(Self(Mutex::new(State {
            path: path.map(Path::to_owned),
            file: file.transpose()?,
            hangup: SignalFlag::new(SIGHUP)?,
            unwritten: Vec::new(),
            lost_lines: 0,
        })));
        let lines = tracing_subscriber::fmt::layer().json().flatten_event(true).with_writer(log.clone());
        let filter = Targets::new().with_default(level).with_target("access", LevelFilter::INFO);
        tracing_subscriber::registry().with(lines).with(filter).init();
        Ok(log)
    }

    /// Succeeds if this line and all before it are written, or are known by the log to be lost.
    pub fn append(&self, line: &[u8]) -> Result<(), String> {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if state.unwritten.len() < MAX_UNWRITTEN_BYTES {
            state.unwritten.extend_from_slice(line);
        } else {
            state.lost_lines += u64::from(!line.is_empty());
        }
        state.write_out().map_err(|error| {
            let name = state.path.as_deref().unwrap_or(Path::new("standard error"));
            format!("cannot write {}: {error}", name.display())
        })
    }
}

impl State {
    fn write_out(&mut self) -> io::Result<()> {
        while !self.unwritten.is_empty() {
            let written = self.write_some()?;
            self.unwritten.drain(..written);
            if self.unwritten.is_empty() && self.lost_lines > 0 {
                let line = serde_json::json!({
                    "timestamp": humantime::format_rfc3339_micros(std::time::SystemTime::now()).to_string(),
                    "level": "ERROR",
                    "message": "lost lines while the log could not be written",
                    "count": std::mem::take(&mut self.lost_lines),
                    "target": "access",
                });
                self.unwritten = format!("{line}\n").into();
            }
        }
        Ok(())
    }

    fn write_some(&mut self) -> io::Result<usize> {
        let Some(path) = &self.path else { return io::stderr().write(&self.unwritten) };
        // A file that was deleted takes every line, and no one can read them.
        let is_deleted = |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() == 0);
        let is_rotated = self.hangup.take();
        let kept = self.file.take().filter(|file| !is_rotated && !is_deleted(file));
        self.file.insert(kept.map_or_else(|| open(path), Ok)?).write(&self.unwritten)
    }
}

/// Each write is one whole line.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        _ = self.append(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).open(path)
}
