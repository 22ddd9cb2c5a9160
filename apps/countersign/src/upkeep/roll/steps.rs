//! Which processes a roll restarts together, and in what order.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use countersign_types::{Charter, ProcessId, Role};

/// Routers come last, since only their restarts close clients' connections.
const ROLES: [Role; 5] = [Role::Node, Role::Approver, Role::Coordinator, Role::Reader, Role::Router];

/// The members that run all the time. Of the readers, only feeders do.
pub fn processes(charter: &Charter) -> impl Iterator<Item = ProcessId> {
    let members = ROLES.into_iter().flat_map(|role| charter.with_role(role));
    members.filter(|id| charter.role(*id) != Some(Role::Reader) || charter.feeders.contains(id))
}

#[derive(Debug)]
pub struct Step {
    pub title: String,
    pub processes: Vec<ProcessId>,
}

/// A rack's nodes go together, unless some range has two copies in one rack. Every other process goes alone.
pub fn plan(charter: &Charter, chosen: &[ProcessId], by_rack: bool) -> Result<Vec<Step>> {
    let mut steps = Vec::<Step>::new();
    for role in ROLES {
        let mut places = BTreeMap::new();
        for (id, member) in charter.serving().filter(|(id, it)| it.role == role && chosen.contains(id)) {
            let name = &member.name;
            // Nodes keep their records while a feeder is away.
            ensure!(
                role == Role::Reader || charter.with_role(role).count() > 1,
                "nothing can stand in for {name}; add another, or give `--skip {name}` and restart it yourself"
            );
            let title =
                if role == Role::Node && by_rack { format!("rack {}", member.rack) } else { name.clone() };
            let place = *places.entry(title.clone()).or_insert(steps.len());
            if place == steps.len() {
                steps.push(Step { title, processes: Vec::new() });
            }
            steps[place].processes.push(id);
        }
    }
    Ok(steps)
}

#[test]
fn nodes_go_by_the_rack_only_if_racks_part_every_range() {
    let charter = &countersign_testbed::genesis(6, 3, 1).charter;
    let chosen =
        Vec::from_iter([Role::Approver, Role::Node].into_iter().flat_map(|it| charter.with_role(it)));
    let sizes = |by_rack| {
        Vec::from_iter(plan(charter, &chosen, by_rack).unwrap().iter().map(|it| it.processes.len()))
    };
    assert_eq!(sizes(true), [2, 2, 2, 1, 1, 1, 1]);
    assert_eq!(sizes(false), [1; 10]);
}
