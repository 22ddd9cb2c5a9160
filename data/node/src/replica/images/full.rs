//! What a copy that is behind does while its node's disk is full.
//!
//! It has no room for the entries that it has missed, and the deletes that would make room lie behind those. So it
//! asks the voters for an image from time to time, and takes one on which two agree if that is smaller than what it
//! holds. Its own rows then go at once and are not kept, since there is no room for both. In between it has no round
//! open and no place at the intake, so that no voter keeps entries for it.

use countersign_raft::Environment;
use countersign_types::Millis;
use countersign_types::wire::image::Manifest;

use super::{Images, Stage};
use crate::env::Env;
use crate::gauge::{Gauge, Gauged};
use crate::limits::*;
use crate::range::state::State;
use crate::replica::turn::{Finished, Turn};
use crate::transfer::sidelined::{FULL_PAUSE_MS, REST_PER_WEIGHING, SMALLER_AGAIN_MS, Sidelined};

impl Images {
    /// Whether a copy that cannot take its leader's entries should see if an image would free space.
    pub fn wants_smaller(&self, copy: &State, env: &Env) -> bool {
        copy.owns_keys() && self.sidelined.as_ref().is_none_or(|it| env.now() >= it.ask_at)
    }

    /// Pauses or gives up whatever a full disk has no room for. Returns whether it did.
    pub(super) fn stand_aside(&mut self, copy: &mut State, turn: &mut Turn) -> bool {
        let env = turn.env;
        if !env.local.disk_full || !self.is_pulling() {
            return false;
        }
        let (is_due, has_margin) = (self.wants_smaller(copy, env), turn.store.usage().free_bytes > 0);
        let now = env.now();
        let new = || Box::new(Sidelined { asked_at: now, ask_at: now, gauge: None });
        let sidelined = self.sidelined.get_or_insert_with(new);
        let may_go_on = match &self.stage {
            _ if self.catch_up.is_some() => has_margin && copy.needs_full_voters(env),
            Stage::Asking(_) => true,
            Stage::Pulling(round, _) => {
                sidelined.gauge.is_some() && (has_margin || round.hold.pulled_bytes == 0)
            }
            _ => is_due,
        };
        let has_moved = self.need.as_ref().is_some_and(|need| now - need.moved_at < FULL_PAUSE_MS);
        if has_moved && matches!(self.stage, Stage::Pulling(..)) {
            return !may_go_on;
        }
        if !may_go_on && is_due && self.catch_up.is_some() {
            self.want(copy, turn);
        } else if !may_go_on {
            self.wait_for_room(copy, turn);
        }
        !may_go_on
    }

    fn wait_for_room(&mut self, copy: &mut State, turn: &mut Turn) {
        self.need = None;
        self.abandon(copy, turn);
    }

    /// A round has begun.
    pub(super) fn note_asked(&mut self, env: &Env) {
        if let Some(it) = &mut self.sidelined {
            (it.asked_at, it.ask_at, it.gauge) = (env.now(), env.now() + SMALLER_AGAIN_MS.start(), None);
        }
    }

    /// The round has chosen this image, of which no piece has been asked for.
    pub(super) fn weigh(&mut self, copy: &mut State, manifest: Manifest, turn: &mut Turn) {
        match &mut self.sidelined {
            _ if !turn.env.local.disk_full => {}
            // An empty copy's span may be from before a split, and the rows in it are other copies'.
            Some(it) if manifest.is_checked && copy.owns_keys() => {
                it.gauge = Some(Gauge::new(copy.shape().span.clone(), manifest.bytes))
            }
            _ => self.turn_down(copy, turn),
        }
    }

    /// Reads on, unless it is known that the image may be pulled. Returns whether it does.
    pub(super) fn goes_on_weighing(&mut self, turn: &mut Turn) -> bool {
        let gauge = self.sidelined.as_mut().and_then(|it| it.gauge.as_mut());
        let Some(gauge) = gauge.filter(|it| it.has_enough().is_none()) else { return false };
        turn.spawn(gauge.read(PIECE_BYTES, turn.env), Finished::Gauged);
        true
    }

    pub fn note_gauged(&mut self, copy: &mut State, gauged: &Gauged, turn: &mut Turn) {
        let gauge = self.sidelined.as_mut().and_then(|it| it.gauge.as_mut());
        let Some(gauge) = gauge.filter(|_| matches!(self.stage, Stage::Pulling(..))) else { return };
        if gauge.finish(gauged) {
            self.goes_on_weighing(turn);
        } else if gauge.has_enough() == Some(false) {
            self.turn_down(copy, turn);
        }
    }

    fn turn_down(&mut self, copy: &mut State, turn: &mut Turn) {
        let (now, copies) = (turn.env.now(), turn.env.local.partners.first_keys.len() as Millis);
        if let Some(it) = &mut self.sidelined {
            let rest_ms = REST_PER_WEIGHING * copies * (now - it.asked_at);
            (it.ask_at, it.gauge) =
                (now + rest_ms.clamp(*SMALLER_AGAIN_MS.start(), *SMALLER_AGAIN_MS.end()), None);
        }
        self.wait_for_room(copy, turn);
    }
}
