//! The thread that takes a reading every second, and publishes it.
//!
//! That thread may be held up for any time, so it is not the one to say that a reading has grown old. Each
//! publication comes with what to show once it has, and whoever reads it looks at the clock.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use bytes::Bytes;
use countersign_gateway::Tls;
use countersign_types::ClusterId;
use tokio::sync::watch;

use super::limits::{CURRENT_FOR, READ_EVERY};
use super::log::Log;
use super::problem::{self, Health, Problem};
use super::reading::{self, Reading, Recent};
use super::trend::Trend;
use super::{metrics, view};
use crate::inspect::Panel;

/// One account of the cluster, in each form that it is asked for.
pub struct Account {
    pub problems: Vec<Problem>,
    pub view: Bytes,
    pub metrics: Bytes,
}

pub struct Published {
    pub cluster: ClusterId,
    as_of: Instant,
    current: Account,
    expired: Account,
}

impl Published {
    /// What may be shown now, and for how much longer.
    pub fn account(&self) -> (&Account, Duration) {
        match CURRENT_FOR.checked_sub(self.as_of.elapsed()) {
            Some(left) => (&self.current, left),
            None => (&self.expired, CURRENT_FOR),
        }
    }
}

pub type Feed = watch::Receiver<Arc<Published>>;

/// How the console itself fares.
#[derive(Default)]
pub struct SelfReport {
    problems: Mutex<BTreeMap<String, Problem>>,
    /// 0 without TLS.
    certificate_end_ms: AtomicU64,
    pub connections_dropped: AtomicU64,
}

impl SelfReport {
    pub fn set(&self, code: &str, problem: Option<Problem>) {
        let mut problems = self.problems.lock().expect("a panic ends the program");
        problems.remove(code);
        problems.extend(problem.map(|problem| (code.to_owned(), problem)));
    }

    pub fn set_certificate_end(&self, tls: Option<&Tls>) {
        self.certificate_end_ms.store(tls.map_or(0, |tls| tls.expires_unix_ms), Ordering::Relaxed);
    }

    fn problems(&self) -> Vec<Problem> {
        let end_ms = Some(self.certificate_end_ms.load(Ordering::Relaxed)).filter(|&end_ms| end_ms > 0);
        let ending = reading::certificate_problem("The console", end_ms, countersign_net::now().unix_ms);
        self.problems.lock().expect("a panic ends the program").values().cloned().chain(ending).collect()
    }
}

/// Returns once there is something to show, if only that no approver answers.
pub fn start(panel: Panel, log: watch::Receiver<Log>, own: Arc<SelfReport>, recent: Recent) -> Feed {
    let mut watcher = Watcher { panel, log, own, recent, trend: Trend::default(), last: None };
    let (sender, receiver) = watch::channel(watcher.look());
    std::thread::spawn(move || {
        let mut began = Instant::now();
        while !sender.is_closed() {
            std::thread::sleep(READ_EVERY.saturating_sub(began.elapsed()));
            began = Instant::now();
            sender.send_replace(watcher.look());
        }
    });
    receiver
}

struct Watcher {
    panel: Panel,
    log: watch::Receiver<Log>,
    own: Arc<SelfReport>,
    recent: Recent,
    trend: Trend,
    /// The last conclusive reading, with the latest alerts.
    last: Option<Reading>,
}

impl Watcher {
    fn look(&mut self) -> Arc<Published> {
        let (problems, as_of) = match Reading::take(&mut self.panel) {
            Ok(reading) if reading.is_conclusive() => {
                self.trend.note(&reading, &self.log.borrow());
                let reading = self.last.insert(reading);
                (reading.problems(self.recent), Some(reading.asked))
            }
            Ok(reading) => {
                let problems = reading.problems(self.recent);
                if let Some(last) = &mut self.last {
                    last.alerts = reading.alerts;
                }
                (problems, None)
            }
            Err(error) => (vec![reading::no_answer(&error)], None),
        };
        let silence = reading::no_answer(&anyhow!("no reading has come for {} s", CURRENT_FOR.as_secs()));
        Arc::new(Published {
            cluster: self.panel.charters().lineage.cluster(),
            as_of: as_of.unwrap_or_else(Instant::now),
            current: self.account(problems, as_of.is_some()),
            expired: self.account(vec![silence], false),
        })
    }

    fn account(&self, mut problems: Vec<Problem>, is_current: bool) -> Account {
        // Silence ends no problem, so the last reading's stay. Old figures would mislead a graph, so those go.
        let earlier = self.last.iter().filter(|_| !is_current).flat_map(|last| last.problems(self.recent));
        let unconfirmed: Vec<_> = earlier
            .filter(|old| old.severity != Health::Unknown && !problems.iter().any(|new| new.is_same(old)))
            .map(|old| Problem { confirmed: false, ..old })
            .collect();
        problems.extend(unconfirmed.into_iter().chain(self.own.problems()));
        problem::sort(&mut problems);

        let (cluster, log) = (self.panel.charters().lineage.cluster(), self.log.borrow().clone());
        let state = self.last.as_ref().map(|reading| view::State::new(reading, &self.trend, self.recent));
        let view = view::View::new(cluster, is_current, &problems, state, log);
        let view = serde_json::to_vec(&view).expect("the view has only strings as keys").into();
        let current = self.last.as_ref().filter(|_| is_current).map(|reading| (reading, &self.trend.repair));
        let metrics = metrics::render(&problems, current, &self.own).into();
        Account { problems, view, metrics }
    }
}
