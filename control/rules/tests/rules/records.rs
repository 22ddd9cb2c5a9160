//! What routers may add to the log.

use countersign_testbed::member;
use countersign_types::acts::{Act, ActKind, Record};
use countersign_types::order::{DatedStatements, Statement};

use crate::*;

fn record(log: &Testbed, signer: ProcessId, kind: ActKind, statements: Vec<Statement>) -> Entry {
    let record = Some(Record { number: 1, acts: vec![Act::new(kind, RANGE)] });
    Entry::DatedStatements(log.identity(signer).sign(DatedStatements {
        head: log.head,
        part: 0,
        statements,
        record,
    }))
}

#[test]
fn a_router_records_its_users_once_and_nothing_else() {
    for rules in [RulesVersion::V4, RulesVersion::V5] {
        let mut log = under(rules, 3, 3, 1);
        log.amend(|charter| charter.members.push(member("router".into(), Role::Router, String::new())));
        let (router, users) = (log.with_role(Role::Router)[0], ActKind::Users { count: 1 });
        let wish = Statement::WantSplit { range: RANGE, version: 0, at: "m".into() };
        for entry in [
            record(&log, router, ActKind::Read { by: router, session: 1 }, Vec::new()),
            record(&log, router, users.clone(), vec![wish]),
            record(&log, ProcessId(0), users.clone(), Vec::new()),
            record(&log, log.map.coordinator(), users.clone(), Vec::new()),
        ] {
            assert_eq!(rejection(&mut log, entry), Refusal::WrongSigner);
        }
        let own = [record(&log, router, users, Vec::new())];
        assert_eq!([(); 2].map(|()| log.block(&own).is_ok()), [rules == RulesVersion::V5, false]);
    }
}

#[test]
fn a_feeder_records_its_users_but_no_purge() {
    for rules in [RulesVersion::V5, RulesVersion::V6] {
        let mut log = under(rules, 3, 3, 1);
        log.amend(|charter| charter.members.push(member("feeder".into(), Role::Reader, String::new())));
        let feeder = log.with_role(Role::Reader)[0];
        let purges = record(&log, feeder, ActKind::AskedPurges { user: "a".into(), count: 1 }, Vec::new());
        assert_eq!(rejection(&mut log, purges), Refusal::WrongSigner);
        let own = [record(&log, feeder, ActKind::Users { count: 1 }, Vec::new())];
        assert_eq!(log.block(&own).is_ok(), rules == RulesVersion::V6);
    }
}
