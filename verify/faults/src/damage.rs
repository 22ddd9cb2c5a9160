//! What can happen to a data folder.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::{Rng, RngExt};

const FLIPS_PER_FILE: usize = 3;

pub fn empty(folder: &Path) {
    for entry in fs::read_dir(folder).expect("the folder exists") {
        let path = entry.expect("the folder can be listed").path();
        let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        removed.expect("an entry can be removed");
    }
}

/// Takes from a stopped approver's folder the deposits, and all that shows how far nodes' disks have got.
pub fn lose_depot(folder: &Path) {
    fs::remove_dir_all(folder.join("wal")).expect("an approver has a log");
    _ = fs::remove_file(folder.join("files/marks.file"));
}

/// Makes `to` hold exactly what `from` holds.
pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).expect("the folder can be made");
    empty(to);
    assert!(Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status().expect("cp runs").success());
}

/// Flips a few bits of every file in a folder, in bytes that are not zero, since most of a preallocated
/// file is unused. Returns how many it flipped. The files' owner may be running.
pub fn flip_bits(folder: &Path, random: &mut impl Rng) -> usize {
    let mut flipped = 0;
    for path in files_under(folder) {
        let (Ok(bytes), Ok(file)) = (fs::read(&path), File::options().write(true).open(&path)) else {
            continue;
        };
        let used: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
        for _ in 0..FLIPS_PER_FILE.min(used.len()) {
            let at = used[random.random_range(..used.len())];
            file.write_all_at(&[bytes[at] ^ (1 << random.random_range(0..8))], at as u64)
                .expect("a byte can be written");
            flipped += 1;
        }
    }
    flipped
}

/// Those that are not empty.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(folder).expect("the folder exists").flatten().map(|entry| entry.path()).collect();
    paths.retain(|path| path.is_dir() || path.metadata().is_ok_and(|file| file.len() > 0));
    paths.sort();
    paths.into_iter().flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
