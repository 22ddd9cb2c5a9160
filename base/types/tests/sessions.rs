//! What a range remembers for retries.

use countersign_types::command::{Reply, Value};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::sessions::{Page, Recall, Sessions, Shed, Shedding, Ticket, session_of};
use countersign_types::{Bytes, ProcessId, Span, codec};

const MAX_SESSIONS: u64 = 256;

#[derive(Default)]
struct Pages(Vec<Bytes>);

impl Rows for Pages {
    fn get(&mut self, _: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok((0..).zip(&self.0).find(|(row, _)| Page::key(*row) == key).map(|(_, page)| page.clone()))
    }

    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("pages are read by key")
    }
}

fn recall(sessions: &Sessions, ticket: Ticket) -> Recall {
    sessions.recall(ticket, &mut Pages::default()).unwrap()
}

/// Records a reply as a copy does.
fn remember(sessions: &mut Sessions, ticket: Ticket, reply: Reply, pages: &mut Pages) -> Shed {
    [sessions.record(ticket, reply), sessions.fit(Shedding::ByOwner, pages).unwrap()].concat()
}

fn ticket(session: u64, number: u64, floor: u64) -> Ticket {
    Ticket { session: session_of(ProcessId(1), session + 1), number, floor }
}

#[test]
fn a_retry_gets_the_first_reply_until_its_router_settles_it() {
    let mut sessions = Sessions::default();
    let reply = Reply::One(Value::Integer(4));
    sessions.record(ticket(1, 11, 10), reply.clone());
    assert_eq!(recall(&sessions, ticket(1, 11, 10)), Recall::Applied(reply));
    assert_eq!(recall(&sessions, ticket(1, 10, 10)), Recall::New);
    assert_eq!(recall(&sessions, ticket(2, 11, 10)), Recall::New);
    sessions.record(ticket(1, 12, 12), Reply::Aborted);
    assert_eq!(recall(&sessions, ticket(1, 11, 10)), Recall::Forgotten(11));
}

#[test]
fn a_dropped_session_is_never_taken_for_new_even_after_it_returns() {
    let mut sessions = Sessions::default();
    for session in 0..=MAX_SESSIONS {
        sessions.record(ticket(session, 100 + session, 0), Reply::Aborted);
    }
    assert_eq!(recall(&sessions, ticket(0, 100, 0)), Recall::Forgotten(100));
    sessions.record(ticket(0, 5000, 0), Reply::Aborted);
    assert_eq!(recall(&sessions, ticket(0, 100, 0)), Recall::Forgotten(100));
}

#[test]
fn copies_that_differ_are_alike_once_they_forget_what_either_knew() {
    let (mut one, mut other) = (Sessions::default(), Sessions::default());
    one.record(ticket(2, 7, 5), Reply::One(Value::Integer(4)));
    one.record(ticket(1, 30, 30), Reply::Aborted);
    other.record(ticket(2, 9, 0), Reply::One(Value::Nil));
    let mut floors = one.ceilings();
    floors.raise(&other.ceilings());
    for sessions in [&mut one, &mut other] {
        sessions.record(ticket(2, 12, 0), Reply::Aborted);
        sessions.forget(&floors, Shedding::ByOwner);
    }
    assert_eq!(one, other);
    assert_eq!(recall(&other, ticket(1, 30, 0)), Recall::Forgotten(30));
    assert_eq!(recall(&one, ticket(2, 9, 0)), Recall::Forgotten(9));
    assert_eq!(recall(&one, ticket(2, 12, 0)), Recall::Applied(Reply::Aborted));
}

#[test]
fn a_merged_range_takes_no_write_of_either_half_for_new() {
    let (mut lower, mut upper) = (Sessions::default(), Sessions::default());
    lower.record(ticket(0, 90, 0), Reply::Aborted);
    lower.record(ticket(7, 901, 0), Reply::Aborted);
    // The upper half forgets session 0.
    for session in 0..=MAX_SESSIONS {
        upper.record(ticket(session, 100 + session, 0), Reply::One(Value::Ok));
    }
    lower.absorb(&upper, Shedding::ByOwner);
    assert!(matches!(recall(&lower, ticket(0, 100, 0)), Recall::Forgotten(_)));
    assert_eq!(recall(&lower, ticket(7, 107, 0)), Recall::Applied(Reply::One(Value::Ok)));
    assert_eq!(recall(&lower, ticket(7, 901, 0)), Recall::Applied(Reply::Aborted));
    assert_eq!(recall(&lower, ticket(7, 902, 0)), Recall::New);
}

#[test]
fn replies_with_many_empty_values_stay_within_one_message() {
    let mut sessions = Sessions::default();
    for number in 0..100 {
        let reply = Reply::Each(vec![Value::List(vec![None; 100_000])]);
        remember(&mut sessions, ticket(1, number, 0), reply, &mut Pages::default());
        let memory_bytes = countersign_types::wire::policy::MessageKind::Piece.max_memory_bytes();
        assert!(codec::decode_within::<Sessions>(&codec::encode(&sessions), memory_bytes).is_ok());
    }
}

#[test]
fn paging_changes_no_answer_even_where_replies_are_dropped_for_their_size() {
    let (mut plain, mut paged, mut pages) = (Sessions::default(), Sessions::default(), Pages::default());
    let mut has_dropped = false;
    for step in 0..400_u64 {
        // Numbers come out of order, and floors stand still for a while.
        let write = ticket(step % 3, 100 + (step ^ 6), step - step % 50);
        let reply = Reply::One(Value::Bytes(vec![step as u8; (step as usize * 7919) % (300 << 10)].into()));
        remember(&mut plain, write, reply.clone(), &mut pages);
        remember(&mut paged, write, reply, &mut pages);
        if step % 7 == 0 {
            paged.page_out(|page| {
                pages.0.push(Bytes::copy_from_slice(page));
                pages.0.len() as u64 - 1
            });
            assert_eq!(paged.bytes_in_memory(), 0);
            assert!(paged.whole(&mut pages) == plain.whole(&mut pages));
            let (mut copied, mut next) = (paged.bare(), Some((0, 0)));
            while let Some(first) = next {
                let part = paged.replies_from(first, 1 << 20, &mut pages).unwrap();
                assert!(Ok(&part) == plain.replies_from(first, 1 << 20, &mut pages).as_ref());
                assert!(copied.take_back(part.0));
                next = part.1;
            }
            assert!(Ok(copied) == plain.whole(&mut pages));
        }
        let retry = ticket(step % 3, 100 + step.saturating_sub(step % 11), 0);
        assert!(paged.recall(retry, &mut pages) == Ok(recall(&plain, retry)));
        has_dropped |= plain.floor() > 0;
    }
    assert!(has_dropped);
}

#[test]
fn the_latest_reply_with_a_number_is_the_one_that_is_recalled_and_compared_however_they_are_paged() {
    for paged_after in [[false, false], [true, false], [false, true], [true, true]] {
        let (mut sessions, mut sound, mut pages) = <(Sessions, Sessions, Pages)>::default();
        let (write, right) = (ticket(1, 11, 10), Reply::One(Value::Integer(4)));
        sound.record(write, right.clone());
        // The first was altered into being, before its write had come.
        for (reply, is_paged) in [Reply::Aborted, right.clone()].into_iter().zip(paged_after) {
            sessions.record(write, reply);
            if is_paged {
                sessions.page_out(|page| {
                    pages.0.push(Bytes::copy_from_slice(page));
                    pages.0.len() as u64 - 1
                });
            }
        }
        assert_eq!(sessions.recall(write, &mut pages), Ok(Recall::Applied(right)));
        assert_eq!(sessions.whole(&mut pages), Ok(sound), "{paged_after:?}");
    }
}

#[test]
fn replies_that_an_earlier_release_stored_out_of_order_are_recalled() {
    let reply = |number: u64| Reply::One(Value::Integer(number as i64));
    let replies = Vec::from([9, 3, 7, 5].map(|number| (number, reply(number))));
    let stored = codec::encode(&(vec![(ticket(1, 0, 0).session, 0_u64, 9_u64, replies)], 0_u64, 0_usize));
    let sessions = codec::decode(&stored).unwrap();
    for number in [3, 5, 7, 9] {
        assert_eq!(recall(&sessions, ticket(1, number, 0)), Recall::Applied(reply(number)));
        assert_eq!(recall(&sessions, ticket(1, number - 1, 0)), Recall::New);
    }
}

#[test]
fn the_floor_of_unlisted_sessions_lies_above_every_reply_that_was_dropped() {
    let (mut sessions, large) = (Sessions::default(), Reply::One(Value::Bytes(vec![0; 1 << 20].into())));
    let shed = (0..20).flat_map(|number| {
        remember(&mut sessions, ticket(1, number, 0), large.clone(), &mut Pages::default())
    });
    assert_eq!(shed.map(|(_, (_, last))| last + 1).max(), Some(sessions.floor()));
}

#[test]
fn one_members_sessions_and_replies_push_out_none_of_a_routers_whatever_their_numbers() {
    let large = Reply::One(Value::Bytes(vec![0; 1 << 16].into()));
    for number in [0, u64::MAX / 2] {
        let mut sessions = Sessions::default();
        (0..16).for_each(|thread| _ = sessions.record(ticket(thread, 100, 0), large.clone()));
        for session in 1..1_000 {
            let other =
                Ticket { session: session_of(ProcessId(2), session), number: number + session, floor: 0 };
            remember(&mut sessions, other, large.clone(), &mut Pages::default());
        }
        assert!(
            (0..16).all(|thread| recall(&sessions, ticket(thread, 100, 0)) == Recall::Applied(large.clone()))
        );
        assert_eq!(recall(&sessions, ticket(16, 0, 0)), Recall::New);
    }
}

#[test]
fn a_session_that_is_in_use_outlasts_those_of_its_owner_with_higher_numbers() {
    let mut sessions = Sessions::default();
    for step in 1..1_000 {
        sessions.record(ticket(0, step, step), Reply::Aborted);
        sessions.record(ticket(step, 1 << 50, 0), Reply::Aborted);
        assert_eq!(recall(&sessions, ticket(0, step, 0)), Recall::Applied(Reply::Aborted));
    }
}

#[test]
fn the_entries_of_earlier_releases_still_drop_the_session_with_the_lowest_numbers_for_all() {
    let mut sessions = Sessions::default();
    for session in 0..=MAX_SESSIONS {
        let write = Ticket { session: session + 1, number: 1_000 - session, floor: 0 };
        sessions.record_for(Shedding::OldestReplies, write, Reply::Aborted);
    }
    assert!(sessions.ids().eq(1..=MAX_SESSIONS));
    assert_eq!(recall(&sessions, ticket(0, 0, 0)), Recall::Forgotten(1_000 - MAX_SESSIONS));
}
