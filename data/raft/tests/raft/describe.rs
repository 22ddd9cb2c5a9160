//! Messages and copies, each in one line.

use countersign_raft::{Data, Position, Raft, RaftMessage, Slice};
use countersign_types::order::{Seat, Shape};

pub fn position(Position { term, index }: Position) -> String {
    format!("{index}:{term}")
}

fn slice_of(Slice { after, entries, commit, .. }: &Slice) -> String {
    let entries =
        (after.index + 1..).zip(entries.iter()).map(|(index, entry)| format!("{index}:{}", entry.term));
    format!("{} [{}] commit={commit}", position(*after), entries.collect::<Vec<_>>().join(" "))
}

pub fn message(message: &RaftMessage) -> String {
    let pre = |pre_vote: &bool| if *pre_vote { "Pre" } else { "" };
    match message {
        RaftMessage::Append(slice) => format!("Append {}", slice_of(slice)),
        RaftMessage::Appended { index, ready: true, .. } => format!("Appended {index}"),
        RaftMessage::Appended { index, .. } => format!("Appended {index}, still recovering"),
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
        RaftMessage::Busy | RaftMessage::StaleTerm | RaftMessage::TimeoutNow | RaftMessage::Resign => {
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
