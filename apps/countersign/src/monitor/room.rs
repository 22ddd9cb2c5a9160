//! Whether each cell has the room to repair one of its nodes. Free space elsewhere in the cluster is of no use for that.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use countersign_types::status::{NodeState, NodeStatus};

use super::meanings::CELLS_FULL;
use super::problem::{Problem, listed};

pub fn problem(nodes: &[NodeStatus]) -> Option<Problem> {
    // A lost node's copies stay in its site.
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for node in nodes.iter().filter(|node| node.state == NodeState::Live && node.age_ms.is_some()) {
        node.cell
            .flatten()
            .into_iter()
            .for_each(|cell| groups.entry((cell, &node.site)).or_default().push(node));
    }
    let short = Vec::from_iter(groups.iter().filter_map(|((cell, _), nodes)| Some((cell, shortage(nodes)?))));
    let mut cells = Vec::from_iter(short.iter().map(|(cell, _)| cell.to_string()));
    cells.dedup();
    let summary = format!("Cells that lack the room to repair a node: {}.", listed(&cells)?);
    let details = Vec::from_iter(short.iter().map(|(cell, text)| format!("cell {cell}: {text}")));
    Some(CELLS_FULL.found(summary).with_detail(details.join("\n")))
}

/// The others would take the largest node's data in proportion to the copies that they have.
fn shortage(nodes: &[&NodeStatus]) -> Option<String> {
    let lost = nodes.iter().max_by_key(|node| node.stats.stored_bytes)?;
    let others = || nodes.iter().filter(|node| node.name != lost.name);
    let copies: u128 = others().map(|node| u128::from(node.copies)).sum();
    others().find_map(|node| {
        let part =
            (u128::from(lost.stats.stored_bytes) * u128::from(node.copies)).checked_div(copies)? as u64;
        let (name, free) = (&node.name, node.stats.free_bytes);
        (part > free).then(|| {
            format!(
                "without {}, {name} would take {}, and has {} free",
                lost.name,
                ByteSize(part),
                ByteSize(free)
            )
        })
    })
}

#[test]
fn a_cell_is_named_once_a_fellow_could_not_take_its_part_of_a_lost_node() {
    let named = |free_bytes, sites: u16, has_cells: bool| {
        let node = |number: u16| {
            let mut node =
                NodeStatus { name: format!("n{number}"), copies: 9, age_ms: Some(0), ..Default::default() };
            (node.state, node.cell) = (NodeState::Live, Some(has_cells.then_some(1 + number / 6)));
            node.site = number.checked_rem(sites).map(|site| site.to_string());
            (node.stats.stored_bytes, node.stats.free_bytes) =
                (500, if number == 6 { free_bytes } else { 999 });
            node
        };
        problem(&Vec::from_iter((0..12).map(node))).map(|problem| problem.advice.summary)
    };
    let second = Some("Cells that lack the room to repair a node: 2.".to_owned());
    assert_eq!([named(100, 0, true), named(99, 0, true), named(99, 0, false)], [None, second.clone(), None]);
    assert_eq!([named(250, 2, true), named(249, 2, true)], [None, second]);
}
