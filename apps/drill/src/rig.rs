//! What a drill works with. Everything runs on one thread: while a drill waits, the rig turns every link.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_chain::Replayed;
use countersign_credentials::CharterFile;
use countersign_rules::{Event, Map};
use countersign_testkit::Lacking;
use countersign_types::block::{Head, QUORUM};
use countersign_types::order::{Cause, DatedStatements, Order, Statement, Statements, Task};
use countersign_types::status::{NodeState, Status};
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Charter, Height, Identity, Message, ProcessId, Role, RulesVersion};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::Options;
use crate::folder::Folder;
use crate::intruder::Impostor;
use crate::outcome::Outcome;
use crate::played::Played;
use crate::view::View;
use crate::voice::Voice;

/// The longest that one turn waits for the network.
const TURN: Duration = Duration::from_millis(1);
pub const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// How long the last approver gets once a quorum has answered.
const STRAGGLER_GRACE: Duration = Duration::from_millis(100);
/// Even a quiet log would have grown twice in this time.
const STUCK_AFTER: Duration = Duration::from_secs(15);
/// Status costs an approver a scan of every range.
pub const STATUS_EVERY: Duration = Duration::from_millis(250);

/// Something that a stolen key does again and again, whatever the drill is waiting for. It must not wait.
pub struct Habit {
    act: Act,
    key: ProcessId,
    every: Duration,
    due: Instant,
}

pub type Act = fn(&mut Rig, ProcessId) -> Result<()>;

impl Habit {
    pub fn new(act: Act, key: ProcessId, every: Duration) -> Self {
        Self { act, key, every, due: Instant::now() }
    }

    /// Whether its last act and its next are both at least `margin` away.
    pub fn is_at_rest(&self, margin: Duration) -> bool {
        (margin..self.every.saturating_sub(margin))
            .contains(&self.due.saturating_duration_since(Instant::now()))
    }
}

pub struct Rig<'a> {
    pub options: &'a Options,
    pub folder: Folder,
    pub charters: CharterFile,
    pub view: View,
    pub outcome: Outcome,
    pub habits: Vec<Habit>,
    pub impostor: Option<Impostor>,
    pub played: Option<Played>,
    voices: BTreeMap<ProcessId, Voice>,
    /// Of the last statements signed. It starts above any that the key's own node has reached.
    part: u32,
    interrupted: Arc<AtomicBool>,
}

impl<'a> Rig<'a> {
    pub fn open(options: &'a Options) -> Result<Self> {
        let folder = Folder::open(&options.dir)?;
        let charters = folder.charters()?;
        // A signal ends the drill by an error, so that whatever it has paused is resumed on the way out.
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        Ok(Self {
            view: View::open(&folder, &charters)?,
            outcome: Outcome::new(&options.name),
            habits: Vec::new(),
            impostor: None,
            played: None,
            voices: BTreeMap::new(),
            part: 1 << 31,
            options,
            folder,
            charters,
            interrupted,
        })
    }

    pub fn map(&self) -> &Map {
        self.view.ledger.map()
    }

    pub fn head(&self) -> Head {
        self.view.ledger.head()
    }

    pub fn charter(&self) -> &Arc<Charter> {
        self.map().charter()
    }

    pub fn name(&self, id: ProcessId) -> String {
        self.charter().name(id).to_owned()
    }

    pub fn live_nodes(&self) -> Vec<ProcessId> {
        self.charter().with_role(Role::Node).filter(|&node| !self.map().is_dead(node)).collect()
    }

    /// The blocks above this height.
    pub fn blocks_since(&self, height: Height) -> &[Replayed] {
        &self.view.history[height as usize..]
    }

    pub fn events_since(&self, height: Height) -> impl Iterator<Item = &Event> {
        self.blocks_since(height).iter().flat_map(|block| &block.applied.events)
    }

    /// Whether the head belongs to the log that the drill follows. `None` if that is not known yet.
    pub fn is_on_chain(&self, head: Head) -> Option<bool> {
        let Some(index) = (head.height as usize).checked_sub(1) else { return Some(true) };
        Some(self.view.history.get(index)?.block.certified.header.head() == head)
    }

    pub fn dead_after(&self) -> Duration {
        Duration::from_millis(self.charter().limits.dead_after_ms)
    }

    pub fn figure(&mut self, name: &'static str, value: u64) {
        self.outcome.figures.insert(name, value);
    }

    pub fn identity(&self, id: ProcessId) -> Result<Identity> {
        Ok(Identity { cluster: self.map().cluster(), id, key: self.folder.key(self.charter().name(id))? })
    }

    /// Opens every link anew, under the keys of the charter in force.
    pub fn follow_charter(&mut self) -> Result<()> {
        self.voices.clear();
        self.view.redial(&self.folder)
    }

    /// Sends a message with the key of `from`.
    pub fn send(&mut self, from: ProcessId, to: &[ProcessId], message: impl Into<Message>) -> Result<()> {
        let (identity, charter, message) = (self.identity(from)?, self.charter().clone(), message.into());
        let voice = match self.voices.entry(from) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(slot) => slot.insert(Voice::new(identity, &charter)?),
        };
        to.iter().for_each(|&to| voice.send(to, message.clone()));
        Ok(())
    }

    /// Statements under a node's key, in the form that the rules in force take, and the message that carries them.
    pub fn sign_statements(
        &mut self,
        node: ProcessId,
        statements: Vec<Statement>,
    ) -> Result<(countersign_rules::Entry, ControlMessage)> {
        let identity = self.identity(node)?;
        if self.charter().rules < RulesVersion::V3 {
            let signed = identity.sign(Statements(statements));
            return Ok((
                countersign_rules::Entry::Statements(signed.clone()),
                ControlMessage::Statements(signed),
            ));
        }
        self.part += 1;
        let signed =
            identity.sign(DatedStatements { head: self.head(), part: self.part, statements, record: None });
        Ok((
            countersign_rules::Entry::DatedStatements(signed.clone()),
            ControlMessage::DatedStatements(signed),
        ))
    }

    /// Tells the approvers something with a node's key.
    pub fn state(&mut self, node: ProcessId, statements: Vec<Statement>) -> Result<()> {
        let (_, message) = self.sign_statements(node, statements)?;
        self.send(node, &self.view.approvers(), message)
    }
}

/// Waiting.
impl Rig<'_> {
    pub fn turn(&mut self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "the drill was interrupted");
        let began = Instant::now();
        while let Some(habit) = self.habits.iter_mut().find(|habit| habit.due <= began) {
            habit.due = began + habit.every;
            let (act, key) = (habit.act, habit.key);
            act(self, key)?;
        }
        self.voices.values_mut().for_each(|voice| drop(voice.turn(Duration::ZERO)));
        self.impostor.iter_mut().for_each(|impostor| impostor.turn(self.view.ledger.head()));
        self.played.iter_mut().try_for_each(Played::turn)?;
        self.view.turn(TURN);
        Ok(())
    }

    /// For the short steps that put right what a drill has done to the cluster.
    pub fn even_if_interrupted(&mut self, act: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let interrupted = std::mem::take(&mut self.interrupted);
        let acted = act(self);
        self.interrupted = interrupted;
        acted
    }

    /// For how long this machine has stood still, up to 2 s. That is no excuse for a cluster on other machines.
    pub fn stood_still_since(&self, start: Instant) -> Duration {
        let is_here = |address: &str| address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        match self.charter().members.iter().all(|it| it.address.is_empty() || is_here(&it.address)) {
            true => Lacking::CoresOrDisk.stood_still_since(start),
            false => Duration::ZERO,
        }
    }

    pub fn ran_since(&self, start: Instant) -> Duration {
        start.elapsed().saturating_sub(self.stood_still_since(start))
    }

    /// Waits at most `time` for `find` to find something.
    pub fn within<T>(
        &mut self,
        time: Duration,
        mut find: impl FnMut(&mut Self) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let start = Instant::now();
        loop {
            self.turn()?;
            let found = find(self)?;
            if found.is_some() || self.ran_since(start) >= time {
                return Ok(found);
            }
        }
    }

    /// Waits for something that must happen.
    pub fn until<T>(&mut self, what: &str, find: impl FnMut(&mut Self) -> Result<Option<T>>) -> Result<T> {
        let patience = self.options.patience;
        self.within(patience, find)?
            .with_context(|| format!("gave up after {patience:?} of waiting until {what}"))
    }

    pub fn idle(&mut self, time: Duration) -> Result<()> {
        self.within(time, |_| Ok(None::<()>)).map(drop)
    }
}

/// Asking.
impl Rig<'_> {
    pub fn ask(&mut self, question: &Question) -> Result<BTreeMap<ProcessId, Answer>> {
        self.view.ask(question);
        let approvers = self.view.approvers().len();
        for (time, wanted) in [(ANSWER_WITHIN, QUORUM), (STRAGGLER_GRACE, approvers)] {
            self.within(time, |rig| Ok((rig.view.answers.len() >= wanted).then_some(())))?;
        }
        Ok(std::mem::take(&mut self.view.answers))
    }

    /// What each approver that answers says of the cluster.
    pub fn statuses(&mut self) -> Result<BTreeMap<ProcessId, Status>> {
        let status = |(approver, answer): (_, Answer)| Some((approver, answer.into_status()?));
        let answers = self.until("the approvers have heard from everyone", |rig| {
            let answers = rig.ask(&Question::Status)?;
            Ok(answers.values().all(|answer| !matches!(answer, Answer::Listening)).then_some(answers))
        })?;
        Ok(answers.into_iter().filter_map(status).collect())
    }

    pub fn is_stuck(&self) -> bool {
        self.view.grew_at.elapsed() >= STUCK_AFTER
    }

    pub fn is_forked(&mut self) -> Result<bool> {
        Ok(self.statuses()?.values().any(|status| status.forked))
    }

    /// The heads of those of these nodes that answer.
    pub fn heads(&mut self, nodes: &[ProcessId]) -> Result<BTreeMap<ProcessId, Head>> {
        self.view.ping(nodes);
        self.within(ANSWER_WITHIN, |rig| Ok((rig.view.heads.len() >= nodes.len()).then_some(())))?;
        Ok(std::mem::take(&mut self.view.heads))
    }

    /// Waits until every range has its healthy copies where they belong, and the log goes on.
    pub fn settle(&mut self) -> Result<()> {
        let mut last = None;
        let settled = self.until("the cluster is healthy", |rig| {
            last = rig.ailment()?;
            rig.idle(STATUS_EVERY * u32::from(last.is_some()))?;
            Ok(last.is_none().then_some(()))
        });
        settled.with_context(|| last.unwrap_or_default())
    }

    pub fn ailment(&mut self) -> Result<Option<&'static str>> {
        let statuses = self.statuses()?;
        let any = |holds: &dyn Fn(&Status) -> bool| statuses.values().any(holds);
        let is_owed = |order: &Order| !matches!(order.task, Task::Move { cause: Cause::Balance, .. });
        let is_behind = |status: &Status| status.log_height > self.head().height || self.head().height == 0;
        let ailments = [
            (statuses.len() < QUORUM, "fewer than three approvers answer"),
            (any(&|status| status.forked), "the log has forked"),
            (self.is_stuck(), "the log has stopped"),
            (any(&|status| !status.fresh), "an approver is out of touch"),
            (any(&|status| status.nodes.iter().any(|n| n.state == NodeState::Suspect)), "a node is suspect"),
            (any(&|status| status.under_replicated > 0), "some ranges are short of healthy copies"),
            (statuses.values().all(is_behind) || !self.view.is_swept, "the drill is still reading the log"),
            (self.map().orders().any(is_owed) || self.view.planner.backlog.due().len() > 0, "moves are due"),
            (self.map().dial().is_some_and(|dial| dial.pause.is_none()), "ranges follow a change of cells"),
        ];
        Ok(ailments.into_iter().find(|(holds, _)| *holds).map(|(_, ailment)| ailment))
    }
}
