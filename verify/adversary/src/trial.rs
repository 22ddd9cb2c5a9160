//! A cluster in which one coordinator's key has changed hands, and what its operator sees.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{RwLock, RwLockReadGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_credentials::Credentials;
use countersign_testkit::{Alert, Cluster, Spec};

use crate::limits::LOOK_EVERY;

/// Whose place the adversary takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Seat {
    Active,
    Standby,
    /// Both real coordinators go on running.
    Neither,
}

pub struct Trial {
    cluster: RwLock<Cluster>,
    /// Of the coordinator that was taken over.
    pub name: String,
    pub credentials: Credentials,
}

/// An alert that appeared, or whose count rose.
pub struct Sighting {
    pub at: Instant,
    pub alert: Alert,
}

impl Trial {
    pub fn start(seat: Seat, ranges: usize, dead_after: Duration, program: Option<&Path>) -> Result<Self> {
        let program = program.map(Path::to_owned);
        let cluster =
            Cluster::start(Spec { nodes: 8, racks: 8, ranges, dead_after, program, ..Spec::default() });
        let active = cluster.wait_for_status("no move is open", |status| status.moves_open == 0).coordinator;
        let is_wanted = |name: &String| (Some(name) == active.as_ref()) != (seat == Seat::Standby);
        let name = cluster.with_role("coordinator").into_iter().find(is_wanted).context("no coordinator")?;
        if seat != Seat::Neither {
            cluster.kill(&[&name]);
        }
        let credentials = credentials(&cluster, &name)?;
        Ok(Self { cluster: RwLock::new(cluster), name, credentials })
    }

    pub fn cluster(&self) -> RwLockReadGuard<'_, Cluster> {
        self.cluster.read().expect("a restart has failed")
    }

    pub fn restart(&self, names: &[String]) {
        let mut cluster = self.cluster.write().expect("a restart has failed");
        cluster.kill(names);
        cluster.restart(names);
    }

    /// For a view of the log that does not suffer for what the coordinator's key does.
    pub fn router_credentials(&self) -> Result<Credentials> {
        let cluster = self.cluster();
        credentials(&cluster, &cluster.with_role("router")[0])
    }

    /// Runs `play` while an operator keeps looking at the alerts.
    pub fn watch<T: Send>(&self, play: impl FnOnce() -> T + Send) -> (T, Vec<Sighting>) {
        thread::scope(|scope| {
            let (play, mut counts, mut sightings) = (scope.spawn(play), BTreeMap::new(), Vec::new());
            while !play.is_finished() {
                let alerts: Vec<Alert> = self.cluster().ask(&["alerts"]).unwrap_or_default();
                for alert in alerts {
                    let count = counts.entry((alert.kind.clone(), alert.culprit.clone())).or_default();
                    if alert.count > *count {
                        *count = alert.count;
                        sightings.push(Sighting { at: Instant::now(), alert });
                    }
                }
                thread::sleep(LOOK_EVERY);
            }
            (play.join().expect("the tactic has panicked"), sightings)
        })
    }

    /// The first sighting of each alert from `since` on, timed from `zero`.
    pub fn describe(&self, sightings: &[Sighting], since: Instant, zero: Instant) -> String {
        let mut firsts = BTreeMap::new();
        for Sighting { at, alert } in sightings.iter().filter(|sighting| sighting.at >= since) {
            let other = alert.culprit.as_ref().filter(|&culprit| *culprit != self.name);
            let label = other.map_or(alert.kind.clone(), |other| format!("{} against {other}", alert.kind));
            firsts.entry(label).or_insert(*at);
        }
        let listed: Vec<_> =
            firsts.iter().map(|(label, &at)| format!("{label} {}", seconds(zero, at))).collect();
        if listed.is_empty() { "no alert".into() } else { listed.join(", ") }
    }
}

pub fn seconds(zero: Instant, at: Instant) -> String {
    format!("{:.1} s", (at - zero).as_secs_f64() - (zero - at).as_secs_f64())
}

fn credentials(cluster: &Cluster, name: &str) -> Result<Credentials> {
    let (charter, key) = cluster.credentials(name);
    Ok(Credentials::load(&key, &charter)?)
}
