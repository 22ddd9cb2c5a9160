//! One range's part in restores.
//!
//! A range keeps a list of the spans that restores have [`Closed`]. The list is replicated state and is held in
//! memory, so an ordinary command pays only for seeing that it is empty. The range knows nothing of the order of the
//! stages: the restore names the ones that it expects, and the range compares and sets.

use countersign_types::command::{Command, Effect, Fault, Item, Reply, Route, Value};
use countersign_types::disk::{DiskError, Rows, Space, old_value};
use countersign_types::feed::{BySpan, Change, Tape};
use countersign_types::items::{ItemView, Items};
use countersign_types::restore::{Closed, Fill, Replay, Restore, RestoreId, RestoreStep, Stage, Standing};
use countersign_types::{Bytes, Span, codec, keys};

use crate::draft::Draft;
use crate::limits::{MAX_CLOSED_BYTES, MAX_COMMAND_BYTES, PIECE_BYTES};
use crate::snapshot::{List, versions};
use crate::{Clock, backup, bulk, check_view, item_bytes, parse_integer};

/// Whether the command could see or change a key that is closed.
#[inline]
pub fn refuses(closed: &[Closed], command: &Command) -> bool {
    closed.iter().any(|Closed { span: closed, .. }| match command {
        // No snapshot opens while keys are closed, so any that can be read is from before the restore.
        Command::Snapshot(step) => step.phase.keeps(),
        Command::At(_) | Command::Export(_) | Command::Restore(_) | Command::Cancel { .. } => false,
        Command::Across(step) if step.is_ending() => false,
        Command::Page { span, .. } | Command::Purge { span } => closed.overlaps(span),
        Command::Import { .. } => true,
        _ => matches!(command.route(), Route::At(key) if closed.contains(keys::group(key))),
    })
}

/// The part of the list that concerns a range with these bounds.
pub fn within<'a>(bounds: &Span, closed: impl IntoIterator<Item = &'a Closed>) -> Vec<Closed> {
    tidy(closed.into_iter().map(|it| Closed { span: it.span.intersection(bounds), ..it.clone() }).collect())
}

/// Puts the spans in order, and joins neighbours that are alike.
fn tidy(mut closed: Vec<Closed>) -> Vec<Closed> {
    closed.retain(|it| !it.span.is_empty());
    closed.sort_by(|one, other| one.span.start.cmp(&other.span.start));
    closed.dedup_by(|upper, lower| {
        let joins = lower.span.end.as_ref() == Some(&upper.span.start)
            && (&lower.restore, lower.stage) == (&upper.restore, upper.stage);
        if joins {
            lower.span.end = upper.span.end.take();
        }
        joins
    });
    closed
}

/// The reply to a step that the list alone decides. `None` if the step is to change rows.
pub fn decide(step: &RestoreStep, closed: &[Closed], bounds: &Span) -> Option<Reply> {
    let before = within(bounds, closed);
    let admits = |id: &RestoreId, stages: [Stage; 2]| {
        let own = || before.iter().filter(|it| it.restore.id == *id && it.stage.is_among(stages));
        let mut items = step.items().iter().take_while(|item| bounds.contains(&item.key));
        items.all(|item| own().any(|it| it.span.contains(&item.key)))
    };
    let after = match step {
        RestoreStep::Load(id, _) if admits(id, [Stage::Writing, Stage::Written]) => return None,
        RestoreStep::Erase(id, _) if admits(id, [Stage::Clearing, Stage::Erasing]) => return None,
        RestoreStep::Replay(_) | RestoreStep::Fill(_) => return None,
        RestoreStep::Load(..) | RestoreStep::Erase(..) => None,
        RestoreStep::Advance { restore, span, from, to }
        | RestoreStep::ReleasedAdvance { restore, span, from, to } => {
            Some(advance(&before, restore, &span.intersection(bounds), from, *to))
        }
    };
    // A rebuild, or an earlier release's merge, may have joined two lists. Restores must be able to end all the same.
    let may_stay_long = matches!(step, RestoreStep::Advance { .. });
    // Giving up makes room, after it has counted its steps in a few more bytes.
    let gives_up = matches!(step, RestoreStep::Advance { to: Some(to @ Stage::Underway(_)), from, .. }
        if to.at_rest() == Stage::Erasing && from[..] == [Some(Stage::Erasing)]);
    let fits = |after: &Vec<Closed>| {
        codec::size(after) <= MAX_CLOSED_BYTES
            || (gives_up && after.len() <= before.len())
            || (may_stay_long && codec::size(after) <= codec::size(&before))
    };
    let after = after.filter(|after| *after != before && fits(after));
    let (end, has_changed) = (bounds.end.clone(), after.is_some());
    Some(Reply::Restore(Box::new(Standing { end, closed: after.unwrap_or(before), has_changed })))
}

/// Whether the range's list was too full for the step. Otherwise a repeat of it would have nothing left to do.
pub fn lacked_room(step: &RestoreStep, standing: &Standing) -> bool {
    let RestoreStep::Advance { restore, span, from, to } = step else { return false };
    let span = span.intersection(&Span { start: Bytes::new(), end: standing.end.clone() });
    let closed = within(&span, &standing.closed);
    advance(&closed, restore, &span, from, *to) != closed
}

fn advance(
    before: &[Closed],
    restore: &Restore,
    span: &Span,
    from: &[Option<Stage>],
    to: Option<Stage>,
) -> Vec<Closed> {
    let moved =
        |part: Span| Some(Closed { span: part.intersection(span), restore: restore.clone(), stage: to? });
    let gap = |start: Option<Bytes>, end| moved(Span { start: start.filter(|_| from.contains(&None))?, end });
    let (mut after, mut reached) = (Vec::new(), Some(Bytes::new()));
    for held in before {
        after.extend(gap(reached, Some(held.span.start.clone())));
        reached = held.span.end.clone();
        if held.restore.id != restore.id
            || !held.stage.is_among(from.iter().flatten().copied())
            || span.is_empty()
        {
            after.push(held.clone());
            continue;
        }
        let below = Span { start: Bytes::new(), end: Some(span.start.clone()) };
        let outside = span.end.clone().map(|start| Span { start, end: None }).into_iter().chain([below]);
        after.extend(outside.map(|part| Closed { span: part.intersection(&held.span), ..held.clone() }));
        after.extend(moved(held.span.clone()));
    }
    after.extend(gap(reached, None));
    tidy(after)
}

/// The list that a command with this reply leaves, if it changes the list.
pub fn changed_by(reply: &Reply) -> Option<&[Closed]> {
    if let Reply::Restore(standing) = reply { standing.has_changed.then_some(&standing.closed) } else { None }
}

/// Tells the change feed which keys a step with this reply has begun to change, or has opened.
pub fn note_unfinished(before: &[Closed], reply: &Reply, bounds: &Span, tape: &mut Tape) {
    let Some(after) = changed_by(reply) else { return };
    let [before, after] = [before, after].map(|closed| {
        let mut unfinished = BySpan::default();
        closed.iter().filter(|it| it.stage != Stage::Checking).for_each(|it| unfinished.set(&it.span, true));
        unfinished
    });
    for (span, is_unfinished) in after.parts(bounds) {
        for (span, _) in before.parts(&span).filter(|&(_, was)| was != is_unfinished) {
            tape.push(Change::Restoring { span, is_unfinished });
        }
    }
    tape.end_record();
}

/// Changes the rows of a step that [`decide`] has let through.
pub(crate) fn run(
    step: &RestoreStep,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Value, DiskError> {
    match step {
        RestoreStep::Load(_, items) => backup::import(items, bounds, clock, source, effects),
        // Only a rehearsal comes this way, to bring the balances into memory. The step itself needs the list.
        RestoreStep::Replay(step) => {
            Ok(change(step, bounds, source, effects)?.map_or(Value::Ok, Value::Fault))
        }
        RestoreStep::Fill(_) => Ok(Value::Ok),
        _ => erase(step.items(), bounds, source, effects),
    }
}

/// Runs a step that changes both rows and the list.
pub fn replay(
    step: &Replay,
    closed: &[Closed],
    bounds: &Span,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let change = |span: &Span| change(step, span, source, effects);
    change_if_due((step.restore, &step.span), [step.from, step.to], closed, bounds, change)
}

/// The same for a batch of a backup, whose rows become one effect in [`bulk`].
pub fn fill(
    step: &Fill,
    closed: &[Closed],
    bounds: &Span,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let change = |span: &Span| {
        let (mut are_sound, mut count) = (true, 0);
        let look = |item: ItemView| {
            are_sound &= item.value.is_some() && check_view(item).is_ok();
            count += usize::from(span.contains(item.key));
        };
        let Some(mut items) = step.items.encodings(MAX_COMMAND_BYTES, look).filter(|_| are_sound) else {
            return Ok(Some(Fault::Malformed));
        };
        if count < step.items.count {
            let own = ItemView::each(&items).map(|(item, _)| item).filter(|item| span.contains(item.key));
            items = Items::from_iter(own).bytes().into();
        }
        effects.extend((count > 0).then(|| bulk::effect(span, count, items)));
        Ok(None)
    };
    change_if_due((step.restore, &step.span), [step.from, step.to], closed, bounds, change)
}

/// Has `change` make its changes in the range's part of `span`, if all of that is at the first stage, and takes it to the second.
fn change_if_due(
    (restore, span): (RestoreId, &Span),
    [from, to]: [Stage; 2],
    closed: &[Closed],
    bounds: &Span,
    change: impl FnOnce(&Span) -> Result<Option<Fault>, DiskError>,
) -> Result<Reply, DiskError> {
    let (before, span) = (within(bounds, closed), span.intersection(bounds));
    let is_due = |it: &&Closed| (it.restore.id, it.stage) == (restore, from) && it.span.covers(&span);
    let moved = |it: &Closed| advance(&before, &it.restore, &span, &[Some(from)], Some(to));
    let after = before.iter().find(is_due).map(moved).filter(|after| codec::size(after) <= MAX_CLOSED_BYTES);
    if after.is_some()
        && let Some(fault) = change(&span)?
    {
        return Ok(Reply::One(Value::Fault(fault)));
    }
    let (end, has_changed) = (bounds.end.clone(), after.as_ref().is_some_and(|after| *after != before));
    Ok(Reply::Restore(Box::new(Standing { end, closed: after.unwrap_or(before), has_changed })))
}

/// Makes all of a replay's changes within `span`, or none.
fn change(
    Replay { items, deltas, .. }: &Replay,
    span: &Span,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Option<Fault>, DiskError> {
    let mut draft = Draft::new(source, effects);
    for item in items.iter().filter(|item| span.contains(&item.key)) {
        let (space, key) = backup::row_of(item);
        draft.put(space, key, item.value.clone());
    }
    for (key, delta) in deltas.iter().filter(|(key, _)| span.contains(key)) {
        let Some(sum) = added(draft.get(Space::Data, key)?.as_deref(), *delta) else {
            return Ok(draft.finish(Some(Fault::NotInteger)));
        };
        draft.put(Space::Data, key.clone(), Some(sum));
    }
    Ok(draft.finish(None))
}

/// What a key holds after a replayed delta. `None` if it held no balance.
pub fn added(held: Option<&[u8]>, delta: i64) -> Option<Bytes> {
    Some(itoa::Buffer::new().format(held.map_or(Some(0), parse_integer)?.wrapping_add(delta)).into())
}

/// Storing a deleted id keeps no old value, since ids expire in snapshots too. These have not expired, and a backup
/// that had the keys without them would let their writes apply twice. So their old values are among the effects.
fn erase(
    items: &[Item],
    bounds: &Span,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Value, DiskError> {
    let (epoch, mut taken, mut bytes) = (List::load(bounds, source)?.keeping(), 0, 0);
    for item in items.iter().take_while(|item| bounds.contains(&item.key)) {
        let (space, key) = backup::row_of(item);
        if let Some(version) =
            epoch.filter(|_| item.id.is_some()).map(|epoch| versions::key(space, &key, epoch))
            && source.get(Space::Past, &version)?.is_none()
        {
            let old = old_value::encode(source.get(space, &key)?.as_deref());
            bytes += item_bytes(&version) + item_bytes(&old);
            effects.push(Effect { space: Space::Past, key: version[..].into(), value: Some(old.into()) });
        }
        (taken, bytes) = (taken + 1, bytes + item_bytes(&key));
        effects.push(Effect { space, key, value: None });
        if bytes >= PIECE_BYTES {
            break;
        }
    }
    Ok(Value::Integer(taken))
}

#[cfg(test)]
mod tests {
    use countersign_memory::MemoryDisk;
    use countersign_types::command::Op;
    use countersign_types::disk::Store;

    use super::*;

    fn span(start: &'static str, end: &'static str) -> Span {
        Span { start: start.into(), end: (!end.is_empty()).then(|| end.into()) }
    }

    fn restore(id: u128) -> Restore {
        Restore { id: RestoreId(id), ..Restore::default() }
    }

    fn outline(closed: &[Closed]) -> Vec<(Span, u128, Stage)> {
        closed.iter().map(|it| (it.span.clone(), it.restore.id.0, it.stage)).collect()
    }

    #[test]
    fn a_step_moves_only_its_own_restores_keys_and_only_from_the_stages_that_it_names() {
        use Stage::{Checking, Writing, Written};
        let mut closed = Vec::new();
        let mut step = |id, span: Span, from, to| {
            closed = advance(&closed, &restore(id), &span, &[from], to);
            outline(&closed)
        };
        step(1, span("c", "f"), None, Some(Writing));
        assert_eq!(
            step(2, span("a", ""), None, Some(Checking)),
            [(span("a", "c"), 2, Checking), (span("c", "f"), 1, Writing), (span("f", ""), 2, Checking)]
        );
        assert_eq!(step(2, span("", ""), Some(Checking), None), [(span("c", "f"), 1, Writing)]);
        assert_eq!(step(1, span("", ""), Some(Written), None), [(span("c", "f"), 1, Writing)]);
        assert_eq!(
            step(1, span("d", "e"), Some(Writing), Some(Written)),
            [(span("c", "d"), 1, Writing), (span("d", "e"), 1, Written), (span("e", "f"), 1, Writing)]
        );
        assert_eq!(step(1, span("a", "z"), Some(Writing), Some(Written)), [(span("c", "f"), 1, Written)]);
    }

    #[test]
    fn a_reply_shows_whether_the_list_had_room_for_the_step() {
        let stages = [None, Some(Stage::Writing), Some(Stage::Written)];
        let (bounds, mut closed) = (span("b", "y"), Vec::new());
        let spans = [span("b", ""), span("c", "f"), span("d", "z"), span("e", "f"), span("b", "e")];
        let mut lacks_room = |restore: Restore, span: &Span, from, to| {
            let step =
                RestoreStep::Advance { restore: restore.into(), span: span.clone(), from: vec![from], to };
            let Some(Reply::Restore(standing)) = decide(&step, &closed, &bounds) else { panic!() };
            closed.clone_from(&standing.closed);
            lacked_room(&step, &standing)
        };
        let large = Restore { under: vec![0; MAX_CLOSED_BYTES].into(), ..restore(3) };
        assert!(lacks_room(large, &spans[1], None, stages[1]));
        for n in 0..900 {
            let id = restore((n / 7 % 2) as u128);
            assert!(!lacks_room(id, &spans[n % 5], stages[n % 3], stages[n / 4 % 3]), "{n}");
        }
    }

    #[test]
    fn a_replay_adds_each_delta_once_however_often_it_is_sent_and_wherever_the_range_ends() {
        let mut store = MemoryDisk::new(usize::MAX).store();
        store.put(Space::Data, "t".into(), Some("text".into()));
        let replaying = |beat| Stage::Replaying { beat, records: 0 };
        let mut closed = vec![Closed { span: span("", ""), restore: restore(1), stage: replaying(1) }];
        let mut send = |id, keys: Span, from, bounds: Span| {
            let (from, to) = (replaying(from), replaying(from + 1));
            let deltas = ["b", "m", "t"].map(|key| (key.into(), 5)).into();
            let step = Replay { restore: RestoreId(id), span: keys, from, to, items: Vec::new(), deltas };
            let mut effects = Vec::new();
            let reply = replay(&step, &closed, &bounds, &mut store, &mut effects).unwrap();
            if let Some(own) = changed_by(&reply) {
                let others: Vec<_> =
                    span("", "").minus(&bounds).flat_map(|it| within(&it, &closed)).collect();
                closed = within(&span("", ""), others.iter().chain(own));
            }
            effects.into_iter().for_each(|it| store.put(it.space, it.key, it.value));
            [b"b", b"m"].map(|key| store.get(Space::Data, key).unwrap().and_then(|it| parse_integer(&it)))
        };
        let (all, keys) = (|| span("", ""), || span("a", "p"));
        assert_eq!(send(2, keys(), 1, all()), [None, None], "it is another restore's");
        assert_eq!(send(1, keys(), 2, all()), [None, None], "a beat would be left out");
        assert_eq!(send(1, all(), 1, all()), [None, None], "one key holds no balance");
        assert_eq!(send(1, keys(), 1, span("", "k")), [Some(5), None]);
        assert_eq!(send(1, keys(), 1, all()), [Some(5), None], "the ranges have merged");
        assert_eq!(send(1, span("k", "p"), 1, all()), [Some(5), Some(5)]);
        assert_eq!(send(1, keys(), 1, all()), [Some(5), Some(5)], "it is a repeat");
        assert_eq!(send(1, keys(), 2, all()), [Some(10), Some(10)]);
    }

    #[test]
    fn a_list_that_is_too_long_can_be_shortened() {
        let entry = |id: u8| Closed {
            span: Span::prefixed(&[id]),
            restore: Restore { under: vec![0; 12 << 10].into(), ..restore(id.into()) },
            stage: Stage::Checking,
        };
        let (closed, Closed { span, restore, stage }) = (Vec::from_iter((0..100).map(entry)), entry(0));
        let step = RestoreStep::Advance { restore: restore.into(), span, from: vec![Some(stage)], to: None };
        let reply = decide(&step, &closed, &Span::default()).unwrap();
        assert!(changed_by(&reply).is_some(), "the restore stays");

        // Earlier releases logged it as the first variant and refused it, and some copies may have applied that.
        let mut logged = codec::encode(&step).to_vec();
        logged[0] = 0;
        let reply = decide(&codec::decode(&logged).unwrap(), &closed, &Span::default()).unwrap();
        assert_eq!(changed_by(&reply).map(<[_]>::len), None, "a replay differs from the first time");
    }

    #[test]
    fn closed_keys_take_only_the_writes_of_their_own_restore_at_its_stage() {
        let closed = [Closed { span: Span::prefixed(b"{a}"), restore: restore(1), stage: Stage::Writing }];
        let items = |key: &'static str| vec![Item { key: key.into(), id: None, value: Some("1".into()) }];
        let is_admitted = |step| decide(&step, &closed, &Span::default()).is_none();
        assert!(is_admitted(RestoreStep::Load(RestoreId(1), items("{a}x"))));
        assert!(!is_admitted(RestoreStep::Load(RestoreId(2), items("{a}x"))));
        assert!(!is_admitted(RestoreStep::Load(RestoreId(1), items("{b}x"))));
        assert!(!is_admitted(RestoreStep::Erase(RestoreId(1), items("{a}x"))));

        let get = |key: &'static str| Command::One(Op::Get { key: key.into() });
        let commands = [get("{a}x"), get("{b}"), Command::Purge { span: span("", "{a}x") }];
        assert_eq!(commands.map(|command| refuses(&closed, &command)), [true, false, true]);
    }
}
