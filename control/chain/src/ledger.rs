//! A map and the head that it belongs to. Making a block, checking a proposed one and replaying a certified
//! one all go through one [`Draft`], so they cannot disagree.

use std::sync::Arc;

use countersign_rules::{
    Applied, Batch, BlockContext, CharterError, DryRun, Entry, Map, PendingBlock, Refusal, UndoLog, Verdict,
    reconsider, verdict_at_head,
};
use countersign_types::block::{
    Block, CertifiedBlock, CertifiedHeader, Epoch, Head, Header, Succession, Warrant,
};
use countersign_types::charter::Endorsed;
use countersign_types::revision::Revision;
use countersign_types::{Bytes, Charter, Genesis, Hash, Millis, RangeId, Signed, codec};

use crate::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_MEMORY};
use crate::lineage::{CertificateError, Lineage, SuccessionError};
use crate::merkle::Tree;
use crate::warrants::{Issue, Warrants};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("its certificate is not valid: {0}")]
    Uncertified(#[from] CertificateError),
    #[error("it does not follow the block before it")]
    Detached,
    #[error("an epoch has made it void")]
    Void,
    #[error("it names charter {0}, whose approvers are not in office")]
    WrongCharter(u32),
    #[error("it exceeds {MAX_BLOCK_ENTRIES} entries or {MAX_BLOCK_BYTES} bytes")]
    TooLarge,
    /// Anyone who relays a block can cause this, so it says nothing about the signers.
    #[error("its entries are not the ones that its header names")]
    OtherEntries,
    #[error("an entry is malformed")]
    Malformed,
    #[error("an epoch must be the only entry of the block after its parent")]
    MisplacedEpoch,
    #[error("the rules refuse it: {0}")]
    Refused(#[from] Refusal),
    #[error("replaying it gives other orders or another map than its header names")]
    OtherOutcome,
}

impl Rejection {
    /// Whether the block may be sound, under rules that are newer than this program.
    pub fn is_unknown_rules(&self) -> bool {
        matches!(self, Self::Refused(Refusal::BadCharter(CharterError::UnknownRules(_))))
    }
}

/// A block that has joined the chain, and what came of it.
#[derive(Clone, Debug)]
pub struct Replayed {
    pub block: Arc<CertifiedBlock>,
    pub entries: Vec<Entry>,
    pub applied: Applied,
}

#[derive(Clone)]
pub struct Ledger {
    pub(crate) lineage: Lineage,
    pub(crate) map: Map,
    pub(crate) head: Head,
    /// `None` at the genesis.
    pub(crate) certified: Option<CertifiedHeader>,
    pub(crate) warrants: Warrants,
    /// `None` unless it was told to [remember](Self::remember).
    pub(crate) past: Option<UndoLog>,
}

/// The next block while it is filled. Dropping it leaves the ledger as it was.
pub struct Draft<'a> {
    stage: PendingBlock<'a>,
    /// Its roots and digest are filled in last.
    header: Header,
    epoch: Option<&'a Endorsed<Epoch>>,
    entries: Vec<Bytes>,
    bytes: usize,
}

impl Ledger {
    pub fn genesis(genesis: &Genesis) -> Result<Self, CharterError> {
        let lineage = Lineage::new(genesis);
        let head = Head { height: 0, hash: lineage.cluster() };
        Ok(Self {
            lineage,
            map: Map::genesis(genesis)?,
            head,
            certified: None,
            warrants: Warrants::default(),
            past: None,
        })
    }

    /// From now on it keeps the way back to recent heads, and the verdicts of its new blocks leave no doubt.
    pub fn remember(&mut self) {
        self.past.get_or_insert_default();
    }

    /// If this is its head or a remembered one: how many ranges have changed since.
    pub fn distance(&self, head: Head) -> Option<usize> {
        let past = self.past.as_ref()?;
        if head == self.head { Some(0) } else { past.distance(&self.map, head) }
    }

    /// The verdict that a batch would have had at the head that it names, if that is remembered.
    pub fn judge(&mut self, batch: &Signed<Batch>) -> Option<Verdict> {
        self.distance(batch.value.head)?;
        Some(verdict_at_head(self.past.as_mut()?, &mut self.map, batch))
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    pub fn dry_run(&mut self) -> DryRun<'_> {
        self.map.dry_run()
    }

    pub fn head(&self) -> Head {
        self.head
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// The warrant for the range's open order.
    pub fn warrant(&self, range: RangeId) -> Option<Warrant> {
        self.warrants.warrant(range)
    }

    /// The epoch that the next block must begin.
    pub fn due_epoch(&self) -> Option<&Endorsed<Epoch>> {
        due_epoch(&self.lineage, &self.map, self.head)
    }

    /// Whether it has an epoch that has lapsed, and that neither its blocks nor `known` show to have taken effect.
    pub fn has_lapsed_epoch(&self, known: &Lineage, date_ms: Millis) -> bool {
        !self.lineage.lapsed_epochs(self.map.charter().number, known, date_ms).is_empty()
    }

    /// The charter whose approvers certify the next block.
    pub fn next_charter(&self) -> &Charter {
        self.due_epoch().map_or(self.map.charter(), |epoch| &epoch.value.charter)
    }

    /// Whether an epoch has cut this ledger's head off from the log.
    pub fn is_void(&self) -> bool {
        self.certified.as_ref().is_some_and(|certified| self.lineage.is_void(&certified.header))
    }

    /// Takes note of an epoch, with the amendments that lead up to it. Returns whether it was new.
    ///
    /// An amendment alone is not taken this way: it is in force only once a block holds it.
    pub fn learn_epoch(&mut self, revisions: &[Arc<Revision>]) -> Result<bool, SuccessionError> {
        self.learn_epoch_under(None, revisions)
    }

    /// The same, for a ledger that may be behind its charter file, and so take removed operators for today's.
    pub(crate) fn learn_epoch_under(
        &mut self,
        file: Option<&Lineage>,
        revisions: &[Arc<Revision>],
    ) -> Result<bool, SuccessionError> {
        let known = self.lineage.newest().number;
        let Some(last) = revisions.iter().rposition(|step| step.is_epoch() && step.number() > known) else {
            return Ok(false);
        };
        let mut lineage = self.lineage.clone();
        lineage.admit_newer(&revisions[..=last])?;
        if !lineage.is_superseded(known) {
            return Ok(false);
        }
        file.map_or(Ok(()), |file| file.check_line(&lineage))?;
        self.lineage = lineage;
        Ok(true)
    }

    pub fn draft(&mut self, time_ms: Millis) -> Result<Draft<'_>, Refusal> {
        let (height, parent) = (self.head.height + 1, self.head.hash);
        let header = Header {
            cluster: self.lineage.cluster(),
            height,
            parent,
            time_ms,
            charter: self.next_charter().number,
            entries_root: Hash::default(),
            orders_root: Hash::default(),
            map_digest: Hash::default(),
        };
        let epoch = due_epoch(&self.lineage, &self.map, self.head);
        let stage = self.map.begin_block(BlockContext { height, time_ms, parent })?;
        Ok(Draft { stage, header, epoch, entries: Vec::new(), bytes: 0 })
    }

    /// Whether the block could follow its parent, were it certified. Returns its entries. The parent must be the
    /// head or a remembered one.
    pub fn check(&mut self, block: &Block) -> Result<Vec<Entry>, Rejection> {
        check_size(&block.entries)?;
        let present = self.head;
        self.take_to(block.header.parent_head());
        let entries = self.replay(&block.header, &block.entries).map(|(_, entries, _)| entries);
        if self.head != present {
            self.past.iter_mut().for_each(|past| past.take_to(&mut self.map, present.height));
            self.head = present;
        }
        entries
    }

    /// Checks that a block is certified and whole, which takes no replay.
    pub(crate) fn authenticate(&self, block: &CertifiedBlock) -> Result<(), Rejection> {
        check_size(&block.entries)?;
        self.lineage.verify(&block.certified.header, &block.certified.certificate)?;
        check_entries(block)
    }

    /// Does nothing unless the head is remembered.
    fn take_to(&mut self, head: Head) {
        if let Some(past) = self.past.as_mut().filter(|past| past.distance(&self.map, head).is_some()) {
            past.take_to(&mut self.map, head.height);
            self.head = head;
        }
    }

    /// Adds the next block. After an error the map and the head are unchanged.
    pub fn extend(&mut self, block: Arc<CertifiedBlock>) -> Result<Replayed, Rejection> {
        self.extend_under(None, block)
    }

    /// The same, where an epoch in the block must agree with a charter file.
    pub(crate) fn extend_under(
        &mut self,
        file: Option<&Lineage>,
        block: Arc<CertifiedBlock>,
    ) -> Result<Replayed, Rejection> {
        let CertifiedHeader { header, certificate } = &block.certified;
        check_size(&block.entries)?;
        // An epoch brings the keys that certify its own block, so it alone is decoded before the certificate is
        // checked. It is read as an epoch whatever its tag says: other entries can grow far more when decoded.
        let mut before = None;
        if !self.lineage.knows(header.charter)
            && header.parent_head() == self.head
            && let [only] = &block.entries[..]
            && let Ok((_tag, epoch)) = codec::decode_within::<(u8, _)>(only, MAX_ENTRY_MEMORY)
        {
            before = Some(self.lineage.clone());
            // If operators did not sign it, the charter stays unknown and the certificate fails.
            let _ = self.learn_epoch_under(file, &self.lineage.revisions_to([Succession::Epoch(epoch)]));
        }
        if let Err(error) = self.lineage.verify(header, certificate) {
            // The epoch may have lapsed, and only its block shows that it took effect.
            before.into_iter().for_each(|before| self.lineage = before);
            return Err(error.into());
        }
        self.extend_certified(block)
    }

    /// The same, for a block whose size and certificate have been checked.
    pub(crate) fn extend_certified(&mut self, block: Arc<CertifiedBlock>) -> Result<Replayed, Rejection> {
        let header = &block.certified.header;
        let mut past = self.past.take();
        let outcome = self
            .replay(header, &block.entries)
            .map(|(stage, entries, tree)| (stage.commit(past.as_mut()), entries, tree));
        self.past = past;
        let (mut applied, entries, tree) = outcome.inspect_err(|why| self.note_unknown_rules(why, &block))?;
        self.past.iter_mut().for_each(|past| reconsider(past, &mut self.map, &entries, &mut applied));

        for entry in &entries {
            if let Entry::Amendment(amendment) = entry {
                self.lineage.record(Succession::Amendment(amendment.clone()));
            }
        }
        self.warrants.prune(&applied.touched, &self.map);
        self.warrants.add(
            Issue { certified: block.certified.clone(), orders: applied.orders.clone(), tree },
            &self.map,
        );
        (self.head, self.certified) = (header.head(), Some(block.certified.clone()));
        Ok(Replayed { block, entries, applied })
    }

    /// A certified block that this program is too old to replay still tells it the charter, on which it stops.
    fn note_unknown_rules(&mut self, rejection: &Rejection, block: &CertifiedBlock) {
        if !rejection.is_unknown_rules() {
            return;
        }
        for entry in &block.entries {
            if let Ok(Entry::Amendment(amendment)) = codec::decode(entry) {
                // One that operators did not sign is refused here.
                _ = self.lineage.admit(Succession::Amendment(amendment));
            }
        }
    }

    fn replay(
        &mut self,
        header: &Header,
        encoded: &[Bytes],
    ) -> Result<(PendingBlock<'_>, Vec<Entry>, Tree), Rejection> {
        if self.lineage.is_void(header) {
            return Err(Rejection::Void);
        }
        if header.height.checked_sub(1) != Some(self.head.height) || header.parent != self.head.hash {
            return Err(Rejection::Detached);
        }
        if header.charter != self.next_charter().number {
            return Err(Rejection::WrongCharter(header.charter));
        }
        if Tree::of(encoded).root() != header.entries_root {
            return Err(Rejection::OtherEntries);
        }
        let next_epoch = self.lineage.epochs_after(header.charter).next().map(|it| it.value.charter.number);
        let mut draft = self.draft(header.time_ms)?;
        let mut entries = Vec::new();
        for bytes in encoded {
            let entry = codec::decode(bytes).map_err(|_| Rejection::Malformed)?;
            // The log that an epoch continues has only lower numbers. This would take the epoch's place.
            if matches!(&entry, Entry::Amendment(it) if Some(it.value.number) == next_epoch) {
                return Err(Rejection::Void);
            }
            draft.push(&entry, bytes.clone())?;
            entries.push(entry);
        }
        if draft.epoch.is_some() && entries.is_empty() {
            return Err(Rejection::MisplacedEpoch);
        }
        let tree = draft.close(header.entries_root);
        if draft.header != *header {
            return Err(Rejection::OtherOutcome);
        }
        Ok((draft.stage, entries, tree))
    }
}

/// Comes before anything is hashed or decoded.
pub fn check_size(entries: &[Bytes]) -> Result<(), Rejection> {
    let fits = entries.len() <= MAX_BLOCK_ENTRIES
        && entries.iter().map(Bytes::len).sum::<usize>() <= MAX_BLOCK_BYTES;
    fits.then_some(()).ok_or(Rejection::TooLarge)
}

/// What can be checked of a block without those before it, and without its keys.
pub(crate) fn check_entries(CertifiedBlock { certified, entries }: &CertifiedBlock) -> Result<(), Rejection> {
    check_size(entries)?;
    (Tree::of(entries).root() == certified.header.entries_root).then_some(()).ok_or(Rejection::OtherEntries)
}

fn due_epoch<'a>(lineage: &'a Lineage, map: &Map, head: Head) -> Option<&'a Endorsed<Epoch>> {
    lineage.epochs_after(map.charter().number).rfind(|epoch| epoch.value.parent == head)
}

impl Draft<'_> {
    /// Adds an entry, given with its encoding. After an error the draft is as it was.
    pub fn push(&mut self, entry: &Entry, encoded: Bytes) -> Result<(), Rejection> {
        if self.entries.len() == MAX_BLOCK_ENTRIES || self.bytes + encoded.len() > MAX_BLOCK_BYTES {
            return Err(Rejection::TooLarge);
        }
        let offered = if let Entry::Epoch(epoch) = entry { Some(&epoch.value) } else { None };
        if offered != self.epoch.map(|epoch| &epoch.value) {
            return Err(Rejection::MisplacedEpoch);
        }
        self.stage.push(entry)?;
        self.bytes += encoded.len();
        self.entries.push(encoded);
        Ok(())
    }

    /// The size of the entries so far.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn finish(mut self) -> Block {
        self.close(Tree::of(&self.entries).root());
        Block { header: self.header, entries: self.entries }
    }

    /// Completes the header, and returns the tree of the orders.
    fn close(&mut self, entries_root: Hash) -> Tree {
        let applied = self.stage.finish();
        let orders = Tree::of(&applied.orders);
        self.header.entries_root = entries_root;
        self.header.orders_root = orders.root();
        self.header.map_digest = applied.digest;
        orders
    }
}
