//! The patient attacker, beside chance, an honest coordinator and what weaker rules would allow.

use std::fmt::Write;
use std::thread;

use countersign_types::{Millis, Role};

use crate::Size;
use crate::attacker::Tactics;
use crate::exposure::{Exposure, Owned, share};
use crate::world::{DAY_MS, World};

const BOLD: Tactics = Tactics { bold: true, warnings_dismissed: false, lies_inside_ranges: false };

pub const SCENARIOS: [(&str, Option<Tactics>); 5] = [
    ("Honest coordinator", None),
    ("Attacker that never leans", Some(Tactics { bold: false, ..BOLD })),
    ("Attacker that leans", Some(BOLD)),
    ("Operators dismiss every warning", Some(Tactics { warnings_dismissed: true, ..BOLD })),
    ("Its nodes also lie inside ranges", Some(Tactics { lies_inside_ranges: true, ..BOLD })),
];

/// Every scenario for one set of nodes.
pub struct Panel {
    pub owned: Owned,
    /// At genesis.
    pub chance: Exposure,
    pub node_cap: Exposure,
    pub windows: Exposure,
    /// In the order of [`SCENARIOS`].
    pub runs: Vec<Run>,
}

pub struct Run {
    /// Majorities as a multiple of chance, at the start and after each day.
    pub daily: Vec<f64>,
    pub exposure: Exposure,
    /// The set's copies as a multiple of its share: at the end, and the most after any day.
    pub share: f64,
    pub peak_share: f64,
    /// The same for the cluster's fullest node, at the end.
    pub fullest: f64,
    pub moves: u64,
    pub warnings_ms: Vec<Millis>,
    pub overfill_ms: Option<Millis>,
}

pub fn run(size: Size, days: u32, sets: &[usize]) -> Vec<Panel> {
    let start = size.testbed();
    let scenario = |owned: Owned, tactics: Option<Tactics>| {
        let mut world = World::new(size, start.clone(), tactics.map(|tactics| (owned, tactics)));
        let multiple = |world: &World| {
            world.exposure(owned).majorities()
                / Exposure::by_chance(world.map(), owned, size.ranges).majorities()
        };
        let (mut daily, mut peak_share) = (vec![multiple(&world)], 0.0f64);
        for day in 1..=days {
            world.live(day);
            daily.push(multiple(&world));
            peak_share = peak_share.max(share(world.map(), &owned.nodes()));
        }
        let map = world.map();
        Run {
            exposure: world.exposure(owned),
            share: share(map, &owned.nodes()),
            fullest: map.charter().with_role(Role::Node).map(|node| share(map, &[node])).fold(0.0, f64::max),
            moves: map.moves_done(),
            overfill_ms: world.overfill_ms,
            warnings_ms: world.warnings_ms,
            peak_share,
            daily,
        }
    };
    let panel = |&count: &usize| {
        let owned = Owned(count);
        let runs = thread::scope(|scope| {
            let threads = SCENARIOS.map(|(_, tactics)| scope.spawn(move || scenario(owned, tactics)));
            threads.map(|thread| thread.join().expect("a scenario panicked")).into()
        });
        Panel {
            chance: Exposure::by_chance(&start.map, owned, size.ranges),
            node_cap: Exposure::under_node_cap(&start.map, owned),
            windows: Exposure::within_windows(&start.map, owned),
            owned,
            runs,
        }
    };
    thread::scope(|scope| {
        let threads: Vec<_> = sets.iter().map(|count| scope.spawn(|| panel(count))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a scenario panicked")).collect()
    })
}

pub fn table(panels: &[Panel]) -> String {
    let mut table = String::from(
        "| Nodes | Case | One / two / three copies | Majorities over chance | Share (peak) | Fullest node | Moves | \
         Leaning reported | Overfill reported |\n|---|---|---|---|---|---|---|---|---|\n",
    );
    for panel in panels {
        let mut row = |case: &str, Exposure([one, two, three]), multiple: f64, rest: &str| {
            let nodes = panel.owned.0;
            writeln!(
                table,
                "| {nodes} | {case} | {one:.0} / {two:.0} / {three:.0} | {multiple:.2} | {rest} |"
            )
            .expect("a String accepts every write");
        };
        let bounds = [
            ("By chance", panel.chance),
            ("Bound: node cap alone", panel.node_cap),
            ("Bound: windows", panel.windows),
        ];
        for (case, exposure) in bounds {
            row(case, exposure, exposure.majorities() / panel.chance.majorities(), "| | | |");
        }
        for ((case, _), run) in SCENARIOS.iter().zip(&panel.runs) {
            let Run { share, peak_share, fullest, moves, .. } = run;
            let day = |time_ms: Option<Millis>| {
                time_ms.map_or("never".into(), |ms| format!("day {}", ms / DAY_MS + 1))
            };
            let (leaning, overfill) = (day(run.warnings_ms.first().copied()), day(run.overfill_ms));
            let rest =
                format!("{share:.3} ({peak_share:.3}) | {fullest:.3} | {moves} | {leaning} | {overfill}");
            row(case, run.exposure, run.daily[run.daily.len() - 1], &rest);
        }
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_a_small_cluster_the_attacker_gains_little_and_only_the_attacker_is_reported() {
        let panels = run(Size { nodes: 60, racks: 20, ranges: 3_000, seed: 1 }, 16, &[8]);
        let [honest, quiet, bold, dismissed, _] = &panels[0].runs[..] else { panic!() };
        assert_eq!((honest.warnings_ms.len(), quiet.warnings_ms.len()), (0, 0));
        assert_eq!(honest.overfill_ms, None);
        assert!(!bold.warnings_ms.is_empty());
        for attack in [quiet, bold, dismissed] {
            assert!(
                attack.exposure.majorities() > 1.1 * honest.exposure.majorities(),
                "the attack must bite"
            );
            assert!(attack.daily.iter().all(|&multiple| multiple < 2.2), "{:?}", attack.daily);
        }
        assert_eq!(crate::plot::svg(&panels).matches("<polyline").count(), SCENARIOS.len() + 1);
    }
}
