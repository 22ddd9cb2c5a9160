//! Takes the approvers' lease for a roll, and keeps renewing it.
//!
//! An approver forgets the lease when the roll restarts it. The other three still hold it, so no rival gets a quorum.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use countersign_types::block::QUORUM;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::wire::roll::{LastRoll, ROLL_LEASE_MS, Roll, RollRequest};

use crate::inspect::{Needed, Panel};
use crate::limits::*;
use crate::output::date;

/// Holds a roll's id for the commands that it runs, so that `can-stop` there does not wait for that roll.
pub const OWN_ROLL: &str = "COUNTERSIGN_ROLL";

/// The roll that this process runs, if it does.
static RUNNING: OnceLock<u64> = OnceLock::new();

/// Dropping it releases the lease.
pub struct Lease {
    /// When the latest claim that a quorum granted was sent. `None` once a rival has had the lease.
    granted: Arc<Mutex<Option<Instant>>>,
    renewer: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Lease {
    pub fn take(mut panel: Panel, roll: Roll) -> Result<Self> {
        let (release, asked) = (RollRequest::Release { id: roll.id }, Instant::now());
        // Looking first keeps a refused roll from displacing the one that `--resume` would need.
        if let Some(rival) = rival(&mut panel)? {
            bail!("{rival}; if it was killed, its lease ends within {} s", ROLL_LEASE_MS / 1000);
        }
        if !is_granted(&ask(&mut panel, RollRequest::Claim(roll))?, roll) {
            ask(&mut panel, release)?;
            bail!("fewer than three approvers gave the lease: some are down, or another roll has just begun");
        }
        RUNNING.get_or_init(|| roll.id);
        let (granted, (running, ended)) = (Arc::new(Mutex::new(Some(asked))), mpsc::channel());
        let shared = granted.clone();
        let renew = move || {
            while ended.recv_timeout(WATCH_EVERY) == Err(RecvTimeoutError::Timeout) {
                let asked = Instant::now();
                let said = ask(&mut panel, RollRequest::Claim(roll)).unwrap_or_default();
                let mut granted = shared.lock().unwrap_or_else(PoisonError::into_inner);
                if agreed(&said).is_some_and(|last| last.roll != roll) {
                    *granted = None;
                    break;
                } else if is_granted(&said, roll) {
                    *granted = Some(asked);
                }
            }
            // If this is lost, the lease runs out.
            ask(&mut panel, release).ok();
        };
        Ok(Self { granted, renewer: Some((running, thread::spawn(renew))) })
    }

    /// Whether enough of it is left to begin a restart. Fails if another roll has taken it.
    pub fn is_held(&self) -> Result<bool> {
        let granted = *self.granted.lock().unwrap_or_else(PoisonError::into_inner);
        let granted = granted.context("this roll was held up, and another has taken its lease")?;
        Ok(granted.elapsed() < Duration::from_millis(ROLL_LEASE_MS / 2))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.renewer.take() {
            drop(running);
            thread.join().ok();
        }
    }
}

/// The latest roll that the approvers remember.
pub fn last(panel: &mut Panel) -> Result<Option<LastRoll>> {
    Ok(agreed(&ask(panel, RollRequest::Look)?))
}

/// Describes the roll that holds the lease, unless this program runs on its behalf.
pub fn rival(panel: &mut Panel) -> Result<Option<String>> {
    let own = RUNNING.get().copied().or_else(|| std::env::var(OWN_ROLL).ok()?.parse().ok());
    let is_rival = |it: &LastRoll| it.holds_lease && Some(it.roll.id) != own;
    Ok(last(panel)?.filter(is_rival).map(|LastRoll { roll, by, .. }| {
        format!("a roll that {} began at {} is under way", panel.charter().name(by), date(roll.began_ms))
    }))
}

fn ask(panel: &mut Panel, request: RollRequest) -> Result<Vec<LastRoll>> {
    let last = |answer| if let Answer::Roll(last) = answer { last } else { None };
    Ok(panel.ask_all(Question::Roll(request))?.into_values().filter_map(last).collect())
}

fn agreed(said: &[LastRoll]) -> Option<LastRoll> {
    Needed(ENOUGH_APPROVERS).commonest(said).copied()
}

fn is_granted(said: &[LastRoll], roll: Roll) -> bool {
    said.iter().filter(|last| last.roll == roll).count() >= QUORUM
}
