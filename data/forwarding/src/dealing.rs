//! Which forwarders an origin uses for each cell.
//!
//! It is only a choice. A forwarder passes messages to any node, so processes whose charters differ lose nothing but packets.

use countersign_types::{Charter, Feature, ProcessId, Role};
use smallvec::SmallVec;

use crate::limits::{FORWARDERS_PER_PAIR, SECONDS};

/// A cell's forwarders, the usual one first.
pub type Pair = SmallVec<[ProcessId; 2]>;

/// A pair for each of the charter's cells, from the origin's own site, and in two racks if it has them. There are none if the
/// site has fewer than `least` forwarders.
///
/// Readers go direct, so that a node sees whose key reads.
pub fn deal(charter: &Charter, origin: ProcessId, least: usize) -> Vec<Pair> {
    let member = |id: ProcessId| &charter.members[usize::from(id.0)];
    let site = charter.site(origin);
    let forwards = |&id: &ProcessId| {
        !member(id).address.is_empty() && !charter.has_given_up(id) && charter.site(id) == site
    };
    let all = Vec::from_iter(charter.with_role(Role::Router).filter(forwards));
    let cells = charter.cells().len();
    if !charter.has(Feature::Forwarders)
        || charter.role(origin) != Some(Role::Router)
        || cells < 2
        || all.len() < least.max(2)
    {
        return Vec::new();
    }
    let group = usize::from(origin.0) % (all.len() / (FORWARDERS_PER_PAIR * cells)).max(1);
    let pair = |place: usize| {
        let first = all[place % all.len()];
        let others = || all.iter().copied().cycle().skip(place % all.len() + 1).take(all.len() - 1);
        let mut seconds = Vec::from_iter(others().filter(|&id| member(id).rack != member(first).rack));
        if seconds.is_empty() {
            seconds.extend(others());
        }
        seconds.truncate(SECONDS);
        Pair::from_buf([first, seconds[place / all.len() % seconds.len()]])
    };
    (group * cells..).take(cells).map(pair).collect()
}
