//! What a charter means for the cluster, in sentences. For an amendment, only what is new.

use std::collections::BTreeMap;

use countersign_types::{Charter, Member, Millis, Role, Standing};

use super::limits::{self, Time};
use crate::output::word;

/// The members of a role that are neither draining nor retired.
pub fn active(charter: &Charter, role: Role) -> impl Iterator<Item = &Member> {
    charter.members.iter().filter(move |member| member.role == role && member.standing == Standing::Active)
}

/// How many active members of a role each rack has.
pub fn racks(charter: &Charter, role: Role) -> BTreeMap<&str, usize> {
    let mut racks = BTreeMap::new();
    active(charter, role).for_each(|member| *racks.entry(member.rack.as_str()).or_default() += 1);
    racks
}

/// The weight of the active nodes in each site that has any.
pub fn sites(charter: &Charter) -> BTreeMap<&str, u64> {
    let mut sites = BTreeMap::new();
    for (id, node) in
        charter.serving().filter(|(_, it)| it.role == Role::Node && it.standing == Standing::Active)
    {
        charter
            .site(id)
            .into_iter()
            .for_each(|site| *sites.entry(site).or_default() += u64::from(node.weight));
    }
    sites
}

pub fn consequences(was: Option<&Charter>, next: &Charter, now_ms: Millis) -> Vec<String> {
    let known = was.map(|was| facts(was, now_ms)).unwrap_or_default();
    facts(next, now_ms).into_iter().filter(|fact| !known.contains(fact)).collect()
}

fn facts(charter: &Charter, now_ms: Millis) -> Vec<String> {
    let (needed, operators) = (charter.operators_needed, charter.operators.len());
    let mut facts = vec![
        format!("any {needed} of the {operators} operators can change the cluster"),
        format!("only programs that know version {} of the rules can run", charter.rules),
    ];
    for role in [Role::Coordinator, Role::Router, Role::Observer, Role::Reader] {
        facts.push(format!("the number of {}s is {}", word(&role), charter.with_role(role).count()));
    }
    facts.extend(
        charter.seventh.is_fenced.then(|| "the cluster is fenced, and refuses every write".to_owned()),
    );
    facts.push(placement(charter));
    let sites = sites(charter);
    if sites.len() > 1 {
        let total = sites.values().sum::<u64>() as f64;
        let describe = |(site, weight): (&&str, &u64)| {
            format!("{site} ({:.1}% of the weight)", 100.0 * *weight as f64 / total)
        };
        facts.push(format!(
            "each range is spread over the sites {}",
            Vec::from_iter(sites.iter().map(describe)).join(", ")
        ));
    }
    facts.extend(limits::meanings(&charter.limits));
    facts.extend(holds(charter, now_ms));
    facts
}

/// Racks that are alike are listed together, so that a stray one stands alone.
fn placement(charter: &Charter) -> String {
    let mut sizes = BTreeMap::<&str, (usize, u64)>::new();
    for node in active(charter, Role::Node) {
        let (nodes, weight) = sizes.entry(&node.rack).or_default();
        (*nodes, *weight) = (*nodes + 1, *weight + u64::from(node.weight));
    }
    let total: u64 = sizes.values().map(|(_, weight)| weight).sum();
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    sizes.iter().for_each(|(rack, size)| alike.entry(*size).or_default().push(*rack));
    let describe = |((nodes, weight), racks): ((usize, u64), Vec<&str>)| {
        let percent = 100.0 * weight as f64 / total as f64;
        let plural = if nodes == 1 { "" } else { "s" };
        format!("{} (each with {nodes} node{plural} and {percent:.1}% of the weight)", racks.join(" "))
    };
    let groups: Vec<_> = alike.into_iter().map(describe).collect();
    format!("copies are spread over {} racks: {}", sizes.len(), groups.join(", "))
}

fn holds(charter: &Charter, now_ms: Millis) -> Vec<String> {
    let mut by_end = BTreeMap::<_, Vec<_>>::new();
    for (_, node) in charter.serving().filter(|(_, node)| node.maintenance_until_ms > now_ms) {
        by_end.entry(node.maintenance_until_ms).or_default().push(node.name.as_str());
    }
    let describe = |(end_ms, names): (Millis, Vec<&str>)| {
        let left = Time::rounded(end_ms - now_ms);
        format!("for the next {left}, no copy on {} is replaced, even if the node is lost", names.join(" "))
    };
    by_end.into_iter().map(describe).collect()
}
