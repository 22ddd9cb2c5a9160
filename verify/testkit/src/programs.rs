//! Finds the programs under test.

use std::collections::BTreeSet;
use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

/// The path of one of the workspace's programs: in `COUNTERSIGN_PROGRAMS` if that names a folder, and
/// otherwise freshly built with the caller's own profile. Cargo builds only a package's own programs for
/// its tests, so without this a test might run last week's.
pub fn program(name: &str) -> PathBuf {
    static BUILT: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if let Some(folder) = env::var_os("COUNTERSIGN_PROGRAMS") {
        return std::path::absolute(folder).expect("COUNTERSIGN_PROGRAMS is a path").join(name);
    }
    let folder = profile_folder();
    let mut built = BUILT.lock().expect("an earlier build failed");
    if built.insert(name.to_owned()) {
        build(name, &folder);
    }
    folder.join(name)
}

/// Such as `target/debug`.
fn profile_folder() -> PathBuf {
    let mut folder = env::current_exe().expect("the test has a path");
    folder.pop();
    if folder.ends_with("deps") || folder.ends_with("examples") {
        folder.pop();
    }
    folder
}

fn build(name: &str, folder: &Path) {
    let profile = folder.file_name().filter(|&profile| profile != "debug").unwrap_or("dev".as_ref());
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(env!("CARGO_MANIFEST_DIR"));
    cargo.args(["build", "--workspace", "--bin", name, "--profile"]).arg(profile);
    // Some build scripts watch the variables that Cargo sets for a test, and would run again.
    let set_for_test = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(set_for_test)) {
        cargo.env_remove(name);
    }
    let output = cargo.env_remove("OUT_DIR").output().expect("cargo runs");
    assert!(output.status.success(), "cannot build {name}:\n{}", String::from_utf8_lossy(&output.stderr));
}
