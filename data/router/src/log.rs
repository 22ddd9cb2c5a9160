//! The command log as a router sees it.
//!
//! A router either follows the log itself, or is one of several in a process and mirrors the one that does. A mirror
//! holds a shared copy of the map, and passes on all that concerns the log. The two trade at their ticks, so a router
//! that serves clients never verifies a block, and never waits while one is replayed.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use countersign_chain::{ChainClient, Denial, Touched};
use countersign_rules::Map;
use countersign_types::block::Head;
use countersign_types::report::Report;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Charter, Identity, Millis, Now, Outbox, Peer, Role};

/// A map is copied for mirrors at most once in a millisecond for each this many of its ranges, which keeps copying
/// to about a fifth of a core.
const RANGES_PER_MS: usize = 1_000;
/// What a mirror passes on between two ticks. An honest node sends one or two, and repeats what is lost.
const MESSAGES_PER_PEER: usize = 4;
const REPORTS: usize = 256;

pub enum Log {
    Followed(Box<Follower>),
    Mirrored(Box<Mirror>),
}

pub struct Follower {
    chain: ChainClient,
    mirrors: Vec<Arc<Mutex<Mail>>>,
    /// The copies that mirrors may hold, the newest last. They are freed here, where no client waits for that.
    maps: Vec<Arc<Map>>,
    /// What has changed since the newest copy, and when another may be made.
    touched: Touched,
    copy_at_ms: Millis,
}

pub struct Mirror {
    identity: Identity,
    view: View,
    touched: Touched,
    unsent: Tidings,
    mail: Arc<Mutex<Mail>>,
}

#[derive(Clone)]
struct View {
    map: Arc<Map>,
    charter: Arc<Charter>,
    head: Head,
    is_forked: bool,
}

/// What a mirror has for its follower.
#[derive(Default)]
struct Tidings {
    heads: BTreeMap<Peer, Head>,
    messages: BTreeMap<Peer, Vec<ChainMessage>>,
    /// Each with the number of the charter whose keys it rests on, if it does.
    reports: Vec<(Report, Option<u32>)>,
}

/// Between one mirror and its follower.
struct Mail {
    tidings: Option<Tidings>,
    view: View,
    touched: Touched,
    /// A node takes an answer only on the link on which it asked.
    answers: Outbox,
}

const NOTHING: Touched = Touched::Ranges(Vec::new());

fn add(to: &mut Touched, more: &Touched) {
    match (to, more) {
        (Touched::Ranges(ranges), Touched::Ranges(more)) => ranges.extend(more),
        (to, _) => *to = Touched::All,
    }
}

fn lock(mail: &Mutex<Mail>) -> MutexGuard<'_, Mail> {
    mail.lock().unwrap_or_else(PoisonError::into_inner)
}

fn accuse(chain: &mut ChainClient, now: Now, report: Report, charter: Option<u32>) {
    let ahead =
        charter.and(report.culprit).and_then(|culprit| Some((culprit, chain.charter_ahead_at(culprit)?)));
    match ahead {
        _ if charter.is_some_and(|number| number != chain.charter().number) => {}
        Some((culprit, claim)) => chain.refuse(now, culprit, Denial::unless(claim, report)),
        None => chain.report(now, report),
    }
}

impl Log {
    pub(crate) fn follow(chain: ChainClient) -> Self {
        let (mirrors, maps) = Default::default();
        Self::Followed(Box::new(Follower { chain, mirrors, maps, touched: NOTHING, copy_at_ms: 0 }))
    }

    pub(crate) fn mirror(&mut self) -> Self {
        let Self::Followed(follower) = self else { panic!("only a follower has mirrors") };
        if follower.maps.is_empty() {
            follower.maps.push(Arc::new(follower.chain.map().clone()));
        }
        let (view, identity) = (follower.view(), follower.chain.identity().clone());
        let mail = Mail { tidings: None, view: view.clone(), touched: NOTHING, answers: Outbox::default() };
        let mail = follower.mirrors.push_mut(Arc::new(Mutex::new(mail))).clone();
        Self::Mirrored(Box::new(Mirror {
            identity,
            view,
            touched: NOTHING,
            unsent: Tidings::default(),
            mail,
        }))
    }

    /// `None` in a mirror.
    pub(crate) fn followed(&self) -> Option<&ChainClient> {
        if let Self::Followed(follower) = self { Some(&follower.chain) } else { None }
    }

    pub(crate) fn followed_mut(&mut self) -> Option<&mut ChainClient> {
        if let Self::Followed(follower) = self { Some(&mut follower.chain) } else { None }
    }

    #[inline]
    pub fn map(&self) -> &Map {
        match self {
            Self::Followed(follower) => follower.chain.map(),
            Self::Mirrored(mirror) => &mirror.view.map,
        }
    }

    #[inline]
    pub fn charter(&self) -> &Arc<Charter> {
        match self {
            Self::Followed(follower) => follower.chain.charter(),
            Self::Mirrored(mirror) => &mirror.view.charter,
        }
    }

    #[inline]
    pub fn identity(&self) -> &Identity {
        match self {
            Self::Followed(follower) => follower.chain.identity(),
            Self::Mirrored(mirror) => &mirror.identity,
        }
    }

    pub(crate) fn head(&self) -> Head {
        match self {
            Self::Followed(follower) => follower.chain.head(),
            Self::Mirrored(mirror) => mirror.view.head,
        }
    }

    pub(crate) fn take_touched(&mut self) -> Touched {
        match self {
            Self::Followed(follower) => {
                let touched = follower.chain.take_touched();
                if !follower.mirrors.is_empty() {
                    add(&mut follower.touched, &touched);
                }
                touched
            }
            Self::Mirrored(mirror) => replace(&mut mirror.touched, NOTHING),
        }
    }

    pub(crate) fn note_head(&mut self, now: Now, from: Peer, head: Head, out: &mut Outbox) {
        match self {
            Self::Followed(follower) => follower.chain.note_head(now, from, head, out),
            // One head goes in any case, since the follower needs a node that it can send reports through.
            Self::Mirrored(mirror) => {
                if head != mirror.view.head || mirror.view.is_forked || mirror.unsent.heads.is_empty() {
                    mirror.unsent.heads.insert(from, head);
                }
            }
        }
    }

    /// A report that `rests_on_keys` is void if its culprit turns out to have had a newer charter.
    pub(crate) fn report(&mut self, now: Now, report: Report, rests_on_keys: bool) {
        let charter = rests_on_keys.then_some(self.charter().number);
        match self {
            Self::Followed(follower) => accuse(&mut follower.chain, now, report, charter),
            Self::Mirrored(mirror) => {
                let reports = &mut mirror.unsent.reports;
                reports.extend((reports.len() < REPORTS).then_some((report, charter)));
            }
        }
    }

    pub(crate) fn handle_message(&mut self, now: Now, from: Peer, message: ChainMessage, out: &mut Outbox) {
        match self {
            Self::Followed(follower) => follower.chain.handle_message(now, from, message, out),
            Self::Mirrored(mirror) => {
                let messages = mirror.unsent.messages.entry(from).or_default();
                messages.extend((messages.len() < MESSAGES_PER_PEER).then_some(message));
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        match self {
            Self::Followed(follower) => follower.tick(now, out),
            Self::Mirrored(mirror) => {
                let mail = &mut *lock(&mirror.mail);
                mail.tidings.get_or_insert_with(|| take(&mut mirror.unsent));
                mirror.view = mail.view.clone();
                add(&mut mirror.touched, &replace(&mut mail.touched, NOTHING));
                out.messages.append(&mut mail.answers.messages);
            }
        }
    }
}

impl Follower {
    fn view(&self) -> View {
        let (chain, map) = (&self.chain, self.maps.last().expect("the first mirror made one").clone());
        View { map, charter: chain.charter().clone(), head: chain.head(), is_forked: chain.forked() }
    }

    fn tick(&mut self, now: Now, out: &mut Outbox) {
        let touched = self.copy_map(now.steady_ms).unwrap_or(NOTHING);
        for mail in &self.mirrors {
            let Tidings { heads, messages, reports } = lock(mail).tidings.take().unwrap_or_default();
            let mut answers = Outbox::default();
            heads.into_iter().for_each(|(from, head)| self.chain.note_head(now, from, head, out));
            reports.into_iter().for_each(|(report, charter)| accuse(&mut self.chain, now, report, charter));
            for (from, messages) in messages {
                messages.into_iter().for_each(|it| self.chain.handle_message(now, from, it, &mut answers));
            }
            let mail = &mut *lock(mail);
            mail.view = self.view();
            add(&mut mail.touched, &touched);
            mail.answers.messages.append(&mut answers.messages);
        }
        self.chain.handle_tick(now, out);
    }

    /// Makes a new copy if one is due, and returns the ranges in which it differs. Most blocks change nothing that a
    /// router goes by.
    fn copy_map(&mut self, now_ms: Millis) -> Option<Touched> {
        let (copy, map) = (self.maps.last().filter(|_| now_ms >= self.copy_at_ms)?.clone(), self.chain.map());
        self.maps.retain(|map| Arc::strong_count(map) > 1);
        let is_alike = |node| copy.is_dead(node) == map.is_dead(node);
        if self.touched == NOTHING
            && copy.charter().number == map.charter().number
            && map.charter().with_role(Role::Node).all(is_alike)
        {
            return None;
        }
        self.copy_at_ms = now_ms + (map.range_count() / RANGES_PER_MS) as Millis;
        self.maps.push(Arc::new(map.clone()));
        Some(replace(&mut self.touched, NOTHING))
    }
}
