//! A map on the wire or on disk. It is decoded before its digest can be checked, so it may be any lie.

use std::sync::Arc;

use countersign_types::Charter;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Map;
use super::range::Range;
use super::state::State;
use crate::bounds::MAX_VOTERS;
use crate::check_charter;

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (&self.charter, &self.state, &self.ranges).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (charter, state, mut ranges) = <(Arc<Charter>, State, Vec<Range>)>::deserialize(from)?;
        check_charter(&charter).map_err(D::Error::custom)?;
        let is_sound = |range: &Range| {
            range.voters.len() <= MAX_VOTERS
                && range.holders().all(|node| charter.member(node).is_some())
                && (range.exists() || range.activity.is_none())
        };
        if !ranges.iter().all(is_sound) {
            return Err(D::Error::custom("a range has impossible members"));
        }
        if !ranges.iter().any(|range| range.exists() && range.start.is_empty()) {
            return Err(D::Error::custom("no range holds the first key"));
        }
        ranges.shrink_to_fit();
        Ok(Self::assemble(charter, state, ranges))
    }
}
