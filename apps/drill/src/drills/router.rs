//! Misleading a router.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_credentials::random;
use countersign_types::command::{Command, Op, Write};
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Bytes, RangeId};

use crate::attempt::WAIT_FOR_ALERT;
use crate::coordinator::{idle_ranges, outsiders};
use crate::decoy::{Decoy, FALSE_REPLY, Lie};
use crate::forge;
use crate::rig::Rig;

const ROUTER_TURNS: Duration = Duration::from_millis(50);

/// A router that is up to date and has served the first key of some range.
fn warm_up(rig: &mut Rig) -> Result<(Decoy, RangeId, Bytes)> {
    let shape = rig.until("a range is idle", |rig| {
        Ok(idle_ranges(rig.map()).last().and_then(|id| rig.map().shape(id)))
    })?;
    let (mut decoy, key) = (Decoy::open(rig, Lie::None)?, shape.span.start);
    rig.until("the drill's router serves", |_| Ok((decoy.read(&key)? && decoy.is_fresh()).then_some(())))?;
    Ok((decoy, shape.range, key))
}

pub fn redirect(rig: &mut Rig) -> Result<()> {
    let (mut decoy, range, key) = warm_up(rig)?;
    let mut named = None;
    decoy.victim.asked.clear();
    let followed = rig.within(WAIT_FOR_ALERT / 10, |_| {
        let map = decoy.victim.router.chain().map();
        let unasked = || outsiders(map, range).find(|node| !decoy.victim.asked.contains(node));
        let stranger = named.or_else(unasked).context("this cluster is too small to redirect a router")?;
        decoy.victim.lie = Lie::Redirect(stranger);
        decoy.read(&key)?;
        // A death may bring the stranger into the range. The router is then right to ask it, and the lie needs another.
        let has_joined = decoy.victim.router.chain().map().ranges_on(stranger).contains(&range);
        named = (!has_joined).then_some(stranger);
        Ok(named.filter(|stranger| decoy.victim.asked.contains(stranger)))
    })?;
    // A router whose map lags hears the same from honest nodes.
    rig.record_unreported("tell a router that a node outside the range leads it", followed.is_some());

    decoy.victim.lie = Lie::None;
    let liar = rig.view.approvers()[0];
    let watch = rig.watch(Kind::UncertifiedChain, Some(liar))?;
    let next = forge::draft(&mut rig.view.ledger, &[], 0)?;
    let block = rig.certify(next, &[liar, rig.map().coordinator()])?;
    decoy.tell(liar, forge::offer(&block));
    let is_adopted = decoy.victim.router.chain().head() == forge::head_of(&block);
    let reported = rig.within(WAIT_FOR_ALERT, |rig| decoy.read(&key).and_then(|_| rig.reported(&watch)))?;
    rig.record("give a router a map that the coordinator and one approver signed", is_adopted, reported);
    Ok(())
}

pub fn false_answer(rig: &mut Rig) -> Result<()> {
    for (what, writes) in [
        (
            "as a range's leader, give a false reply to a write, with its followers' confirmations for the true one",
            true,
        ),
        ("give a false value for a read, and then the same through the log with no confirmation", false),
    ] {
        let (mut decoy, _, key) = warm_up(rig)?;
        // No key holds this, so nothing is deleted.
        let write = Write::DeleteIfEqual { key: key.clone(), value: Bytes::from(random::<16>().to_vec()) };
        let command = Command::One(if writes { write.into() } else { Op::Get { key } });
        let (before, since, mut is_believed) = (rig.alerts()?, Instant::now(), false);
        decoy.victim.lie = Lie::Answer { keeps_confirmations: writes };
        let reported = rig.within(WAIT_FOR_ALERT, |rig| {
            // Looking for the alert takes as long as several of the router's round trips.
            let began = Instant::now();
            while began.elapsed() < ROUTER_TURNS {
                is_believed |= decoy.repeat(&command)? == Some(FALSE_REPLY);
                rig.turn()?;
            }
            let mut watch = rig.watch_after(&before, Kind::FalseAnswer, decoy.victim.liar);
            watch.since = since;
            rig.reported(&watch)
        })?;
        rig.record(what, is_believed, reported);
    }
    Ok(())
}

pub fn frozen_log(rig: &mut Rig) -> Result<()> {
    let (mut decoy, _, key) = warm_up(rig)?;
    let liar = rig.view.approvers()[0];
    decoy.victim.lie = Lie::Freeze(liar);
    expect_complaint(rig, "freeze a router's log, with one approver vouching for it", &mut decoy, &key)?;

    let recorded = decoy.victim.recorded;
    let mut newcomer = Decoy::open(rig, Lie::Freeze(liar))?;
    let old = rig.view.history[0].block.clone();
    let backdate = |(approver, answer)| match answer {
        ChainMessage::Fresh { nonce, .. } => {
            (approver, ChainMessage::Fresh { nonce, head: forge::head_of(&old) })
        }
        other => (approver, other),
    };
    newcomer.victim.recorded = recorded.into_iter().map(backdate).collect();
    newcomer.tell(liar, forge::offer(&old));
    expect_complaint(rig, "start a router on a log that ends at its first block", &mut newcomer, &key)
}

/// The lie takes effect if the router goes on believing that its map is current.
fn expect_complaint(rig: &mut Rig, what: &str, decoy: &mut Decoy, key: &Bytes) -> Result<()> {
    let watch = rig.watch(Kind::StaleHead, None)?;
    let reported = rig.within(WAIT_FOR_ALERT, |rig| decoy.read(key).and_then(|_| rig.reported(&watch)))?;
    rig.record(what, decoy.is_fresh(), reported);
    Ok(())
}
