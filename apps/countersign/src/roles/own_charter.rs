//! The charter file that a process keeps for itself, so that operators need not copy each amendment to every host.
//!
//! The file that operators give it stays the root of trust, and no process writes to that one, which others may share. Its
//! own counts only while it goes on from that one, and every charter in it has operators' signatures. So the process can
//! only come to know more of which keys are void, and a newer or a contrary file from operators always wins.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Result;
use countersign_chain::{ChainClient, Start};
use countersign_credentials::{CharterFile, Credentials};
use countersign_net::now;
use countersign_types::Genesis;

use super::ownership::FolderArgs;
use crate::limits::SAVE_CHARTER_AGAIN_AFTER;

impl FolderArgs {
    fn own_charter(&self) -> PathBuf {
        self.own_charter.clone().unwrap_or_else(|| self.key.with_added_extension("charter"))
    }

    /// With the newest charters that it has on file.
    pub fn credentials(&self) -> Result<Credentials> {
        let given = CharterFile::load(&self.charter)?;
        // A process that has learned of its own retirement may still have to start, to erase its data.
        let own = continuation(&given, &self.own_charter())
            .and_then(|own| Credentials::with_charters(&self.key, own).ok());
        own.map_or_else(|| Ok(Credentials::with_charters(&self.key, given)?), Ok)
    }
}

fn continuation(given: &CharterFile, path: &Path) -> Option<CharterFile> {
    let own = path.exists().then(|| CharterFile::load(path))?;
    let own = own.inspect_err(|error| tracing::warn!(%error, "ignoring its own charter file")).ok()?;
    own.lineage
        .cluster()
        .eq(&given.lineage.cluster())
        .then_some(own)
        .filter(|own| own.lineage.includes(&given.lineage))
}

pub struct OwnCharter {
    genesis: Arc<Genesis>,
    filed_number: u32,
    writer: mpsc::Sender<CharterFile>,
}

impl OwnCharter {
    pub fn keep(folder: &FolderArgs, start: &Start) -> Result<Self> {
        let (path, (writer, files)) = (folder.own_charter(), mpsc::channel());
        thread::Builder::new().name("charter".into()).spawn(move || write_each(&files, &path))?;
        Ok(Self { genesis: start.genesis.clone(), filed_number: start.charter.number, writer })
    }

    /// Operators' signatures do not show that the log took a charter, so three approvers must have just confirmed the log.
    pub fn follow(&mut self, chain: &ChainClient) {
        let number = chain.map().charter().number;
        if number > self.filed_number && chain.is_fresh(now()) && !chain.forked() {
            self.filed_number = number;
            let lineage = chain.ledger().lineage().through(number);
            _ = self.writer.send(CharterFile { genesis: self.genesis.clone(), lineage });
        }
    }
}

fn write_each(files: &mpsc::Receiver<CharterFile>, path: &Path) {
    let mut unsaved = None;
    loop {
        match files.recv_timeout(SAVE_CHARTER_AGAIN_AFTER) {
            Ok(file) => unsaved = files.try_iter().last().or(Some(file)),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        match unsaved.as_ref().map_or(Ok(()), |file| file.update(path)) {
            Ok(()) => unsaved = None,
            Err(error) => {
                tracing::warn!(%error, "cannot keep its own charter file; name another place with --own-charter")
            }
        }
    }
}

#[test]
fn its_own_file_counts_only_if_it_goes_on_from_the_operators() {
    use countersign_testbed::{Testbed, genesis};
    use countersign_types::block::Succession;

    let file = |ranges, weights: &[u32]| {
        let genesis = genesis(3, 3, ranges);
        let (mut bed, mut file) = (Testbed::from_genesis(&genesis), CharterFile::new(genesis).unwrap());
        for &weight in weights {
            file.lineage
                .admit(Succession::Amendment(bed.amendment(|it| it.members[0].weight = weight)))
                .unwrap();
            bed.amend(|it| it.members[0].weight = weight);
        }
        file
    };
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    assert!(continuation(&file(1, &[]), &path).is_none());
    file(1, &[2, 3]).save(&path).unwrap();
    let given = [file(1, &[]), file(1, &[2]), file(1, &[9]), file(1, &[2, 3, 4]), file(2, &[])];
    assert_eq!(given.map(|it| continuation(&it, &path).is_some()), [true, true, false, false, false]);

    std::fs::write(&path, "a disk key").unwrap();
    let (writer, files) = mpsc::channel();
    writer.send(file(1, &[2])).unwrap();
    drop(writer);
    write_each(&files, &path);
    assert_eq!(std::fs::read(&path).unwrap(), b"a disk key");
}

#[test]
fn an_amendment_adds_only_what_it_changes_to_the_file() {
    use countersign_testbed::{Testbed, genesis};
    use countersign_types::block::Succession;
    use countersign_types::codec;

    let genesis = genesis(450, 30, 1);
    let (mut bed, mut file) = (Testbed::from_genesis(&genesis), CharterFile::new(genesis).unwrap());
    for weight in 2..22 {
        file.lineage.admit(Succession::Amendment(bed.amendment(|it| it.members[0].weight = weight))).unwrap();
        bed.amend(|it| it.members[0].weight = weight);
    }
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let whole = (file.lineage.cluster(), &file.genesis, Vec::from_iter(file.lineage.successions()));
    std::fs::write(&path, [b"countersign charter file 1\n", &codec::encode(&whole)[..]].concat()).unwrap();
    CharterFile::load(&path).unwrap().update(&path).unwrap();
    assert!(CharterFile::load(&path).unwrap().lineage.successions().eq(file.lineage.successions()));
    let (bytes, one_bytes) = (path.metadata().unwrap().len() as usize, codec::size(file.lineage.newest()));
    assert!(bytes < 2 * one_bytes, "{bytes} bytes, for a charter of {one_bytes}");
}
