//! A range's bytes, which old blocks' digests fix. The first rules ended them with an optional activity, which is
//! encoded like the first two of [`Tail`].

use countersign_types::RangeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::range::{Range, Seconds};

#[derive(Serialize, Deserialize)]
enum Tail<A> {
    Idle,
    Active(A),
    ForMerges {
        is_loose: bool,
        merged_until: Seconds,
        heirs_from: RangeId,
        activity: Option<A>,
    },
    SinceV3 {
        is_loose: bool,
        merged_until: Seconds,
        heirs_from: RangeId,
        eldest_absorbed: RangeId,
        merge_ordered_until: Seconds,
        activity: Option<A>,
    },
}

impl Serialize for Range {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Range {
            start, voters, version, seed, changed_at, rests_until, whole_until, draws_repaid, ..
        } = self;
        let Range { eldest_absorbed, merge_ordered_until, .. } = *self;
        let tail = match (self.is_loose, self.merged_until, self.heirs_from, self.activity.as_ref()) {
            (is_loose, merged_until, heirs_from, activity)
                if eldest_absorbed.0 > 0 || merge_ordered_until > 0 =>
            {
                Tail::SinceV3 {
                    is_loose,
                    merged_until,
                    heirs_from,
                    eldest_absorbed,
                    merge_ordered_until,
                    activity,
                }
            }
            (false, 0, RangeId(0), activity) => activity.map_or(Tail::Idle, Tail::Active),
            (is_loose, merged_until, heirs_from, activity) => {
                Tail::ForMerges { is_loose, merged_until, heirs_from, activity }
            }
        };
        (start, voters, version, seed, changed_at, rests_until, whole_until, draws_repaid, tail).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Range {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (start, voters, version, seed, changed_at, rests_until, whole_until, draws_repaid, tail) =
            Deserialize::deserialize(from)?;
        let first = Range {
            start,
            voters,
            version,
            seed,
            changed_at,
            rests_until,
            whole_until,
            draws_repaid,
            ..Range::default()
        };
        Ok(match tail {
            Tail::Idle => first,
            Tail::Active(activity) => Range { activity: Some(activity), ..first },
            Tail::ForMerges { is_loose, merged_until, heirs_from, activity } => {
                Range { is_loose, merged_until, heirs_from, activity, ..first }
            }
            Tail::SinceV3 {
                is_loose,
                merged_until,
                heirs_from,
                eldest_absorbed,
                merge_ordered_until,
                activity,
            } => Range {
                is_loose,
                merged_until,
                heirs_from,
                eldest_absorbed,
                merge_ordered_until,
                activity,
                ..first
            },
        })
    }
}
