//! The thread that takes a reading every second, and publishes it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_types::{Bytes, ClusterId};
use tokio::sync::watch;

use super::health::{Health, Problem, Reading, Recent};
use super::log::Log;
use super::trend::Trend;
use super::{metrics, view};
use crate::inspect::Panel;

const READ_EVERY: Duration = Duration::from_secs(1);

/// One reading, in each form that it is asked for.
pub struct Published {
    pub cluster: ClusterId,
    pub problems: Vec<Problem>,
    pub view: Bytes,
    pub metrics: Bytes,
}

pub type Feed = watch::Receiver<Arc<Published>>;

/// Returns once there is something to show, if only that no approver answers.
pub fn start(panel: Panel, log: watch::Receiver<Log>, recent: Recent) -> Feed {
    let mut watcher = Watcher { panel, log, recent, trend: Trend::default(), last: None };
    let (sender, receiver) = watch::channel(watcher.look());
    std::thread::spawn(move || {
        while !sender.is_closed() {
            std::thread::sleep(READ_EVERY);
            sender.send_replace(watcher.look());
        }
    });
    receiver
}

struct Watcher {
    panel: Panel,
    log: watch::Receiver<Log>,
    recent: Recent,
    trend: Trend,
    last: Option<Reading>,
}

impl Watcher {
    fn look(&mut self) -> Arc<Published> {
        let mut problems = Vec::new();
        match Reading::take(&mut self.panel) {
            Ok(reading) => self.trend.note(Instant::now(), self.last.insert(reading)),
            Err(error) => problems.push(Problem::no_answer(&error)),
        }
        // Silence ends no problem, so the last reading's stay. Old figures would mislead a graph, so those go.
        let fresh = self.last.as_ref().filter(|_| problems.is_empty());
        problems.extend(self.last.iter().flat_map(|reading| reading.problems(self.recent)));

        let (cluster, log) = (self.panel.charters().lineage.cluster(), self.log.borrow().clone());
        let state = self.last.as_ref().map(|reading| view::State::new(reading, &self.trend, self.recent));
        let view = view::View::new(cluster, &problems, state, log);
        let view = serde_json::to_vec(&view).expect("the view has only strings as keys").into();
        let metrics = metrics::render(Health::of(&problems), &problems, fresh).into();
        Arc::new(Published { cluster, problems, view, metrics })
    }
}
