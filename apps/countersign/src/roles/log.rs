//! A process's log: JSON lines, on standard error or in a file.
//!
//! A log that cannot be written, as on a full disk, does not stop the process. Its lines wait in memory, in order,
//! and a router refuses meanwhile the commands that must not take effect unlogged. A log that hangs, as a pipe does
//! that no one reads, counts as one that fails. So a thread of its own writes it, and others wait for that only so long.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use signal_hook::consts::SIGHUP;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::stop::SignalFlag;

/// Further lines are lost, and counted. This holds some 40,000 logins.
const MAX_UNWRITTEN_BYTES: usize = 8 << 20;
/// A line is waited for, so that no crash loses it, unless a write has taken this long. That is too short for a failover.
const LINE_PATIENCE: Duration = Duration::from_millis(200);
/// A write that has taken this long counts as failed, which leaves a command the time to be answered.
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);
const HANGS: &str = "it has stopped taking lines";

#[derive(Debug)]
pub struct Log {
    name: String,
    state: Mutex<State>,
    was_asked: Condvar,
    was_tried: Condvar,
}

#[derive(Debug, Default)]
struct State {
    unwritten: Vec<u8>,
    /// Those that no note has counted yet, and all.
    lost_lines: u64,
    lost_ever: u64,
    /// How often the writer has been asked to write, and how many of those it has tried.
    asked: u64,
    tried: u64,
    /// When its present try began, and why its last failed.
    busy_since: Option<Instant>,
    error: Option<String>,
}

/// The file at `path`, which is opened again when it has been rotated.
struct LogFile {
    path: PathBuf,
    file: Option<File>,
    hangup: SignalFlag,
}

impl Log {
    /// Makes it the destination of all that this process logs. The level does not apply to the access log.
    pub fn install(path: Option<&Path>, level: LevelFilter) -> Result<Arc<Self>> {
        let hangup = SignalFlag::new(SIGHUP)?;
        let log = match path {
            Some(path) => {
                let file = Some(open(path).with_context(|| format!("cannot open {}", path.display()))?);
                Self::start(path.display().to_string(), LogFile { path: path.to_owned(), file, hangup })
            }
            None => Self::start("standard error".into(), io::stderr()),
        }?;
        let lines = tracing_subscriber::fmt::layer().json().flatten_event(true).with_writer(log.clone());
        let filter = Targets::new().with_default(level).with_target("access", LevelFilter::INFO);
        tracing_subscriber::registry().with(lines).with(filter).init();
        Ok(log)
    }

    fn start(name: String, mut destination: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let (state, was_asked, was_tried) = Default::default();
        let log = Arc::new(Self { name, state, was_asked, was_tried });
        let writer = log.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            loop {
                writer.write_out(&mut destination);
            }
        })?;
        Ok(log)
    }

    /// Succeeds if all lines so far are written, or are known by the log to be lost.
    pub fn wait_until_written(&self) -> Result<(), String> {
        self.append(&[], FLUSH_PATIENCE).map_err(|cause| self.blame(&cause))
    }

    /// Has the writer try again, but does not wait for that.
    pub fn known_failure(&self) -> Option<String> {
        _ = self.append(&[], Duration::ZERO);
        let state = self.lock();
        let hangs = state.busy_since.is_some_and(|since| since.elapsed() >= FLUSH_PATIENCE);
        state.error.as_deref().or(hangs.then_some(HANGS)).map(|cause| self.blame(cause))
    }

    pub fn lost_ever(&self) -> u64 {
        self.lock().lost_ever
    }

    fn blame(&self, cause: &str) -> String {
        format!("cannot write {}: {cause}", self.name)
    }

    fn append(&self, line: &[u8], patience: Duration) -> Result<(), String> {
        let mut state = self.lock();
        if state.unwritten.len() < MAX_UNWRITTEN_BYTES {
            state.unwritten.extend_from_slice(line);
        } else {
            state.lost_lines += u64::from(!line.is_empty());
            state.lost_ever += u64::from(!line.is_empty());
        }
        if state.unwritten.is_empty() && state.busy_since.is_none() {
            return Ok(());
        }
        state.asked += 1;
        self.was_asked.notify_one();
        let (own, spent) = (state.asked, state.busy_since.map(|since| since.elapsed()).unwrap_or_default());
        let waited =
            self.was_tried.wait_timeout_while(state, patience.saturating_sub(spent), |it| it.tried < own);
        let state = waited.unwrap_or_else(PoisonError::into_inner).0;
        if state.tried < own { Err(HANGS.into()) } else { state.error.clone().map_or(Ok(()), Err) }
    }

    /// Waits to be asked, and then tries once to write all that is there.
    fn write_out(&self, destination: &mut impl Write) {
        let asked = self.was_asked.wait_while(self.lock(), |state| state.tried == state.asked);
        let mut state = asked.unwrap_or_else(PoisonError::into_inner);
        let (asked, mut lines) = (state.asked, std::mem::take(&mut state.unwritten));
        // What failed last time is in there, so the count is added only once, and after the lines that were kept.
        let lost_lines = if state.error.is_none() { std::mem::take(&mut state.lost_lines) } else { 0 };
        state.busy_since = Some(Instant::now());
        drop(state);

        lines.extend(lost_note(lost_lines));
        let mut rest = &lines[..];
        let mut outcome = Ok(());
        while !rest.is_empty() && outcome.is_ok() {
            outcome = destination.write(rest).map(|written| rest = &rest[written..]);
        }

        let mut state = self.lock();
        state.unwritten.splice(..0, rest.iter().copied());
        (state.busy_since, state.error) = (None, outcome.err().map(|error| error.to_string()));
        if state.error.is_some() || state.lost_lines == 0 {
            state.tried = asked;
            self.was_tried.notify_all();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn lost_note(count: u64) -> Vec<u8> {
    if count == 0 {
        return Vec::new();
    }
    let line = serde_json::json!({
        "timestamp": humantime::format_rfc3339_micros(std::time::SystemTime::now()).to_string(),
        "level": "ERROR",
        "message": "lost lines while the log could not be written",
        "count": count,
        "target": "access",
    });
    format!("{line}\n").into()
}

impl Write for LogFile {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        // A file that was deleted takes every line, and no one can read them.
        let is_deleted = |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() == 0);
        let is_rotated = self.hangup.take();
        let kept = self.file.take().filter(|file| !is_rotated && !is_deleted(file));
        self.file.insert(kept.map_or_else(|| open(&self.path), Ok)?).write(lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Each write is one whole line.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        _ = self.append(line, LINE_PATIENCE);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).open(path)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_pipe_that_is_not_read_holds_no_one_up_and_loses_only_lines_that_it_counts() {
        const COUNT: u64 = 10_000;
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::start("the pipe".into(), writer).unwrap();
        let line = format!("{}\n", "x".repeat(999));
        (0..COUNT).for_each(|_| (&*log).write_all(line.as_bytes()).unwrap());
        assert!(log.wait_until_written().unwrap_err().contains(HANGS));
        assert!(log.known_failure().is_some());

        let mut lines = BufReader::new(reader).lines().map(Result::unwrap).zip(0..);
        let (note, kept) = lines.find(|(line, _)| line.starts_with('{')).unwrap();
        assert_eq!(serde_json::from_str::<serde_json::Value>(&note).unwrap()["count"], COUNT - kept);
        assert_eq!(log.lost_ever(), COUNT - kept);
        countersign_testkit::eventually("the log takes lines again", || log.wait_until_written());
    }

    /// A power cut can therefore lose the lines of writes that took effect.
    #[test]
    #[should_panic(expected = "a line counts as written only once it is synced")]
    fn known_issue_the_access_log_is_not_synced() {
        let cannot_be_synced = open(Path::new("/dev/null")).unwrap();
        assert!(cannot_be_synced.sync_data().is_err());
        let log = Log::start("nowhere".into(), cannot_be_synced).unwrap();
        (&*log).write_all(b"sets\n").unwrap();
        assert!(log.wait_until_written().is_err(), "a line counts as written only once it is synced");
    }
}
