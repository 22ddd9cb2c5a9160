//! A backup or a restore that succeeds is exact, whatever its store did meanwhile.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;

use countersign_kv::once::{Kept, UNDATED};
use countersign_testkit::{Cluster, Reply, eventually};
use countersign_types::command::{self, Command, Export};
use countersign_types::wire::replica::Cursor;
use countersign_types::{PublicKey, Signature, Span, codec};

use crate::bucket::{Bucket, Link, Response};
use crate::options::{contents, create, restore, set_all};
use crate::restores::call;
use crate::{assert_refused, cluster, pay, second_cluster};

fn filled(ranges: usize) -> Cluster {
    let cluster = cluster(ranges, &[]);
    set_all(&cluster, (0..2_000).step_by(100), "kept");
    cluster
}

/// Holds back the requests that `is_held` picks, until the second value is set. The first counts them.
fn stalling(
    bucket: &Bucket,
    is_held: impl Fn(&crate::bucket::Request) -> bool + Send + Sync + 'static,
) -> (Link, Arc<(AtomicUsize, OnceLock<()>)>) {
    let stall = Arc::new((AtomicUsize::new(0), OnceLock::new()));
    let shared = stall.clone();
    let link = bucket.link(move |bucket, request| {
        if is_held(request) {
            shared.0.fetch_add(1, Ordering::SeqCst);
            shared.1.wait();
        }
        bucket.answer(request)
    });
    (link, stall)
}

/// Runs `meanwhile` while a backup to `name` is stalled at its first write to an object that has `step` in its name.
fn stalled_at<T>(
    step: &'static str,
    (source, bucket, name): (&Cluster, &Bucket, &str),
    meanwhile: impl FnOnce() -> T,
) -> (std::process::Output, T) {
    let (link, stall) = stalling(bucket, move |request| request.is("PUT", step));
    thread::scope(|scope| {
        let late = scope.spawn(|| link.run(source, &format!("backup create --to s3://bucket/{name}")));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            eventually("it stalls", || (stall.0.load(Ordering::SeqCst) > 0).then_some(()).ok_or(step.into()));
            meanwhile()
        }));
        stall.1.set(()).unwrap();
        (late.join().unwrap(), result.unwrap())
    })
}

#[test]
fn a_restore_loads_nothing_from_a_download_that_goes_wrong_after_its_check() {
    // Neither repeats earlier text, so compression leaves it as it is.
    for (sound, damaged) in [("{b", "{c"), ("second", "s3cond")] {
        let (source, target, bucket) = (cluster(1, &[]), second_cluster(1), Bucket::default());
        for pair in ["{a}key first", "{b}key second", "{d}key third"] {
            assert_eq!(call(&mut source.client(), &format!("SET {pair}")), Reply::ok());
        }
        // The first batch is then written before the part's end is read.
        for key in ["{e}1", "{e}2", "{e}3", "{e}4"] {
            assert_eq!(source.client().insist(&["SET", key, &"x".repeat(600 << 10)]), Reply::ok());
        }
        let made = bucket.sound_link().ask(&source, "backup create --to s3://bucket/a --plain");
        let readings = AtomicUsize::new(0);
        let link = bucket.link(move |bucket, request| {
            let mut response = bucket.answer(request);
            if request.is("GET", "parts/") && readings.fetch_add(1, Ordering::SeqCst) == 1 {
                let at = response.body.windows(sound.len()).position(|it| it == sound.as_bytes()).unwrap();
                response.body[at..][..sound.len()].copy_from_slice(damaged.as_bytes());
            }
            response
        });
        let restore = format!("restore --from s3://bucket/a --digest {}", made["digest"].as_str().unwrap());
        assert_refused(link.run(&target, &restore), "checksum is wrong");
        link.ask(&target, &format!("{restore} --resume"));
        assert!(contents(&target) == contents(&source));
    }
}

#[test]
fn a_run_that_wakes_after_another_has_finished_changes_nothing_wherever_it_stalled() {
    let (source, bucket) = (filled(2), Bucket::default());
    let link = bucket.sound_link();
    let steps = ["parts/", "receipts/", "drafts/", "-offer-", "-firm-", "signature", "manifest"];
    for (number, step) in steps.into_iter().enumerate() {
        let place = format!("s3://bucket/{number}");
        let (late, finished) = stalled_at(step, (&source, &bucket, &number.to_string()), || {
            link.ask(&source, &format!("backup create --to {place} --resume"))
        });
        assert_eq!(link.ask(&source, &format!("backup verify {place}")), finished, "{step}");
        assert_eq!(serde_json::from_slice(&late.stdout).ok(), Some(finished), "{step}: {late:?}");
    }
}

#[test]
fn two_runs_that_made_different_manifests_write_the_same_one() {
    let (source, bucket) = (filled(1), Bucket::default());
    for (number, step) in ["-offer-", "-firm-", "signature", "manifest"].into_iter().enumerate() {
        // The first run has its own part stored, but its completion replaces the second's only after that was read.
        let (name, place) = (number.to_string(), format!("s3://bucket/{number}"));
        let (link, stall) = stalling(&bucket, move |request| request.is("PUT", step));
        thread::scope(|scope| {
            let (first, second) = stalled_at("receipts/", (&source, &bucket, &name), || {
                let second =
                    scope.spawn(|| link.ask(&source, &format!("backup create --to {place} --resume")));
                eventually("it stalls", || {
                    (stall.0.load(Ordering::SeqCst) > 0).then_some(()).ok_or(step.into())
                });
                second
            });
            stall.1.set(()).unwrap();
            let second = second.join().unwrap();
            assert_eq!(bucket.sound_link().ask(&source, &format!("backup verify {place}")), second, "{step}");
            assert_eq!(serde_json::from_slice(&first.stdout).ok(), Some(second), "{step}: {first:?}");
        });
    }
}

#[test]
fn a_backup_fails_if_what_it_stored_is_deleted_and_never_takes_another_for_its_own() {
    let (source, bucket) = (filled(1), Bucket::default());
    let link = bucket.sound_link();
    for (name, deleted) in [("all", ""), ("some", "parts/"), ("reused", "")] {
        let (late, other) = stalled_at("receipts/", (&source, &bucket, name), || {
            bucket.objects().retain(|object, _| !object.starts_with(&format!("{name}/{deleted}")));
            (name == "reused").then(|| link.ask(&source, "backup create --to s3://bucket/reused"))
        });
        assert_refused(late, "has been deleted");
        let verified = link.run(&source, &format!("backup verify s3://bucket/{name}"));
        assert_eq!(serde_json::from_slice(&verified.stdout).ok(), other);
    }
}

#[test]
fn a_backup_whose_completions_vanish_does_not_leave_them_to_another_share() {
    let (source, bucket) = (filled(1), Bucket::default());
    let link = bucket.link(|bucket, request| {
        let answer = bucket.answer(request);
        bucket.objects().retain(|object, _| !object.contains("receipts/"));
        answer
    });
    assert_refused(link.run(&source, "backup create --to s3://bucket/alone"), "has been deleted");
}

#[test]
fn a_backup_is_finished_although_its_completions_are_never_listed() {
    let (source, bucket) = (filled(4), Bucket::default());
    // Drafts are left out of the first listing after they were written.
    let seen = Mutex::new(BTreeSet::new());
    let link = bucket.link(move |bucket, request| {
        let is_new = |name: &str| name.contains("drafts/") && seen.lock().unwrap().insert(name.to_owned());
        bucket.answer_listing(request, |name| !name.contains("receipts/") && !is_new(name))
    });
    assert_eq!(link.ask(&source, "backup create --to s3://bucket/alone")["finished"], true);
    assert_eq!(link.ask(&source, "backup create --to s3://bucket/shared --share 1/2")["finished"], false);
    assert_eq!(link.ask(&source, "backup create --to s3://bucket/shared --share 2/2")["finished"], true);
    link.ask(&source, "backup create --to s3://bucket/resumed --share 1/2");
    assert_eq!(link.ask(&source, "backup create --to s3://bucket/resumed --resume")["finished"], true);
}

#[test]
fn no_key_is_set_aside_for_the_restores_own_use() {
    let (source, target) = (cluster(1, &[]), second_cluster(1));
    for ending in ["", ":00000001", "s:count"] {
        let set = format!("ONCE id SET countersign:unfinished-restore{ending} 7");
        assert_eq!(call(&mut source.client(), &set), Reply::ok());
    }
    let place = source.scratch().join("backup");
    create(&source, &place, &[]).unwrap();
    assert_eq!(restore(&target, &place, &[]).unwrap()["ids"], 3);
    assert_eq!(contents(&target), contents(&source));
}

#[test]
fn a_restore_leaves_the_dating_of_ids_to_their_range() {
    let (source, target) = (cluster(1, &[]), second_cluster(1));
    pay(&mut source.client(), "{ann}", 0..1);
    let place = source.scratch().join("backup");
    create(&source, &place, &[]).unwrap();
    restore(&target, &place, &[]).unwrap();

    let (charter, key) = target.credentials("backup");
    let options = countersign_client::Options::new(charter, &key, target.scratch().join("map"));
    let reader = countersign_client::Client::connect(options).unwrap();
    let export = Command::Export(Export { span: Span::default(), from: Cursor::START }.into());
    let read =
        eventually("it is read", || reader.execute(export.clone()).wait().map_err(|it| it.to_string()));
    let command::Reply::Piece(piece) = read else { panic!("{read:?}") };
    let dates = piece.items.iter().filter(|it| it.id.is_some()).map(|it| Kept::decode(it.value?));
    assert_eq!(dates.map(|kept| kept.unwrap().since_ms).collect::<Vec<_>>(), [UNDATED]);
}

/// A run stalls at this write while its place is emptied, and gets another backup and one that builds on that. Returns the
/// digest of the first of those.
fn reuse_the_place_of_a_run_stalled_at(step: &'static str, source: &Cluster, bucket: &Bucket) -> String {
    let link = bucket.sound_link();
    let (_, new) = stalled_at(step, (source, bucket, "a"), || {
        bucket.objects().clear();
        let new = link.ask(source, "backup create --to s3://bucket/a");
        link.ask(source, "backup create --to s3://bucket/next --base s3://bucket/a");
        new
    });
    new["digest"].as_str().unwrap().to_owned()
}

#[test]
fn a_new_backup_outlasts_the_last_writes_of_a_run_that_had_its_place_and_was_held_up() {
    let source = filled(1);
    for step in ["spares/", "signature", "manifest"] {
        let bucket = Bucket::default();
        let (digest, link) =
            (reuse_the_place_of_a_run_stalled_at(step, &source, &bucket), bucket.sound_link());
        link.ask(&source, &format!("backup verify s3://bucket/a --digest {digest}"));
        link.ask(&source, "backup verify s3://bucket/next");
    }
}

#[test]
#[should_panic(expected = "it opens only by its digest")]
fn known_issue_a_backup_whose_manifest_a_late_run_has_replaced_opens_only_by_its_digest() {
    let (source, bucket) = (filled(1), Bucket::default());
    reuse_the_place_of_a_run_stalled_at("manifest", &source, &bucket);
    let verified = bucket.sound_link().run(&source, "backup verify s3://bucket/a");
    drop(source);
    assert!(verified.status.success(), "it opens only by its digest");
}

#[test]
fn an_incremental_backup_fails_if_any_of_its_chain_is_deleted_before_it_ends() {
    let (source, bucket) = (filled(2), Bucket::default());
    let link = bucket.sound_link();
    link.ask(&source, "backup create --to s3://bucket/full");
    link.ask(&source, "backup create --to s3://bucket/next --base s3://bucket/full");
    let whole = bucket.objects().clone();
    for (deleted, at) in [("full/parts/", ""), ("full/parts/", "receipts/"), ("full/manifest", "receipts/")] {
        *bucket.objects() = whole.clone();
        let link = bucket.link(move |bucket, request| {
            if at.is_empty() || request.is("PUT", at) {
                bucket.objects().retain(|name, _| !name.starts_with(deleted));
            }
            bucket.answer(request)
        });
        assert_refused(
            link.run(&source, "backup create --to s3://bucket/last --base s3://bucket/next"),
            "has lost",
        );
    }
}

#[test]
fn verify_finds_damage_anywhere_in_the_spare_manifest_of_a_chain() {
    let (source, bucket) = (filled(1), Bucket::default());
    let link = bucket.sound_link();
    link.ask(&source, "backup create --to s3://bucket/full");
    link.ask(&source, "backup create --to s3://bucket/next --base s3://bucket/full");
    let whole = bucket.objects().clone();
    let spares = Vec::from_iter(whole.iter().filter(|(name, _)| name.contains("/spares/")));
    assert_eq!(spares.len(), 2);
    for (name, bytes) in spares {
        for at in [0, bytes.len() / 2, bytes.len() - 1] {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 1;
            *bucket.objects() = whole.clone();
            bucket.objects().insert(name.clone(), damaged);
            assert_refused(link.run(&source, "backup verify s3://bucket/next"), "spares/");
        }
        bucket.objects().remove(name);
        assert_refused(link.run(&source, "backup verify s3://bucket/next"), "is missing");
    }
}

#[test]
fn verify_asks_for_no_spare_manifest_of_an_earlier_releases_backup() {
    let (source, bucket) = (filled(1), Bucket::default());
    let link = bucket.sound_link();
    link.ask(&source, "backup create --to s3://bucket/full");
    link.ask(&source, "backup create --to s3://bucket/next --base s3://bucket/full");
    // They wrote none, and signed without naming the key.
    bucket.objects().retain(|name, _| !name.contains("/spares/"));
    for (_, bytes) in bucket.objects().iter_mut().filter(|(name, _)| name.ends_with("/signature")) {
        let body = bytes.strip_prefix(b"countersign backup signature 2\n").unwrap();
        let (_, signature): (PublicKey, Signature) = codec::decode(body).unwrap();
        *bytes = [&b"countersign backup signature 1\n"[..], &codec::encode(&signature)].concat();
    }
    for link in [link, without_listing(&bucket)] {
        link.ask(&source, "backup verify s3://bucket/next");
    }
}

/// S3 does not tell whoever may not list a bucket that an object is missing.
fn without_listing(bucket: &Bucket) -> Link {
    bucket.link(|bucket, request| {
        let response = bucket.answer(request);
        Response { status: if response.status == 404 { 403 } else { response.status }, ..response }
    })
}

#[test]
fn nor_does_it_need_a_signature_of_the_earliest_backups() {
    let (source, bucket) = (cluster(1, &[]), Bucket::default());
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/0.2.0-test-keys.tar.gz");
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["-xzf", sample, "backup"]).current_dir(source.dir()).status().unwrap().success());
    crate::moments::copy_archive(&source, "backup", &bucket);
    without_listing(&bucket).ask(&source, "backup verify s3://bucket/backup");
}

#[test]
fn nothing_builds_on_a_base_with_a_part_that_was_cut_short() {
    let (source, bucket) = (filled(2), Bucket::default());
    let link = bucket.sound_link();
    link.ask(&source, "backup create --to s3://bucket/full");
    let whole = bucket.objects().clone();
    for folder in ["full/parts/", "full/fingerprints/"] {
        *bucket.objects() = whole.clone();
        bucket
            .objects()
            .iter_mut()
            .find(|(name, it)| name.starts_with(folder) && !it.is_empty())
            .unwrap()
            .1
            .pop();
        assert_refused(
            link.run(&source, "backup create --to s3://bucket/next --base s3://bucket/full"),
            "has lost",
        );
    }
}

#[test]
fn a_finished_backup_does_not_pass_for_one_with_other_options() {
    let (source, link) = (filled(1), Bucket::default().sound_link());
    let made = link.ask(&source, "backup create --to s3://bucket/a");
    #[expect(deprecated, reason = "these are the keys that `age-keygen` makes by default")]
    let (resume, key) =
        ("backup create --to s3://bucket/a --resume", age::x25519::Identity::generate().to_public());
    assert_refused(link.run(&source, &format!("{resume} --encrypt-to {key}")), "another --encrypt-to");
    assert_refused(link.run(&source, &format!("{resume} --base s3://bucket/b")), "another --base");
    assert_eq!(link.ask(&source, resume), made);
}
