//! The files that operators write: the inventory, hosts' entries, and split keys.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_credentials::{read_text, read_toml};
use countersign_rules::{check_genesis, check_name, is_boundary};
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::{Bytes, Charter, Genesis, Hash, Limits, Member, PublicKey, Role};
use serde::{Deserialize, Serialize};

use super::limits::LimitChanges;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// Tells apart two clusters that are otherwise alike, so that no signature fits both.
    pub name: String,
    operators_needed: u8,
    /// Relative to the inventory.
    split_keys: Option<PathBuf>,
    #[serde(default)]
    limits: LimitChanges,
    #[serde(rename = "operator")]
    pub operators: Vec<OperatorEntry>,
    #[serde(rename = "member")]
    members: Vec<MemberEntry>,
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
    /// For messages only: the charter knows operators by their keys.
    pub name: String,
    pub key: PublicKey,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    pub name: String,
    pub role: Role,
    pub rack: Option<String>,
    pub address: Option<String>,
    pub weight: Option<u32>,
    pub key: PublicKey,
}

impl From<&MemberEntry> for Member {
    fn from(entry: &MemberEntry) -> Self {
        Self {
            address: entry.address.clone().unwrap_or_default(),
            rack: entry.rack.clone().unwrap_or_default(),
            weight: entry.weight.unwrap_or(1),
            ..Self::new(entry.name.clone(), entry.role, entry.key)
        }
    }
}

impl Inventory {
    /// Returns the inventory, and the checked genesis that it describes, whose seed is still blank.
    pub fn load(path: &Path) -> Result<(Self, Genesis)> {
        let inventory: Self = read_toml(path)?;
        let charter = Charter {
            number: 0,
            operators: inventory.operators.iter().map(|operator| operator.key).collect(),
            operators_needed: inventory.operators_needed,
            members: inventory.members.iter().map(Member::from).collect(),
            limits: inventory.limits.applied_to(&Limits::default()),
        };
        let beside = |file| path.parent().unwrap_or(path).join(file);
        let splits = inventory.split_keys.as_ref().map(|file| read_split_keys(&beside(file))).transpose()?;
        let genesis = Genesis { charter, seed: Hash::default(), splits: splits.unwrap_or_default() };
        check_name(&inventory.name)
            .and_then(|()| check_genesis(&genesis))
            .with_context(|| format!("cannot use {}", path.display()))?;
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
    pub fn add_to(&self, charter: &mut Charter) {
        charter.operators.extend(self.operators.iter().map(|operator| operator.key));
        charter.members.extend(self.members.iter().map(Member::from));
    }
}

/// One key to a line, in ascending order. Empty lines are skipped.
pub fn read_split_keys(path: &Path) -> Result<Vec<Bytes>> {
    let mut keys: Vec<Bytes> = Vec::new();
    for (number, line) in (1..).zip(read_text(path)?.lines()).filter(|(_, line)| !line.trim().is_empty()) {
        let place = format!("{}: line {number}: split key {} ({line:?})", path.display(), keys.len() + 1);
        let is_plain = line == line.trim() && !line.contains(char::is_control);
        ensure!(
            is_plain,
            "{place} has a control character or a space at an end; write one bare key to a line"
        );
        ensure!(
            is_boundary(line.as_bytes()),
            "{place} lies inside a {{tag}} or exceeds {MAX_KEY_BYTES} bytes; shorten it to the tag"
        );
        let ascends = keys.last().is_none_or(|last| **last < *line.as_bytes());
        ensure!(ascends, "{place} does not come after the one before it; use `LC_ALL=C sort -u`");
        keys.push(Bytes::copy_from_slice(line.as_bytes()));
    }
    ensure!(!keys.is_empty(), "{} holds no split key; write one to a line", path.display());
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_keys(text: &[u8]) -> Result<Vec<Bytes>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_split_keys(file.path())
    }

    #[test]
    fn split_keys_mean_the_same_however_they_were_saved() {
        for text in [&b"a\n{b}\n"[..], b"\xef\xbb\xbfa\r\n\r\n{b}", b"\xff\xfea\0\n\0{\0b\0}\0"] {
            assert_eq!(split_keys(text).unwrap(), ["a", "{b}"]);
        }
    }

    #[test]
    fn a_doubtful_split_key_is_refused_by_its_line() {
        for text in ["a\n\nb \n", "a\n\nb\rc", "b\n\na", "a\n\na", "a\n\n{b}c"] {
            assert!(split_keys(text.as_bytes()).unwrap_err().to_string().contains("line 3"), "{text:?}");
        }
    }
}
