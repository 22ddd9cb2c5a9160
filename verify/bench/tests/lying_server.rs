//! The load generator against a toy server with one fault at a time.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// Closes the connection now and then, and applies that write a little later. This is allowed.
    HangsUp,
    /// Takes longer over each login than a whole trial lasts. This is allowed.
    GreetsSlowly,
    ForgetsKeys,
    IgnoresLaterWrites,
    FlipsABit,
    MixesUpKeys,
    RefusesPassword,
    ReversesMget,
    DropsConditionalWrites,
    DropsPostings,
    DropsOneAdd,
}

#[derive(Default)]
struct Data {
    values: HashMap<Vec<u8>, Vec<u8>>,
    commands: u64,
    has_dropped: bool,
    late_write: Option<(Vec<u8>, Vec<u8>)>,
}

fn read_command(input: &mut BufReader<TcpStream>) -> io::Result<Vec<Vec<u8>>> {
    fn length(input: &mut BufReader<TcpStream>) -> io::Result<usize> {
        let mut line = String::new();
        input.read_line(&mut line)?;
        line.trim_matches(['*', '$', '\r', '\n']).parse().map_err(io::Error::other)
    }
    let count = length(input)?;
    let word = |_| {
        let mut word = vec![0; length(input)?];
        input.read_exact(&mut word)?;
        input.read_exact(&mut [0; 2]).map(|()| word)
    };
    (0..count).map(word).collect()
}

fn bulk(value: Option<&Vec<u8>>) -> Vec<u8> {
    let Some(value) = value else { return b"$-1\r\n".to_vec() };
    [format!("${}\r\n", value.len()).as_bytes(), value, b"\r\n"].concat()
}

fn add(data: &mut Data, key: Vec<u8>, adds: bool) -> Vec<u8> {
    let count = data.values.entry(key).or_insert(b"0".to_vec());
    let next = str::from_utf8(count).unwrap().parse::<u64>().unwrap() + u64::from(adds);
    *count = next.to_string().into_bytes();
    format!(":{next}\r\n").into_bytes()
}

/// Runs the steps of a transfer.
fn transfer(data: &mut Data, words: &[Vec<u8>], fault: Fault) -> Vec<u8> {
    let number = |text: &[u8]| str::from_utf8(text).unwrap().parse::<i64>().unwrap();
    let mut balances = Vec::new();
    for step in words.windows(3).filter(|it| it[0] == b"ADJUST" || it[0] == b"ADD") {
        if step[0] == b"ADD" && fault == Fault::DropsOneAdd && !std::mem::replace(&mut data.has_dropped, true)
        {
            continue;
        }
        let balance = data.values.get(&step[1]).map_or(0, |it| number(it)) + number(&step[2]);
        data.values.insert(step[1].clone(), balance.to_string().into());
        balances.extend((step[0] == b"ADJUST").then(|| format!(":{balance}\r\n")));
    }
    format!("*{}\r\n{}", balances.len(), balances.concat()).into()
}

fn answer(data: &mut Data, words: &[Vec<u8>], fault: Fault) -> Option<Vec<u8>> {
    data.commands += 1;
    let commands = data.commands;
    data.values.extend(data.late_write.take_if(|_| commands % 500 == 400));
    let key = words.get(1).cloned().unwrap_or_default();
    let keeps_first = fault == Fault::IgnoresLaterWrites && data.values.contains_key(&key);
    Some(match (&words[0][..], fault) {
        (_, Fault::RefusesPassword) => b"-NOAUTH say who you are\r\n".to_vec(),
        (b"SET", _) if words.len() > 3 => {
            let old = data.values.get(&key).cloned();
            if old.as_ref() == Some(&words[4]) && fault != Fault::DropsConditionalWrites {
                data.values.insert(key, words[2].clone());
            }
            bulk(old.as_ref())
        }
        (b"SET", Fault::HangsUp) if commands % 500 == 250 => {
            data.late_write = Some((key, words[2].clone()));
            return None;
        }
        (b"SET", _) => {
            data.values
                .extend((fault != Fault::ForgetsKeys && !keeps_first).then(|| (key, words[2].clone())));
            b"+OK\r\n".to_vec()
        }
        (b"INCR", _) => add(data, key, !keeps_first),
        (b"ONCE", _) if words[2] == b"ATOMIC" => transfer(data, words, fault),
        (b"DEL", _) => b":1\r\n".to_vec(),
        (b"ONCE", _) => add(data, words[3].clone(), fault != Fault::DropsPostings),
        (b"MGET", _) => {
            let mut items: Vec<_> = words[1..].iter().map(|key| bulk(data.values.get(key))).collect();
            if fault == Fault::ReversesMget {
                items.reverse();
            }
            [format!("*{}\r\n", items.len()).into_bytes(), items.concat()].concat()
        }
        (b"GET", _) => {
            let found =
                if fault == Fault::MixesUpKeys { data.values.values().next() } else { data.values.get(&key) };
            let Some(mut value) = found.cloned() else { return Some(bulk(None)) };
            *value.last_mut()? ^= u8::from(fault == Fault::FlipsABit);
            bulk(Some(&value))
        }
        _ => b"+OK\r\n".to_vec(),
    })
}

fn bench(fault: Fault, flags: &str) -> Result<(), String> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let data = Arc::new(Mutex::new(Data::default()));
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let data = Arc::clone(&data);
            thread::spawn(move || -> io::Result<()> {
                stream.set_nodelay(true)?;
                if fault == Fault::GreetsSlowly {
                    thread::sleep(Duration::from_millis(2_500));
                }
                let mut input = BufReader::new(stream);
                loop {
                    let words = read_command(&mut input)?;
                    let Some(reply) = answer(&mut data.lock().unwrap(), &words, fault) else { return Ok(()) };
                    input.get_mut().write_all(&reply)?;
                }
            });
        }
    });
    run(address, flags)
}

fn run(address: SocketAddr, flags: &str) -> Result<(), String> {
    #[derive(Parser)]
    #[command(args_override_self = true)]
    struct Command {
        #[command(flatten)]
        args: countersign_bench::Args,
    }
    let line =
        format!("bench --address {address} --keys 20 --connections 4 --pipeline 4 --duration 2s {flags}");
    let args = Command::parse_from(line.split_whitespace().chain(["--warm-up=0s", "--interval=100ms"])).args;
    countersign_bench::run(args).map_err(|error| format!("{error:#}"))
}

const REALISTIC: &str = "--workload realistic --preload --one-by-one";

#[test]
fn a_correct_server_is_never_blamed() {
    for flags in [
        "--preload",
        "--rate 2000 --distribution hot",
        "--workload counters",
        "--workload appends",
        REALISTIC,
        "--workload realistic --transfers 50",
        "--workload transfers --interbank --reads 20",
        "--workload transfers --recipe outbox",
    ] {
        assert_eq!(bench(Fault::None, flags), Ok(()), "{flags}");
    }
}

#[test]
fn a_write_with_no_answer_may_land_late() {
    assert_eq!(bench(Fault::HangsUp, "--preload --reads 50 --rate 3000"), Ok(()));
}

#[test]
fn a_trial_begins_once_its_connections_have_logged_in() {
    assert_eq!(bench(Fault::GreetsSlowly, "--rate 100"), Ok(()));
}

/// The last reply and the end of the stream come in one packet, so the socket reports them in one event.
#[test]
fn a_connection_that_closes_right_behind_a_reply_is_not_used_again() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (report, reports)) = (listener.local_addr().unwrap(), mpsc::channel());
    thread::spawn(move || -> io::Result<()> {
        loop {
            let mut input = BufReader::new(listener.accept()?.0);
            read_command(&mut input)?;
            socket2::SockRef::from(input.get_ref()).set_tcp_cork(true)?;
            input.get_mut().write_all(b"+OK\r\n")?;
            input.get_ref().shutdown(Shutdown::Write)?;
            _ = report.send(read_command(&mut input).is_ok());
        }
    });
    // The kernel may show the reply just before the end, so it is enough that one connection was left alone.
    let is_left_alone = |_| {
        _ = run(address, "--connections 1 --duration 500ms");
        !reports.recv().unwrap()
    };
    assert!((0..5).any(is_left_alone));
}

#[test]
fn each_fault_is_named() {
    for (fault, flags, complaint) in [
        (Fault::ForgetsKeys, "", "missing"),
        (Fault::IgnoresLaterWrites, "", "stale"),
        (Fault::IgnoresLaterWrites, "--preload", "stale"),
        (Fault::IgnoresLaterWrites, "--workload counters", "had reached"),
        (Fault::FlipsABit, "", "damaged"),
        (Fault::MixesUpKeys, "", "another key"),
        (Fault::RefusesPassword, "", "NOAUTH"),
        (Fault::ReversesMget, REALISTIC, "not a number"),
        (Fault::DropsConditionalWrites, REALISTIC, "stale"),
        (Fault::DropsOneAdd, "--workload transfers --interbank", "its transfers give"),
        (Fault::DropsPostings, REALISTIC, "had reached"),
    ] {
        let error = bench(fault, flags).expect_err(complaint);
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_trial_that_cannot_keep_within_the_limit_is_given_up() {
    let began = Instant::now();
    assert_eq!(bench(Fault::None, "--rate 100 --duration 2m --give-up --p99 1us"), Ok(()));
    assert!(began.elapsed() < Duration::from_secs(100));
}
