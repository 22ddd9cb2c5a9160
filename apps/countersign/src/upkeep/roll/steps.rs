//! Which processes a roll restarts together, and in what order.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use countersign_forwarding::{LEAST_FORWARDERS, deal};
use countersign_types::{Charter, ProcessId, Role};

use crate::upkeep::selection;

/// The roles that hold no copies. A step may have some of each.
const OTHERS: [Role; 4] = [Role::Approver, Role::Coordinator, Role::Reader, Role::Router];
/// A step takes one in this many of a site's routers, so the others have a third more clients. Approvers need as many steps.
const ROUTER_SHARE: usize = 4;

/// The members that run all the time. Of the readers, only feeders do.
pub fn processes(charter: &Charter) -> impl Iterator<Item = ProcessId> {
    let members = [Role::Node].into_iter().chain(OTHERS).flat_map(|role| charter.with_role(role));
    members.filter(|id| charter.role(*id) != Some(Role::Reader) || charter.feeders.contains(id))
}

#[derive(Debug)]
pub struct Step {
    pub title: String,
    pub processes: Vec<ProcessId>,
}

/// Nodes go first. A rack's go together, unless some range has two copies in one rack. Each later step has one approver, one
/// coordinator, one feeder and a share of the routers, as far as any are left. No step has both of a cell's forwarders.
pub fn plan(charter: &Charter, chosen: &[ProcessId], by_rack: bool) -> Result<Vec<Step>> {
    let with_role = |role| Vec::from_iter(charter.with_role(role).filter(|id| chosen.contains(id)));
    let named = |processes: Vec<ProcessId>| Step {
        title: Vec::from_iter(processes.iter().map(|&id| charter.name(id))).join(" "),
        processes,
    };
    let mut steps = Vec::new();
    for processes in selection::by_rack(charter, &with_role(Role::Node)) {
        let rack = &charter.members[usize::from(processes[0].0)].rack;
        match by_rack {
            true => steps.push(Step { title: format!("rack {rack}"), processes }),
            false => steps.extend(processes.into_iter().map(|id| named(vec![id]))),
        }
    }

    let pairs = charter.with_role(Role::Router).flat_map(|origin| deal(charter, origin, LEAST_FORWARDERS));
    let pairs = BTreeSet::from_iter(pairs.map(|pair| [pair[0].min(pair[1]), pair[0].max(pair[1])]));
    let mut later = BTreeMap::<usize, Vec<_>>::new();
    for role in OTHERS {
        let group = |id| charter.site(id).filter(|_| role == Role::Router);
        let mut taken = BTreeMap::<_, usize>::new();
        for id in with_role(role) {
            let name = charter.name(id);
            // Nodes keep their records while a feeder is away.
            ensure!(
                role == Role::Reader || charter.with_role(role).count() > 1,
                "nothing can stand in for {name}; add another, or give `--skip {name}` and restart it yourself"
            );
            let alike = charter.with_role(role).filter(|&other| group(other) == group(id)).count();
            let together = if role == Role::Router { alike.div_ceil(ROUTER_SHARE) } else { 1 };
            // Sites take turns where each has only one, since that may be all the routers.
            let turns = group(id).filter(|_| alike > 1);
            let has_room = |step: &usize| {
                let others = later.get(step).into_iter().flatten();
                taken.get(&(turns, *step)).is_none_or(|&count| count < together)
                    && others.copied().all(|other| !pairs.contains(&[id.min(other), id.max(other)]))
            };
            let step = (0..).find(has_room).expect("an empty step has room");
            later.entry(step).or_default().push(id);
            *taken.entry((turns, step)).or_default() += 1;
        }
    }
    Ok(steps.into_iter().chain(later.into_values().map(named)).collect())
}

#[cfg(test)]
mod tests {
    use countersign_testbed::{genesis, member};

    use super::*;

    fn with_routers(nodes: usize, racks: usize, routers: usize) -> Charter {
        let mut charter = genesis(nodes, racks, 1).charter;
        charter.members.retain(|it| it.role != Role::Router);
        charter.members.extend((0..routers).map(|at| member(format!("r{at}"), Role::Router, String::new())));
        charter
    }

    /// How many of this role each step takes.
    fn sizes(charter: &Charter, by_rack: bool, role: Role) -> Vec<usize> {
        let steps = plan(charter, &Vec::from_iter(processes(charter)), by_rack).unwrap();
        let count = |step: &Step| step.processes.iter().filter(|&&id| charter.role(id) == Some(role)).count();
        steps.iter().map(count).collect()
    }

    #[test]
    fn nodes_go_by_the_rack_only_if_racks_part_every_range() {
        let charter = &with_routers(6, 3, 2);
        assert_eq!(sizes(charter, true, Role::Node), [2, 2, 2, 0, 0, 0, 0]);
        assert_eq!(sizes(charter, false, Role::Node), [1, 1, 1, 1, 1, 1, 0, 0, 0, 0]);
    }

    #[test]
    fn the_largest_cluster_takes_a_step_for_each_rack_and_four_more() {
        let charter = &with_routers(450, 30, 60);
        assert_eq!(sizes(charter, true, Role::Router)[29..], [0, 15, 15, 15, 15]);
        assert_eq!(sizes(charter, true, Role::Approver)[29..], [0, 1, 1, 1, 1]);
        assert_eq!(sizes(charter, true, Role::Coordinator).iter().max(), Some(&1));
    }

    #[test]
    fn no_step_takes_both_of_a_cells_forwarders() {
        for (nodes, routers) in [(30, 8), (90, 12), (450, 30), (450, 60), (450, 8)] {
            let mut charter = with_routers(nodes, 30, routers);
            charter.members.iter_mut().for_each(|it| it.address = format!("{}:1", it.name));
            charter.deal_cells(15);
            let pairs = deal(&charter, charter.by_name("r0").unwrap(), LEAST_FORWARDERS);
            let steps = plan(&charter, &Vec::from_iter(charter.with_role(Role::Router)), true).unwrap();
            assert!(!pairs.is_empty() && steps.len() <= 5, "{steps:?}");
            for Step { processes, .. } in steps {
                assert!(
                    pairs.iter().all(|pair| !pair.iter().all(|id| processes.contains(id))),
                    "{processes:?}"
                );
            }
        }
    }

    #[test]
    fn no_step_takes_all_routers_or_all_of_a_sites_several() {
        for (sites, expected) in [(&["a", "b"][..], [1, 1, 0, 0]), (&["a", "a", "b", "b"], [2, 2, 0, 0])] {
            let mut charter = with_routers(3, 3, sites.len());
            for (id, site) in Vec::from_iter(charter.with_role(Role::Router)).into_iter().zip(sites) {
                charter.set_site(id, Some(site));
            }
            assert_eq!(sizes(&charter, true, Role::Router)[3..], expected);
        }
    }
}
