//! `countersign roll`: restarts the cluster a step at a time, through the operators' own command.
//!
//! It keeps no record of its progress. A process is done if it has run for less time than the roll has, so any machine
//! can resume a roll, and a command that restarted nothing is noticed.

mod descendants;
pub mod lease;
mod steps;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_chain::Ledger;
use countersign_credentials::random;
use countersign_credentials::units::parse_time;
use countersign_net::now;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::wire::roll::{Roll, Running};
use countersign_types::{Member, Millis, ProcessId, Role};
use rustix::process::Pid;
use serde_json::json;

use self::descendants::kill_with_descendants;
use self::lease::Lease;
use self::steps::Step;
use super::can_stop;
use super::selection::{self, Selection};
use crate::decide::maintenance::Window;
use crate::inspect::{Access, Needed, NoAnswer, Overview, Panel};
use crate::limits::*;
use crate::output::{date, note, say, say_json, word};
use crate::roles::stop::StopWatcher;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A shell command that restarts one process, such as 'ssh $NAME systemctl restart countersign-$ROLE@$NAME'.
    /// It also gets $RACK, and for a node or an approver $HOST
    #[arg(long, value_name = "COMMAND", required_unless_present = "dry_run")]
    exec: Option<String>,
    #[command(flatten)]
    only: Selection,
    /// Leave these processes alone, whether they run or not
    #[arg(long, value_name = "NAME", num_args = 1..)]
    skip: Vec<String>,
    /// Go on with the last roll: leave out what has been restarted since that began
    #[arg(long)]
    resume: bool,
    /// Stop if a step is not safe, or not done, after this long
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = parse_time)]
    within: Duration,
    /// A signed proposal from `draft maintenance`. Each rack is then held while it restarts, so that a reboot copies nothing
    #[arg(long, value_name = "FILE")]
    window: Option<PathBuf>,
    /// Only list the steps
    #[arg(long)]
    dry_run: bool,
    /// Print JSON at the end
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { exec, only, skip, resume, within, window, dry_run, json, access }: Args) -> Result<()> {
    ensure!(exec.as_ref().is_none_or(|it| !it.trim().is_empty()), "--exec is empty");
    ensure!(!within.is_zero(), "--within leaves the command no time");
    let mut panel = access.connect()?;
    let ledger = panel.ledger()?;
    let charter = ledger.map().charter().clone();
    let skipped = skip.iter().map(|name| selection::serving(&charter, name)).collect::<Result<Vec<_>>>()?;
    let watched = Vec::from_iter(steps::processes(&charter).filter(|id| !skipped.contains(id)));
    let mut chosen = if only.is_empty() { watched.clone() } else { only.members(&charter)? };
    chosen.retain(|id| !skipped.contains(id));
    for &id in &chosen {
        ensure!(
            watched.contains(&id),
            "{} is no node, approver, coordinator, router or feeder",
            charter.name(id)
        );
    }

    let nodes = Vec::from_iter(charter.with_role(Role::Node).filter(|id| chosen.contains(id)));
    let window = window.map(|path| Window::load(&path, &panel, &nodes)).transpose()?;

    let began_ms = if resume { resumed(&mut panel)? } else { now().unix_ms };
    let roll = Roll { id: u64::from_le_bytes(random()), began_ms };
    let exec = exec.filter(|_| !dry_run);
    let lease = exec.as_ref().map(|_| Lease::take(access.connect()?, roll)).transpose()?;
    let by_rack = Overview::ask(&mut panel)?.short_of_racks == 0;
    let (age_ms, running) = (now().unix_ms.saturating_sub(began_ms), ask_running(&mut panel)?);
    chosen.retain(|id| !resume || running.get(id).is_none_or(|it| it.uptime_ms > age_ms));
    let steps = steps::plan(&charter, &chosen, by_rack)?;

    if let Some((exec, lease)) = exec.zip(lease) {
        let (stop, restarted) = (StopWatcher::new(None)?.ending_with_terminal()?, BTreeMap::new());
        let mut roller =
            Roller { panel, ledger, lease, stop, roll, exec, within, watched, restarted, window, access };
        // The step that stopped a roll is no part of the resumed one, and each step begins by waiting for the others.
        if steps.is_empty() {
            let began = Instant::now();
            std::thread::sleep(LISTEN_FOR);
            roller.wait("no step is left", began, |roller| roller.trouble(&[], began))?;
        }
        for (index, step) in steps.iter().enumerate() {
            let (place, started) =
                (format!("[{}/{}] {}", index + 1, steps.len(), step.title), Instant::now());
            roller.take(step, &place).map_err(|error| {
                let held = roller
                    .window
                    .as_ref()
                    .map_or("", |_| ". A rack may be held until then, or until you `submit` the window");
                anyhow::anyhow!(
                    "stopped at {place}: {error:#}. Go on with the same command and --resume{held}"
                )
            })?;
            note(format_args!("{place}: ready after {:.1} s", started.elapsed().as_secs_f64()));
        }
        roller
            .hold(&[])
            .context("every step is done, but the last rack is still held; `submit` the window")?;
        panel = roller.panel;
    }
    let names = |step: &Step| Vec::from_iter(step.processes.iter().map(|&id| charter.name(id)));
    let versions = count_versions(&Overview::ask(&mut panel)?);
    if json {
        let steps = Vec::from_iter(steps.iter().map(names));
        say_json(&json!({ "done": !dry_run, "steps": steps, "versions": versions }));
    } else if dry_run {
        steps.iter().for_each(|step| say(names(step).join(" ")));
    } else {
        let versions =
            Vec::from_iter(versions.iter().map(|(version, count)| format!("{count} run {version}")));
        say(format_args!("restarted {} processes; {}", chosen.len(), versions.join(", ")));
    }
    Ok(())
}

fn resumed(panel: &mut Panel) -> Result<Millis> {
    let last = lease::last(panel)?.context("the approvers remember no roll; begin one without --resume")?;
    note(format_args!("resuming the roll that began at {}", date(last.roll.began_ms)));
    Ok(last.roll.began_ms)
}

struct Roller {
    panel: Panel,
    ledger: Ledger,
    lease: Lease,
    stop: StopWatcher,
    roll: Roll,
    exec: String,
    within: Duration,
    /// These must all be ready before and after each step.
    watched: Vec<ProcessId>,
    /// When each process that this run has restarted was found ready.
    restarted: BTreeMap<ProcessId, Instant>,
    window: Option<Window>,
    access: Access,
}

impl Roller {
    fn take(&mut self, Step { processes, .. }: &Step, place: &str) -> Result<()> {
        self.hold(processes)?;
        let began = Instant::now();
        std::thread::sleep(LISTEN_FOR);
        self.wait(place, began, |roller| {
            let mut obstacles = roller.trouble(&[], began)?;
            obstacles.extend(can_stop::ask_objections(
                &mut roller.panel,
                &mut roller.ledger,
                began,
                processes,
            )?);
            obstacles.extend((!roller.lease.is_held()?).then(|| "the lease has not been renewed".to_owned()));
            ensure!(roller.stop.requested().is_none(), "it was interrupted");
            Ok(obstacles)
        })?;

        // The wait may have used up the window.
        self.hold(processes)?;
        note(format_args!("{place}: restarting"));
        let began = Instant::now();
        self.execute(processes, began)?;
        self.wait(place, began, |roller| roller.trouble(processes, began))?;
        self.restarted.extend(processes.iter().map(|&id| (id, Instant::now())));
        Ok(())
    }

    /// With a window, has these processes' rack held, and no other.
    fn hold(&mut self, processes: &[ProcessId]) -> Result<()> {
        let Some(window) = &mut self.window else { return Ok(()) };
        if window.move_to(processes, self.within, &self.access)? {
            self.panel.catch_up(&mut self.ledger)?;
        }
        window.check_holds(processes, self.ledger.map().charter())
    }

    fn wait(
        &mut self,
        place: &str,
        began: Instant,
        obstacles: impl Fn(&mut Self) -> Result<Vec<String>>,
    ) -> Result<()> {
        let mut reported = began;
        loop {
            let obstacles = match obstacles(self) {
                // The command may have restarted this machine's way to them.
                Err(error) if error.is::<NoAnswer>() => error.to_string(),
                found => found?.join("; "),
            };
            if obstacles.is_empty() {
                return Ok(());
            }
            ensure!(began.elapsed() < self.within.max(ALL_HEARD_WITHIN), "{obstacles}");
            if reported.elapsed() >= PROGRESS_EVERY {
                reported = Instant::now();
                note(format_args!("{place}: waiting, as {obstacles}"));
            }
            ensure!(!self.stop.is_requested_within(WATCH_EVERY), "it was interrupted");
        }
    }

    /// What is wrong with the cluster, given that `restarting` were to start anew after `began`. Fails at once if a
    /// process that this run has restarted has ended since, as a faulty release would.
    fn trouble(&mut self, restarting: &[ProcessId], began: Instant) -> Result<Vec<String>> {
        let failing = Overview::ask(&mut self.panel)?.ranges_failing;
        let (asked, running) = (Instant::now(), ask_running(&mut self.panel)?);
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for id in &self.watched {
            let (name, running) = (self.panel.charter().name(*id), running.get(id));
            let uptime = running.map(|it| Duration::from_millis(it.uptime_ms));
            if let Some((uptime, ready_at)) = uptime.zip(self.restarted.get(id)) {
                let has_run_since = uptime + ALL_HEARD_WITHIN >= asked - *ready_at;
                ensure!(has_run_since, "{name} has started again by itself since its restart; see its log");
            }
            let state = match running {
                None => "these do not run (start them, or --skip them)",
                Some(_) if restarting.contains(id) && uptime > Some(began.elapsed()) => {
                    "the command has not restarted these"
                }
                Some(Running { is_ready: false, .. }) => "these are not ready",
                Some(_) => continue,
            };
            found.entry(state).or_default().push(name);
        }
        let found = found.into_iter().map(|(state, names)| format!("{state}: {}", names.join(" ")));
        Ok(found.chain((failing > 0).then(|| format!("{failing} ranges fail requests"))).collect())
    }

    /// Runs the command for all the processes at once. An interrupt does not reach it, since it could then leave a
    /// process stopped.
    fn execute(&self, processes: &[ProcessId], began: Instant) -> Result<()> {
        let charter = self.ledger.map().charter();
        let members = processes.iter().filter_map(|&id| charter.member(id));
        let children = Vec::from_iter(members.map(|member| (&member.name, self.spawn(member))));
        let mut failures = Vec::new();
        for (name, child) in children {
            if let Err(error) = child.and_then(|child| finish(child, began, self.within)) {
                failures.push(format!("the command for {name} {error:#}"));
            }
        }
        ensure!(failures.is_empty(), "{}", failures.join("; "));
        Ok(())
    }

    fn spawn(&self, Member { name, role, rack, address, .. }: &Member) -> Result<Child> {
        let host = address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let role = if *role == Role::Reader { "feeder".into() } else { word(role) };
        let mut command = Command::new("sh");
        command
            .args(["-c", &format!("trap '' INT\n{}", self.exec)])
            .stdin(Stdio::null())
            .stdout(std::io::stderr());
        command.envs([("NAME", &name[..]), ("ROLE", &role), ("RACK", rack), ("HOST", host)]);
        command.env(lease::OWN_ROLL, self.roll.id.to_string()).spawn().context("cannot start")
    }
}

fn finish(mut child: Child, began: Instant, within: Duration) -> Result<()> {
    loop {
        if let Some(status) = child.try_wait()? {
            ensure!(status.success(), "failed, with {status}");
            return Ok(());
        }
        if began.elapsed() >= within {
            // Left running, it might restart its process in the middle of a later step.
            kill_with_descendants(Pid::from_child(&child));
            bail!("did not end in time, and was killed; check that nothing that it began goes on elsewhere");
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// What each running process has told the approvers. A liar can make none seem newer, or ready.
fn ask_running(panel: &mut Panel) -> Result<BTreeMap<ProcessId, Running>> {
    let answers = panel.ask_all(Question::Running)?;
    let lists =
        answers.values().filter_map(|it| if let Answer::Running(list) = it { Some(list) } else { None });
    let merge = |(id, _)| {
        let said = Vec::from_iter(lists.clone().filter_map(|list| list.get(&id)));
        let uptime_ms = Needed(ENOUGH_APPROVERS).worst(&said, |it| it.uptime_ms)?.uptime_ms;
        let is_ready = said.iter().filter(|it| it.is_ready).count() >= ENOUGH_APPROVERS;
        Some((id, Running { uptime_ms, is_ready }))
    };
    Ok(panel.charter().serving().filter_map(merge).collect())
}

fn count_versions(overview: &Overview) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    let (nodes, others) = (overview.nodes.iter(), overview.others.iter());
    for version in nodes.flat_map(|it| &it.version).chain(others.flat_map(|it| &it.version)) {
        *counts.entry(version.clone()).or_default() += 1;
    }
    counts
}
