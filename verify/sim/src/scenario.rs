//! The cluster that a seed runs: its shape, its limits and who lies.
//!
//! Sizes are tiny on purpose, so that a few seconds of load trim logs, send snapshots and split ranges.

use std::sync::Arc;

use countersign_node::Options;
use countersign_types::{
    Bytes, Charter, Genesis, Hash, Identity, Limits, Member, ProcessId, Role, RulesVersion, SecretKey,
    Standing,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::faults::Trouble;
use crate::{MS, Micros, Random, workload};

/// Racks, and nodes in each.
const SHAPES: [(usize, usize); 8] = [(3, 1), (1, 4), (4, 1), (3, 2), (5, 1), (6, 1), (4, 2), (7, 1)];

/// The same for two or three cells of the least size. A drain or five copies then dissolves one, and their end forms one.
const SHAPES_IN_CELLS: [(usize, usize); 5] = [(6, 2), (7, 2), (4, 4), (8, 2), (6, 3)];
pub const CELL_SIZE: u16 = 6;

pub struct Scenario {
    pub genesis: Arc<Genesis>,
    pub identities: Vec<Identity>,
    pub operator_key: SecretKey,
    pub options: Options,
    pub checkpoint_bytes: usize,
    /// The longest that a message, a sync and a checkpoint take while nothing is wrong.
    pub latency: Micros,
    pub sync_time: Micros,
    pub checkpoint_time: Micros,
    pub read_time: Micros,
    /// The longest that a client rests between operations.
    pub think_time: Micros,
    pub troubles: Vec<Trouble>,
    /// Of a hundred faults, how many come with an alteration.
    pub alteration_percent: u32,
    /// The operator keeps splitting ranges and letting them merge again, for as long as the storms last.
    pub churns: bool,
    /// Routers reach cells through each other.
    pub forwards: bool,
    pub lying_coordinator: Option<ProcessId>,
    pub lying_approver: Option<ProcessId>,
    pub lying_node: Option<ProcessId>,
    /// The one approver that may lose its disk. If an approver lies, it is this one.
    pub faulty_approver: ProcessId,
}

pub fn pick<T: Clone>(random: &mut Random, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

impl Scenario {
    pub fn draw(random: &mut Random, feeders: usize, in_cells: bool) -> Self {
        let (racks, per_rack) = pick(random, if in_cells { &SHAPES_IN_CELLS } else { &SHAPES });
        let nodes = racks * per_rack;
        let roles = [
            (Role::Node, nodes),
            (Role::Approver, 4),
            (Role::Coordinator, 2),
            (Role::Router, 2),
            (Role::Observer, 1),
            (Role::Reader, feeders),
        ];
        let roles = roles.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
        let keys: Vec<_> = roles.clone().map(|_| SecretKey::from_seed(random.random())).collect();
        let operator_key = SecretKey::from_seed(random.random());
        let members = roles.zip(&keys).enumerate().map(|(id, (role, key))| Member {
            name: format!("{role:?}{id}").to_lowercase(),
            role,
            standing: Standing::Active,
            key: key.public(),
            former_keys: Vec::new(),
            address: format!("host{id}:1"),
            rack: format!("rack{}", id % racks),
            weight: 1,
            maintenance_until_ms: 0,
        });
        let charter =
            Charter::new(vec![operator_key.public()], 1, members.collect(), draw_limits(random, nodes))
                .with_every_router_purging();
        let mut charter = Charter { feeders: charter.with_role(Role::Reader).collect(), ..charter };
        charter.deal_cells(CELL_SIZE);
        let mut any = |role| pick(random, &charter.with_role(role).collect::<Vec<_>>());
        let (coordinator, approver) = (any(Role::Coordinator), any(Role::Approver));
        let split_count = random.random_range(0..5);
        let mut splits: Vec<Bytes> = (0..split_count).map(|_| workload::any_boundary(random)).collect();
        splits.sort();
        splits.dedup();
        let genesis = Genesis { charter, seed: Hash(random.random()), splits };
        let cluster = genesis.cluster();
        Self {
            genesis: Arc::new(genesis),
            identities: (0..)
                .zip(keys)
                .map(|(id, key)| Identity { cluster, id: ProcessId(id), key })
                .collect(),
            operator_key,
            options: Options {
                log_bytes: pick(random, &[1 << 10, 8 << 10, 1 << 20]),
                feed_bytes: [1 << 10, 1 << 20][usize::from(cluster.0[2] % 2)],
                pending_bytes: Options::default().pending_bytes,
                missed_bytes: pick(random, &[0, 4 << 10, u64::MAX, u64::MAX]),
                piece_bytes: pick(random, &[128, 1 << 10, 64 << 10]),
                turn_work: pick(random, &[8, 8, 512, 2048]),
                early_members: if cluster.0[0].is_multiple_of(4) { 0 } else { u64::MAX },
                least_nodes: if cluster.0[3].is_multiple_of(3) { 450 } else { 0 },
            },
            checkpoint_bytes: pick(random, &[1 << 10, 8 << 10, 1 << 20]),
            latency: pick(random, &[MS / 2, 2 * MS, 15 * MS]),
            sync_time: pick(random, &[MS, 5 * MS, 40 * MS]),
            read_time: pick(random, &[MS / 4, 2 * MS, 20 * MS]),
            checkpoint_time: pick(random, &[5 * MS, 100 * MS]),
            think_time: pick(random, &[40 * MS, 120 * MS, 600 * MS]),
            troubles: Trouble::mix(random),
            alteration_percent: pick(random, &[0, 0, 5, 30, 80]),
            churns: random.random_ratio(1, 4),
            forwards: in_cells && !cluster.0[4].is_multiple_of(4),
            lying_coordinator: random.random_ratio(2, 5).then_some(coordinator),
            lying_approver: random.random_ratio(1, 3).then_some(approver),
            lying_node: None,
            faulty_approver: approver,
        }
    }

    /// UNTIL-SIGNED: a cluster under the last release's rules, which know no cells.
    pub fn draw_unsigned(random: &mut Random, feeders: usize, _in_cells: bool) -> Self {
        let mut scenario = Self::draw(random, feeders, false);
        let charter = &mut Arc::make_mut(&mut scenario.genesis).charter;
        (charter.rules, charter.seventh) = (RulesVersion::V6, Default::default());
        scenario.identities.iter_mut().for_each(|it| it.cluster = scenario.genesis.cluster());
        scenario
    }

    pub fn with_role(&self, role: Role) -> Vec<ProcessId> {
        self.genesis.charter.with_role(role).collect()
    }

    pub fn name(&self, id: ProcessId) -> &str {
        self.genesis.charter.name(id)
    }

    pub fn identity(&self, id: ProcessId) -> &Identity {
        &self.identities[usize::from(id.0)]
    }

    pub fn lies(&self, id: ProcessId) -> bool {
        [self.lying_coordinator, self.lying_approver, self.lying_node].contains(&Some(id))
    }

    pub fn dead_after(&self) -> Micros {
        self.genesis.charter.limits.dead_after_ms * MS
    }
}

fn draw_limits(random: &mut Random, nodes: usize) -> Limits {
    Limits {
        copies: if nodes >= 5 && random.random_ratio(1, 5) { 5 } else { 3 },
        dead_after_ms: pick(random, &[3_000, 4_000]),
        delete_after_ms: pick(random, &[0, 500, 600_000]),
        range_bytes: pick(random, &[4 << 10, 1 << 20, 1 << 20]),
        // At the higher figure, every range counts as cold.
        range_ops_per_s: pick(random, &[20_000, 1 << 30, 1 << 30]),
        repair_bytes_per_s: pick(random, &[20_000, 100 << 20]),
        balance_moves_per_minute: pick(random, &[0, 120, 6_000]),
        ..Limits::default()
    }
}
