//! What operators sign: who belongs to the cluster, and within which limits it works.

mod cells;
mod change;
mod encoding;
mod features;
mod quorums;
mod seventh;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::cells::{Cell, Cells, Shortage, least_cell_size, site_shares};
pub use self::change::{Change, Conflict, MAX_RECENT, Part, Recent};
pub use self::features::Feature;
pub use self::quorums::Quorums;
pub use self::seventh::Seventh;
use crate::{Bytes, ClusterId, Hash, Millis, ProcessId, PublicKey, Signable, Signature};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Approver,
    Coordinator,
    /// A RESP router or an embedded client: may read and write keys.
    Router,
    /// An operator's read credential: may ask for status, reports and the log.
    Observer,
    /// An observer that may also read keys, as a backup does. Nodes refuse its writes.
    Reader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    Active,
    /// A node that serves, but whose copies are to be moved away.
    Draining,
    /// Its key opens nothing any more. The entry stays, so that its id is not reused.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub role: Role,
    pub standing: Standing,
    pub key: PublicKey,
    /// Keys that it used before. They verify old signatures and open no connection.
    pub former_keys: Vec<PublicKey>,
    /// `host:port` for nodes and approvers. Other roles only dial, and leave it empty.
    pub address: String,
    pub rack: String,
    /// A node's share of copies, relative to other nodes.
    pub weight: u32,
    /// The node may not be declared dead before this Unix time.
    pub maintenance_until_ms: Millis,
}

impl Member {
    /// An active newcomer of weight 1, with no address and no rack.
    pub fn new(name: String, role: Role, key: PublicKey) -> Self {
        Self {
            name,
            role,
            standing: Standing::Active,
            key,
            former_keys: Vec::new(),
            address: String::new(),
            rack: String::new(),
            weight: 1,
            maintenance_until_ms: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Voting copies per range: 3 or 5.
    pub copies: u8,
    /// How long a node must be silent before it can be declared dead.
    pub dead_after_ms: Millis,
    /// How long a removed copy's data is kept.
    pub delete_after_ms: Millis,
    /// A range asks to split above this size.
    pub range_bytes: u64,
    /// A range asks to split when it serves more than this for some seconds.
    pub range_ops_per_s: u64,
    /// The rate at which one node takes in copies.
    pub repair_bytes_per_s: u64,
    /// The cluster's budget of balance moves. Zero pauses balancing.
    pub balance_moves_per_minute: u32,
    /// How long `ONCE` ids are kept.
    pub once_ms: Millis,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            copies: 3,
            dead_after_ms: 60_000,
            delete_after_ms: 600_000,
            range_bytes: 256 << 20,
            range_ops_per_s: 20_000,
            repair_bytes_per_s: 250 << 20,
            balance_moves_per_minute: 120,
            once_ms: 72 * 3_600_000,
        }
    }
}

/// Which rules judge the log. A block is replayed under the version in force when it was made, so a version
/// never changes once it is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RulesVersion(pub u32);

impl RulesVersion {
    /// Releases 0.1.0 and 0.2.0.
    pub const V1: Self = Self(1);
    /// Release 0.3.0.
    pub const V2: Self = Self(2);
    /// The release of format 4.
    pub const V3: Self = Self(3);
    /// The release of format 5.
    pub const V4: Self = Self(4);
    /// The release of format 6.
    pub const V5: Self = Self(5);
    /// The release of format 7.
    pub const V6: Self = Self(6);
    /// Release 0.4.0. Ask for a [`Feature`], and do not compare with this.
    pub const V7: Self = Self(7);
    pub const NEWEST: Self = Self::V7;
    /// The newest that every program which can link to this one knows.
    pub const SHARED: Self = Self::V6;

    pub fn check_known(self) -> Result<(), UnknownRules> {
        if (Self::V1..=Self::NEWEST).contains(&self) { Ok(()) } else { Err(UnknownRules(self)) }
    }
}

impl fmt::Display for RulesVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the charter calls for version {0} of the rules, and this program knows only versions up to {newest}; \
     install a newer release",
    newest = RulesVersion::NEWEST
)]
pub struct UnknownRules(pub RulesVersion);

/// The derived encoding serves text formats only. For its bytes, see `encoding.rs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Charter {
    /// 0 at genesis. Each amendment carries exactly the next number.
    pub number: u32,
    /// An amendment may raise it, and none may lower it.
    pub rules: RulesVersion,
    pub operators: Vec<PublicKey>,
    /// For those that have one. None does under [`RulesVersion::V1`].
    pub operator_names: BTreeMap<PublicKey, String>,
    pub operators_needed: u8,
    /// Indexed by [`ProcessId`].
    pub members: Vec<Member>,
    pub limits: Limits,
    /// The routers that may delete a whole span at once. Empty before [`RulesVersion::V3`], when any router may.
    #[serde(default)]
    pub purgers: BTreeSet<ProcessId>,
    /// For some nodes, a start whose disk operators vouch for, or a [ticket](crate::vouch). Empty before [`RulesVersion::V3`].
    #[serde(default)]
    pub vouched_starts: BTreeMap<ProcessId, u64>,
    /// The [hash](Self::hash) of the charter that the operators who signed this one took to be in force. Their
    /// signatures count on top of no other. After a [`Change`] it is that one's base. `None` before [`RulesVersion::V4`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<Hash>,
    /// In an epoch's charter, the date after which operators' signatures alone no longer put it in force. `None` before
    /// [`RulesVersion::V4`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lapses_ms: Option<Millis>,
    /// The members of each site. Either every node has a site, or none has. Empty before [`RulesVersion::V5`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sites: BTreeMap<String, BTreeSet<ProcessId>>,
    /// The [`Change`]s that led to it, oldest first. Empty if operators signed it whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recent: Vec<Recent>,
    /// The readers that may read the feed of changes. Nodes keep a feed only if there is one. Empty before [`RulesVersion::V5`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub feeders: BTreeSet<ProcessId>,
    /// How long nodes keep the part of the feed that no feeder has archived.
    #[serde(default = "usual_keep_feed_ms")]
    pub keep_feed_ms: Millis,
    /// Empty before [`RulesVersion::V7`].
    #[serde(default, skip_serializing_if = "Seventh::is_empty")]
    pub seventh: Seventh,
    /// Rules that this program does not know put their settings here, so that it can still check who signed
    /// such a charter before it stops on account of it.
    #[serde(skip)]
    pub extensions: Bytes,
}

pub const fn usual_keep_feed_ms() -> Millis {
    6 * 3_600_000
}

impl Charter {
    /// A new cluster's charter, under the newest rules.
    pub fn new(
        operators: Vec<PublicKey>,
        operators_needed: u8,
        members: Vec<Member>,
        limits: Limits,
    ) -> Self {
        let (operator_names, purgers, vouched_starts, follows, lapses_ms, extensions) = Default::default();
        Self {
            number: 0,
            rules: RulesVersion::NEWEST,
            operators,
            operator_names,
            operators_needed,
            members,
            limits,
            purgers,
            vouched_starts,
            follows,
            lapses_ms,
            sites: BTreeMap::new(),
            recent: Vec::new(),
            feeders: BTreeSet::new(),
            keep_feed_ms: usual_keep_feed_ms(),
            seventh: Seventh::default(),
            extensions,
        }
    }

    pub fn hash(&self) -> Hash {
        Hash::of("lineage", self)
    }

    /// Whether operators signed a [`Change`] that gives this charter, and not the charter itself.
    pub fn is_change(&self) -> bool {
        !self.recent.is_empty()
    }

    /// The same under the next number, to be edited and signed whole.
    pub fn successor(&self) -> Self {
        Self { number: self.number + 1, recent: Vec::new(), ..self.clone() }
    }

    pub fn site(&self, id: ProcessId) -> Option<&str> {
        self.sites.iter().find(|(_, members)| members.contains(&id)).map(|(name, _)| name.as_str())
    }

    pub fn set_site(&mut self, id: ProcessId, site: Option<&str>) {
        self.sites.retain(|_, members| !members.remove(&id) || !members.is_empty());
        site.into_iter().for_each(|site| _ = self.sites.entry(site.to_owned()).or_default().insert(id));
    }

    /// Whether the log takes this member's records of its users. A feeder has a reader's key.
    pub fn records_users_of(&self, id: ProcessId) -> bool {
        match self.role(id) {
            Some(Role::Router) => self.rules >= RulesVersion::V5,
            Some(Role::Reader) => self.rules >= RulesVersion::V6,
            _ => false,
        }
    }

    /// For an epoch's charter. One with no [date](Self::lapses_ms) is from an earlier release, and may be of any age.
    pub fn has_lapsed(&self, date_ms: Millis) -> bool {
        self.lapses_ms.is_none_or(|lapses_ms| date_ms >= lapses_ms)
    }

    /// For a test cluster: gives every router the right to purge.
    pub fn with_every_router_purging(self) -> Self {
        Self { purgers: self.with_role(Role::Router).collect(), ..self }
    }

    pub fn may_purge(&self, id: ProcessId) -> bool {
        self.role(id) == Some(Role::Router) && (self.rules < RulesVersion::V3 || self.purgers.contains(&id))
    }

    /// Any member, retired or not.
    pub fn member(&self, id: ProcessId) -> Option<&Member> {
        self.members.get(usize::from(id.0))
    }

    /// The role that `id` may act in now.
    pub fn role(&self, id: ProcessId) -> Option<Role> {
        self.member(id).filter(|m| m.standing != Standing::Retired).map(|m| m.role)
    }

    /// Whether operators have retired the member, or revoked its key.
    pub fn has_given_up(&self, id: ProcessId) -> bool {
        self.member(id).is_some_and(|member| self.role(id).is_none() || member.key.is_void())
    }

    /// Every member that is not retired.
    pub fn serving(&self) -> impl Iterator<Item = (ProcessId, &Member)> {
        (0..=u16::MAX).map(ProcessId).zip(&self.members).filter(|(_, m)| m.standing != Standing::Retired)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = ProcessId> {
        self.serving().filter(move |(_, m)| m.role == role).map(|(id, _)| id)
    }

    pub fn by_key(&self, key: &PublicKey) -> Option<ProcessId> {
        self.serving().find(|(_, m)| m.key == *key).map(|(id, _)| id)
    }

    pub fn by_name(&self, name: &str) -> Option<ProcessId> {
        self.serving().find(|(_, m)| m.name == name).map(|(id, _)| id)
    }

    pub fn name(&self, id: ProcessId) -> &str {
        self.member(id).map_or("unknown", |m| &m.name)
    }
}

/// Height 0 of the command log, from which the first map is computed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub charter: Charter,
    /// Seeds the first ranges' windows.
    pub seed: Hash,
    /// The first key of every range but the first, in order.
    pub splits: Vec<Bytes>,
}

impl Genesis {
    pub fn cluster(&self) -> ClusterId {
        Hash::of("genesis", self)
    }
}

/// A value with operators' signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed<T> {
    pub value: T,
    pub signatures: Vec<(PublicKey, Signature)>,
}

impl<T: Signable> Endorsed<T> {
    /// Whether enough distinct operators of `charter` signed.
    #[must_use]
    pub fn is_endorsed(&self, cluster: &ClusterId, charter: &Charter) -> bool {
        let signers = charter.operators.iter().filter(|operator| self.is_signed_by(cluster, operator));
        signers.count() >= usize::from(charter.operators_needed.max(1))
    }

    /// Only a key's first signature is tried, so that repeating a key cannot multiply the work.
    #[must_use]
    pub fn is_signed_by(&self, cluster: &ClusterId, operator: &PublicKey) -> bool {
        let claimed = self.signatures.iter().find(|(key, _)| key == operator);
        claimed.is_some_and(|(key, signature)| key.verifies(cluster, &self.value, signature))
    }
}

/// An amendment is the whole next charter, endorsed by the operators of the one before. See [`Endorsed::amends`].
impl Signable for Charter {
    const PURPOSE: &'static str = "charter";
}
