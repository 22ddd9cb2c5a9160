//! What routers report of failing requests, in words.

use std::collections::BTreeSet;

use countersign_types::status::{Failing, count_failing};
use countersign_types::wire::routers::Cause;

use super::Overview;
use crate::limits::*;

impl Overview {
    /// One sentence for each cause and node, from only our own words and the charter's names.
    pub fn failures(&self) -> Vec<String> {
        let alike = self.failing.chunk_by(|one, other| (one.cause, &one.node) == (other.cause, &other.node));
        alike.map(describe).collect()
    }
}

fn describe(alike: &[Failing]) -> String {
    let node = alike[0].node.as_deref().unwrap_or("a node");
    let why = match alike[0].cause {
        Cause::LeaderUnreachable => format!("{node} leads, and the router cannot reach it"),
        Cause::VotersUnreachable => "the router reaches no majority of the copies".to_owned(),
        Cause::NoAnswer => format!("{node} answers pings but not requests"),
        Cause::Unproved => "a copy that restarted waits for a silent node, or for `draft vouch`".to_owned(),
        Cause::NoLeader => "the copies answer, but none leads with a majority".to_owned(),
        Cause::Overloaded => format!("{node} is overloaded"),
        Cause::DiskFull => "disks are nearly full".to_owned(),
        Cause::TagFull => "a tag has outgrown its range".to_owned(),
    };
    let ranges: BTreeSet<_> = alike.iter().flat_map(|entry| &entry.ranges).collect();
    let ranges = list(ranges.iter().map(ToString::to_string), count_failing(alike));
    let routers = list(alike.iter().map(|entry| entry.router.clone()), alike.len() as u64);
    let seconds = alike.iter().map(|entry| entry.for_ms).max().unwrap_or(0) / 1_000;
    format!("{why}: requests through {routers} have failed for {seconds} s in ranges {ranges}")
}

fn list(names: impl Iterator<Item = String>, count: u64) -> String {
    let names: Vec<_> = names.take(NAMES_LISTED).collect();
    match count.saturating_sub(names.len() as u64) {
        0 => names.join(" "),
        more => format!("{} and {more} more", names.join(" ")),
    }
}
