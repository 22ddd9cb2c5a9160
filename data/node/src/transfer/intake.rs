//! Which images and missed entries this node takes in: a few at a time, the most endangered range first.
//!
//! A copy learns its image's size only from the first piece. So the node takes more at once as long as they turn out small.

use std::collections::BTreeSet;

use countersign_types::{Millis, RangeId};

use crate::limits::*;

/// An image's weight is its part of a full piece, in these units. One of several pieces is large.
const LARGE: usize = SMALL_IMAGES_PER_LARGE;

/// Entries wait neither for images nor for the rate of repair, since a range may need them to commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Entries,
    Images,
}

#[derive(Default)]
pub struct Intake {
    lanes: [Queue; 2],
    /// Bytes of images that have come and have not been charged yet.
    pub received_bytes: u64,
    /// How many of the smallest it may take at once.
    pub most_small: usize,
    /// The node is short of time for the moves of ranges that it votes in, which no other node can take from it.
    pub gives_way: bool,
}

#[derive(Default)]
struct Queue {
    /// By the number of other voters that work.
    waiting: BTreeSet<(usize, RangeId)>,
    rerank_at: Millis,
    /// The one that has waited longest for a piece comes first. Each has its weight once it has had one.
    running: Vec<(RangeId, Option<usize>)>,
    /// That of the latest images, and until when the next are expected to be like them.
    expected: Option<(usize, Millis)>,
}

impl Queue {
    fn expected_weight(&self) -> usize {
        let known = self.running.iter().filter_map(|&(_, weight)| weight);
        known.fold(self.expected.map_or(LARGE, |(weight, _)| weight), usize::max)
    }
}

impl Intake {
    pub fn add(&mut self, lane: Lane, range: RangeId, healthy_voters: usize) {
        self.lanes[1 - lane as usize].waiting.retain(|&(_, it)| it != range);
        self.lanes[1 - lane as usize].running.retain(|&(it, _)| it != range);
        self.lanes[lane as usize].waiting.insert((healthy_voters, range));
    }

    /// The ranges that may pull. `healthy_voters` is `None` for one that no longer wants to.
    pub fn running(
        &mut self,
        lane: Lane,
        now: Millis,
        healthy_voters: impl Fn(RangeId) -> Option<usize>,
    ) -> Vec<RangeId> {
        let queue = &mut self.lanes[lane as usize];
        let Queue { waiting, rerank_at, running, expected } = queue;
        if now >= *rerank_at {
            *rerank_at = now + RERANK_MS;
            *waiting =
                waiting.iter().filter_map(|&(_, range)| Some((healthy_voters(range)?, range))).collect();
        }
        expected.take_if(|(_, until)| now >= *until);
        for weight in running.extract_if(.., |it| healthy_voters(it.0).is_none()).filter_map(|it| it.1) {
            *expected = Some((weight.max(expected.map_or(LARGE, |it| it.0) / 2), now + HOLD_MS));
        }
        let most = match lane {
            Lane::Images if self.gives_way => 1,
            _ => (self.most_small / queue.expected_weight()).max(CONCURRENT_IMAGES),
        };
        while queue.running.len() < most
            && let Some((_, range)) = queue.waiting.pop_first()
        {
            queue.running.extend(queue.running.iter().all(|it| it.0 != range).then_some((range, None)));
        }
        queue.running.iter().map(|&(range, _)| range).collect()
    }

    pub fn has_images(&self) -> bool {
        !self.lanes[Lane::Images as usize].running.is_empty()
    }

    /// What the next pull is likely to bring.
    pub fn expected_bytes(&self, piece_bytes: usize) -> usize {
        (piece_bytes * self.lanes[Lane::Images as usize].expected_weight()).div_ceil(LARGE)
    }

    /// `is_whole` says that the piece is all of its image. Returns whether the range must queue again,
    /// because its image is large and the places for those are taken.
    pub fn note_piece(&mut self, range: RangeId, bytes: usize, is_whole: bool, piece_bytes: usize) -> bool {
        self.received_bytes += bytes as u64;
        let running = &mut self.lanes[Lane::Images as usize].running;
        let Some((_, was)) = running.extract_if(.., |it| it.0 == range).next() else { return false };
        let weight = if is_whole { (bytes * LARGE).div_ceil(piece_bytes).clamp(1, LARGE) } else { LARGE };
        let large = running.iter().filter(|it| it.1 == Some(LARGE)).count();
        let must_queue = !is_whole && was != Some(LARGE) && large >= CONCURRENT_IMAGES;
        running.extend((!must_queue).then_some((range, was.max(Some(weight)))));
        must_queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: usize = 1 << 20;

    /// Its first four images have been small, and have ended.
    fn after_small_images() -> (Intake, Vec<RangeId>) {
        let mut intake = Intake { most_small: CONCURRENT_IMAGES * LARGE, ..Intake::default() };
        (0..100).for_each(|range| intake.add(Lane::Images, RangeId(range), 2));
        let first = intake.running(Lane::Images, 0, |_| Some(2));
        assert_eq!(first.len(), CONCURRENT_IMAGES);
        first.iter().for_each(|&range| assert!(!intake.note_piece(range, 30_000, true, PIECE)));
        let next = intake.running(Lane::Images, 1, |range| (!first.contains(&range)).then_some(2));
        (intake, next)
    }

    #[test]
    fn small_images_are_taken_many_at_a_time() {
        assert_eq!(after_small_images().1.len(), CONCURRENT_IMAGES * SMALL_IMAGES_PER_LARGE);
    }

    #[test]
    fn a_node_that_gives_way_still_takes_one_image_and_its_missed_entries() {
        let mut intake = Intake { gives_way: true, ..Intake::default() };
        (0..9).for_each(|range| intake.add(Lane::Images, RangeId(range), 2));
        (9..18).for_each(|range| intake.add(Lane::Entries, RangeId(range), 2));
        let running = [Lane::Images, Lane::Entries].map(|lane| intake.running(lane, 0, |_| Some(2)).len());
        assert_eq!(running, [1, CONCURRENT_IMAGES]);
    }

    #[test]
    fn large_ones_among_them_queue_again_but_for_a_few() {
        let (mut intake, mut running) = after_small_images();
        running.retain(|&range| !intake.note_piece(range, PIECE, false, PIECE));
        assert_eq!(running.len(), CONCURRENT_IMAGES);
        assert!(running.iter().all(|&range| !intake.note_piece(range, PIECE, false, PIECE)));
        assert_eq!(intake.running(Lane::Images, 2, |_| Some(2)), running);
    }
}
