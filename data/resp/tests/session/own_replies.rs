//! Each request gets exactly one reply, its own, whatever changes between any two bytes of the input.

use countersign_resp::Admission::{Admit, Refuse};
use countersign_resp::User;
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::{Failure, Hash};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::world::{World, encode, user};

/// A request, and what shows that a reply is its own.
struct Asked {
    bytes: Vec<u8>,
    /// Its reply, unless that is an error.
    success: String,
    /// A key that exists if it has run.
    made: Option<String>,
}

fn ask(words: &[&str], success: &str, made: Option<&str>) -> Asked {
    Asked { bytes: encode(words), success: success.into(), made: made.map(String::from) }
}

/// The requests of one step of a client. Its values spell commands, none of which may run.
fn step(number: usize, kind: u8, lines: usize) -> Vec<Asked> {
    let (key, number) = (&format!("{{{}}}{number}", number % 3), &number.to_string());
    let value = &"\r\nSET planted 1\r\n".repeat(lines);
    match kind {
        0 => vec![ask(&["AUTH", "secret"], "+OK", None)],
        1 => vec![ask(&["SET", key, value], "+OK", Some(key))],
        2 => vec![ask(&["ADJUST", key, number, "SET", "note", value], &format!(":{number}"), Some(key))],
        3 => vec![ask(&["INCRBY", key, number], &format!(":{number}"), Some(key))],
        4 => vec![ask(&["ECHO", number], &format!("${} {number}", number.len()), None)],
        5 => vec![ask(&[vec!["EXISTS"], vec![key; 1 + lines]].concat(), ":0", None)],
        _ => {
            vec![
                ask(&["WATCH", key], "+OK", None),
                ask(&["MULTI"], "+OK", None),
                ask(&["INCRBY", key, number], "+QUEUED", None),
                ask(&["EXEC"], &format!("*1 :{number}"), Some(key)),
            ]
        }
    }
}

fn disturb(world: &mut World, event: u8) {
    match event {
        0 => world.service.set_buffered_bytes(512 << 20),
        1 | 2 => world.service.set_buffered_bytes(0),
        3 => world.admission = Refuse,
        4..=6 => world.admission = Admit,
        7 => world.service.set_users(vec![User::new("default", b"other", Hash::default())]),
        8 => world.service.set_users(vec![User { prefixes: vec!["{0}".into()], ..user("default") }]),
        9..=12 => world.service.set_users(vec![user("default")]),
        // As in a router's turn, further input comes before the session has given these replies.
        13 | 14 => {
            for (ticket, _) in world.take_commands() {
                world.session.handle_result(&mut world.service, ticket, Err(Failure::Overloaded));
            }
        }
        15 => world.wait_until(world.now_ms),
        _ => world.take_commands().into_iter().for_each(|command| world.complete(command)),
    }
}

/// The next reply, with a space for each line break.
fn take_reply<'a>(lines: &mut impl Iterator<Item = &'a str>) -> Option<String> {
    let first = lines.next()?;
    let items = match first.split_at(1) {
        ("*", count) => count.parse().unwrap_or(0),
        ("$", length) => usize::from(length != "-1"),
        _ => 0,
    };
    (0..items).try_fold(first.to_owned(), |reply, _| {
        let item = if first.starts_with('$') { lines.next()?.to_owned() } else { take_reply(lines)? };
        Some(format!("{reply} {item}"))
    })
}

fn exists(world: &mut World, key: &str) -> bool {
    world.cluster.run(&Command::One(Op::Get { key: key.into() })) != Reply::One(Value::Nil)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(1_500) })]

    #[test]
    fn each_request_gets_its_own_reply_whatever_changes_meanwhile(
        steps in vec((0..8_u8, prop_oneof![0..3_usize, 200..1_500_usize]), 1..25),
        cuts in vec((prop_oneof![3 => 0..60_usize, 1 => 0..9_000_usize], 0..24_u8), 0..200),
    ) {
        let steps = steps.into_iter().enumerate();
        let asked = Vec::from_iter(steps.flat_map(|(number, (kind, lines))| step(number, kind, lines)));
        let input = Vec::from_iter(asked.iter().flat_map(|it| it.bytes.clone()));
        let (mut world, mut rest, mut output) = (World::new(), &input[..], String::new());
        for (bytes, event) in cuts {
            world.send_bytes(rest.split_off(..bytes.min(rest.len())).unwrap());
            output += &world.take_lines();
            disturb(&mut world, event);
        }
        world.send_bytes(rest);
        while !world.session.is_idle() || !world.unread.is_empty() {
            world.run_commands();
            output += &world.take_lines();
        }

        let mut lines = output.lines();
        let replies = Vec::from_iter(std::iter::from_fn(|| take_reply(&mut lines)));
        prop_assert_eq!(replies.len(), asked.len());
        for (Asked { success, made, .. }, reply) in asked.iter().zip(&replies) {
            prop_assert!(reply == success || reply.starts_with('-') || reply == "*-1", "{reply} for {success}");
            if let Some(key) = made {
                prop_assert_eq!(exists(&mut world, key), reply == success, "{} got {}", key, reply);
            }
        }
        prop_assert!(!exists(&mut world, "planted"));
    }
}
