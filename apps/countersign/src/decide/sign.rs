//! `countersign review` and `countersign sign`. They open no connection.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use countersign_chain::Ledger;
use countersign_credentials::{CharterFile, load_key};

use super::proposal::Proposal;
use super::review::Review;
use crate::output::note;

#[derive(Debug, clap::Args)]
pub struct ReviewArgs {
    /// The file that `draft` wrote
    proposal: PathBuf,
    /// Your own copy of the charter file. The one from the ceremony will do
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    review: ReviewArgs,
    /// The operator's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl ReviewArgs {
    fn open(&self) -> Result<(Proposal, Ledger)> {
        Proposal::load(&self.proposal, &CharterFile::load(&self.charter)?)
    }
}

pub fn run_review(args: ReviewArgs) -> Result<()> {
    let (mut proposal, mut base) = args.open()?;
    Review::of(&mut proposal, &mut base).map(|review| review.show(args.json))
}

pub fn run(Args { review: args, key: key_path }: Args) -> Result<()> {
    let ((mut proposal, mut base), key) = (args.open()?, load_key(&key_path)?);
    let charter = base.map().charter();
    ensure!(
        charter.operators.contains(&key.public()),
        "the key in {} is not an operator's under charter {}; `countersign charter` lists them",
        key_path.display(),
        charter.number
    );
    proposal.sign(&key)?;
    let review = Review::of(&mut proposal, &mut base)?;
    proposal.save(&args.proposal)?;
    review.show(args.json);
    let next = if review.signers.len() < review.signers_needed {
        "pass it to the next operator"
    } else {
        "`submit` it"
    };
    note(format_args!("signed {}; now {next}", args.proposal.display()));
    Ok(())
}
