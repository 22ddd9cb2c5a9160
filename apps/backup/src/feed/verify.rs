//! `countersign feed verify`.

use std::pin::pin;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use countersign_tools::output::{note, plain, say, say_json};
use countersign_types::PublicKey;
use futures_util::TryStreamExt;
use serde_json::json;

use super::archive::{Archive, Stored};
use super::dates::Located;
use super::limits::*;
use super::moment::{Moment, describe};
use crate::backup::cipher::IdentityFiles;
use crate::backup::vault::{S3, Vault};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The archive: a folder, or s3://BUCKET/PREFIX
    place: String,
    /// Require the signature of this public key, which `charter` lists for the first feeder. May be repeated, and any one will do
    #[arg(long, value_name = "KEY")]
    signed_by: Vec<PublicKey>,
    /// Check only what came after this time
    #[arg(long, value_name = "TIME")]
    since: Option<Moment>,
    #[command(flatten)]
    identities: IdentityFiles,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    s3: S3,
}

pub async fn run(Args { place, signed_by, since, identities, json, s3 }: Args) -> Result<()> {
    let archive = Archive::new(Vault::open(&place, &s3)?, identities.load()?);
    let (mut first, last) = archive.ends().await?;
    if !signed_by.is_empty() {
        archive.check_signer(&last, &signed_by)?;
    }
    if let Some(since) = since {
        let dates = archive.dates(first..=last.number, |it| it.has_just_passed(since)).await?;
        first = Located::new(since, &dates).surely_before().map_or(first, |it| it.number);
    }
    let first = archive.require(first).await?;
    // Feeders go on from the newest manifest's order, and delete it once there is a newer.
    if let Err(error) = archive.check_cut(&last).await
        && archive.next(&last).await?.is_none()
    {
        return Err(error);
    }
    let check =
        async |manifest: std::sync::Arc<Stored>| check_pieces(&archive, &manifest).await.map(|()| manifest);
    let mut manifests = pin!(archive.walk(first.number, &last).map_ok(check).try_buffered(PIECES_IN_FLIGHT));
    let (mut records, mut bytes, mut gaps) = (0, 0, Vec::new());
    while let Some(manifest) = manifests.try_next().await? {
        records += manifest.records();
        bytes += manifest.pieces().map(|piece| piece.stored_bytes).sum::<u64>();
        gaps.extend(manifest.gap().is_some().then_some(manifest));
    }

    if json {
        let beat = |it: &Stored| json!({ "beat": it.beat, "time_ms": it.fixed_ms, "gap": it.gap() });
        say_json(&json!({
            "cluster": last.cluster, "signed_by": last.signer.to_string(), "encrypted_to": last.recipients, "records": records,
            "bytes": bytes, "from": beat(&first), "to": beat(&last), "gaps": Vec::from_iter(gaps.iter().map(|it| beat(it))),
        }));
    } else {
        say(format_args!("verified {records} records, {}", ByteSize(bytes)));
        say(format_args!("source  cluster {}", last.cluster));
        say(format_args!("covers  {} to {}", describe(&first), describe(&last)));
        last.recipients.iter().for_each(|key| say(format_args!("for     {}", plain(key))));
        gaps.iter().for_each(|it| {
            say(format_args!("GAP     at {}: {}", describe(it), plain(it.gap().unwrap_or_default())))
        });
    }
    if !archive.identities.opens(&last.recipients) {
        note("this checked the encrypted bytes; to show that they can be read, give --identity");
    }
    if signed_by.is_empty() {
        note("this found no damage; to rule out a deliberate change, give --signed-by");
    }
    ensure!(
        gaps.is_empty(),
        "no restore can pass a gap; take a backup, and from then on verify --since its time"
    );
    Ok(())
}

async fn check_pieces(archive: &Archive, manifest: &Stored) -> Result<()> {
    for piece in manifest.pieces() {
        match !archive.identities.are_given && !archive.identities.opens(&manifest.recipients) {
            true => drop(archive.stored_piece(manifest, piece).await?),
            false => drop(archive.piece(manifest, piece).await?),
        }
    }
    Ok(())
}
