//! Turns the records that nodes keep into the change feed: whole beats, in order, on which a majority of each range agrees.
//!
//! A [`Feeder`] does no I/O. Run it as a [`Machine`], and collect its [`Event`]s with [`Feeder::poll`].
//!
//! The first feeder closes each beat, and fixes where it ends in every range (`closing`). That is its [`Cut`]. Every feeder then
//! gathers its share of the records between that cut and the one before (`gathering`). The archive, and the way by which
//! cuts reach the other feeders, are its owner's business.

mod asking;
mod closing;
mod coverage;
mod cut;
mod fence;
mod gathering;
mod limits;
mod lookout;
mod pacer;
mod pages;
mod sweep;

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_router::Router;
use countersign_types::disk::DiskError;
use countersign_types::feed::{self, Beat, Gap, Record, Share};
use countersign_types::wire::feed::FeedMessage;
use countersign_types::{Charter, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, Role};

pub use crate::cut::Cut;
pub use crate::fence::Fence;
use crate::gathering::{Gathering, Page};
use crate::limits::{MAX_EVENTS, MAX_WAITING_CUTS};
use crate::pacer::Pacer;
use crate::pages::PageSizes;

#[derive(Debug)]
pub enum Event {
    /// The first feeder has fixed the next beat, which it will gather in its turn. Any others need to [be told](Feeder::gather).
    Cut(Arc<Cut>),
    /// The next records of this feeder's share of the beat that the next `End` names.
    Records(Vec<Record>),
    End {
        cut: Arc<Cut>,
        gaps: Vec<Gap>,
    },
    /// Nodes keep their records for another archive, which has taken them through this beat. The feeder now [rests](Feeder::rest).
    Rival(Beat),
}

pub struct Feeder {
    pub router: Router,
    /// Operators' word that this archive is to go on in place of any that has taken the records through this beat, and no further.
    pub given_up: Option<Beat>,
    /// Its archive is a copy, which takes the place of its original only on that word. It ceases to be one once it may go on.
    pub is_copy: bool,
    share: Share,
    beat_ms: Millis,
    /// Only the first feeder has one.
    pacer: Option<Pacer>,
    /// Of the last beat that it has begun to gather.
    last: Option<Arc<Cut>>,
    waiting: VecDeque<Arc<Cut>>,
    gathering: Option<Gathering>,
    page_sizes: PageSizes,
    /// How many of the next beats may have begun by the end of the last long wait for lost records.
    behind_gap: usize,
    events: VecDeque<Event>,
    nonces: u64,
    now_ms: Millis,
}

impl Feeder {
    /// The router needs a key that the charter lists as a feeder's. `last` is the cut of the last beat in the archive. Without
    /// one the feed begins at the first cut, whose beat has no records. The first feeder closes a beat every `beat_ms`,
    /// or sooner while nodes are very busy.
    pub fn new(router: Router, share: Share, last: Option<Arc<Cut>>, beat_ms: Millis) -> Self {
        let (nonces, (pacer, waiting, gathering, events)) = (router.draw(), Default::default());
        let mut feeder = Self {
            router,
            given_up: None,
            is_copy: false,
            page_sizes: PageSizes::default(),
            share,
            beat_ms,
            pacer,
            last: None,
            waiting,
            gathering,
            events,
            nonces,
            now_ms: 0,
            behind_gap: 0,
        };
        feeder.start_again(last);
        feeder
    }

    /// Adds a beat to those that it will gather, unless it has a later one. A first feeder that starts again must at once be given
    /// any cuts that the others may have had, so that all gather the same beats.
    pub fn gather(&mut self, cut: Arc<Cut>) {
        if self.waiting.back().or(self.last.as_ref()).is_none_or(|newest| newest.beat < cut.beat) {
            self.pacer.iter_mut().for_each(|pacer| pacer.go_on_from(&cut));
            self.waiting.push_back(cut);
        }
    }

    /// For the first feeder: every share of the beats through this one is safe in the archive, so nodes may drop their records.
    /// The cut must be stored there too, unless it is [idle](Cut::is_idle_since).
    pub fn archived(&mut self, cut: &Arc<Cut>) {
        self.pacer.iter_mut().for_each(|pacer| pacer.note_archived(cut));
    }

    /// It reads on only while its events are collected.
    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// What it has been waiting for, if that has lasted for seconds.
    pub fn stall(&self) -> Option<String> {
        let gathering = self.gathering.as_ref().filter(|_| self.events.len() < MAX_EVENTS);
        let gathering = gathering.and_then(|it| it.stall(self.router.log().map(), self.now_ms));
        gathering.or_else(|| self.pacer.as_ref()?.stall(self.now_ms))
    }

    /// Drops all that is under way, and closes no more beats.
    pub fn rest(&mut self) {
        (self.pacer, self.last, self.waiting, self.gathering, self.events) = Default::default();
    }

    /// Drops all that is under way, and goes on as a [new](Self::new) one would.
    pub fn start_again(&mut self, last: Option<Arc<Cut>>) {
        self.rest();
        self.nonces = self.nonces.wrapping_add(1);
        let first = feed::first_beat(&self.router.log().identity().cluster);
        self.pacer =
            (self.share.index == 0).then(|| Pacer::new(self.nonces, first, last.clone(), self.beat_ms));
        self.last = last;
    }

    fn go_on_gathering(&mut self, out: &mut Outbox) {
        let map = self.router.log().map();
        while self.events.len() < MAX_EVENTS {
            let Some(gathering) = &mut self.gathering else {
                let Some(cut) = self.waiting.pop_front() else { return };
                let last = self.last.replace(cut.clone()).unwrap_or_else(|| cut.clone());
                self.gathering = Some(Gathering::new(last, cut, self.behind_gap > 0, self.now_ms));
                self.behind_gap = self.behind_gap.saturating_sub(1);
                continue;
            };
            let mut records = Vec::new();
            let is_done = gathering.review(map, self.now_ms, &mut records);
            self.events.extend((!records.is_empty()).then_some(Event::Records(records)));
            if !is_done {
                return gathering.ask(
                    (self.share, &self.page_sizes),
                    map,
                    &mut self.nonces,
                    self.now_ms,
                    out,
                );
            }
            if gathering.has_given_up && !gathering.follows_gap {
                self.behind_gap = MAX_WAITING_CUTS + 1;
            }
            let node_bytes = gathering.node_bytes() * u64::from(self.share.count);
            self.pacer.iter_mut().for_each(|pacer| pacer.node_bytes = node_bytes);
            self.events.extend(self.gathering.take().map(|it| Event::End { cut: it.cut, gaps: it.gaps }));
        }
    }
}

impl Machine for Feeder {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        let Message::Feed(message) = message else {
            return self.router.handle_message(now, from, message, out);
        };
        match (message, &mut self.pacer, &mut self.gathering) {
            _ if self.router.charter().role(from.id) != Some(Role::Node) => {}
            (FeedMessage::Closed { nonce, head, pulse, custody, copies }, Some(pacer), _) => {
                self.router.note_head(now, from, head, out);
                pacer.lookout.note(from.id, custody);
                pacer.lookout.note_pulse(&pulse, &self.router, now.steady_ms);
                pacer.handle(from.id, (nonce, pulse), (custody, copies), &self.router);
            }
            (FeedMessage::Rows { nonce, tenure, custody, stretches, rows, last }, pacer, Some(gathering)) => {
                pacer.iter_mut().for_each(|it| it.lookout.note(from.id, custody));
                let full_bytes = last.as_ref().map(|_| rows.bytes().len());
                let took_ms = gathering.handle(
                    from.id,
                    nonce,
                    Page { tenure, custody, stretches, rows, last },
                    now.steady_ms,
                );
                if let Some((bytes, took_ms)) = full_bytes.zip(took_ms) {
                    self.page_sizes.note(from.id, bytes, took_ms);
                }
            }
            (FeedMessage::Sent { nonce }, _, Some(gathering)) => gathering.note_sent(from.id, nonce),
            _ => {}
        }
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.router.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.router.handle_link_down(now, peer, out);
        self.pacer.iter_mut().for_each(|it| it.handle_link_down(peer.id));
        self.gathering.iter_mut().for_each(|it| it.handle_link_down(peer.id));
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.router.handle_tick(now, out);
        if let Some(pacer) = &mut self.pacer {
            let has_room = self.waiting.len() < MAX_WAITING_CUTS;
            pacer.tick(has_room, &mut self.router, &mut self.nonces, now, out);
        }
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.now_ms = now.steady_ms;
        let cut = self.pacer.as_mut().and_then(|pacer| pacer.review(&self.router, now));
        if let Some(beat) = self.pacer.as_ref().and_then(|pacer| pacer.rival(self.is_copy, self.given_up)) {
            self.rest();
            self.events.push_back(Event::Rival(beat));
        } else if let Some(cut) = cut {
            self.events.push_back(Event::Cut(cut.clone()));
            self.gather(cut);
        }
        self.is_copy &= self.pacer.as_ref().is_none_or(|pacer| !pacer.lookout.is_clear);
        self.go_on_gathering(out);
        self.router.flush(now, out)
    }

    fn charter(&self) -> &Arc<Charter> {
        self.router.charter()
    }
}
