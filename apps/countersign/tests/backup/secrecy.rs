//! No backup or archive is plain text unless operators have said so, or it was before.

use std::fs;
use std::path::Path;

use countersign_testkit::Reply;

use crate::consumer::Consumer;
use crate::options::{assert_fails, create, files, restore};
use crate::restores::{call, wait_for_health};
use crate::{cluster, second_cluster, text};

const SECRET: &str = "Q7xK2mZp9LwB4nRt";

fn shows_secret(place: &Path) -> bool {
    let shows = |bytes: Vec<u8>| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
    files(place).iter().filter_map(|it| fs::read(it).ok()).any(shows)
}

#[test]
fn a_dev_clusters_backup_and_archive_are_encrypted_and_the_backup_outlasts_its_folder() {
    let (source, target) = (cluster(1, &["--feeders=1"]), second_cluster(1));
    let backup = target.scratch().join("backup");
    call(&mut source.client(), &format!("SET k {SECRET}"));
    Consumer::new(&source).catch_up();
    let digest = create(&source, &backup, &[]).unwrap()["digest"].take();
    assert_eq!([&backup, &source.dir().join("feed")].map(|it| shows_secret(it)), [false, false]);
    let folder = source.dir().to_owned();
    drop(source);
    assert!(!folder.exists());
    target
        .ask::<serde_json::Value>(&["restore", "--from", text(&backup), "--digest", digest.as_str().unwrap()])
        .unwrap();
    assert_eq!(call(&mut target.client(), "GET k"), Reply::bulk(SECRET));
}

#[test]
fn with_no_choice_nothing_new_is_stored_and_what_is_plain_goes_on_with_a_warning() {
    let mut source = cluster(1, &["--feeders=1", "--plain"]);
    fs::remove_file(source.dir().join("encrypt-to")).unwrap();
    source.terminate(&["feeder1"]);
    source.restart(&["feeder1"]);
    wait_for_health(&source, "plain-archive", true);
    call(&mut source.client(), &format!("SET k {SECRET}"));
    Consumer::new(&source).catch_up();
    assert!(shows_secret(&source.dir().join("feed")));

    let [full, next, archive] = ["full", "next", "archive"].map(|it| source.scratch().join(it));
    assert_fails(create(&source, &full, &[]), "--encrypt-to");
    create(&source, &full, &["--plain"]).unwrap();
    assert!(shows_secret(&full));
    create(&source, &next, &["--base", text(&full)]).unwrap();
    restore(&source, &next, &["--under=old/"]).unwrap();

    source.terminate(&["feeder1"]);
    let mut argv = source.member("feeder1").argv.clone();
    *argv.iter_mut().skip_while(|word| *word != "--to").nth(1).unwrap() = text(&archive).into();
    let ended = std::process::Command::new(&argv[0]).args(&argv[1..]).output().unwrap();
    let log =
        fs::read_to_string(&source.member("feeder1").log).unwrap() + &String::from_utf8_lossy(&ended.stderr);
    assert!(!ended.status.success() && log.contains("would be plain text"), "{log}");
}
