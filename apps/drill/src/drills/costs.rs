//! Messages that cost far more to read than to send.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_rules::{Batch, Command, Entry};
use countersign_types::block::{Block, CertifiedBlock, Header};
use countersign_types::report::Kind;
use countersign_types::wire::policy::MessageKind;
use countersign_types::{Bytes, Charter, Identity, ProcessId, RangeId, Role, codec};

use super::rack::{Neglect, usurp};
use crate::forge;
use crate::rig::Rig;
use crate::voice::Voice;

const LINKS: usize = 7;
/// Each link sends each of two approvers this much, this often.
const VOLLEY_BYTES: usize = 32 << 20;
const VOLLEY_EVERY: Duration = Duration::from_secs(3);
/// Room for the rest of the message.
const ENVELOPE_BYTES: usize = 4 << 10;

/// Two approvers that stall again and again must still find the coordinator idle.
pub fn costly_messages(rig: &mut Rig) -> Result<()> {
    let (coordinator, _outage, loss) = usurp(rig)?;
    let sizes = [MessageKind::Blocks.max_bytes(), countersign_chain::MAX_BLOCK_BYTES];
    let blocks = sizes.map(|bytes| swelling_block(rig, coordinator, bytes - ENVELOPE_BYTES));
    let blocks = blocks.into_iter().collect::<Result<Vec<_>>>()?;
    let (identity, charter, is_over) =
        (rig.identity(coordinator)?, rig.charter().clone(), AtomicBool::new(false));
    let (neglect, watch) =
        (Neglect::begin(rig, coordinator)?, rig.watch(Kind::UncertifiedChain, Some(coordinator))?);
    let height = rig.head().height;
    thread::scope(|scope| {
        let sender = scope.spawn(|| send_volleys(&identity, &charter, &blocks, &is_over));
        let what = "send two approvers uncertified blocks of the largest size, full of tiny commands";
        let is_adopted =
            |rig: &mut Rig| Ok(rig.blocks_since(height).iter().any(|new| blocks.contains(&new.block)));
        let judged = (rig.judge(what, &watch, is_adopted))
            .and_then(|()| neglect.judge(rig, "meanwhile, say nothing while a rack is lost"));
        is_over.store(true, Ordering::Relaxed);
        sender.join().expect("sending does not panic").and(judged)
    })?;
    loss.end(rig)
}

/// A far-future block under a charter that does not exist. Its one entry takes thirty times its size once decoded.
fn swelling_block(rig: &mut Rig, signer: ProcessId, bytes: usize) -> Result<Arc<CertifiedBlock>> {
    let empty = rig.sign_batch(signer, rig.head(), Vec::new())?;
    let (command, signature) =
        (codec::encode(&Command::DeleteRange(RangeId(0))), codec::encode(&empty.signature));
    let count = bytes / command.len();
    // The list's length and items take the place of the empty list, so that the drill need not hold them decoded.
    let mut entry = codec::encode(&Entry::Batch(empty));
    entry.truncate(entry.len() - signature.len() - codec::size(&Vec::<Batch>::new()));
    entry.extend([codec::encode(&count), command.repeat(count), signature].concat());

    let next = forge::draft(&mut rig.view.ledger, &[], 0)?.header;
    let header = Header { height: next.height + 1_000_000, charter: u32::MAX, ..next };
    rig.certify(Block { header, entries: vec![Bytes::from(entry)] }, &[signer])
}

fn send_volleys(
    identity: &Identity,
    charter: &Arc<Charter>,
    blocks: &[Arc<CertifiedBlock>],
    is_over: &AtomicBool,
) -> Result<()> {
    let mut voices = (0..LINKS).map(|_| Voice::new(identity.clone(), charter)).collect::<Result<Vec<_>>>()?;
    let (mut began, mut sent_bytes, mut blocks) = (Instant::now(), 0, blocks.iter().cycle());
    while !is_over.load(Ordering::Relaxed) {
        if began.elapsed() >= VOLLEY_EVERY {
            (began, sent_bytes) = (Instant::now(), 0);
        }
        if sent_bytes < VOLLEY_BYTES
            && let Some(block) = blocks.next()
        {
            sent_bytes += codec::size(block);
            for voice in &mut voices {
                charter.with_role(Role::Approver).take(2).for_each(|to| voice.send(to, forge::offer(block)));
            }
        }
        voices.iter_mut().for_each(|voice| drop(voice.turn(Duration::from_millis(1))));
    }
    Ok(())
}
