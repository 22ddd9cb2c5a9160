//! The difference between two charters, in words. Every field is taken apart by name, so that a new one
//! cannot be left out of what operators see.

use countersign_types::charter::{Cell, Cells};
use countersign_types::{Charter, Member, ProcessId, PublicKey};

use crate::output::{date, plain, word};
use crate::setup::limits;

/// One line for each change. `next` must be a valid successor, which keeps each member in its place.
pub fn between(was: &Charter, next: &Charter) -> Vec<String> {
    let Charter {
        number,
        rules,
        operators,
        operator_names,
        operators_needed,
        members,
        limits,
        purgers: _,
        vouched_starts,
        follows: _,
        lapses_ms: _,
        sites: _,
        recent: _,
        feeders: _,
        keep_feed_ms: _,
        seventh: _,
        extensions: _,
    } = next;
    let mut lines = vec![format!("charter {} -> {number}", was.number)];
    let removed = was.operators.iter().filter(|key| !operators.contains(key));
    lines.extend(removed.map(|key| format!("- operator {}", operator(was, key))));
    for key in operators {
        if !was.operators.contains(key) {
            lines.push(format!("+ operator {}", operator(next, key)));
        } else if was.operator_names.get(key) != operator_names.get(key) {
            lines.push(format!("~ operator {} -> {}", operator(was, key), operator(next, key)));
        }
    }
    lines.extend(changes("~", [("rules", was.rules.to_string())], [("rules", rules.to_string())]));

    let needed = |count: u8| [("operators needed", count.to_string())];
    lines.extend(changes("~", needed(was.operators_needed), needed(*operators_needed)));
    lines.extend(changes("~ limit", limits::spell(&was.limits), limits::spell(limits)));
    lines.extend(changes("~", [("may purge:", purgers(was))], [("may purge:", purgers(next))]));
    lines.extend(changes("~", feed(was), feed(next)));
    let writes =
        |it: &Charter| [("writes:", if it.seventh.is_fenced { "fenced" } else { "taken" }.to_owned())];
    lines.extend(changes("~", writes(was), writes(next)));
    for (node, start) in
        vouched_starts.iter().filter(|(node, start)| was.vouched_starts.get(node) != Some(start))
    {
        let name = next.name(*node);
        lines.push(if countersign_types::vouch::is_ticket(*start) {
            format!(
                "+ {name} takes data from one source, for the copies that waited at its ticket {start:016x} only; \
                 if a source is wrong or lies, clients are given its wrong data. It also gives up writes that it knows \
                 of and that no voter gives it, and any that only lost disks had"
            )
        } else {
            format!(
                "+ {name} goes on without silent voters, in its start {start:016x} only; any write that its disk \
                 has forgotten and that only they hold is lost"
            )
        });
    }
    for (id, member) in (0..=u16::MAX).map(ProcessId).zip(members) {
        let title = format!("{} {}:", word(&member.role), member.name);
        match was.member(id) {
            Some(before) => lines.extend(changes(
                &format!("~ {title}"),
                fields(before, was.site(id)),
                fields(member, next.site(id)),
            )),
            None => lines.push(newcomer(member, next.site(id))),
        }
    }
    lines.extend(cells(was, next));
    lines
}

fn cells(was: &Charter, next: &Charter) -> Vec<String> {
    let size = |charter: &Charter| {
        let Cells { size, pace: _, is_held, list: _ } = charter.seventh.cells;
        [
            ("cell size", if size == 0 { String::new() } else { size.to_string() }),
            ("the dial's pace", charter.pace().to_string()),
            ("the dial:", if is_held { "held" } else { "free" }.to_owned()),
        ]
    };
    let mut lines = changes("~", size(was), size(next));
    let find = |charter: &Charter, number| charter.cells().iter().find(|cell| cell.number == number).cloned();
    let gone = was.cells().iter().filter(|cell| find(next, cell.number).is_none());
    lines.extend(gone.map(|cell| format!("- cell {}", cell.number)));
    for Cell { number, weight, nodes } in next.cells() {
        let before = find(was, *number);
        let joining = nodes.iter().filter(|node| before.as_ref().is_none_or(|it| !it.nodes.contains(node)));
        let origin = |&node: &ProcessId| match was.cell_of(node) {
            Some(cell) => format!("{} (from cell {})", next.name(node), cell.number),
            None => next.name(node).to_owned(),
        };
        let joining = Vec::from_iter(joining.map(origin)).join(", ");
        let (sign, before) = before.map_or(('+', String::new()), |it| ('~', it.weight.to_string()));
        let title = format!("{sign} cell {number}:");
        lines.extend((!joining.is_empty()).then(|| format!("{title} joined by {joining}")));
        lines.extend(changes(&title, [("weight", before)], [("weight", weight.to_string())]));
    }
    lines
}

/// The members whose entries or rights differ, or for whom operators have newly vouched.
pub fn members(was: &Charter, next: &Charter) -> Vec<ProcessId> {
    let differs = |&id: &ProcessId| {
        let [before, after] =
            [was, next].map(|it| (it.member(id), it.site(id), it.may_purge(id), it.feeders.contains(&id)));
        let vouch = next.vouched_starts.get(&id);
        before != after || (vouch.is_some() && vouch != was.vouched_starts.get(&id))
    };
    (0..=u16::MAX).take(next.members.len()).map(ProcessId).filter(differs).collect()
}

/// The routers whose `DELRANGE` nodes take.
pub fn purgers(charter: &Charter) -> String {
    let routers = charter.serving().filter(|&(id, _)| charter.may_purge(id));
    routers.map(|(_, member)| &member.name[..]).collect::<Vec<_>>().join(" ")
}

fn feed(charter: &Charter) -> Fields<2> {
    let names: Vec<_> = charter.feeders.iter().map(|&id| charter.name(id)).collect();
    [("feeders:", names.join(" ")), ("keep_feed", limits::Time(charter.keep_feed_ms).to_string())]
}

pub fn newcomer(member: &Member, site: Option<&str>) -> String {
    let given = fields(member, site).into_iter().filter(|(_, value)| !value.is_empty());
    let given: Vec<_> = given.map(|(name, value)| format!("{name} {value}")).collect();
    format!("+ {} {}: {}", word(&member.role), member.name, given.join(", "))
}

/// An operator's name, if the charter gives one, and key.
pub fn operator(charter: &Charter, key: &PublicKey) -> String {
    charter.operator_names.get(key).map_or(key.to_string(), |name| format!("{name} ({key})"))
}

type Fields<const N: usize> = [(&'static str, String); N];

fn changes<const N: usize>(title: &str, was: Fields<N>, next: Fields<N>) -> Vec<String> {
    let or_none = |value: String| if value.is_empty() { "none".to_owned() } else { value };
    let changed = was.into_iter().zip(next).filter(|(was, next)| was != next);
    changed
        .map(|((name, was), (_, next))| format!("{title} {name} {} -> {}", or_none(was), or_none(next)))
        .collect()
}

fn fields(member: &Member, site: Option<&str>) -> Fields<8> {
    let Member { name: _, role: _, standing, key, former_keys, address, rack, weight, maintenance_until_ms } =
        member;
    let former_keys: Vec<_> = former_keys.iter().map(|key| format!("{key:?}")).collect();
    let hold = Some(*maintenance_until_ms).filter(|&until_ms| until_ms > 0);
    [
        ("standing", word(standing)),
        ("site", plain(site.unwrap_or_default())),
        ("rack", plain(rack)),
        ("address", plain(address)),
        ("weight", weight.to_string()),
        ("key", key.to_string()),
        ("former keys", former_keys.join(" ")),
        ("not declared dead before", hold.map(date).unwrap_or_default()),
    ]
}
