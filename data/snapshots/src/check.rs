//! Looks for a range that depends on nodes which were not armed, a piece of the map at a time.

use countersign_types::{Bytes, RangeId};

/// The nodes that count only become more within a round, so a range that has passed is not looked at again. It goes by keys, so
/// none escapes by a split or a merge.
#[derive(Default)]
pub struct Check {
    pub reached: Bytes,
    /// The range that it has reached has not passed.
    pub is_stopped: bool,
}

impl Check {
    /// Returns whether all have passed. `onward` begins with the range that it has reached.
    pub fn advance<'a>(
        &mut self,
        (onward, most): (impl Iterator<Item = (RangeId, &'a [u8])>, usize),
        is_unguarded: impl Fn(RangeId) -> bool,
    ) -> bool {
        let next = onward.enumerate().find(|&(at, (range, _))| at == most || is_unguarded(range));
        let Some((_, (range, start))) = next else { return true };
        *self = Self { reached: Bytes::copy_from_slice(start), is_stopped: is_unguarded(range) };
        false
    }
}

#[test]
fn a_range_stops_it_wherever_it_lies_among_the_pieces_and_only_until_it_passes() {
    let starts = Vec::from_iter((0..7).map(|it| [it]));
    for unguarded in 0..7 {
        let mut check = Check::default();
        let mut advance = |unguarded| {
            let first = check.reached.first().copied().unwrap_or(0);
            let onward = (0..).map(RangeId).zip(starts.iter().map(|it| &it[..])).skip(first.into());
            (check.advance((onward, 3), |range| range.0 == unguarded), check.is_stopped)
        };
        let seen = [(); 4].map(|()| advance(unguarded));
        assert!(seen.iter().all(|it| !it.0) && seen[3].1, "{unguarded}: {seen:?}");
        assert_eq!(seen[0].1, unguarded <= 3, "it looks at one piece");
        assert!([(); 3].map(|()| advance(7))[2].0);
    }
}
