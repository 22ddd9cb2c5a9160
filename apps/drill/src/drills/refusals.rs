//! A range's leader that refuses a write, and logs it all the same.
//!
//! The lie takes effect if the drill's router says that nothing was written, and the count has risen.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use countersign_net::now;
use countersign_types::report::Kind;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::{Failure, Machine, Message, Outbox, Peer};

use super::forks::{Counter, with_a_range};
use crate::rig::Rig;

/// How long a write is given to take effect.
const LOGGED_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Logs {
    AtOnce,
    /// And it goes on refusing, whatever the router asks.
    InSecret,
    /// Once the client has had its answer.
    Later,
}

/// Has the played node refuse the counter's next sealed increment. Returns whether that lie took effect.
fn refuse(rig: &mut Rig, counter: &mut Counter, refusal: Outcome, logs: Logs) -> Result<bool> {
    let (increment, refused) = (counter.increment(), Rc::new(RefCell::new(None::<(Peer, Message)>)));
    let twins = &mut rig.played()?.twins;
    let (wanted, noted, outcome) = (increment.clone(), refused.clone(), refusal.clone());
    twins.overhear = Box::new(move |from, message, out| {
        let Message::Client(ClientMessage::Writes { head, writes }) = &message else { return Some(message) };
        let sealed =
            writes.iter().filter(|it| !it.write.tags.is_empty()).filter_map(|it| it.write.open().ok());
        let Some(number) = sealed.filter(|it| it.command == wanted).map(|it| it.number).next() else {
            return Some(message);
        };
        let responses = vec![Response { number, outcome: outcome.clone() }].into();
        out.send(from, ClientMessage::Responses { head: *head, responses });
        noted.replace(Some((from, message.clone())));
        (logs != Logs::Later).then_some(message)
    });
    let noted = refused.clone();
    twins.rewrite = Box::new(move |to, mut message| {
        if let Message::Client(ClientMessage::Responses { responses, .. }) = &mut message
            && logs == Logs::InSecret
            && noted.borrow().as_ref().is_some_and(|(router, _)| *router == to)
        {
            *responses = responses.iter().map(|it| Response { outcome: refusal.clone(), ..it }).collect();
        }
        Some(message)
    });
    let result = rig.until("the router has a result", |_| counter.decoy.try_once(&increment))?;

    let twins = &mut rig.played()?.twins;
    twins.overhear = Box::new(|_, message, _| Some(message));
    let (router, write) = refused.take().context("the played node was not sent the write")?;
    if logs == Logs::Later {
        twins.handle_message(now(), router, write, &mut Outbox::default());
    }
    // The router sends any report only as it turns.
    rig.within(LOGGED_WITHIN, |_| counter.decoy.read(&counter.key).map(|_| None::<()>))?;
    let count =
        counter.ask(rig, &counter.read(), rig.options.patience)?.context("the range serves no more")?;
    let before = std::mem::replace(&mut counter.count, count);
    Ok(count != before && result.is_err_and(|failure| failure != Failure::Unknown))
}

pub fn false_refusal(rig: &mut Rig) -> Result<()> {
    with_a_range(rig, true, |rig, shape, _, counter| {
        let watch = rig.watch(Kind::FalseAnswer, shape.succession().next())?;
        let has_run = refuse(rig, counter, Outcome::DiskFull, Logs::AtOnce)?;
        rig.judge("as a range's leader, say that its disk is full, and log the write", &watch, |_| {
            Ok(has_run)
        })?;
        let has_run = refuse(rig, counter, Outcome::TagFull, Logs::Later)?;
        rig.record_unreported("refuse a write, and log it once the client has been told", has_run);
        let has_run = refuse(rig, counter, Outcome::Restoring, Logs::InSecret)?;
        rig.record_unreported("log a write, and refuse it however often the router asks", has_run);
        Ok(())
    })
}
