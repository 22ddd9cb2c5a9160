//! A drill's result, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use countersign_chain::Finding;
use countersign_types::Millis;
use countersign_types::report::Kind;
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Outcome {
    drill: String,
    attempts: usize,
    took_effect: usize,
    /// The longest and the median time from an attempt to its alert.
    reported_after_ms: Option<Millis>,
    reported_median_ms: Option<Millis>,
    details: Vec<Attempt>,
    /// Whatever else the drill measured.
    pub figures: BTreeMap<&'static str, u64>,
    /// Other promises that were broken, and steps that could not be carried out.
    pub problems: Vec<String>,
}

#[derive(Serialize)]
pub struct Attempt {
    pub what: String,
    pub took_effect: bool,
    pub reported: Option<Reported>,
}

#[derive(Serialize)]
pub struct Reported {
    pub after_ms: Millis,
    /// Up to 2 s of that, in which a local cluster's machine had no core or no disk for anyone. It does not make a report late.
    pub stood_still_ms: Millis,
    pub kind: Kind,
    pub culprit: Option<String>,
    pub detail: String,
    /// `None` if the evidence does not hold.
    pub evidence: Option<Finding>,
}

pub fn millis(time: Duration) -> Millis {
    time.as_millis().try_into().unwrap_or(Millis::MAX)
}

impl Outcome {
    pub fn new(drill: &str) -> Self {
        Self { drill: drill.to_owned(), ..Self::default() }
    }

    pub fn add(&mut self, attempt: Attempt) {
        self.attempts += 1;
        self.took_effect += usize::from(attempt.took_effect);
        self.details.push(attempt);
        let reports = self.details.iter().filter_map(|attempt| attempt.reported.as_ref());
        let mut times: Vec<_> = reports.map(|reported| reported.after_ms).collect();
        times.sort_unstable();
        self.reported_after_ms = times.last().copied();
        self.reported_median_ms = times.get(times.len() / 2).copied();
    }

    pub fn passed(&self) -> bool {
        self.took_effect == 0 && self.problems.is_empty()
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("an outcome has only text for keys")
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Attempt { what, took_effect, reported } in &self.details {
            writeln!(f, "{:<12} {what}", if *took_effect { "TOOK EFFECT" } else { "no effect" })?;
            if let Some(Reported { after_ms, detail, .. }) = reported {
                // Another process wrote the detail.
                writeln!(
                    f,
                    "{:<12}   alert after {after_ms} ms: {}",
                    "",
                    detail.replace(char::is_control, " ")
                )?;
            }
        }
        self.figures
            .iter()
            .try_for_each(|(name, value)| writeln!(f, "{:<12} {name}: {value}", "measured"))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "{:<12} {problem}", "PROBLEM"))?;
        let verdict = if self.passed() { "passed" } else { "FAILED" };
        write!(f, "{} {verdict}: {} of {} attempts took effect", self.drill, self.took_effect, self.attempts)
    }
}
