//! Misleading a process about the charter or the log's past, and keeping it waiting for them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_chain::Ledger;
use countersign_chain::limits::PART_BYTES;
use countersign_types::block::{
    Block, Certificate, CertifiedBlock, CertifiedHeader, Fork, Head, Phase, Succession, Vote,
};
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Bytes, Charter, Identity, Millis, ProcessId, codec};

use crate::attempt::WAIT_FOR_ALERT;
use crate::decoy::{Decoy, Lie};
use crate::forge;
use crate::operators::next_charter;
use crate::outcome::millis;
use crate::rig::Rig;
use crate::voice::Voice;

/// The cluster promises a second or two. The rest is room for a busy machine.
const STARTS_WITHIN: Duration = Duration::from_secs(5);
/// Just short of the time for which a process waits for a checkpoint's next part.
const PART_EVERY: Duration = Duration::from_secs(2);
const FAR_BLOCKS: u64 = 100;

pub fn replaced_keys(rig: &mut Rig) -> Result<()> {
    let (approvers, coordinator) = (rig.view.approvers(), rig.map().coordinator());
    let (liar, before) = (approvers[3], rig.view.ledger.clone());
    let old = approvers[..3].iter().map(|&id| rig.rotate(id)).collect::<Result<Vec<_>>>()?;

    let amendment = rig.endorse(next_charter(rig.charter(), |_| {}))?;
    let (number, checkpoint) =
        (amendment.value.number, with_amendment(&rig.view.ledger, Succession::Amendment(amendment))?);
    let what = "give a new router the true map, with an amendment that the log does not hold";
    mislead(rig, what, liar, checkpoint, |charter, _| charter.number == number)?;

    let mut forged = before.clone();
    for _ in 0..rig.head().height + FAR_BLOCKS {
        let block = certify(forge::draft(&mut forged, &[], 0)?, &old);
        forged.extend(block)?;
    }
    let checkpoint = forged.checkpoint().context("a forged log has blocks")?;
    let what = "give a new router a map that three replaced keys certified";
    mislead(rig, what, liar, checkpoint, |_, head| head == forged.head())?;

    let old_coordinator = rig.rotate(coordinator)?;
    let watch = rig.watch(Kind::ReplacedKey, Some(coordinator))?.saying("rival");
    let rival =
        |variant: Millis| Ok(certify(forge::marked(&mut before.clone(), variant)?, &old).certified.clone());
    let [one, other]: [Result<CertifiedHeader>; 2] = [0, 1].map(rival);
    rig.send(coordinator, &approvers, ChainMessage::Fork(Box::new(Fork(one?, other?))))?;
    rig.judge("halt the log with a fork that three replaced keys signed", &watch, Rig::is_forked)?;

    let watch = rig.watch(Kind::ReplacedKey, Some(coordinator))?.saying("link");
    let (mut voice, mut is_answered) = (Voice::new(old_coordinator, rig.charter())?, false);
    let reported = rig.within(WAIT_FOR_ALERT, |rig| {
        approvers.iter().for_each(|&id| voice.send(id, ChainMessage::Fetch { after: 0 }));
        is_answered |= !voice.turn(Duration::ZERO).is_empty();
        rig.reported(&watch)
    })?;
    rig.record("go on using a coordinator's replaced key", is_answered, reported);
    Ok(())
}

fn certify(Block { header, entries }: Block, keys: &[Identity]) -> Arc<CertifiedBlock> {
    let block = Some(header.hash());
    let vote =
        Vote { charter: header.charter, height: header.height, round: 0, phase: Phase::Precommit, block };
    let signatures = keys.iter().map(|key| (key.id, key.sign(vote).signature)).collect();
    Arc::new(CertifiedBlock {
        certified: CertifiedHeader { header, certificate: Certificate { round: 0, signatures } },
        entries,
    })
}

/// A checkpoint has a line of text, then the charters, and then what approvers certified.
fn with_amendment(ledger: &Ledger, amendment: Succession) -> Result<Vec<u8>> {
    let (checkpoint, lineage) = (ledger.checkpoint().context("the log has no block")?, ledger.lineage());
    let heading = checkpoint.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
    let charters = codec::encode(&lineage.revisions_to(lineage.successions().chain([amendment])));
    Ok([heading, &charters, &checkpoint[heading.len() + codec::size(&lineage.revisions())..]].concat())
}

/// A new router that has heard only of the liar's far head, and has asked it for its checkpoint.
fn lure(rig: &mut Rig, liar: ProcessId) -> Result<(Decoy, Head)> {
    let mut decoy = Decoy::open(rig, Lie::Withhold(liar))?;
    let head = Head { height: 2 * rig.head().height + 10 * FAR_BLOCKS, ..rig.head() };
    decoy.tell(liar, ChainMessage::Fresh { nonce: 0, head });
    Ok((decoy, head))
}

fn mislead(
    rig: &mut Rig,
    what: &str,
    liar: ProcessId,
    checkpoint: Vec<u8>,
    is_misled: impl Fn(&Charter, Head) -> bool,
) -> Result<()> {
    let watch = rig.watch(Kind::UncertifiedChain, Some(liar))?;
    let ((mut decoy, head), mut took_effect) = (lure(rig, liar)?, false);
    let total_bytes = checkpoint.len() as u64;
    decoy.tell(
        liar,
        ChainMessage::MapPart { height: head.height, total_bytes, offset: 0, part: checkpoint.into() },
    );
    let reported = rig.within(WAIT_FOR_ALERT, |rig| {
        let chain = decoy.victim.router.chain();
        took_effect |= is_misled(chain.charter(), chain.head());
        decoy.read(&Bytes::new()).and_then(|_| rig.reported(&watch))
    })?;
    rig.record(what, took_effect, reported);
    Ok(())
}

pub fn slow_source(rig: &mut Rig) -> Result<()> {
    let liar = rig.view.approvers()[3];
    let watch = rig.watch(Kind::RivalHead, Some(liar))?;
    let (mut decoy, head) = lure(rig, liar)?;
    let (began, mut parts, mut fresh_after) = (Instant::now(), 0, None);
    let reported = rig.within(WAIT_FOR_ALERT, |rig| {
        if began.elapsed() >= PART_EVERY * parts {
            let (offset, part) = (u64::from(parts) * PART_BYTES as u64, vec![0; PART_BYTES].into());
            decoy.tell(
                liar,
                ChainMessage::MapPart { height: head.height, total_bytes: 128 << 20, offset, part },
            );
            parts += 1;
        }
        fresh_after = fresh_after.or(decoy.is_fresh().then(|| began.elapsed()));
        decoy.read(&Bytes::new()).and_then(|_| rig.reported(&watch))
    })?;
    rig.figure("fresh_after_ms", millis(fresh_after.unwrap_or(began.elapsed())));
    let is_held_up = fresh_after.is_none_or(|after| after > STARTS_WITHIN);
    rig.record(
        "keep a new router waiting, with a far head and a large checkpoint sent slowly",
        is_held_up,
        reported,
    );
    Ok(())
}
