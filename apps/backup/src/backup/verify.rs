//! `countersign backup verify`.

use std::path::PathBuf;

use anyhow::Result;
use countersign_tools::output::{note, plain};

use super::chain::Chain;
use super::cipher::IdentityFiles;
use super::manifest::Part;
use super::origin::{self, Form, Origin};
use super::progress::Progress;
use super::spare::Spare;
use super::vault::Vault;
use super::{Common, threads};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    place: String,
    #[command(flatten)]
    origin: Origin,
    #[command(flatten)]
    identities: IdentityFiles,
    /// Save the first key of each range in this file, so that a new cluster can start with the same ranges
    #[arg(long, value_name = "FILE")]
    split_keys: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
}

pub async fn run(Args { place, origin, identities, split_keys, common }: Args) -> Result<()> {
    split_keys.as_deref().map(countersign_tools::export_file::check_free).transpose()?;
    let (identities, vault) = (identities.load()?, Vault::open(&place, &common.s3)?);
    let (newest, has_identities) = (origin.load(&vault).await?, identities.are_given);
    let chain = Chain::load(vault, newest, identities).await?;
    let readable = chain.check_identities();
    if has_identities && readable.is_err() {
        return readable;
    }
    let parts = &chain.newest().manifest.parts;
    let progress = Progress::new("verifying", parts.len() as u64);
    let check = async |part: &Part| chain.check(part, &progress).await.map(|()| progress.add_range());
    threads::for_each(parts, common.parallel.into(), check)?;
    let mut unchecked = Vec::new();
    for (vault, backup) in chain.backups() {
        let form = origin::check_for_damage(vault, backup).await?;
        if form == Form::WithKey {
            Spare::check_for_damage(vault, backup).await?;
        }
        if form == Form::Withheld {
            note(format_args!("{vault} is too old to need a signature, and the store does not show one"));
        }
        let is_named = origin.signer().is_some() && backup.digest == chain.newest().digest;
        unchecked.extend((form == Form::WithoutKey && !is_named).then_some(vault));
    }
    if let Some(path) = split_keys {
        let starts: Vec<_> = parts.iter().skip(1).map(|part| part.span.start.clone()).collect();
        countersign_tools::split_keys::write(&path, &starts)?;
    }
    chain.newest().show("verified", common.json);
    // Version 0.3.0 made such chains.
    if let Some((key, base)) = chain.shuts_out(chain.newest().manifest.recipients()) {
        note(format_args!("{} cannot restore this alone, because it cannot open {base}", plain(key)));
    }
    for vault in unchecked {
        note(format_args!(
            "the signature of {vault} does not name its key; to check it, verify that with --signed-by"
        ));
    }
    if readable.is_err() {
        note("this checked the encrypted bytes; to show that they can be read, give --identity");
    }
    if !origin.is_given() {
        note("this found no damage; to rule out a deliberate change, give --digest or --signed-by");
    }
    Ok(())
}
