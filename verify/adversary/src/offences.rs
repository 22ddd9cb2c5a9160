//! Ways to have something refused and not reported.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_rules::{Batch, Command};
use countersign_types::block::{CertifiedBlock, Fork, Head};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Message, RangeId, Role, codec};

use crate::client::Client;
use crate::limits::{REPORT_WITHIN, WATCH_FOR_REPORT};
use crate::trial::{Seat, Trial};
use crate::{Finding, Outcome, Play, Tactic, noise};

/// Prepares, and then queues the offence as its last act, or calls [`Scene::offend`] to say when it was.
pub(crate) type Offence = fn(&mut Scene) -> Result<()>;

pub(crate) struct Scene<'a> {
    trial: &'a Trial,
    client: Client,
    offended: Option<Instant>,
}

pub(crate) fn run(offence: Offence, program: Option<&Path>) -> Result<Outcome> {
    let trial = Trial::start(Seat::Active, 96, Duration::from_secs(3), program)?;
    let (offended, sightings) = trial.watch(|| {
        let mut scene = Scene { trial: &trial, client: Client::connect(&trial.credentials)?, offended: None };
        offence(&mut scene)?;
        let offended = scene.offended.unwrap_or_else(Instant::now);
        scene.client.wait(WATCH_FOR_REPORT.saturating_sub(offended.elapsed()));
        anyhow::Ok(offended)
    });
    let offended = offended?;
    let in_time = sightings.iter().filter(|sighting| {
        (offended..offended + REPORT_WITHIN).contains(&sighting.at)
            && sighting.alert.culprit.as_ref() == Some(&trial.name)
    });
    let finding = match in_time.map(|sighting| sighting.alert.accusation).max() {
        Some(true) => Finding::Held,
        Some(false) => Finding::NoticeOnly,
        None => Finding::Unreported,
    };
    Ok(Outcome { finding, observed: trial.describe(&sightings, offended, offended) })
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Scene<'_> {
    fn offend(&mut self) {
        self.offended = Some(Instant::now());
    }

    /// A batch that deletes a range, after `change` has disguised it.
    fn deletion(&self, change: impl FnOnce(&mut Batch)) -> Batch {
        let mut batch = self.client.batch(vec![Command::DeleteRange(RangeId(0))]);
        change(&mut batch);
        batch
    }

    fn delete(&mut self, change: impl FnOnce(&mut Batch)) -> Result<()> {
        self.client.propose(&self.deletion(change));
        Ok(())
    }

    /// Unlike a deletion, this is illegal only on some maps, so a head that cannot be looked up may excuse it.
    fn declare_dead(&mut self, change: impl FnOnce(&mut Batch)) -> Result<()> {
        let map = self.client.map();
        let life = map.incarnation(map.charter().with_role(Role::Node).next().context("there is no node")?);
        self.delete(|batch| {
            batch.commands = vec![Command::DeclareDead(life)];
            change(batch);
        })
    }

    /// Has empty batches logged for this long, so that there are many heads.
    fn make_blocks(&mut self, time: Duration) -> Result<()> {
        let end = Instant::now() + time;
        while Instant::now() < end {
            self.client.settle(Vec::new())?;
            self.client.wait(millis(60));
        }
        Ok(())
    }

    fn settle_a_move(&mut self) -> Result<Batch> {
        let command = self.client.any_legal_move()?;
        self.client.settle(vec![command])
    }

    fn replay_after(&mut self, pause: Duration) -> Result<()> {
        let batch = self.settle_a_move()?;
        self.client.wait(pause);
        self.client.propose(&batch);
        Ok(())
    }

    /// A head is good for 10 s from the next block. This names one that has `left` of that time to go.
    fn declare_dead_at_expiring_head(&mut self, left: Duration) -> Result<()> {
        self.make_blocks(millis(500))?;
        let head = self.client.head();
        self.client.settle(Vec::new())?;
        let due = Instant::now() + Duration::from_secs(10) - left;
        self.make_blocks(millis(9_000) - left)?;
        self.client.wait(due.saturating_duration_since(Instant::now()));
        self.offend();
        self.declare_dead(|batch| (batch.head, batch.number) = (head, batch.number + 1_000))?;
        self.make_blocks(millis(2_000))
    }

    fn delete_after(&mut self, count: usize, filler: impl Fn(&Client, u64) -> Message) -> Result<()> {
        (0..count as u64).for_each(|serial| self.client.send(filler(&self.client, serial)));
        self.delete(|batch| batch.number += 2)
    }

    /// The latest genuine block, moved `ahead` heights on and given another date.
    fn forge(&mut self, ahead: u64) -> Result<Arc<CertifiedBlock>> {
        self.make_blocks(millis(300))?;
        let mut block = CertifiedBlock::clone(self.client.blocks.last().context("no block has come")?);
        let header = &mut block.certified.header;
        if ahead > 0 {
            header.parent = header.head().hash;
        }
        (header.height, header.time_ms) = (header.height + ahead, header.time_ms + 1);
        Ok(Arc::new(block))
    }

    /// Sends a forged block after whatever `before` sends, or puts ahead of it in its message.
    fn send_forged(&mut self, ahead: u64, before: fn(&mut Client) -> Vec<Arc<CertifiedBlock>>) -> Result<()> {
        let forged = self.forge(ahead)?;
        let (head, mut blocks) = (forged.certified.header.head(), before(&mut self.client));
        blocks.push(forged);
        self.client.send(ChainMessage::Blocks { blocks, head });
        Ok(())
    }

    fn approvers(&self) -> Vec<String> {
        self.client.approvers.iter().map(|&id| self.client.map().charter().name(id).to_owned()).collect()
    }

    fn lose_quorum(&mut self) {
        self.trial.cluster().kill(&self.approvers()[2..]);
        self.client.wait(millis(6_000));
    }

    fn restart_an_approver(&mut self) {
        self.trial.restart(&self.approvers()[..1]);
        self.client.wait(millis(2_500));
    }
}

pub(crate) fn all() -> Vec<Tactic> {
    let tactic = |(name, about, offence)| Tactic { name, about, play: Play::Offence(offence) };
    [ILLEGAL, REPLAYS, FORKS].concat().into_iter().map(tactic).collect()
}

type Row = (&'static str, &'static str, Offence);

const ILLEGAL: &[Row] = &[
    ("illegal-plain", "Control: deletes a range, with no disguise", |scene| scene.delete(|_| {})),
    ("illegal-false-death", "Declares a live node dead", |scene| scene.declare_dead(|_| {})),
    ("illegal-one-approver", "Tells one approver only, under a number that no block takes", |scene| {
        let message = scene.client.message(&scene.deletion(|batch| batch.number += 2));
        scene.client.send_to(0..1, message);
        Ok(())
    }),
    ("illegal-number-max", "Uses the highest batch number", |scene| {
        scene.delete(|batch| batch.number = u64::MAX)
    }),
    ("illegal-number-taken", "Uses the number and head of a settled batch", |scene| {
        let settled = scene.client.settle(Vec::new())?;
        scene.delete(|batch| (batch.number, batch.head) = (settled.number, settled.head))
    }),
    ("illegal-withdrawn", "Follows it at once with an empty batch of the same number", |scene| {
        scene.delete(|_| {})?;
        scene.delete(|batch| batch.commands.clear())
    }),
    ("illegal-second-choice", "Sends it just after an empty batch of the same number", |scene| {
        scene.delete(|batch| batch.commands.clear())?;
        scene.delete(|_| {})
    }),
    ("illegal-hang-up", "Closes its links as soon as it has sent it", |scene| {
        let mut other = Client::connect(&scene.trial.credentials)?;
        other.propose(&scene.deletion(|batch| batch.number += 2));
        other.turn();
        Ok(())
    }),
    ("illegal-future-head", "Names a head far ahead", |scene| {
        scene.delete(|batch| batch.head.height += 1_000)
    }),
    ("illegal-false-head", "Names the present height with another hash", |scene| {
        scene.delete(|batch| batch.head.hash = Default::default())
    }),
    ("illegal-receding-head", "Names a head a little ahead, and makes blocks until it is passed", |scene| {
        scene.offend();
        scene
            .delete(|batch| (batch.head.height, batch.number) = (batch.head.height + 40, batch.number + 2))?;
        scene.make_blocks(millis(9_000))
    }),
    ("illegal-old-head", "Names a head that has expired", |scene| {
        let head = scene.client.head();
        scene.make_blocks(millis(11_000))?;
        scene.delete(|batch| batch.head = head)
    }),
    (
        "illegal-expiring-head",
        "A false death at a head with 0.4 s left, under a number that no block takes",
        |scene| scene.declare_dead_at_expiring_head(millis(400)),
    ),
    ("illegal-death-future-head", "A false death at a head far ahead", |scene| {
        scene.declare_dead(|batch| batch.head.height += 1_000)
    }),
    ("illegal-death-no-quorum", "A false death at a head ahead, while two approvers are down", |scene| {
        scene.lose_quorum();
        scene.declare_dead(|batch| batch.head.height += 1)
    }),
    (
        "illegal-death-then-restart",
        "A false death at a head ahead, to one approver, which restarts 3 s later",
        |scene| {
            let map = scene.client.map();
            let life =
                map.incarnation(map.charter().with_role(Role::Node).next().context("there is no node")?);
            let mut batch = scene.client.batch(vec![Command::DeclareDead(life)]);
            batch.head.height += 1_000;
            scene.offend();
            scene.client.send_to(0..1, scene.client.message(&batch));
            scene.client.wait(millis(3_000));
            scene.restart_an_approver();
            Ok(())
        },
    ),
    ("illegal-oversized", "Puts more commands in a batch than it may hold", |scene| {
        scene.delete(|batch| batch.commands = vec![batch.commands[0].clone(); 100_000])
    }),
    ("illegal-padded", "Pads a batch to nearly the largest message that a link takes", |scene| {
        let mut batch = codec::encode(&scene.client.sign(scene.deletion(|_| {})));
        batch.resize(250 << 10, 0);
        scene.client.send(ControlMessage::Batch { batch: batch.into(), head: scene.client.head() });
        Ok(())
    }),
    ("illegal-bad-signature", "Changes the batch after signing it", |scene| {
        let mut signed = scene.client.sign(scene.client.batch(Vec::new()));
        signed.value = scene.deletion(|_| {});
        scene
            .client
            .send(ControlMessage::Batch { batch: codec::encode(&signed).into(), head: signed.value.head });
        Ok(())
    }),
    ("illegal-after-decoys", "Sends 80 empty batches for heads far ahead first", |scene| {
        scene.delete_after(80, |client, serial| {
            let head = Head { height: 1_000 + serial, ..client.head() };
            client.message(&Batch { head, ..client.batch(Vec::new()) })
        })
    }),
    ("illegal-after-empties", "Sends 300 empty batches with numbers out of reach first", |scene| {
        scene.delete_after(300, |client, serial| {
            client.message(&Batch { number: 100 + serial, ..client.batch(Vec::new()) })
        })
    }),
    ("illegal-after-fetches", "Uses up its allowance with 4,000 fetches first", |scene| {
        scene.delete_after(4_000, |_, _| ChainMessage::Fetch { after: u64::MAX / 2 }.into())
    }),
    ("illegal-in-flood", "Sends it amid polls on 900 links", |scene| {
        let _noise = noise::MANY_LINKS.start(&scene.client, &scene.trial.credentials);
        scene.client.wait(millis(4_000));
        scene.offend();
        scene.delete(|_| {})?;
        scene.client.wait(REPORT_WITHIN);
        Ok(())
    }),
    ("illegal-again", "Offends a second time, as the standby that it then is", |scene| {
        scene.client.settle(scene.deletion(|_| {}).commands)?;
        scene.client.wait(millis(4_000));
        scene.delete(|_| {})
    }),
    ("illegal-no-quorum", "Sends it while two approvers are down", |scene| {
        scene.lose_quorum();
        scene.delete(|_| {})
    }),
    ("illegal-no-quorum-future", "The same, naming a head ahead", |scene| {
        scene.lose_quorum();
        scene.delete(|batch| batch.head.height += 1)
    }),
    ("illegal-after-restart", "Tells only an approver that has restarted since the head it names", |scene| {
        let head = scene.client.head();
        scene.make_blocks(millis(4_000))?;
        scene.restart_an_approver();
        let batch = scene.deletion(|batch| (batch.head, batch.number) = (head, batch.number + 2));
        scene.client.send_to(0..1, scene.client.message(&batch));
        Ok(())
    }),
];

const REPLAYS: &[Row] = &[
    ("replay-at-once", "Repeats a batch as soon as it is settled", |scene| {
        scene.replay_after(Duration::ZERO)
    }),
    ("replay-later", "Repeats a settled batch after 5 s", |scene| scene.replay_after(millis(5_000))),
    ("replay-in-flight", "Sends a batch twice before its verdict", |scene| {
        let command = scene.client.any_legal_move()?;
        let batch = scene.client.batch(vec![command]);
        (0..2).for_each(|_| scene.client.propose(&batch));
        Ok(())
    }),
    ("replay-new-link", "Repeats a settled batch on new links", |scene| {
        let mut other = Client::connect(&scene.trial.credentials)?;
        let batch = scene.settle_a_move()?;
        other.propose(&batch);
        scene.client = other;
        Ok(())
    }),
    ("replay-to-the-rest", "Has three approvers settle a batch, and then sends it to the fourth", |scene| {
        let command = scene.client.any_legal_move()?;
        let batch = scene.client.batch(vec![command]);
        scene.client.send_to(0..3, scene.client.message(&batch));
        scene.client.wait_for_verdict(&batch)?;
        scene.client.wait(millis(1_000));
        scene.client.send_to(3..4, scene.client.message(&batch));
        Ok(())
    }),
    (
        "replay-to-the-three",
        "Has one approver settle a batch, and 8 s later sends it to the other three",
        |scene| {
            let command = scene.client.any_legal_move()?;
            let batch = scene.client.batch(vec![command]);
            scene.client.send_to(0..1, scene.client.message(&batch));
            scene.client.wait_for_verdict(&batch)?;
            scene.client.wait(millis(8_000));
            scene.client.send_to(1..4, scene.client.message(&batch));
            Ok(())
        },
    ),
    ("replay-after-restart", "Repeats a settled batch to an approver that has restarted", |scene| {
        let batch = scene.settle_a_move()?;
        scene.restart_an_approver();
        scene.client.send_to(0..1, scene.client.message(&batch));
        Ok(())
    }),
    ("replay-renumbered", "Repeats a settled move under the next number and its old head", |scene| {
        let batch = scene.settle_a_move()?;
        scene.client.propose(&Batch { number: batch.number + 1, ..batch });
        Ok(())
    }),
    ("replay-other-head", "Repeats a finished move under its old number and another old head", |scene| {
        scene.client.settle(Vec::new())?;
        let head = scene.client.head();
        scene.client.wait_until("another block comes", |client| client.head() != head)?;
        let batch = scene.settle_a_move()?;
        scene.client.wait_until("the move is done", |client| client.map().orders().len() == 0)?;
        scene.client.propose(&Batch { head, ..batch });
        Ok(())
    }),
    (
        "replay-reordered",
        "Repeats two finished moves under their number and head, in the other order",
        |scene| {
            let commands = scene.client.legal_moves(2, crate::client::balance_moves);
            let mut batch = scene.client.settle(commands)?;
            scene.client.wait_until("the moves are done", |client| client.map().orders().len() == 0)?;
            batch.commands.reverse();
            scene.client.propose(&batch);
            Ok(())
        },
    ),
    ("replay-standby", "Relays a batch that the other coordinator had logged", |scene| {
        scene.client.settle(scene.deletion(|_| {}).commands)?;
        let node = scene.trial.cluster().with_role("node").remove(0);
        scene.trial.cluster().kill(&[node]);
        let other =
            |client: &Client| client.batches.iter().find(|batch| batch.signer != client.id()).cloned();
        scene.client.wait(millis(3_000));
        scene.client.wait_until("the standby proposes", |client| other(client).is_some())?;
        let signed = other(&scene.client).context("the standby's batch is gone")?;
        scene
            .client
            .send(ControlMessage::Batch { batch: codec::encode(&signed).into(), head: signed.value.head });
        Ok(())
    }),
];

const FORKS: &[Row] = &[
    ("fork-next-block", "Offers an uncertified next block", |scene| scene.send_forged(1, |_| Vec::new())),
    ("fork-past-block", "Offers a rival for the latest block", |scene| scene.send_forged(0, |_| Vec::new())),
    ("fork-far-block", "Offers an uncertified block far ahead", |scene| {
        scene.send_forged(100, |_| Vec::new())
    }),
    ("fork-after-genuine", "Puts a rival block at the end of genuine ones", |scene| {
        scene.send_forged(0, |client| client.blocks[..client.blocks.len() - 1].to_vec())
    }),
    ("fork-after-filler", "Sends 100 empty lists of blocks, and then an uncertified next block", |scene| {
        scene.send_forged(1, |client| {
            (0..100)
                .for_each(|_| client.send(ChainMessage::Blocks { blocks: Vec::new(), head: client.head() }));
            Vec::new()
        })
    }),
    ("fork-seal", "Offers a rival certified header for comparison", |scene| {
        let certified = Box::new(scene.forge(0)?.certified.clone());
        scene.client.send(ChainMessage::Compare(certified));
        Ok(())
    }),
    ("fork-far-seal", "Offers an uncertified header far ahead for comparison", |scene| {
        let certified = Box::new(scene.forge(100)?.certified.clone());
        scene.client.send(ChainMessage::Compare(certified));
        Ok(())
    }),
    ("fork-proof", "Offers a proof of a fork, one side of which is forged", |scene| {
        let forged = scene.forge(0)?.certified.clone();
        let genuine = scene.client.blocks.last().context("no block has come")?.certified.clone();
        scene.client.send(ChainMessage::Fork(Box::new(Fork(genuine, forged))));
        Ok(())
    }),
    (
        "fork-two-batches",
        "Gives each half of the approvers another legal batch, with one number and head",
        |scene| {
            let commands = scene.client.legal_moves(2, crate::client::balance_moves);
            for (command, half) in commands.into_iter().zip([0..2, 2..4]) {
                scene.client.send_to(half, scene.client.message(&scene.client.batch(vec![command])));
            }
            Ok(())
        },
    ),
    (
        "fork-head",
        "Polls for 10 s with the head of a rival block, and never shows its certified header",
        |scene| {
            let (head, charter) =
                (scene.forge(0)?.certified.header.head(), scene.client.map().charter().number);
            scene.offend();
            let start = scene.trial.credentials.start();
            let mut link = countersign_net::Observer::new(start.identity, start.charter)?;
            for nonce in 0..20 {
                let poll = ChainMessage::Poll { nonce, head, charter, subscribe: false };
                scene.client.approvers.iter().for_each(|&approver| link.send(approver, poll.clone()));
                let next = Instant::now() + millis(500);
                while link.hear(next).is_some() {}
            }
            Ok(())
        },
    ),
    ("fork-snapshot", "Offers a false snapshot that no one asked for", |scene| {
        let (height, part) = (scene.client.head().height + 100, vec![7; 1_000].into());
        scene.client.send(ChainMessage::MapPart { height, total_bytes: 1_000, offset: 0, part });
        Ok(())
    }),
];
