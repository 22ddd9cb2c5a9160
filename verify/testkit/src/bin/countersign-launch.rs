//! Starts a cluster for a test that is not written in Rust, on ports that no other test has.
//!
//! Each line of its input is a JSON array: a `countersign dev` command without ports, or nothing. It stops the cluster
//! that runs, starts the command, and once that serves prints two spare ports as a JSON array. When its input
//! closes, as it does if the test dies, it ends every process that it has started.

use std::io::stdin;
use std::process::Command;

use countersign_testkit::{Dev, Group, Reservation};
use tempfile::NamedTempFile;

fn main() {
    let (ports, output) = (Reservation::without_turn(), NamedTempFile::new().expect("a file can be made"));
    let (mut group, mut running) = (Group::default(), None);
    for line in stdin().lines() {
        let words: Vec<String> =
            serde_json::from_str(&line.expect("the input is text")).expect("a line is an array of strings");
        running.take().into_iter().for_each(Dev::stop);
        if let [program, arguments @ ..] = &words[..] {
            running =
                Some(Dev::start(Command::new(program).args(arguments), &ports, &mut group, output.path()));
        }
        println!("{:?}", Dev::spare_ports(&ports));
    }
    running.into_iter().for_each(Dev::stop);
}
