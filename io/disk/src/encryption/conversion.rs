//! The thread that sees a folder through to the end of its encryption, or of a rotation of its key.
//!
//! Everything that is written is under the newest key, so converting a file is rewriting it. Each folder does that in
//! the way that it always replaces files, which is safe against crashes and full disks. This thread waits for that,
//! then converts what the folder has set aside, and last removes the older keys' marks. It keeps no record of its
//! progress: each start looks at the files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::marks;
use crate::aside;
use crate::folder::Folder;
use crate::limits::*;
use crate::threads;
use crate::worker::{Stop, Worker};

/// `advance` returns whether every file in the folder is now under the newest key. There is no thread without a key.
pub fn spawn(
    folder: Arc<Folder>,
    mut advance: impl FnMut(&Stop) -> io::Result<bool> + Send + 'static,
) -> io::Result<Option<Worker>> {
    let newest = folder.disk.keys.newest_id();
    let spawn = |_| {
        Worker::spawn("convert", move |stop| {
            let mut failures = 0;
            while !stop.is_raised() {
                let pause = match advance(stop).and_then(|is_done| Ok(is_done && finish(&folder, stop)?)) {
                    Ok(true) => return,
                    Ok(false) => WATCH_EVERY,
                    // The process can go on without this. A disk that fails will fail its other work too.
                    Err(error) => {
                        tracing::warn!(error = %folder.error(&error), "cannot encrypt the folder's older files yet");
                        failures += 1;
                        Duration::from_millis(CONVERSION_BACKOFF.wait_ms(failures))
                    }
                };
                threads::park_timeout(pause);
            }
        })
    };
    newest.map(spawn).transpose()
}

fn finish(folder: &Folder, stop: &Stop) -> io::Result<bool> {
    if !aside::convert(folder, stop)? {
        return Ok(false);
    }
    if folder.is_converting() {
        marks::remove_older(folder)?;
        folder.disk.note_converting(folder.name, false);
    }
    Ok(true)
}
