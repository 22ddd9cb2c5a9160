//! One drill from start to end: a healthy cluster, checked load, the attack, and a healthy cluster again.

use anyhow::{Context, Result, ensure};
use countersign_credentials::random;
use countersign_testkit::{Load, LoadSpec, Routers};

use crate::Options;
use crate::drills::{Drill, approver, rack};
use crate::outcome::Outcome;
use crate::rig::Rig;

/// Eight for each range of a default cluster.
const KEYS: usize = 512;
const CLIENTS: usize = 2;

/// Fails only if the drill could not begin. Whatever goes wrong later is part of the outcome.
pub fn run(drill: &Drill, options: &Options) -> Result<Outcome> {
    let mut rig = Rig::open(options)?;
    ensure!(!rig.statuses()?.is_empty(), "no approver answers; is the cluster running?");
    rig.settle()?;
    countersign_testkit::watch_for_standstills();
    let load = if options.no_load { None } else { Some(start_load(&mut rig)?) };

    if options.with_approver {
        approver::collude(&mut rig);
    }
    let attack =
        if options.during_rack_loss { rack::during_loss(&mut rig, drill.run) } else { (drill.run)(&mut rig) };
    rig.habits.clear();
    let healing = rig.recover().and_then(|()| rig.settle());
    let checking = load.map_or(Ok(()), |load| finish_load(&mut rig, load));
    let errors = [attack, healing, checking].into_iter().filter_map(Result::err);
    rig.outcome.problems.extend(errors.map(|error| format!("{error:#}")));
    Ok(rig.outcome)
}

pub fn routers(rig: &Rig) -> Result<Routers> {
    let addresses = match &rig.options.routers[..] {
        [] => rig.folder.manifest().map(|manifest| manifest.routers).unwrap_or_default(),
        given => given.to_vec(),
    };
    ensure!(!addresses.is_empty(), "no router is known on this machine; give --routers, or --no-load");
    let routers = Routers { addresses, password: rig.folder.password()? };
    routers.try_connect(0).with_context(|| format!("cannot log in at {}", routers.addresses[0]))?;

    Ok(routers)
}

/// Starts clients whose every answer is checked for linearizability, and lets them fill their keys.
fn start_load(rig: &mut Rig) -> Result<Load> {
    // The checker starts from absent keys, so each run needs its own.
    let name = format!("drill-{:08x}", u32::from_le_bytes(random())).leak();
    let load =
        Load::against(routers(rig)?, LoadSpec { name, keys: KEYS, clients: CLIENTS, ..LoadSpec::default() });
    rig.until("writes are acknowledged", |_| {
        Ok((load.check().map_err(anyhow::Error::msg)?.writes >= KEYS as u64).then_some(()))
    })?;
    Ok(load)
}

fn finish_load(rig: &mut Rig, load: Load) -> Result<()> {
    let counts = load.conclude(rig.options.patience).map_err(anyhow::Error::msg);
    let counts = counts.inspect_err(|_| rig.record_unreported("lose or alter what clients wrote", true))?;
    let failed = counts.refused + counts.unknown;
    rig.outcome.figures.extend([
        ("reads", counts.reads),
        ("writes", counts.writes),
        ("failed_requests", failed),
    ]);
    Ok(())
}
