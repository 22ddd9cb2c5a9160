//! Each beat is a consistent cut, beside a liar too, and no write waits for that.

use countersign_types::command::Command;
use countersign_types::feed::{Stamp, Tape};
use countersign_types::wire::client::{ClientMessage, Outcome, Response, Stamped};
use countersign_types::wire::feed::{Due, FeedMessage, Offer, Row, Standing, Stretch};
use countersign_types::{Message, Span};

use super::records::{payment, set};
use super::*;
use crate::cluster::bytes;

/// The node tells the feeder that it has nothing.
fn hiding(liar: ProcessId) -> impl Fn(Sent) -> Option<Sent> {
    move |mut sent| {
        let stamp = Stamp::default();
        let deny =
            |it: Standing| Standing { applied: stamp, due: it.due.map(|it| Due { stamp, ..it }), ..it };
        match &mut sent.message {
            _ if sent.from.id != liar => {}
            Message::Feed(FeedMessage::Closed { copies, .. }) => *copies = copies.iter().map(deny).collect(),
            Message::Feed(FeedMessage::Rows { rows, .. }) => *rows = Default::default(),
            _ => {}
        }
        Some(sent)
    }
}

impl Fed {
    /// Closes the next beat, which only this node hears of. Returns the beat that has begun there.
    fn close_only_at(&mut self, node: ProcessId) -> Beat {
        self.restart_feeder();
        let (begun, has_begun) = (self.last.as_ref().unwrap().beat + 2, Rc::new(Cell::new(false)));
        let noted = has_begun.clone();
        self.twist = Box::new(move |sent| {
            let begins = matches!(&sent.message, Message::Feed(FeedMessage::Close(it)) if it.pulse.value.beat == begun);
            noted.update(|it| it || begins);
            Some(sent).filter(|it| !noted.get() || it.touches(node))
        });
        (0..100).for_each(|_| self.feed_for(if has_begun.get() { 0 } else { TICK_MS }));
        self.feed_for(TICK_MS);
        self.twist = Box::new(Some);
        begun
    }

    /// The stamp that the first router seals into its next write.
    fn next_sealed(&mut self) -> Stamp {
        self.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Writes { .. })));
        self.submit(0, set("probe", "v"));
        let Some(Message::Client(ClientMessage::Writes { writes, .. })) =
            self.lost.pop().map(|it| it.message)
        else {
            panic!("it has sent no write")
        };
        writes.iter().next().unwrap().write.open().unwrap().stamp.unwrap()
    }

    /// Writes a key, and changes what the leader says of its stamp. Returns whether the router took that reply.
    fn takes_reply(&mut self, lie: impl Fn(Stamped) -> Option<Stamped>) -> bool {
        self.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
        self.wake(0);
        self.submit(0, set("k", "v"));
        self.deliver_all();
        let mut sent = self.lost.pop().unwrap();
        let Message::Client(ClientMessage::Responses { responses, .. }) = &mut sent.message else { panic!() };
        let twist = |Response { number, outcome }| {
            let Outcome::DoneAt(reply, tags, stamped) = outcome else { panic!("{outcome:?}") };
            let outcome = match lie(stamped) {
                Some(stamped) => Outcome::DoneAt(reply, tags, stamped),
                None => Outcome::Done(reply, tags),
            };
            Response { number, outcome }
        };
        *responses = responses.iter().map(twist).collect();
        self.deliver_again(&[sent]);
        self.poll_result(0).is_some()
    }
}

#[test]
fn a_write_that_is_confirmed_after_any_one_voter_has_closed_takes_its_router_to_the_next_beat() {
    for voter in 0..3 {
        let mut fed = Fed::new(3, 1);
        let node = fed.voters()[voter];
        let begun = fed.close_only_at(node);
        fed.write("k");
        assert_eq!(fed.next_sealed().beat, begun);
    }
}

#[test]
fn a_node_remembers_through_a_loss_of_power_that_it_has_closed_a_beat() {
    let mut fed = Fed::new(3, 1);
    let [_, follower, _] = fed.voters();
    let begun = fed.close_only_at(follower);
    fed.lose_power(follower);
    fed.start(follower);
    fed.settle();
    fed.write("k");
    assert_eq!(fed.next_sealed().beat, begun);
}

#[test]
fn a_node_remembers_through_a_loss_of_power_a_beat_that_only_its_log_has() {
    let mut fed = Fed::new(3, 1);
    let [_, follower, _] = fed.voters();
    fed.slow_checkpoints.insert(follower);
    fed.lose(move |sent| sent.from.id == follower && matches!(sent.message, Message::Replica(_)));
    let begun = fed.close_only_at(follower);
    fed.run(TICK_MS);
    fed.lose_power(follower);
    fed.slow_checkpoints.clear();
    fed.lose(|_| false);
    fed.start(follower);
    fed.settle();
    fed.write("k");
    assert_eq!(fed.next_sealed().beat, begun);
}

#[test]
fn a_node_says_that_it_has_closed_only_once_that_is_on_its_disk() {
    let mut fed = Fed::new(3, 1);
    let (voters, beat) = (fed.voters(), fed.last.as_ref().unwrap().beat);
    fed.slow_logs.extend(voters);
    fed.feed_for(1_000);
    assert_eq!(fed.last.as_ref().unwrap().beat, beat);
}

#[test]
fn a_leader_can_neither_hide_a_stamp_or_a_beat_from_a_router_nor_make_one_up() {
    let lies: [fn(Stamped) -> Option<Stamped>; 3] = [
        |_| None,
        |it| Some(Stamped { pulse: None, ..it }),
        |it| Some(Stamped { stamp: Stamp::start_of(it.pulse.as_ref()?.value.beat + (1 << 20)), ..it }),
    ];
    for lie in lies {
        assert!(!Fed::new(3, 1).takes_reply(lie));
    }
    let mut fed = Fed::new(3, 1);
    let open = fed.last.as_ref().unwrap().beat + 1;
    assert!(fed.takes_reply(|mut it| {
        it.pulse.as_mut().unwrap().value.beat += 5;
        Some(it)
    }));
    assert_eq!(fed.next_sealed().beat, open);
}

#[test]
fn a_decide_that_arrives_some_beats_late_commits_at_once_and_comes_in_the_next_beat() {
    let mut fed = Fed::new(3, 2);
    let is_decide = |command| matches!(command, Command::Across(step) if !step.decisions().is_empty());
    fed.lose(move |sent| {
        matches!(&sent.message, Message::Client(ClientMessage::Writes { writes, .. })
            if writes.iter().any(|it| is_decide(it.write.open().unwrap().command)))
    });
    fed.wake(0);
    fed.submit(0, payment("p", None));
    fed.deliver_all();
    let decide = fed.lost.pop().unwrap();
    fed.feed_for(2 * BEAT_MS);
    assert_eq!(fed.records, []);
    fed.deliver_again(&[decide]);
    fed.deliver_all();
    assert!(fed.poll_result(0).unwrap().is_ok());
    assert_eq!(fed.whole(), ["a=-5 z+=5 once p"]);
}

#[test]
fn a_lying_leader_and_a_follower_that_was_paused_cannot_keep_a_write_out_of_its_beat() {
    let mut fed = Fed::new(3, 1);
    let [liar, paused, witness] = fed.voters();
    fed.feed_for(1_000);
    fed.paused.insert(paused);
    fed.write("k");
    fed.paused.clear();
    fed.lose(move |sent| sent.to == paused && matches!(sent.message, Message::Replica(_)));
    // The one honest node that knows of the write answers last.
    fed.slow_logs.insert(witness);
    fed.restart_feeder();
    fed.twist = Box::new(hiding(liar));
    let beat = fed.last.as_ref().unwrap().beat;
    fed.feed_for(200);
    fed.slow_logs.clear();
    fed.feed_for(500);
    assert_eq!(fed.last.as_ref().unwrap().beat, beat);
    fed.lose(|_| false);
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn a_follower_that_has_promised_a_write_and_not_applied_it_holds_its_beat_open() {
    let mut fed = Fed::new(3, 1);
    let ([liar, unheard, _], beat) = (fed.voters(), fed.last.as_ref().unwrap().beat);
    fed.wake(0);
    fed.submit(0, set("k", "v"));
    fed.deliver_all();
    assert!(fed.poll_result(0).unwrap().is_ok());
    fed.lose(move |sent| sent.from.id == liar && matches!(sent.message, Message::Replica(_)));
    fed.twist = Box::new(move |sent| hiding(liar)(sent).filter(|it| !it.touches(unheard)));
    fed.feed_for(400);
    assert_eq!(fed.last.as_ref().unwrap().beat, beat);
    fed.lose(|_| false);
    fed.twist = Box::new(hiding(liar));
    assert_eq!(fed.whole(), ["k=v"]);
}

#[test]
fn one_voter_that_tells_of_a_write_holds_its_beat_open_against_a_liar() {
    let mut fed = Fed::new(3, 1);
    let [liar, unheard, _] = fed.voters();
    fed.write("k");
    let written_ms = fed.now.unix_ms;
    fed.twist = Box::new(move |sent| hiding(liar)(sent).filter(|it| !it.touches(unheard)));
    fed.feed_for(5_000);
    assert!(fed.last.as_ref().unwrap().closed_ms <= written_ms, "a later beat has closed without it");
    fed.twist = Box::new(hiding(liar));
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn a_liar_that_names_writes_which_never_come_stops_no_beat() {
    let mut fed = Fed::new(3, 1);
    let [_, liar, _] = fed.voters();
    fed.twist = Box::new(move |mut sent| {
        if let (true, Message::Feed(FeedMessage::Closed { copies, .. })) =
            (sent.from.id == liar, &mut sent.message)
        {
            let stamp = Stamp::end_of(u64::MAX);
            let lie =
                |it: Standing| Standing { applied: stamp, due: it.due.map(|it| Due { stamp, ..it }), ..it };
            *copies = copies.iter().map(lie).collect();
        }
        Some(sent)
    });
    for key in ["a", "b"] {
        fed.write(key);
        assert_eq!(fed.whole(), [format!("{key}={key}")]);
    }
}

/// All other nodes claim to have every record, and give false ones.
fn forging(honest: Vec<ProcessId>) -> impl Fn(Sent) -> Option<Sent> {
    move |mut sent| {
        if let Message::Feed(FeedMessage::Rows { stretches, rows, .. }) = &mut sent.message
            && !honest.contains(&sent.from.id)
        {
            let mut tape = Tape::default();
            tape.push(Change::Delete { key: b"k"[..].into() });
            tape.end_record();
            let row = |home| Row {
                stamp: Stamp { beat: 0, count: 1 },
                home: bytes(home),
                tape: tape.bytes().into(),
            };
            let stretch =
                Stretch { span: Span::default(), after: Stamp::default(), through: Stamp::end_of(Beat::MAX) };
            let all = Offer { stretch, may_grow: false, overruled: Vec::new() };
            (*stretches, *rows) = (vec![all].into(), vec![row("j"), row("k")].into());
        }
        Some(sent)
    }
}

#[test]
fn two_outsiders_cannot_forge_a_record_that_only_former_members_have() {
    let mut fed = Fed::new(8, 1);
    let first = fed.voters();
    fed.write("k");
    fed.outrun_the_logs("z");
    for node in first {
        fed.move_off(node);
        fed.settle();
    }
    let mut honest = fed.with_role(Role::Node);
    let liars =
        Vec::from_iter(honest.extract_if(.., |it| !first.contains(it) && !fed.voters().contains(it)).take(2));
    // Their pages come first.
    let is_late = move |sent: &Sent| {
        matches!(sent.message, Message::Feed(FeedMessage::Rows { .. })) && !liars.contains(&sent.from.id)
    };
    let forge = forging(honest.clone());
    fed.twist = Box::new(move |sent| forge(sent).filter(|it| !is_late(it)));
    fed.feed_for(1_000);
    fed.twist = Box::new(forging(honest));
    let records = fed.catch_up();
    assert!(!records.contains(&"del k".into()) && (records.contains(&"k=k".into()) || !fed.gaps.is_empty()));
}

#[test]
fn neither_one_copy_nor_that_one_with_two_outsiders_can_forge_a_record() {
    let mut fed = Fed::new(5, 1);
    let [_, honest @ ..] = fed.voters();
    fed.write("k");
    fed.twist = Box::new(forging(honest.into()));
    fed.feed_for(2 * BEAT_MS);
    assert_eq!(fed.records[0].1.stamp, Stamp { beat: 0, count: 1 }, "the forgery lay within the beat");
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn one_copy_cannot_deny_a_record_while_the_third_is_slow() {
    let mut fed = Fed::new(3, 1);
    let [liar, slow, _] = fed.voters();
    fed.write("k");
    fed.run(1_000);
    let is_page = |sent: &Sent| matches!(sent.message, Message::Feed(FeedMessage::Rows { .. }));
    fed.twist = Box::new(move |sent| hiding(liar)(sent).filter(|it| !(it.touches(slow) && is_page(it))));
    fed.feed_for(20_000);
    fed.twist = Box::new(hiding(liar));
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
#[should_panic(expected = "they changed places")]
fn known_issue_unrelated_writes_through_two_routers_keep_their_order() {
    let mut fed = Fed::new(3, 2);
    for (router, key) in [(0, "z"), (1, "a")] {
        fed.ask(router, countersign_types::command::Command::One(records::set(key, "1"))).unwrap();
    }
    assert_eq!(fed.whole(), ["z=1", "a=1"], "they changed places");
}
