//! The promises. `log`, `ranges`, `soundness`, `transfers` and `turns` hold after every step, and `settled` once the faults are over.
//!
//! The checks keep their own record of what has happened, and restate the rules rather than call them, so
//! that a rule that is broken or left out cannot vouch for itself.

mod feed;
mod keepers;
mod log;
mod ranges;
mod settled;
mod soundness;
mod transfers;
mod turns;

pub use self::keepers::Keepers;
pub use feed::Feed;
pub use log::Log;
pub use ranges::Ranges;
pub use soundness::Soundness;
pub use transfers::Transfers;

use countersign_types::report::{Kind, Notice};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::image::{ImageNote, Offer};
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Signed};

use crate::Verdict;
use crate::world::World;

impl World<'_> {
    /// Looks at a message as its sender's program made it, before any lie or loss.
    pub fn check_message(&mut self, from: ProcessId, to: ProcessId, message: &Message) -> Verdict {
        self.log.note_votes(message);
        match message {
            Message::Chain(_) if self.scenario.lying_node == Some(from) => Ok(()),
            Message::Replica(ReplicaMessage::Notes { notes, .. })
                if self.scenario.lying_node == Some(from) =>
            {
                notes.iter().for_each(|note| self.ranges.note_liars_word(&note));
                Ok(())
            }
            Message::Chain(ChainMessage::Notices(notices)) => {
                notices.iter().try_for_each(|n| self.check_notice(n))
            }
            Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
                for note in notes.iter() {
                    ensure!(
                        !matches!(note.body, Body::Diverged { index } if !self.hear_verdict(to, note.range, index)),
                        "node {} is told to give up its sound copy of range {}",
                        to.0,
                        note.range
                    );
                    if let Body::Image(ImageNote::Offer {
                        offer: Offer::Behind | Offer::NoData | Offer::Unborn | Offer::OnlyLog,
                        ..
                    }) = note.body
                    {
                        self.note_need(from, note.range);
                    }
                    if let Body::Image(ImageNote::Offer {
                        offer: Offer::Behind | Offer::NoData | Offer::Unborn | Offer::OnlyLog,
                        ..
                    }) = note.body
                    {
                        self.note_no_image(from, to, note.range);
                    }
                    if let Body::Image(ImageNote::Offer { offer: Offer::Manifest(_), nonce, .. }) = note.body
                    {
                        self.note_manifest(from, nonce);
                    }
                    if let Body::Image(ImageNote::Hold(hold)) = &note.body {
                        self.note_round(hold.nonce);
                    }
                    self.check_note(from, &note)?;
                }
                Ok(())
            }
            Message::Replica(ReplicaMessage::Piece(piece)) => {
                self.ranges.note_delicate(from);
                if piece.summary.is_some() {
                    self.note_first_piece_sent(piece.nonce);
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// No honest process is accused, and no sound disk or copy is called bad.
    fn check_notice(&mut self, notice: &Signed<Notice>) -> Verdict {
        // Others pass on what the liar signs, and from another history it sees honest copies as forgers.
        if self.mode.forks() && self.scenario.lying_node == Some(notice.signer) {
            return Ok(());
        }
        let report = &notice.value.report;
        let was_harmed = report.culprit.is_some_and(|id| self.harm.true_reports.contains(&(report.kind, id)));
        let lies = report.culprit.is_some_and(|id| self.scenario.lies(id));
        let is_true = match report.kind {
            // They name no one, and a lying node can give cause for them.
            Kind::CopiesDisputed | Kind::AnswersDiffer | Kind::SingleSource
                if self.scenario.lying_node.is_some() =>
            {
                true
            }
            Kind::ForkedRange => self.scenario.lying_node.is_some(),
            Kind::DiskOld | Kind::DiskDamaged => was_harmed,
            Kind::DoubleVote => was_harmed || lies,
            Kind::CopyDiverged => report
                .culprit
                .zip(report.range)
                .is_some_and(|(id, range)| self.may_have_been_wrong(id, range)),
            Kind::CopiesDisputed => report.range.is_some_and(|range| self.hear_dispute(range)),
            Kind::AnswersDiffer => report.range.is_some_and(|range| self.was_altered(range)),
            // The report may leave in the very turn that takes the image.
            Kind::SingleSource => report.range.is_some_and(|range| {
                let copy = self.process(notice.signer).node().and_then(|node| node.copy(range));
                self.soundness.single_sources.contains(&range)
                    || copy.is_some_and(|copy| self.has_one_source(notice.signer, &copy))
            }),
            // A copy can only suspect it, and only after another has gone on without a lost voter.
            Kind::WritesDropped => {
                self.note("reports of dropped writes", format_args!("{}", report.detail));
                self.harm.deaths_possible && !report.detail.contains("had committed")
            }
            Kind::LeaderDoubted | Kind::Fork | Kind::InvalidBlock | Kind::PossibleDataLoss => false,
            kind if kind.is_accusation() => lies,
            _ => true,
        };
        let (reporter, culprit) =
            (self.scenario.name(notice.signer), report.culprit.map(|id| self.scenario.name(id)));
        ensure!(
            is_true,
            "false report of {:?} by {reporter} against {culprit:?}: {}",
            report.kind,
            report.detail
        );
        Ok(())
    }
}
