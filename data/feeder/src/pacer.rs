//! The first feeder begins one beat after another. Clocks only set the pace.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_router::Router;
use countersign_types::command::Command;
use countersign_types::feed::{Beat, Begun, Pulse, Stamp};
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{Close, Custody, FeedMessage, Standing};
use countersign_types::{Bytes, Machine, Millis, Now, Outbox, ProcessId, Role};

use crate::closing::Closing;
use crate::cut::Cut;
use crate::fence::{Fence, Proof};
use crate::limits::{LEAST_BEAT_MS, NODE_BEAT_BYTES};
use crate::lookout::Lookout;

pub struct Pacer {
    /// Sets its pulses apart from those of earlier runs.
    run: u64,
    beat_ms: Millis,
    next_at_ms: Millis,
    /// When the last two beats began, and what the busiest nodes had of the last one gathered.
    begun_ms: [Millis; 2],
    pub node_bytes: u64,
    /// The highest beat that is known to have begun.
    highest: Beat,
    /// Whether it has fixed a cut since it started.
    has_cut: bool,
    /// Another feeder has begun a beat after the one that is being closed, so recent writes may lie beyond its cut.
    is_outrun: bool,
    proof: Proof,
    pub lookout: Lookout,
    newest: Option<Arc<Cut>>,
    closing: Option<Closing>,
    /// The last cut in the archive, and the last beat that has added nothing to it.
    archived: Option<(Arc<Cut>, Beat)>,
    /// The archive's last beat, now and when the closing began.
    stored: Beat,
    closed_after: Beat,
    /// The latest pulse, and whether nodes may drop more than they were told with it.
    pulse: Option<Pulse>,
    has_more_archived: bool,
    /// The keys of the empty writes that are under way, by their tags.
    nudges: BTreeMap<u64, Bytes>,
}

impl Pacer {
    pub fn new(run: u64, first: Beat, last: Option<Arc<Cut>>, beat_ms: Millis) -> Self {
        Self {
            run,
            beat_ms,
            next_at_ms: 0,
            begun_ms: [0; 2],
            node_bytes: 0,
            highest: first.max(last.as_ref().map_or(0, |it| it.beat + 1)),
            has_cut: false,
            is_outrun: false,
            proof: Proof::default(),
            lookout: Lookout::default(),
            archived: last.clone().map(|it| (it.clone(), it.beat)),
            stored: last.as_ref().map_or(0, |it| it.beat),
            closed_after: 0,
            newest: last,
            closing: None,
            pulse: None,
            has_more_archived: false,
            nudges: BTreeMap::new(),
        }
    }

    pub fn go_on_from(&mut self, cut: &Arc<Cut>) {
        (self.newest, self.closing) = (Some(cut.clone()), None);
        self.highest = self.highest.max(cut.beat + 1);
        if let Some((_, beat)) = self.archived.as_mut().filter(|(archived, _)| cut.is_idle_since(archived)) {
            *beat = cut.beat;
        }
    }

    pub fn note_archived(&mut self, cut: &Arc<Cut>) {
        self.stored = cut.beat;
        let beat = self.archived.as_ref().map_or(cut.beat, |(_, beat)| cut.beat.max(*beat));
        // An idle cut may not be stored, so a feeder must still be able to go on from the older one.
        let older = self.archived.take().map(|(older, _)| older).filter(|it| cut.is_idle_since(it));
        self.has_more_archived |= older.is_none();
        self.archived = Some((older.unwrap_or_else(|| cut.clone()), beat));
    }

    pub fn handle(
        &mut self,
        node: ProcessId,
        (nonce, pulse): (u64, Pulse),
        (custody, copies): (Custody, Packed<Standing>),
        router: &Router,
    ) {
        let Some(closing) = &mut self.closing else { return };
        if pulse != *closing.pulse() {
            if pulse.value.beat < closing.pulse().value.beat
                || !pulse.is_genuine(&router.log().identity().cluster, router.charter())
            {
                return;
            }
            self.highest = self.highest.max(pulse.value.beat);
            // An earlier feeder has begun beats that the archive lacks. This cut would leave out what was written since.
            if !self.has_cut {
                return (self.closing, self.next_at_ms) = (None, 0);
            }
            self.is_outrun = true;
        }
        closing.handle(node, nonce, custody, copies);
    }

    /// The beat through which another archive has taken the nodes' records, if this one lacks some that are not `given_up`. A copy
    /// has taken none.
    pub fn rival(&self, is_copy: bool, given_up: Option<Beat>) -> Option<Beat> {
        let own = self.archived.as_ref().map(|(cut, _)| cut.beat).filter(|_| !is_copy);
        self.lookout.rival(own.max(given_up))
    }

    pub fn handle_link_down(&mut self, node: ProcessId) {
        self.closing.iter_mut().for_each(|it| it.handle_link_down(node));
    }

    pub fn review(&mut self, router: &Router, now: Now) -> Option<Arc<Cut>> {
        // An amendment may revoke a node whose word has counted.
        self.closing.take_if(|it| it.charter() != router.log().map().charter().number);
        let mut cut = self.closing.as_mut()?.review(router.log().map(), now)?;
        // After an epoch, ranges may have the stamps of a feed whose pulses no node keeps.
        let stamped = self.closing.take()?.highest;
        if stamped > self.highest {
            (self.highest, self.next_at_ms) = (stamped, 0);
            return None;
        }
        cut.fence = self.proof.note_cut(router.log().map().charter(), self.is_outrun);
        if std::mem::take(&mut self.is_outrun) {
            cut.closed_ms = self.newest.as_ref().map_or(0, |it| it.closed_ms);
        } else {
            cut.closed_after = self.closed_after;
        }
        self.has_cut = true;
        Some(cut.into())
    }

    pub fn tick(
        &mut self,
        has_room: bool,
        router: &mut Router,
        nonces: &mut u64,
        now: Now,
        out: &mut Outbox,
    ) {
        while let Some((tag, _)) = router.poll_encoded() {
            self.nudges.remove(&tag);
        }
        if !self.lookout.is_clear {
            self.highest = self.highest.max(self.lookout.newest.0);
            return self.lookout.tick(router, now.steady_ms, out);
        }
        if self.closing.is_none()
            && has_room
            && (now.steady_ms >= self.next_at_ms || self.is_full(now.steady_ms))
        {
            (self.begun_ms, self.closed_after) = ([self.begun_ms[1], now.steady_ms], self.stored);
            (self.highest, self.next_at_ms) = (self.highest + 1, now.steady_ms + self.beat_ms);
            let begun = Begun { beat: self.highest, charter: router.charter().number, feeder: self.run };
            let pulse = self.pulse.insert(router.log().identity().sign(begun)).clone();
            let map = router.log().map();
            let closing = self.closing.insert(Closing::new(pulse, self.newest.clone(), map, now));
            closing.is_thorough = self.proof.fence(map.charter()) == Fence::Rising;
        }
        let Some(closing) = &mut self.closing else { return self.release(router, out) };
        closing.follow_map(router.log().map());
        closing.ask(self.archived.as_ref().map(|(cut, beat)| (&**cut, *beat)), nonces, now.steady_ms, out);
        for key in closing.nudges(&self.nudges.values().collect(), now.steady_ms) {
            *nonces = nonces.wrapping_add(1);
            router.raise_stamp(Stamp::start_of(closing.pulse().value.beat));
            router.submit(now, *nonces, Command::Cancel { key: key.clone() });
            self.nudges.insert(*nonces, key);
        }
    }

    /// Whether the open beat should end early, going by the rate of the one before.
    fn is_full(&self, now_ms: Millis) -> bool {
        let (age_ms, last_ms) = (now_ms - self.begun_ms[1], self.begun_ms[1] - self.begun_ms[0]);
        age_ms >= LEAST_BEAT_MS
            && self.node_bytes.saturating_mul(age_ms) > NODE_BEAT_BYTES.saturating_mul(last_ms)
            && self.archived.as_ref().map(|(_, beat)| *beat) == self.newest.as_ref().map(|it| it.beat)
    }

    /// Nodes hear of that at once, and not with the next beat. A checkpoint has to write all that they still keep.
    fn release(&mut self, router: &Router, out: &mut Outbox) {
        let Some((pulse, (cut, archived))) = self.pulse.as_ref().zip(self.archived.as_ref()) else { return };
        if std::mem::take(&mut self.has_more_archived) {
            for node in router.charter().with_role(Role::Node) {
                let (pulse, release) = (pulse.clone(), cut.filed_through(node));
                let close =
                    Close { nonce: 0, pulse, spans: Vec::new(), release, archived: *archived, last: 0 };
                out.send(node, FeedMessage::Close(close.into()));
            }
        }
    }

    pub fn stall(&self, now_ms: Millis) -> Option<String> {
        self.lookout.stall(now_ms).or_else(|| self.closing.as_ref()?.stall(now_ms))
    }
}
