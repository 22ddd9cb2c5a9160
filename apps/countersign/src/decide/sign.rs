//! `countersign review` and `countersign sign`. They open no connection.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use countersign_chain::Ledger;
use countersign_credentials::{CharterFile, load_key};

use super::diff;
use super::proposal::Proposal;
use super::review::Review;
use crate::output::{note, say};
use crate::setup::slips::Allowed;

#[derive(Debug, clap::Args)]
struct Source {
    /// The file that `draft` wrote
    proposal: PathBuf,
    /// Your own copy of the charter file. The one from the ceremony will do, but the newest checks more
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    allowed: Allowed,
}

#[derive(Debug, clap::Args)]
pub struct ReviewArgs {
    #[command(flatten)]
    source: Source,
    /// Print only each step's number, and the processes that it cuts off until they restart
    #[arg(long, conflicts_with = "json")]
    steps: bool,
}

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The operator's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl Source {
    /// Also returns what the review must add, for want of a newer charter file.
    fn open(&self) -> Result<(Proposal, Ledger, Vec<String>)> {
        let file = CharterFile::load(&self.charter)?;
        let (proposal, base) = Proposal::load(&self.proposal, &file)?;
        let (filed, drafted_on) = (file.lineage.newest(), proposal.charter(&base));
        let mut unseen = Vec::new();
        if proposal.is_unbound() && drafted_on.number > filed.number {
            let operators: Vec<_> =
                drafted_on.operators.iter().map(|key| diff::operator(&drafted_on, key)).collect();
            unseen.push(format!(
                "your charter file ends at charter {}, so it cannot show that charter {} is the cluster's; with the \
                 newest file, `sign` checks that. Otherwise you also sign that the operators are {}",
                filed.number,
                drafted_on.number,
                operators.join(", ")
            ));
            let since = diff::between(filed, &drafted_on).into_iter().skip(1);
            unseen.extend(since.map(|line| format!("since your charter file: {line}")));
        }
        Ok((proposal, base, unseen))
    }
}

pub fn run_review(ReviewArgs { source, steps }: ReviewArgs) -> Result<()> {
    let (mut proposal, mut base, unseen) = source.open()?;
    let mut review = Review::of(&mut proposal, &mut base)?;
    review.assessment.warnings.extend(unseen);
    if steps {
        (1..).zip(&review.steps).for_each(|(step, names)| say(format_args!("{step} {}", names.join(" "))));
        return Ok(());
    }
    review.show(source.json);
    source.allowed.check(&review.assessment.slips)
}

pub fn run(Args { source: args, key: key_path }: Args) -> Result<()> {
    let ((mut proposal, mut base, unseen), key) = (args.open()?, load_key(&key_path)?);
    let charter = proposal.charter(&base);
    ensure!(
        charter.operators.contains(&key.public()),
        "the key in {} is not an operator's under charter {}; `countersign charter` lists them",
        key_path.display(),
        charter.number
    );
    proposal.sign(&key, &charter)?;
    let mut review = Review::of(&mut proposal, &mut base)?;
    review.assessment.warnings.extend(unseen);
    if let Err(slip) = args.allowed.check(&review.assessment.slips) {
        return Err(slip.context("nothing was signed; `review` shows the whole proposal"));
    }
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
