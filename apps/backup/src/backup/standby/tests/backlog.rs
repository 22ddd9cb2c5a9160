//! Reading an archive in memory.

use std::sync::Arc;

use anyhow::Result;
use countersign_types::Span;
use countersign_types::feed::{Change, Record};
use object_store::memory::InMemory;

use crate::backup::standby::backlog::{Obstacle, Reader};
use crate::feed::archive::{Archive, PIECES, name};
use crate::feed::limits::{INLINE_BYTES, PIECE_BYTES, PIECES_AHEAD};
use crate::feed::term::Term;
use crate::feed::tests::{manifest, open, record, signer};

/// Adds 1 to `a` and to `z`, and sets a key to something that does not compress.
fn payments(numbers: std::ops::Range<u64>, value_bytes: usize) -> Vec<Record> {
    let mut value = vec![0; value_bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut value);
    let add = |key: &'static str| Change::Add { key: key.into(), delta: 1 };
    let payment = |number| {
        let set = Change::Set { key: "note".into(), value: value[..].into() };
        Record { changes: vec![add("a"), add("z"), set.clone()], ..record(number, "a", set) }
    };
    numbers.map(payment).collect()
}

/// The first beat is empty, and the fourth has more pieces than are fetched at once.
fn with_archive(test: impl AsyncFnOnce(Reader) -> Result<()>) {
    let run = async {
        let (archive, signer): (Archive, _) = (open(Arc::new(InMemory::new())), signer());
        let mut term = Term::claim(&archive).await?;
        for beat in 0..6 {
            let records = match beat {
                0 => Vec::new(),
                3 => payments(0..PIECES_AHEAD as u64 + 2, PIECE_BYTES),
                _ => payments(0..10, INLINE_BYTES),
            };
            let shares = if beat == 3 { 1 } else { 2 };
            term.add(manifest(&archive, &term, beat, shares, &records).await?.signed(&signer)).await?;
        }
        test(Reader { archive: &archive, signers: &[signer.key.public()], own: None, ranges: 1, threads: 3 })
            .await
    };
    countersign_tools::http::run_with_threads(run).unwrap();
}

/// The sums for `a` and `z` of all that is handed over, the last manifest that is, and whether it met an obstacle.
async fn read(reader: &Reader<'_>, end: u64) -> Result<([i64; 2], u64, bool)> {
    reader.read((reader.archive.require(0).await?, false), Some(end), async |mut backlog| {
        let (mut sums, mut reached, mut at) = ([0; 2], 0, (0, 0));
        loop {
            let mut window = backlog.take().await;
            for stretch in &window.stretches {
                assert!(std::mem::replace(&mut at, stretch.to.position()) <= stretch.from.position());
                assert!(stretch.fold.has_transacted);
                stretch
                    .fold
                    .deltas(&Span::default())
                    .for_each(|(key, it)| sums[usize::from(key == "z")] += it);
            }
            reached = window.reached.take().map_or(reached, |it| it.number);
            if let Some(end) = window.end.take() {
                return Ok((sums, reached, matches!(end?, Some(Obstacle::Unreadable(_)))));
            }
        }
    })
}

#[test]
fn beats_come_in_order_and_once_with_only_a_shares_own_keys_and_none_beyond_the_end() {
    with_archive(async |reader| {
        assert_eq!(read(&reader, 5).await?, ([50, 50], 5, false));
        assert_eq!(read(&reader, 6).await?, ([50, 50], 5, true), "a manifest is missing");
        let own = Some(vec![Span::prefixed(b"b"), Span::prefixed(b"z")]);
        assert_eq!(read(&Reader { own, ..reader }, 4).await?, ([0, 40], 4, false));
        Ok(())
    });
}

#[test]
fn nothing_is_handed_over_from_a_beat_that_lacks_a_piece_or_from_later_ones_or_from_a_stranger() {
    with_archive(async |reader| {
        let (vault, damaged) = (&reader.archive.vault, reader.archive.require(3).await?);
        let last = hex::encode(&damaged.pieces().last().unwrap().hash.0[..16]);
        vault.write(&format!("{}-{last}", name(PIECES, 3)), b"damaged".to_vec()).await?;
        assert_eq!(read(&reader, 5).await?, ([20, 20], 2, true));
        assert_eq!(read(&Reader { signers: &[], ..reader }, 5).await?, ([0, 0], 0, true));
        Ok(())
    });
}
