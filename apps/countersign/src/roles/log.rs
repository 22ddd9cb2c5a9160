//! A process's log: JSON lines, on standard error or in a file.
//!
//! A log that cannot be written, as on a full disk, does not stop the process. Its lines wait in memory, in order,
//! and a router refuses meanwhile the commands that must not take effect unlogged. A log that hangs, as a pipe does
//! that no one reads, counts as one that fails. So a thread of its own writes it. Others wait for their lines, so that no
//! crash loses them, but only for a small part of their time, however slow the log is.
//!
//! A node notes hundreds of steps of moves a second, and each wait would cost its loop the core. So it hands a turn's notes
//! over together, and waits only for its warnings.
//!
//! A file is synced only for those commands' lines, and no thread waits for that, or for those lines one by one.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_types::rate::{Bucket, Rate};
use signal_hook::consts::SIGHUP;
use tracing::level_filters::LevelFilter;
use tracing::{Level, Metadata, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

use super::stop::SignalFlag;

/// Further lines are lost, and counted. This holds some 40,000 logins.
const MAX_UNWRITTEN_BYTES: usize = 8 << 20;
/// With this much to write, long commands keep their further lines to themselves, and leave room for others'.
const CROWDED_BYTES: usize = 1 << 20;
/// With this much all commands do. So none of their lines is lost.
const PACKED_BYTES: usize = MAX_UNWRITTEN_BYTES / 2;
/// The name of the events whose author calls [`Log::try_flush`] after the last, and so need not wait for each.
pub const FLUSHED_LATER: &str = "flushed later";
const NODE_TARGET: &str = "countersign_node";
/// A sound log takes a line in this time.
const FREE_WAIT: Duration = Duration::from_micros(250);
/// The microseconds that threads wait beyond that, all together. The burst is too short for a failover.
const WAITING: Rate = Rate { per_s: 100_000, burst: 200_000 };
/// With this much to write, or a write that has taken this long, a router stops reading the clients that wait for it.
const BACKLOG_BYTES: usize = 128 << 10;
const BACKLOG_TIME: Duration = Duration::from_millis(200);
/// A long write to a pipe counts as done this much at a time, so that no command waits for the lines behind its own.
const STEP_BYTES: usize = 64 << 10;
/// A write that has taken this long counts as failed.
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);
const HANGS: &str = "it has stopped taking lines";

static INSTALLED: OnceLock<Arc<Log>> = OnceLock::new();

/// For a process that is about to end.
pub fn wait_for_last_lines() {
    INSTALLED.get().into_iter().for_each(|log| log.wait_until_written());
}

/// For the end of each of a node's turns.
pub fn hand_over_notes() {
    INSTALLED.get().into_iter().for_each(|log| log.hand_over_notes());
}

/// What its author does once a line is in memory.
#[derive(Clone, Copy)]
enum Then {
    Waits,
    WakesWriter,
    HandsOverLater,
}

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
    /// The writer may not know of some of those.
    has_notes: bool,
    /// Those that no note has counted yet, and all.
    lost_lines: u64,
    lost_ever: u64,
    /// How often the writer has been asked to write, and how many of those it has tried.
    asked: u64,
    tried: u64,
    /// Some of the times that it was asked since its present try began, each with how much was unwritten then.
    steps: Vec<(u64, usize)>,
    /// The last of those that left nothing unwritten or unsynced, the last that has to, and the last whose sync failed.
    written: u64,
    to_sync: u64,
    spoiled: u64,
    is_unsynced: bool,
    is_syncing: bool,
    sync_error: Option<String>,
    waits: Bucket,
    /// When its present try began, and why its last failed.
    busy_since: Option<Instant>,
    /// When a try last ended a step.
    stepped_at: Option<Instant>,
    error: Option<String>,
}

impl State {
    fn is_idle(&self) -> bool {
        self.unwritten.is_empty() && self.busy_since.is_none()
    }

    fn owes_sync(&self) -> bool {
        self.is_unsynced && self.to_sync > self.written
    }
}

/// Its `flush` makes all that it has taken outlast a power cut.
trait Destination: Write {
    /// Whether it needs that. What becomes of the lines in a pipe is up to its reader.
    fn is_file(&self) -> bool {
        false
    }
}

/// Standard error, or a file that is open.
struct Stream {
    file: File,
    is_file: bool,
}

/// The file at `path`, which is opened again when it has been rotated.
struct LogFile {
    path: PathBuf,
    file: Option<Stream>,
    hangup: SignalFlag,
    /// Since the last sync: whether it has been opened, and why the file before could not be synced.
    is_new: bool,
    earlier_error: Option<io::Error>,
}

impl Log {
    /// Makes it the destination of all that this process logs. The level does not apply to the access log.
    pub fn install(path: Option<&Path>, level: LevelFilter) -> Result<Arc<Self>> {
        let hangup = SignalFlag::new(SIGHUP)?;
        let log = match path {
            Some(path) => {
                let file = Some(open(path).with_context(|| format!("cannot open {}", path.display()))?);
                let file = LogFile { path: path.to_owned(), file, hangup, is_new: true, earlier_error: None };
                Self::start(path.display().to_string(), file)
            }
            None => Self::start(
                "standard error".into(),
                Stream::new(io::stderr().as_fd().try_clone_to_owned()?.into())?,
            ),
        }?;
        log.clone().subscriber(level).init();
        Ok(INSTALLED.get_or_init(|| log).clone())
    }

    fn subscriber(self: Arc<Self>, level: LevelFilter) -> impl Subscriber {
        let lines = tracing_subscriber::fmt::layer().json().flatten_event(true).with_writer(Authors(self));
        let filter = Targets::new().with_default(level).with_target("access", LevelFilter::INFO);
        tracing_subscriber::registry().with(lines).with(filter)
    }

    fn start(name: String, mut destination: impl Destination + Send + 'static) -> io::Result<Arc<Self>> {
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

    fn wait_until_written(&self) {
        drop(self.ask(self.lock(), FLUSH_PATIENCE));
    }

    /// Has all lines so far written and synced, but for those that it knows to be lost. If it cannot wait for that, it
    /// gives what to ask [`Log::is_durable`] for.
    pub fn try_flush(&self) -> Result<Option<u64>, String> {
        let mut state = self.lock();
        if state.is_unsynced || !state.is_idle() {
            state.to_sync = state.asked + 1;
        }
        let (state, own) = self.ask_briefly(state);
        if state.written >= own { Ok(None) } else { self.failure_in(&state).map_or(Ok(Some(own)), Err) }
    }

    /// A log that fails has none, since commands are then refused at once.
    pub fn has_backlog(&self) -> bool {
        let state = self.lock();
        let is_slow = state.busy_since.is_some_and(|since| since.elapsed() >= BACKLOG_TIME);
        (is_slow || state.unwritten.len() >= BACKLOG_BYTES) && self.failure_in(&state).is_none()
    }

    pub fn is_crowded(&self) -> bool {
        self.lock().unwritten.len() >= CROWDED_BYTES
    }

    pub fn is_packed(&self) -> bool {
        self.lock().unwritten.len() >= PACKED_BYTES
    }

    /// A sync that succeeds does not bring back what an earlier one has lost.
    pub fn is_durable(&self, end: u64) -> bool {
        let state = self.lock();
        state.spoiled < end && end <= state.written
    }

    pub fn durable_end(&self) -> u64 {
        self.lock().written
    }

    /// Has the writer try again, but does not wait for that.
    pub fn known_failure(&self) -> Option<String> {
        self.failure_in(&self.ask(self.lock(), Duration::ZERO).0)
    }

    pub fn lost_ever(&self) -> u64 {
        self.lock().lost_ever
    }

    fn failure_in(&self, state: &State) -> Option<String> {
        let moved_at = state.busy_since.map(|since| state.stepped_at.unwrap_or(since).max(since));
        let hangs = moved_at.is_some_and(|at| at.elapsed() >= FLUSH_PATIENCE);
        let cause = state.error.as_deref().or(state.sync_error.as_deref()).or(hangs.then_some(HANGS))?;
        Some(format!("cannot write {}: {cause}", self.name))
    }

    fn hand_over_notes(&self) {
        let mut state = self.lock();
        if std::mem::take(&mut state.has_notes) {
            drop(self.ask(state, Duration::ZERO));
        }
    }

    fn append(&self, line: &[u8], then: Then) {
        let mut state = self.lock();
        let is_first = state.unwritten.is_empty();
        if state.unwritten.len() < MAX_UNWRITTEN_BYTES {
            state.unwritten.extend_from_slice(line);
        } else {
            state.lost_lines += 1;
            state.lost_ever += 1;
        }
        match then {
            Then::Waits => drop(self.ask_briefly(state)),
            Then::WakesWriter if is_first => drop(self.ask(state, Duration::ZERO)),
            Then::WakesWriter => {}
            Then::HandsOverLater => state.has_notes = true,
        }
    }

    fn ask_briefly<'a>(&self, state: MutexGuard<'a, State>) -> (MutexGuard<'a, State>, u64) {
        let (began, now_ms) = (Instant::now(), countersign_net::now().steady_ms);
        let patience = FREE_WAIT + Duration::from_micros(state.waits.available(now_ms, WAITING));
        let (mut state, own) = self.ask(state, patience);
        let waited = began.elapsed().min(patience).saturating_sub(FREE_WAIT);
        state.waits.charge(now_ms, WAITING, waited.as_micros() as u64);
        (state, own)
    }

    /// Has the writer write all that is there, and returns the number of that try. The wait for it is shorter by the time
    /// that the present write has taken. Only the wait of a process that is ending lasts through a sync.
    fn ask<'a>(&self, mut state: MutexGuard<'a, State>, patience: Duration) -> (MutexGuard<'a, State>, u64) {
        if state.is_idle() && !state.owes_sync() {
            return (state, 0);
        }
        state.asked += 1;
        let step = (state.asked, state.unwritten.len());
        if step.1 >= state.steps.last().map_or(0, |(_, end)| *end) + STEP_BYTES {
            state.steps.push(step);
        }
        self.was_asked.notify_one();
        let (own, spent) = (state.asked, state.busy_since.map(|since| since.elapsed()).unwrap_or_default());
        let is_pending = |it: &mut State| it.tried < own && !(it.is_syncing && patience < FLUSH_PATIENCE);
        let waited = self.was_tried.wait_timeout_while(state, patience.saturating_sub(spent), is_pending);
        (waited.unwrap_or_else(PoisonError::into_inner).0, own)
    }

    /// Waits to be asked, and then tries once to write all that is there.
    fn write_out(&self, destination: &mut impl Destination) {
        let asked = self.was_asked.wait_while(self.lock(), |state| state.tried == state.asked);
        let mut state = asked.unwrap_or_else(PoisonError::into_inner);
        let (asked, mut lines) = (state.asked, std::mem::take(&mut state.unwritten));
        // What failed last time is in there, so the count is added only once, and after the lines that were kept.
        let lost_lines = if state.error.is_none() { std::mem::take(&mut state.lost_lines) } else { 0 };
        let steps = std::mem::take(&mut state.steps);
        state.busy_since = Some(Instant::now());
        drop(state);

        lines.extend(lost_note(lost_lines));
        let (mut done, mut outcome) = (0, Ok(()));
        for (asked, end) in steps.into_iter().chain([(asked, lines.len())]) {
            while done < end && outcome.is_ok() {
                outcome = destination.write(&lines[done..end]).map(|written| done += written);
            }
            if outcome.is_ok() && end < lines.len() && !destination.is_file() {
                let mut state = self.lock();
                state.written = if state.is_unsynced { state.written } else { asked };
                state.stepped_at = Some(Instant::now());
            }
        }

        let (mut state, rest) = (self.lock(), &lines[done..]);
        state.steps.retain(|_| rest.is_empty());
        state.unwritten.splice(..0, rest.iter().copied());
        state.error = outcome.err().map(|error| error.to_string());
        state.is_unsynced |= rest.len() < lines.len() && destination.is_file();
        if state.error.is_none() && state.owes_sync() {
            state = self.sync(state, destination);
        }
        state.busy_since = None;
        if state.error.is_none() && !state.is_unsynced {
            state.written = asked;
        }
        if state.error.is_some() || state.lost_lines == 0 {
            state.tried = asked;
            self.was_tried.notify_all();
        }
    }

    fn sync<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        destination: &mut impl Destination,
    ) -> MutexGuard<'a, State> {
        state.is_syncing = true;
        self.was_tried.notify_all();
        drop(state);
        let error = destination.flush().err().map(|error| error.to_string());
        let mut state = self.lock();
        if error.is_some() {
            (state.spoiled, state.lost_ever) = (state.asked, state.lost_ever + 1);
        }
        (state.is_syncing, state.is_unsynced, state.sync_error) = (false, error.is_some(), error);
        state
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

impl Stream {
    fn new(file: File) -> io::Result<Self> {
        Ok(Self { is_file: file.metadata()?.is_file(), file })
    }
}

impl Write for Stream {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.file.write(lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.is_file { self.file.sync_data() } else { Ok(()) }
    }
}

impl Destination for Stream {
    fn is_file(&self) -> bool {
        self.is_file
    }
}

impl Destination for LogFile {
    fn is_file(&self) -> bool {
        self.file.as_ref().is_some_and(Stream::is_file)
    }
}

impl Write for LogFile {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        // A file that was deleted takes every line, and no one can read them.
        let is_deleted = |it: &Stream| it.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0);
        let is_rotated = self.hangup.take();
        if let Some(mut old) = self.file.take_if(|file| is_rotated || is_deleted(file)) {
            (self.is_new, self.earlier_error) = (true, old.flush().err().or(self.earlier_error.take()));
        }
        let kept = self.file.take();
        self.file.insert(kept.map_or_else(|| open(&self.path), Ok)?).write(lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.earlier_error.take().map_or(Ok(()), Err)?;
        self.file.iter_mut().try_for_each(Stream::flush)?;
        // A folder that this process may not read is not its to sync.
        if self.is_new
            && let Ok(folder) = self.path.canonicalize().and_then(|it| File::open(it.with_file_name("")))
        {
            folder.sync_all()?;
        }
        self.is_new = false;
        Ok(())
    }
}

struct Authors(Arc<Log>);

/// Each write is one whole line.
struct Author<'a> {
    log: &'a Log,
    then: Then,
}

impl<'a> MakeWriter<'a> for Authors {
    type Writer = Author<'a>;

    fn make_writer(&'a self) -> Author<'a> {
        Author { log: &self.0, then: Then::Waits }
    }

    fn make_writer_for(&'a self, event: &Metadata<'_>) -> Author<'a> {
        let then = if event.name() == FLUSHED_LATER {
            Then::WakesWriter
        } else if *event.level() >= Level::INFO && event.target().starts_with(NODE_TARGET) {
            Then::HandsOverLater
        } else {
            Then::Waits
        };
        Author { log: &self.0, then }
    }
}

impl Write for Author<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.log.append(line, self.then);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<Stream> {
    Stream::new(File::options().append(true).create(true).mode(0o600).open(path)?)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::os::fd::OwnedFd;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::mpsc;

    use countersign_gateway::access::{Change, Event, Record, Sink};

    use super::*;

    impl Destination for io::PipeWriter {}

    #[test]
    fn a_pipe_that_is_not_read_holds_no_one_up_and_loses_only_lines_that_it_counts() {
        const COUNT: u64 = 10_000;
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::start("the pipe".into(), writer).unwrap();
        let line = format!("{}\n", "x".repeat(999));
        (0..COUNT).for_each(|_| log.append(line.as_bytes(), Then::Waits));
        log.wait_until_written();
        assert!(log.try_flush().unwrap_err().contains(HANGS));
        assert!(log.known_failure().is_some());

        let mut lines = BufReader::new(reader).lines().map(Result::unwrap).zip(0..);
        let (note, kept) = lines.find(|(line, _)| line.starts_with('{')).unwrap();
        assert_eq!(serde_json::from_str::<serde_json::Value>(&note).unwrap()["count"], COUNT - kept);
        assert_eq!(log.lost_ever(), COUNT - kept);
        countersign_testkit::eventually("the log takes lines again", || log.try_flush());
    }

    #[test]
    fn a_log_that_is_slow_holds_no_one_up_and_says_when_it_has_taken_a_line() {
        /// Takes a line in 100 ms, which alone would be worth the wait.
        struct Slow(Arc<AtomicUsize>);

        impl Destination for Slow {}

        impl Write for Slow {
            fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
                std::thread::sleep(Duration::from_millis(100));
                self.0.fetch_add(lines.len(), Ordering::SeqCst);
                Ok(lines.len())
            }

            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let (taken, began) = (Arc::<AtomicUsize>::default(), Instant::now());
        let log = Log::start("the pipe".into(), Slow(taken.clone())).unwrap();
        (0..200).for_each(|_| log.append(b"\n", Then::Waits));
        assert!(began.elapsed() < Duration::from_secs(10), "it waited for most lines");
        log.try_flush().unwrap().into_iter().for_each(|end| await_durable(&log, end));
        assert_eq!(taken.load(Ordering::SeqCst), 200);
    }

    #[test]
    fn a_line_in_a_pipe_does_not_wait_for_those_behind_it() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (log, lines) = (Log::start("the pipe".into(), writer).unwrap(), vec![b'\n'; 2 << 20]);
        let mut read = |bytes| io::Read::read_exact(&mut reader, &mut vec![0; bytes]).unwrap();
        // The next two are gathered while this one is being written.
        log.append(&lines, Then::WakesWriter);
        read(1);
        log.append(b"\n", Then::WakesWriter);
        let [first, second] = [(); 2].map(|()| {
            log.append(&lines, Then::WakesWriter);
            log.ask(log.lock(), Duration::ZERO).1
        });
        read(2 * lines.len());
        await_durable(&log, first);
        assert!(!log.is_durable(second));
    }

    fn await_durable(log: &Log, end: u64) {
        countersign_testkit::eventually("the lines are durable", || {
            log.is_durable(end).then_some(()).ok_or("not yet".to_owned())
        });
    }

    /// Each of its syncs waits to be told how it ends.
    struct Disk(mpsc::Receiver<io::Result<()>>);

    impl Destination for Disk {
        fn is_file(&self) -> bool {
            true
        }
    }

    impl Write for Disk {
        fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
            Ok(lines.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            self.0.recv().unwrap_or(Ok(()))
        }
    }

    fn log_a_write() -> (Arc<Log>, u64, mpsc::Sender<io::Result<()>>) {
        let (syncs, outcomes) = mpsc::channel();
        let log = Log::start("the file".into(), Disk(outcomes)).unwrap();
        log.append(b"sets\n", Then::WakesWriter);
        let end = log.try_flush().unwrap().expect("a line counts as written only once it is synced");
        (log, end, syncs)
    }

    #[test]
    fn a_line_counts_as_written_only_once_it_is_synced() {
        let (log, end, syncs) = log_a_write();
        assert!(!log.is_durable(end));
        drop(syncs);
        await_durable(&log, end);
    }

    #[test]
    fn a_line_whose_sync_has_failed_never_does() {
        let (log, end, syncs) = log_a_write();
        syncs.send(Err(io::Error::other("no sync"))).unwrap();
        drop(syncs);
        countersign_testkit::eventually("a later sync succeeds", || match log.try_flush() {
            Ok(None) => Ok(()),
            other => Err(format!("{other:?}")),
        });
        assert!(!log.is_durable(end) && log.lost_ever() > 0);
    }

    #[test]
    fn the_lines_of_changes_are_not_handed_over_one_by_one_and_crowd_the_log_before_any_is_lost() {
        let (log, _, _unfinished_sync) = log_a_write();
        let (event, key) = (Event::Write(Change::Delete), Some("k".into()));
        let record =
            Record { event, user: None, client: 1, address: None, command: None, key, write: None, id: None };
        countersign_testkit::eventually("the sync begins", || {
            log.lock().is_syncing.then_some(()).ok_or("not yet".to_owned())
        });
        let asked = log.lock().asked;
        tracing::subscriber::with_default(log.clone().subscriber(LevelFilter::OFF), || {
            while log.has_room() && log.lost() == 0 {
                Sink::write(&*log, record.clone());
            }
            assert!(log.has_spare_room());
            while log.has_spare_room() && log.lost() == 0 {
                Sink::write(&*log, record.clone());
            }
        });
        assert_eq!(log.lock().asked - asked, 1);
        assert_eq!(log.lost(), 0);
    }

    #[test]
    fn a_nodes_notes_of_one_turn_are_handed_over_together_and_its_warnings_at_once() {
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::start("the pipe".into(), writer).unwrap();
        tracing::subscriber::with_default(log.clone().subscriber(LevelFilter::INFO), || {
            (0..100).for_each(|_| tracing::info!(target: "countersign_node::replica", "a step"));
            assert_eq!(log.lock().asked, 0);
            (0..2).for_each(|_| log.hand_over_notes());
            assert_eq!(log.lock().asked, 1);
            assert_eq!(BufReader::new(&reader).lines().take(100).count(), 100);
            tracing::warn!(target: "countersign_node::replica", "trouble");
            assert_eq!(log.lock().asked, 2);
        });
    }

    /// The kernel refuses to sync a pipe, which shows that it was asked to.
    #[test]
    fn a_flush_asks_the_kernel_to_sync() {
        let (_, writer) = io::pipe().unwrap();
        let file = Some(Stream { file: OwnedFd::from(writer).into(), is_file: true });
        let hangup = SignalFlag::new(SIGHUP).unwrap();
        let mut file = LogFile { path: PathBuf::new(), file, hangup, is_new: false, earlier_error: None };
        assert_eq!(file.flush().unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }

    #[test]
    fn a_file_is_synced_and_a_device_is_not() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert_eq!(
            [file.path(), Path::new("/dev/null")].map(|it| open(it).unwrap().is_file()),
            [true, false]
        );
    }
}
