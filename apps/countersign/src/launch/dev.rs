//! `countersign dev`: a whole cluster on loopback, with the same encryption, checks and syncs as any other.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_backup::feed::archive::MANIFESTS;
use countersign_credentials::{CharterFile, Credentials, Manifest};
use countersign_types::{Charter, Failure, Member, Role};

use super::blueprint::{Blueprint, Draft, port_above};
use super::demo;
use super::probe::Probe;
use super::supervisor::{Interrupted, Settings, Supervisor};
use crate::folder::{DEFAULT_DIR, Folder, OBSERVER};
use crate::inspect::{Overview, Panel};
use crate::limits::DEV_MEMORY_BYTES;
use crate::limits::*;
use crate::output::{note, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The cluster's folder. If it holds a cluster, that one resumes [default: countersign-dev]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Routers listen from this port up
    #[arg(long, default_value_t = 6380, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    #[command(flatten)]
    settings: Settings,
    /// Show a rack being lost and repaired under load, in a temporary cluster, and exit
    #[arg(long)]
    demo: bool,
    #[command(flatten)]
    blueprint: Blueprint,
    /// Feeders, which keep the change feed in DIR/feed. The first answers XREAD on the port after the charter's last
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=64))]
    feeders: u8,
    /// Leave backups and the feed's archive unencrypted
    #[arg(long)]
    plain: bool,
}

pub fn run(args: Args) -> Result<()> {
    let scratch = (args.demo && args.dir.is_none()).then(tempfile::tempdir).transpose()?;
    let root = args.dir.as_deref().or(scratch.as_ref().map(|scratch| scratch.path()));
    let folder = Folder::new(root.unwrap_or(DEFAULT_DIR.as_ref()))?;
    match run_in(&folder, &args) {
        Err(error) if error.is::<Interrupted>() => Ok(()),
        Err(error) => {
            // The error may point to a log in there.
            let _kept = scratch.map(tempfile::TempDir::keep);
            Err(error)
        }
        Ok(()) => Ok(()),
    }
}

fn run_in(folder: &Folder, args: &Args) -> Result<()> {
    if args.demo {
        demo::check_blueprint(&args.blueprint)?;
    }
    let mut supervisor = Supervisor::claim(folder, folder)?;
    let charters = if folder.charter().exists() {
        args.blueprint.check_resumable(folder)?;
        if let Ok(password) = countersign_credentials::read_password(&folder.password()) {
            countersign_gateway::users::renew_first(&folder.users(), &password)?;
        }
        CharterFile::load(&folder.charter())?
    } else {
        args.blueprint.create(folder, drafts(&args.blueprint, args.port, args.feeders)?)?
    };
    ensure!(
        args.feeders == 0 || charters.lineage.newest().feeders.len() == usize::from(args.feeders),
        "the cluster in {} has another number of --feeders; leave that option out to resume it, or choose another --dir for \
         a new cluster",
        folder.root().display()
    );
    super::identity::provide(folder, args.plain)?;
    let members = local_members(folder, charters.lineage.newest(), args.port)?;
    let count = |role| members.iter().filter(|(member, _)| member.role == role).count();
    let (routers, memory) =
        (count(Role::Router), args.settings.memory_bytes(count(Role::Node), DEV_MEMORY_BYTES));
    for (member, listen) in members {
        supervisor.add(
            (member, charters.lineage.newest()),
            [listen, None],
            memory,
            &Default::default(),
            routers,
        )?;
    }
    super::adoption::adopt_young_nodes(folder, &charters)?;
    supervisor.start_all()?;

    let mut panel = Panel::new(Credentials::with_charters(&folder.key(OBSERVER), charters)?)?;
    let overview = wait_until_ready(&mut supervisor, &mut panel)?;
    wait_for_feed(&mut supervisor, folder)?;
    let (ranges, nodes, router) = (overview.ranges, overview.nodes.len(), supervisor.manifest.routers[0]);
    say(format_args!("ready: {ranges} ranges on {nodes} nodes, served at {router}"));
    if args.demo {
        return demo::run(&mut supervisor, &mut panel);
    }
    let (password, root) = (folder.password(), folder.root());
    say(format_args!("  connect:  REDISCLI_AUTH=$(cat {password:?}) valkey-cli -p {}", router.port()));
    if let Some(port) = supervisor.manifest.feed.map(|feed| feed.port()) {
        say(format_args!(
            "  feed:     REDISCLI_AUTH=$(cat {password:?}) valkey-cli -p {port} XREAD STREAMS feed: 0"
        ));
    }
    say(format_args!("  look:     countersign status --dir {root:?}"));
    say(format_args!("  load:     countersign bench --dir {root:?}"));
    say("  stop:     Ctrl-C. The same command resumes with the data whole.");
    supervisor.watch();
    Ok(())
}

/// The charter fixes the addresses, so a clash must be found before it is made.
fn drafts(blueprint: &Blueprint, router_port: u16, feeders: u8) -> Result<Vec<Draft>> {
    let (base, routers) = (usize::from(blueprint.base_port), usize::from(router_port));
    let listeners =
        blueprint.roles().iter().filter(|(role, _)| blueprint.listens(*role)).map(|it| it.1).sum::<usize>()
            + usize::from(feeders > 0);
    ensure!(
        routers >= base + listeners || routers + usize::from(blueprint.routers) <= base,
        "the cluster's own links take {listeners} ports from --base-port {base} up, which overlap the routers' \
         from --port {routers} up; move one of them"
    );
    let (mut drafts, mut taken) = (Vec::new(), 0);
    for (role, count) in blueprint.roles() {
        for index in 0..count {
            let mut draft = Draft::new(role, index, index % usize::from(blueprint.racks), blueprint.sites);
            if blueprint.listens(role) {
                draft.address = free_address(blueprint.base_port, taken, "--base-port")?.to_string();
                taken += 1;
            }
            drafts.push(draft);
        }
    }
    if feeders > 0 {
        free_address(blueprint.base_port, listeners - 1, "--base-port")?;
    }
    let feeder = |number| Draft { name: format!("feeder{number}"), ..Draft::new(Role::Reader, 0, 0, None) };
    Ok(drafts.into_iter().chain((1..=feeders).map(feeder)).collect())
}

fn free_address(first: u16, offset: usize, flag: &str) -> Result<SocketAddr> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port_above(first, offset, flag)?));
    TcpListener::bind(address).with_context(|| format!("cannot use {address}; choose another {flag}"))?;
    Ok(address)
}

/// The members whose keys the folder holds, and where each is to listen.
fn local_members<'a>(
    folder: &Folder,
    charter: &'a Charter,
    router_port: u16,
) -> Result<Vec<(&'a Member, Option<SocketAddr>)>> {
    let (mut members, mut routers) = (Vec::new(), 0);
    for (id, member) in charter.serving().filter(|(_, member)| folder.key(&member.name).exists()) {
        let listen = match member.role {
            Role::Node | Role::Approver => Some(countersign_net::resolve(&member.address)?[0]),
            Role::Router => {
                routers += 1;
                Some(free_address(router_port, routers - 1, "--port")?)
            }
            Role::Coordinator => None,
            Role::Reader if charter.feeders.first() == Some(&id) => {
                let ports =
                    charter.members.iter().filter_map(|it| it.address.rsplit_once(':')?.1.parse().ok());
                Some(free_address(ports.max().unwrap_or(router_port), 1, "--base-port")?)
            }
            Role::Reader if charter.feeders.contains(&id) => None,
            Role::Observer | Role::Reader => continue,
        };
        members.push((member, listen));
    }
    ensure!(routers > 0, "{} holds no router's key", folder.keys().display());
    Ok(members)
}

/// Waits until every range serves and every router answers. Fails if a process dies first.
pub(super) fn wait_until_ready(supervisor: &mut Supervisor, panel: &mut Panel) -> Result<Overview> {
    let (mut serving_since, mut last_progress) = (None, Instant::now());
    loop {
        supervisor.check()?;
        let awaited = match Overview::ask(panel) {
            Ok(overview) if overview.is_serving() => {
                let settled = serving_since.get_or_insert_with(Instant::now).elapsed() > SETTLE_WITHIN;
                match (overview.is_whole() || settled).then(|| probe_routers(&supervisor.manifest)) {
                    Some(Ok(())) => return Ok(overview),
                    Some(Err(error)) => format!("{error:#}"),
                    None => format!("{} ranges have a copy that is catching up", overview.under_replicated),
                }
            }
            Ok(overview) => format!("{} of {} ranges serve", overview.led(), overview.ranges),
            Err(error) => format!("{error:#}"),
        };
        if last_progress.elapsed() > PROGRESS_EVERY {
            last_progress = Instant::now();
            note(format_args!("starting: {awaited}"));
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// The feed begins with its first beat, and must lack no write that comes after `ready`.
fn wait_for_feed(supervisor: &mut Supervisor, folder: &Folder) -> Result<()> {
    let Some(address) = supervisor.manifest.feed else { return Ok(()) };
    while !folder.feed().join(MANIFESTS).exists() || TcpStream::connect(address).is_err() {
        supervisor.check()?;
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

fn probe_routers(manifest: &Manifest) -> Result<()> {
    let password = manifest.password.as_deref().unwrap_or_default();
    for &router in &manifest.routers {
        let answer = Probe::connect(router, password).and_then(|mut probe| probe.call(&["EXISTS", "ready"]));
        // A standby, or a cluster with an unfinished restore, is as ready as it gets without its operators.
        if !answer.as_ref().is_err_and(|error| error.to_string().contains(&Failure::Restoring.to_string())) {
            answer.with_context(|| format!("the router at {router} does not serve yet"))?;
        }
    }
    Ok(())
}
