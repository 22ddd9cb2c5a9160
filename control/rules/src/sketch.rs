//! Planning on the real map, without copying it.

use std::ops::Deref;

use countersign_types::Charter;

use crate::{Life, Map, Move, Refusal, Stage};

/// The map as some commands would leave it. It cannot be committed: dropping it takes them all back.
///
/// A batch of the commands that it accepted, in that order, can at worst turn out stale.
pub struct Sketch<'a>(Stage<'a>);

impl Map {
    pub fn sketch(&mut self) -> Sketch<'_> {
        Sketch(Stage::new(self))
    }
}

impl Sketch<'_> {
    /// Returns whether the move leans. After an error the sketch is as it was.
    pub fn suppose(&mut self, request: &Move) -> Result<bool, Refusal> {
        self.0.find_wounded();
        let approval = self.check_move(request)?;
        self.0.order_move(approval.order);
        Ok(approval.leans)
    }

    pub fn suppose_dead(&mut self, life: Life) -> Result<(), Refusal> {
        self.check_death(life)?;
        self.0.declare_dead(life.node);
        Ok(())
    }

    /// For a dry run: puts a charter in force that operators have yet to sign.
    pub fn suppose_amended(&mut self, next: &Charter) -> Result<(), Refusal> {
        self.check_amendment(next)?;
        self.0.amend(next);
        self.0.find_wounded();
        Ok(())
    }
}

impl Deref for Sketch<'_> {
    type Target = Map;

    fn deref(&self) -> &Map {
        self.0.map()
    }
}
