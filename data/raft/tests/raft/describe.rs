//! Messages and copies, each in one line.

use countersign_raft::{Appended, Data, Position, Raft, RaftMessage, Slice};
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::history::Claim;

pub fn position(Position { term, index }: Position) -> String {
    format!("{index}:{term}")
}

fn slice_of(Slice { after, entries, commit, .. }: &Slice) -> String {
    let entries =
        (after.index + 1..).zip(entries.iter()).map(|(index, entry)| format!("{index}:{}", entry.term));
    format!("{} [{}] commit={commit}", position(*after), entries.collect::<Vec<_>>().join(" "))
}

fn claim(Claim { passed, asked, doubt, entrusted, .. }: &Claim) -> String {
    let asked = asked.map(|link| format!(" asked={}", position(link.at))).unwrap_or_default();
    let doubt = doubt.map(|at| format!(" doubt={}", position(at))).unwrap_or_default();
    let entrusted = entrusted.map(|link| format!(" entrusted={}", position(link.at))).unwrap_or_default();
    format!("passed={}{asked}{doubt}{entrusted}", position(passed.at))
}

pub fn message(message: &RaftMessage) -> String {
    let pre = |pre_vote: &bool| if *pre_vote { "Pre" } else { "" };
    match message {
        RaftMessage::Early(slice) => format!("Early {}", slice_of(slice)),
        RaftMessage::Append(slice) => format!("Append {}", slice_of(slice)),
        RaftMessage::Appended(Appended { index, ready: true, .. }) => format!("Appended {index}"),
        RaftMessage::Appended(Appended { index, .. }) => format!("Appended {index}, still recovering"),
        RaftMessage::Promise(promise) => format!("Promise {}", position(promise.link.at)),
        RaftMessage::Ask(ask) => {
            format!("Ask {}{}", claim(&ask.claim), if ask.claim.has_forgotten { ", to meet" } else { "" })
        }
        RaftMessage::Answer(answer) => {
            format!("Answer {} noted={}", claim(&answer.claim), position(answer.noted.at))
        }
        RaftMessage::Rejected { after, hint } => format!("Rejected {after}, try {hint}"),
        RaftMessage::RequestVote { last, pre_vote } => {
            format!("Request{}Vote last={}", pre(pre_vote), position(*last))
        }
        RaftMessage::Vote { pre_vote } => format!("{}Vote", pre(pre_vote)),
        RaftMessage::AskStatus { .. } => "AskStatus".into(),
        RaftMessage::Status { status, .. } => {
            format!("Status last={} v{}", position(status.last), status.version)
        }
        RaftMessage::Fetch { after } => format!("Fetch after {after}"),
        RaftMessage::Fetched { slice, .. } => format!("Fetched {}", slice_of(slice)),
        RaftMessage::Differs(link) => format!("Differs {}", position(link.at)),
        RaftMessage::Affidavit(it) => format!("Affidavit last={}", position(it.value.last)),
        RaftMessage::Gone
        | RaftMessage::Busy
        | RaftMessage::StaleTerm
        | RaftMessage::TimeoutNow
        | RaftMessage::Resign => {
            format!("{message:?}")
        }
    }
}

fn members_of(shape: &Shape) -> String {
    let voters: Vec<_> = shape.voters.iter().map(|seat| seat.node.0.to_string()).collect();
    let learner = shape.learner.map(|seat| format!(" learner={}", seat.node.0)).unwrap_or_default();
    let joint = shape.joint.map(|it| format!(" joint={}→{}", it.leaving.node.0, it.joining.node.0));
    format!("voters={}{learner}{}", voters.join(","), joint.unwrap_or_default())
}

pub fn copy(raft: &Raft<Shape>, leader: Option<Seat>) -> String {
    let role = match leader {
        Some(leader) => format!("follows n{}", leader.node.0),
        None if raft.serves() => "leads".into(),
        None if raft.leads() => "leads, not yet serving".into(),
        None if raft.is_candidate() => "candidate".into(),
        None => "no leader".into(),
    };
    let (last, commit, members) = (position(raft.log().last()), raft.commit().index, raft.members());
    let mut line = format!("{role}; last={last} commit={commit} {}", members_of(members.latest()));
    let notes = [
        (members.is_changing(), " (uncommitted)"),
        (raft.data() != Data::Whole, ", no data"),
        (!raft.is_ready(), ", recovering"),
    ];
    line.extend(notes.iter().filter(|(holds, _)| *holds).map(|(_, note)| *note));
    line
}

pub fn account(raft: &Raft<Shape>) -> String {
    let untold: String = raft.untold().map(|node| format!(", has yet to tell n{}", node.0)).collect();
    let answers = if raft.may_answer() { "" } else { ", answers nothing" };
    format!("passed={} owed={}{answers}{untold}", raft.passed(), raft.owed())
}
