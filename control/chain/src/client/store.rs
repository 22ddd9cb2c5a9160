//! One process's copy of the log: its ledger, the blocks behind it, and the files that hold them.
//!
//! Apart from an approver's blocks, the files are a cache of certified data. So they are written in the
//! background, and losing them costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_rules::Map;
use countersign_types::block::{CertifiedBlock, CertifiedHeader, Head};
use countersign_types::disk::{DiskError, Files};
use countersign_types::revision::Revision;
use countersign_types::{Charter, Feature, Genesis, Hash, Height, Millis, ProcessId, RangeId, Role, codec};
use rand::{Rng, RngExt};

use super::history::History;
use super::{OpenError, Start};
use crate::limits::{EMPTY_BLOCKS_PER_SAVE, MAX_TOUCHED, MIN_SAVE_MS, REMEMBERED_DRAWS, SAVE_MS_PER_RANGE};
use crate::saved::{read_bytes, read_saved};
use crate::volumes::{Volumes, weight};
use crate::{Ledger, Lineage, Rejection, Replayed, SuccessionError};

const CHECKPOINT: &str = "ledger";
/// The charters, which may end in an epoch that no block holds yet.
const REVISIONS: &str = "revisions";
/// Earlier releases saved each of them whole.
const CHARTERS: &str = "charters";

/// The ranges whose shape or order has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Touched {
    /// In ascending order.
    Ranges(Vec<RangeId>),
    All,
}

/// What has happened to the store that the client's other jobs must follow.
#[derive(Default)]
pub(super) struct Changes {
    pub blocks: Vec<Replayed>,
    /// Whether the charters have changed, or the ledger has been replaced.
    pub charters: bool,
    /// Whether the blocks on disk have been replaced or cut.
    pub is_replaced: bool,
}

pub(super) struct Store {
    pub me: ProcessId,
    pub role: Role,
    genesis: Arc<Genesis>,
    /// The charters of the charter file, which may be far ahead of the ledger's, and the number of the newest.
    filed: Arc<Lineage>,
    filed_number: u32,
    pub files: Box<dyn Files + Send>,
    pub ledger: Ledger,
    pub history: History,
    /// The newest charter known, which may be ahead of the map's, and its approvers other than this process.
    pub charter: Arc<Charter>,
    pub approvers: Vec<ProcessId>,
    /// Whether an epoch has made this chain void.
    pub stranded: bool,
    /// The height of the last checkpoint that it took.
    pub skipped_to: Height,
    /// The latest draws' rounds, each with the last head at which it was due.
    pub draws: BTreeMap<u64, Height>,
    /// A node's void map, from when a checkpoint has replaced it until the node takes it.
    pub discarded: Option<Map>,
    pub touched: Touched,
    pub changes: Changes,
    is_unsaved: bool,
    /// The heights of the last two saves. The later may have yet to reach the disk.
    pub saved: [Height; 2],
    save_at_ms: Option<Millis>,
    /// The first write of a block that failed.
    pub failure: Option<DiskError>,
    /// Whether this start has seen to the folders' format.
    has_marked: bool,
}

impl Store {
    pub fn open(start: &Start, mut files: Box<dyn Files + Send>) -> Result<Self, OpenError> {
        let (Start { genesis, charter, lineage: filed, .. }, me) = (start.clone(), start.identity.id);
        let role = charter.member(me).ok_or(OpenError::NotMember)?.role;
        let volumes = (role == Role::Approver).then(|| Volumes::open(&mut *files, &Lineage::new(&genesis)));
        let mut history = History::new(volumes);
        let mut store = Self {
            ledger: open_ledger(start, role, &mut *files, &mut history)?,
            filed_number: charter.number,
            filed,
            approvers: Vec::new(),
            stranded: false,
            skipped_to: 0,
            draws: BTreeMap::new(),
            discarded: None,
            touched: Touched::All,
            changes: Changes::default(),
            is_unsaved: false,
            saved: [0; 2],
            save_at_ms: None,
            failure: None,
            has_marked: false,
            me,
            role,
            genesis,
            files,
            history,
            charter,
        };
        store.saved = [store.head().height; 2];
        store.replay_volumes();
        store.follow_lineage();
        Ok(store)
    }

    pub fn head(&self) -> Head {
        self.ledger.head()
    }

    pub fn lineage(&self) -> &Lineage {
        self.ledger.lineage()
    }

    /// The newest charters that this process has: its log's, or its charter file's.
    pub fn todays_lineage(&self) -> &Lineage {
        if self.lineage().newest().number >= self.filed.newest().number {
            self.lineage()
        } else {
            &self.filed
        }
    }

    /// The newest charter of the charter file, if this log has yet to reach it. Then the head is old, whoever says
    /// otherwise, and the next block has been decided already.
    pub fn unreached_charter(&self) -> Option<u32> {
        Some(self.filed_number).filter(|&number| number > self.ledger.next_charter().number)
    }

    /// Whether the next block is for other approvers to certify than today's.
    pub fn is_behind_approvers(&self) -> bool {
        let keys = |charter: &Charter| -> Vec<_> {
            charter.serving().filter(|(_, it)| it.role == Role::Approver).map(|(_, it)| it.key).collect()
        };
        let next = self.ledger.next_charter();
        next.number < self.charter.number && keys(next) != keys(&self.charter)
    }

    /// `None` above the head, and below what this process remembers.
    pub fn hash_at(&mut self, height: Height) -> Option<Hash> {
        match height.cmp(&self.head().height) {
            std::cmp::Ordering::Greater => None,
            std::cmp::Ordering::Equal => Some(self.head().hash),
            std::cmp::Ordering::Less if height == 0 => Some(self.lineage().cluster()),
            std::cmp::Ordering::Less => self.history.hash(&mut *self.files, height),
        }
    }

    pub fn header_at(&mut self, height: Height) -> Option<CertifiedHeader> {
        let at_head = self.ledger.certified.clone().filter(|certified| certified.header.height == height);
        at_head.or_else(|| Some(self.history.block(&mut *self.files, height)?.certified.clone()))
    }

    /// The blocks above this height, up to a weight, or none if they are not held. An approver reads them
    /// from its disk even if they are in memory, so that whoever asks for a damaged one brings that to light.
    pub fn blocks_after(&mut self, after: Height, max_bytes: usize) -> Vec<Arc<CertifiedBlock>> {
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for below in after..self.head().height {
            let read = if self.history.is_on_disk() { History::read } else { History::block };
            let Some(block) = read(&mut self.history, &mut *self.files, below + 1) else { break };
            bytes += weight(&block);
            if bytes > max_bytes && !blocks.is_empty() {
                break;
            }
            blocks.push(block);
        }
        blocks
    }

    /// Adds the next block. An older one is `Detached` if it differs from this chain's.
    pub fn add(&mut self, block: Arc<CertifiedBlock>) -> Result<(), Rejection> {
        let header = &block.certified.header;
        if header.height <= self.head().height {
            return match self.hash_at(header.height) {
                Some(hash) if hash != header.hash() => Err(Rejection::Detached),
                _ => self.ledger.authenticate(&block),
            };
        }
        let charters = |ledger: &Ledger| (ledger.lineage().newest().number, ledger.map().charter().number);
        let before = charters(&self.ledger);
        self.draws.extend(self.ledger.map().draw_due().zip(Some(self.ledger.head().height)));
        if self.draws.len() > REMEMBERED_DRAWS {
            self.draws.pop_first();
        }
        let outcome = self.ledger.extend_under(Some(&self.filed), block.clone()).map(|replayed| {
            self.mark_format_if_signed();
            let pushed = self.history.push(&mut *self.files, block, &self.ledger);
            self.note_write(pushed);
            self.note_unsaved(&replayed);
            match &mut self.touched {
                Touched::Ranges(all) if all.len() < MAX_TOUCHED => all.extend(&replayed.applied.touched),
                touched => *touched = Touched::All,
            }
            self.changes.blocks.push(replayed);
        });
        if charters(&self.ledger) != before {
            self.follow_lineage();
            self.save_soon();
        }
        outcome
    }

    /// Takes a checkpoint's ledger in place of its own.
    pub fn install(&mut self, ledger: Ledger) {
        let former = std::mem::replace(&mut self.ledger, ledger);
        if self.stranded && self.role == Role::Node {
            self.discarded = Some(former.map);
        }
        (self.stranded, self.touched, self.is_unsaved) = (false, Touched::All, true);
        self.mark_format_if_signed();
        if self.history.is_on_disk() {
            self.ledger.remember();
        }
        let restarted = self.history.restart_at(&mut *self.files, &self.ledger);
        self.note_write(restarted);
        self.saved = [self.head().height; 2];
        (self.skipped_to, self.changes.is_replaced) = (self.head().height, true);
        self.follow_lineage();
    }

    pub fn learn_epoch(&mut self, steps: &[Arc<Revision>]) -> Result<(), SuccessionError> {
        if self.ledger.learn_epoch_under(Some(&self.filed), steps)? {
            let revisions = codec::encode(&self.lineage().revisions());
            self.files.replace_later(REVISIONS, revisions);
            self.follow_lineage();
        }
        Ok(())
    }

    /// Has the release before refuse the folders, which may soon hold what it would misread. A failure ends the process.
    pub fn mark_format(&mut self) {
        if !self.has_marked {
            let marked = self.files.mark_newest_format();
            self.has_marked = marked.is_ok();
            self.note_write(marked);
        }
    }

    /// Comes between learning of a charter and acting on it.
    fn mark_format_if_signed(&mut self) {
        if self.todays_lineage().newest().has(Feature::NewestFormat) {
            self.mark_format();
        }
    }

    fn follow_lineage(&mut self) {
        self.mark_format_if_signed();
        let (lineage, in_force) = (self.ledger.lineage(), self.ledger.map().charter());
        if lineage.newest().number >= self.charter.number {
            let same = Some(in_force).filter(|charter| ***charter == *lineage.newest());
            self.charter = same.cloned().unwrap_or_else(|| Arc::new(lineage.newest().clone()));
        }
        self.approvers = self.charter.with_role(Role::Approver).filter(|&id| id != self.me).collect();
        self.changes.charters = true;
        let parent = lineage.epochs_after(in_force.number).next_back().map(|epoch| epoch.value.parent);
        if let Some(parent) = parent.filter(|_| self.ledger.is_void()) {
            let is_held = self.hash_at(parent.height) == Some(parent.hash);
            let keep = if is_held { parent.height } else { self.well_before(parent.height) };
            self.start_over(keep);
        }
    }

    /// Where to go back to from a branch that left the log at or before this height. A fork halts the log within
    /// seconds, so a whole volume is ample. If it is not, the branch is found void again.
    pub fn well_before(&self, height: Height) -> Height {
        let heights = self.history.checkpoints().iter().map(|it| it.head.height);
        heights.filter(|&at| at < height.min(self.head().height)).rev().nth(1).unwrap_or(0)
    }

    pub fn genesis_ledger(&self) -> Ledger {
        Ledger::genesis(&self.genesis).expect("the genesis was valid at the start")
    }

    /// Leaves a void branch. An approver keeps the first `keep` blocks of its log, and replays the last of them. Any
    /// other process goes on with its map until a checkpoint of the new epoch replaces it.
    pub fn start_over(&mut self, keep: Height) {
        if self.role != Role::Approver {
            self.stranded = true;
            return;
        }
        self.rewind(keep);
        let checkpoint = latest_checkpoint(&mut *self.files, &self.history, self.ledger.lineage());
        let mut ledger = checkpoint.unwrap_or_else(|| self.genesis_ledger());
        ledger.lineage = self.ledger.lineage.clone();
        self.ledger = ledger;
        self.replay_volumes();
        self.changes.is_replaced = true;
        self.save_soon();
    }

    /// Replays an approver's log beyond its ledger, and cuts the log where it is damaged or void.
    fn replay_volumes(&mut self) {
        if self.history.is_on_disk() {
            self.ledger.remember();
        }
        while let height = self.head().height + 1
            && let Some(block) = self.history.block(&mut *self.files, height)
        {
            match self.ledger.extend_under(Some(&self.filed), block) {
                Ok(replayed) => self.note_unsaved(&replayed),
                Err(Rejection::Uncertified(_) | Rejection::OtherEntries) => self.history.note_damage(height),
                Err(_) => break,
            }
            if self.head().height < height {
                break;
            }
        }
        self.rewind(self.head().height);
        self.touched = Touched::All;
    }

    fn rewind(&mut self, height: Height) {
        let rewound = self.history.rewind(&mut *self.files, height, self.ledger.lineage().cluster());
        self.note_write(rewound);
    }

    pub fn note_write(&mut self, outcome: Result<(), DiskError>) {
        self.failure = self.failure.take().or(outcome.err());
    }

    fn note_unsaved(&mut self, replayed: &Replayed) {
        let height = replayed.block.certified.header.height;
        self.is_unsaved |= !replayed.entries.is_empty() || height.is_multiple_of(EMPTY_BLOCKS_PER_SAVE);
    }

    fn save_soon(&mut self) {
        (self.is_unsaved, self.save_at_ms) = (true, Some(0));
    }

    /// The wait is random, so that the processes of a cluster do not all pause at once.
    pub fn save_if_due(&mut self, now_ms: Millis, random: &mut impl Rng) {
        let wait_ms = (self.ledger.map().range_count() as Millis * SAVE_MS_PER_RANGE).max(MIN_SAVE_MS);
        let draw = || now_ms + random.random_range(wait_ms..2 * wait_ms);
        if self.is_unsaved && now_ms >= *self.save_at_ms.get_or_insert_with(draw) {
            self.save();
        }
    }

    pub fn save(&mut self) {
        self.save_at_ms = None;
        if std::mem::take(&mut self.is_unsaved)
            && let Some(checkpoint) = self.ledger.checkpoint()
        {
            self.files.replace_later(CHECKPOINT, checkpoint);
            self.saved = [self.saved[1], self.head().height];
        }
    }
}

fn latest_checkpoint(files: &mut dyn Files, history: &History, known: &Lineage) -> Option<Ledger> {
    history.checkpoints().iter().rev().find_map(|&checkpoint| Volumes::ledger(files, checkpoint, known))
}

fn open_ledger(
    Start { genesis, lineage: filed, .. }: &Start,
    role: Role,
    files: &mut dyn Files,
    history: &mut History,
) -> Result<Ledger, OpenError> {
    let saved = read_bytes(files, CHECKPOINT).and_then(|bytes| {
        let opened = Ledger::from_saved(&Lineage::new(genesis), &bytes);
        opened.inspect_err(|error| tracing::warn!(%error, "ignoring the saved map")).ok()
    });
    // An approver's log must have no gap below its head.
    let is_backed = |ledger: &Ledger| {
        !history.is_on_disk() || history.hash(files, ledger.head().height) == Some(ledger.head().hash)
    };
    let saved = saved.filter(is_backed).or_else(|| latest_checkpoint(files, history, &Lineage::new(genesis)));
    let mut ledger = saved.map_or_else(|| Ledger::genesis(genesis), Ok)?;
    let charters = read_saved(files, REVISIONS).unwrap_or_else(|| {
        ledger.lineage().revisions_to(read_saved::<Vec<_>>(files, CHARTERS).unwrap_or_default())
    });
    if let Err(error) = ledger.learn_epoch_under(Some(filed), &charters) {
        tracing::warn!(%error, "ignoring the saved charters");
    }
    // This fails on a branch with other operators. If the file has an epoch since, it has ended that branch.
    if ledger.learn_epoch(&filed.revisions()).is_err()
        && let Some(epoch) = filed.epochs_after(ledger.lineage().newest().number).next_back()
    {
        ledger.lineage = filed.through(epoch.value.charter.number);
    }
    match filed.check_line(ledger.lineage()) {
        Ok(()) => Ok(ledger),
        // They would throw away data or blocks for another log, and it may be the file that is wrong.
        Err(error) if matches!(role, Role::Node | Role::Approver) => Err(OpenError::RivalLog(error)),
        Err(error) => {
            tracing::warn!(%error, "ignoring the saved map");
            let mut ledger = Ledger::genesis(genesis)?;
            ledger.learn_epoch(&filed.revisions()).map_err(OpenError::RivalLog)?;
            Ok(ledger)
        }
    }
}
