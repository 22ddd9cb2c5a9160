use countersign_rules::CharterError::{self, *};
use countersign_rules::bounds::FORMER_KEYS;
use countersign_rules::{check_genesis, check_succession};
use countersign_testbed::{genesis, key, member};
use countersign_types::{Charter, Genesis, ProcessId, Role, RulesVersion, Standing};

/// Three nodes at 0 to 2, approvers at 3 to 6, and coordinators at 7 and 8.
fn fault(edit: impl FnOnce(&mut Charter)) -> CharterError {
    let mut genesis = genesis(3, 3, 4);
    edit(&mut genesis.charter);
    check_genesis(&genesis).unwrap_err()
}

#[test]
fn each_fault_in_a_charter_is_named() {
    assert_eq!(fault(|c| c.number = 1), NotFirst(1));
    assert_eq!(fault(|c| c.operators_needed = 4), OperatorQuorum { needed: 4, listed: 3 });
    assert_eq!(fault(|c| c.operators_needed = 0), OperatorQuorum { needed: 0, listed: 3 });
    assert_eq!(fault(|c| c.operators[1] = c.operators[0]), DuplicateKey("operator 2".into()));
    assert_eq!(fault(|c| c.members.resize(5_000, c.members[0].clone())), TooManyMembers(5_000));
    assert_eq!(fault(|c| c.members[0].name = "../n".into()), BadName("../n".into()));
    assert_eq!(fault(|c| c.members[0].rack.clear()), BadName(String::new()));
    assert_eq!(fault(|c| c.members[0].name = "n1".into()), DuplicateName("n1".into()));
    assert_eq!(fault(|c| c.members[4].key = c.members[3].key), DuplicateKey("a1".into()));
    assert_eq!(
        fault(|c| c.members[0].address = "host".into()),
        BadAddress { name: "n0".into(), address: "host".into() }
    );
    assert_eq!(
        fault(|c| c.members[0].address = "n1.test:7000".into()),
        DuplicateAddress("n1.test:7000".into())
    );
    assert_eq!(fault(|c| c.members[0].weight = 0), BadWeight { name: "n0".into(), weight: 0 });
    assert_eq!(fault(|c| c.members[3].standing = Standing::Draining), NotDrainable("a0".into()));
    assert_eq!(fault(|c| c.members[3].standing = Standing::Retired), ApproverCount(3));
    assert_eq!(fault(|c| c.members.truncate(7)), NoCoordinator);
    assert_eq!(fault(|c| c.limits.copies = 4), CopyCount(4));
    assert_eq!(fault(|c| c.members[0].standing = Standing::Draining), TooFewNodes { copies: 3, nodes: 2 });
    assert!(
        fault(|c| c.limits.dead_after_ms = 0)
            .to_string()
            .starts_with("the limit dead_after_ms is 0; it must be from 500")
    );
}

#[test]
fn the_first_boundaries_ascend_and_divide_no_tag() {
    for splits in [["a", ""], ["b", "a"], ["a", "a"], ["a", "{t}x"]] {
        let genesis = Genesis { splits: splits.map(Into::into).into(), ..genesis(3, 3, 1) };
        assert_eq!(check_genesis(&genesis), Err(BadSplit(2)));
    }
}

#[test]
fn an_amendment_keeps_the_meaning_of_every_id_and_key() {
    let mut current = genesis(3, 3, 1).charter;
    current.members.push(member("router".into(), Role::Router, String::new()));
    current.members[9].standing = Standing::Retired;
    let fault = |edit: fn(&mut Charter)| {
        let mut next = current.clone();
        edit(&mut next);
        check_succession(&current, &next).unwrap_err()
    };
    assert_eq!(fault(|c| c.members.truncate(9)), MemberDropped("router".into()));
    assert_eq!(fault(|c| c.members[8].role = Role::Node), MemberChanged("c1".into()));
    assert_eq!(fault(|c| c.members[9].standing = Standing::Active), MemberUnretired("router".into()));
    assert_eq!(fault(|c| c.members[0].key = key("new").public()), KeyForgotten("n0".into()));
}

#[test]
fn the_version_of_the_rules_rises_only_to_a_known_one_and_never_falls() {
    let under = |version| Charter { rules: RulesVersion(version), ..genesis(3, 3, 1).charter };
    assert_eq!(check_succession(&under(1), &under(2)), Ok(()));
    assert_eq!(check_succession(&under(1), &under(3)), Ok(()));
    assert_eq!(check_succession(&under(2), &under(1)), Err(RulesLowered(RulesVersion::V2)));
    assert!(matches!(check_succession(&under(2), &under(99)), Err(UnknownRules(_))));
}

#[test]
fn operators_have_distinct_names_where_the_rules_have_room_for_them() {
    let name = |c: &mut Charter, at: usize| _ = c.operator_names.insert(c.operators[at], "ada".into());
    assert_eq!(fault(|c| (0..2).for_each(|at| name(c, at))), DuplicateName("ada".into()));
    let stranger = |c: &mut Charter| _ = c.operator_names.insert(key("x").public(), "eve".into());
    assert_eq!(fault(stranger), NoSuchOperator("eve".into()));
    let too_early = |c: &mut Charter| {
        c.rules = RulesVersion::V1;
        name(c, 0);
    };
    assert_eq!(fault(too_early), BeyondRules(RulesVersion::V1));
}

#[test]
fn only_a_router_can_be_let_purge_and_only_under_the_third_rules() {
    assert_eq!(fault(|c| c.purgers = [ProcessId(0)].into()), NotARouter("n0".into()));
    let too_early = |c: &mut Charter| (c.rules, c.purgers) = (RulesVersion::V2, [ProcessId(0)].into());
    assert_eq!(fault(too_early), BeyondRules(RulesVersion::V2));
}

#[test]
fn a_crowded_charter_may_drop_its_members_oldest_keys() {
    let follows = |rules, count: usize, at: usize, dropped: std::ops::Range<usize>| {
        let mut current = Charter { rules, ..genesis(3, 3, 1).charter };
        current.members[at].former_keys =
            (0..count).map(|number| key(&number.to_string()).public()).collect();
        let mut next = current.clone();
        next.members[at].former_keys.drain(dropped);
        check_succession(&current, &next).is_ok()
    };
    let (newest, all, spare) = (RulesVersion::NEWEST, FORMER_KEYS, FORMER_KEYS - FORMER_KEYS / 9);
    assert!(follows(newest, all, 0, 0..spare));
    assert!(!follows(newest, all, 0, 0..spare + 1) && !follows(newest, all, 0, all - 1..all));
    assert!(!follows(newest, all - 1, 0, 0..1) && !follows(newest, all, 3, 0..1));
    assert!(!follows(RulesVersion::V5, all, 0, 0..1));
}
