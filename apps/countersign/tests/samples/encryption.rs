//! What `grep` finds in a cluster's folders, and what a process does without its disk key.

use std::fs;
use std::path::PathBuf;

use countersign_testkit::{Group, Load, LoadSpec};

use super::*;

const ACCOUNT: &str = "DE89370400440532013000";

/// The files that hold any of these words.
fn grep(words: &[&str], folders: &[PathBuf]) -> String {
    let mut grep = Command::new("grep");
    grep.arg("-rlaF").args(words.iter().flat_map(|word| ["-e", word])).args(folders);
    String::from_utf8(grep.output().unwrap().stdout).unwrap()
}

fn disk_key(cluster: &Cluster, action: &str, name: &str) -> Result<String, String> {
    let mut command = Command::new(program("countersign"));
    command.arg("disk-key").args(action.split(' ')).arg(cluster.disk_key(name));
    if action != "rotate" {
        command.arg("--data-dir").arg(&cluster.member(name).data_dir);
    }
    let output = command.output().unwrap();
    let [said, complaint] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(said) } else { Err(complaint) }
}

fn wait_until_converted(cluster: &Cluster) {
    for member in cluster.members() {
        disk_key(cluster, "status --wait 2m", &member.name).unwrap();
    }
    eventually("status shows it", || {
        let status: Value = cluster.ask(&["status"])?;
        let is_whole =
            |it: &Value| it["key"].is_string() && it["converting"] == false && it["bytes_left"] == 0;
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.all(|node| is_whole(&node["stats"]["encryption"])).then_some(()).ok_or(status.to_string())
    });
}

#[test]
fn an_earlier_releases_cluster_is_encrypted_while_it_serves() {
    // A value, a key, a split key in every role's map, and a member's name in the command log.
    let words = ["first 1", "{ada}balance", SPLIT_AT, "router1", ACCOUNT];
    for sample in &SAMPLES[..FIRST_ENCRYPTED] {
        let cluster = Cluster::start_with(spec(), Reservation::for_sample, |scratch| {
            unpack(sample, scratch);
            let found = grep(&words, &[scratch.join("cluster/data")]);
            assert!([".log", ".table", ".records", ".file"].iter().all(|it| found.contains(it)), "{found}");
        });
        assert_eq!(cluster.client().insist(&["SET", ACCOUNT, ACCOUNT]), Reply::ok());
        wait_until_converted(&cluster);
        assert_eq!(grep(&words, &[cluster.dir().join("data")]), "", "{sample}");
        assert_holds_the_sample(&cluster);
        cluster.assert_clean();
    }
}

#[test]
fn a_new_cluster_shows_no_account_and_rotates_its_keys_under_load() {
    let mut cluster = Cluster::start(spec());
    let shown =
        |cluster: &Cluster| grep(&[ACCOUNT], &["data", "logs", "run"].map(|it| cluster.dir().join(it)));
    assert_eq!(cluster.client().insist(&["ONCE", ACCOUNT, "SET", ACCOUNT, ACCOUNT]), Reply::ok());
    cluster.enact(&format!("split {ACCOUNT}"));
    cluster.wait_for_status("the account begins a range", |status| status.ranges == 5);
    assert_eq!(shown(&cluster), "");

    let load = Load::start(&cluster, LoadSpec::default());
    for name in cluster.names(|_| true) {
        load.wait_for_writes(200);
        disk_key(&cluster, "rotate", &name).unwrap();
        assert!(disk_key(&cluster, "prune", &name).unwrap_err().contains("restart its process"));
        cluster.wait_until_repaired();
        cluster.terminate(&[&name]);
        cluster.restart(&[&name]);
    }
    wait_until_converted(&cluster);
    for name in cluster.names(|_| true) {
        let (file, read) = (cluster.disk_key(&name), |path: &Path| fs::read_to_string(path).unwrap());
        let before = read(&file);
        disk_key(&cluster, "prune", &name).unwrap();
        assert_eq!(read(&file).lines().count(), 1);
        assert_eq!(read(&file.with_added_extension("pruned")) + &read(&file), before);
    }
    load.finish();

    cluster.stop_dev();
    assert_eq!(shown(&cluster), "");
    cluster.start_dev();
    assert_eq!(cluster.client().insist(&["GET", ACCOUNT]), Reply::bulk(ACCOUNT));
    assert!(cluster.alerts().iter().all(|alert| !alert.kind.starts_with("disk-")), "a copy was rebuilt");
    cluster.assert_clean();
}

#[test]
fn a_wrong_missing_or_malformed_disk_key_stops_each_role_and_changes_nothing() {
    let mut cluster = Cluster::start(three_nodes());
    assert_eq!(cluster.client().insist(&["SET", ACCOUNT, "100"]), Reply::ok());
    cluster.stop_dev();
    let (before, others) =
        (cluster.scratch().join("before"), fs::read_to_string(cluster.disk_key("n2")).unwrap());
    let data = cluster.dir().join("data");
    assert!(Command::new("cp").arg("-a").args([&data, &before]).status().unwrap().success());
    for name in ["n1", "a1", "c1", "router1"] {
        let (path, argv) = (cluster.disk_key(name), cluster.member(name).argv.clone());
        let assert_refused = |argv: &[String], cause: &str| {
            let output =
                Group::default().run(Command::new("timeout").args(["--foreground", "20"]).args(argv));
            let complaint = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.code() == Some(1) && complaint.contains(cause), "{name}: {output:?}");
            assert!(complaint.contains(&format!("{name}.disk-key")), "{complaint}");
        };
        let own = fs::read_to_string(&path).unwrap();
        for (text, cause) in
            [(&others[..], "wrong disk key"), (&own[..50], "line 1 has"), ("", "no disk key")]
        {
            fs::write(&path, text).unwrap();
            assert_refused(&argv, cause);
        }
        fs::write(&path, &own).unwrap();

        let at = argv.iter().position(|it| it == "--disk-key").unwrap();
        let inside = data.join(name).join(path.file_name().unwrap());
        fs::rename(&path, &inside).unwrap();
        assert_refused(&argv, "is missing");
        let mut without = [&argv[..at], &argv[at + 2..]].concat();
        assert_refused(&without, "is missing");
        // An empty folder cannot tell that the member has a disk key. Its key file does.
        let (folder_at, empty) =
            (without.iter().position(|it| it == "--data-dir").unwrap(), cluster.scratch().join("empty"));
        without[folder_at + 1] = empty.display().to_string();
        assert_refused(&without, "is missing");
        assert!(!empty.exists());
        assert_refused(
            &[&argv[..=at], &[inside.display().to_string()], &argv[at + 2..]].concat(),
            "in the data folder",
        );
        fs::rename(&inside, &path).unwrap();
    }
    assert!(Command::new("diff").arg("-r").args([&data, &before]).status().unwrap().success());
    cluster.start_dev();
    assert_eq!(cluster.client().insist(&["GET", ACCOUNT]), Reply::bulk("100"));
}

#[test]
fn a_disk_key_that_was_enrolled_elsewhere_is_found_or_missed_without_the_option() {
    let scratch = tempfile::tempdir().unwrap();
    run(scratch.path(), "enrol coordinator c9 --key host/key --disk-key vault/c9");
    let find = || countersign_credentials::find_disk_keys(&scratch.path().join("host/key"), "c9", None);
    assert_eq!(find().unwrap().keys.len(), 1);
    fs::remove_file(scratch.path().join("vault/c9")).unwrap();
    assert!(find().unwrap_err().reason.contains("missing"));
}

#[test]
fn a_key_that_was_enrolled_or_made_for_a_rotation_asks_for_the_disk_key_wherever_it_goes() {
    let scratch = tempfile::tempdir().unwrap();
    for command in ["enrol coordinator c9 --key host/key", "key new host/next-key", "key new plain/next-key"]
    {
        run(scratch.path(), command);
    }
    fs::remove_file(scratch.path().join("host/c9.disk-key")).unwrap();
    let goes_without =
        |key| countersign_credentials::find_disk_keys(&scratch.path().join(key), "c9", None).is_ok();
    assert_eq!(["host/key", "host/next-key", "plain/next-key"].map(goes_without), [false, false, true]);
}
