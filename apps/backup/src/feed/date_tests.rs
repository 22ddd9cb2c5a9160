//! Made-up archives whose dates mislead.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use countersign_types::feed::{Change, Record};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Hash, Millis, Span};
use object_store::memory::InMemory;

use super::archive::Archive;
use super::manifest::Manifest;
use super::moment::Moment;
use super::prune::prune;
use super::term::Term;
use super::tests::{manifest, open, record, run, sets, signer};
use crate::backup::sequel::first_mark;

/// Adds a beat that was closed and fixed at these seconds.
async fn add(archive: &Archive, term: &mut Term<'_>, seconds: [Millis; 2], records: &[Record]) -> Result<()> {
    let [closed_ms, fixed_ms] = seconds.map(|it| it * 1_000);
    let undated = manifest(archive, term, term.next_number(), 1, records).await?;
    term.add(Manifest { closed_ms, fixed_ms, ..undated }.signed(&signer())).await
}

async fn dated(seconds: impl IntoIterator<Item = Millis>) -> Result<Archive> {
    let archive = open(Arc::new(InMemory::new()));
    let mut term = Term::claim(&archive).await?;
    for second in seconds {
        add(&archive, &mut term, [second; 2], &sets(0..1, 0)).await?;
    }
    Ok(archive)
}

async fn beat_at(archive: &Archive, unix_ms: Millis) -> Option<u64> {
    archive.at(Moment::Time(unix_ms), 0).await.ok().map(|[last, _]| last.beat)
}

#[test]
fn a_time_is_refused_while_an_empty_beat_was_held_up_unless_nothing_was_written() {
    for (records, expected) in [(1, None), (0, Some(0))] {
        run(async |archive| {
            let mut term = Term::claim(&archive).await?;
            for (seconds, records) in [([10, 10], 1), ([11, 36], 0), ([36, 36], records)] {
                add(&archive, &mut term, seconds, &sets(0..records, 0)).await?;
            }
            assert_eq!(
                [beat_at(&archive, 11_500).await, beat_at(&archive, 35_000).await],
                [Some(0), expected]
            );
            Ok(())
        });
    }
}

/// Beat `n` truly ends at second `START + n`. For a while the feeder's date is wrong.
#[test]
fn a_date_that_was_once_wrong_neither_moves_a_restore_nor_lets_later_beats_be_pruned() {
    const START: u64 = 1_000_000;
    run(async |_| {
        for seed in 0..200_u32 {
            let [from, length, offset, last, ..] = Hash::of("test", &seed).0.map(u64::from);
            let (from, last) = (1 + from % 12, last % 23);
            let offset = [-900_000, -600, -5, 0, 5, 600, 900_000][offset as usize % 7];
            let wrong = |beat| if (from..=from + length % 9).contains(&beat) { offset } else { 0 };
            let archive =
                dated((0..24).map(|beat| (START + beat).saturating_add_signed(wrong(beat)))).await?;
            let unix_ms = (START + last) * 1_000 + 500;
            let found = beat_at(&archive, unix_ms).await;
            assert!(found == Some(last) || (found.is_none() && offset != 0), "seed {seed}: {found:?}");
            let deleted = prune(&archive, Moment::Time(unix_ms)).await.unwrap_or(0);
            assert!(
                deleted == last + 1 || (deleted <= last && offset != 0 && from <= last + 1),
                "seed {seed}: {deleted}"
            );
            _ = prune(&archive, Moment::Time(unix_ms)).await;
            assert!(archive.ends().await?.0 <= last + 1, "seed {seed}");
        }
        Ok(())
    });
}

#[test]
fn a_stall_does_not_pass_for_the_correction_of_a_date() {
    run(async |_| {
        let archive = dated([10, 11, 6, 7, 15, 16, 17]).await?;
        assert_eq!(beat_at(&archive, 16_500).await, None);
        Ok(())
    });
}

#[test]
fn a_prune_that_a_date_far_ahead_would_stop_for_good_says_so() {
    run(async |_| {
        let archive = dated([1, 2, 900_000, 4, 5, 6]).await?;
        let refusal = format!("{:#}", prune(&archive, Moment::Time(5_500)).await.unwrap_err());
        assert!(refusal.contains("(beat:4)"), "{refusal}");
        assert_eq!(prune(&archive, Moment::Beat(4)).await?, 5);
        Ok(())
    });
}

#[test]
fn a_backups_marks_are_found_whatever_the_dates() {
    run(async |archive| {
        let (id, mut term) = (SnapshotId(7), Term::claim(&archive).await?);
        let lower = Span { start: "".into(), end: Some("m".into()) };
        let upper = Span { start: "m".into(), end: None };
        for (second, span) in
            [(90_000, None), (1, Some(lower)), (90_002, Some(upper)), (3, None), (90_004, None)]
        {
            let marks = Vec::from_iter(span.map(|span| record(1, "", Change::Snapshot { id, span })));
            add(&archive, &mut term, [second; 2], &marks).await?;
        }
        assert_eq!(first_mark(&archive, id, 0..=4).await?, Some(1));
        assert_eq!(first_mark(&archive, SnapshotId(8), 0..=4).await?, None);
        Ok(())
    });
}

#[test]
fn a_planned_switch_waits_for_a_beat_that_was_closed_after_it_began_however_late_the_dates() {
    run(async |archive| {
        let mut term = Term::claim(&archive).await?;
        let mut add = async |beat, closed_after| {
            let next = Manifest { closed_after, ..manifest(&archive, &term, beat, 1, &[]).await? };
            term.add(next.signed(&signer())).await
        };
        add(100, 99).await?;
        let feed = async {
            // The first two were on their way already.
            for (beat, closed_after) in [(101, 99), (102, 100), (103, 101), (104, 103)] {
                tokio::time::sleep(Duration::from_millis(1)).await;
                add(beat, closed_after).await?;
            }
            Ok(())
        };
        assert_eq!(futures_util::try_join!(archive.await_present(5_000), feed)?.0.beat, 103);
        Ok(())
    });
}
