//! A coordinator that misbehaves, to check two promises from outside:
//!
//! - whatever is refused is reported within 10 s ([`offences`]);
//! - beside an honest standby, it holds up no repair for more than 15 s ([`delays`]).
//!
//! Each tactic gets a new `dev` cluster on loopback, in which it takes the place of one coordinator. It shares
//! no code with the drills, so that the two do not have the same blind spots.

mod client;
pub mod delays;
mod limits;
mod noise;
pub mod offences;
mod trial;

use std::fmt;
use std::path::Path;

use anyhow::Result;

pub struct Tactic {
    pub name: &'static str,
    pub about: &'static str,
    play: Play,
}

enum Play {
    Offence(offences::Offence),
    Delay(delays::Delay),
}

pub fn tactics() -> Vec<Tactic> {
    offences::all().into_iter().chain(delays::all()).collect()
}

impl Tactic {
    /// `program` is the build of `countersign` to try, if not this workspace's. An error means that the tactic
    /// could not be set up, and says nothing about the cluster's promises.
    pub fn run(&self, program: Option<&Path>) -> Result<Outcome> {
        match &self.play {
            Play::Offence(offence) => offences::run(*offence, program),
            Play::Delay(delay) => delays::run(delay, program),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Held,
    /// An alert named the coordinator in time, but only of a kind that an honest one can cause too.
    NoticeOnly,
    Unreported,
    Delayed,
}

#[derive(Debug)]
pub struct Outcome {
    pub finding: Finding,
    pub observed: String,
}

impl Outcome {
    pub fn breaks_a_promise(&self) -> bool {
        matches!(self.finding, Finding::Unreported | Finding::Delayed)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.finding, self.observed)
    }
}
