//! A process runs only on its own data folder, and leaves any other as it was.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use countersign_testkit::{Cluster, Group, Reply, Reservation, Spec};

fn spec() -> Spec {
    Spec { nodes: 3, racks: 3, ranges: 4, routers: 2, ..Spec::default() }
}

/// A stopped cluster that holds this balance.
fn cluster_with(balance: &str) -> Cluster {
    let mut cluster = Cluster::start(spec());
    assert_eq!(cluster.client().insist(&["SET", "balance", balance]), Reply::ok());
    cluster.stop_dev();
    cluster
}

fn shell(script: &str, paths: &[&Path]) {
    assert!(
        Command::new("sh").args(["-ec", script, "sh"]).args(paths).status().unwrap().success(),
        "{script}"
    );
}

/// A copy of all of a cluster's data folders, which outlives it.
fn data_of(cluster: Cluster) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    shell(r#"cp -a "$1"/data/. "$2""#, &[cluster.dir(), copy.path()]);
    copy
}

/// Makes folders look as 0.2.0 leaves them before its log has had a command.
fn make_young_and_unstamped(data: &Path) {
    shell(
        r#"cd "$1"; rm -f */*/owner-* */files/ledger.file; for format in */*/format-*; do mv $format ${format%-*}-2; done"#,
        &[data],
    );
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| {
        if path.is_dir() { contents(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    paths.flat_map(read).collect()
}

/// Runs `command` with a member's key on a folder. A process that takes the folder is stopped after a while.
fn run_on(cluster: &Cluster, name: &str, command: Option<&str>, folder: &Path) -> (Option<i32>, String) {
    let mut argv = cluster.member(name).argv.clone();
    let at = argv.iter().position(|argument| argument == "--data-dir").unwrap() + 1;
    argv[at] = folder.to_str().unwrap().into();
    if let Some(command) = command {
        argv.truncate(at + 1);
        argv[1] = command.into();
    }
    let output = Group::default().run(Command::new("timeout").args(["--foreground", "20"]).args(argv));
    (output.status.code(), String::from_utf8_lossy(&output.stderr).into())
}

#[track_caller]
fn assert_refused(cluster: &Cluster, name: &str, command: Option<&str>, folder: &Path, reason: &str) {
    let before = contents(folder);
    let (code, complaint) = run_on(cluster, name, command, folder);
    assert!(
        code == Some(1) && complaint.contains(reason),
        "{name} on {folder:?} ended with {code:?}: {complaint}"
    );
    assert!(contents(folder) == before, "{name} changed {folder:?}");
}

#[test]
fn every_role_refuses_another_clusters_folder_and_another_members() {
    let foreign = data_of(cluster_with("999"));
    let mut cluster = cluster_with("100");
    for (name, other) in
        [("n1", "n2"), ("a1", "a2"), ("c1", "c2"), ("router1", "router2"), ("n1", "a1"), ("c1", "n1")]
    {
        for command in [None, Some("adopt")] {
            assert_refused(&cluster, name, command, &foreign.path().join(name), "it belongs to cluster");
            let reason = format!("it belongs to {other}, and this process is {name}");
            assert_refused(&cluster, name, command, &cluster.member(other).data_dir, &reason);
        }
    }

    // Parts may be mounted or restored one by one.
    for part in ["wal", "store", "files"] {
        let mixed = cluster.scratch().join(part);
        let paths = [
            &cluster.member("n1").data_dir,
            &foreign.path().join("n1").join(part),
            &mixed,
            &mixed.join(part),
        ];
        shell(r#"cp -a "$1" "$3"; rm -r "$4"; cp -a "$2" "$4""#, &paths.map(PathBuf::as_path));
        assert_refused(&cluster, "n1", None, &mixed, "it belongs to cluster");
    }

    cluster.start_dev();
    assert_eq!(cluster.client().insist(&["GET", "balance"]), Reply::bulk("100"));
    for name in ["n1", "a1", "c1", "router1"] {
        let (code, complaint) = run_on(&cluster, name, None, &cluster.member(name).data_dir);
        assert!(code == Some(1) && complaint.contains("in use by another process"), "{name}: {complaint}");
    }
}

#[test]
fn an_earlier_releases_folder_is_refused_on_its_own_evidence() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples");
    let unpack = |release: &str, into: &Path| {
        shell(
            r#"mkdir -p "$2"; tar -xzf "$1" -C "$2""#,
            &[&samples.join(format!("{release}-test-keys.tar.gz")), into],
        );
    };
    let spec = Spec { nodes: 4, racks: 4, ranges: 4, ..Spec::default() };
    let mut cluster = Cluster::start_with(spec, Reservation::for_sample, |scratch| unpack("0.2.0", scratch));
    cluster.stop_dev();
    let [own, foreign] = ["0.2.0", "0.1.0"].map(|release| {
        unpack(release, &cluster.scratch().join(release));
        cluster.scratch().join(release).join("cluster/data")
    });
    for command in [None, Some("adopt")] {
        for name in ["n1", "n4", "a1", "c1", "router1"] {
            assert_refused(
                &cluster,
                name,
                command,
                &foreign.join(name),
                "cluster, and this process to cluster",
            );
        }
        assert_refused(&cluster, "n1", command, &own.join("n2"), "it belongs to n2");
        assert_refused(&cluster, "n1", command, &own.join("a1"), "it belongs to an approver");
        assert_refused(&cluster, "a1", command, &own.join("n1"), "it belongs to a storage node");
    }
    assert_refused(&cluster, "n1", None, &own.join("n4"), "it holds none of this node's copies");
}

#[test]
fn a_folder_with_no_evidence_needs_its_fellows_or_an_operators_word() {
    let foreign = cluster_with("999");
    let foreign_key = fs::read_to_string(foreign.disk_key("n1")).unwrap();
    let (foreign, mut cluster) = (data_of(foreign), cluster_with("100"));
    // Folders of 0.2.0 are plain, so n1 must be able to read either.
    let own_key = fs::read_to_string(cluster.disk_key("n1")).unwrap();
    fs::write(cluster.disk_key("n1"), foreign_key + &own_key).unwrap();
    let (data, n1) = (cluster.dir().join("data"), cluster.member("n1").data_dir.clone());
    make_young_and_unstamped(foreign.path());
    make_young_and_unstamped(&data);
    assert_refused(&cluster, "n1", None, &n1, "countersign adopt");

    // `dev` sees that this one has another history than the rest.
    let swap = || {
        shell(r#"mv "$1" "$1.aside"; mv "$2" "$1"; mv "$1.aside" "$2""#, &[&n1, &foreign.path().join("n1")])
    };
    swap();
    let before = contents(&n1);
    let ports = [cluster.routers().addresses[0].port().to_string()];
    let mut dev = Command::new("timeout");
    dev.args([
        "--foreground",
        "60",
        &cluster.member("n1").argv[0],
        "dev",
        "--nodes=3",
        "--racks=3",
        "--ranges=4",
        "--port",
    ]);
    let output = Group::default().run(dev.args(ports).arg("--dir").arg(cluster.dir()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("countersign adopt"), "{output:?}");
    assert!(contents(&n1) == before);
    swap();

    assert_eq!(run_on(&cluster, "n1", Some("adopt"), &n1), (Some(0), String::new()));
    cluster.start_dev();
    assert_eq!(cluster.client().insist(&["GET", "balance"]), Reply::bulk("100"));
    assert!(cluster.alerts().iter().all(|alert| !alert.kind.starts_with("disk-")), "a copy was rebuilt");
}
