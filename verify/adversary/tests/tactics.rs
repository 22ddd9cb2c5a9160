use countersign_adversary::{Finding, tactics};

#[test]
fn a_deletion_at_a_head_that_does_not_exist_brings_an_accusation() {
    let tactic = tactics().into_iter().find(|tactic| tactic.name == "illegal-future-head").unwrap();
    let outcome = tactic.run(None).unwrap();
    assert_eq!(outcome.finding, Finding::Held, "{outcome}");
}

#[test]
#[ignore = "starts a cluster for each tactic, which takes most of an hour"]
fn no_tactic_breaks_a_promise() {
    let outcomes = tactics().into_iter().map(|tactic| (tactic.name, tactic.run(None).unwrap()));
    let broken: Vec<_> = outcomes.filter(|(_, outcome)| outcome.breaks_a_promise()).collect();
    assert!(broken.is_empty(), "{broken:#?}");
}
