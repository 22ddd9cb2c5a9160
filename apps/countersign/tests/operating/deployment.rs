//! What is installed on real hosts.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use clap::Parser;

fn checkout() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

#[test]
fn each_unit_has_its_own_user_restarts_for_ever_and_gives_options_that_exist() {
    for name in ["node@", "approver@", "coordinator@", "router@", "feeder@", "console"] {
        let path = checkout().join(format!("deploy/systemd/countersign-{name}.service"));
        let mut unit = fs::read_to_string(path).unwrap().replace("\\\n", " ").replace("$OPTIONS", "");
        for setting in unit.clone().lines().filter_map(|line| line.strip_prefix("Environment=")) {
            let (name, value) = setting.split_once('=').unwrap();
            unit = unit.replace(&format!("${{{name}}}"), value);
        }
        let value = |key| unit.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix('=')).unwrap();
        assert_eq!(value("User"), if name.ends_with('@') { "countersign-%i" } else { "countersign-console" });
        assert_eq!([value("Restart"), value("StartLimitIntervalSec")], ["always", "0"]);
        // systemd.special(7): only a service that sets the clock may pull this target in.
        assert!(value("After").contains("time-sync.target") && !value("Wants").contains("time-sync.target"));
        assert_eq!(value("ExecStart").split(' ').nth(1), Some(name.trim_end_matches('@')));
        countersign::Cli::try_parse_from(value("ExecStart").split_whitespace())
            .unwrap_or_else(|error| panic!("{error}"));
    }
}

/// By journald.conf(5), a service's lines past 10,000 in 30 s are dropped, and the service is not told.
#[test]
fn the_routers_unit_keeps_every_line_of_the_access_log() {
    let unit = fs::read_to_string(checkout().join("deploy/systemd/countersign-router@.service")).unwrap();
    assert!(unit.lines().any(|line| line == "LogRateLimitIntervalSec=0"));
}

/// A release build takes minutes, so this ends it at the first library, and reads how that was to be compiled.
#[test]
#[ignore = "needs the crate registry; .ci/run runs it"]
fn an_install_from_packages_is_built_like_a_release() {
    let scratch = tempfile::tempdir().unwrap();
    let [wrapper, flags] = ["rustc-wrapper", "flags"].map(|name| scratch.path().join(name));
    let script = format!(
        "#!/bin/sh\ncase \"$*\" in *opt-level=3*) echo \"$*\" >{flags:?}; exit 1;; esac\nexec \"$@\"\n"
    );
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o700)).unwrap();
    let mut install = Command::new(checkout().join("scripts/install-from-packages"));
    install.args(["--jobs=2", "--root"]).arg(scratch.path()).env("CARGO_TARGET_DIR", scratch.path());
    let output = install.env("RUSTC_WRAPPER", &wrapper).output().unwrap();
    let flags =
        fs::read_to_string(flags).unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    for wanted in ["panic=abort", "codegen-units=1", "linker-plugin-lto"] {
        assert!(flags.split_whitespace().any(|flag| flag == wanted), "{wanted} is not in {flags}");
    }
}
