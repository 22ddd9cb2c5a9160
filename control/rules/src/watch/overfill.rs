//! Noticing an attacker that never leans.
//!
//! Failures leave some nodes full through nobody's fault, and a hostile coordinator can keep what they gave it
//! simply by not balancing. An honest one relieves such a node within minutes. So a node is reported once it
//! has stayed full for hours in which the balance budget had ample room to even out the whole cluster.
//!
//! This stops nothing, since balance is the cure, and so it is an approver's own view and not part of the map.

use std::collections::BTreeMap;

use countersign_types::order::Cause;
use countersign_types::{Millis, ProcessId, RangeId, Role};

use crate::{Map, Move, Refusal};

pub const OVERFILL_HOURS: u64 = 6;
/// The cluster counts as nearly even if the budget for this long would move all its surplus copies.
const AMPLE_MINUTES: u64 = OVERFILL_HOURS * 60 / 4;
const SAMPLE_MS: Millis = 60_000;

#[derive(Clone, Debug, Default)]
pub struct Overfill {
    full_since_ms: BTreeMap<ProcessId, Millis>,
    sample_at_ms: Millis,
}

impl Overfill {
    /// Call it often. It examines one node at most, and names it if it has been left full.
    pub fn poll(&mut self, map: &Map) -> Option<ProcessId> {
        let time_ms = map.time_ms();
        // The genesis has no time, so the first block would seem to come decades after it.
        if map.height() > 0 && time_ms >= self.sample_at_ms {
            self.sample_at_ms = time_ms.saturating_add(SAMPLE_MS);
            self.sample(map);
        }
        let is_overdue = |since_ms: Millis| time_ms.saturating_sub(since_ms) >= OVERFILL_HOURS * 3_600_000;
        let (&node, since_ms) = self.full_since_ms.iter_mut().find(|(_, since_ms)| is_overdue(**since_ms))?;
        *since_ms = time_ms;
        // With uneven racks, a node can be full for good.
        map.ranges_on(node).into_iter().any(|range| could_relieve(map, range, node)).then_some(node)
    }

    fn sample(&mut self, map: &Map) {
        let active = || map.charter.with_role(Role::Node).filter(|&node| map.layout.weight(node) > 0);
        let surplus_of =
            |node| u64::from(map.load(node).held.saturating_sub(map.shares().share(node, 100) + 1));
        let budget = u64::from(map.charter.limits.balance_moves_per_minute) * AMPLE_MINUTES;
        let is_ample = active().map(surplus_of).sum::<u64>() < budget;
        let since_ms = |node| self.full_since_ms.get(&node).copied().unwrap_or(map.time_ms());
        let full = active().filter(|&node| is_ample && map.shares().is_full(node));
        self.full_since_ms = full.map(|node| (node, since_ms(node))).collect();
    }
}

/// A coordinator cannot excuse itself by spending the budget on other moves.
fn could_relieve(map: &Map, range: RangeId, from: ProcessId) -> bool {
    let version = map.version(range).unwrap_or_default();
    map.window(range).into_iter().filter(|&to| !map.shares().leans(Some(from), to, Cause::Balance, &[])).any(
        |to| {
            let request = Move::new(range, version, from, to, Cause::Balance);
            matches!(map.check_move(&request), Ok(_) | Err(Refusal::OverBudget))
        },
    )
}
