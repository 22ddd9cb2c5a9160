//! What the distance between sites costs each kind of command.

use std::time::{Duration, Instant};

use countersign_faults::Board;
use countersign_testkit::{Cluster, Spec, spread_key};

const RANGES: usize = 60;
const CALLS: usize = 10 * RANGES;

#[derive(clap::Args)]
pub struct Args {
    /// Between any two of three sites
    #[arg(long, default_value = "0ms,5ms,10ms", value_delimiter = ',', value_parser = humantime::parse_duration)]
    round_trips: Vec<Duration>,
    /// Also run `countersign bench` with these arguments
    #[arg(last = true)]
    bench: Vec<String>,
}

pub fn run(args: &Args) {
    let board = Board::create();
    let (arguments, environment) = (vec!["--sites=3".into()], board.environment().into());
    let cluster = Cluster::start(Spec { ranges: RANGES, arguments, environment, ..Spec::default() });
    let mut client = cluster.client();
    for &round_trip in &args.round_trips {
        board.set_sites_apart(&cluster, round_trip);
        for command in ["SET @ 1", "GET @", "ATOMIC ADD @ -1 ADD # 1"] {
            let time = |call: usize| {
                let [one, other] =
                    [call, call * 7 + 1].map(|range| spread_key(range % RANGES, RANGES, "distance"));
                let (line, began) = (command.replace('@', &one).replace('#', &other), Instant::now());
                let reply = client.insist(&Vec::from_iter(line.split(' ')));
                assert!(reply.error_code().is_none(), "{line}: {reply:?}");
                began.elapsed()
            };
            let mut times = Vec::from_iter((0..CALLS).map(time));
            times.sort_unstable();
            let [low, median, high] = [10, 50, 99].map(|percent| times[CALLS * percent / 100]);
            println!("{round_trip:?} apart, {command}: p10 {low:.1?}, median {median:.1?}, p99 {high:.1?}");
        }
        if !args.bench.is_empty() {
            let output = cluster
                .run(&Vec::from_iter(["bench"].into_iter().chain(args.bench.iter().map(String::as_str))));
            assert!(output.status.success(), "{output:?}");
            print!("{}", String::from_utf8_lossy(&output.stdout));
        }
    }
    cluster.assert_clean();
}
