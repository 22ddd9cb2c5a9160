//! Before a first feeder begins any beat, it finds out from the nodes whether they serve another archive.
//!
//! Such a one may have taken records that this one lacks. Or it is a copy of this one, and its feeder goes on beginning beats.
//! A feeder of this very archive soon finds itself displaced, and stops.

use std::collections::BTreeMap;

use countersign_router::Router;
use countersign_types::feed::{self, Beat, Begun, Pulse};
use countersign_types::wire::feed::{Close, Custody, FeedMessage};
use countersign_types::{Bytes, Machine, Millis, Outbox, ProcessId, Role, Span};

use crate::asking;
use crate::limits::{HEARING_MS, STOPPED_AFTER_MS};

#[derive(Default)]
pub struct Lookout {
    /// What each node last said.
    said: BTreeMap<ProcessId, Custody>,
    /// The latest beat that is known to have begun, whether another key began it, and when this feeder heard of it.
    pub newest: (Beat, bool, Millis),
    began_ms: Option<Millis>,
    ask_at_ms: Millis,
    has_listened: bool,
    pub is_clear: bool,
}

impl Lookout {
    pub fn note(&mut self, node: ProcessId, custody: Custody) {
        self.said.insert(node, custody);
    }

    pub fn note_pulse(&mut self, pulse: &Pulse, router: &Router, now_ms: Millis) {
        let me = router.log().identity();
        if pulse.value.beat > self.newest.0 && pulse.is_genuine(&me.cluster, router.charter()) {
            self.newest = (pulse.value.beat, pulse.signer != me.id, now_ms);
        }
    }

    /// The beat through which another archive has taken the nodes' records, if that lies beyond this one's `own`. No one node
    /// can make it so, and neither can fewer than keep their records for this archive.
    pub fn rival(&self, own: Option<Beat>) -> Option<Beat> {
        let taken = || self.said.values().filter_map(|it| it.taken);
        let beyond = || taken().filter(|&it| Some(it) > own);
        (self.has_listened && 2 * beyond().count() > taken().count())
            .then(|| asking::reached_by(2, beyond()))?
    }

    /// Until the way is clear. Its question has the cluster's first beat, and so closes none.
    pub fn tick(&mut self, router: &Router, now_ms: Millis, out: &mut Outbox) {
        let (charter, me) = (router.charter(), router.log().identity());
        let has_waited = now_ms - *self.began_ms.get_or_insert(now_ms) >= HEARING_MS;
        self.has_listened = self.said.len() > 1
            && (has_waited || charter.with_role(Role::Node).all(|it| self.said.contains_key(&it)));
        let (_, is_others, heard_ms) = self.newest;
        let still = self.said.values().filter(|it| Millis::from(it.pulse_age_ms) >= STOPPED_AFTER_MS).count();
        let has_stopped = now_ms - heard_ms >= STOPPED_AFTER_MS || 2 * still > self.said.len();
        self.is_clear = self.has_listened && (!is_others || has_stopped);
        if !self.is_clear && now_ms >= self.ask_at_ms {
            self.ask_at_ms = now_ms + HEARING_MS;
            let pulse =
                me.sign(Begun { beat: feed::first_beat(&me.cluster), charter: charter.number, feeder: 0 });
            let spans = vec![Span { start: Bytes::new(), end: Some(Bytes::new()) }];
            let close = Close { nonce: 0, pulse, spans, release: 0, archived: 0, last: 0 };
            charter
                .with_role(Role::Node)
                .for_each(|it| out.send(it, FeedMessage::Close(close.clone().into())));
        }
    }

    pub fn stall(&self, now_ms: Millis) -> Option<String> {
        let reason = match self.has_listened {
            true => "another first feeder goes on with another archive; give the same --to",
            false => "too few nodes answer",
        };
        (!self.is_clear && now_ms - self.began_ms? >= 2 * STOPPED_AFTER_MS).then(|| reason.into())
    }
}
