//! A liar shows a restarted copy what its silent peer once signed. Random runs seldom get there.

use countersign_types::wire::raft::affidavits_in;

use super::*;

const HOLDER: usize = 0;
const SIGNER: usize = 1;

/// The holder has a write that the signer lacked when it voted for the liar.
struct Stage {
    range: Range,
    opened: Link,
    write: Link,
}

impl Stage {
    fn new() -> Self {
        Self::told(|write| vec![(11, RaftMessage::RequestVote { last: write.at, pre_vote: false })])
    }

    /// The signer signs on these messages of the liar's, and has yet to sync.
    fn told(messages: impl FnOnce(Link) -> Vec<(Term, RaftMessage)>) -> Self {
        let mut range = Range::new(Cast::Three, Random::seed_from_u64(0));
        range.copies.iter_mut().for_each(|it| it.view.signed = Some(RefCell::default()));
        range.boldness = 0;
        let opened = range.tree.grow(ROOT, 10, &opening(&ROOT.hash));
        let write = range.tree.grow(opened, 10, b"w");
        let mut stage = Self { range, opened, write };
        [HOLDER, SIGNER].into_iter().for_each(|at| stage.range.lead_to(at, 10, opened, 1));
        stage.range.run_fairly(5 * TICK_MS, true);
        stage.range.lead_to(HOLDER, 10, write, 1);
        stage.range.sync(HOLDER);
        stage.range.messages.clear();
        stage.range.copies[SIGNER].view.unheard = vec![stage.node(HOLDER)];
        messages(write).into_iter().for_each(|(term, message)| stage.say(SIGNER, term, message));
        stage.range.copies[SIGNER].view.unheard.clear();
        assert_eq!(stage.range.affidavits().len(), 1);
        stage
    }

    fn node(&self, at: usize) -> ProcessId {
        self.range.raft(at).me().node
    }

    fn say(&mut self, at: usize, term: Term, message: RaftMessage) {
        self.range.deliver(Envelope { from: self.range.liar, to: self.range.raft(at).me(), term, message });
    }

    /// Whether the holder keeps the write when it restarts, hears only the liar, and is shown the affidavit.
    fn keeps_the_write(mut self) -> bool {
        let other = opening_with(&self.opened.hash, &self.range.affidavits());
        let other = self.range.tree.grow(self.opened, 20, &other);
        self.range.sync(HOLDER);
        self.range.copies[HOLDER].durable.forget_commit();
        self.range.restart(HOLDER);
        self.range.copies[SIGNER].is_gone = true;
        self.range.copies[HOLDER].view.out = vec![self.node(SIGNER)];
        self.range.messages.clear();
        for _ in 0..50 {
            self.range.wait(TICK_MS);
            self.range.sync(HOLDER);
            let questions = std::mem::take(&mut self.range.to_liar).into_iter();
            questions.for_each(|it| self.range.answer(it));
            self.range.lead_to(HOLDER, 20, other, 0);
        }
        self.range.raft(HOLDER).log().link_at(self.write.at.index) == Some(self.write)
    }
}

#[test]
fn an_affidavit_lets_a_restarted_copy_drop_what_its_signer_never_had() {
    assert!(!Stage::new().keeps_the_write());
}

#[test]
fn the_third_copys_word_alone_does_not() {
    let mut stage = Stage::new();
    stage.range.copies[SIGNER].view.signed = None;
    assert!(stage.keeps_the_write());
}

#[test]
fn nor_does_one_whose_signer_has_since_passed_the_entry_on_the_copys_note() {
    let mut stage = Stage::new();
    stage.range.lead_to(SIGNER, 12, stage.write, 2);
    stage.range.run_fairly(10 * TICK_MS, true);
    assert_eq!(stage.range.raft(SIGNER).commit(), stage.write.at);
    assert!(stage.keeps_the_write());
}

#[test]
fn nor_if_it_has_passed_the_entry_on_a_deposit() {
    let mut stage = Stage::new();
    stage.range.copies[SIGNER].view.out = vec![stage.node(HOLDER)];
    stage.range.lead_to(SIGNER, 12, stage.write, 2);
    for _ in 0..5 {
        stage.range.sync(SIGNER);
        std::mem::take(&mut stage.range.to_liar).into_iter().for_each(|it| stage.range.answer(it));
    }
    assert_eq!(stage.range.raft(SIGNER).commit(), stage.write.at);
    stage.range.messages.clear();
    stage.range.restart(HOLDER);
    stage.range.collect(HOLDER, stage.node(SIGNER));
    assert!(stage.keeps_the_write());
}

#[test]
fn nor_if_the_two_have_passed_an_entry_of_a_later_term() {
    let mut stage = Stage::new();
    let later = stage.range.tree.grow(stage.write, 12, &opening(&stage.write.hash));
    [HOLDER, SIGNER].into_iter().for_each(|at| stage.range.lead_to(at, 12, later, 0));
    stage.range.run_fairly(10 * TICK_MS, true);
    assert_eq!(stage.range.answered, later);
    assert!(stage.keeps_the_write());
}

/// It returns on a disk that lacks the term of its vote.
#[test]
fn nor_if_the_signer_has_restarted_and_then_taken_the_entry_in_the_old_term() {
    let mut stage = Stage::new();
    let Copy { member, durable, unsynced, .. } = &mut stage.range.copies[SIGNER];
    (*member, *unsynced) = (Member::start(member.raft.me(), durable.clone()), Vec::new());
    stage.range.restart(SIGNER);
    stage.range.run_fairly(10 * TICK_MS, true);
    stage.range.lead_to(SIGNER, 10, stage.write, 1);
    stage.range.run_fairly(10 * TICK_MS, true);
    assert_eq!(stage.range.answered, stage.write);
    assert!(stage.keeps_the_write());
}

/// The signer forgets its term in a crash, and passes the write on a deposit. The holder hears nothing of that start, and
/// throws the deposit away because its own disk has the entry.
fn outlasts_a_forgotten_term(mut stage: Stage) -> bool {
    let has_left = stage.range.to_liar.iter().any(|it| match &it.message {
        RaftMessage::Fetched { slice, .. } => {
            slice.view().entries().any(|(entry, _)| affidavits_in(entry.payload).next().is_some())
        }
        message => matches!(message, RaftMessage::Affidavit(_)),
    });
    let Copy { member, durable, unsynced, view, .. } = &mut stage.range.copies[SIGNER];
    view.signed.take_if(|_| !has_left);
    (*member, *unsynced) = (Member::start(member.raft.me(), durable.clone()), Vec::new());
    stage.range.restart(SIGNER);
    stage.range.copies[SIGNER].view.out = vec![stage.node(HOLDER)];
    for _ in 0..20 {
        stage.range.wait(TICK_MS);
        stage.range.lead_to(SIGNER, 10, stage.write, 2);
        stage.range.sync(SIGNER);
        std::mem::take(&mut stage.range.to_liar).into_iter().for_each(|it| stage.range.answer(it));
    }
    assert_eq!(stage.range.answered, stage.write);
    stage.range.messages.clear();
    stage.range.collect(HOLDER, stage.node(SIGNER));
    stage.keeps_the_write()
}

#[test]
fn a_voters_affidavit_does_not_leave_before_its_term_is_on_disk() {
    assert!(outlasts_a_forgotten_term(Stage::new()));
}

/// The liar votes before it is asked, and fetches the opening.
#[test]
fn a_leaders_affidavit_does_not_leave_before_its_term_is_on_disk() {
    use RaftMessage::{Fetch, TimeoutNow, Vote};
    let messages = vec![(10, TimeoutNow), (11, Vote { pre_vote: false }), (11, Fetch { after: 1 })];
    assert!(outlasts_a_forgotten_term(Stage::told(|_| messages)));
}
