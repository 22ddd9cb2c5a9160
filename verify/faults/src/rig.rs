//! A cluster under checked load, and the checks that end every test.

use std::cell::Cell;
use std::fmt::Arguments;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use countersign_testkit::{Cluster, Counts, Load, LoadSpec, Reply, Spec, Status, eventually, spread_key};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::board::Board;
use crate::ledger::Ledger;
use crate::logs;

/// `status` relays what nodes last said, so a state counts only once it has lasted this long.
const LASTING: Duration = Duration::from_millis(1500);

pub struct Rig {
    pub load: Load,
    pub(crate) ledger: Ledger,
    pub cluster: Cluster,
    pub(crate) board: Board,
    pub random: Xoshiro256PlusPlus,
    /// A test has changed some copy's data and kept its checksums valid, so copies may differ.
    pub has_altered: bool,
}

/// What a finished run has checked.
#[derive(Debug)]
pub struct Findings {
    pub load: Counts,
    pub ledger_rounds: u64,
    /// Distinct membership entries in the nodes' own logs.
    pub membership_steps: usize,
    pub status: Status,
}

impl Rig {
    /// The seed decides which bits are flipped and whatever else a caller draws from [`Self::random`].
    pub fn start(mut spec: Spec, load: LoadSpec, seed: u64) -> Self {
        let board = Board::create();
        spec.environment.extend(board.environment());
        let cluster = Cluster::start(spec);
        let (load, ledger) = (Load::start(&cluster, load), Ledger::start(cluster.routers()));
        let rig = Self {
            load,
            ledger,
            cluster,
            board,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            has_altered: false,
        };
        rig.enroll(&rig.cluster.names(|_| true));
        rig.load.wait_for_writes(500);
        rig
    }

    pub fn set_sites_apart(&self, round_trip: Duration) {
        self.board.set_sites_apart(&self.cluster, round_trip);
    }

    /// Adds checked transactions across tags to the load.
    pub fn pay_across_tags(&self) {
        self.ledger.pay_across_tags();
    }

    /// Prints a line with the time in the form that the processes' logs have.
    pub fn note(&self, text: Arguments<'_>) {
        println!("{} {text}", humantime::format_rfc3339_millis(SystemTime::now()));
    }

    pub fn restart(&mut self, names: &[String]) {
        for name in names.chunks(1) {
            self.cluster.restart(name);
            self.enroll(name);
        }
    }

    /// Makes look-ups of a `.localhost` name hang or fail until the result is dropped.
    pub fn break_name(&self, name: &str, hangs: bool) -> impl Drop + use<> {
        let mark = self.board.name_mark(name, if hangs { "hangs" } else { "fails" });
        fs::write(&mark, "").expect("the board's folder can be written");
        tempfile::TempPath::try_from_path(mark).expect("the path is absolute")
    }

    /// The node that leads the load's hottest key, as a list of victims.
    pub fn busiest_leader(&self) -> Vec<String> {
        let key = spread_key(0, 1, "load");
        vec![eventually("the hot key has a leader", || self.cluster.locate(&key).leader.ok_or("none".into()))]
    }

    /// Waits until a write has been acknowledged in each of the first ranges, through the first router.
    #[track_caller]
    pub fn write_everywhere(&self) {
        let ranges = self.cluster.spec().ranges;
        let mut keys: Vec<_> = (0..ranges).map(|range| spread_key(range, ranges, "probe")).collect();
        eventually("every range takes a write", || {
            let mut client = self.cluster.client();
            keys.iter().for_each(|key| client.queue(&["SET", key, "probe"]));
            keys.retain(|_| client.receive().expect("the router answers every command") != Reply::ok());
            self.load.counts();
            keys.first().map_or(Ok(()), |key| Err(format!("{} do not, such as that of {key}", keys.len())))
        });
    }

    /// Waits until every node is live and every range has its healthy copies, so that the next fault is
    /// again a range's only one. Moves and splits may go on.
    #[track_caller]
    pub fn wait_until_healthy(&self) {
        self.wait_until_lasting("every copy is healthy", |status| {
            status.under_replicated == 0 && status.nodes.iter().all(|node| node.state == "live")
        });
    }

    /// Waits until no range has two copies in one rack, as it may if racks are few. Moves may go on.
    #[track_caller]
    pub fn wait_until_spread(&self) {
        self.wait_until_lasting("copies are on distinct racks", |status| status.short_of_racks == 0);
    }

    #[track_caller]
    fn wait_until_lasting(&self, what: &str, holds: impl Fn(&Status) -> bool) {
        let since = Cell::new(Instant::now());
        self.cluster.wait_for_status(what, |status| {
            self.assert_running();
            self.load.counts();
            self.ledger.rounds();
            if !holds(status) {
                since.set(Instant::now());
            }
            since.get().elapsed() > LASTING
        });
    }

    /// Outlasts the time after which a silent node is declared dead.
    pub fn outwait_death(&self) {
        thread::sleep(self.cluster.spec().dead_after + Duration::from_secs(2));
    }

    pub fn resident_bytes(&self, name: &str) -> u64 {
        memory_bytes(self.cluster.pid(name), "VmRSS:")
    }

    pub fn peak_resident_bytes(&self, name: &str) -> u64 {
        memory_bytes(self.cluster.pid(name), "VmHWM:")
    }

    /// With every fault healed and every process running: the cluster repairs itself, every answer was
    /// right, nothing acknowledged is missing, the log audits clean, no one is accused, no copies have differed, no process has
    /// panicked, and no range ever had too few voters or changed two at once.
    #[track_caller]
    pub fn finish(self) -> Findings {
        self.finish_and(|_| {})
    }

    /// The same, and then a look at the cluster once the load has ended.
    #[track_caller]
    pub fn finish_and(self, look: impl FnOnce(&Cluster)) -> Findings {
        self.wait_until_healthy();
        self.write_everywhere();
        let Self { load, ledger, cluster, board: _board, has_altered, .. } = self;
        let (ledger_rounds, load) = (ledger.finish(), load.finish());
        let status = cluster.wait_until_repaired();
        cluster.assert_clean();
        let mut differences = cluster.alerts();
        differences
            .retain(|alert| ["answers-differ", "copy-diverged", "copies-disputed"].contains(&&*alert.kind));
        assert!(has_altered || differences.is_empty(), "sound copies are said to differ: {differences:#?}");
        let membership_steps = logs::check(&cluster);
        assert!(membership_steps as u64 >= status.moves_done, "the nodes' logs lack moves: {status:?}");
        look(&cluster);
        Findings { load, ledger_rounds, membership_steps, status }
    }

    #[track_caller]
    fn assert_running(&self) {
        let ended = self.cluster.names(|member| !self.cluster.is_running(&member.name));
        assert!(ended.is_empty(), "{ended:?} ended without being told to");
    }

    pub(crate) fn slot(&self, name: &str) -> usize {
        self.cluster
            .members()
            .iter()
            .position(|member| member.name == name)
            .expect("the cluster has this process")
    }

    fn enroll(&self, names: &[String]) {
        for name in names {
            self.board.enroll(self.slot(name), self.cluster.pid(name), &self.cluster.member(name).data_dir);
        }
    }
}

/// `field` begins a line of the kernel's account of the process.
pub fn memory_bytes(pid: u32, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).expect("it is running");
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    kibibytes.and_then(|number| number.trim().parse::<u64>().ok()).expect("it has memory") << 10
}
