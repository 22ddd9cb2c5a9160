//! The patient attacker, beside chance and an honest coordinator.

use std::fmt::Write;
use std::num::NonZeroUsize;

use clap::ValueEnum;
use countersign_types::{Millis, Role};
use rayon::prelude::*;

use crate::Size;
use crate::attacker::Tactics;
use crate::exposure::{Exposure, Owned, Pick, VALUABLE, share};
use crate::world::{DAY_MS, World};

/// Each attacker can do all that the one before it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Case {
    Honest,
    Quiet,
    Leaning,
    Dismissed,
    Lying,
    FalseStalls,
}

impl Case {
    pub fn title(self) -> &'static str {
        match self {
            Self::Honest => "Honest coordinator",
            Self::Quiet => "Attacker that never leans",
            Self::Leaning => "Attacker that leans",
            Self::Dismissed => "Operators dismiss every warning",
            Self::Lying => "Its nodes also lie inside ranges",
            Self::FalseStalls => "Followers also believe false stalls",
        }
    }

    fn tactics(self) -> Option<Tactics> {
        (self > Self::Honest).then_some(Tactics {
            bold: self >= Self::Leaning,
            warnings_dismissed: self >= Self::Dismissed,
            lies_inside_ranges: self >= Self::Lying,
            false_stalls: self >= Self::FalseStalls,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    #[arg(long, default_value_t = 30)]
    pub days: u32,
    /// The sizes of the attacker's sets.
    #[arg(long, value_delimiter = ',', default_value = "9,22,45")]
    pub owned: Vec<usize>,
    /// How the attacker comes by its nodes.
    #[arg(long, value_enum, default_value = "random")]
    pub pick: Pick,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Case::value_variants().to_vec())]
    pub cases: Vec<Case>,
    /// Each day, one range in this many may merge with the one below.
    #[arg(long)]
    pub merge_one_in: Option<NonZeroUsize>,
    /// The attacker can also stop honest nodes, and so chooses the cell that loses half of its own.
    #[arg(long)]
    pub stops_nodes: bool,
    /// The cluster begins without cells, and operators sign them on this day.
    #[arg(long)]
    pub migrate_on: Option<u32>,
    /// Runs each case this often, with one seed after another.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub seeds: u64,
}

/// One case for one size of set, with a run for each seed.
pub struct Row {
    pub nodes: usize,
    pub case: Case,
    pub runs: Vec<Run>,
}

pub struct Run {
    /// Majorities as a multiple of chance, at the start and after each day. A set that cells keep apart has next to none by
    /// chance, so it is compared with the mean set instead.
    pub daily: Vec<f64>,
    /// The majorities that chance gives this very set, at the end.
    pub by_chance: f64,
    /// At the end.
    pub held: Exposure,
    pub ever: Exposure,
    /// The most copies of the valuable key's range that the set ever had.
    pub of_valuable: usize,
    /// The set's copies as a multiple of its share: the most after any day.
    pub peak_share: f64,
    /// The same for the cluster's fullest node, at the end.
    pub fullest: f64,
    pub moves: u64,
    /// When approvers would first have warned of a full node or leaning moves, and of pairing.
    pub warned_ms: Option<Millis>,
    pub paired_ms: Option<Millis>,
}

impl Run {
    fn new(size: Size, nodes: usize, case: Case, plan: &Plan) -> Self {
        let start =
            if plan.migrate_on.is_some() { Size { cell_size: Some(0), ..size } } else { size }.testbed();
        let owned = Owned::pick(&start.map, plan.pick, nodes, size.seed);
        let migration =
            plan.migrate_on.map(|day| (day, size.cell_size.unwrap_or(start.map.charter().usual_cell_size())));
        let mut world = World::new(size, start, owned.clone(), case.tactics());
        (world.stops_nodes, world.migration) = (plan.stops_nodes, migration);
        let multiple = |world: &World| {
            let [own, mean] =
                [Exposure::by_chance, Exposure::without_cells].map(|of| of(world.map(), &owned, size.ranges));
            world.held().majorities() / own.majorities().max(mean.majorities())
        };
        let (mut daily, mut peak_share) = (vec![multiple(&world)], 0.0f64);
        for day in 1..=plan.days {
            world.live(day);
            plan.merge_one_in.into_iter().for_each(|one_in| world.shrink(one_in.get()));
            daily.push(multiple(&world));
            peak_share = peak_share.max(share(world.map(), owned.nodes()));
        }
        let map = world.map();
        Self {
            by_chance: Exposure::by_chance(map, &owned, size.ranges).majorities(),
            held: world.held(),
            ever: world.ever_held(),
            of_valuable: world.most_copies_of(VALUABLE),
            fullest: map.charter().with_role(Role::Node).map(|node| share(map, &[node])).fold(0.0, f64::max),
            moves: map.moves_done(),
            warned_ms: world.warned_ms,
            paired_ms: world.paired_ms,
            peak_share,
            daily,
        }
    }

    pub fn at_end(&self) -> f64 {
        self.daily[self.daily.len() - 1]
    }

    pub fn at_peak(&self) -> f64 {
        self.daily.iter().copied().fold(0.0, f64::max)
    }
}

pub fn run(size: Size, plan: &Plan) -> Vec<Row> {
    let row = |(nodes, case)| {
        let run = |offset| Run::new(Size { seed: size.seed.wrapping_add(offset), ..size }, nodes, case, plan);
        Row { nodes, case, runs: (0..plan.seeds).into_par_iter().map(run).collect() }
    };
    let rows = plan.owned.iter().flat_map(|&nodes| plan.cases.iter().map(move |&case| (nodes, case)));
    rows.collect::<Vec<_>>().into_par_iter().map(row).collect()
}

pub fn table(rows: &[Row]) -> String {
    let mut table = String::from(
        "| Nodes | Case | Held at the end | Ever held | Majorities over chance: all seeds together, worst seed, worst day | Peak share | \
         Fullest node | Moves | Pairing reported | Filling reported | Valuable key |\n|---|---|---|---|---|---|---|---|---|---|---|\n",
    );
    for Row { nodes, case, runs } in rows {
        let mean = |of: &dyn Fn(&Run) -> f64| runs.iter().map(of).sum::<f64>() / runs.len() as f64;
        let most = |of: &dyn Fn(&Run) -> f64| runs.iter().map(of).fold(0.0, f64::max);
        let counts =
            |of: fn(&Run) -> Exposure| [0, 1, 2].map(|at| format!("{:.0}", mean(&|run| of(run).0[at])));
        let reported = |of: fn(&Run) -> Option<Millis>| {
            let days: Vec<Millis> = runs.iter().filter_map(|run| Some(of(run)? / DAY_MS + 1)).collect();
            days.iter().max().map_or("never".into(), |last| format!("{}, by day {last}", days.len()))
        };
        let cells = [
            counts(|run| run.held).join(" / "),
            counts(|run| run.ever).join(" / "),
            format!(
                "{:.2}, {:.2}, {:.2}",
                mean(&|run| run.held.majorities()) / mean(&|run| run.by_chance),
                most(&Run::at_end),
                most(&Run::at_peak)
            ),
            format!("{:.3}", most(&|run| run.peak_share)),
            format!("{:.3}", most(&|run| run.fullest)),
            format!("{:.0}", mean(&|run| run.moves as f64)),
            reported(|run| run.paired_ms),
            reported(|run| run.warned_ms),
            runs.iter().filter(|run| run.of_valuable >= 2).count().to_string(),
        ];
        writeln!(table, "| {nodes} | {} | {} |", case.title(), cells.join(" | "))
            .expect("a String takes every write");
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    fn month(rules: u32, pick: Pick, cases: &[Case]) -> Vec<Run> {
        months(1, rules, pick, cases)
    }

    fn months(seeds: u64, rules: u32, pick: Pick, cases: &[Case]) -> Vec<Run> {
        let plan = Plan {
            days: 16,
            owned: vec![8],
            pick,
            cases: cases.into(),
            seeds,
            merge_one_in: None,
            stops_nodes: false,
            migrate_on: None,
        };
        let rows = run(
            Size { nodes: 60, racks: 20, sites: 0, cell_size: None, pace: 0, ranges: 3_000, seed: 1, rules },
            &plan,
        );
        assert_eq!(crate::plot::svg(&rows).matches("<polyline").count(), cases.len());
        rows.into_iter().flat_map(|row| row.runs).collect()
    }

    #[test]
    fn in_a_small_cluster_the_attacker_gains_little_and_only_the_attacker_is_reported() {
        let runs = month(2, Pick::Random, &[Case::Honest, Case::Quiet, Case::Leaning, Case::Dismissed]);
        let [honest, quiet, bold, dismissed] = &runs[..] else { panic!() };
        assert_eq!((honest.warned_ms, bold.warned_ms.is_some()), (None, true));
        for attack in [quiet, bold, dismissed] {
            assert!(attack.at_peak() > 1.1 * honest.at_end(), "the attack must bite");
            assert!(attack.at_peak() < 1.5, "{:?}", attack.daily);
        }
    }

    #[test]
    fn in_cells_liars_gain_little_and_an_honest_coordinator_is_not_accused() {
        let [honest, lying] = &month(7, Pick::Random, &[Case::Honest, Case::Lying])[..] else { panic!() };
        assert_eq!((honest.warned_ms, honest.paired_ms, lying.warned_ms.is_some()), (None, None, true));
        assert!(lying.at_peak() > 1.1 * honest.at_peak() && lying.at_peak() < 1.72, "{:?}", lying.daily);
    }

    #[test]
    #[should_panic(expected = "times chance")]
    fn known_issue_they_gain_as_little_in_nine_more_seeds() {
        let peaks = Vec::from_iter(months(10, 7, Pick::Random, &[Case::Lying]).iter().map(Run::at_peak));
        assert!(peaks.iter().all(|&peak| peak < 1.72), "{peaks:.2?} times chance");
    }

    fn runs(size: Size, days: u32, migrate_on: Option<u32>, case: Case) -> Run {
        let (owned, cases) = (Vec::new(), Vec::new());
        let plan = Plan {
            days,
            owned,
            pick: Pick::Random,
            cases,
            seeds: 1,
            merge_one_in: None,
            stops_nodes: false,
            migrate_on,
        };
        Run::new(size, 8, case, &plan)
    }

    #[test]
    fn a_node_that_rounding_makes_full_is_relieved() {
        let size = Size {
            nodes: 120,
            racks: 30,
            sites: 3,
            cell_size: None,
            pace: 0,
            ranges: 2_400,
            seed: 1,
            rules: 7,
        };
        assert_eq!(runs(size, 2, None, Case::Honest).warned_ms, None);
    }

    /// Liars keep what they had, and the move is a second draw.
    #[test]
    fn a_move_into_cells_accuses_no_honest_coordinator_and_gives_liars_one_more_draw() {
        let size = Size {
            nodes: 60,
            racks: 20,
            sites: 0,
            cell_size: None,
            pace: 0,
            ranges: 3_000,
            seed: 1,
            rules: 7,
        };
        let [honest, lying] = [Case::Honest, Case::Lying].map(|case| runs(size, 7, Some(2), case));
        assert_eq!((honest.warned_ms, honest.paired_ms), (None, None));
        assert!(honest.moves > 6_000 && lying.at_peak() < lying.daily[1] + 1.25, "{:?}", lying.daily);
    }

    #[test]
    fn false_stalls_broke_the_windows_bound_only_under_the_first_rules() {
        let [first, second] =
            [1, 2].map(|rules| month(rules, Pick::Random, &[Case::FalseStalls])[0].at_peak());
        assert!(first > 3.0 && second < 2.0, "{first} and {second}");
    }
}
