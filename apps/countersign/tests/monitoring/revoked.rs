//! What becomes of the alerts about a key once operators have taken it away.

use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_credentials::Credentials;
use countersign_net::Observer;
use countersign_testkit::{Cluster, Spec, eventually};
use countersign_types::Role;
use countersign_types::block::Head;
use countersign_types::wire::control::ControlMessage;
use serde_json::Value;

use crate::{lists, wait_for_health};

#[test]
fn an_accusation_ends_when_its_key_is_revoked_and_the_old_keys_use_is_reported() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() });
    let (charter, key) = cluster.credentials("c2");
    let Credentials { identity, charters } = Credentials::load(&key, &charter).unwrap();
    let charter = Arc::new(charters.lineage.newest().clone());
    let mut thief = Observer::new(identity, charter.clone()).unwrap();
    for approver in charter.with_role(Role::Approver) {
        thief.send(approver, ControlMessage::Batch { batch: "rubbish".into(), head: Head::default() });
    }
    thief.hear(Instant::now() + Duration::from_secs(1));
    wait_for_health(&cluster, "15m", 2, &["malformed"]);

    cluster.enact("revoke c2");
    // The real process still has the old key, and goes on dialling.
    let problems = wait_for_health(&cluster, "15m", 1, &["replaced-key"]);
    assert!(!lists(&problems.into(), "malformed"));
    eventually("the alert is listed as ended", || {
        let alerts: Vec<Value> = cluster.ask(&["alerts"])?;
        let is_ended = |kind| alerts.iter().find(|it| it["kind"] == kind).map(|it| it["ended"] == true);
        let agrees = (is_ended("malformed"), is_ended("replaced-key")) == (Some(true), Some(false));
        agrees.then_some(()).ok_or(format!("{alerts:?}"))
    });
}
