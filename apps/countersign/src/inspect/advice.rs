//! What each kind of alert means to whoever is on call. The match is exhaustive, so a new kind does not compile
//! until it says what was tried, whether that took effect, whether data is safe and what to do.

use countersign_types::report::Kind;
use serde::Serialize;

/// What one problem alone implies for acknowledged writes. Later variants are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Safety {
    Safe,
    /// Nothing is lost, but one more failure would stop some ranges.
    NoMargin,
    /// It cannot be told from here.
    Unknown,
    /// Nothing is known to be lost, but that depends on what is done next.
    AtRisk,
    MayBeLost,
}

/// Whole sentences. They hold only our own words and names from the charter, so they are safe to pass on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Advice {
    /// What was tried, or what happened.
    pub summary: String,
    /// Whether it took effect.
    pub effect: String,
    pub safety: Safety,
    /// Why data is safe, or is not.
    pub data: String,
    /// What to do next.
    pub next: String,
}

/// In each sentence, `{who}` stands for the culprit. An alert stays listed when its cause has passed, so one about a
/// state that can pass by itself speaks in the past.
struct Text {
    summary: &'static str,
    effect: &'static str,
    data: (Safety, &'static str),
    next: &'static str,
}

impl Advice {
    /// `culprit` must be a name from the charter.
    pub fn for_alert(kind: Kind, culprit: Option<&str>) -> Self {
        let Text { summary, effect, data: (safety, data), next } = text(kind, culprit.is_some());
        let named = |sentence: &str| match (culprit, sentence.strip_prefix("{who}")) {
            (Some(name), _) => sentence.replace("{who}", name),
            (None, Some(rest)) => format!("A process{}", rest.replace("{who}", "it")),
            (None, None) => sentence
                .replace(" {who}`", " NAME`")
                .replace("{who} --", "NAME --")
                .replace("{who}", "the process"),
        };
        Self { summary: named(summary), effect: named(effect), safety, data: named(data), next: named(next) }
    }

    pub fn for_false_evidence() -> Self {
        Self {
            summary: "An approver shows an alert whose evidence does not hold.".into(),
            effect: "The alert is disregarded, and accuses no one.".into(),
            safety: Safety::Safe,
            data: "One approver can decide nothing alone.".into(),
            next: "Rule out mixed program versions. Otherwise find that approver and replace it.".into(),
        }
    }

    /// The sentences under their headings, for a terminal or a chat.
    pub fn lines(&self) -> [String; 3] {
        let verdict = match self.safety {
            Safety::Safe => "safe",
            Safety::NoMargin => "safe, with no margin",
            Safety::Unknown => "not known",
            Safety::AtRisk => "at risk",
            Safety::MayBeLost => "may be lost",
        };
        [
            format!("Effect: {}", self.effect),
            format!("Data: {verdict}. {}", self.data),
            format!("Next: {}", self.next),
        ]
    }
}

const UNTOUCHED: (Safety, &str) = (Safety::Safe, "No copy was moved, removed or changed by it.");
const OTHER_COPIES: (Safety, &str) = (Safety::Safe, "The other copies of its ranges hold every saved write.");
const ONE_BAD_COPY: (Safety, &str) =
    (Safety::AtRisk, "This attempt changed nothing, but {who} still holds copies and cannot be trusted.");
const BROKEN_QUORUM: (Safety, &str) = (
    Safety::AtRisk,
    "Ranges still check every move for themselves, but the approvers are no longer a safeguard.",
);

const RETIRE_COORDINATOR: &str = "Treat {who}'s key as stolen. Save the evidence with `countersign alerts \
     --export FILE`, isolate its host, and replace the key with `countersign draft rotate {who} --to NEW_KEY`, where \
     `countersign key new FILE` prints NEW_KEY. If every coordinator is accused, take them one at a time: approved moves \
     go on without one, but no new repair starts. Review its legal moves with `countersign audit --proposer {who}`.";
const REPLACE_KEY: &str = "Treat {who}'s key as stolen. Save the evidence with `countersign alerts --export \
     FILE`, isolate its host, and replace the key with `countersign draft rotate {who} --to NEW_KEY`.";
const REVOKE_NODE: &str = "Save the evidence with `countersign alerts --export FILE`. If other nodes bear it \
     out, cut {who} off with `countersign draft revoke {who}`; its ranges are then repaired elsewhere.";

fn text(kind: Kind, has_culprit: bool) -> Text {
    use Safety::{AtRisk, MayBeLost, Safe};
    match kind {
        Kind::IllegalCommand => Text {
            summary: "{who} proposed a command that breaks the safety rules.",
            effect: "Refused: no illegal command took effect.",
            data: UNTOUCHED,
            next: RETIRE_COORDINATOR,
        },
        Kind::FalseDeath => Text {
            summary: "{who} tried to declare a node dead without the approvers' evidence.",
            effect: "Refused: the node was not declared dead.",
            data: UNTOUCHED,
            next: RETIRE_COORDINATOR,
        },
        Kind::Replay => Text {
            summary: "{who} sent a command or decision that was already settled, or was another's.",
            effect: "Refused: it was not carried out again.",
            data: UNTOUCHED,
            next: REPLACE_KEY,
        },
        Kind::Unendorsed => Text {
            summary: "{who} submitted a decision that lacks the operators' signatures.",
            effect: "Refused: the charter and the map are unchanged.",
            data: UNTOUCHED,
            next: "If you sent it, collect the signatures and submit it again. Otherwise treat {who}'s key as \
                   stolen, and replace it.",
        },
        Kind::UncertifiedChain => Text {
            summary: "{who} offered a version of the command log that the approvers never certified.",
            effect: "Refused: no process adopted it.",
            data: UNTOUCHED,
            next: REPLACE_KEY,
        },
        Kind::Fork => Text {
            summary: "Two conflicting blocks were certified, so at least two approvers' keys are misused.",
            effect: "Moves and repairs have stopped. Reads and writes go on.",
            data: BROKEN_QUORUM,
            next: "Isolate the approvers that signed both sides, and replace them with `countersign draft \
                   epoch`, naming an honest one with `--branch`. Then run `countersign audit`.",
        },
        Kind::InvalidBlock => Text {
            summary: "{who} and other approvers certified a block that breaks the rules.",
            effect: "Refused by every process that replayed it. Moves and repairs have stopped; reads and writes \
                     go on.",
            data: BROKEN_QUORUM,
            next: "Rule out mixed program versions. Otherwise isolate the block's signers, and replace them with \
                   `countersign draft epoch`.",
        },
        Kind::InvalidProposal => Text {
            summary: "{who} proposed a block that breaks the rules.",
            effect: "Refused: the other approvers did not sign it.",
            data: UNTOUCHED,
            next: "Replace {who} soon: the log cannot outvote a second faulty approver.",
        },
        Kind::ForgedMembership => Text {
            summary: "{who} tried to change a range's members without approval.",
            effect: "Refused by the copies that reported it.",
            data: ONE_BAD_COPY,
            next: REVOKE_NODE,
        },
        Kind::ForgedSnapshot => Text {
            summary: "{who} offered a copy whose keys or members the log does not support.",
            effect: "Refused: the copy was not installed.",
            data: ONE_BAD_COPY,
            next: REVOKE_NODE,
        },
        Kind::Trespass => Text {
            summary: "{who} tried to touch a range or keys that it does not hold.",
            effect: "Refused: the message was dropped.",
            data: ONE_BAD_COPY,
            next: REVOKE_NODE,
        },
        Kind::ForgedWrite => Text {
            summary: "{who} logged a write that no router sent.",
            effect: "Refused: the write was not applied, and the range elects another leader.",
            data: ONE_BAD_COPY,
            next: REVOKE_NODE,
        },
        Kind::FalseAnswer => Text {
            summary: "{who} gave a router a reply or a refusal that the range's other copies do not vouch for.",
            effect: "Refused: no client was given that reply.",
            data: ONE_BAD_COPY,
            next: REVOKE_NODE,
        },
        Kind::LeaderDoubted => Text {
            summary: "Under an earlier release, {who} led a range whose other copies doubted its clock or its data.",
            effect: "None now: a range's clock moves only when two voters sign for it.",
            data: (
                AtRisk,
                "Its `ONCE` ids and snapshots may have expired early then, so a retry could have applied twice.",
            ),
            next: "Check {who}'s clock. If it is sound, revoke {who}'s key.",
        },
        Kind::WrongRole => Text {
            summary: "{who} sent a message that its role may not send.",
            effect: "Refused: the message was dropped.",
            data: UNTOUCHED,
            next: "Check that {who}'s key is on the right host and used by the right program. If it is, treat it \
                   as stolen and replace it.",
        },
        Kind::Malformed => Text {
            summary: "{who} sent a message that does not decode, is too large or is badly signed.",
            effect: "Refused: the message was dropped.",
            data: UNTOUCHED,
            next: "Rule out mixed program versions. Otherwise treat {who}'s key as stolen, and replace it.",
        },
        Kind::FalseReport => Text {
            summary: "{who} made a report that its own evidence does not bear out.",
            effect: "Refused: the report raised no alert.",
            data: UNTOUCHED,
            next: "Rule out mixed program versions. Otherwise distrust {who}'s other reports, and replace its key.",
        },
        Kind::StaleHead => Text {
            summary: "Some processes could not confirm the end of the log with three approvers.",
            effect: "They started no move meanwhile. Reads and writes went on.",
            data: UNTOUCHED,
            next: "Nothing, once the reports have stopped. Until then, bring the approvers back if many report it, and \
                   check their network if few do. It is common once while a large cluster starts.",
        },
        Kind::CoordinatorIdle => Text {
            summary: "{who} left due work undone.",
            effect: "Repairs were delayed, until the turn passed to the next coordinator.",
            data: (Safe, "A delay removes no copy."),
            next: "Restart {who}. If it was running all along, treat it as suspect and replace its key.",
        },
        Kind::Drift => Text {
            summary: "{who} steered copies toward particular nodes, with moves that were each legal.",
            effect: "Those moves took effect. Balancing has stopped if `status` shows drift, and repairs go on.",
            data: (AtRisk, "No copy is lost, but those nodes hold more ranges than chance explains."),
            next: "Measure it with `countersign audit --exposure NODE,...`, and replace {who}'s key with \
                   `countersign draft rotate {who} --to NEW_KEY`. Any amendment resumes balancing.",
        },
        Kind::LateBatch => Text {
            summary: "{who} sent commands too late to count, or planned on a block that is not in the log.",
            effect: "Refused: none of them took effect.",
            data: UNTOUCHED,
            next: "Nothing, if {who} was paused or cut off just then. Otherwise treat its key as stolen.",
        },
        Kind::LateProposal => Text {
            summary: "{who} sent a proposal, a vote or a share of a draw that was not due.",
            effect: "Refused: it did not count.",
            data: UNTOUCHED,
            next: "Nothing, if {who} was paused or cut off just then. Otherwise treat its key as stolen.",
        },
        Kind::ReplacedKey => Text {
            summary: "A key that has been replaced is still in use, under the name {who}.",
            effect: "Refused: such a key opens no link and proves nothing.",
            data: UNTOUCHED,
            next: "Restart {who} with its new key, or stop it if it is retired. If the reports go on, someone else holds the old key.",
        },
        Kind::SlowSource => Text {
            summary: "{who} was slow to give the map or the log, or sent a map unasked.",
            effect: "Another source was asked instead, a second or two later.",
            data: UNTOUCHED,
            next: "Check the load, disk and network of {who}. If they are in order, treat its key as stolen.",
        },
        Kind::RivalHead => Text {
            summary: "{who} names another block than the log's, and has shown no certificate for it.",
            effect: "None: no process takes a block on another's word.",
            data: UNTOUCHED,
            next: "Just after an epoch, check that {who} catches up. Otherwise treat its key as stolen.",
        },
        Kind::UnreachableDestination => Text {
            summary: "{who} asked for a copy to go to a node that is down, where a live one could take it.",
            effect: "Refused: the move would have held up that range's repair.",
            data: UNTOUCHED,
            next: "Nothing, if it happened once as a node failed. If it repeats, treat {who}'s key as stolen.",
        },
        Kind::LateDecision => Text {
            summary: "{who} submitted an operators' decision for a charter or a range that had moved on.",
            effect: "Refused: it changed nothing.",
            data: UNTOUCHED,
            next: "If you sent it, draft and sign it again. Otherwise someone is replaying old decisions with \
                   {who}'s key: replace that key.",
        },
        Kind::LateStatement => Text {
            summary: "{who} sent a signed statement again, or too late for it to count.",
            effect: "Refused: it changed nothing.",
            data: UNTOUCHED,
            next: "Nothing, if it followed a pause or a partition. Otherwise treat {who}'s key as stolen.",
        },
        Kind::KeyShared => Text {
            summary: "Two processes used {who}'s key at once.",
            effect: "Both could do all that the key allows.",
            data: (AtRisk, "If one of them is not yours, it has had that key's rights."),
            next: "Check the hosts that the alert names. If both are yours, give each a key of its own. Otherwise \
                   `countersign draft revoke {who}`, and see what it did with `countersign audit --node {who}`.",
        },
        Kind::RepairHeld if !has_culprit => Text {
            summary: "A copy could not get its range's data.",
            effect: "Its range was short of a copy meanwhile, and may not have served.",
            data: (AtRisk, "One node alone may have that data, so stop, empty and retire none."),
            next: "Bring the range's other voters back. If that is impossible, sign `countersign draft vouch` where \
                   `countersign status` offers that.",
        },
        Kind::RepairHeld => Text {
            summary: "{who} held up the repair of a range that was short of a copy.",
            effect: "The repair had been ordered, and did not go on.",
            data: (Safety::NoMargin, "The range's other copies hold every saved write."),
            next: "Check {who}'s load, disk and network. If they are sound, bring the lost node back, and then \
                   `countersign draft revoke {who}`.",
        },
        Kind::Flood => Text {
            summary: "{who} sent more than its quota.",
            effect: "The excess was dropped, or made to wait.",
            data: UNTOUCHED,
            next: "If it goes on, look at {who}'s host, and replace its key.",
        },
        Kind::DoubleVote => Text {
            summary: "{who} signed two different votes for one step.",
            effect: "None by itself: a block needs three approvers.",
            data: UNTOUCHED,
            next: "Nothing, if {who}'s disk was just restored or lost. Otherwise replace that approver.",
        },
        Kind::ClockSkew => Text {
            summary: "{who}'s clock differs by more than 3 s from another approver's, or from the log's time.",
            effect: "Blocks may take longer to certify.",
            data: (Safe, "No read or write relies on a clock."),
            next: "Correct the time on whichever host is wrong.",
        },
        Kind::DeathDisputed => Text {
            summary: "A move assumed that {who} is dead, but one of the range's copies can hear it.",
            effect: "That copy refused its consent to the move.",
            data: UNTOUCHED,
            next: "Look for a partition between {who} and the approvers. If there is none, suspect the approvers.",
        },
        Kind::TestimonyDisputed => Text {
            summary: "{who} testified that a node is silent, but another approver and the nodes can hear that node.",
            effect: "None. A death takes the testimony of three approvers.",
            data: UNTOUCHED,
            next: "Look for a partition around {who}. If there is none, suspect its key.",
        },
        Kind::StallDisputed => Text {
            summary: "{who} leads a range and blames the node that a copy is moving to, but another copy can reach that node.",
            effect: "That copy refused its consent, so the node is not skipped. The move waits until another copy leads.",
            data: (Safe, "No copy is removed until its replacement is complete."),
            next: "If it goes on, stop {who} and examine it: an honest leader hands over instead.",
        },
        Kind::LearnerStalled => Text {
            summary: "Most of a range's copies found that {who} made no progress.",
            effect: "That range will use another node for a time.",
            data: (Safe, "No copy is removed until its replacement is complete."),
            next: "Check {who}'s disk and network.",
        },
        Kind::DiskOld => Text {
            summary: "{who} started on a disk that is empty, or older than it once was.",
            effect: "Its copies do not vote until they have been rebuilt, which needs no help where two others have the data.",
            data: OTHER_COPIES,
            next: "Find out why the disk went back. Stop no other node until no range is short of copies.",
        },
        Kind::DiskDamaged => Text {
            summary: "Data on {who}'s disk failed its checksum, or cannot be read.",
            effect: "The damaged data is not used, and is fetched again from other copies.",
            data: (Safe, "Other processes hold sound copies of it."),
            next: "Replace {who}'s disk.",
        },
        Kind::DiskFull => Text {
            summary: "{who} ran short of disk space.",
            effect: "It accepted only deletes meanwhile. The problem `nodes-full` is listed while that lasts.",
            data: (Safe, "Writes that it cannot keep are refused, not lost."),
            next: "Free space on {who}, add nodes, or lower its weight with `countersign draft edit {who}`.",
        },
        Kind::CopyDiverged => Text {
            summary: "A copy on {who} differs from the other copies of its range.",
            effect: "It was outvoted, and is rebuilt from them.",
            data: (Safe, "The other copies agree, and no client is answered on one copy's word."),
            next: "If it recurs, drain {who} and replace its hardware.",
        },
        Kind::CopiesDisputed => Text {
            summary: "A range's copies differ at some rows, and nothing shows which is right.",
            effect: "No copy has been given up. Commands that depend on those rows are refused.",
            data: (AtRisk, "Some of the copies hold wrong values for those rows."),
            next: "See every version with `countersign disputes`, find the right one from a backup or your own \
                   records, and `countersign draft settle`.",
        },
        Kind::DisputeSettled => Text {
            summary: "Operators have decided what some disputed rows hold.",
            effect: "Every copy takes their decision, and the rows are served again.",
            data: (Safe, "The versions that they turned down are kept for the grace time."),
            next: "If you did not expect this, find out who holds the operators' keys.",
        },
        Kind::WritesDropped => Text {
            summary: "A copy on {who} holds writes that its range has gone on without.",
            effect: "They are not in the data. A second copy went on without it, on a disk that may have been old.",
            data: (MayBeLost, "Clients may have been told that those writes were saved."),
            next: "List them with `countersign kept {who}`, and check them against your own records. They never expire.",
        },
        Kind::ForkedRange => Text {
            summary: "Two copies of a range hold different histories. One of the range's nodes lies.",
            effect: "Neither copy backs the other's history. The range stops unless a new leader ends the difference.",
            data: (Safe, "Each copy keeps every write that it has confirmed."),
            next: "Find the node that these alerts have in common, as leader or as the other copy, and `draft revoke` it.",
        },
        Kind::FeedStalled => Text {
            summary: "The change feed's archive took no beat for 30 s.",
            effect: "Consumers got no new records meanwhile, and writes went on.",
            data: (Safe, "Nodes keep their records until `keep_feed` has passed."),
            next: "If `countersign health` still lists `feed-behind`, see that every feeder runs. Its log says what it waits for.",
        },
        Kind::FeedGap => Text {
            summary: "{who} has given up records of the change feed that were not archived.",
            effect: "If that is a feeder, the archive has a gap. If it is a node, there will be one where too few others have them.",
            data: (Safe, "The cluster has the writes. Only the feed may lack them."),
            next: "Start the feeders. If they report a gap, take a new backup, and have consumers begin again from it.",
        },
        Kind::PlainArchive => Text {
            summary: "{who} writes the change feed's archive as plain text.",
            effect: "Whoever can read its folder or bucket sees every key and value that is written.",
            data: (Safe, "Nothing is lost, but the archive is not secret."),
            next: "Give its readers an `--identity`, and restart the feeder with `--encrypt-to`. Or give it `--plain`, if that is meant.",
        },
        Kind::RecordsDelayed => Text {
            summary: "{who} had more to record than the command log would take from it.",
            effect: "Its latest purges, reads or changes of users had to wait in its data folder, unseen by the audit.",
            data: (Safe, "Only the audit is behind."),
            next: "Keep that folder until the reports stop. See the routers' access logs for the users that it names.",
        },
        Kind::AnswersDiffer => Text {
            summary: "Two copies of a range worked out different results for one command.",
            effect: "No client was given a result that only one copy had. The third copy decides.",
            data: (Safe, "Each copy keeps its own result, so a wrong one does not spread."),
            next: "See which copy is then reported as diverged. If none is, bring back the range's other copy.",
        },
        Kind::SingleSource => Text {
            summary: "A range answers from copies that all have their data from one of them.",
            effect: "Nothing independent checks its answers until another copy is compared with them.",
            data: (AtRisk, "A fault in that one copy would go unnoticed."),
            next: "Bring back a lost node if you can. Otherwise check that range against a backup.",
        },
        Kind::TagTooLarge => Text {
            summary: "One tag holds more than a range should, and cannot be split.",
            effect: "Past four times a range's size, the tag takes only deletes.",
            data: (Safe, "Its keys keep all their copies."),
            next: "Spread its keys over several tags, or delete some.",
        },
        Kind::PossibleDataLoss => Text {
            summary: "Operators rebuilt a range from its one surviving copy.",
            effect: "It took effect, and the range serves again.",
            data: (MayBeLost, "Writes that only the lost copies held are gone."),
            next: "Reconcile the key spans that the rebuild lists against your own records.",
        },
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::codec;

    use super::*;

    #[test]
    fn a_repair_that_no_one_holds_up_is_not_called_safe_and_has_no_one_revoked() {
        let Advice { safety, next, .. } = Advice::for_alert(Kind::RepairHeld, None);
        assert_eq!(safety, Safety::AtRisk);
        assert!(next.contains("draft vouch") && !next.contains("revoke"), "{next}");
    }

    #[test]
    fn every_kind_is_explained_in_whole_sentences_with_or_without_a_culprit() {
        let kinds: Vec<Kind> = (0..).map_while(|number: u8| codec::decode(&[number]).ok()).collect();
        assert!(kinds.contains(&Kind::CopiesDisputed));
        for (kind, culprit) in kinds.into_iter().flat_map(|kind| [(kind, None), (kind, Some("N1"))]) {
            let Advice { summary, effect, data, next, .. } = Advice::for_alert(kind, culprit);
            for sentence in [summary, effect, data, next] {
                let is_whole = sentence.starts_with(char::is_uppercase) && sentence.ends_with('.');
                assert!(is_whole && !sentence.contains(['{', '}']), "{kind:?}: {sentence}");
            }
        }
    }
}
