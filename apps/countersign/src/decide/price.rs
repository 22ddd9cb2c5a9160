//! What a change of cells costs: the data that moves, the time that takes, and what nodes reach that an attacker chooses.

use std::time::Duration;

use bytesize::ByteSize;
use countersign_rules::{Map, Nodes, chosen_nodes};
use countersign_types::Millis;
use countersign_types::status::Status;
use serde::Serialize;

use crate::output::say;

/// The larger of the two sets of nodes that are shown, unless it is more than a third of all.
const MANY_CHOSEN: usize = 9;

#[derive(Serialize)]
pub struct Price {
    ranges: u64,
    copies: u64,
    steps: u64,
    bytes: u64,
    /// Otherwise every range is taken to be as large as the charter lets it be.
    is_measured: bool,
    /// If nothing fails, and nodes copy at the charter's rate.
    time_ms: Millis,
    is_held: bool,
    /// Empty unless the size of cells changes.
    chosen: Vec<Reach>,
}

/// The ranges in which so many chosen nodes are a majority.
#[derive(Serialize)]
struct Reach {
    nodes: usize,
    now: usize,
    afterwards: usize,
}

/// The mean size of a copy, by the nodes' own accounts.
pub fn copy_bytes<Keys>(status: &Status<Keys>) -> Option<u64> {
    status.stored_bytes.checked_div(status.nodes.iter().map(|node| u64::from(node.copies)).sum())
}

impl Price {
    /// `map` has the new charter, and its ranges still lie where they were. `None` if no range waits for the dial.
    pub fn of(map: &Map, is_resized: bool, copy_bytes: Option<u64>) -> Option<Self> {
        let (charter, forecast) = (map.charter(), map.forecast());
        let each = copy_bytes.unwrap_or(charter.limits.range_bytes);
        let copying_ms =
            forecast.copies_in_turn.saturating_mul(1_000 * each) / charter.limits.repair_bytes_per_s;
        (forecast.ranges > 0).then(|| Self {
            ranges: forecast.ranges,
            copies: forecast.copies,
            steps: forecast.steps,
            bytes: forecast.copies.saturating_mul(each),
            is_measured: copy_bytes.is_some(),
            time_ms: copying_ms.max(forecast.least_ms),
            is_held: charter.seventh.cells.is_held,
            chosen: if is_resized { reach(map) } else { Vec::new() },
        })
    }

    pub fn show(&self) {
        let Self { ranges, copies, steps, .. } = self;
        let (bytes, about) = (ByteSize(self.bytes), if self.is_measured { "about" } else { "at most" });
        let steps = if *steps == 1 { "one step".into() } else { format!("{steps} steps") };
        say(format_args!("then the dial moves {ranges} ranges in {steps}: {copies} copies, {about} {bytes}"));
        if !self.is_measured {
            say("no node was asked for sizes, so that and the time count every range as full");
        }
        let time = humantime::format_duration(Duration::from_secs(self.time_ms.div_ceil(1_000)));
        let held = if self.is_held { ", once `draft cells --resume` is signed" } else { "" };
        say(format_args!("at the charter's rate and pace that takes {time} or more{held}"));
        for Reach { nodes, now, afterwards } in &self.chosen {
            say(format_args!(
                "{nodes} nodes that an attacker chooses are a majority in {now} ranges now, and in about {afterwards} afterwards"
            ));
        }
        if !self.chosen.is_empty() {
            say(
                "nodes that lie already can keep the ranges that they hold, and gain as many again from the move",
            );
        }
    }
}

fn reach(map: &Map) -> Vec<Reach> {
    let copies = usize::from(map.charter().limits.copies);
    let voters = |range| Nodes::from_iter(map.voters(range).iter().map(|seat| seat.node));
    let best_of_window = |range| Nodes::from_iter(map.window(range).into_iter().take(copies));
    let (now, afterwards) =
        (Vec::from_iter(map.ranges().map(voters)), Vec::from_iter(map.ranges().map(best_of_window)));
    let all = map.charter().with_role(countersign_types::Role::Node).count();
    let counts = [copies / 2 + 1].into_iter().chain((3 * MANY_CHOSEN <= all).then_some(MANY_CHOSEN));
    let reach = |nodes| Reach {
        nodes,
        now: chosen_nodes(&now, nodes).1,
        afterwards: chosen_nodes(&afterwards, nodes).1,
    };
    counts.map(reach).collect()
}

#[test]
fn the_price_of_first_cells_is_nearly_every_copy_and_a_wider_reach() {
    let mut bed = countersign_testbed::Testbed::new(90, 15, 9_000);
    bed.amend(|charter| (charter.seventh.cells.size, charter.seventh.cells.is_held) = (15, true));
    let [bound, price] = [None, Some(1 << 20)].map(|bytes| Price::of(&bed.map, true, bytes).unwrap());
    // A sixth of the copies are in their range's cell already.
    assert!(price.ranges > 8_900 && (22_000..23_500).contains(&price.copies), "{}", price.copies);
    assert_eq!((price.bytes, bound.bytes), (price.copies << 20, price.copies << 28));
    assert!(price.time_ms >= (price.steps - 1) * 60_000 && price.steps > 270 / 16);
    assert!(price.chosen.len() == 2 && price.chosen.iter().all(|it| it.afterwards > 2 * it.now));
}
