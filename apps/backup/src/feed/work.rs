//! How feeders share a beat. They have no links to each other, so they leave objects in the archive.
//!
//! The first feeder stores an *order*. Each of the others gathers its share of that, and stores a *receipt*. A receipt names
//! its order by hash, so one from before a restart never passes for part of a later beat. The first feeder then adds the manifest.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_feeder::Cut;
use countersign_types::{Hash, ProcessId, Signable};
use serde::{Deserialize, Serialize};

use super::archive::{Archive, Stored};
use super::manifest::Share;
use super::signed::{Opened, Signer};

pub const WORK: &str = "work";
const ORDER: &str = "order-";

#[derive(Serialize, Deserialize)]
pub struct Order {
    /// Of the manifest that it is for.
    pub number: u64,
    pub cut: Arc<Cut>,
    /// The cut before, if there are other shares.
    pub from: Option<Arc<Cut>>,
    pub shares: u32,
    /// The others encrypt as the first does, so that none can be left without the option.
    pub recipients: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub order: Hash,
    pub index: u32,
    pub share: Share,
}

impl Signable for Order {
    const PURPOSE: &'static str = "feed-order";
}

/// An order, and then its cut's witnesses. Earlier releases stored the order alone.
#[derive(Serialize, Deserialize)]
struct Witnessed(Order, BTreeSet<ProcessId>);

impl Signable for Witnessed {
    const PURPOSE: &'static str = "feed-order-2";
}

impl Order {
    pub fn signed(self, signer: &Signer) -> Vec<u8> {
        let witnesses = self.cut.witnesses.clone();
        signer.sign(&Witnessed(self, witnesses))
    }
}

impl Signable for Receipt {
    const PURPOSE: &'static str = "feed-receipt";
}

pub fn folder(number: u64) -> String {
    format!("{WORK}/{number}")
}

pub fn order_name(number: u64, order: Hash) -> String {
    format!("{}/{ORDER}{}", folder(number), hex::encode(order.0))
}

/// No feeder can go on without the newest manifest's order, so it is stored twice. Earlier releases stored only the first.
pub fn names_of_cut(number: u64, order: Hash) -> [String; 2] {
    [order_name(number, order), format!("{}/cut-{}", folder(number), hex::encode(order.0))]
}

pub fn receipt_name(order_name: &str, index: u32) -> String {
    format!("{order_name}.{index}")
}

/// Between manifests the first feeder keeps changing this object, so that neither a spare nor a standby takes over.
fn busy_name(number: u64) -> String {
    format!("{}/busy", folder(number))
}

impl Archive {
    pub async fn show_work(&self, number: u64) {
        _ = self.vault.write(&busy_name(number), countersign_credentials::random::<8>().to_vec()).await;
    }

    pub async fn sign_of_work(&self, number: u64) -> Option<bytes::Bytes> {
        self.vault.read(&busy_name(number), 64).await.unwrap_or_default()
    }

    pub async fn order(&self, name: &str) -> Result<Option<(Opened<Order>, Hash)>> {
        let join = |(Opened { value: Witnessed(mut value, witnesses), cluster, signer }, hash)| {
            Arc::make_mut(&mut value.cut).witnesses = witnesses;
            (Opened { value, cluster, signer }, hash)
        };
        match self.read(name).await {
            Ok(found) => Ok(found.map(join)),
            Err(error) => self.read(name).await.or(Err(error)),
        }
    }

    /// Where the newest manifest's beat ends.
    pub async fn cut_of(&self, newest: &Stored) -> Result<Arc<Cut>> {
        let [first, second] = names_of_cut(newest.number, newest.order);
        match self.cut_in(&first, newest).await {
            Err(error) => self.cut_in(&second, newest).await.or(Err(error)),
            sound => sound,
        }
    }

    /// Fails if either object that says so is damaged.
    pub async fn check_cut(&self, newest: &Stored) -> Result<()> {
        let [first, second] = names_of_cut(newest.number, newest.order);
        self.cut_in(&first, newest).await?;
        if self.vault.has(&second).await? {
            self.cut_in(&second, newest).await?;
        }
        Ok(())
    }

    async fn cut_in(&self, name: &str, newest: &Stored) -> Result<Arc<Cut>> {
        let found = self.order(name).await?.filter(|(_, hash)| *hash == newest.order);
        Ok(found.with_context(|| format!("{} is damaged: {name} is missing", self.vault))?.0.value.cut)
    }

    /// The names of a manifest's orders that have no receipt for this share.
    pub async fn open_orders(&self, number: u64, index: u32) -> Result<Vec<String>> {
        let names = self.vault.list(&folder(number)).await?;
        let is_open = |name: &&String| {
            name.contains(ORDER) && !name.contains('.') && !names.contains(&receipt_name(name, index))
        };
        Ok(names.iter().filter(is_open).cloned().collect())
    }

    pub async fn receipt(&self, number: u64, order: Hash, index: u32) -> Result<Option<Opened<Receipt>>> {
        let name = receipt_name(&order_name(number, order), index);
        let Some((receipt, _)) = self.read::<Receipt>(&name).await? else { return Ok(None) };
        ensure!(
            (receipt.value.order, receipt.value.index) == (order, index),
            "{name} of {} belongs elsewhere",
            self.vault
        );
        Ok(Some(receipt))
    }

    pub async fn clear_work(&self, number: u64) -> Result<()> {
        self.vault.delete(self.vault.list(&folder(number)).await?).await
    }
}
