//! Tells the command log, after an epoch, of the ranges that are further on than its map shows.
//!
//! A node knows of them from its own copies, from the tombstones of those that have left it, and from the map of the
//! discarded branch, of which it keeps what the new one lacks. `countersign_rules` says whose word it takes.

use std::collections::BTreeMap;

use countersign_chain::read_saved;
use countersign_rules::Map;
use countersign_types::command::Route;
use countersign_types::disk::Files;
use countersign_types::order::{Order, Outline, Shape, Statement, Task};
use countersign_types::{Bytes, Millis, RangeId, codec};
use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::replicas::Replicas;

const DISCARDED: &str = "discarded";

/// A range of a discarded map.
#[derive(Serialize, Deserialize)]
struct Remembered {
    outline: Outline,
    /// Ranges from this id on are younger than that map.
    next_id: RangeId,
    order: Option<Order>,
}

impl Remembered {
    fn is_news(&self, map: &Map) -> bool {
        map.is_behind(&self.outline) && map.overlapping(&self.outline.span).all(|range| range < self.next_id)
    }

    fn is_of_use(&self, map: &Map) -> bool {
        let is_moving =
            |order: &Order| order.task.cause().is_some() && map.version(order.range) == Some(order.version);
        self.is_news(map) || self.absorbed(map).next().is_some() || self.order.as_ref().is_some_and(is_moving)
    }

    /// The ranges that it had absorbed, and that the map still lists.
    fn absorbed(&self, map: &Map) -> impl Iterator<Item = RangeId> {
        let Outline { range: own, span, .. } = &self.outline;
        let is_child = |range| matches!(self.order, Some(Order { task: Task::Split { child, .. }, .. }) if child == range);
        let is_older = move |range| range < self.next_id && range != *own && !is_child(range);
        let begins_inside = |range| map.span(range).is_some_and(|other| span.contains(&other.start));
        map.overlapping(span).filter(move |&range| is_older(range) && begins_inside(range))
    }
}

pub struct Outlines {
    remembered: Vec<Remembered>,
    /// How many of those the map lacked at the last look, and since when.
    lacking: (usize, Millis),
    look_at: Millis,
}

impl Outlines {
    pub fn open(files: &mut dyn Files) -> Self {
        Self { remembered: read_saved(files, DISCARDED).unwrap_or_default(), lacking: (0, 0), look_at: 0 }
    }

    pub fn remember_discarded_map(&mut self, env: &mut Env) {
        let Some(discarded) = env.chain.take_discarded_map() else { return };
        let next_id = discarded.next_range_id();
        let remember = |shape: Shape| Remembered {
            order: discarded.order(shape.range).cloned(),
            outline: shape.into(),
            next_id,
        };
        let all = discarded.ranges().filter_map(|range| discarded.shape(range)).map(remember);
        self.remembered.extend(all.filter(|it| it.is_of_use(env.chain.map())));
        self.save(env);
    }

    fn save(&self, env: &mut Env) {
        env.chain.files().replace_later(DISCARDED, codec::encode(&self.remembered));
    }

    /// Those that would count.
    pub fn statements(&mut self, replicas: &Replicas, env: &mut Env) -> Vec<Statement> {
        let now = env.clock.steady_ms;
        if !env.chain.map().takes_outlines() || env.chain.forked() || now < self.look_at {
            return Vec::new();
        }
        let count = self.remembered.len();
        self.remembered.retain(|it| it.is_of_use(env.chain.map()));
        if self.remembered.len() < count {
            self.save(env);
        }
        if self.lacking.0 != self.remembered.len() {
            self.lacking = (self.remembered.len(), now);
        }
        let (map, me) = (env.chain.map(), env.me);
        self.look_at = if map.is_adopting() { now } else { now + LATE_OUTLINES_MS };

        // The word of a range's voters nearly always does, and every node remembers every range.
        let is_stuck = now - self.lacking.1 >= VOTERS_OUTLINE_MS;
        let is_voter = |range| map.voters(range).iter().any(|seat| seat.node == me);
        let is_asked = |it: &&Remembered| is_stuck || map.overlapping(&it.outline.span).any(is_voter);
        let asked = self.remembered.iter().filter(is_asked);
        let remembered = asked.clone().filter(|it| it.is_news(map)).map(|it| &it.outline);
        let left = replicas.gone.values().filter(|it| !it.shape.is_frozen).map(|it| it.shape.clone().into());
        let own = replicas
            .all()
            .map(|it| &it.state)
            .filter(|copy| !awaits_receipt(copy, replicas, map))
            .map(outline);

        let mut known: Vec<Outline> =
            own.chain(left).filter(|it| map.is_behind(it)).chain(remembered.cloned()).collect();
        known.sort_by_key(Outline::rank);
        let latest: BTreeMap<Bytes, Outline> =
            known.into_iter().map(|it| (it.span.start.clone(), it)).collect();
        let outlived = map.unlisted().filter_map(|(range, ended)| {
            let copy = replicas.state(range).filter(|copy| copy.raft.is_ready() && copy.is_settled())?;
            let version = copy.shape().version;
            (map.shape(range).as_ref() == Some(copy.shape())).then_some(Statement::Outlives {
                range,
                version,
                ended,
            })
        });
        let absorbed = asked.clone().flat_map(|it| {
            it.absorbed(map).map(|range| Statement::Refers { range, to: it.outline.voters.clone() })
        });
        // A move's source may never hear that it has left.
        let begun = replicas
            .all()
            .map(|it| &it.state)
            .filter(|copy| copy.summary.ending.is_none())
            .filter(|copy| last_order(copy).is_some())
            .map(outline);
        let begun = begun.filter_map(|it| refer_to_move(&it, it.begun.as_ref()?, map));
        let ordered = asked.filter_map(|it| refer_to_move(&it.outline, it.order.as_ref()?, map));
        let referrals = absorbed.chain(begun).chain(ordered);
        let statements =
            latest.into_values().map(|it| Statement::Knows(Box::new(it))).chain(referrals).chain(outlived);
        statements.filter(|statement| map.would_count(me, statement)).collect()
    }
}

/// Names the voters that the range has once the move has ended, if the log is waiting for word of it.
fn refer_to_move(outline: &Outline, order: &Order, map: &Map) -> Option<Statement> {
    let to = order.task.cause().map(|_| order.task.outcome(&outline.voters))?;
    let range = map.route(Route::At(&outline.span.start));
    map.is_outlined(range).then_some(Statement::Refers { range, to })
}

fn last_order(copy: &State) -> Option<&Order> {
    copy.summary.steps.last().map(|change| &change.warrant.order)
}

/// Whether the map lacks only the receipt of an open order: the copy's last, or the split that has made it.
fn awaits_receipt(copy: &State, replicas: &Replicas, map: &Map) -> bool {
    let open = |copy| last_order(copy).filter(|&order| map.order(order.range) == Some(order));
    let parent = || replicas.state(map.route(Route::At(&copy.shape().span.start))).and_then(open);
    open(copy).is_some()
        || parent()
            .is_some_and(|order| matches!(order.task, Task::Split { child, .. } if child == copy.range()))
}

fn outline(copy: &State) -> Outline {
    let mut shape: Shape = copy.shape().clone();
    let begun = last_order(copy).filter(|_| copy.summary.ending.is_none());
    if let Some(order) = begun {
        shape.version = order.version;
        shape
            .voters
            .retain(|seat| !order.task.arriving().contains(seat) && !order.task.leaving().contains(seat));
        shape.voters.extend_from_slice(order.task.leaving());
        shape.voters.sort_unstable();
    }
    Outline { begun: begun.cloned(), ..shape.into() }
}
