//! `draft apply`: the steps that lead from the charter to an inventory.
//!
//! 1. Approvers change, one at a time. Those steps are signed whole, so any other amendment voids them, and it is better that
//!    it should do so before anything has happened.
//! 2. New members are admitted, the others and the limits are edited, and the nodes that are left out begin to drain.
//! 3. Keys and addresses change, a rack at a time.
//! 4. Whoever is left out is retired. The rules take that step only once those nodes are empty.
//! 5. The operators change. They come last, since the present ones sign every step.
//!
//! An inventory says nothing of holds and drains, so those stay as they are. So do the limits that it leaves out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use countersign_chain::Ledger;
use countersign_credentials::read_toml;
use countersign_rules::{Map, check_succession};
use countersign_types::{Charter, Member, ProcessId, Role, RulesVersion, Standing};

use super::amend::set_standing;
use super::rotation::{self, with_key};
use crate::output::word;
use crate::setup::inventory::{Inventory, MemberEntry};

pub fn steps(base: &Ledger, path: &Path) -> Result<Vec<Charter>> {
    let (map, lineage) = (base.map(), base.lineage());
    ensure!(
        map.charter().rules >= RulesVersion::V5,
        "the rules in force cannot do that; sign `draft upgrade` first"
    );
    let cannot_use = || format!("cannot use {}", path.display());
    let steps = plan(map, &read_toml(path)?).with_context(cannot_use)?;
    let later = lineage.successions().map(|it| it.charter().clone());
    let mut earlier = [lineage.first().clone()].into_iter().chain(later);
    if let Some((what, command)) = earlier.find_map(|it| undone(&it, map.charter(), steps.last()?)) {
        bail!(
            "{}: it may be out of date, since it {what}; `countersign charter --fetch --inventory` prints today's. If \
             that is meant, enact `draft {command}` first",
            cannot_use()
        );
    }
    Ok(steps)
}

/// A decision on rights that `next` would take back as an inventory of the `earlier` charter would, and its command.
fn undone(earlier: &Charter, today: &Charter, next: &Charter) -> Option<(&'static str, &'static str)> {
    let signers = |it: &Charter| (BTreeSet::from_iter(it.operators.clone()), it.operators_needed);
    let [before, now, wanted] = [earlier, today, next].map(signers);
    let returns = |holders: fn(&Charter) -> &BTreeSet<ProcessId>| {
        !(holders(earlier) & holders(next)).is_subset(holders(today))
    };
    if !(&before.0 & &wanted.0).is_subset(&now.0) {
        Some(("brings back an operator who was removed", "operators"))
    } else if before.0.is_subset(&wanted.0) && !now.0.is_subset(&wanted.0) {
        Some(("lacks an operator who was added", "operators"))
    } else if wanted.1 == before.1 && wanted.1 != now.1 {
        Some(("sets back the number of signatures needed", "operators"))
    } else if returns(|it| &it.purgers) {
        Some(("gives back a right to purge that was withdrawn", "purgers"))
    } else if returns(|it| &it.feeders) {
        Some(("gives back a right to the feed that was withdrawn", "feeders"))
    } else {
        let feeds = |it: &Charter| it.feeders.iter().any(|&id| it.role(id).is_some());
        (feeds(today) && !feeds(next)).then_some(("turns the feed off", "feeders"))
    }
}

/// The charter in force, and those that are to follow it.
struct Steps(Vec<Charter>);

impl Steps {
    fn last(&self) -> &Charter {
        self.0.last().expect("the charter in force comes first")
    }

    /// Adds a step, unless it would change nothing.
    fn add(&mut self, edit: impl FnOnce(&mut Charter)) {
        let (unchanged, mut next) = (self.last().successor(), self.last().successor());
        edit(&mut next);
        next.follow_cells(self.last());
        self.0.extend((next != unchanged).then_some(next));
    }
}

fn plan(map: &Map, inventory: &Inventory) -> Result<Vec<Charter>> {
    let was = &**map.charter();
    check(was, inventory)?;
    let (mut staying, mut new) = (BTreeMap::new(), Vec::new());
    for entry in &inventory.members {
        match was.by_name(&entry.name) {
            Some(id) => _ = staying.insert(id, entry),
            None => new.push(entry),
        }
    }
    let is_approver = |id: &ProcessId| was.role(*id) == Some(Role::Approver);
    let leaving = was.serving().map(|(id, _)| id).filter(|id| !staying.contains_key(id));
    let (old_approvers, leaving): (Vec<_>, Vec<_>) = leaving.partition(is_approver);
    let (new_approvers, new): (Vec<_>, Vec<_>) =
        new.into_iter().partition(|entry| entry.role == Role::Approver);
    let (approvers, staying): (Vec<_>, Vec<_>) = staying.into_iter().partition(|(id, _)| is_approver(id));

    let mut steps = Steps(vec![was.clone()]);
    steps.add(|next| approvers.iter().for_each(|(id, entry)| entry.describe(next, *id)));
    for (old, new) in old_approvers.into_iter().zip(new_approvers) {
        steps.add(|next| {
            set_standing(next, &[old], Standing::Retired);
            new.add_to(next);
        });
    }
    steps.0.extend(restarts(map, steps.last(), &approvers));
    steps.add(|next| {
        staying.iter().for_each(|(id, entry)| entry.describe(next, *id));
        new.iter().for_each(|entry| entry.add_to(next));
        let nodes = leaving.iter().copied().filter(|&id| was.role(id) == Some(Role::Node));
        set_standing(next, &Vec::from_iter(nodes), Standing::Draining);
        next.limits = inventory.limits.applied_to(&was.limits);
    });
    steps.0.extend(restarts(map, steps.last(), &staying));
    steps.add(|next| set_standing(next, &leaving, Standing::Retired));
    steps.add(|next| {
        next.operator_names = inventory.operators.iter().map(|it| (it.key, it.name.clone())).collect();
        next.operators.retain(|key| next.operator_names.contains_key(key));
        next.operators.extend(next.operator_names.keys().filter(|key| !was.operators.contains(key)));
        next.operators_needed = inventory.operators_needed;
    });
    for pair in steps.0.windows(2) {
        check_succession(&pair[0], &pair[1])
            .context("the members that it leaves out serve until the last step")?;
    }
    Ok(steps.0.split_off(1))
}

/// The steps that give members their entries' keys and addresses.
fn restarts(map: &Map, was: &Charter, entries: &[(ProcessId, &MemberEntry)]) -> Vec<Charter> {
    let wanted = |&(id, entry): &(ProcessId, &MemberEntry)| {
        let member = with_key(was.member(id)?, entry.key);
        Some((id, Member { address: entry.address.clone().unwrap_or_default(), ..member }))
    };
    rotation::steps(map, was, &entries.iter().filter_map(wanted).collect())
}

/// Checks the inventory as that of a new cluster, and then that it brings back nothing which the charter has ended.
fn check(was: &Charter, inventory: &Inventory) -> Result<()> {
    let described = inventory.charter(&was.limits);
    countersign_rules::check_charter(&described)?;
    let keys = BTreeSet::from_iter(was.members.iter().map(|member| member.key));
    ensure!(
        inventory.members.iter().any(|entry| keys.contains(&entry.key)),
        "it lists no process of this cluster; `countersign charter --fetch --inventory` prints those"
    );
    for MemberEntry { name, role, key, .. } in &inventory.members {
        if let Some(owner) = was.members.iter().find(|it| it.key == *key || it.former_keys.contains(key)) {
            if owner.standing == Standing::Retired {
                bail!(
                    "{name} has the key of a retired member; take its entry out, or enrol it with a new key"
                );
            }
            ensure!(
                owner.name == *name,
                "{name} has a key of {}; a member cannot change its name",
                owner.name
            );
            ensure!(
                owner.key == *key,
                "the key of {name} has been replaced or revoked; `countersign charter --fetch --inventory` prints today's"
            );
        }
        if let Some(present) = was.by_name(name).and_then(|id| was.role(id)).filter(|it| it != role) {
            bail!(
                "{name} is a {}, and cannot change its role; give the {} another name",
                word(&present),
                word(role)
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use countersign_testbed::{Testbed, give_sites, key};

    use super::*;
    use crate::decide::diff;

    fn cluster() -> Testbed {
        let mut bed = Testbed::new(8, 4, 16);
        bed.amend(|it| {
            it.operator_names =
                it.operators.iter().zip(["x", "y", "z"]).map(|(key, name)| (*key, name.into())).collect()
        });
        bed.amend(|it| (it.limits.once_ms, it.limits.range_bytes) = (90_061_001, 12_345));
        bed
    }

    /// For each step, the first words of each line of its review.
    fn outline(bed: &Testbed, edit: impl FnOnce(&mut Inventory)) -> Result<Vec<String>> {
        let mut inventory = toml::from_str(&Inventory::text_of(bed.map.charter())).unwrap();
        edit(&mut inventory);
        let charters = [vec![Charter::clone(bed.map.charter())], plan(&bed.map, &inventory)?].concat();
        let words =
            |line: &String| Vec::from_iter(line.split(' ').take(4).filter(|it| it.len() < 20)).join(" ");
        let step = |pair: &[Charter]| {
            Vec::from_iter(diff::between(&pair[0], &pair[1])[1..].iter().map(words)).join(", ")
        };
        Ok(charters.windows(2).map(step).collect())
    }

    #[test]
    fn the_charters_own_inventory_changes_nothing_in_any_order_and_ends_no_hold_or_drain() {
        let mut bed = cluster();
        bed.amend(|it| {
            give_sites(it, 4);
            (it.members[0].standing, it.members[1].maintenance_until_ms) = (Standing::Draining, 9);
        });
        assert_eq!(outline(&bed, |it| _ = (it.members.reverse(), it.operators.reverse())).unwrap(), [""; 0]);
    }

    #[test]
    fn each_step_takes_only_what_can_be_down_together() {
        let steps = outline(&cluster(), |it| {
            it.operators_needed = 3;
            (it.members[8].name, it.members[8].key) = ("a9".into(), key("a9").public());
            (it.members[1].address, it.members[2].address) = (Some("x:1".into()), Some("y:1".into()));
            (it.members[5].address, it.members[5].weight) = (Some("z:1".into()), Some(2));
            it.members.retain(|it| !["n0", "c1"].contains(&&it.name[..]));
        });
        let wanted = [
            "~ approver a0: standing, + approver a9: standing",
            "~ node n0: standing, ~ node n5: weight",
            "~ node n1: address, ~ node n5: address",
            "~ node n2: address",
            "~ node n0: standing, ~ coordinator c1: standing",
            "~ operators needed 2",
        ];
        assert_eq!(steps.unwrap(), wanted);
    }

    #[test]
    fn an_inventory_takes_back_no_decision_on_rights() {
        let mut first = Charter::clone(cluster().map.charter());
        (first.purgers, first.feeders) = ([ProcessId(1)].into(), [ProcessId(2), ProcessId(3)].into());
        let decisions: [fn(&mut Charter); 5] = [
            |it| _ = it.operators.pop(),
            |it| it.operators.push(key("new").public()),
            |it| it.operators_needed = 3,
            |it| it.purgers.clear(),
            |it| _ = it.feeders.pop_last(),
        ];
        for decide in decisions {
            let mut today = first.clone();
            decide(&mut today);
            let mut appended = first.clone();
            appended.operators.push(key("another").public());
            assert!(undone(&first, &today, &appended).is_some());
            assert_eq!(undone(&first, &first, &today), None);
            assert!(undone(&first, &today, &first).is_some() && undone(&first, &today, &today).is_none());
        }
        let mut retired = first.clone();
        set_standing(&mut retired, &Vec::from_iter(first.feeders.clone()), Standing::Retired);
        assert!(undone(&first, &first, &retired).is_some());
        assert!(undone(&first, &first, &Charter { feeders: BTreeSet::new(), ..first.clone() }).is_some());
    }

    #[test]
    fn an_old_or_foreign_inventory_is_refused_by_its_cause() {
        let mut bed = cluster();
        bed.log(&[countersign_rules::Entry::Amendment(bed.rotation(ProcessId(1)))]);
        bed.amend(|it| it.members[13].standing = Standing::Retired);
        type Edit = fn(&mut Inventory);
        let mistakes: [(Edit, &str); 8] = [
            (|it| it.members[1].key = key("n1").public(), "the key of n1 has been replaced or revoked"),
            (|it| it.members[12].key = key("c1").public(), "c0 has the key of a retired member"),
            (|it| it.members[2].name = "m2".into(), "m2 has a key of n2"),
            (|it| it.members[2].role = Role::Router, "n2 is a node, and cannot change its role"),
            (|it| it.members[2].name = "n3".into(), "are named n3"),
            (|it| it.members[2].site = Some("east".into()), "node n0 has no site"),
            (|it| _ = it.members.remove(8), "exactly 4 approvers"),
            (
                |it| it.members.iter_mut().for_each(|it| it.key = key(&it.name.repeat(2)).public()),
                "no process of this cluster",
            ),
        ];
        for (mistake, cause) in mistakes {
            let error = format!("{:#}", outline(&bed, mistake).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
