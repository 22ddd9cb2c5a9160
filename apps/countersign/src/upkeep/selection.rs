//! Naming processes on a command line, one by one or by the rack or the site.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use countersign_rules::Map;
use countersign_types::{Charter, Member, ProcessId, Role};

#[derive(Debug, clap::Args)]
pub struct Selection {
    /// Processes, by name
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Every storage node of this rack. May be repeated
    #[arg(long = "rack", value_name = "RACK")]
    racks: Vec<String>,
    /// Every storage node of this site. May be repeated
    #[arg(long = "site", value_name = "SITE")]
    sites: Vec<String>,
}

impl Selection {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.racks.is_empty() && self.sites.is_empty()
    }

    /// Members of any role that are not retired.
    pub fn members(&self, charter: &Charter) -> Result<Vec<ProcessId>> {
        self.among(charter, &charter.serving().collect::<Vec<_>>())
    }

    /// Storage nodes that are not retired.
    pub fn nodes(&self, charter: &Charter) -> Result<Vec<ProcessId>> {
        only_nodes(charter, self.members(charter)?)
    }

    /// Storage nodes, retired or not. A name that retired nodes had stands for them, and for a successor only if
    /// that is dead too, or has copies and does not run. A rack with retired nodes does not stand for a node that runs there now.
    pub fn lost_nodes(&self, map: &Map, runs: impl Fn(&str) -> bool) -> Result<Vec<ProcessId>> {
        let charter = map.charter();
        let members = Vec::from_iter((0..).map(ProcessId).zip(&charter.members));
        let mut lost = BTreeSet::new();
        for node in only_nodes(charter, self.among(charter, &members)?)? {
            let is_left = |&(id, it): &(ProcessId, &Member)| {
                it.name == charter.name(node) && charter.role(id).is_none()
            };
            let left = Vec::from_iter(members.iter().copied().filter(is_left).map(|(id, _)| id));
            let is_lost = map.is_dead(node) || (map.load(node).held > 0 && !runs(charter.name(node)));
            let rack = &charter.members[usize::from(node.0)].rack;
            let has_left_rack = |&(id, it): &(ProcessId, &Member)| {
                it.role == Role::Node && it.rack == *rack && charter.role(id).is_none()
            };
            let is_spared = !self.names.iter().any(|name| name == charter.name(node))
                && runs(charter.name(node))
                && members.iter().any(has_left_rack);
            lost.extend(((left.is_empty() && !is_spared) || is_lost).then_some(node));
            lost.extend(left);
        }
        Ok(Vec::from_iter(lost))
    }

    fn among(&self, charter: &Charter, members: &[(ProcessId, &Member)]) -> Result<Vec<ProcessId>> {
        ensure!(!self.is_empty(), "name some processes, or give --rack RACK or --site SITE");
        let mut chosen = Vec::new();
        for name in &self.names {
            chosen.push(
                members.iter().rfind(|(_, member)| member.name == *name).with_context(|| unknown(name))?.0,
            );
        }
        let racks = self.racks.iter().map(|rack| ("rack", rack));
        for (kind, name) in racks.chain(self.sites.iter().map(|site| ("site", site))) {
            let before = chosen.len();
            let is_inside = |id, node: &Member| {
                if kind == "rack" { node.rack == *name } else { charter.site(id) == Some(name) }
            };
            let inside =
                members.iter().filter(|&&(id, member)| member.role == Role::Node && is_inside(id, member));
            chosen.extend(inside.map(|(id, _)| id));
            ensure!(
                chosen.len() > before,
                "no node is in the {kind} {name:?}; `countersign status` lists the {kind}s"
            );
        }
        chosen.sort_unstable();
        chosen.dedup();
        Ok(chosen)
    }
}

pub fn serving(charter: &Charter, name: &str) -> Result<ProcessId> {
    charter.by_name(name).with_context(|| unknown(name))
}

fn unknown(name: &str) -> String {
    format!("the cluster has no {name:?}, or it is retired; `countersign charter --fetch` lists who it has")
}

fn only_nodes(charter: &Charter, chosen: Vec<ProcessId>) -> Result<Vec<ProcessId>> {
    for member in chosen.iter().filter_map(|&id| charter.member(id)) {
        ensure!(member.role == Role::Node, "{} is not a storage node; leave it out", member.name);
    }
    Ok(chosen)
}

#[test]
fn a_lost_node_can_be_named_although_a_successor_has_its_name() {
    use countersign_testbed::{Testbed, key};

    for holds_a_copy in [true, false] {
        let mut bed = Testbed::new(4, 4, 1);
        let is_fit = |&node: &ProcessId| (bed.map.load(node).held > 0) == holds_a_copy;
        let lost = bed.with_role(Role::Node).into_iter().find(is_fit).unwrap();
        let member = bed.map.charter().member(lost).unwrap().clone();
        bed.kill(&[lost]);
        bed.amend(|charter| {
            charter.members[usize::from(lost.0)].standing = countersign_types::Standing::Retired;
            charter.members.push(Member { key: key("successor").public(), ..member.clone() });
        });
        for (names, racks) in [(vec![member.name], vec![]), (vec![], vec![member.rack])] {
            assert_eq!(
                Selection { names, racks, sites: Vec::new() }.lost_nodes(&bed.map, |_| false).unwrap(),
                [lost]
            );
        }
    }
}

#[test]
fn a_named_successor_that_has_copies_is_lost_as_soon_as_it_does_not_run() {
    use countersign_testbed::{Testbed, genesis, key};

    let mut genesis = genesis(3, 3, 1);
    let members = &mut genesis.charter.members;
    let (retired, successor) = (ProcessId(0), ProcessId(members.len() as u16));
    members.push(Member { key: key("successor").public(), ..members[0].clone() });
    members[0].standing = countersign_types::Standing::Retired;
    let named = Selection { names: vec![members[0].name.clone()], racks: Vec::new(), sites: Vec::new() };
    let map = &Testbed::from_genesis(&genesis).map;
    assert_eq!(named.lost_nodes(map, |_| true).unwrap(), [retired]);
    assert_eq!(named.lost_nodes(map, |_| false).unwrap(), [retired, successor]);
}

#[test]
fn a_rack_with_retired_nodes_does_not_stand_for_those_that_run_there_now() {
    use countersign_testbed::{Testbed, genesis, key};

    let mut genesis = genesis(3, 3, 1);
    let (members, successor) = (&mut genesis.charter.members, ProcessId(0));
    let (retired, standing) = (ProcessId(members.len() as u16), countersign_types::Standing::Retired);
    members.push(Member { name: "old".into(), key: key("old").public(), standing, ..members[0].clone() });
    let (name, rack, other_rack) =
        (members[0].name.clone(), members[0].rack.clone(), members[1].rack.clone());
    let map = &Testbed::from_genesis(&genesis).map;
    let lost = |names, rack: &String, runs| {
        Selection { names, racks: vec![rack.clone()], sites: Vec::new() }.lost_nodes(map, |_| runs).unwrap()
    };
    assert_eq!(lost(vec![], &rack, true), [retired]);
    assert_eq!(lost(vec![], &rack, false), [successor, retired]);
    assert_eq!(lost(vec![name], &rack, true), [successor, retired]);
    assert_eq!(lost(vec![], &other_rack, true), [ProcessId(1)]);
}

/// The nodes of each rack. Racks come in the order of their first nodes in the charter, whichever are chosen.
pub fn by_rack(charter: &Charter, nodes: &[ProcessId]) -> Vec<Vec<ProcessId>> {
    let mut racks = Vec::<(&str, Vec<ProcessId>)>::new();
    for (id, member) in (0..).map(ProcessId).zip(&charter.members).filter(|(_, it)| it.role == Role::Node) {
        let place = racks.iter().position(|(rack, _)| *rack == member.rack).unwrap_or(racks.len());
        if place == racks.len() {
            racks.push((&member.rack, Vec::new()));
        }
        racks[place].1.extend(nodes.contains(&id).then_some(id));
    }
    racks.into_iter().map(|(_, nodes)| nodes).filter(|nodes| !nodes.is_empty()).collect()
}
