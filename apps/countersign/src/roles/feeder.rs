//! `countersign feeder`. This thread runs the links to the nodes. The archive's writer has another, and consumers a third.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_backup::backup::cipher::IdentityFiles;
use countersign_backup::backup::secrecy::Secrecy;
use countersign_backup::backup::share::Share;
use countersign_backup::backup::vault::{S3, Vault};
use countersign_backup::feed::archive::Archive;
use countersign_backup::feed::limits::{BEAT_MS, REPORT_PLAIN_EVERY};
use countersign_backup::feed::server::Server;
use countersign_backup::feed::signed::Signer;
use countersign_backup::feed::streams::Streams;
use countersign_backup::feed::switch::Hosts;
use countersign_backup::feed::writer::{Note, Writer};
use countersign_feeder::{Event, Feeder};
use countersign_gateway::access::AccessLog;
use countersign_gateway::users;
use countersign_net::{descriptors, now};
use countersign_resp::Service;
use countersign_router::Router;
use countersign_router::records::Records;
use countersign_types::report::Kind;
use countersign_types::wire::routers::Serving;
use countersign_types::{Feature, Machine, PublicKey, Role, feed};
use rustix::fs::Mode;
use signal_hook::consts::SIGHUP;
use tokio::sync::watch;

use super::log::Log;
use super::readiness::{Readiness, STOPPING};
use super::router::TlsArgs;
use super::stop::SignalFlag;
use super::{ProcessArgs, dialling_network, open_files};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub process: ProcessArgs,
    /// The archive: a folder, or s3://BUCKET/PREFIX. All of a cluster's feeders need the same one
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Go on in this archive although another has taken the records through this beat. The log names it. This one then lacks any that it does not have
    #[arg(long, value_name = "BEAT")]
    give_up_through: Option<feed::Beat>,
    /// Gather only this share of the records, such as 2/3. The feed needs a feeder for every share
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    share: Share,
    // Only the first share's counts.
    #[command(flatten)]
    secrecy: Secrecy,
    /// Answer XREAD and XRANGE here, for all shares. Anything but a loopback address needs TLS
    #[arg(long, value_name = "IP:PORT", requires = "users")]
    listen: Option<SocketAddr>,
    /// The routers' users file. SIGHUP reads it again
    #[arg(long, value_name = "FILE", requires = "listen")]
    users: Option<PathBuf>,
    #[command(flatten)]
    identities: IdentityFiles,
    #[command(flatten)]
    tls: TlsArgs,
    #[command(flatten)]
    s3: S3,
}

pub fn run(args: &Args, log: Arc<Log>) -> Result<()> {
    let (mut stop, reload_wanted) = (args.process.watch_for_stop()?, SignalFlag::new(SIGHUP)?);
    let mut readiness = Readiness::start(&args.process.probes)?;
    let (given, identities) = (args.secrecy.given()?, args.identities.load()?);
    let (start, disk) = args.process.start(Role::Reader)?;
    let mut own_charter = super::OwnCharter::keep(&args.process.folder, &start)?;
    let (me, mut charter, mut network) =
        (start.identity.clone(), start.charter.clone(), dialling_network(&start)?);
    let share =
        feed::Share { index: u32::try_from(args.share.index - 1)?, count: args.share.count.try_into()? };
    let mut feeder =
        Feeder::new(Router::open(start, open_files(&disk, &stop)?, now())?, share, None, BEAT_MS);
    feeder.rest();
    feeder.given_up = args.give_up_through;

    let archive = Archive::new(crate::http::run(async { Vault::create(&args.to, &args.s3) })?, identities);
    let charter_path = &args.process.folder.charter;
    let recipients = match share.index {
        0 => {
            let newest = crate::http::run(archive.unchecked_end())?;
            args.secrecy.choose(charter_path, newest.as_ref().map(|it| &it.recipients[..]))?.names()
        }
        _ => given.map(|it| it.names()).unwrap_or_default(),
    };
    ensure!(
        args.listen.is_none() || archive.identities.opens(&recipients),
        "to serve an encrypted archive, give the --identity FILE of one of its --encrypt-to keys"
    );
    let is_left_plain =
        share.index == 0 && recipients.is_empty() && !args.secrecy.wants_plain(charter_path)?;
    let mut report_plain_at = is_left_plain.then(Instant::now);
    if is_left_plain {
        tracing::warn!("the archive is plain text; give --encrypt-to, or --plain if that is meant");
    }
    let streams = Arc::new(Streams::new(archive));
    share_with_group(&args.to);
    let (feeders, ended_keys, hosts) = Default::default();
    trust_feeders(&streams, [&feeders, &ended_keys], &hosts, &feeder);
    let ((tell, notes), waker) = (mpsc::channel(), network.waker());
    let writer = Writer {
        streams: streams.clone(),
        signer: Signer { cluster: me.cluster, key: me.key.clone() },
        feeders: feeders.subscribe(),
        ended_keys: ended_keys.subscribe(),
        hosts: hosts.subscribe(),
        share,
        recipients,
        reached: args.process.folder.data_dir.join("archived"),
        tell: Box::new(move |note| _ = (tell.send(note), waker.wake())),
    };
    crate::http::run(writer.check())?;
    let mut server = serve(args, &streams, &mut feeder.router, log)?;
    server.iter().for_each(|(_, serving, _)| feeder.router.set_serving(serving.clone()));
    let write =
        move || crate::http::run::<()>(async { writer.run().await }).expect("an event loop can be made");
    std::thread::Builder::new().name("archive".into()).spawn(write)?;

    let (mut events, mut verdict, mut stall) = (None, Err("it has yet to archive a beat"), None);
    while stop.requested().is_none() {
        let is_backed_up = pass_on(&mut feeder, &mut events);
        network.turn(
            &mut feeder,
            if is_backed_up { Duration::from_millis(1) } else { Duration::MAX },
            &mut |_, _| {},
        )?;
        for note in notes.try_iter() {
            match note {
                Note::Start { last, cut, is_copy, events: sender } => {
                    feeder.is_copy = is_copy;
                    feeder.start_again(last);
                    cut.into_iter().for_each(|cut| feeder.gather(cut));
                    events = Some(sender);
                }
                Note::Archived(cut) => {
                    feeder.archived(&cut);
                    verdict = Ok(());
                }
                Note::Gap(detail) => feeder.router.report_feed(now(), Kind::FeedGap, detail),
                Note::Verdict(latest) => verdict = latest,
            }
        }
        if !Arc::ptr_eq(&charter, feeder.charter()) {
            charter = feeder.charter().clone();
            trust_feeders(&streams, [&feeders, &ended_keys], &hosts, &feeder);
        }
        if let Some((server, serving, records)) = &mut server {
            if reload_wanted.take() {
                reload(args, server, serving, records);
                feeder.router.set_serving(serving.clone());
            }
            records.turn(&mut feeder.router, now(), network.outbox());
        }
        if readiness.is_due() {
            own_charter.follow(feeder.router.chain());
            if charter.has(Feature::PlainArchiveAlert)
                && report_plain_at.is_some_and(|at| at <= Instant::now())
            {
                report_plain_at = Some(Instant::now() + REPORT_PLAIN_EVERY);
                feeder.router.report_feed(
                    now(),
                    Kind::PlainArchive,
                    "the feed's archive is plain text".into(),
                );
            }
            if let (None, Some(reason)) = (std::mem::replace(&mut stall, feeder.stall()), &stall) {
                tracing::warn!(reason, "the feed waits for the nodes");
            }
            let verdict = match (charter.feeders.contains(&me.id), &stall) {
                (false, _) => Err("the charter does not list it among the feeders"),
                (_, Some(_)) => Err("it waits for the nodes"),
                _ => verdict,
            };
            readiness.review(verdict, me.id, &charter, network.outbox());
        }
    }
    readiness.set(STOPPING);
    server.iter_mut().for_each(|(.., records)| records.save(&mut feeder.router));
    Ok(())
}

/// Feeders with users of their own share a folder that passes its group on. All else that a feeder makes lies in its private
/// data folder, or is given a mode of its own.
fn share_with_group(archive: &str) {
    if rustix::fs::stat(archive)
        .is_ok_and(|it| Mode::from_raw_mode(it.st_mode).contains(Mode::SGID | Mode::RWXG))
    {
        rustix::process::umask(Mode::RWXO);
    }
}

/// Gives the writer as many events as it has room for, and returns whether it had too little.
fn pass_on(feeder: &mut Feeder, events: &mut Option<tokio::sync::mpsc::Sender<Event>>) -> bool {
    if events.take_if(|events| events.is_closed()).is_some() {
        feeder.rest();
    }
    let Some(events) = events else { return false };
    while let Ok(room) = events.try_reserve() {
        let Some(event) = feeder.poll() else { return false };
        room.send(event);
    }
    true
}

/// Old manifests stay, whatever becomes of their feeders' keys and of their places in the charter.
fn trust_feeders(
    streams: &Streams,
    [present, ended]: [&watch::Sender<Vec<PublicKey>>; 2],
    hosts: &watch::Sender<Hosts>,
    feeder: &Feeder,
) {
    let (charter, lineage) = (feeder.charter(), feeder.router.chain().ledger().lineage());
    let ever =
        BTreeSet::from_iter((0..=charter.number).flat_map(|number| lineage.as_of(number).feeders.clone()));
    let members = ever.into_iter().filter_map(|id| charter.member(id));
    let keys = members.flat_map(|member| member.former_keys.iter().chain([&member.key]));
    let keys = Vec::from_iter(keys.copied());
    // A reader that has left the feeders may join them again. And this one would call its own next manifest forged.
    let own = feeder.router.chain().identity().key.public();
    let has_ended = |key: &PublicKey| *key != own && charter.serving().all(|(_, member)| member.key != *key);
    let lost = keys.iter().copied().filter(|key| charter.has(Feature::EndedFeederKeys) && has_ended(key));
    ended.send_replace(lost.collect());
    streams.archive.trusted.set(lineage.cluster(), keys);
    let serving = charter.serving().filter(|(id, _)| charter.feeders.contains(id));
    present.send_replace(serving.map(|(_, member)| member.key).collect());
    hosts.send_if_modified(|hosts| std::mem::replace(hosts, Hosts::of(charter)) != *hosts);
}

fn serve(
    args: &Args,
    streams: &Arc<Streams>,
    router: &mut Router,
    log: Arc<Log>,
) -> Result<Option<(Arc<Server>, Serving, Records)>> {
    let Some((address, users)) = args.listen.zip(args.users.as_ref()) else { return Ok(None) };
    let users = users::load(users)?;
    let (users_digest, records) =
        (users::digest(&users), Records::open(router, users::accounts(&users), now()));
    let charter = router.chain().charter();
    let mut service = Service::new(users, u64::from_le_bytes(countersign_credentials::random()));
    service.access = AccessLog::new(log, false);
    let tls = args.tls.files().map(|files| files.load()).transpose()?;
    let certificate_expires_unix_ms = tls.as_ref().map(|it| it.expires_unix_ms);
    let server =
        Server::start(address, streams.clone(), service, tls, descriptors::spare(charter, Role::Reader) / 2)?;
    tracing::info!(%address, "serving consumers");
    Ok(Some((server, Serving { users_digest, certificate_expires_unix_ms, ..Serving::default() }, records)))
}

/// Each file stands alone: a botched renewal must not keep a removed user in.
fn reload(args: &Args, server: &Server, serving: &mut Serving, records: &mut Records) {
    let set_users = |users: Vec<_>| {
        serving.users_digest = users::digest(&users);
        records.set_users(users::accounts(&users));
        server.service().set_users(users)
    };
    let users = args.users.as_ref().map(|path| users::load(path).map(set_users));
    let in_force = server.tls().clone();
    let tls =
        args.tls.files().map(|files| files.renew(in_force.as_ref()).map(|tls| *server.tls() = Some(tls)));
    serving.certificate_expires_unix_ms = server.tls().as_ref().map(|it| it.expires_unix_ms);
    serving.reload_failures.clear();
    for (what, result) in [("users file", users), ("certificate", tls)] {
        match result {
            Some(Ok(())) => tracing::info!("read its {what} again"),
            Some(Err(error)) => {
                tracing::error!(%error, "the old {what} stays in force");
                serving.reload_failures.push(format!("The old {what} stays in force: {error}"));
            }
            None => {}
        }
    }
}
