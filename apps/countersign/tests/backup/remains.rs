//! Restores that another process ends, and those of which a rebuild has left only some keys closed.

use std::path::PathBuf;

use countersign_client::{Client, Options};
use countersign_testkit::{Cluster, Reply, eventually};
use countersign_types::Span;
use countersign_types::command::{self, Command};
use countersign_types::restore::{Closed, Restore, RestoreId, RestoreStep, Stage};
use serde_json::{Value, json};

use crate::options::{assert_fails, contents, create, restore};
use crate::restores::{bank, call};
use crate::{balance, cluster, log_in, pay, second_cluster};

const ACCOUNTS: [&str; 3] = ["{ann}", "{bob}", "{eve}"];
const WRITTEN: Option<Stage> = Some(Stage::Written);

/// Takes a restore's steps by hand, to leave a range as a rebuild from an earlier copy would.
pub struct Stages(Client);

impl Stages {
    pub fn of(cluster: &Cluster) -> Self {
        let (charter, key) = cluster.credentials("router1");
        Self(Client::connect(Options::new(charter, &key, cluster.scratch().join("map"))).unwrap())
    }

    pub fn advance(
        &self,
        restore: &Restore,
        span: &Span,
        from: &[Option<Stage>],
        to: Option<Stage>,
    ) -> Vec<Closed> {
        let step = RestoreStep::Advance {
            restore: restore.clone().into(),
            span: span.clone(),
            from: from.into(),
            to,
        };
        let step =
            || self.0.execute(Command::Restore(step.clone().into())).wait().map_err(|it| it.to_string());
        let command::Reply::Restore(standing) = eventually("the range answers", step) else { panic!() };
        standing.closed
    }

    pub fn unfinished(&self) -> Restore {
        self.advance(&Restore::default(), &Span::default(), &[], None).remove(0).restore
    }
}

/// A cluster into which the first two accounts have been written, and which has opened those again but not the third.
fn with_remains() -> (Cluster, PathBuf, Reply) {
    let (source, target) = (bank(), second_cluster(1));
    let place = target.scratch().join("backup");
    ACCOUNTS.iter().for_each(|account| pay(&mut source.client(), account, 0..3));
    create(&source, &place, &[]).unwrap();
    assert_eq!(restore(&target, &place, &["--share=1/2"]).unwrap()["ranges_left"], 1);
    let stages = Stages::of(&target);
    stages.advance(&stages.unfinished(), &Span::default(), &[WRITTEN], None);
    (target, place, contents(&source))
}

#[test]
fn resuming_writes_the_keys_that_are_still_closed_and_does_not_answer_for_the_others() {
    let (target, place, expected) = with_remains();
    assert_fails(
        restore(&target, &place, &["--resume"]),
        "only the keys from \"{eve}\" on were still closed",
    );
    pay(&mut target.client(), "{eve}", 0..3);
    assert_eq!(contents(&target), expected);
}

#[test]
fn giving_up_names_only_the_keys_that_it_has_erased() {
    let (target, ..) = with_remains();
    let given_up = target.ask::<Value>(&["restore", "--give-up"]).unwrap()["restores"][0].take();
    assert_eq!(given_up["outcome"], "remains");
    assert_eq!(given_up["erased"], json!([{ "start": "{eve}", "end": null }]));
    assert_eq!(ACCOUNTS.map(|account| balance(&mut target.client(), account)), [3, 3, 0]);
}

#[test]
fn keys_that_a_restore_closes_after_its_end_are_not_called_an_unchanged_restore() {
    let (target, place, expected) = with_remains();
    let stages = Stages::of(&target);
    let ended = stages.unfinished();
    restore(&target, &place, &["--resume"]).unwrap_err();
    stages.advance(&ended, &Span::prefixed(b"{bob}"), &[None], Some(Stage::Checking));
    let given_up = target.ask::<Value>(&["restore", "--give-up"]).unwrap()["restores"][0].take();
    assert_eq!((&given_up["outcome"], &given_up["erased"]), (&"remains".into(), &json!([])));
    assert_eq!(contents(&target), expected);
}

#[test]
fn a_restore_that_is_given_up_while_it_closes_its_keys_opens_them_again() {
    let (source, target) = (cluster(1, &[]), second_cluster(200));
    let place = source.scratch().join("backup");
    call(&mut source.client(), "SET zebra 1");
    create(&source, &place, &[]).unwrap();
    let (stages, head) = (Stages::of(&target), Span { start: "".into(), end: Some("\0".into()) });
    // This opens only the head, as `--give-up` leaves things if the restore closes the other keys after it.
    eventually("the restore is overtaken", || {
        let outcome = std::thread::scope(|scope| {
            let running = scope.spawn(|| restore(&target, &place, &[]));
            while !running.is_finished() {
                for closed in stages.advance(&Restore::default(), &Span::prefixed(b"!"), &[], None) {
                    stages.advance(&closed.restore, &head, &[Some(Stage::Checking)], None);
                }
            }
            running.join().unwrap()
        });
        outcome
            .err()
            .filter(|error| error.contains("another process"))
            .ok_or_else(|| format!("it finished first: {:?}", call(&mut target.client(), "DEL zebra")))?;
        assert_fails(target.ask(&["restore", "--give-up"]), "no restore");
        Ok(())
    });
}

#[test]
fn giving_up_erases_no_keys_that_were_never_found_empty() {
    let (target, ..) = with_remains();
    let stages = Stages::of(&target);
    let restore = stages.unfinished();
    // The head is closed and changed, and a process that had stalled closes an account that clients are using.
    stages.advance(&restore, &Span { start: "".into(), end: Some("\0".into()) }, &[None], WRITTEN);
    stages.advance(&restore, &Span::prefixed(b"{bob}"), &[None], Some(Stage::Checking));
    target.ask::<Value>(&["restore", "--give-up"]).unwrap();
    assert_eq!(balance(&mut target.client(), "{bob}"), 3);
}

#[test]
fn resuming_erases_the_later_ids_of_a_range_that_was_set_back_behind_the_head() {
    let cluster = bank();
    let (place, mut client) =
        (cluster.scratch().join("backup"), log_in(&cluster, "admin", &["--delete-spans"]));
    ACCOUNTS.iter().for_each(|account| pay(&mut client, account, 0..3));
    create(&cluster, &place, &[]).unwrap();
    let (stages, last) = (Stages::of(&cluster), Span::prefixed(b"{eve}"));
    for stage in [Stage::Clearing, Stage::Checking] {
        call(&mut client, "DELRANGE { |");
        restore(&cluster, &place, &["--start={", "--share=1/2"]).unwrap();
        let unfinished = stages.unfinished();
        stages.advance(&unfinished, &last, &[Some(Stage::Clearing)], None);
        pay(&mut client, "{eve}", 3..6);
        call(&mut client, "DELRANGE {eve} {eve}~");
        stages.advance(&unfinished, &last, &[None], Some(stage));

        restore(&cluster, &place, &["--start={", "--resume"]).unwrap();
        pay(&mut client, "{eve}", 0..6);
        assert_eq!(balance(&mut client, "{eve}"), 6, "{stage:?}");
    }
}

#[test]
fn a_restore_changes_nothing_if_one_of_its_ranges_has_no_room_to_close_its_keys() {
    let (cluster, place) = (bank(), tempfile::tempdir().unwrap());
    let (place, mut client) = (place.path().join("backup"), cluster.client());
    call(&mut client, "SET {ann}balance 1");
    create(&cluster, &place, &[]).unwrap();
    call(&mut client, "DEL {ann}balance");
    // Other restores fill the last range's list, with ever smaller entries.
    let (stages, mut count) = (Stages::of(&cluster), 0);
    for bytes in [4_000, 400, 0] {
        let other = |id| Restore { id: RestoreId(id), under: vec![b'~'; bytes].into(), ..Restore::default() };
        let tag = |id| Span::prefixed(format!("{{zoe{id:04}}}").as_bytes());
        let mut has_room = true;
        while has_room {
            count += 1;
            let closed = stages.advance(&other(count), &tag(count), &[None], Some(Stage::Checking));
            has_room = closed.iter().any(|it| it.restore.id.0 == count);
        }
    }
    let keys = ["--start={ann}", "--end={fay}"];
    assert_fails(restore(&cluster, &place, &keys), "has no room");
    assert_fails(cluster.ask(&["restore", "--give-up", keys[0], keys[1]]), "no restore");
    assert_eq!(balance(&mut client, "{ann}"), 0);
}
