//! Four real approvers on a log that looks years old: a block every 5 s, and a node's death and repair now and then.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Arc;

use countersign::inspect::{Access, Panel, old_log};
use countersign_chain::volumes::Volumes;
use countersign_chain::{Auditor, MAX_BLOCK_ENTRIES};
use countersign_coordinator::{Outlook, Planner};
use countersign_credentials::{CharterFile, save_key};
use countersign_disk::DirFiles;
use countersign_rules::{Batch, BlockContext, Entry, Testimony};
use countersign_testbed::{self as testbed, Testbed};
use countersign_testkit::{Group, Reservation, eventually, program};
use countersign_types::block::{
    Block, Certificate, CertifiedBlock, CertifiedHeader, Header, Phase, QUORUM, Vote,
};
use countersign_types::{Genesis, Height, Identity, Millis, ProcessId, RangeId, Role, codec};
use serde_json::Value;
use tempfile::TempDir;

pub const DAY_MS: Millis = 86_400_000;
/// The log begins as 0.2.0 wrote it: in one list, with no checkpoint.
const DAYS_UNCUT: u64 = 40;
pub const APPROVERS: [&str; 4] = ["a0", "a1", "a2", "a3"];

#[derive(Clone, Copy)]
pub struct Past {
    pub nodes: usize,
    pub racks: usize,
    pub ranges: usize,
    pub days: u64,
    pub block_ms: Millis,
    pub days_between_deaths: u64,
}

struct Writer {
    keys: Testbed,
    signers: Vec<Identity>,
    auditor: Auditor,
    files: DirFiles,
    volumes: Volumes,
    time_ms: Millis,
    cuts_from_ms: Millis,
}

impl Writer {
    fn certify(signers: &[Identity], Block { header, entries }: Block) -> Arc<CertifiedBlock> {
        let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
        let vote = Vote { charter, height, round: 0, phase: Phase::Precommit, block };
        let signatures = signers.iter().map(|signer| (signer.id, signer.sign(vote).signature)).collect();
        Arc::new(CertifiedBlock {
            certified: CertifiedHeader { header, certificate: Certificate { round: 0, signatures } },
            entries,
        })
    }

    fn store(&mut self, blocks: Vec<Block>) {
        let share = blocks.len().div_ceil(std::thread::available_parallelism().unwrap().get());
        let signers = &self.signers;
        let seal_all =
            |blocks: &[Block]| Vec::from_iter(blocks.iter().map(|it| Self::certify(signers, it.clone())));
        let blocks: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = blocks.chunks(share).map(|it| scope.spawn(move || seal_all(it))).collect();
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        for block in old_log::prepare(&self.auditor, &blocks) {
            self.auditor.replay(block).unwrap();
        }
        self.volumes.push(&mut self.files, &blocks).unwrap();
        if self.time_ms >= self.cuts_from_ms
            && self.volumes.cut_if_due(&mut self.files, self.auditor.ledger()).unwrap()
        {
            self.volumes.save(&mut self.files).unwrap();
        }
    }

    fn draft(&mut self, entries: &[Entry]) -> Block {
        self.time_ms += 10;
        let mut ledger = self.auditor.ledger().clone();
        let mut draft = ledger.draft(self.time_ms).unwrap();
        entries.iter().for_each(|entry| draft.push(entry, codec::encode(entry).into()).unwrap());
        draft.finish()
    }

    fn log(&mut self, entries: &[Entry]) {
        for entries in entries.chunks(MAX_BLOCK_ENTRIES) {
            let block = self.draft(entries);
            self.store(vec![block]);
        }
        self.keys.map = self.auditor.ledger().map().clone();
        self.keys.head = self.auditor.ledger().head();
    }

    /// Headers follow from the map alone, so they are made ahead of the signatures, which take all the time.
    fn idle_until(&mut self, end_ms: Millis, block_ms: Millis) {
        let (empty, mut map) = (self.draft(&[]).header, self.auditor.ledger().map().clone());
        while self.time_ms + block_ms <= end_ms {
            let mut head = self.auditor.ledger().head();
            let count = (head.height / 16).clamp(16, 4096).min((end_ms - self.time_ms) / block_ms);
            let next = |_| {
                self.time_ms += block_ms;
                let (height, time_ms, parent) = (head.height + 1, self.time_ms, head.hash);
                let map_digest =
                    map.begin_block(BlockContext { height, time_ms, parent }).unwrap().commit(None).digest;
                let header = Header { height, parent, time_ms, map_digest, ..empty.clone() };
                head = header.head();
                Block { header, entries: Vec::new() }
            };
            let blocks = (0..count).map(next).collect();
            self.store(blocks);
        }
    }

    fn testify(&mut self, testimony: Testimony) {
        let testimony = Testimony { time_ms: self.time_ms, ..testimony };
        self.log(&Vec::from_iter(self.signers.iter().map(|it| Entry::Testimony(it.sign(testimony.clone())))));
    }

    fn lose_and_repair(&mut self, node: ProcessId) {
        self.testify(Testimony { silent: self.keys.incarnations(&[node]), ..Testimony::default() });
        loop {
            let (mut planner, mut map) = (Planner::default(), self.keys.map.clone());
            while !planner.backlog.refresh(&map) {}
            let commands = planner.plan(map.dry_run(), &Outlook::default());
            if commands.is_empty() {
                break;
            }
            let (coordinator, head) = (map.coordinator(), self.auditor.ledger().head());
            let batch =
                Batch { cluster: map.cluster(), number: map.last_batch(coordinator) + 1, head, commands };
            self.log(&[Entry::Batch(self.keys.identity(coordinator).sign(batch))]);
            self.log(&self.keys.receipts(self.keys.map.orders().map(|order| self.keys.done(order))));
        }
        self.testify(Testimony { heard: self.keys.incarnations(&[node]), ..Testimony::default() });
    }
}

fn write_log(folder: &Path, genesis: &Genesis, past: Past) -> Height {
    let (keys, auditor) = (Testbed::from_genesis(genesis), Auditor::new(genesis).unwrap());
    let signers =
        keys.with_role(Role::Approver).into_iter().take(QUORUM).map(|id| keys.identity(id)).collect();
    let mut files = DirFiles::open(folder).unwrap();
    let volumes = Volumes::open(&mut files, auditor.ledger().lineage());
    let start_ms = countersign_net::now().unix_ms - past.days * DAY_MS;
    let mut writer = Writer {
        keys,
        signers,
        auditor,
        files,
        volumes,
        time_ms: start_ms,
        cuts_from_ms: start_ms + DAYS_UNCUT * DAY_MS,
    };
    for (death, day) in (1..past.days).step_by(past.days_between_deaths as usize).enumerate() {
        writer.idle_until(start_ms + day * DAY_MS, past.block_ms);
        writer.lose_and_repair(ProcessId((death % past.nodes) as u16));
    }
    writer.idle_until(countersign_net::now().unix_ms, past.block_ms);
    writer.auditor.ledger().head().height
}

/// No node runs, so the log goes on with testimony and empty blocks.
pub struct OldCluster {
    running: BTreeMap<&'static str, Group>,
    /// The last block of the generated log.
    pub height: Height,
    /// A range that was repaired in the log's second day.
    pub repaired: RangeId,
    scratch: TempDir,
    _ports: Reservation,
}

impl OldCluster {
    pub fn start(past: Past) -> Self {
        let (scratch, ports) = (TempDir::new().unwrap(), Reservation::make());
        let (dir, mut genesis) = (scratch.path(), testbed::genesis(past.nodes, past.racks, past.ranges));
        let members = &mut genesis.charter.members;
        members.push(testbed::member("observer".into(), Role::Observer, String::new()));
        for (port, member) in
            (ports.first_port..).zip(members.iter_mut().filter(|it| it.role == Role::Approver))
        {
            member.address = format!("127.0.0.1:{port}");
        }
        fs::create_dir(dir.join("keys")).unwrap();
        for name in APPROVERS.into_iter().chain(["observer"]) {
            save_key(&dir.join(format!("keys/{name}.key")), &testbed::key(name)).unwrap();
        }
        CharterFile::new(genesis.clone()).unwrap().save(&dir.join("charter")).unwrap();

        let height = write_log(&dir.join("log"), &genesis, past);
        let repaired = Testbed::from_genesis(&genesis).map.ranges_on(ProcessId(0))[0];
        let mut cluster = Self { running: BTreeMap::new(), height, repaired, scratch, _ports: ports };
        APPROVERS.into_iter().for_each(|name| cluster.hand_out_log(name));
        APPROVERS.into_iter().for_each(|name| cluster.restart(name));
        cluster.wait_for_block();
        cluster
    }

    /// Nothing writes to a closed volume, so the approvers share those.
    fn hand_out_log(&mut self, name: &'static str) {
        self.restart(name);
        let (from, to) = (self.dir().join("log/files"), self.data(name).join("files"));
        eventually("the approver has claimed its folder", || {
            fs::metadata(to.join("log.index")).map_err(|e| e.to_string())
        });
        self.kill(name);
        let mut files: Vec<_> =
            fs::read_dir(&from).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
        let volume = |file: &String| file.strip_prefix("log-")?.split('.').next()?.parse::<Height>().ok();
        let open = files.iter().filter_map(volume).max();
        files.retain(|file| !file.starts_with("format-"));
        for file in files {
            _ = fs::remove_file(to.join(&file));
            match volume(&file) == open {
                true => drop(fs::copy(from.join(&file), to.join(&file)).unwrap()),
                false => fs::hard_link(from.join(&file), to.join(&file)).unwrap(),
            }
        }
    }

    pub fn dir(&self) -> &Path {
        self.scratch.path()
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.dir().join("data").join(name)
    }

    fn command(&self, verb: &str, approver: &str) -> Command {
        let mut command = Command::new(program("countersign"));
        command.current_dir(self.dir()).args([
            verb,
            "--charter=charter",
            &format!("--key=keys/{approver}.key"),
        ]);
        command.arg("--data-dir").arg(self.data(approver));
        command
    }

    pub fn kill(&mut self, name: &str) {
        self.running.remove(name);
    }

    pub fn restart(&mut self, name: &'static str) {
        self.kill(name);
        let mut group = Group::default();
        group.start(self.command("approver", name).arg(format!("--log-file={name}.log")));
        self.running.insert(name, group);
    }

    pub fn archive(&self, name: &str, before: &str, out: &str) -> Output {
        Group::default().run(self.command("archive", name).args(["--before", before, "--out", out]))
    }

    pub fn audit(&self, arguments: &[&str]) -> Result<Value, String> {
        let mut command = Command::new(program("countersign"));
        command.current_dir(self.dir()).args(["audit", "--json", "--dir=."]).args(arguments);
        let Output { status, stdout, stderr } = Group::default().run(&mut command);
        match status.success() {
            true => Ok(serde_json::from_slice(&stdout).unwrap()),
            false => Err(String::from_utf8([stdout, stderr].concat()).unwrap()),
        }
    }

    fn panel(&self) -> Panel {
        Access { dir: self.dir().into(), charter: None, key: None }.connect().unwrap()
    }

    /// Waits until a running approver holds the blocks between two heights, as `is_so` wants them.
    pub fn wait_for_holding(&self, name: &str, is_so: impl Fn(Height, Height) -> bool) {
        let mut panel = self.panel();
        let id = panel.charter().by_name(name).unwrap();
        eventually("the approver holds the blocks", || {
            let held =
                panel.holdings().map_err(|error| error.to_string())?.remove(&id).ok_or("it is silent")?;
            let (after, through) = (held.after(), held.head.height);
            is_so(after, through)
                .then_some(())
                .ok_or(format!("{name} holds those after {after} through {through}"))
        });
    }

    /// Waits until each running approver has a block that none has now.
    pub fn wait_for_block(&self) {
        let mut panel = self.panel();
        let holdings =
            eventually("an approver answers", || panel.holdings().map_err(|error| error.to_string()));
        let height = holdings.values().map(|held| held.head.height).fold(self.height, Height::max);
        self.running.keys().for_each(|name| self.wait_for_holding(name, |_, through| through > height));
    }
}
