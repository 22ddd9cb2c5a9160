//! A charter's bytes, which operators' signatures, the cluster's id and every map's digest cover.
//!
//! ```text
//! rules 1     number, operators, operators needed, members, limits
//! any later   the same, then operators' names, extensions
//! rules 3, 4  its extensions hold the purgers and the vouched starts, unless both are empty
//! rules 4     or those two and the hash of the charter that it follows
//!             or those two, that hash if there is one, and the date at which its epoch lapses
//! rules 5     or those two, 32 zeros, that hash and that date if it has them, and its own settings unless all are empty
//! rules 7     or all of those, empty or not, and then its own settings unless all are empty
//! ```
//!
//! The first charters had no field for a version of the rules, so it travels in the upper half of the number,
//! counted from zero. An integer's encoding does not depend on its width, so those charters keep their bytes.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Charter, Recent, RulesVersion, Seventh, usual_keep_feed_ms};
use crate::{Bytes, Hash, Millis, ProcessId, codec};

/// The part that every charter has, and the part that the first ones lack.
const PARTS: usize = 2;

type Settings = (BTreeSet<ProcessId>, BTreeMap<ProcessId, u64>, Option<Hash>, Option<Millis>, Fifth, Seventh);

/// What the fifth rules add.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Fifth {
    sites: BTreeMap<String, BTreeSet<ProcessId>>,
    recent: Vec<Recent>,
    feeders: BTreeSet<ProcessId>,
    /// Unless it is the usual time.
    keep_feed_ms: Option<Millis>,
}

/// `None` if there is nothing to write.
fn write_settings(
    purgers: &BTreeSet<ProcessId>,
    vouched_starts: &BTreeMap<ProcessId, u64>,
    follows: Option<Hash>,
    lapses_ms: Option<Millis>,
    fifth: &Fifth,
    seventh: &Seventh,
) -> Option<Vec<u8>> {
    // The zeros keep these bytes from being a valid encoding in any of the forms below.
    let up_to_fifth = (purgers, vouched_starts, Hash::default(), follows, lapses_ms, fifth);
    if !seventh.is_empty() {
        return Some(codec::encode(&(up_to_fifth, seventh)));
    }
    if *fifth != Fifth::default() {
        return Some(codec::encode(&up_to_fifth));
    }
    if let Some(lapses_ms) = lapses_ms {
        return Some(codec::encode(&(purgers, vouched_starts, follows, lapses_ms)));
    }
    match follows {
        Some(hash) => Some(codec::encode(&(purgers, vouched_starts, hash))),
        None if purgers.is_empty() && vouched_starts.is_empty() => None,
        None => Some(codec::encode(&(purgers, vouched_starts))),
    }
}

/// Any bytes but the one encoding of some settings stay extensions, for which the rules refuse the charter.
fn read_settings(extensions: &[u8]) -> Option<Settings> {
    let earlier: [Result<_, _>; 4] = [
        codec::decode(extensions).map(|(purgers, starts)| (purgers, starts, None, None, Fifth::default())),
        codec::decode(extensions)
            .map(|(purgers, starts, hash)| (purgers, starts, Some(hash), None, Fifth::default())),
        codec::decode(extensions)
            .map(|(purgers, starts, hash, ms)| (purgers, starts, hash, Some(ms), Fifth::default())),
        codec::decode(extensions)
            .map(|(purgers, starts, Hash(_), hash, ms, fifth)| (purgers, starts, hash, ms, fifth)),
    ];
    let earlier = earlier
        .into_iter()
        .flatten()
        .map(|(purgers, starts, hash, ms, fifth)| (purgers, starts, hash, ms, fifth, Seventh::default()));
    let latest = codec::decode(extensions).map(|(purgers, starts, Hash(_), hash, ms, fifth, seventh)| {
        (purgers, starts, hash, ms, fifth, seventh)
    });
    earlier.chain(latest).find(|(purgers, vouched_starts, follows, lapses_ms, fifth, seventh): &Settings| {
        fifth.keep_feed_ms != Some(usual_keep_feed_ms())
            && write_settings(purgers, vouched_starts, *follows, *lapses_ms, fifth, seventh)
                .is_some_and(|bytes| bytes == extensions)
    })
}

impl Serialize for Charter {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self {
            number,
            rules,
            operators,
            operator_names,
            operators_needed,
            members,
            limits,
            purgers,
            vouched_starts,
            follows,
            lapses_ms,
            sites,
            recent,
            feeders,
            keep_feed_ms,
            seventh,
            extensions,
        } = self;
        let numbers = u64::from(rules.0.wrapping_sub(1)) << u32::BITS | u64::from(*number);
        let mut parts = to.serialize_tuple(PARTS)?;
        parts.serialize_element(&(numbers, operators, operators_needed, members, limits))?;
        if *rules != RulesVersion::V1 {
            let fifth = Fifth {
                sites: sites.clone(),
                recent: recent.clone(),
                feeders: feeders.clone(),
                keep_feed_ms: Some(*keep_feed_ms).filter(|&ms| ms != usual_keep_feed_ms()),
            };
            let settings = write_settings(purgers, vouched_starts, *follows, *lapses_ms, &fifth, seventh)
                .map(Bytes::from);
            parts.serialize_element(&(operator_names, settings.as_ref().unwrap_or(extensions)))?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Charter {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() { Self::deserialize(from) } else { from.deserialize_tuple(PARTS, Parts) }
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Charter;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a charter")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Charter, A::Error> {
        let cut_short = || A::Error::custom("the charter is cut short");
        let (numbers, operators, operators_needed, members, limits): (u64, _, _, _, _) =
            parts.next_element()?.ok_or_else(cut_short)?;
        let (number, rules) = (numbers as u32, RulesVersion(((numbers >> u32::BITS) as u32).wrapping_add(1)));
        let (operator_names, extensions): (_, Bytes) = match rules {
            RulesVersion::V1 => Default::default(),
            _ => parts.next_element()?.ok_or_else(cut_short)?,
        };
        let has_settings = (RulesVersion::V3..=RulesVersion::NEWEST).contains(&rules);
        let settings = has_settings.then(|| read_settings(&extensions)).flatten();
        let extensions = if settings.is_some() { Bytes::new() } else { extensions };
        let (purgers, vouched_starts, follows, lapses_ms, fifth, seventh) = settings.unwrap_or_default();
        Ok(Charter {
            number,
            rules,
            operators,
            operator_names,
            operators_needed,
            members,
            limits,
            purgers,
            vouched_starts,
            follows,
            lapses_ms,
            sites: fifth.sites,
            recent: fifth.recent,
            feeders: fifth.feeders,
            keep_feed_ms: fifth.keep_feed_ms.unwrap_or(usual_keep_feed_ms()),
            seventh,
            extensions,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Member, PublicKey, Role};

    fn charter() -> Charter {
        let members = vec![Member::new("n1".into(), Role::Node, PublicKey([1; 32]))];
        Charter { number: u32::MAX, ..Charter::new(vec![PublicKey([2; 32])], 1, members, Limits::default()) }
    }

    #[test]
    fn a_charter_under_the_first_rules_keeps_the_bytes_that_it_had_without_a_version() {
        let old = Charter { rules: RulesVersion::V1, ..charter() };
        let bytes = codec::encode(&(old.number, &old.operators, 1u8, &old.members, &old.limits));
        assert_eq!(codec::encode(&old), bytes);
        assert_eq!(codec::decode(&bytes), Ok(old));
    }

    #[test]
    fn the_third_rules_keep_their_settings_where_an_older_program_expects_extensions() {
        let third = Charter { rules: RulesVersion::V3, purgers: [ProcessId(5)].into(), ..charter() };
        let opaque = Charter { purgers: [].into(), extensions: vec![1, 5, 0].into(), ..third.clone() };
        assert_eq!(codec::encode(&third), codec::encode(&opaque));
        assert_eq!(codec::decode(&codec::encode(&third)), Ok(third));
    }

    #[test]
    fn the_fourth_rules_add_the_hash_of_the_charter_before() {
        let plain = Charter { rules: RulesVersion::V4, ..charter() };
        let bound = Charter { follows: Some(plain.hash()), ..plain.clone() };
        assert_ne!(bound.hash(), plain.hash());
        assert_eq!(codec::decode(&codec::encode(&bound)), Ok(bound));
    }

    #[test]
    fn the_fourth_rules_add_the_date_at_which_an_epoch_lapses() {
        for (follows, date_ms) in [(None, 0), (None, Millis::MAX), (Some(charter().hash()), 1)] {
            let dated = Charter { rules: RulesVersion::V4, follows, lapses_ms: Some(date_ms), ..charter() };
            assert_eq!(codec::decode(&codec::encode(&dated)), Ok(dated));
        }
    }

    #[test]
    fn sites_of_any_length_are_never_read_as_a_hash_or_a_date() {
        for length in 1..64 {
            let mut sited = charter();
            sited.set_site(ProcessId(0), Some(&"s".repeat(length)));
            assert_eq!(codec::decode(&codec::encode(&sited)), Ok(sited));
        }
    }

    #[test]
    fn a_charter_under_unknown_rules_is_read_whole_so_that_its_signatures_can_be_checked() {
        let mut later = Charter { rules: RulesVersion(99), extensions: "more".into(), ..charter() };
        later.operator_names.insert(later.operators[0], "ada".into());
        assert_eq!(codec::decode(&codec::encode(&(&later, 7u8))), Ok((later, 7u8)));
    }
}
