//! Restores to a moment after the backup.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use countersign_testkit::{Cluster, Reply};

use crate::bucket::{Bucket, Response};
use crate::consumer::{Consumer, Data, listing, replay};
use crate::feed::{feeder_key, noise, on_archive, spell, until};
use crate::options::{assert_fails, create, files, restore};
use crate::restores::call;
use crate::{assert_done, assert_refused, cluster, digest_of, log_in, second_cluster, text};

#[test]
fn a_restore_gives_the_keys_of_its_time_and_refuses_what_it_cannot_before_it_loads_anything() {
    let mut source = cluster(4, &["--feeders=1"]);
    let (backup, mut consumer) = (source.scratch().join("backup"), Consumer::new(&source));
    let mut client = log_in(&source, "purger", &["--delete-spans"]);
    let mut write = |commands: &[&str]| {
        commands.iter().for_each(|it| assert_eq!(call(&mut client, it).error_code(), None))
    };
    write(&[
        "MSET {ann}balance 100 {ann}r1 a {ann}r2 b {ann}r3 c {bob}balance 100 {bob}r1 d",
        "ONCE 0 INCR count",
    ]);
    let too_early = consumer.quiet_moment();
    create(&source, &backup, &[]).unwrap();
    let payment = "ONCE 1 ATOMIC ADJUST {bob}balance -30 ADD {ann}balance 30";
    write(&[
        payment,
        "DELRANGE {ann}r {ann}r3",
        "SET {ann}r2 again",
        "DEL {bob}r1",
        "ONCE 2 ATOMIC ADD count 1 ADD {new} 7",
    ]);
    source.client().insist(&[b"SET", &b"large"[..], &noise(0, 1 << 20)]);
    let (moment, then) = (consumer.quiet_moment(), listing(&source));
    write(&["MSET {ann}balance 0 {bob}balance 0 {ann}late 1"]);
    consumer.catch_up();
    source.terminate(&["feeder1"]);

    let target = second_cluster(3);
    let restore = |into: &Cluster, time, more: &[&str]| {
        restore(into, &backup, &[&until(&source, &spell(time)).each_ref().map(String::as_str), more].concat())
    };
    for time in [too_early - Duration::from_hours(1), too_early, moment + Duration::from_hours(1)] {
        assert_fails(restore(&target, time, &[]), "does not cover");
    }
    let [feed, _, time] = until(&source, &spell(moment));
    let stranger = format!("--feed-signed-by={}", countersign_credentials::generate_key().public());
    assert_fails(crate::options::restore(&target, &backup, &[&feed, &time]), "--feed-signed-by");
    assert_fails(
        crate::options::restore(&target, &backup, &[&feed, &time, &stranger]),
        "not signed by that key",
    );
    let piece = files(&source.dir().join("feed/pieces")).remove(0);
    let manifest = PathBuf::from(text(&piece).replace("/pieces/", "/beats/").rsplit_once('-').unwrap().0);
    for (path, whole) in [piece, manifest].map(|path| (path.clone(), fs::read(path).unwrap())) {
        let flip = |at: usize| Some([&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat());
        for damaged in
            [flip(whole.len() / 2), flip(whole.len() - 1), Some(whole[..whole.len() - 1].to_vec()), None]
        {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            assert_refused(on_archive(&source, "verify", &[]), "damaged");
            assert_fails(restore(&target, moment, &[]), "damaged");
        }
        fs::write(&path, whole).unwrap();
    }

    // It would be refused now if any of those attempts had closed a key.
    restore(&target, moment, &[]).unwrap();
    assert_eq!(call(&mut target.client(), payment), Reply::Array(vec![Reply::Integer(70)]));
    assert!(listing(&target) == then);

    let mut expected = listing(&source);
    for prefix in ["{ann}", "{new}"] {
        restore(&source, moment, &["--prefix", prefix, "--under=old/"]).unwrap();
        let old = then.iter().filter(|(key, _)| key.starts_with(prefix.as_bytes()));
        expected.extend(old.map(|(key, value)| ([b"old/", &key[..]].concat(), value.clone())));
    }
    assert!(listing(&source) == expected);
    source.restart(&["feeder1"]);
    consumer.catch_up();
    assert!(replay(&consumer.entries) == expected, "the feed lacks what the restores wrote");
}

/// Leaves out any file that is still being written.
pub fn copy_archive(source: &Cluster, folder: &str, bucket: &Bucket) {
    for path in files(&source.dir().join(folder)).into_iter().filter(|it| !text(it).contains('#')) {
        bucket
            .objects()
            .insert(text(path.strip_prefix(source.dir()).unwrap()).into(), fs::read(&path).unwrap());
    }
}

/// A backup, and in the bucket a feed that takes more than one stretch to replay. Returns the restore's words, and its data.
fn long_history(source: &Cluster, bucket: &Bucket) -> (String, Data) {
    let (backup, mut client) = (source.scratch().join("backup"), source.client());
    call(&mut client, "MSET deleted 1 {0} 100");
    create(source, &backup, &[]).unwrap();
    call(&mut client, "DEL deleted");
    for round in 0..80 {
        let steps: String = (0..150)
            .map(|step| format!(" ADD {{{}}}{} 1", step % 3, (round * 50 + step / 3) % 2_000))
            .collect();
        assert_eq!(call(&mut client, &format!("ONCE {round} ATOMIC ADD {{0}} 1{steps}")).error_code(), None);
        assert_eq!(client.insist(&[b"SET", &b"large"[..], &noise(round, 1 << 20)]), Reply::ok());
    }
    Consumer::new(source).catch_up();
    source.terminate(&["feeder1"]);
    copy_archive(source, "feed", bucket);
    let (digest, signer) = (digest_of(&backup), feeder_key(source));
    (
        format!(
            "restore --from {} --digest {digest} --feed s3://bucket/feed --feed-signed-by {signer} --until end",
            text(&backup)
        ),
        listing(source),
    )
}

#[test]
fn a_replay_that_was_interrupted_is_given_up_or_resumed_and_adds_no_delta_twice() {
    let (source, bucket) = (cluster(2, &["--feeders=1"]), Bucket::default());
    let (restore, expected) = long_history(&source, &bucket);
    let last_piece = bucket.objects().keys().rfind(|name| name.contains("/pieces/")).cloned().unwrap();
    let (target, sound, reads) = (second_cluster(2), bucket.sound_link(), AtomicU64::new(0));
    // A restore reads each piece once to verify it, and then to replay it.
    let failing = bucket.link(move |bucket, request| {
        match request.name == last_piece && reads.fetch_add(1, Ordering::SeqCst) % 2 == 1 {
            true => Response::new(403, ""),
            false => bucket.answer(request),
        }
    });
    assert_refused(failing.run(&target, &restore), "stopped part way");
    assert_done(target.run(&["restore", "--give-up"]));
    assert_eq!(listing(&target), Data::new());

    assert_refused(failing.run(&target, &restore), "stopped part way");
    assert!(target.client().call(&["GET", "{0}"]).unwrap().asks_to_try_again());
    let without_feed = restore.split_once(" --feed ").unwrap().0;
    assert_refused(sound.run(&target, &format!("{without_feed} --resume")), "another time");
    target.enact("split {1}");
    let ended = thread::scope(|scope| {
        [(); 2]
            .map(|()| scope.spawn(|| sound.run(&target, &format!("{restore} --resume"))))
            .map(|it| it.join().unwrap())
    });
    assert!(ended.iter().any(|output| output.status.success()), "{ended:?}");
    assert!(listing(&target) == expected);

    let shared = thread::scope(|scope| {
        let (sound, source, restore) = (&sound, &source, &restore);
        [1, 2]
            .map(|share| {
                scope.spawn(move || sound.run(source, &format!("{restore} --under=~ --share={share}/2")))
            })
            .map(|it| it.join().unwrap())
    });
    shared.into_iter().for_each(assert_done);
    assert!(
        listing(&source)
            .into_iter()
            .filter_map(|(key, value)| Some((key.strip_prefix(b"~")?.to_vec(), value)))
            .eq(expected)
    );
}
