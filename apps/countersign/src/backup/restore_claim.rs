//! The keys by which a restore keeps others out, and notes which parts it has written.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use countersign_types::command::{Answer, Command, Condition, Op, Reply, Value, Write};
use countersign_types::{Bytes, Hash, Span};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::cluster::Cluster;
use super::limits::*;

/// It holds the claim. With a part's number after it, it holds the same once that part is written.
const KEY: &str = "countersign:unfinished-restore";
/// A claim ends with this once its target has been found empty.
const READY: &str = " ready";

pub fn is_own(key: &[u8]) -> bool {
    key.starts_with(KEY.as_bytes())
}

fn part_key(number: usize) -> Bytes {
    format!("{KEY}:{number:08}").into()
}

pub struct Claim<'a> {
    cluster: &'a Cluster,
    /// Says what is being restored where, and then which attempt this is.
    value: Bytes,
}

fn taken() -> String {
    format!(
        "another restore into this cluster is running, or was interrupted; finish it with --resume, or give it up \
         by deleting what it wrote and the keys that begin with {KEY}"
    )
}

impl<'a> Claim<'a> {
    pub async fn take(cluster: &'a Cluster, job: Hash) -> Result<Self> {
        let attempt = hex::encode(countersign_credentials::random::<16>());
        let claim = Self { cluster, value: format!("{job} {attempt}").into() };
        claim.store(Condition::Absent).await.map(|()| claim)
    }

    /// The claim that there is, which must be for `job`.
    pub async fn find(cluster: &'a Cluster, job: Hash) -> Result<Option<Self>> {
        match cluster.insist(Command::One(Op::Get { key: KEY.into() })).await? {
            Reply::One(Value::Nil) => Ok(None),
            Reply::One(Value::Bytes(value)) if value.starts_with(job.to_string().as_bytes()) => {
                Ok(Some(Self { cluster, value }))
            }
            _ => bail!("the unfinished restore in this cluster is of another backup, or of other keys"),
        }
    }

    pub async fn check_free(cluster: &Cluster) -> Result<()> {
        let held = cluster.insist(Command::One(Op::Get { key: KEY.into() })).await?;
        ensure!(held == Reply::One(Value::Nil), taken());
        Ok(())
    }

    pub fn is_ready(&self) -> bool {
        self.value.ends_with(READY.as_bytes())
    }

    pub async fn make_ready(self) -> Result<Self> {
        let ready = Self { value: [&self.value, READY.as_bytes()].concat().into(), ..self };
        ready.store(Condition::Equal(self.value)).await.map(|()| ready)
    }

    async fn store(&self, condition: Condition) -> Result<()> {
        let expected =
            if let Condition::Equal(value) = &condition { Value::Bytes(value.clone()) } else { Value::Nil };
        let set =
            Write::Set { key: KEY.into(), value: self.value.clone(), condition, answer: Answer::Previous };
        let before = self.cluster.insist(Command::One(set.into())).await.context("nothing was restored")?;
        // A repeat finds its own value.
        ensure!([expected, Value::Bytes(self.value.clone())].map(Reply::One).contains(&before), taken());
        Ok(())
    }

    pub async fn note_written(&self, number: usize) -> Result<()> {
        self.cluster
            .insist(Command::One(Op::Set { key: part_key(number), value: self.value.clone() }))
            .await
            .map(drop)
    }

    /// Those of the parts that have not been written.
    pub async fn unwritten(&self, numbers: impl Iterator<Item = usize>) -> Result<Vec<usize>> {
        let written: BTreeSet<_> = self.notes().await?.into_iter().collect();
        Ok(numbers.filter(|&number| !written.contains(&part_key(number))).collect())
    }

    /// The claim goes last, so that a crash here can be resumed too.
    pub async fn release(self) -> Result<()> {
        let delete = async |key| {
            let delete = Write::DeleteIfEqual { key, value: self.value.clone() };
            let deleted = self.cluster.insist(Command::One(delete.into())).await;
            deleted.map(drop).with_context(|| format!("cannot delete the keys that begin with {KEY}"))
        };
        stream::iter(self.notes().await?).map(Ok).try_for_each_concurrent(DELETES_AT_ONCE, &delete).await?;
        delete(KEY.into()).await
    }

    async fn notes(&self) -> Result<Vec<Bytes>> {
        let pieces = self.cluster.export(Span::prefixed(format!("{KEY}:").as_bytes()), None);
        let items = pieces.map_ok(|piece| piece.items).try_concat().await?;
        Ok(items
            .into_iter()
            .filter(|item| item.value.as_ref() == Some(&self.value))
            .map(|item| item.key)
            .collect())
    }
}
