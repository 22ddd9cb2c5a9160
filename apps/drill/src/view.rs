//! The cluster as an operator sees it: the whole log, verified from the genesis, and answers to questions.
//!
//! It only asks. It never reports anything, so every alert that a drill counts is the cluster's own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_chain::{Ledger, Replayed};
use countersign_coordinator::Planner;
use countersign_credentials::CharterFile;
use countersign_types::block::{CertifiedBlock, Head};
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, ClusterId, Identity, Message, ProcessId, Role};

use crate::folder::Folder;
use crate::voice::Voice;

/// How often one of the approvers is asked for new blocks.
const FOLLOW_EVERY: Duration = Duration::from_millis(20);
/// The id of those queries. Others count up from it.
const FOLLOWING: u64 = 0;

pub struct View {
    pub ledger: Ledger,
    /// Every block so far.
    pub history: Vec<Replayed>,
    /// Its backlog follows the ledger.
    pub planner: Planner,
    /// Whether the backlog has looked at every range.
    pub is_swept: bool,
    /// When the newest block came.
    pub grew_at: Instant,
    /// The answers to the latest question.
    pub answers: BTreeMap<ProcessId, Answer>,
    /// The heads that nodes have given in answer to it.
    pub heads: BTreeMap<ProcessId, Head>,
    voice: Voice,
    query: u64,
    follow_at: Instant,
    follow_turn: usize,
}

fn observer(folder: &Folder, cluster: ClusterId, charter: &Arc<Charter>) -> Result<Voice> {
    let id = charter.with_role(Role::Observer).next().context("the charter lists no observer")?;
    Voice::new(Identity { cluster, id, key: folder.key(charter.name(id))? }, charter)
}

impl View {
    pub fn open(folder: &Folder, charters: &CharterFile) -> Result<Self> {
        let mut ledger = Ledger::genesis(&charters.genesis)?;
        ledger.remember();
        Ok(Self {
            ledger,
            history: Vec::new(),
            planner: Planner::default(),
            is_swept: false,
            grew_at: Instant::now(),
            answers: BTreeMap::new(),
            heads: BTreeMap::new(),
            voice: observer(
                folder,
                charters.lineage.cluster(),
                &Arc::new(charters.lineage.newest().clone()),
            )?,
            query: FOLLOWING,
            follow_at: Instant::now(),
            follow_turn: 0,
        })
    }

    pub fn redial(&mut self, folder: &Folder) -> Result<()> {
        self.voice = observer(folder, self.ledger.map().cluster(), self.ledger.map().charter())?;
        Ok(())
    }

    pub fn approvers(&self) -> Vec<ProcessId> {
        self.ledger.map().charter().with_role(Role::Approver).collect()
    }

    /// Puts a question to every approver.
    pub fn ask(&mut self, question: &Question) {
        let id = self.next_query();
        for approver in self.approvers() {
            self.voice.send(approver, ControlMessage::Query { id, question: question.clone() });
        }
    }

    /// Asks nodes for their heads. The ping names the genesis, which tells them nothing.
    pub fn ping(&mut self, nodes: &[ProcessId]) {
        let (nonce, head) = (self.next_query(), Head { height: 0, hash: self.ledger.map().cluster() });
        nodes
            .iter()
            .for_each(|&node| self.voice.send(node, HealthMessage::Ping { nonce, sent_ms: None, head }));
    }

    fn next_query(&mut self) -> u64 {
        self.answers.clear();
        self.heads.clear();
        self.query += 1;
        self.query
    }

    pub fn turn(&mut self, max_wait: Duration) {
        if Instant::now() >= self.follow_at {
            self.follow_at = Instant::now() + FOLLOW_EVERY;
            self.follow_turn += 1;
            let approvers = self.approvers();
            self.follow(approvers[self.follow_turn % approvers.len()]);
        }
        for (from, message) in self.voice.turn(max_wait) {
            match message {
                Message::Control(ControlMessage::Answer { id, answer }) => match *answer {
                    Answer::Blocks { blocks, head } if id == FOLLOWING => self.extend(from, blocks, head),
                    answer if id == self.query => drop(self.answers.insert(from, answer)),
                    _ => {}
                },
                Message::Health(HealthMessage::Pong { nonce, head, .. }) if nonce == self.query => {
                    self.heads.insert(from, head);
                }
                _ => {}
            }
        }
        self.is_swept = self.planner.backlog.refresh(self.ledger.map());
    }

    fn follow(&mut self, approver: ProcessId) {
        let question = Question::Blocks { after: self.ledger.head().height };
        self.voice.send(approver, ControlMessage::Query { id: FOLLOWING, question });
    }

    /// Blocks that are old, or from the other branch of a fork, are passed over.
    fn extend(&mut self, from: ProcessId, blocks: Vec<Arc<CertifiedBlock>>, head: Head) {
        let before = self.ledger.head().height;
        for block in blocks.into_iter().filter(|block| block.certified.header.height > before) {
            let Ok(replayed) = self.ledger.extend(block) else { break };
            self.planner.backlog.note(&replayed.applied.touched);
            self.history.push(replayed);
            self.grew_at = Instant::now();
        }
        if (before + 1..head.height).contains(&self.ledger.head().height) {
            self.follow(from);
        }
    }
}
