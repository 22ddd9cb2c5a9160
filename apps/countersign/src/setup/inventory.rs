//! The files that operators write: the inventory, and hosts' entries.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_credentials::read_toml;
use countersign_rules::{check_cell_size, check_charter, check_genesis, check_name};
use countersign_tools::split_keys;
use countersign_types::{Charter, Genesis, Hash, Limits, Member, ProcessId, PublicKey, Role, RulesVersion};
use serde::{Deserialize, Serialize};

use super::limits::{LimitChanges, spell};
use super::slips::check_addresses;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// Tells apart two clusters that are otherwise alike, so that no signature fits both. Only a ceremony needs it.
    #[serde(default)]
    pub name: String,
    pub operators_needed: u8,
    /// Relative to the inventory.
    split_keys: Option<PathBuf>,
    /// Only a ceremony reads it. Later, `draft cells` changes it.
    cell_size: Option<u16>,
    #[serde(default)]
    pub limits: LimitChanges,
    #[serde(rename = "operator")]
    pub operators: Vec<OperatorEntry>,
    #[serde(rename = "member")]
    pub members: Vec<MemberEntry>,
}

/// What `enrol` prints. Several such files, joined, are one again.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entries {
    #[serde(default, rename = "operator", skip_serializing_if = "Vec::is_empty")]
    pub operators: Vec<OperatorEntry>,
    #[serde(default, rename = "member", skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<MemberEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorEntry {
    pub name: String,
    pub key: PublicKey,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    pub name: String,
    pub role: Role,
    pub site: Option<String>,
    pub rack: Option<String>,
    pub address: Option<String>,
    pub weight: Option<u32>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_purge: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub feeds: bool,
    pub key: PublicKey,
}

impl MemberEntry {
    fn of(charter: &Charter, id: ProcessId, member: &Member) -> Self {
        let given = |text: &String| Some(text.clone()).filter(|it| !it.is_empty());
        Self {
            name: member.name.clone(),
            role: member.role,
            site: charter.site(id).map(str::to_owned),
            rack: given(&member.rack),
            address: given(&member.address),
            weight: Some(member.weight).filter(|&weight| weight != 1),
            may_purge: charter.may_purge(id),
            feeds: charter.feeders.contains(&id),
            key: member.key,
        }
    }

    pub fn add_to(&self, charter: &mut Charter) {
        let (id, address) =
            (ProcessId(charter.members.len() as u16), self.address.clone().unwrap_or_default());
        charter.members.push(Member { address, ..Member::new(self.name.clone(), self.role, self.key) });
        self.describe(charter, id);
    }

    /// Gives a member those of the entry's settings that need no restart.
    pub fn describe(&self, charter: &mut Charter, id: ProcessId) {
        let member = &mut charter.members[usize::from(id.0)];
        (member.rack, member.weight) = (self.rack.clone().unwrap_or_default(), self.weight.unwrap_or(1));
        charter.set_site(id, self.site.as_deref());
        for (holders, has_right) in
            [(&mut charter.purgers, self.may_purge), (&mut charter.feeders, self.feeds)]
        {
            _ = if has_right { holders.insert(id) } else { holders.remove(&id) };
        }
    }
}

impl Inventory {
    /// The charter of a new cluster. The limits that it leaves out are the `usual` ones.
    pub fn charter(&self, usual: &Limits) -> Charter {
        let operators = self.operators.iter().map(|operator| operator.key).collect();
        let mut charter =
            Charter::new(operators, self.operators_needed, Vec::new(), self.limits.applied_to(usual));
        self.members.iter().for_each(|entry| entry.add_to(&mut charter));
        charter.operator_names = self.operators.iter().map(|it| (it.key, it.name.clone())).collect();
        charter
    }

    /// An inventory of the charter. It has no name and no split keys, which only a ceremony needs.
    pub fn text_of(charter: &Charter) -> String {
        let line = |(name, value): (&str, String)| match value.parse::<u64>() {
            Ok(count) => format!("{name} = {count}\n"),
            Err(_) => format!("{name} = \"{value}\"\n"),
        };
        let operator = |(number, &key): (u32, &PublicKey)| OperatorEntry {
            name: charter.operator_names.get(&key).cloned().unwrap_or(format!("operator{number}")),
            key,
        };
        let entries = Entries {
            operators: (1..).zip(&charter.operators).map(operator).collect(),
            members: charter.serving().map(|(id, member)| MemberEntry::of(charter, id, member)).collect(),
        };
        let (limits, entries) = (spell(&charter.limits).map(line).concat(), toml::to_string(&entries));
        let entries = entries.expect("TOML can hold every entry");
        format!("operators_needed = {}\n\n[limits]\n{limits}\n{entries}", charter.operators_needed)
    }

    /// Returns the inventory, and the checked genesis that it describes, whose seed is still blank.
    pub fn load(path: &Path) -> Result<(Self, Genesis)> {
        let inventory: Self = read_toml(path)?;
        ensure!(!inventory.name.is_empty(), "{} lacks the cluster's `name`", path.display());
        let unusable = || format!("cannot use {}", path.display());
        let mut charter = inventory.charter(&Limits::default());
        let cell_size = inventory.cell_size.unwrap_or(charter.usual_cell_size());
        check_cell_size(cell_size).and_then(|()| check_charter(&charter)).with_context(unusable)?;
        charter.deal_cells(cell_size);
        let beside = |file| path.parent().unwrap_or(path).join(file);
        let splits = inventory.split_keys.as_ref().map(|file| split_keys::read(&beside(file))).transpose()?;
        let genesis = Genesis { charter, seed: Hash::default(), splits: splits.unwrap_or_default() };
        check_name(&inventory.name).and_then(|()| check_genesis(&genesis)).with_context(unusable)?;
        check_entries(None, &genesis.charter).with_context(unusable)?;
        ensure!(
            genesis.charter.with_role(Role::Observer).next().is_some(),
            "{} lists no observer, so no one could see the cluster or submit a change; \
             add one with `countersign enrol observer`",
            path.display()
        );
        Ok((inventory, genesis))
    }
}

impl Entries {
    pub fn is_empty(&self) -> bool {
        self.operators.is_empty() && self.members.is_empty()
    }

    pub fn add_to(&self, charter: &mut Charter) {
        for OperatorEntry { name, key } in &self.operators {
            // The entry of someone who is an operator already gives them a name.
            if !charter.operators.contains(key) {
                charter.operators.push(*key);
            }
            if charter.rules > RulesVersion::V1 {
                charter.operator_names.insert(*key, name.clone());
            }
        }
        self.members.iter().for_each(|entry| entry.add_to(charter));
    }
}

/// Refuses a key, a rack or an address that the rules would take but that is unusable, unless it was there `before`.
pub fn check_entries(before: Option<&Charter>, charter: &Charter) -> Result<()> {
    let keys = |charter: &Charter| -> BTreeSet<PublicKey> {
        charter.members.iter().map(|member| member.key).chain(charter.operators.iter().copied()).collect()
    };
    for key in keys(charter).difference(&before.map(keys).unwrap_or_default()) {
        ensure!(key.has_secret(), "no secret key matches {key}; copy it again from `countersign key show`");
    }
    // The rules check only nodes' racks, but messages quote the others as options to type.
    let had_rack =
        |id, rack: &String| before.and_then(|was| was.member(id)).is_some_and(|was| was.rack == *rack);
    for (_, member) in
        charter.serving().filter(|(id, member)| !member.rack.is_empty() && !had_rack(*id, &member.rack))
    {
        check_name(&member.rack)?;
    }
    check_addresses(before, charter)
}

#[test]
fn a_ceremony_gives_cells_to_a_cluster_that_is_large_enough() {
    let cells = |nodes, setting: &str| {
        let mut charter = countersign_testbed::genesis(nodes, 12, 1).charter;
        charter.members.push(countersign_testbed::member("desk".into(), Role::Observer, String::new()));
        charter.members.iter_mut().skip(nodes + 4).for_each(|member| member.address.clear());
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("name = \"test\"\n{setting}\n{}", Inventory::text_of(&charter)))
            .unwrap();
        Inventory::load(file.path()).map(|(_, it)| it.charter.cells().len()).map_err(|it| format!("{it:#}"))
    };
    assert_eq!([cells(23, ""), cells(24, ""), cells(60, "")], [Ok(0), Ok(2), Ok(4)]);
    assert_eq!([cells(60, "cell_size = 30"), cells(60, "cell_size = 99")], [Ok(2), Ok(0)]);
    assert!(cells(60, "cell_size = 0").unwrap_err().contains("too small"));
}
