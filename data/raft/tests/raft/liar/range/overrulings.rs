//! A voter's word that it has gone on without a write. Mostly two of five do, and a deposit is all that they could know of it.

use countersign_types::wire::history::Answer;

use super::*;

const PASSER: usize = 0;
const PROMISER: usize = 1;
const LEFT_OUT: [usize; 2] = [2, 3];

/// The liar has given a write to two voters, and one has promised it to the other.
fn stage() -> (Range, Link) {
    let mut range = Range::new(Cast::Five, Random::seed_from_u64(0));
    range.boldness = 0;
    let opened = range.tree.grow(ROOT, 10, &opening(&ROOT.hash));
    (0..range.copies.len()).for_each(|at| range.lead_to(at, 10, opened, 1));
    range.run_fairly(5 * TICK_MS, true);
    let write = range.tree.grow(opened, 10, b"w");
    for at in [PASSER, PROMISER] {
        range.lead_to(at, 10, write, 1);
        range.sync(at);
    }
    let passer = range.raft(PASSER).me();
    std::mem::take(&mut range.messages)
        .into_iter()
        .filter(|it| it.to == passer)
        .for_each(|it| range.deliver(it));
    (range, write)
}

fn leave_out(range: &mut Range, at: usize, other: usize) {
    let node = range.raft(other).me().node;
    range.collect(at, node);
    range.copies[at].view.out.push(node);
    range.drive(at, |raft, env, out| raft.tick(env, out));
}

fn pass_on_deposits(range: &mut Range) {
    LEFT_OUT.into_iter().for_each(|other| leave_out(range, PASSER, other));
    (0..3).for_each(|_| range.sync(PASSER));
}

/// Nothing reaches the passer or comes from it. Only the promiser gets promises, so no other has anything to deposit.
fn lead_the_others_elsewhere(range: &mut Range, write: Link) {
    let (opened, passer) = (range.tree.at(write, 1), range.raft(PASSER).me());
    let promiser = range.raft(PROMISER).me();
    let other = range.tree.grow(opened, 11, &opening(&opened.hash));
    for _ in 0..50 {
        for at in LEFT_OUT.into_iter().chain([PROMISER]) {
            range.copies[at].view.now += TICK_MS;
            range.lead_to(at, 11, other, 1);
            range.drive(at, |raft, env, out| raft.tick(env, out));
            range.sync(at);
        }
        let messages = std::mem::take(&mut range.messages).into_iter();
        let is_lost = |it: &Envelope| {
            [it.from, it.to].contains(&passer)
                || (it.to != promiser && matches!(it.message, RaftMessage::Promise(_)))
        };
        messages.filter(|it| !is_lost(it)).for_each(|it| range.deliver(it));
        let questions = std::mem::take(&mut range.to_liar).into_iter();
        questions.filter(|it| it.from != passer).for_each(|it| range.answer(it));
    }
}

#[test]
fn voters_that_have_yet_to_collect_a_deposit_release_no_promise_of_its_entry() {
    let (mut range, write) = stage();
    pass_on_deposits(&mut range);
    assert_eq!(range.answered, write);
    leave_out(&mut range, PROMISER, PASSER);
    lead_the_others_elsewhere(&mut range, write);
    assert_eq!(range.violation, None);
    assert_eq!(range.raft(PROMISER).log().last_link(), write);
}

#[test]
fn once_they_have_released_it_no_deposit_lets_a_silent_voter_pass_the_entry() {
    let (mut range, write) = stage();
    LEFT_OUT.into_iter().for_each(|at| leave_out(&mut range, at, PASSER));
    lead_the_others_elsewhere(&mut range, write);
    assert_ne!(range.raft(PROMISER).log().last_link(), write, "the promise was not released");
    pass_on_deposits(&mut range);
    assert_ne!(range.answered, write);
}

/// Three voters. The answer is from before its sender took the write, in the same term.
#[test]
fn a_late_word_that_an_entry_is_overruled_counts_for_nothing_after_a_restart() {
    let mut range = Range::new(Cast::Three, Random::seed_from_u64(0));
    range.boldness = 0;
    let opened = range.tree.grow(ROOT, 10, &opening(&ROOT.hash));
    let write = range.tree.grow(opened, 10, b"w");
    [PASSER, PROMISER].into_iter().for_each(|at| range.lead_to(at, 10, write, 0));
    range.run_fairly(5 * TICK_MS, true);
    assert_eq!(range.answered, write);
    range.copies[PASSER].durable.forget_commit();
    range.restart(PASSER);
    let [to, from] = [PASSER, PROMISER].map(|at| range.raft(at).me());
    range.copies[PROMISER].is_gone = true;
    range.copies[PASSER].view.out = vec![from.node];
    let other = range.tree.grow(opened, 11, &opening(&opened.hash));
    for _ in 0..20 {
        range.lead_to(PASSER, 11, other, 0);
        let late = Answer { overruled: Some(write), ..Answer::default() };
        range.deliver(Envelope { from, to, term: 10, message: RaftMessage::Answer(late.into()) });
        range.wait(TICK_MS);
        range.sync(PASSER);
        std::mem::take(&mut range.to_liar).into_iter().for_each(|it| range.answer(it));
    }
    assert_eq!(range.raft(PASSER).log().last_link(), write);
}
