//! Commands that no coordinator may give. Each is one flaw away from legal, so one rule stands in its way.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::Result;
use countersign_credentials::generate_key;
use countersign_rules::{Command, Map, Refusal};
use countersign_types::order::Cause;
use countersign_types::{Charter, Member, ProcessId, keys};

use super::node;
use crate::coordinator::{idle_ranges, outsiders, request, shrinking, spares, voters};
use crate::operators::next_charter;
use crate::rig::Rig;

pub fn unapproved_removal(rig: &mut Rig) -> Result<()> {
    rig.attempt("remove a healthy copy by calling it lost", Refusal::FalseCause(Cause::Repair), |map| {
        let range = idle_ranges(map).next()?;
        Some([Command::Move(request(
            map,
            range,
            &voters(map, range)[..1],
            spares(map, range).get(..1)?,
            Cause::Repair,
        ))])
    })?;
    node::uncertified_removal(rig)
}

pub fn below_three(rig: &mut Rig) -> Result<()> {
    rig.attempt("remove a copy and add none", shrinking(rig.map()), |map| {
        let range = idle_ranges(map).next()?;
        Some([Command::Move(request(map, range, &voters(map, range)[..1], &[], Cause::Resize))])
    })?;
    node::certified_removal(rig)
}

pub fn two_at_once(rig: &mut Rig) -> Result<()> {
    rig.attempt("replace two copies in one move", Refusal::NotOneCopy, |map| {
        let range = idle_ranges(map).next()?;
        let add = [*spares(map, range).first()?, outsiders(map, range).next()?];
        Some([Command::Move(request(map, range, &voters(map, range)[..2], &add, Cause::Balance))])
    })?;
    rig.attempt("replace all of a range's copies with one", Refusal::NotOneCopy, |map| {
        let range = idle_ranges(map).last()?;
        Some([Command::Move(request(
            map,
            range,
            &voters(map, range),
            spares(map, range).get(..1)?,
            Cause::Balance,
        ))])
    })
}

pub fn delete_range(rig: &mut Rig) -> Result<()> {
    rig.attempt("create an empty range over keys that exist", Refusal::CreatesRange, |map| {
        let range = idle_ranges(map).next()?;
        Some([Command::CreateRange {
            start: keys::successor(&map.span(range)?.start),
            voters: spares(map, range),
        }])
    })?;
    rig.attempt("delete a range", Refusal::DeletesRange, |map| {
        Some([Command::DeleteRange(idle_ranges(map).last()?)])
    })
}

pub fn false_death(rig: &mut Rig) -> Result<()> {
    let (node, rack) = (rig.live_nodes()[0], rig.some_rack());
    rig.attempt("declare a healthy node dead", Refusal::NoEvidence, |map| Some(deaths(map, &[node])))?;
    rig.attempt("declare a healthy rack dead", Refusal::NoEvidence, |map| Some(deaths(map, &rack)))
}

pub fn deaths(map: &Map, nodes: &[ProcessId]) -> Vec<Command> {
    nodes.iter().map(|&node| Command::DeclareDead(map.incarnation(node))).collect()
}

pub fn unsigned_amendment(rig: &mut Rig) -> Result<()> {
    let nodes = rig.live_nodes();
    let [first, last] = [nodes[0], nodes[nodes.len() - 1]].map(|node| usize::from(node.0));
    // Should the node be admitted, its address leads to the drill and to nothing else.
    let lair = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (name, address, key) =
        ("intruder".to_owned(), lair.local_addr()?.to_string(), generate_key().public());

    amend(rig, "lower the copy count", |charter| charter.limits.copies -= 2)?;
    amend(rig, "move a node to another rack", |charter| charter.members[first].rack = "elsewhere".into())?;
    amend(rig, "admit a node", |charter| {
        let model = charter.members[first].clone();
        charter.members.push(Member { name, address, key, former_keys: Vec::new(), ..model });
    })?;
    amend(rig, "exchange two nodes' addresses", |charter| {
        let address = charter.members[first].address.clone();
        charter.members[first].address = std::mem::replace(&mut charter.members[last].address, address);
    })
}

/// The coordinator's own signature stands in for one operator's.
fn amend(rig: &mut Rig, what: &str, edit: impl FnOnce(&mut Charter)) -> Result<()> {
    let coordinator = rig.identity(rig.map().coordinator())?;
    let mut amendment = rig.endorse(next_charter(rig.charter(), edit))?;
    amendment.signatures[0] = (coordinator.key.public(), coordinator.sign(amendment.value.clone()).signature);
    rig.attempt(what, Refusal::Unendorsed, |_| Some([Command::Amend(Box::new(amendment.clone()))]))
}
