//! Runs the operator's commands on a cluster, and waits for what they report.

use std::path::Path;
use std::process::{Command, Output};

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Cluster;
use crate::{Alert, Audit, Location, Status, eventually};

impl Cluster {
    /// Runs `countersign ARGUMENTS --dir DIR`.
    pub fn run(&self, arguments: &[&str]) -> Output {
        Command::new(&self.program)
            .args(arguments)
            .arg("--dir")
            .arg(&self.dir)
            .output()
            .expect("countersign runs")
    }

    /// Runs a command with `--json`. The error holds what it printed if it failed.
    pub fn ask<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<T, String> {
        let output = self.run(&[arguments, &["--json"]].concat());
        let [printed, complaint] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        if !output.status.success() {
            return Err(format!("{arguments:?} ended with {}: {printed}{complaint}", output.status));
        }
        Ok(serde_json::from_str(&printed).unwrap_or_else(|error| panic!("{arguments:?}: {error}: {printed}")))
    }

    /// Has the cluster's operators draft, sign and submit a change, such as `drain n1`.
    #[track_caller]
    pub fn enact(&self, change: &str) {
        self.try_enact(change).unwrap();
    }

    /// Waits until `status` says that these nodes wait for operators' word, and gives it.
    pub fn vouch_for(&self, nodes: &[impl AsRef<str>]) {
        eventually("status says what to sign", || {
            let status = String::from_utf8_lossy(&self.run(&["status"]).stdout).into_owned();
            let waits = |node: &str| status.contains(&format!("WAITING      {node} "));
            nodes.iter().all(|node| waits(node.as_ref())).then_some(()).ok_or(status)
        });
        self.enact("vouch");
    }

    pub fn try_enact(&self, change: &str) -> Result<(), String> {
        let proposal = format!("../{}", change.replace(' ', "-"));
        let allowed = change.find(" --allow ").map_or("", |at| &change[at..]);
        let sign = |operator| {
            format!("sign {proposal} --charter charter --key keys/operator{operator}.key{allowed}")
        };
        let (draft, submit) =
            (format!("draft {change} --dir . --out {proposal}"), format!("submit {proposal} --dir ."));
        for line in [draft, sign(1), sign(2), submit] {
            let output = Command::new(&self.program).args(line.split(' ')).current_dir(&self.dir).output();
            if !output.as_ref().is_ok_and(|output| output.status.success()) {
                return Err(format!("{line}: {output:?}"));
            }
        }
        Ok(())
    }

    /// The build that commands use from now on. Running processes keep theirs.
    pub fn use_program(&mut self, program: &Path) {
        self.program = program.to_owned();
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        self.wait_for_status("status answers", |_| true)
    }

    #[track_caller]
    pub fn wait_for_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        eventually(what, || {
            let json: serde_json::Value = self.ask(&["status"])?;
            let status = Status::deserialize(&json).expect("status is as documented");
            if holds(&status) { Ok(status) } else { Err(json.to_string()) }
        })
    }

    #[track_caller]
    pub fn alerts(&self) -> Vec<Alert> {
        eventually("alerts answers", || self.ask(&["alerts"]))
    }

    #[track_caller]
    pub fn locate(&self, key: &str) -> Location {
        eventually("locate answers", || self.ask(&["locate", key]))
    }

    /// Panics on a violation.
    #[track_caller]
    pub fn audit(&self) -> Audit {
        self.ask(&["audit"]).unwrap_or_else(|complaint| panic!("{complaint}"))
    }

    /// Waits until running nodes are live, the others are dead and hold nothing, and every range has its
    /// healthy copies with no move open.
    #[track_caller]
    pub fn wait_until_repaired(&self) -> Status {
        self.wait_for_status("the cluster is repaired", |status| {
            let settled = status.nodes.iter().all(|node| match self.is_running(&node.name) {
                true => node.state == "live",
                false => node.state == "dead" && node.copies == 0,
            });
            settled && status.under_replicated == 0 && status.moves_open == 0 && status.min_voters >= 3
        })
    }

    /// The log audits clean, and no one stands accused.
    #[track_caller]
    pub fn assert_clean(&self) {
        self.audit();
        let accusations: Vec<_> = self.alerts().into_iter().filter(|alert| alert.accusation).collect();
        assert!(accusations.is_empty(), "an honest cluster made accusations: {accusations:#?}");
    }
}
