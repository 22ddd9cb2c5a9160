//! Chooses the copy that each lost range is rebuilt from, by asking every node that may have one.
//!
//! Only nodes know what they hold, so signers cannot check the choice offline. `submit` therefore asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_chain::Ledger;
use countersign_rules::{Entry, Map, Rebuild};
use countersign_types::command::Route;
use countersign_types::holding::{self, Holding};
use countersign_types::order::Outline;
use countersign_types::status::NodeState;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::Position;
use countersign_types::{Charter, Message, ProcessId, RangeId, Role, RulesVersion, Span, Standing};

use super::amend::set_standing;
use super::proposal::{charter_in, unsigned};
use crate::inspect::nodes::Nodes;
use crate::inspect::{Access, Overview, Panel, tearing};
use crate::limits::*;
use crate::output::{SpanText, note};
use crate::setup::slips::{Allowed, Assessment, Slip};

const EMPTY: &str = "empty";
/// Every process replays an entry in one turn.
const RANGES_PER_REBUILD: usize = 10_000;

/// For a copy on an empty, old or damaged disk, beside a voter that is lost.
pub const GIVE_UP: &str = "stop their nodes too, wait until it shows them dead, and name them with the lost ones in `draft rebuild`";

/// The retirement comes first: it is what keeps an old range from serving beside its successor.
pub fn draft(
    access: &Access,
    panel: &mut Panel,
    ledger: &mut Ledger,
    (lost, allowed): (&[ProcessId], &Allowed),
    findings: &mut Assessment,
) -> Result<Vec<Entry>> {
    await_doubtful_moves(panel, ledger, lost)?;
    let map = ledger.map();
    let mut next = Charter { number: map.charter().number + 1, ..(**map.charter()).clone() };
    set_standing(&mut next, lost, Standing::Retired);
    let ranges = map.ranges().filter(|&range| map.may_lack_majority(range, |node| next.role(node).is_none()));
    let ranges: Vec<_> = ranges.collect();
    let survey = Survey::take(access, panel, (map, &next), &ranges)?;
    // Such a range refuses its clients, which operators may prefer until they are ready to restore it.
    let is_gone = |range| survey.is_gone(range);
    let has_gone = ranges.iter().any(|&range| is_gone(range));
    let begins_empty = has_gone && allowed.has(EMPTY);
    ensure!(
        !begins_empty || next.rules >= RulesVersion::V4,
        "the rules in force cannot rebuild a range of which no copy is left; sign `draft upgrade` first"
    );
    let live = next.with_role(Role::Node).filter(|&node| begins_empty && !map.is_dead(node));
    let founders = Survey::ask(access, panel, (map, &next), live)?;
    let survivor = |range| match is_gone(range) {
        false => Ok(survey.best(range)),
        true if begins_empty => survey.best(range).map_or_else(|| founders.founder(range), Ok).map(Some),
        true => Ok(None),
    };
    let named =
        ranges.into_iter().filter_map(|range| Some(survivor(range).transpose()?.map(|it| (range, it))));
    let mut ranges = named.collect::<Result<Vec<_>>>()?;
    ranges.sort_unstable();
    ensure!(
        !ranges.is_empty() || !has_gone,
        "no copy is left of the ranges that lack a majority; with `--allow {EMPTY}` they begin again empty, so that \
         a backup can be restored"
    );
    ensure!(
        !ranges.is_empty(),
        "without those nodes no range both lacks a majority and has a live copy; name every lost node. If \
         copies wait for one, sign `draft vouch` where `countersign status` offers that, and otherwise {GIVE_UP}"
    );
    *findings = survey.assess(&ranges);
    findings.slips.extend(survey.opened(&ranges, is_standby(panel)?, Overview::ask(panel)?.was_standby()));
    findings.slips.extend(torn(access, panel, (map, &next))?);
    let steps = survey.steps(&ranges).into_iter().map(|ranges| Entry::Rebuild(unsigned(Rebuild { ranges })));
    let retirement = (next.members != map.charter().members).then(|| Entry::Amendment(unsigned(next)));
    Ok(retirement.into_iter().chain(steps).collect())
}

/// What is wrong now with the survivors that these decisions name, if they hold a rebuild that is still to come.
pub fn recheck(access: &Access, panel: &mut Panel, map: &Map, decisions: &[Entry]) -> Result<Vec<Slip>> {
    let next = decisions.iter().rev().find_map(charter_in).unwrap_or(map.charter());
    let named = decisions.iter().flat_map(|decision| match decision {
        Entry::Rebuild(rebuild) => &rebuild.value.ranges[..],
        _ => &[],
    });
    let named: Vec<_> = named.copied().filter(|&(range, _)| map.version(range).is_some()).collect();
    if named.is_empty() {
        return Ok(Vec::new());
    }
    let ranges: Vec<_> = named.iter().map(|&(range, _)| range).collect();
    let survey = Survey::take(access, panel, (map, next), &ranges)?;
    let mut slips = survey.assess(&named).slips;
    slips.extend(survey.opened(&named, is_standby(panel)?, Overview::ask(panel)?.was_standby()));
    slips.extend(torn(access, panel, (map, next))?);
    Ok(slips)
}

/// As far as leaders tell. One whose range is open outranks a copy that has missed the promotion.
fn is_standby(panel: &mut Panel) -> Result<Option<bool>> {
    let overview = Overview::ask(panel)?;
    let is_open =
        overview.nodes.iter().any(|it| it.state == NodeState::Live && it.stats.leaders > it.stats.restoring);
    Ok(overview.followed_ms().map(|_| true).or(is_open.then_some(false)))
}

fn torn(access: &Access, panel: &Panel, (map, next): (&Map, &Charter)) -> Result<Option<Slip>> {
    let reason = "this cluster runs transactions across tags, and the rebuild may TEAR the latest ones: money can be \
                  made or lost, and sending them again under their ONCE ids does not mend that";
    tearing::slip(access, panel, next.with_role(Role::Node).filter(|&node| !map.is_dead(node)), reason)
}

/// The one slip that a map shows, and so signers too.
pub fn emptied(map: &Map, rebuild: &Rebuild) -> Vec<Slip> {
    let gone = rebuild.ranges.iter().filter(|&&(range, _)| has_no_voter(map, map.charter(), range));
    let slip = |span| {
        Slip::new(
            EMPTY,
            format!(
                "no voter is left of the keys {}, which would begin EMPTY unless a move has copied them",
                SpanText::from(&span)
            ),
        )
    };
    gone.filter_map(|&(range, _)| map.span(range)).map(slip).collect()
}

/// A range whose move had not made its lost destination a voter gives the move up, and needs no rebuild. Only
/// time tells it from one that had.
fn await_doubtful_moves(panel: &mut Panel, ledger: &mut Ledger, lost: &[ProcessId]) -> Result<()> {
    let is_doubtful = |map: &Map, range| {
        let is_lost = |node| lost.contains(&node) || map.charter().role(node).is_none();
        let voters = map.voters(range);
        map.may_lack_majority(range, is_lost)
            && 2 * voters.iter().filter(|seat| is_lost(seat.node)).count() < voters.len()
    };
    let has_doubtful = |map: &Map| map.orders().any(|order| is_doubtful(map, order.range));
    if has_doubtful(ledger.map()) {
        note("some ranges were moving a copy to a lost node; waiting for them to give that up");
    }
    let deadline = Instant::now() + GIVEN_UP_WITHIN;
    while has_doubtful(ledger.map()) && Instant::now() < deadline {
        std::thread::sleep(ASK_EVERY);
        panel.catch_up(ledger)?;
    }
    Ok(())
}

fn has_no_voter(map: &Map, next: &Charter, range: RangeId) -> bool {
    map.voters(range).iter().all(|seat| next.role(seat.node).is_none())
}

/// The range's voters and the destination of its move, apart from those that `next` retires.
fn holders(map: &Map, next: &Charter, range: RangeId) -> Vec<ProcessId> {
    let seats = map.voters(range).into_iter().chain(map.arriving(range).iter().copied());
    seats.map(|seat| seat.node).filter(|&node| next.role(node).is_some()).collect()
}

/// What a node has of a range, worst first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    /// Whole copies of only some of its keys, if any.
    Part(Progress),
    Silent,
    Whole(Progress),
}

/// For each whole copy, in the order of their keys: whether it has got past the splits that made the map's ranges, and
/// the end of its log. A later term beats a longer log, whose end may have been overruled.
type Progress = Vec<(bool, Position)>;

struct Survey<'a> {
    map: &'a Map,
    next: &'a Charter,
    /// Each holder's copies in the order of their keys, or why it gave no answer.
    answers: BTreeMap<ProcessId, Result<Vec<Holding>, String>>,
}

impl<'a> Survey<'a> {
    fn take(
        access: &Access,
        panel: &Panel,
        (map, next): (&'a Map, &'a Charter),
        ranges: &[RangeId],
    ) -> Result<Self> {
        let asked = ranges.iter().flat_map(|&range| holders(map, next, range));
        // On a branch that an epoch has discarded, a range may have gone anywhere.
        let asked = asked.chain(next.with_role(Role::Node).filter(|_| map.takes_outlines()));
        Self::ask(access, panel, (map, next), asked)
    }

    fn ask(
        access: &Access,
        panel: &Panel,
        (map, next): (&'a Map, &'a Charter),
        asked: impl Iterator<Item = ProcessId>,
    ) -> Result<Self> {
        let mut nodes = Nodes::with_key(&access.key_path()?, panel)?;
        let mut pages: BTreeMap<_, _> = asked.map(|node| (node, None)).collect();
        let mut answers = BTreeMap::<_, Result<Vec<Holding>, _>>::new();
        while !pages.is_empty() {
            let asked = std::mem::take(&mut pages);
            let questions = asked
                .iter()
                .map(|(&node, below)| (node, HealthMessage::AskHoldings { below: below.clone() }.into()));
            let read = |node, message| match message {
                Message::Health(HealthMessage::Holdings { below, holdings })
                    if asked.get(&node) == Some(&below) =>
                {
                    Some(Ok(holdings))
                }
                _ => None,
            };
            for (node, page) in nodes.exchange(questions.collect(), read) {
                match (answers.entry(node).or_insert(Ok(Vec::new())), page) {
                    // A liar could go on for ever.
                    (Ok(all), Ok(page)) if all.len() <= 2 * map.next_range_id().0 as usize => {
                        pages.extend(page.last().map(|lowest| (node, Some(lowest.span.start.clone()))));
                        all.extend(page);
                    }
                    (answer, page) => *answer = page.and(Err("its answer has no end".into())),
                }
            }
        }
        answers
            .values_mut()
            .flatten()
            .for_each(|all| all.sort_by(|one, other| one.span.start.cmp(&other.span.start)));
        Ok(Self { map, next, answers })
    }

    /// The range's keys, with those of its partner in an open merge: one copy may hold both, so both have one survivor.
    fn span(&self, range: RangeId) -> Span {
        let own = self.map.span(range).unwrap_or_default();
        let partner = self.map.order(range).and_then(|order| self.map.partner_of(order));
        match partner.and_then(|order| self.map.span(order.range)) {
            Some(other) if other.start < own.start => Span { start: other.start, end: own.end },
            Some(other) => Span { start: own.start, end: other.end },
            None => own,
        }
    }

    fn whole_copies(&self, node: ProcessId, span: &Span) -> Option<Vec<Holding>> {
        let all = self.answers.get(&node)?.as_ref().ok()?;
        let from = all.partition_point(|it| !it.span.ends_after(&span.start));
        Some(
            all[from..]
                .iter()
                .take_while(|it| it.span.overlaps(span))
                .filter(|it| it.is_whole)
                .cloned()
                .collect(),
        )
    }

    /// Whether nothing is left of the range. A repair may have been ordered between its voters' deaths, and never begun.
    fn is_gone(&self, range: RangeId) -> bool {
        let span = self.span(range);
        has_no_voter(self.map, self.next, range)
            && holders(self.map, self.next, range).into_iter().all(|node| self.has_nothing(node, &span))
    }

    fn has_nothing(&self, node: ProcessId, span: &Span) -> bool {
        let answer = self.answers.get(&node).and_then(|answer| answer.as_ref().ok());
        answer.is_some_and(|all| all.iter().all(|it| !it.span.overlaps(span)))
    }

    /// A node that will begin the range empty. One that was repaired around may still have a copy, and would begin with that.
    fn founder(&self, range: RangeId) -> Result<ProcessId> {
        let span = self.span(range);
        let window = self.map.window(self.map.route(Route::At(&span.start)));
        let mut nodes = window.into_iter().chain(self.next.with_role(Role::Node));
        nodes.find(|&node| self.has_nothing(node, &span)).with_context(|| {
            format!(
                "no live node can begin range {range} empty: each is silent, or has an outdated copy of its keys; \
                 start those that are down, or add a node"
            )
        })
    }

    fn worth(&self, node: ProcessId, range: RangeId) -> Worth {
        let span = self.span(range);
        let Some(copies) = self.whole_copies(node, &span) else { return Worth::Silent };
        let is_current = |it: &Holding| self.map.version(it.range).is_some() && it.span.start >= span.start;
        let progress = copies.iter().map(|it| (is_current(it), it.last)).collect();
        if holding::gaps(&span, &copies).is_empty() { Worth::Whole(progress) } else { Worth::Part(progress) }
    }

    fn best(&self, range: RangeId) -> Option<ProcessId> {
        let span = self.span(range);
        let is_trusted = |node| self.whole_copies(node, &span).into_iter().flatten().all(|it| !it.is_doubted);
        let live = holders(self.map, self.next, range).into_iter().filter(|&node| !self.map.is_dead(node));
        live.max_by_key(|&node| (self.worth(node, range), is_trusted(node), std::cmp::Reverse(node)))
    }

    /// A node whose copy of some of the range's keys is further on than the map, and has a majority that is not lost.
    fn lives_on(&self, range: RangeId) -> Option<(ProcessId, RangeId)> {
        let span = self.span(range);
        let is_alive = |Holding { range, span, version, voters, .. }: Holding| {
            2 * voters.iter().filter(|seat| self.next.role(seat.node).is_some()).count() > voters.len()
                && self.map.is_behind(&Outline { range, version, span, voters, begun: None })
        };
        let copies = |&node: &ProcessId| {
            self.whole_copies(node, &span).into_iter().flatten().map(move |it| (node, it))
        };
        let all = Vec::from_iter(self.answers.keys().flat_map(copies));
        // A voter that has missed a step of a move still counts the earlier voters.
        let is_outdated = |it: &Holding| {
            all.iter().any(|(_, other)| {
                (other.range, &other.span.start) == (it.range, &it.span.start) && other.version > it.version
            })
        };
        all.iter()
            .find(|(_, it)| is_alive(it.clone()) && !is_outdated(it))
            .map(|(node, it)| (*node, it.range))
    }

    /// Whether the node is only a move's destination, and has a copy from before that move: it was once repaired around.
    fn has_outdated_copy(&self, node: ProcessId, range: RangeId) -> bool {
        let is_earlier = |it: &Holding| {
            it.range < range
                || self.map.is_replaced(it.range)
                || (it.range == range && Some(it.version) < self.map.version(range))
        };
        self.map.voters(range).iter().all(|seat| seat.node != node)
            && self.whole_copies(node, &self.span(range)).iter().flatten().any(is_earlier)
    }

    /// Divides a rebuild into entries that each fit a block and a turn. Ranges that share an old copy, or may be merging,
    /// stay together: the first to begin would take that copy from the others.
    fn steps(&self, named: &[(RangeId, ProcessId)]) -> Vec<Vec<(RangeId, ProcessId)>> {
        let mut copies = Vec::from_iter(self.answers.values().flatten().flatten().map(|it| &it.span));
        copies.sort_by_key(|span| &span.start);
        let (mut copies, mut open) = (copies.into_iter().peekable(), Vec::new());
        let (survivors, mut steps) = (BTreeMap::from_iter(named.iter().copied()), Vec::<Vec<_>>::new());
        for (range, &survivor) in self.map.ranges().filter_map(|it| Some((it, survivors.get(&it)?))) {
            let start = self.span(range).start;
            open.extend(std::iter::from_fn(|| copies.next_if(|span| span.start < start)));
            open.retain(|span| span.ends_after(&start));
            let is_apart = open.is_empty() && self.map.order(range).is_none();
            match steps.last_mut().filter(|step| step.len() < RANGES_PER_REBUILD || !is_apart) {
                Some(step) => step.push((range, survivor)),
                None => steps.push(vec![(range, survivor)]),
            }
        }
        steps.iter_mut().for_each(|step| step.sort_unstable());
        steps
    }

    /// The ranges of a standby that would serve clients, since their survivors do not know that they are closed.
    fn opened(
        &self,
        named: &[(RangeId, ProcessId)],
        is_standby: Option<bool>,
        was_standby: Option<bool>,
    ) -> Vec<Slip> {
        // Only leaders tell the approvers of it, and no range may have one, or even a copy.
        let copies = self.answers.values().flatten().flatten().filter(|it| it.is_whole || it.follows);
        let is_standby = is_standby.or(copies.map(|it| it.follows).max()).or(was_standby);
        let verb = if is_standby.is_some() { "is" } else { "has nothing left to show whether it is" };
        let slip = |&(range, survivor): &(RangeId, ProcessId)| {
            let span = self.span(range);
            let closed = Vec::from_iter(
                self.whole_copies(survivor, &span).into_iter().flatten().filter(|it| it.is_closed),
            );
            let reason = format!(
                "this cluster {verb} a standby, and its keys {} would be OPEN to clients, with none of the first \
                 cluster's data; in place of a standby, make a new one",
                SpanText::from(&span)
            );
            (!holding::gaps(&span, &closed).is_empty()).then(|| Slip::new("standby", reason))
        };
        named.iter().filter(|_| is_standby != Some(false)).filter_map(slip).collect()
    }

    fn assess(&self, named: &[(RangeId, ProcessId)]) -> Assessment {
        let (mut found, mut silent) = (Assessment::default(), BTreeSet::new());
        let name = |node| self.map.charter().name(node);
        for (range, (node, later)) in
            named.iter().filter_map(|&(range, _)| Some((range, self.lives_on(range)?)))
        {
            let reason = format!(
                "range {range} may not be lost: {} has its keys in range {later}, which is further on than the map and \
                 has a majority; wait for the map to catch up, or a rebuild may lose the writes that it takes",
                name(node)
            );
            found.slips.push(Slip::new("alive", reason));
        }
        // One node alone is no range's majority.
        let unheard: Vec<_> =
            self.answers.iter().filter(|(_, it)| it.is_err()).map(|(&node, _)| node).collect();
        silent.extend(unheard.iter().filter(|_| unheard.len() > 1));
        for &(range, survivor) in
            named.iter().filter(|&&(range, _)| !holders(self.map, self.next, range).is_empty())
        {
            let (holders, worth) = (holders(self.map, self.next, range), self.worth(survivor, range));
            let (span, survivor_name) = (self.map.span(range).unwrap_or_default(), name(survivor));
            let keys = SpanText::from(&span);
            silent.extend(holders.iter().copied().filter(|&node| self.worth(node, range) == Worth::Silent));
            let is_better = |&node: &ProcessId| {
                let other = self.worth(node, range);
                other != Worth::Silent && other > worth
            };
            if let Some(better) = holders.into_iter().find(is_better) {
                let reason = format!(
                    "{} has more of range {range} than {survivor_name}, its survivor; draft it again once \
                     `countersign status` shows both alive",
                    name(better)
                );
                found.slips.push(Slip::new("behind", reason));
            } else if matches!(worth, Worth::Part(_)) {
                let reason = format!(
                    "no whole copy of range {range} survives, so keys {keys} would begin EMPTY wherever \
                     {survivor_name} has none; bring a lost node back if you can"
                );
                found.slips.push(Slip::new(EMPTY, reason));
            }
            if self.has_outdated_copy(survivor, range) {
                let is_needed = |&&(other, node): &&(RangeId, ProcessId)| {
                    node == survivor
                        && !self.has_nothing(node, &self.span(other))
                        && !self.has_outdated_copy(node, other)
                };
                let advice = match named.iter().find(is_needed) {
                    Some((other, _)) => format!(
                        "it also has what is left of range {other}, so keep it: allow this, and DELRANGE and restore those \
                         keys before clients use them"
                    ),
                    None => "stop it, wait until `countersign status` shows it dead, and name it as lost too"
                        .into(),
                };
                let reason = format!(
                    "{survivor_name}'s copy of range {range} is from before it was replaced, so keys {keys} would begin \
                     with OLD values; {advice}"
                );
                found.slips.push(Slip::new("outdated", reason));
            }
            if self.whole_copies(survivor, &span).into_iter().flatten().any(|it| it.disputes > 0) {
                found.warnings.push(format!(
                    "range {range} has open disputes, which stay open; the lost nodes' versions are gone"
                ));
            }
        }
        for node in silent {
            let why = self.answers.get(&node).and_then(|it| it.as_ref().err()).map_or("", String::as_str);
            let reason = format!(
                "{} may have the best copy of some ranges, but gave no answer ({why}); start it, or name it as lost too",
                name(node)
            );
            found.slips.push(Slip::new("silent", reason));
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use countersign_rules::Unpin;
    use countersign_testbed::Testbed;
    use countersign_types::order::Seat;
    use countersign_types::{Bytes, CopyId};

    use super::*;

    const RANGE: RangeId = RangeId(1);

    fn copy(map: &Map, term: u64, index: u64) -> Holding {
        let (span, last) = (map.span(RANGE).unwrap(), Position { term, index });
        // Its fellows are lost.
        let retired = [7, 8].map(|copy| Seat { node: ProcessId(90 + copy), copy: CopyId(copy.into()) });
        let (version, voters) = (0, map.voters(RANGE).into_iter().take(1).chain(retired).collect());
        Holding {
            range: RANGE,
            span,
            version,
            voters,
            last,
            is_whole: true,
            is_doubted: false,
            disputes: 0,
            is_closed: false,
            follows: false,
        }
    }

    /// Which of the range's holders is chosen if they answer so, and the slips in naming `named`, or else that one.
    fn judge(map: &Map, answers: &[Option<Vec<Holding>>], named: Option<usize>) -> (usize, Vec<String>) {
        let holders = holders(map, map.charter(), RANGE);
        assert_eq!(holders.len(), answers.len());
        let answers = holders.iter().copied().zip(answers.iter().map(|it| it.clone().ok_or(String::new())));
        let survey = Survey { map, next: map.charter(), answers: answers.collect() };
        let best = holders.iter().position(|&node| Some(node) == survey.best(RANGE)).unwrap();
        let slips = survey.assess(&[(RANGE, holders[named.unwrap_or(best)])]).slips;
        (best, slips.into_iter().map(|slip| slip.name).collect())
    }

    #[test]
    fn the_latest_term_wins_and_then_the_longest_log() {
        let map = &Testbed::new(6, 6, 3).map;
        let answers = [(2, 90), (3, 20), (3, 21)].map(|(term, index)| Some(vec![copy(map, term, index)]));
        assert_eq!(judge(map, &answers, None), (2, vec![]));
        assert_eq!(judge(map, &answers, Some(1)).1, ["behind"]);
    }

    #[test]
    fn a_moves_destination_can_be_the_survivor() {
        let mut log = Testbed::new(6, 6, 3);
        order_move(&mut log);
        let answers = [5, 5, 5, 6].map(|index| Some(vec![copy(&log.map, 1, index)]));
        assert_eq!(judge(&log.map, &answers, None), (3, vec![]));
    }

    fn order_move(log: &mut Testbed) {
        let source = log.map.voters(RANGE)[0].node;
        log.amend(|charter| set_standing(charter, &[source], Standing::Draining));
        let due = log.map.due(RANGE).unwrap().unwrap();
        let request = due.command(RANGE, due.destinations.first().copied());
        log.propose(vec![countersign_rules::Command::Move(request)]);
    }

    #[test]
    fn a_destinations_copy_from_before_its_move_stops_the_rebuild() {
        let mut log = Testbed::new(6, 6, 3);
        order_move(&mut log);
        let parent = Holding { range: RangeId(0), span: Span::default(), ..copy(&log.map, 1, 1) };
        let answers = [vec![], vec![], vec![], vec![parent]].map(Some);
        assert_eq!(judge(&log.map, &answers, None), (3, vec!["outdated".into()]));
    }

    #[test]
    fn so_does_its_copy_of_a_range_that_has_since_been_absorbed() {
        let (mut log, upper) = (Testbed::new(4, 4, 3), RangeId(2));
        let absorbed = Holding { range: upper, span: log.map.span(upper).unwrap(), ..copy(&log.map, 1, 1) };
        log.log(&[Entry::Unpin(log.endorse(Unpin { ranges: vec![RANGE, upper] }))]);
        log.offer_to_merge(&[RANGE, upper], &[upper]);
        while !log.map.is_merged(upper) {
            if let Some(Ok(due)) = log.map.due(upper).filter(|_| log.map.order(upper).is_none()) {
                let request = due.command(upper, due.destinations.first().copied());
                log.propose(vec![countersign_rules::Command::Move(request)]);
            }
            assert!(log.map.orders().next().is_some());
            log.finish_orders();
        }
        order_move(&mut log);
        let answers = [vec![], vec![], vec![], vec![absorbed]].map(Some);
        assert!(judge(&log.map, &answers, None).1.contains(&"outdated".into()));
    }

    #[test]
    fn no_one_is_told_to_give_up_the_last_copy_of_another_range() {
        let mut log = Testbed::new(4, 4, 8);
        order_move(&mut log);
        let (map, node) = (&log.map, *holders(&log.map, log.map.charter(), RANGE).last().unwrap());
        let has_it = |&it: &RangeId| it > RANGE && map.voters(it).iter().any(|seat| seat.node == node);
        let other = map.ranges().find(has_it).unwrap();
        let good = Holding { range: other, span: map.span(other).unwrap(), ..copy(map, 1, 1) };
        let old = Holding { range: RangeId(0), ..copy(map, 1, 1) };
        let survey = Survey { map, next: map.charter(), answers: [(node, Ok(vec![old, good]))].into() };
        let is_told = |named: &[_]| {
            let slips = survey.assess(named).slips;
            slips.iter().find(|slip| slip.name == "outdated").unwrap().reason.contains("name it as lost")
        };
        assert!(is_told(&[(RANGE, node)]) && !is_told(&[(RANGE, node), (other, node)]));
    }

    #[test]
    fn only_whole_copies_of_every_key_count() {
        let map = &Testbed::new(6, 6, 3).map;
        let half_an_image = Some(vec![Holding { is_whole: false, ..copy(map, 9, 99) }]);
        let mut lower_half = copy(map, 9, 99);
        lower_half.span.end = Some(Bytes::from([&lower_half.span.start[..], b"m"].concat()));
        let parent = Some(vec![Holding { range: RangeId(0), span: Span::default(), ..copy(map, 1, 1) }]);
        let lower_half = Some(vec![lower_half]);
        assert_eq!(judge(map, &[half_an_image.clone(), lower_half.clone(), parent], None), (2, vec![]));
        assert_eq!(judge(map, &[half_an_image, lower_half, Some(vec![])], None), (1, vec!["empty".into()]));
    }

    #[test]
    fn a_range_that_lives_on_beyond_the_map_stops_the_rebuild() {
        let map = &Testbed::new(6, 6, 3).map;
        let slips = |later: Holding| judge(map, &[Some(vec![later]), Some(vec![]), Some(vec![])], None).1;
        let with_majority = || Holding { voters: map.voters(RANGE), ..copy(map, 1, 1) };
        assert_eq!(slips(Holding { range: RangeId(9), ..with_majority() }), ["alive"]);
        assert_eq!(slips(Holding { version: 3, ..with_majority() }), ["alive"]);
        assert_eq!(slips(Holding { range: RangeId(9), ..copy(map, 1, 1) }), [""; 0]);
    }

    #[test]
    fn a_copy_that_another_has_outdated_does_not_show_that_its_range_lives() {
        let map = &Testbed::new(6, 6, 3).map;
        let stale = Holding { version: 1, voters: map.voters(RANGE), ..copy(map, 1, 1) };
        let joint = Holding { version: 2, ..copy(map, 1, 2) };
        assert_eq!(judge(map, &[Some(vec![stale]), Some(vec![joint]), Some(vec![])], None), (1, vec![]));
    }

    #[test]
    fn a_range_is_begun_empty_only_by_a_node_that_says_it_has_none_of_its_keys() {
        let map = &Testbed::new(6, 6, 3).map;
        let window = map.window(RANGE);
        let founder = |answers: &[Result<Vec<Holding>, String>]| {
            let answers = window.iter().copied().zip(answers.iter().cloned()).collect();
            Survey { map, next: map.charter(), answers }.founder(RANGE).ok()
        };
        let answers = [Ok(vec![copy(map, 1, 1)]), Err(String::new()), Ok(vec![])];
        assert_eq!(founder(&answers), Some(window[2]));
        assert_eq!(founder(&answers[..2]), None);
    }

    #[test]
    fn a_standby_is_rebuilt_only_from_copies_that_are_closed() {
        let map = &Testbed::new(6, 6, 3).map;
        let node = map.voters(RANGE)[0].node;
        let slips = |copies: Vec<Holding>, is_standby| {
            let survey = Survey { map, next: map.charter(), answers: [(node, Ok(copies))].into() };
            survey.opened(&[(RANGE, node)], is_standby, None).len()
        };
        let copies = [vec![], vec![copy(map, 1, 1)], vec![Holding { is_closed: true, ..copy(map, 1, 1) }]];
        assert_eq!([true, false].map(|is| copies.clone().map(|it| slips(it, Some(is)))), [[1, 1, 0], [0; 3]]);
        let other = Holding { span: map.span(RangeId(2)).unwrap(), follows: true, ..copy(map, 1, 1) };
        assert_eq!(slips(vec![other.clone()], Some(false)), 0, "it has missed the promotion");
        assert_eq!(slips(vec![other], None), 1, "only a copy with no leader knows of the standby");
    }

    #[test]
    fn with_no_copy_left_only_the_lost_nodes_last_word_shows_that_it_was_no_standby() {
        let map = &Testbed::new(6, 6, 3).map;
        let survey = Survey { map, next: map.charter(), answers: BTreeMap::new() };
        let slips = |was| survey.opened(&[(RANGE, map.window(RANGE)[0])], None, was).len();
        assert_eq!([Some(true), None, Some(false)].map(slips), [1, 1, 0]);
    }

    #[test]
    fn a_large_rebuild_takes_several_entries_that_divide_no_old_copy() {
        let map = &Testbed::new(6, 6, (2 * RANGES_PER_REBUILD + 1) as _).map;
        let node = map.voters(RANGE)[0].node;
        let named = Vec::from_iter(map.ranges().map(|range| (range, node)));
        let lengths = |copies: Vec<Holding>| {
            let survey = Survey { map, next: map.charter(), answers: [(node, Ok(copies))].into() };
            Vec::from_iter(survey.steps(&named).iter().map(Vec::len))
        };
        assert_eq!(lengths(vec![copy(map, 1, 1)]), [RANGES_PER_REBUILD, RANGES_PER_REBUILD, 1]);
        let unsplit = Span { start: Default::default(), ..map.span(named[RANGES_PER_REBUILD].0).unwrap() };
        assert_eq!(
            lengths(vec![Holding { span: unsplit, ..copy(map, 1, 1) }]),
            [RANGES_PER_REBUILD + 1, RANGES_PER_REBUILD]
        );
    }

    #[test]
    fn a_silent_holder_stops_the_rebuild() {
        let map = &Testbed::new(6, 6, 3).map;
        assert_eq!(
            judge(map, &[None, Some(vec![copy(map, 1, 1)]), Some(vec![])], None),
            (1, vec!["silent".into()])
        );
    }
}
