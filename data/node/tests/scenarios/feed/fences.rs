//! A fenced cluster refuses writes, and the feed shows when it has the last that will ever be acknowledged.

use countersign_feeder::Fence;
use countersign_types::command::{Command, Op};
use countersign_types::{Failure, Message, Span};

use super::records::{payment, set};
use super::*;
use crate::cluster::bytes;

impl Fed {
    fn fence(&self) -> Fence {
        self.last.as_ref().unwrap().fence
    }

    /// Sends a write to each of two ranges at every tick, and notes the records of those that are acknowledged.
    fn write_for(&mut self, duration_ms: Millis, acknowledged: &mut Vec<String>) {
        for _ in 0..duration_ms / TICK_MS {
            let key = |tag: u64| format!("{}{tag}", ["a", "z"][tag as usize % 2]);
            let first = self.now_ms() * 2;
            (first..first + 2).for_each(|tag| self.submit_tagged(0, tag, Command::One(set(&key(tag), "v"))));
            self.feed_for(TICK_MS);
            let now = self.now;
            while let Some((tag, result)) = self.dispatcher(0).poll_done(now) {
                acknowledged.extend(result.ok().map(|_| format!("{}=v", key(tag))));
            }
        }
    }
}

#[test]
fn a_fenced_cluster_refuses_every_change_but_answers_reads_and_repeats_until_it_is_lifted() {
    let mut fed = Fed::new(3, 2);
    let paid = fed.ask(0, Command::One(payment("paid", None)));
    fed.write("k");
    fed.whole();
    fed.amend(|charter| charter.seventh.is_fenced = true);
    fed.feed_for(3_000);
    assert_eq!(fed.fence(), Fence::Holds);

    let delete = Op::from(countersign_types::command::Write::Delete { keys: vec![bytes("k")] });
    let changes = [set("k", "new"), delete, payment("new", None)].map(Command::One);
    let others =
        [Command::transaction(Vec::new(), vec![set("k", "new")]), Command::Purge { span: Span::default() }];
    for command in changes.into_iter().chain(others) {
        assert_eq!(fed.ask(0, command.clone()), Err(Failure::Fenced), "{command:?}");
    }
    assert_eq!(fed.ask(1, Command::One(payment("paid", None))), paid);
    fed.assert_holds("k");
    assert!(fed.ask(0, Command::One(Op::GetMany { keys: vec![bytes("a"), bytes("z")] })).is_ok());
    assert_eq!(fed.whole(), [""; 0]);

    fed.amend(|charter| charter.seventh.is_fenced = false);
    fed.feed_for(3_000);
    fed.ask(0, Command::One(payment("new", None))).unwrap();
    assert_eq!((fed.whole().len(), fed.fence()), (1, Fence::Off));
}

#[test]
fn no_write_is_acknowledged_beyond_a_fence_that_holds_whoever_lags_on_the_log() {
    for lagging in 0..=3 {
        let (mut fed, mut acknowledged) = (Fed::new(3, 2), Vec::new());
        // The first is a leader.
        let mut deaf = fed.voters()[..lagging].to_vec();
        deaf.push(fed.client_id(0));
        fed.write_for(500, &mut acknowledged);
        fed.lose(move |it| deaf.contains(&it.to) && matches!(it.message, Message::Chain(_)));
        let mut charter = (**fed.map().charter()).clone();
        (charter.number, charter.seventh.is_fenced) = (charter.number + 1, true);
        let amendment = countersign_rules::Entry::Amendment(fed.keys.endorse(charter));
        fed.decide(&amendment);
        for waited_ms in (0..).step_by(TICK_MS as usize) {
            if fed.fence() == Fence::Holds {
                assert!(lagging < 2 || waited_ms > 4_000, "a majority cannot know of it yet");
                break;
            }
            assert!(waited_ms < 30_000, "it never holds: {:?}", fed.feeder.stall());
            if waited_ms == 4_000 {
                fed.lose(|_| false);
            }
            fed.write_for(TICK_MS, &mut acknowledged);
        }
        let archived = Vec::from_iter(fed.records.drain(..).map(|(_, record)| describe(&record)));
        fed.write_for(1_000, &mut acknowledged);
        fed.lose(|_| false);
        fed.write_for(3_000, &mut acknowledged);
        assert!(!acknowledged.is_empty());
        acknowledged.retain(|it| !archived.contains(it));
        assert_eq!((acknowledged, fed.whole()), (vec![], vec![]), "{lagging}");
    }
}
