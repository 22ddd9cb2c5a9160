//! Finds a key, range, member, operator, rack or block in the checked log: where it is, and its whole history.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::str::FromStr;

use anyhow::Result;
use countersign_rules::Map;
use countersign_types::command::Route;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::{Charter, Height, Member, Millis, RangeId, Role, Standing};
use serde::Serialize;

use super::history::{Block, Line, Successor};
use super::limits::RECORDS_PER_PAGE;
use super::log::Replay;
use crate::escapes::unescape;
use crate::inspect::audit::records::OPERATOR;
use crate::output::SpanText;

#[derive(Debug, PartialEq, Eq)]
enum Query {
    Key(Vec<u8>),
    Range(RangeId),
    Member(String),
    Operator(String),
    Rack(String),
    Block(Height),
}

impl Display for Query {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Key(key) => match key.strip_prefix(b" ") {
                Some(rest) => write!(f, r"key \x20{}", rest.escape_ascii()),
                None => write!(f, "key {}", key.escape_ascii()),
            },
            Self::Range(range) => write!(f, "range {range}"),
            Self::Member(name) => write!(f, "node {name}"),
            Self::Operator(name) => write!(f, "operator {name}"),
            Self::Rack(name) => write!(f, "rack {name}"),
            Self::Block(height) => write!(f, "block {height}"),
        }
    }
}

/// Everything that the text could mean, likeliest first. Any text at all could be a key.
fn parse(text: &str, is_known: impl Fn(&Query) -> bool) -> Vec<Query> {
    let key = |text: &str| Some(Query::Key(unescape(text.as_bytes())));
    // Commands print keys in quotes. A key may have quotes or spaces of its own, so that meaning is offered too.
    let keys = |likely: &str, literal: &str| {
        let unquoted = likely.trim_end().strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let mut keys = vec![key(unquoted.unwrap_or(likely)), key(literal)];
        keys.dedup();
        keys
    };
    let range = |text: &str| Some(Query::Range(RangeId(number(text.trim())?)));
    let block = |text: &str| Some(Query::Block(number(text.trim().trim_start_matches('#'))?));
    let named = |kind: fn(String) -> Query, text: &str| Some(kind(text.trim().to_owned()));
    let operator = |text: &str| named(Query::Operator, text.trim().trim_start_matches(OPERATOR));
    let (word, rest) = text.trim_start().split_once(' ').unwrap_or_default();
    let or_key = |name: Option<Query>| match name.as_ref().is_some_and(&is_known) {
        true => vec![name],
        false => vec![name, key(text)],
    };
    let meanings = match word.to_ascii_lowercase().as_str() {
        "key" => keys(rest.trim_start(), rest),
        "range" => vec![range(rest).or(key(text))],
        "block" => vec![block(rest).or(key(text))],
        "node" | "approver" | "coordinator" | "router" => or_key(named(Query::Member, rest)),
        "operator" => or_key(operator(rest)),
        "rack" => or_key(named(Query::Rack, rest)),
        _ => {
            let names = [named(Query::Member, text), operator(text), named(Query::Rack, text)];
            // A space that was pasted with a key is far likelier than a key that ends in one.
            let others = [range(text), block(text)].into_iter().chain(keys(text.trim(), text.trim()));
            names.map(|name| name.filter(&is_known)).into_iter().chain(others).collect()
        }
    };
    meanings.into_iter().flatten().collect()
}

/// Reads a number as the page prints it, with or without commas between its thousands.
fn number<N: FromStr>(text: &str) -> Option<N> {
    text.split(',').skip(1).all(|group| group.len() == 3).then(|| text.replace(',', "").parse().ok())?
}

#[derive(Serialize)]
pub struct Results {
    /// The block as of which all this holds.
    height: Height,
    time_ms: Millis,
    subject: Subject,
    /// Searches for what else the text could mean.
    also: Vec<String>,
    total: usize,
    skipped: usize,
    page_size: usize,
    /// Newest first, except in a block.
    records: Vec<Line>,
    /// Why the history is incomplete.
    failure: Option<String>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Subject {
    Range {
        key: Option<String>,
        range: RangeId,
        /// `None` before a split has made it, and once another range has its keys.
        place: Option<Place>,
        successor: Option<Successor>,
    },
    Member {
        name: String,
        role: Role,
        is_feeder: bool,
        rack: String,
        address: String,
        standing: Standing,
        ranges: Vec<RangeId>,
    },
    Operator {
        name: String,
        /// Whether today's charter names them.
        serving: bool,
    },
    Rack {
        name: String,
        nodes: Vec<String>,
        /// The ranges that have more than one copy in it.
        crowded: Vec<RangeId>,
    },
    Block(Block),
    Nothing {
        reason: String,
    },
}

#[derive(Clone, Serialize)]
pub struct Place {
    span: SpanText,
    voters: Vec<String>,
    moving_to: Option<String>,
}

pub fn search(Replay { auditor, history, earlier }: &Replay, text: &str, skip: usize) -> Result<Results> {
    let map = auditor.ledger().map();
    let charter = map.charter();
    let is_operator = |name: &String| charter.operator_names.values().any(|known| known == name);
    let signed_by = |name: &str| history.of_member(&format!("{OPERATOR}{name}"));
    let is_known = |query: &Query| match query {
        Query::Member(name) => member(charter, name).is_some(),
        Query::Operator(name) => is_operator(name) || !signed_by(name).is_empty(),
        Query::Rack(name) => in_rack(charter, name).next().is_some(),
        Query::Key(_) | Query::Range(_) | Query::Block(_) => true,
    };
    let queries = parse(text, is_known);
    let nothing = |reason| (Subject::Nothing { reason }, Vec::new());
    let newest_first = |positions: &[u32]| positions.iter().rev().copied().collect::<Vec<_>>();
    let range = |key, range, positions: &[u32]| {
        let (place, successor) = (place(map, range), history.successor(range));
        (Subject::Range { key, range, place, successor }, newest_first(positions))
    };
    let (subject, positions) = match &queries[0] {
        Query::Key(key) if key.len() > MAX_KEY_BYTES => {
            nothing(format!("That key has {} bytes, and the most is {MAX_KEY_BYTES}.", key.len()))
        }
        Query::Key(key) => {
            let id = map.route(Route::At(key));
            range(Some(key.escape_ascii().to_string()), id, &history.of_key(id, key)?)
        }
        Query::Range(id) if *id < map.next_range_id() => range(None, *id, history.of_range(*id)),
        Query::Range(id) => nothing(format!("There is no range {id}.")),
        Query::Member(name) => match member(map.charter(), name) {
            Some(Member { role, rack, address, standing, .. }) => {
                let ranges = map.charter().by_name(name).map(|id| map.ranges_on(id)).unwrap_or_default();
                let is_feeder = charter.by_name(name).is_some_and(|id| charter.feeders.contains(&id));
                let member =
                    Subject::Member { name: name.clone(), role, is_feeder, rack, address, standing, ranges };
                (member, newest_first(history.of_member(name)))
            }
            None => nothing(format!("The charter names no {name}.")),
        },
        query @ (Query::Operator(_) | Query::Rack(_)) if !is_known(query) => {
            nothing(format!("The charter names no {query}."))
        }
        Query::Operator(name) => (
            Subject::Operator { name: name.clone(), serving: is_operator(name) },
            newest_first(signed_by(name)),
        ),
        Query::Rack(name) => {
            let of_nodes = in_rack(charter, name).flat_map(|node| history.of_member(&node.name));
            let positions: BTreeSet<_> = of_nodes.copied().collect();
            let serving = in_rack(charter, name).filter(|node| node.standing != Standing::Retired);
            let is_here = |node| charter.member(node).is_some_and(|node| node.rack == *name);
            let copies_here = |range| map.voters(range).iter().filter(|seat| is_here(seat.node)).count();
            let crowded = map.ranges().filter(|&range| copies_here(range) > 1);
            let (nodes, crowded) = (serving.map(|node| node.name.clone()).collect(), crowded.collect());
            (Subject::Rack { name: name.clone(), nodes, crowded }, positions.into_iter().rev().collect())
        }
        Query::Block(height) => match history.block(*height)? {
            Some(block) => (Subject::Block(block.clone()), block.records.collect()),
            None if (history.after + 1..=map.height()).contains(height) && history.failure.is_none() => {
                nothing(format!("Block {height} records no command and no event."))
            }
            None => nothing(format!(
                "Block {height} is not among those checked here, which end at {}.",
                map.height()
            )),
        },
    };
    let gap = (history.after > 0)
        .then(|| format!("This history begins after block {}. Earlier blocks {earlier}.", history.after));
    Ok(Results {
        height: map.height(),
        time_ms: map.time_ms(),
        subject,
        also: queries[1..].iter().map(Query::to_string).collect(),
        total: positions.len(),
        skipped: skip.min(positions.len()),
        page_size: RECORDS_PER_PAGE,
        records: history.lines(positions.into_iter().skip(skip).take(RECORDS_PER_PAGE))?,
        failure: history.failure.clone().or(gap),
    })
}

/// Retired members too have a history.
fn member(charter: &Charter, name: &str) -> Option<Member> {
    charter.members.iter().rfind(|member| member.name == name).cloned()
}

fn in_rack<'a>(charter: &'a Charter, rack: &'a str) -> impl Iterator<Item = &'a Member> {
    charter.members.iter().filter(move |member| !rack.is_empty() && member.rack == rack)
}

pub fn place(map: &Map, range: RangeId) -> Option<Place> {
    let (shape, name) = (map.shape(range)?, |node| map.charter().name(node).to_owned());
    let moving_to = map.arriving(range).first().map(|seat| name(seat.node));
    let voters = shape.voters.iter().map(|seat| name(seat.node)).collect();
    Some(Place { span: (&shape.span).into(), voters, moving_to })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meanings(text: &str) -> Vec<String> {
        parse(text, |query| ["node n3", "rack r3", "operator ada"].contains(&&*query.to_string()))
            .iter()
            .map(Query::to_string)
            .collect()
    }

    #[test]
    fn ambiguous_text_offers_every_meaning_and_a_word_picks_one() {
        assert_eq!(meanings("7"), ["range 7", "block 7", "key 7"]);
        assert_eq!(meanings(" n3 "), ["node n3", "key n3"]);
        assert_eq!(meanings("#7"), ["block 7", "key #7"]);
        assert_eq!(meanings("Block 7"), ["block 7"]);
        assert_eq!(meanings("block 1,350"), ["block 1350"]);
        assert_eq!(meanings("1,35"), ["key 1,35"]);
        assert_eq!(meanings("r3"), ["rack r3", "key r3"]);
        assert_eq!(meanings("operator:ada"), ["operator ada", "key operator:ada"]);
        assert_eq!(meanings("key n3 "), ["key n3 "]);
        assert_eq!(meanings("rack mount"), ["rack mount", "key rack mount"]);
        assert_eq!(meanings("range of motion"), ["key range of motion"]);
        assert_eq!(meanings("99999999999999999999999"), ["key 99999999999999999999999"]);
        assert_eq!(meanings(""), ["key "]);
    }

    #[test]
    fn quotes_and_spaces_before_a_key_are_offered_as_part_of_it_but_not_taken_so() {
        assert_eq!(meanings(r#""a b" "#), ["key a b", r#"key \"a b\""#]);
        assert_eq!(meanings(r#"key " a""#), [r"key \x20a", r#"key \" a\""#]);
        assert_eq!(meanings("key  a"), ["key a", r"key \x20a"]);
        for offered in [r"key \x20a", r#"key \"a b\""#] {
            assert_eq!(meanings(offered), [offered]);
        }
    }

    #[test]
    fn any_key_can_be_found_as_it_is_printed() {
        let key: Vec<u8> = (0..=255).chain(*br"\x41\n").collect();
        assert_eq!(unescape(key.escape_ascii().to_string().as_bytes()), key);
        assert_eq!(unescape(r"é\q\x4".as_bytes()), r"é\q\x4".as_bytes());
    }
}
