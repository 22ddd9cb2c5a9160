//! Runs each file of `tests/scripts`: commands, and under `---` what they print.
//!
//! `n1@2 → n3 Append 1:1 [2:2] commit=1` is a message from copy 1 in term 2. `2:2` is an entry's index and term.
//! Brackets around a command hide its output. `UPDATE_GOLDENFILES=1` rewrites the output: read the diff.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::fmt::Write;

use countersign_raft::{Data, Entry, Environment, Index, Link, Output, RaftMessage, Term, Trust};
use countersign_types::machine::TICK_MS;
use countersign_types::order::{Order, Seat, Step, Voters};
use countersign_types::wire::raft::opens_after;
use countersign_types::{Millis, ProcessId, RangeId, Version};

use crate::describe::{self, position};
use crate::member::{Disk, Envelope, Member, decode_change, first_shape, move_order, seat};

type Node = u16;
type Outcome<T = ()> = Result<T, Box<dyn Error>>;

#[derive(goldenscript::Command)]
enum Command {
    /// Starts this many voters, on empty disks.
    Start(u16),
    /// The same, and runs until the first leads.
    Cluster(u16),
    /// Lets this many milliseconds pass. Every copy gets its ticks, and messages arrive at once.
    Run(Millis),
    /// Lets time pass for this copy alone, until it sends something.
    Timeout(Node),
    /// Delivers messages until none is left, or only those now on their way to these copies.
    Deliver(#[arg(optional)] Vec<Node>),
    /// Loses every message that is on its way.
    Drop,
    /// Sets aside the messages on their way from the first copy to the second, until `release`.
    Delay(Node, Node),
    Release,
    Status,
    /// From here on, prints promises, and the questions and answers that take their place.
    Accounts,
    /// Loses those messages from here on, or with `false` no longer. Copies learn of commits from them too.
    LoseAccounts(bool),
    /// Shows how far the copy may back answers.
    Account(Node),
    Log(Node),
    /// The value is repeated `times` times, if that is given.
    Put(Node, String, #[arg(key = "times", optional)] usize),
    /// The leader evaluates a read, and asks the voters that it can reach to witness its term.
    Read(Node),
    Transfer(Node, Node),
    /// Opens an order to replace one voter with a new copy.
    Order {
        #[arg(key)]
        add: Node,
        #[arg(key)]
        remove: Node,
    },
    /// The leader proposes `add-learner`, `promote` or `abandon`, or else `join` or `remove` and the copy to leave.
    Step(Node, String, #[arg(optional)] Node),
    /// Cuts these copies off from the rest, both ways.
    Partition(Vec<Node>),
    /// Cuts the link from the first copy to the second. Neither node then hears the other's answers.
    Cut(Node, Node),
    Heal,
    /// Its disk completes nothing until `sync`, and a crash loses all since. Its node is unhealthy if `hung=true`.
    Stall(Node, #[arg(key = "hung", optional)] bool),
    Sync(Node),
    Crash(Vec<Node>),
    /// `disk` is `backup` or `empty`, which the node notices only if `noticed=true`. Or it is `uncommitted`: its own,
    /// without the commit index.
    Restart {
        node: Node,
        #[arg(key, optional)]
        disk: String,
        #[arg(key, optional)]
        noticed: bool,
    },
    Backup(Node),
    /// It has been silent for the charter's time.
    Lose(Node),
    /// Saves the copy, and drops its committed entries.
    Compact(Node),
    /// Its data is found to be wrong. It keeps its log, and needs an image.
    Discard(Node),
    /// Shows how the child of a split at this index would begin.
    Child(Node, Index),
}

#[derive(Default)]
struct Cluster {
    now: Millis,
    voters: u16,
    members: BTreeMap<Node, Member>,
    down: BTreeSet<Node>,
    lost: BTreeSet<Node>,
    hung: BTreeSet<Node>,
    cuts: BTreeSet<(Node, Node)>,
    /// The disk as it was when it stalled, and the promises that wait for it.
    stalled: BTreeMap<Node, (Disk, Vec<Output>)>,
    backups: BTreeMap<Node, Disk>,
    in_flight: VecDeque<Envelope>,
    delayed: Vec<Envelope>,
    order: Option<Order>,
    /// Nodes that have found their disks old, until their copies have recovered.
    fenced: BTreeSet<Node>,
    shows_accounts: bool,
    loses_accounts: bool,
    printed: String,
}

struct View {
    me: Node,
    now: Millis,
    heard: BTreeSet<Node>,
    lost: BTreeSet<Node>,
    is_fenced: bool,
}

impl Environment for View {
    fn now(&self) -> Millis {
        self.now
    }

    fn random(&self) -> u64 {
        (self.now + 1) * (37 + 64 * u64::from(self.me))
    }

    fn hears(&self, node: ProcessId) -> bool {
        self.heard.contains(&node.0)
    }

    fn is_out(&self, node: ProcessId) -> bool {
        !self.hears(node)
    }

    /// In a script, operators vouch for a start as soon as the voters that it waits for are lost.
    fn trust(&self, _: RangeId, silent: &[Seat], _: &[Seat]) -> Trust {
        if self.is_fenced {
            Trust::Never
        } else if silent.iter().all(|seat| self.lost.contains(&seat.node.0)) {
            Trust::Decided
        } else {
            Trust::Unproved
        }
    }

    fn recorded_voters(&self, _: RangeId) -> Option<(Version, Voters)> {
        None
    }
}

impl Cluster {
    fn reaches(&self, from: Node, to: Node) -> bool {
        !self.down.contains(&from) && !self.down.contains(&to) && !self.cuts.contains(&(from, to))
    }

    fn view(&self, me: Node) -> View {
        let is_heard =
            |node: &Node| self.reaches(me, *node) && self.reaches(*node, me) && !self.hung.contains(node);
        View {
            me,
            now: self.now,
            heard: (1..10).filter(is_heard).collect(),
            lost: self.lost.clone(),
            is_fenced: self.fenced.contains(&me),
        }
    }

    fn say(&mut self, line: String) {
        writeln!(self.printed, "{line}").unwrap();
    }

    /// Calls one copy, and carries out what it asks for.
    fn with(&mut self, node: Node, call: impl FnOnce(&mut Member, &View) -> Vec<Output>) {
        let env = self.view(node);
        let member = self.members.get_mut(&node).expect("the script names a copy that exists");
        let (served, was_ready) = (member.raft.serves(), member.raft.is_ready());
        let outputs = call(member, &env);
        let (serves, is_ready, term) = (member.raft.serves(), member.raft.is_ready(), member.raft.term());
        let news = [
            (serves && !served, "serves"),
            (served && !serves, "steps down"),
            (is_ready && !was_ready, "has recovered"),
        ];
        for (_, what) in news.into_iter().filter(|(happened, _)| *happened) {
            self.say(format!("n{node}@{term} {what}"));
        }
        for output in outputs {
            match output {
                Output::Deposit(..) => unreachable!("its environment wants none"),
                Output::Sync(..) | Output::Send { after_sync: true, .. }
                    if let Some((_, waiting)) = self.stalled.get_mut(&node) =>
                {
                    waiting.push(output)
                }
                Output::Sync(term, link) => self.synced(node, term, link),
                Output::Send { to, term, message, .. } => {
                    self.send(Envelope { from: seat(node), to, term, message })
                }
                Output::Unanswered(other) => self.say(format!("n{node} gets no answer from n{}", other.0)),
                Output::AtOdds(other) => {
                    self.say(format!("n{node} reports that n{} has another history", other.0))
                }
                Output::Parted(_) | Output::Shortened => {}
                Output::DroppedPassed => {
                    self.say(format!("n{node} reports that it drops what it had passed"))
                }
                Output::FetchImage(source) => self.copy_image(source.node.0, node),
                Output::Suspect(other) => self.say(format!("n{node} has its node check n{}", other.0)),
                Output::Shun(other) => self.say(format!("n{node} shuns n{}", other.0)),
                Output::Altered(_) => unreachable!("no script alters an entry"),
                Output::Probe(_) | Output::Progress | Output::RecoveredAlone | Output::Save => {}
            }
        }
    }

    fn synced(&mut self, node: Node, term: Term, link: Link) {
        self.with(node, |member, env| member.drive(env, |raft, out| raft.synced(term, link, env, out)))
    }

    fn send(&mut self, envelope: Envelope) {
        let (from, to) = (envelope.from.node.0, envelope.to.node.0);
        let arrow = if self.reaches(from, to) { "→" } else { "⇥" };
        use RaftMessage::{Answer, Ask, Promise};
        let is_account = matches!(envelope.message, Promise(_) | Ask(_) | Answer(_));
        if is_account && self.loses_accounts {
            return;
        }
        if self.shows_accounts || !is_account {
            self.say(format!(
                "n{from}@{} {arrow} n{to} {}",
                envelope.term,
                describe::message(&envelope.message)
            ));
        }
        if self.reaches(from, to) {
            self.in_flight.push_back(envelope);
        }
    }

    fn copy_image(&mut self, source: Node, node: Node) {
        let (needed, mut image) = (self.members[&node].raft.commit(), None);
        if self.reaches(source, node) && self.reaches(node, source) {
            self.with(source, |member, env| {
                let outputs;
                (image, outputs) = member.give_image(needed, env);
                outputs
            });
        }
        let what =
            image.as_ref().map_or("no image".into(), |(at, _)| format!("an image at {}", position(at.at)));
        self.say(format!("n{node} gets {what} from n{source}"));
        self.with(node, |member, env| member.take_image(image, env));
    }

    fn deliver(&mut self, envelope: Envelope) {
        let to = envelope.to.node.0;
        if !self.down.contains(&to) {
            self.with(to, |member, env| member.receive(envelope, env));
        }
    }

    fn deliver_all(&mut self) {
        while let Some(envelope) = self.in_flight.pop_front() {
            self.deliver(envelope);
        }
    }

    fn take_in_flight(&mut self, is_wanted: impl Fn(&Envelope) -> bool) -> VecDeque<Envelope> {
        let taken;
        (taken, self.in_flight) = self.in_flight.drain(..).partition(is_wanted);
        taken
    }

    fn tick(&mut self, node: Node) {
        self.with(node, |member, env| member.drive(env, |raft, out| raft.tick(env, out)));
    }

    fn run_for(&mut self, duration: Millis) {
        for _ in 0..duration / TICK_MS {
            self.now += TICK_MS;
            for node in self.members.keys().copied().collect::<Vec<_>>() {
                if !self.down.contains(&node) {
                    self.tick(node);
                }
            }
            self.deliver_all();
        }
    }

    fn empty_disk(&self, node: Node) -> Disk {
        Disk::empty(first_shape(self.voters), if node <= self.voters { Data::Whole } else { Data::Absent })
    }

    fn start(&mut self, voters: u16) {
        self.voters = voters;
        self.members =
            (1..=voters).map(|node| (node, Member::start(seat(node), self.empty_disk(node)))).collect();
    }

    fn restart(&mut self, node: Node, disk: &str, noticed: bool) -> Outcome {
        let mut own =
            self.stalled.remove(&node).map_or(self.members[&node].disk.clone(), |(synced, _)| synced);
        let disk = match disk {
            "" => own,
            "uncommitted" => {
                own.forget_commit();
                own
            }
            "empty" => self.empty_disk(node),
            "backup" => self.backups[&node].clone(),
            other => return Err(format!("no disk is called {other}").into()),
        };
        if noticed {
            self.fenced.insert(node);
        } else if self.members[&node].raft.is_ready() {
            self.fenced.remove(&node);
        }
        self.members.insert(node, Member::start(seat(node), disk));
        [&mut self.down, &mut self.lost, &mut self.hung].into_iter().for_each(|set| _ = set.remove(&node));
        Ok(())
    }

    fn read(&mut self, node: Node) -> Outcome {
        let raft = &self.members[&node].raft;
        if !raft.serves() {
            return Err(format!("n{node} does not serve").into());
        }
        let (shape, term, at) = (raft.members().latest().clone(), raft.term(), raft.commit().index);
        let mut witnesses = vec![node];
        for other in shape.voters.iter().map(|seat| seat.node.0).filter(|&other| other != node) {
            if self.reaches(node, other) && self.reaches(other, node) {
                self.with(other, |member, env| {
                    member.drive(env, |raft, _| {
                        witnesses.extend((raft.witnessed_term() == Some(term)).then_some(other))
                    })
                });
            }
        }
        let verdict =
            if shape.is_quorum(|voter| witnesses.contains(&voter.0)) { "answers" } else { "withholds" };
        self.say(format!("n{node}@{term} {verdict} a read at index {at}, witnessed by {witnesses:?}"));
        Ok(())
    }

    fn take_step(&mut self, node: Node, name: &str, copy: Node) -> Outcome {
        let step = match name {
            "add-learner" => Step::AddLearner,
            "promote" => Step::Promote,
            "join" => Step::Join { leaving: seat(copy) },
            "remove" => Step::Remove { seat: seat(copy), failed: false },
            "abandon" => Step::Abandon { stalled: false },
            other => return Err(format!("no step is called {other}").into()),
        };
        if !self.members[&node].raft.is_steady() {
            return Err(format!("n{node} may not change the members now").into());
        }
        let (order, env) = (self.order.clone().ok_or("there is no order")?, self.view(node));
        let outputs = self.members.get_mut(&node).unwrap().take_step(&order, step, &env)?;
        self.with(node, |_, _| outputs);
        Ok(())
    }

    fn print_log(&mut self, node: Node) {
        let log = self.members[&node].raft.log();
        let describe =
            |(index, Entry { term, payload, .. }): (Index, Entry<&[u8]>)| match decode_change(payload) {
                Some((_, Step::Remove { seat, .. })) => format!("{index}:{term}(Remove {})", seat.node.0),
                Some((_, Step::Join { leaving })) => format!("{index}:{term}(Join {})", leaving.node.0),
                Some((_, Step::Abandon { .. })) => format!("{index}:{term}(Abandon)"),
                Some((_, step)) => format!("{index}:{term}({step:?})"),
                None if opens_after(payload).is_some() => format!("{index}:{term}()"),
                None => format!("{index}:{term}({})", payload.escape_ascii()),
            };
        let entries: Vec<_> = (log.base().index + 1..).zip(log.entries_after(0)).map(describe).collect();
        self.say(format!("n{node} after {}: {}", position(log.base()), entries.join(" ")));
    }

    fn execute(&mut self, command: &Command) -> Outcome {
        match *command {
            Command::Start(voters) => self.start(voters),
            Command::Cluster(voters) => {
                self.start(voters);
                self.run_for(200);
                self.printed.clear();
            }
            Command::Run(duration) => self.run_for(duration),
            Command::Timeout(node) => {
                let before = self.in_flight.len();
                for _ in 0..1000 / TICK_MS {
                    if self.in_flight.len() == before {
                        self.now += TICK_MS;
                        self.tick(node);
                    }
                }
            }
            Command::Deliver(ref to) if to.is_empty() => self.deliver_all(),
            Command::Deliver(ref to) => self
                .take_in_flight(|sent| to.contains(&sent.to.node.0))
                .into_iter()
                .for_each(|sent| self.deliver(sent)),
            Command::Drop => self.in_flight.clear(),
            Command::Delay(from, to) => {
                let taken = self.take_in_flight(|sent| (sent.from, sent.to) == (seat(from), seat(to)));
                self.delayed.extend(taken);
            }
            Command::Release => {
                std::mem::take(&mut self.delayed).into_iter().for_each(|sent| self.send(sent))
            }
            Command::Status => {
                for node in self.members.keys().copied().collect::<Vec<_>>() {
                    let raft = &self.members[&node].raft;
                    let copy = format!(
                        "@{} {}",
                        raft.term(),
                        describe::copy(raft, raft.following(&self.view(node)))
                    );
                    self.say(format!(
                        "n{node}{}",
                        if self.down.contains(&node) { " is down" } else { &copy }
                    ));
                }
            }
            Command::Accounts => self.shows_accounts = true,
            Command::LoseAccounts(loses) => self.loses_accounts = loses,
            Command::Account(node) => {
                self.say(format!("n{node} {}", describe::account(&self.members[&node].raft)))
            }
            Command::Log(node) => self.print_log(node),
            Command::Put(node, ref value, times) => {
                let value = value.repeat(times.max(1));
                let raft = &self.members[&node].raft;
                if !raft.serves() || raft.is_transferring() {
                    return Err(format!("n{node} takes no proposal").into());
                }
                self.with(node, |member, env| {
                    member.drive(env, |raft, _| _ = raft.propose(value.as_bytes()))
                });
            }
            Command::Read(node) => self.read(node)?,
            Command::Transfer(node, to) => self.with(node, |member, env| {
                member.drive(env, |raft, out| raft.transfer_leadership(seat(to), env, out))
            }),
            Command::Order { add, remove } => {
                let version = self.members.values().map(|it| it.raft.members().committed().version).max();
                self.order = Some(move_order(version.unwrap_or(0), remove, add));
                self.members.insert(add, Member::start(seat(add), self.empty_disk(add)));
            }
            Command::Step(node, ref name, copy) => self.take_step(node, name, copy)?,
            Command::Partition(ref side) => {
                for (&one, other) in side.iter().flat_map(|one| (1..10).map(move |other| (one, other))) {
                    self.cuts
                        .extend([(one, other), (other, one)].into_iter().filter(|_| !side.contains(&other)));
                }
            }
            Command::Cut(from, to) => _ = self.cuts.insert((from, to)),
            Command::Heal => self.cuts.clear(),
            Command::Stall(node, hung) => {
                self.stalled.entry(node).or_insert((self.members[&node].disk.clone(), Vec::new()));
                self.hung.extend(hung.then_some(node));
            }
            Command::Sync(node) => {
                self.hung.remove(&node);
                let (_, promises) = self.stalled.remove(&node).ok_or("its disk has not stalled")?;
                self.with(node, |_, _| promises);
            }
            Command::Crash(ref nodes) => self.down.extend(nodes),
            Command::Restart { node, ref disk, noticed } => self.restart(node, disk, noticed)?,
            Command::Backup(node) => _ = self.backups.insert(node, self.members[&node].disk.clone()),
            Command::Lose(node) => {
                [&mut self.down, &mut self.lost].into_iter().for_each(|set| _ = set.insert(node))
            }
            Command::Compact(node) => {
                let member = self.members.get_mut(&node).ok_or("no such copy")?;
                member.save();
                member.raft.trim(Index::MAX);
            }
            Command::Discard(node) => {
                self.with(node, |member, env| member.drive(env, |raft, out| raft.discard_data(env, out)))
            }
            Command::Child(node, index) => {
                let raft = &self.members[&node].raft;
                let link = raft.log().link_at(index).ok_or("its log has no such entry")?;
                let shape = raft.members().committed().clone();
                let child = raft.split_off(link, shape, &self.view(node));
                self.say(format!(
                    "the child on n{node}: {}",
                    describe::copy(&child, child.following(&self.view(node)))
                ));
            }
        }
        Ok(())
    }
}

impl goldenscript::Runner for Cluster {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &goldenscript::Context) -> Outcome<String> {
        self.execute(command)?;
        Ok(std::mem::take(&mut self.printed))
    }
}

#[test]
fn every_script_prints_what_it_shows() {
    let scripts: Vec<_> =
        std::fs::read_dir("tests/scripts").unwrap().map(|file| file.unwrap().path()).collect();
    assert!(!scripts.is_empty());
    for script in scripts {
        println!("{}", script.display());
        goldenscript::run(&mut Cluster::default(), script).unwrap();
    }
}
