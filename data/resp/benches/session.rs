//! What a session costs per command, from request bytes to reply bytes, with a cluster that answers at once.

use std::time::Instant;

use countersign_resp::{Admission, DEFAULT_USER, Service, Session, User};
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::{Bytes, Hash};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COMMANDS: usize = 4_000_000;
const VALUE: &str = match str::from_utf8(&[b'v'; 256]) {
    Ok(text) => text,
    Err(_) => unreachable!(),
};

fn main() {
    for depth in [1, 16] {
        measure("GET", depth, |n| format!("GET key:{n:028}"));
        measure("SET", depth, |n| format!("SET key:{n:028} {VALUE}"));
        measure("ONCE ADJUST", depth, |n| {
            format!("ONCE {n} ADJUST {{a}}balance -1 MIN 0 SET {{a}}{n} {VALUE}")
        });
    }
}

fn measure(name: &str, depth: usize, request: impl Fn(usize) -> String) {
    let mut service = Service::new(vec![User::new(DEFAULT_USER, b"secret", Hash::default())], 1);
    let mut session = Session::new(&mut service);
    session.handle_bytes(&mut service, Admission::Admit, 0, b"AUTH secret\r\n");
    let pipeline: String = (0..depth).map(|n| encode(&request(n))).collect();

    let start = Instant::now();
    for _ in 0..COMMANDS / depth {
        session.handle_bytes(&mut service, Admission::Admit, 0, pipeline.as_bytes());
        while let Some((ticket, command)) = session.poll_command(0) {
            session.handle_result(&mut service, ticket, Ok(answer(command.decode()).into()));
        }
        session.advance(&mut service);
        session.advance_output(&mut service, session.output().len());
    }
    assert!(session.is_idle());
    println!("{name:<12} pipeline {depth:>2}: {:>4} ns", start.elapsed().as_nanos() / COMMANDS as u128);
}

fn encode(request: &str) -> String {
    let words: Vec<_> = request.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
    format!("*{}\r\n{}", words.len(), words.concat())
}

fn answer(command: Command) -> Reply {
    let value = |op: Op| if op.writes() { Value::Ok } else { Value::Bytes(Bytes::from(VALUE)) };
    match command {
        Command::One(op) => Reply::One(value(op)),
        Command::Atomic { ops, .. } => Reply::Each(ops.into_iter().map(value).collect()),
        other => unreachable!("the benchmark sends no {other:?}"),
    }
}
