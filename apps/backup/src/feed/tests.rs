//! Archives of beats that the tests make up.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use countersign_resp::Service;
use countersign_resp::feed::{Consumer, EntryId, Next};
use countersign_types::feed::{Change, Record, Stamp};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{ClusterId, Hash, Span};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::archive::{self, Archive, MANIFESTS};
use super::manifest::Manifest;
use super::moment::Moment;
use super::pieces::Packer;
use super::prune::prune;
use super::signed::Signer;
use super::streams::Streams;
use super::term::{Displaced, Term};
use super::work::{self, Order};
use super::writer::{Note, Writer, first_of};
use crate::backup::sequel::{Reading, Sequel};
use crate::backup::standby::{followed, start_for};
use crate::backup::vault::Vault;

pub(super) fn run(test: impl AsyncFnOnce(Archive) -> Result<()>) {
    countersign_tools::http::run(test(open(Arc::new(InMemory::new())))).unwrap();
}

pub(crate) fn open(store: Arc<dyn ObjectStore>) -> Archive {
    let mut vault = Vault::open(".", &Default::default()).unwrap();
    vault.store = store;
    Archive::new(vault, Default::default())
}

pub(crate) fn signer() -> Signer {
    Signer { cluster: ClusterId::default(), key: countersign_credentials::generate_key() }
}

pub(crate) fn record(count: u64, home: &str, change: Change) -> Record {
    Record { stamp: Stamp { beat: 0, count }, home: home.as_bytes().into(), part: 0, changes: vec![change] }
}

/// Each sets the key `k` to its number, and then so many spaces.
pub(super) fn sets(numbers: std::ops::Range<u64>, width: usize) -> Vec<Record> {
    let set = |number| Change::Set {
        key: "k".into(),
        value: format!("v{number}{}", " ".repeat(width)).into_bytes().into(),
    };
    numbers.map(|number| record(number, "k", set(number))).collect()
}

/// The next manifest, for a beat that ends at second `beat`. The records are dealt unevenly among the shares.
pub(crate) async fn manifest(
    archive: &Archive,
    term: &Term<'_>,
    beat: u64,
    shares: u8,
    records: &[Record],
) -> Result<Manifest> {
    let mut manifest = Manifest {
        number: term.next_number(),
        previous: term.newest.as_ref().map(|it| it.hash).unwrap_or_default(),
        after: term.newest.as_ref().map_or(EntryId { beat, place: 0 }, |it| it.mark()),
        beat,
        opened_ms: term.newest.as_ref().map_or(0, |it| it.closed_ms),
        closed_ms: beat * 1_000,
        fixed_ms: beat * 1_000,
        ..Manifest::default()
    };
    for share in 0..shares {
        let mut packer = Packer::new(&archive.vault, manifest.number, &[])?;
        let own = records.iter().filter(|it| Hash::of("test", &it.stamp).0[0] % shares == share);
        packer.add(&Vec::from_iter(own.cloned())).await?;
        manifest.shares.push(packer.finish(Vec::new()).await?);
    }
    Ok(manifest)
}

async fn add(
    archive: &Archive,
    term: &mut Term<'_>,
    beat: u64,
    shares: u8,
    records: &[Record],
) -> Result<()> {
    term.add(manifest(archive, term, beat, shares, records).await?.signed(&signer())).await
}

/// Each entry's id, with its value or the word `resolved`.
async fn ask(streams: &Streams, line: &str, max_bytes: usize) -> Result<Vec<(String, String)>, String> {
    let mut service = Service::new(vec![countersign_gateway::users::create("default", b"x")], 0);
    let (mut consumer, mut out) = (Consumer::new(&mut service, ([127, 0, 0, 1], 1).into()), Vec::new());
    consumer.handle_bytes(&mut service, &mut &b"AUTH x\r\n"[..], &mut out);
    let Next::Read(mut query) =
        consumer.handle_bytes(&mut service, &mut format!("{line}\r\n").as_bytes(), &mut out)
    else {
        panic!("{line} is no query")
    };
    let mut found = consumer.begin(&mut service, &query, &mut out).unwrap();
    streams.look_for_newer().await.unwrap();
    streams.fill(&mut query, &mut found, max_bytes).await.map_err(|refusal| refusal.to_string())?;
    consumer.answer(&query, &found, &mut out);
    let text = String::from_utf8(out).unwrap();
    let ids = text.lines().filter(|line| line.split('-').map(|it| it.parse::<u64>().is_ok()).eq([true; 2]));
    let is_value = |line: &&str| {
        *line == "resolved" || line.strip_prefix('v').is_some_and(|it| it.parse::<u64>().is_ok())
    };
    Ok(ids
        .zip(text.lines().map(str::trim).filter(is_value))
        .map(|(id, value)| (id.into(), value.into()))
        .collect())
}

async fn outline(streams: &Streams, line: &str) -> String {
    let entries = ask(streams, line, usize::MAX).await;
    entries
        .map_or_else(|error| error, |entries| Vec::from_iter(entries.iter().map(|(id, _)| &id[..])).join(" "))
}

#[test]
fn a_consumer_gets_each_record_once_and_in_order_however_it_reads_and_whoever_serves_it() {
    run(async |archive| {
        let (mut term, mut expected) = (Term::claim(&archive).await?, Vec::new());
        let beats = [
            (3, 1, 0..0, 0),
            (4, 1, 0..40, 150_000),
            (7, 3, 40..140, 150_000),
            (8, 3, 140..141, 0),
            (70, 2, 141..141, 0),
        ];
        for (beat, shares, numbers, width) in beats {
            add(&archive, &mut term, beat, shares, &sets(numbers.clone(), width)).await?;
            let values = numbers.map(|number| format!("v{number}")).chain(["resolved".to_owned()]);
            expected.extend((1..).map(|place| format!("{beat}-{place}")).zip(values));
        }
        let servers = [0, 1].map(|_| Streams::new(open(archive.vault.store.clone())));
        for (count, max_bytes, server_count) in
            [(1, usize::MAX, 1), (7, usize::MAX, 2), (0, 1 << 20, 1), (0, usize::MAX, 1)]
        {
            let mut read: Vec<(String, String)> = Vec::new();
            for streams in servers[..server_count].iter().cycle() {
                let line =
                    format!("XREAD COUNT {count} STREAMS feed: {}", read.last().map_or("0", |(id, _)| id));
                let more = ask(streams, &line, max_bytes).await.unwrap();
                assert!((count == 0 || more.len() <= count) && (max_bytes == usize::MAX || more.len() < 12));
                if more.is_empty() {
                    break;
                }
                read.extend(more);
            }
            assert_eq!(read, expected, "COUNT {count}");
        }
        for (line, expected) in [
            ("XRANGE feed: 4-40 7-2", "4-40 4-41 7-1 7-2"),
            ("XRANGE feed: 8 69", "8-1 8-2"),
            ("XRANGE feed: 9 69", ""),
            ("XRANGE feed: (7-99 + COUNT 2", "7-100 7-101"),
            ("XRANGE feed:other - 7", "3-1 4-41 7-101"),
            ("XREAD STREAMS feed: 7-999", "8-1 8-2 70-1"),
            ("XREAD STREAMS feed: +", "70-1"),
            ("XREAD STREAMS feed: $", ""),
            ("XRANGE feed: 3-1 3", "3-1"),
            ("XREAD STREAMS feed: 5-2", "ERR that id is not from this feed, which has no beat 5"),
            ("XRANGE feed: (71-1 +", "ERR that id is not from this feed, which ends at 70-1"),
            ("XREAD STREAMS feed: 71-1", "ERR that id is not from this feed, which ends at 70-1"),
        ] {
            assert_eq!(outline(&servers[0], line).await, expected, "{line}");
        }
        let cut_short = ask(&servers[0], "XRANGE feed: - +", 1 << 20).await;
        assert!(cut_short.unwrap_err().contains("give a COUNT"));
        Ok(())
    });
}

#[test]
fn a_range_has_the_beats_that_another_feeder_has_just_added() {
    run(async |archive| {
        let (mut term, spare) =
            (Term::claim(&archive).await?, Streams::new(open(archive.vault.store.clone())));
        add(&archive, &mut term, 3, 1, &[]).await?;
        assert_eq!(outline(&spare, "XRANGE feed: - +").await, "3-1");
        add(&archive, &mut term, 4, 1, &sets(0..1, 0)).await?;
        assert_eq!(outline(&spare, "XRANGE feed: (3-1 4-2").await, "4-1 4-2");
        Ok(())
    });
}

#[test]
fn a_consumer_is_stopped_at_a_gap_at_damage_and_at_what_was_pruned() {
    run(async |archive| {
        let mut term = Term::claim(&archive).await?;
        for beat in 1..=1_100 {
            let mut manifest = manifest(&archive, &term, beat, 1, &sets(0..1, 0)).await?;
            manifest.shares[0].gaps.extend((beat == 3).then(|| "lost".to_owned()));
            term.add(signer().sign(&manifest)).await?;
        }
        archive.vault.delete([archive::name(MANIFESTS, 1_049)]).await?;
        let streams = Streams::new(open(archive.vault.store.clone()));
        let read = async |id: &str| outline(&streams, &format!("XREAD COUNT 5 STREAMS feed: {id}")).await;
        assert_eq!(read("0").await, "1-1 1-2 2-1 2-2");
        let gap = "FEEDGONE the next changes are not all there (lost); to go on without those, read from 3-0";
        assert_eq!([read("2-2").await, outline(&streams, "XRANGE feed: 2 4").await], [gap; 2]);
        for line in ["XRANGE feed: 3 3", "XRANGE feed: 3-1 +", "XRANGE feed: (3 4", "XREAD STREAMS feed: 3"] {
            assert_eq!(outline(&streams, line).await, gap, "{line}");
        }
        let both =
            async |ids| outline(&streams, &format!("XREAD COUNT 1 STREAMS feed:k feed:quiet {ids}")).await;
        assert_eq!(both("1-1 2-2").await, "1-2");
        assert_eq!(both("4-1 2-2").await, gap.replacen(' ', " in feed:quiet ", 1));
        assert_eq!(read("3-0").await, "3-1 3-2 4-1 4-2 5-1");
        for beat in 1_000..1_100 {
            let expected = if matches!(beat, 1_049 | 1_050) {
                "FEEDUNREADABLE".into()
            } else {
                format!("{}-1", beat + 1)
            };
            let entries = read(&format!("{beat}-{}", if beat == 1_050 { 1 } else { 2 })).await;
            assert!(
                entries.starts_with(&expected) && !(beat < 1_050 && entries.contains("1051-")),
                "{beat}: {entries}"
            );
        }

        assert!(prune(&archive, Moment::Time(2_000_000)).await.is_err());
        assert_eq!(prune(&archive, Moment::Time(1_010_500)).await?, 1_010);
        for id in ["3-0", "1010-1"] {
            assert!(
                read(id).await.starts_with("FEEDGONE") && read(id).await.ends_with("read from 1010-2"),
                "{}",
                read(id).await
            );
        }
        assert_eq!([read("0").await, read("1010-2").await], ["1011-1 1011-2 1012-1 1012-2 1013-1"; 2]);
        Ok(())
    });
}

#[test]
fn a_manifest_that_a_stalled_feeder_may_yet_write_is_the_one_that_its_successor_writes() {
    run(async |archive| {
        let mut stalled = Term::claim(&archive).await?;
        add(&archive, &mut stalled, 1, 1, &[]).await?;
        // As if its last write were still on its way.
        archive.vault.delete([archive::name(MANIFESTS, 0)]).await?;
        let successor = Term::claim(&archive).await?;
        assert_eq!(successor.newest.map(|it| it.hash), stalled.newest.as_ref().map(|it| it.hash));
        assert!(add(&archive, &mut stalled, 2, 1, &[]).await.unwrap_err().is::<Displaced>());
        assert!(archive.manifest(0).await?.is_some() && archive.manifest(1).await?.is_none());
        Ok(())
    });
}

#[test]
fn feeders_that_keep_displacing_each_other_write_one_chain_that_holds_all_that_they_added() {
    run(async |archive| {
        let compete = async |feeder: u64| {
            let (mut added, slow) =
                (Vec::new(), Arc::new(ThrottledStore::new(archive.vault.store.clone(), Default::default())));
            let archive = open(slow.clone());
            for round in (feeder * 1_000..).take(40) {
                let [put, list, get, rest, ..] =
                    Hash::of("test", &round).0.map(|it| Duration::from_millis(u64::from(it % 4)));
                slow.config_mut(|it| {
                    *it = ThrottleConfig {
                        wait_put_per_call: put,
                        wait_list_per_call: list,
                        wait_get_per_call: get,
                        ..*it
                    }
                });
                tokio::time::sleep(10 * rest).await;
                if let Ok(mut term) = Term::claim(&archive).await
                    && add(&archive, &mut term, round, 1, &[]).await.is_ok()
                {
                    added.extend(term.newest);
                }
            }
            added
        };
        let added = futures_util::future::join_all((0..3).map(compete)).await.concat();
        let (_, newest) = archive.ends().await?;
        let chain: Vec<_> = futures_util::TryStreamExt::try_collect(archive.walk(0, &newest)).await?;
        assert!(!added.is_empty() && added.iter().all(|it| chain[it.number as usize].hash == it.hash));
        Ok(())
    });
}

#[test]
fn a_time_stands_for_the_last_beat_before_it_unless_that_lacks_too_much() {
    run(async |archive| {
        let mut term = Term::claim(&archive).await?;
        for (beat, records) in [(10, 0), (11, 1), (12, 1), (70, 0), (170, 1)] {
            add(&archive, &mut term, beat, 1, &sets(0..records, 0)).await?;
        }
        let times = [9_999, 10_000, 11_999, 69_000, 72_000, 72_001, 170_000, 170_001];
        for (time, expected) in
            times.into_iter().zip([None, Some(10), Some(11), Some(12), Some(70), None, Some(170), None])
        {
            assert_eq!(
                archive.at(Moment::Time(time), 0).await.ok().map(|[last, _]| last.beat),
                expected,
                "{time}"
            );
        }
        assert_eq!("1970-01-01T01:00:10.5+01:00".parse(), Ok(Moment::Time(10_500)));
        assert!("2027-01-08T14:02:00".parse::<Moment>().is_err(), "it has no zone");
        Ok(())
    });
}

#[test]
fn a_standby_goes_on_only_from_an_archive_that_has_the_very_beats_of_all_its_ranges() {
    run(async |archive| {
        let mirror = open(Arc::new(InMemory::new()));
        let (mut term, mut mirrored) = (Term::claim(&archive).await?, Term::claim(&mirror).await?);
        let common = manifest(&archive, &term, 1, 1, &sets(0..1, 0)).await?.signed(&signer());
        term.add(common.clone()).await?;
        mirrored.add(common).await?;
        add(&archive, &mut term, 2, 1, &sets(1..2, 0)).await?;
        let held = [archive.require(0).await?, archive.require(1).await?];
        let start = async |archive| {
            let stages = held.iter().map(|it| followed(0, it, it.records()));
            start_for(archive, stages, &[held[1].signer]).await.ok().map(|it| it.number)
        };
        assert_eq!([start(&archive).await, start(&mirror).await], [Some(0), None]);
        add(&mirror, &mut mirrored, 3, 1, &sets(1..3, 0)).await?;
        assert_eq!(start(&mirror).await, None, "its second beat is another");
        prune(&archive, Moment::Beat(1)).await?;
        assert_eq!(start(&archive).await, Some(1), "no range needs what was pruned");
        Ok(())
    });
}

#[test]
fn a_replay_has_just_the_records_after_their_homes_marks_however_long_its_stretches() {
    run(async |archive| {
        let (id, lower) = (SnapshotId(7), Span { start: "".into(), end: Some("m".into()) });
        let mark = |count, id, span: Span| record(count, "", Change::Snapshot { id, span });
        let write = |count, home| record(count, home, Change::Add { key: "x".into(), delta: count as i64 });
        let beats = [
            vec![write(1, "a"), mark(2, SnapshotId(6), Span::default())],
            vec![write(3, "a"), mark(4, id, lower), write(5, "a"), write(6, "z")],
            vec![write(7, "z"), mark(8, id, Span { start: "m".into(), end: None }), write(9, "z")],
            Vec::new(),
            (10..40).map(|count| write(count, "z")).collect(),
            vec![write(40, "a")],
        ];
        let mut term = Term::claim(&archive).await?;
        for (beat, records) in (1..).zip(&beats) {
            add(&archive, &mut term, beat, 2, records).await?;
        }
        // A run that resumes leaves out the stretches that are done.
        let replay = async |last, max_bytes, resumes: bool| {
            let ((first, _), last) = (archive.ends().await?, archive.require(last).await?);
            let sequel =
                Sequel::new(open(archive.vault.store.clone()), id, first, (&last, Moment::End), max_bytes)
                    .await?;
            let (mut deltas, mut reading) = (Vec::new(), Reading::default());
            for (done, stretch) in sequel.stretches.iter().enumerate() {
                if resumes {
                    reading = Reading::default();
                    for earlier in sequel.stretches[..done].iter().filter(|it| !it.may_be_skipped()) {
                        sequel.read(earlier, &mut reading, |_| Ok(())).await?;
                    }
                }
                let delta = |change: &Change| {
                    if let Change::Add { delta, .. } = change { Some(*delta) } else { None }
                };
                sequel
                    .read(stretch, &mut reading, |change| Ok(delta(change)).map(|it| deltas.extend(it)))
                    .await?;
            }
            anyhow::Ok(deltas)
        };
        for (max_bytes, resumes) in [(1, false), (1, true), (50, false), (50, true), (1 << 20, false)] {
            assert_eq!(replay(4, max_bytes, resumes).await?, Vec::from_iter([5].into_iter().chain(9..40)));
        }
        for too_early in [0, 1] {
            assert!(replay(too_early, 50, false).await.unwrap_err().to_string().contains("does not cover"));
        }
        let mut torn = manifest(&archive, &term, 7, 1, &[]).await?;
        torn.shares[0].gaps.push("lost".into());
        term.add(signer().sign(&torn)).await?;
        assert!(replay(6, 50, false).await.unwrap_err().to_string().contains("has a gap"));
        prune(&archive, Moment::Beat(2)).await?;
        assert!(replay(4, 50, false).await.unwrap_err().to_string().contains("does not cover"));
        Ok(())
    });
}

/// For the second of two shares, with what it tells its feeder.
fn writer(archive: &Archive) -> (Writer, tokio::sync::mpsc::UnboundedReceiver<Note>) {
    let (signer, (tell, notes)) = (signer(), tokio::sync::mpsc::unbounded_channel());
    let writer = Writer {
        streams: Streams::new(open(archive.vault.store.clone())).into(),
        feeders: tokio::sync::watch::channel(vec![signer.key.public()]).1,
        ended_keys: tokio::sync::watch::channel(Vec::new()).1,
        hosts: tokio::sync::watch::channel(Default::default()).1,
        signer,
        share: countersign_types::feed::Share { index: 1, count: 2 },
        recipients: Vec::new(),
        reached: Default::default(),
        tell: Box::new(move |note| _ = tell.send(note)),
    };
    (writer, notes)
}

#[test]
fn a_spare_takes_over_only_once_the_other_feeder_shows_no_work() {
    run(async |archive| {
        let ((spare, _), (other, _), waits_since) = (writer(&archive), writer(&archive), Default::default());
        let beside_other = || first_of(other.show_busy(0, &waits_since), spare.await_standstill());
        assert!(tokio::time::timeout(Duration::from_secs(12), beside_other()).await.is_err());
        waits_since.set(Some(std::time::Instant::now()));
        Ok(tokio::time::timeout(Duration::from_secs(120), beside_other()).await?)
    });
}

#[test]
fn a_share_gives_up_an_order_whose_beat_is_archived_without_it() {
    run(async |archive| {
        let (writer, mut notes) = writer(&archive);
        let order = Order { number: 0, cut: Arc::default(), from: None, shares: 2, recipients: Vec::new() };
        archive.vault.write(&work::order_name(0, Hash::default()), order.signed(&writer.signer)).await?;
        let overtake = async {
            let Some(Note::Start { events, .. }) = notes.recv().await else { panic!("it took no order") };
            add(&archive, &mut Term::claim(&archive).await?, 1, 2, &[]).await?;
            Ok(tokio::time::timeout(Duration::from_secs(60), events.closed()).await?)
        };
        first_of(overtake, async { writer.run().await }).await
    });
}

#[test]
fn a_long_search_returns_what_it_has_before_the_beat_ends() {
    run(async |archive| {
        let mut records = sets(0..40_000, 600);
        records[0].changes = vec![Change::Set { key: "rare".into(), value: "v0".into() }];
        add(&archive, &mut Term::claim(&archive).await?, 1, 1, &records).await?;
        let slow = ThrottleConfig { wait_get_per_call: Duration::from_millis(200), ..Default::default() };
        let streams = Streams::new(open(Arc::new(ThrottledStore::new(archive.vault.store.clone(), slow))));
        assert_eq!(outline(&streams, "XREAD STREAMS feed:rare 0").await, "1-1");
        assert_eq!(outline(&streams, "XREAD STREAMS feed:rare 1-1").await, "1-40001");
        Ok(())
    });
}

#[test]
fn an_archive_that_is_renamed_is_the_same_and_a_copy_is_not() {
    run(async |_| {
        let scratch = tempfile::tempdir()?;
        let [first, moved, mirror] = ["first", "moved", "mirror"].map(|it| scratch.path().join(it));
        let open = |path: &std::path::Path| {
            Archive::new(
                Vault::create(path.to_str().unwrap(), &Default::default()).unwrap(),
                Default::default(),
            )
        };
        Term::claim(&open(&first)).await?;
        assert!(!open(&first).is_copy().await?);
        open(&first).note_place().await?;
        assert!(std::process::Command::new("cp").arg("-a").args([&first, &mirror]).status()?.success());
        std::fs::rename(first, &moved)?;
        assert!(open(&mirror).is_copy().await? && !open(&moved).is_copy().await?);
        open(&mirror).note_place().await?;
        assert!(!open(&mirror).is_copy().await?);
        Ok(())
    });
}

#[test]
fn a_key_signs_no_manifest_after_the_first_that_ends_it_and_its_earlier_ones_stay() {
    run(async |archive| {
        let (mut term, [old, new]) = (Term::claim(&archive).await?, [signer(), signer()]);
        term.add(manifest(&archive, &term, 1, 1, &[]).await?.signed(&old)).await?;
        let ending =
            Manifest { ended_keys: vec![old.key.public()], ..manifest(&archive, &term, 2, 1, &[]).await? };
        term.add(ending.signed(&new)).await?;
        let forged = manifest(&archive, &term, 3, 1, &sets(0..1, 0)).await?.signed(&old);
        assert!(term.add(forged.clone()).await.unwrap_err().to_string().contains("forged"));
        archive.vault.write(&archive::name(MANIFESTS, 2), forged).await?;

        let follower = open(archive.vault.store.clone());
        let second = follower.next(&*follower.require(0).await?).await?.unwrap();
        assert!(follower.next(&second).await.unwrap_err().to_string().contains("forged"));
        let verifier = open(archive.vault.store.clone());
        let (_, last) = verifier.ends().await?;
        let walked: Vec<_> = futures_util::StreamExt::collect(verifier.walk(0, &last)).await;
        assert_eq!(Vec::from_iter(walked.iter().map(Result::is_ok)), [true, true, false]);
        Ok(())
    });
}
