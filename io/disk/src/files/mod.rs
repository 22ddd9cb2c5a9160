//! Small files and lists in a folder.

mod convert;
mod list;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use countersign_types::Bytes;
use countersign_types::disk::{DiskError, Files};
use rustix::io::Errno;

use crate::encryption::conversion;
use crate::folder::Folder;
use crate::limits::*;
use crate::reserve::{Reserve, is_full};
use crate::threads::{self, lock};
use crate::worker::{Stop, Worker};
use crate::{Disk, format};
use list::{INDEX, List, RECORDS};

pub const FOLDER: &str = "files";

const FILE: &str = "file";
/// The draft of a file that is replaced in the background.
const LATER: &str = "later";
const REPLACE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Each kind of file has its own suffix, so no name that a caller picks can collide with another kind.
fn file_name(name: &str, suffix: &str) -> io::Result<String> {
    if name.starts_with(format::PREFIX) || name.contains('/') {
        return Err(io::Error::other(format!("{name:?} cannot name a file")));
    }
    Ok(format!("{name}.{suffix}"))
}

/// Reads a file of a folder that is not open.
pub fn peek(folder: &Folder, name: &str) -> io::Result<Option<Vec<u8>>> {
    folder.read_checked(&file_name(name, FILE)?)
}

pub fn peek_first(folder: &Folder, list: &str) -> io::Result<Option<Vec<u8>>> {
    let exists = |suffix| folder.has(&file_name(list, suffix)?);
    if exists(RECORDS)? && exists(INDEX)? { List::open(folder, list)?.record(0) } else { Ok(None) }
}

#[derive(Default)]
struct Lists {
    /// The last used first.
    open: Vec<(String, List)>,
    /// The list that is being converted, unless the owner has done more than add to it since that began.
    only_grown: Option<String>,
}

impl Lists {
    fn close(&mut self, list: &str) {
        self.open.retain(|(name, _)| name != list);
    }

    fn note_changed(&mut self, list: &str) {
        self.only_grown.take_if(|name| name == list);
    }

    fn get(&mut self, folder: &Folder, name: &str) -> io::Result<&mut List> {
        let list = match self.open.iter().position(|(open, _)| open == name) {
            Some(at) => self.open.remove(at),
            None => (name.into(), List::open(folder, name)?),
        };
        self.open.truncate(MAX_OPEN_LISTS - 1);
        self.open.insert(0, list);
        Ok(&mut self.open[0].1)
    }
}

struct Shared {
    folder: Arc<Folder>,
    reserve: Reserve,
    /// The owner holds this for each call that writes a file or uses a list. Only a conversion ever competes for it.
    lists: Mutex<Lists>,
    /// The newest contents given to `replace_later`, until they are in place.
    later: Mutex<BTreeMap<String, Bytes>>,
    /// Held over the rename that puts one in place. That may hang, so only calls that wait for the disk anyway take it.
    renaming: Mutex<()>,
    /// Whether one of them has been put in place, and its name has yet to be synced.
    has_unsynced_name: AtomicBool,
    on_failure: OnceLock<fn(DiskError)>,
}

/// Space and descriptors may be there at the next attempt, and the lack of them says nothing about the disk.
fn is_shortage(error: &io::Error) -> bool {
    is_full(error) || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

impl Shared {
    fn write_in_background(&self, stop: &Stop) {
        loop {
            let stopping = stop.is_raised();
            let pending = lock(&self.later).clone();
            for (name, contents) in pending {
                let Err(error) = self.write_later(&name, &contents) else { continue };
                tracing::warn!(name, error = %self.folder.error(&error), "could not save a file");
                if let Some(on_failure) = self.on_failure.get().filter(|_| !is_shortage(&error)) {
                    on_failure(self.folder.error(&error));
                }
            }
            if self.has_unsynced_name.load(SeqCst) && self.folder.sync_names().is_ok() {
                self.has_unsynced_name.store(false, SeqCst);
            }
            if stopping {
                return;
            }
            threads::park();
        }
    }

    fn write_later(&self, name: &str, contents: &Bytes) -> io::Result<()> {
        let draft = file_name(name, LATER)?;
        self.folder.write_checked(&draft, contents)?;
        let renaming = lock(&self.renaming);
        // If the entry is gone, `replace` has written something newer meanwhile.
        if !lock(&self.later).contains_key(name) {
            return self.folder.remove(&draft);
        }
        self.folder.rename(&draft, &file_name(name, FILE)?)?;
        self.has_unsynced_name.store(true, SeqCst);
        let mut later = lock(&self.later);
        if later.get(name) == Some(contents) {
            later.remove(name);
        }
        drop((later, renaming));
        self.folder.sync_names().map(|()| self.has_unsynced_name.store(false, SeqCst))
    }
}

/// [`Files`] in `DIR/files`. On a full disk, calls that wait to be durable also wait for space. Dropping
/// this finishes the replacements that were left to the background.
pub struct DirFiles {
    _converter: Option<Worker>,
    writer: Worker,
    /// When it was last woken in case a write had failed.
    woken_at: Option<Instant>,
    shared: Arc<Shared>,
    is_stopping: Box<dyn Fn() -> bool + Send>,
}

impl DirFiles {
    pub fn open(disk: impl Into<Disk>) -> Result<Self, DiskError> {
        let disk = &disk.into();
        let folder = Arc::new(Folder::open(disk, FOLDER, |_| Ok(()))?);
        let shared = Arc::new(Shared {
            folder: folder.clone(),
            reserve: Reserve::new(disk),
            lists: Mutex::default(),
            later: Mutex::default(),
            renaming: Mutex::default(),
            has_unsynced_name: AtomicBool::new(false),
            on_failure: OnceLock::new(),
        });
        let start = || {
            convert::recover(&folder)?;
            let (writing, converting) = (shared.clone(), shared.clone());
            let writer = Worker::spawn("files", move |stop| writing.write_in_background(stop))?;
            let _converter = conversion::spawn(folder.clone(), move |stop| converting.convert(stop))?;
            Ok(Self { _converter, writer, woken_at: None, shared, is_stopping: Box::new(|| false) })
        };
        start().map_err(|error| folder.error(&error))
    }

    /// Makes a call that is waiting for space fail once this is true. The caller's event loop is held up by the
    /// wait, and could not otherwise learn that it is to end.
    pub fn give_up_when(self, is_stopping: impl Fn() -> bool + Send + 'static) -> Self {
        Self { is_stopping: Box::new(is_stopping), ..self }
    }

    /// Has the background thread call this when the disk fails it. No caller waits for those writes, so the owner
    /// would otherwise learn of it only from a later call that waits, and may never make one.
    pub fn on_failure(self, on_failure: fn(DiskError)) -> Self {
        self.shared.on_failure.get_or_init(|| on_failure);
        self
    }

    fn with_file<T>(&self, name: &str, act: impl Fn(&Folder, &str) -> io::Result<T>) -> Result<T, DiskError> {
        let folder = &self.shared.folder;
        self.shared
            .reserve
            .persist_until(&self.is_stopping, || act(folder, &file_name(name, FILE)?))
            .map_err(|error| folder.error(&error))
    }

    fn with_list<T>(
        &self,
        name: &str,
        usage: Use,
        act: impl Fn(&Folder, &mut List) -> io::Result<T>,
    ) -> Result<T, DiskError> {
        let (Shared { folder, reserve, .. }, mut lists) = (&*self.shared, lock(&self.shared.lists));
        if usage == Use::Changes {
            lists.note_changed(name);
        }
        let acted = lists
            .get(folder, name)
            .and_then(|list| reserve.persist_until(&self.is_stopping, || act(folder, list)));
        acted.map_err(|error| folder.error(&error))
    }
}

#[derive(PartialEq)]
enum Use {
    ReadsOrAdds,
    Changes,
}

impl Files for DirFiles {
    fn mark_newest_format(&mut self) -> Result<(), DiskError> {
        let folder = &self.shared.folder;
        format::mark_newest(&folder.disk).map_err(|error| folder.error(&error))
    }

    fn read(&mut self, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
        if let Some(contents) = lock(&self.shared.later).get(name) {
            return Ok(Some(contents.to_vec()));
        }
        self.with_file(name, Folder::read_checked)
    }

    fn replace(&mut self, name: &str, contents: &[u8]) -> Result<(), DiskError> {
        let _lists = lock(&self.shared.lists);
        let renaming = lock(&self.shared.renaming);
        lock(&self.shared.later).remove(name);
        drop(renaming);
        self.with_file(name, |folder, file| folder.replace_checked(file, contents))
    }

    fn replace_later(&mut self, name: &str, contents: Vec<u8>) {
        lock(&self.shared.later).insert(name.into(), contents.into());
        self.writer.thread().unpark();
    }

    fn is_replacing(&mut self, name: &str) -> bool {
        let is_replacing =
            lock(&self.shared.later).contains_key(name) || self.shared.has_unsynced_name.load(SeqCst);
        if is_replacing && self.woken_at.is_none_or(|at| at.elapsed() >= REPLACE_AGAIN_AFTER) {
            self.woken_at = Some(Instant::now());
            self.writer.thread().unpark();
        }
        is_replacing
    }

    fn push_all(&mut self, list: &str, records: &[Vec<u8>]) -> Result<(), DiskError> {
        self.with_list(list, Use::ReadsOrAdds, |folder, list| list.write(folder, list.count(), records))
    }

    fn remove(&mut self, list: &str) -> Result<(), DiskError> {
        let mut lists = lock(&self.shared.lists);
        lists.close(list);
        lists.note_changed(list);
        let folder = &self.shared.folder;
        // The index goes first, since records without one are an empty list.
        let remove = |suffix| {
            let name = file_name(list, suffix)?;
            if folder.has(&name)? { folder.remove(&name).and_then(|()| folder.sync_names()) } else { Ok(()) }
        };
        [INDEX, RECORDS].into_iter().try_for_each(remove).map_err(|error| folder.error(&error))
    }

    fn rewrite(&mut self, list: &str, index: u64, record: &[u8]) -> Result<(), DiskError> {
        self.with_list(list, Use::Changes, |folder, list| {
            if index < list.count() { list.write(folder, index, &[record]) } else { Ok(()) }
        })
    }

    fn count(&mut self, list: &str) -> Result<u64, DiskError> {
        self.with_list(list, Use::ReadsOrAdds, |_, list| Ok(list.count()))
    }

    fn record(&mut self, list: &str, index: u64) -> Result<Option<Vec<u8>>, DiskError> {
        self.with_list(list, Use::ReadsOrAdds, |_, list| list.record(index))
    }

    fn truncate(&mut self, list: &str, count: u64) -> Result<(), DiskError> {
        self.with_list(list, Use::Changes, |folder, list| list.truncate(folder, count))
    }
}
