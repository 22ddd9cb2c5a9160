//! `countersign backup create`.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use countersign_tools::output::note;
use countersign_types::snapshot::Phase;
use countersign_types::{Feature, Role, Span, codec};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use object_store::ObjectStoreExt;
use tokio::sync::watch;

use super::chain::Chain;
use super::cipher::{Identities, Recipients};
use super::claim::claim;
use super::cluster::{Cluster, DataAccess, SnapshotGone};
use super::fingerprints::{Change, Fingerprint, FingerprintKey, Fingerprints};
use super::frames::Writer;
use super::limits::*;
use super::manifest::{Loaded, Manifest, Object, Part, Terms};
use super::packing::Packing;
use super::plan::{Deleted, Plan};
use super::progress::Progress;
use super::secrecy::Secrecy;
use super::share::Sharing;
use super::vault::{Vault, persist};
use super::{Common, agreement, origin, threads};

const PARTS: &str = "parts";
const FINGERPRINTS: &str = "fingerprints";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A new or empty folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Store only what has changed since this backup, which must lie beside the new one
    #[arg(long, value_name = "PLACE")]
    base: Option<String>,
    #[command(flatten)]
    secrecy: Secrecy,
    #[command(flatten)]
    sharing: Sharing,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    access: DataAccess,
}

pub async fn run(Args { to, base, secrecy, sharing, common, access }: Args) -> Result<()> {
    let given = secrecy.given()?.map(|it| it.names());
    let vault = if sharing.resume { Vault::open(&to, &common.s3)? } else { Vault::create(&to, &common.s3)? };
    let base = base.map(|place| vault.name_of_neighbour(&place)).transpose()?;
    let cluster = access.connect(&[Role::Reader, Role::Router]).await?;
    let plan = if sharing.begins() {
        let earlier = match &base {
            Some(name) => Some(Loaded::require(&vault.beside(name)?).await?.manifest),
            None => None,
        };
        let recipients =
            secrecy.choose(&access.charter_path()?, earlier.as_ref().map(Manifest::recipients))?;
        begin(&vault, base, &recipients, &cluster).await?
    } else {
        let look = async || match Loaded::read(&vault).await? {
            Some(finished) => Ok(Some(Err(finished))),
            None => Ok(Plan::load(&vault, &cluster).await?.map(Ok)),
        };
        let found = sharing.find(look).await?;
        match found
            .with_context(|| format!("no backup was begun in {vault}; empty it, and leave out --resume"))?
        {
            Ok(plan) => check_agreement(Some(&plan.terms), base, given).map(|()| plan)?,
            Err(finished) => {
                // Only a share with no ranges can come too late for its own backup.
                ensure!(
                    sharing.resume || sharing.own((0..finished.manifest.parts.len()).collect()).is_empty(),
                    "{vault} already holds a finished backup; give each backup a new place"
                );
                origin::check_signature(&vault, &finished, cluster.key.public()).await?;
                check_agreement(finished.manifest.terms.as_ref(), base, given)?;
                finished.show("already backed up", common.json);
                return Ok(());
            }
        }
    };
    ensure!(
        FingerprintKey::derive(&cluster.key, &plan.terms.recipients).name()
            == plan.terms.fingerprint_key_name,
        "an earlier release began this encrypted backup; take a new one, to another place"
    );
    let snapshot = plan.terms.snapshot;
    // The snapshot is open by now, so the answer covers it.
    let has_transacted = !matches!(access.tearing(""), Ok(None));
    let outcome =
        async { Job::new(plan, vault, cluster, has_transacted).await?.run(&sharing, &common).await };
    outcome.await.map_err(|error| match error.is::<SnapshotGone>() || error.is::<Deleted>() {
        true => error.context("the backup cannot be finished; take a new one, to another place"),
        false => error.context(format!(
            "the backup stopped; go on with --resume within an hour, after which its snapshot {snapshot} ends by itself"
        )),
    })
}

async fn begin(
    vault: &Vault,
    base: Option<String>,
    recipients: &Recipients,
    cluster: &Cluster,
) -> Result<Plan> {
    let key = FingerprintKey::derive(&cluster.key, &recipients.names());
    let base = match base {
        Some(name) => {
            let chain = load_base(vault, &name, recipients, cluster).await?;
            check_base_stored(&chain).await?;
            if let Some((key, base)) = chain.shuts_out(&recipients.names()) {
                bail!(
                    "{key} could not restore this backup, because it cannot open {base}; leave that key out, or take a full backup"
                );
            }
            if chain.newest().manifest.terms.as_ref().is_some_and(|it| it.fingerprint_key_name != key.name())
            {
                note(
                    "this stores every item again, since the base has other recipients or is of an earlier release",
                );
            }
            Some((name, chain.newest().digest))
        }
        None => None,
    };
    let claim = claim(vault).await?;
    let started_ms = countersign_net::now().unix_ms;
    let created = cluster.create_snapshot().await;
    if created.is_err() && vault.store.delete(&claim).await.is_err() {
        note(format_args!("empty {vault} before trying again"));
    }
    let (snapshot, spans) = created?;
    let fingerprint_key = recipients.encrypt(key.encode())?.into();
    let terms = Terms {
        snapshot,
        base,
        recipients: recipients.names(),
        fingerprint_key,
        fingerprint_key_name: key.name(),
    };
    let plan = Plan { cluster: cluster.id, started_ms, terms, spans };
    if let Err(error) = plan.save(vault, cluster).await {
        cluster.drop_snapshot(snapshot).await;
        return Err(error);
    }
    Ok(plan)
}

/// Those who join or resume a backup may repeat its options, but not change them.
fn check_agreement(terms: Option<&Terms>, base: Option<String>, given: Option<Vec<String>>) -> Result<()> {
    let planned = terms.and_then(|it| it.base.as_ref()).map(|(name, _)| name);
    ensure!(
        base.is_none() || base.as_ref() == planned,
        "the backup was begun with another --base, or with none"
    );
    ensure!(
        given.is_none_or(|given| given == terms.map_or(&[][..], |it| &it.recipients)),
        "the backup was begun with another --encrypt-to, or with none"
    );
    Ok(())
}

async fn load_base(vault: &Vault, name: &str, recipients: &Recipients, cluster: &Cluster) -> Result<Chain> {
    let vault = vault.beside(name)?;
    let base = Loaded::require(&vault).await?;
    let unfit = |why: &str| format!("nothing can build on {vault}, because {why}; take a full backup");
    let terms = base.manifest.terms.as_ref().with_context(|| unfit("it is from before 0.3.0"))?;
    ensure!(base.manifest.cluster == cluster.id, unfit("it is of another cluster"));
    origin::check_signature(&vault, &base, cluster.key.public())
        .await
        .with_context(|| unfit("it is not this key's"))?;
    ensure!(
        terms.recipients.is_empty() == recipients.names().is_empty(),
        "give --encrypt-to for all of a chain's backups, or for none"
    );
    let too_long = unfit("its chain is as long as one may be");
    let chain = Chain::load(vault, base, Identities::default()).await?;
    ensure!(chain.len() < MAX_CHAIN_LENGTH, too_long);
    Ok(chain)
}

/// A job that clears old files may have deleted any of the manifest's objects, and a copy may have cut one short.
async fn first_missing<'a>(vault: &Vault, manifest: &'a Manifest) -> Result<Option<&'a str>> {
    let mut listed = vault.sizes(PARTS, usize::MAX).await?;
    listed.extend(vault.sizes(FINGERPRINTS, usize::MAX).await?);
    for Object { name, bytes, .. } in manifest.parts.iter().flat_map(Part::objects) {
        if listed.get(name) != Some(bytes) && vault.download(name).await?.is_none_or(|it| it.bytes != *bytes)
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// Nothing could restore a backup whose bases are not all there.
async fn check_base_stored(base: &Chain) -> Result<()> {
    for (vault, Loaded { manifest, digest, .. }) in base.backups() {
        let is_there = match Loaded::read(vault).await? {
            Some(found) => found.with_digest(&super::manifest::text(*digest), vault).await?.is_some(),
            None => false,
        };
        if let Some(name) =
            if is_there { first_missing(vault, manifest).await? } else { Some("its manifest") }
        {
            bail!(
                "the base {vault} has lost all or part of {}; put that back, or take a full backup",
                name.escape_debug()
            );
        }
    }
    Ok(())
}

struct Job {
    plan: Plan,
    vault: Vault,
    cluster: Cluster,
    base: Option<Chain>,
    recipients: Recipients,
    key: FingerprintKey,
    has_transacted: bool,
}

impl Job {
    async fn new(plan: Plan, vault: Vault, cluster: Cluster, has_transacted: bool) -> Result<Self> {
        let recipients = Recipients::parse(&plan.terms.recipients)?;
        let (key, mut base) = (FingerprintKey::derive(&cluster.key, &plan.terms.recipients), None);
        if let Some((name, digest)) = &plan.terms.base {
            let chain = base.insert(load_base(&vault, name, &recipients, &cluster).await?);
            ensure!(
                chain.newest().digest == *digest,
                "the base {name:?} has been replaced since this backup began"
            );
        }
        Ok(Self { plan, vault, cluster, base, recipients, key, has_transacted })
    }

    async fn run(&self, sharing: &Sharing, common: &Common) -> Result<()> {
        let Self { plan, vault, cluster, .. } = self;
        let share = sharing.own((0..plan.spans.len()).collect());
        let outcome = match self.copy_all(&share, common).await {
            Ok(()) => self.finish(&share).await,
            Err(error) if error.is::<SnapshotGone>() => Err(error),
            Err(error) => return Err(error),
        };
        // Another run may have finished the backup, and then dropped the snapshot and deleted the completions.
        let Some(finished) = Loaded::read(vault).await? else {
            let left = outcome?;
            ensure!(left > 0, Deleted);
            sharing.show_unfinished(left, common.json);
            return Ok(());
        };
        ensure!(plan.led_to(&finished.manifest), Deleted);
        origin::check_signature(vault, &finished, cluster.key.public()).await?;
        cluster.drop_snapshot(plan.terms.snapshot).await;
        plan.remove(vault).await;
        finished.show("backed up", common.json);
        Ok(())
    }

    /// Gives each span of the share a completion.
    async fn copy_all(&self, share: &[usize], common: &Common) -> Result<()> {
        let Self { plan, vault, cluster, .. } = self;
        let mut own = plan.unfinished(vault).await?;
        own.retain(|number| share.binary_search(number).is_ok());
        let progress = Progress::new("backing up", own.len() as u64);
        let unread = watch::Sender::new(BTreeSet::from_iter(own.iter().copied()));
        let copy = async |number: usize| {
            match persist(|| self.copy(number, &progress)).await {
                // Another run has copied the span, and released it.
                Err(error) if error.is::<SnapshotGone>() && plan.is_complete(vault, number).await? => {}
                part => plan.add_completion(vault, number, part?, cluster).await?,
            }
            unread.send_modify(|unread| _ = unread.remove(&number));
            cluster.tend(plan.terms.snapshot, Phase::Release, plan.spans[number].clone()).await;
            progress.add_range();
            anyhow::Ok(())
        };
        let keep_lease = async || {
            let mut news = unread.subscribe();
            future::select(pin!(news.wait_for(BTreeSet::is_empty)), pin!(self.keep_lease(&unread))).await;
            Ok(())
        };
        // The first job keeps the lease, in a thread of its own.
        let jobs = Vec::from_iter([None].into_iter().chain(own.into_iter().map(Some)));
        threads::for_each(&jobs, 1 + usize::from(common.parallel), async |job| match *job {
            Some(number) => copy(number).await,
            None => keep_lease().await,
        })
    }

    /// Renews the snapshot in the spans that are still to be read. It never ends.
    async fn keep_lease(&self, unread: &watch::Sender<BTreeSet<usize>>) {
        let Self { plan, cluster, .. } = self;
        loop {
            let (started, numbers) = (Instant::now(), unread.borrow().clone());
            let renew =
                |number: usize| cluster.tend(plan.terms.snapshot, Phase::Renew, plan.spans[number].clone());
            stream::iter(numbers).for_each_concurrent(CHECKS_AT_ONCE, renew).await;
            tokio::time::sleep(
                (started.elapsed() * REST_PER_RENEWAL).clamp(RENEW_EVERY, RENEW_AT_LEAST_EVERY),
            )
            .await;
        }
    }

    /// Writes the manifest if every span has its completion, or else returns how many are left to other shares.
    async fn finish(&self, share: &[usize]) -> Result<usize> {
        let Self { plan, vault, cluster, .. } = self;
        let (own, mut left): (Vec<_>, Vec<_>) =
            plan.unfinished(vault).await?.into_iter().partition(|number| share.binary_search(number).is_ok());
        for number in own {
            ensure!(plan.is_complete(vault, number).await?, Deleted);
        }
        // By a listing that lags, two shares that end together would each leave the manifest to the other.
        while let Some(&number) = left.last() {
            if !plan.is_complete(vault, number).await? {
                return plan.check_under_way(vault, cluster).await.map(|()| left.len());
            }
            left.pop();
        }
        let own = plan.manifest(vault, cluster).await?;
        ensure!(first_missing(vault, &own).await?.is_none(), Deleted);
        if let Some(base) = &self.base {
            check_base_stored(base).await?;
        }
        let manifest = agreement::choose(own, plan, vault, cluster).await?;
        manifest.save(vault, &cluster.key).await.map(|()| 0)
    }

    async fn copy(&self, number: usize, progress: &Progress) -> Result<Part> {
        let span: &Span = &self.plan.spans[number];
        let mut unseen = match &self.base {
            Some(base) => base.fingerprints(span).await?,
            None => Fingerprints::default(),
        };
        // Two attempts to copy one span must not mix their objects.
        let attempt = hex::encode(countersign_credentials::random::<8>());
        // UNTIL-SIGNED: the release before could not read a compressed part.
        let packing = if self.cluster.rules.has(Feature::CompressedBackups) {
            Packing::Compressed
        } else {
            Packing::Plain
        };
        let ending = Part::ending(packing, self.has_transacted);
        let writer =
            |folder: &str| Writer::new(&self.vault, format!("{folder}/{number:08}-{attempt}{ending}"));
        let (mut items, mut fingerprints) = (writer(PARTS), writer(FINGERPRINTS));
        let mut pieces = pin!(self.cluster.export(span.clone(), Some(self.plan.terms.snapshot)));
        while let Some(mut piece) = pieces.try_next().await? {
            progress.add_bytes(piece.items.bytes().len() as u64);
            let added = self.key.keep_new(&mut piece.items, &mut unseen);
            if !added.is_empty() {
                items.push(self.recipients.encrypt(packing.pack(&piece.items))?).await?;
                fingerprints.push(codec::encode(&Change::Added(added))).await?;
            }
        }
        for removed in Vec::<Fingerprint>::from_iter(unseen).chunks(FINGERPRINTS_PER_FRAME) {
            fingerprints.push(codec::encode(&Change::Removed(removed.to_vec()))).await?;
        }
        let (items, fingerprints) = futures_util::try_join!(items.finish(), fingerprints.finish())?;
        Ok(Part { span: span.clone(), items, fingerprints: Some(fingerprints) })
    }
}
