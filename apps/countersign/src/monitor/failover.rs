//! Which next failure would leave too few approvers for a node to go on without a peer.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::{Charter, ProcessId, Quorums, Role};

/// The approvers, racks and sites whose loss would do that, by name. There are none once too few are left anyway.
pub fn weak_points(charter: &Charter, is_down: impl Fn(&str) -> bool) -> Vec<String> {
    let up = BTreeSet::from_iter(charter.with_role(Role::Approver).filter(|&id| !is_down(charter.name(id))));
    let mut places = BTreeMap::<_, BTreeSet<ProcessId>>::new();
    for (id, member) in up.iter().filter_map(|&id| Some((id, charter.member(id)?))) {
        let rack = Some(&member.rack).filter(|it| !it.is_empty()).map(|rack| format!("rack {rack}"));
        // The loss of a cluster's only site leaves nothing to fail over to.
        let site = charter.site(id).filter(|_| charter.sites.len() > 1).map(|site| format!("site {site}"));
        [Some(member.name.clone()), rack, site].into_iter().flatten().for_each(|name| {
            places.entry(name).or_default().insert(id);
        });
    }
    let quorums = Quorums::of(charter);
    let is_fatal = |lost: &BTreeSet<_>| !quorums.is_among(up.difference(lost).copied());
    // A place with one approver adds nothing to that one's name.
    let is_worth_naming =
        |name: &String, lost: &BTreeSet<_>| lost.len() > 1 || charter.by_name(name).is_some();
    places.retain(|name, lost| !is_fatal(&BTreeSet::new()) && is_fatal(lost) && is_worth_naming(name, lost));
    places.into_keys().collect()
}

#[test]
fn it_names_each_failure_that_would_leave_no_quorum() {
    let weak = |sites: [&str; 4], down: &[&str]| {
        let mut charter = countersign_testbed::genesis(3, 3, 1).charter;
        for (id, site) in Vec::from_iter(charter.with_role(Role::Approver)).into_iter().zip(sites) {
            charter.set_site(id, Some(site));
        }
        weak_points(&charter, |name| down.contains(&name)).join(", ")
    };
    let [four, three, two] = [["w", "x", "y", "z"], ["x", "x", "y", "z"], ["x", "x", "y", "y"]];
    assert_eq!([four, three, ["x"; 4]].map(|sites| weak(sites, &[])), ["", "", ""]);
    assert_eq!(weak(two, &[]), "site x");
    assert_eq!(weak(["x", "x", "x", "y"], &[]), "site x");
    assert_eq!(weak(four, &["a0"]), "a1, a2, a3");
    assert_eq!(weak(three, &["a0"]), "a2, a3");
    assert_eq!(weak(three, &["a3"]), "a0, a1, a2, site x");
    assert_eq!(weak(four, &["a0", "a1"]), "");
}
