//! Whether a backup or the feed's archive is encrypted, and to whom. None is begun until operators have chosen.
//!
//! No key can be chosen for them: one that the cluster holds is lost with it, and a backup must outlast that.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use countersign_credentials::read_text;

use super::cipher::Recipients;

/// What the file of a standing choice holds in place of keys.
pub const PLAIN: &str = "plain";

#[derive(Debug, clap::Args)]
pub struct Secrecy {
    /// Encrypt to this age public key. If it is repeated, any one of the keys opens the data [default: those in the file
    /// `encrypt-to` beside the charter]
    #[arg(long, value_name = "KEY")]
    encrypt_to: Vec<String>,
    /// Store plain text, which shows every key and value to whoever can read the place
    #[arg(long, conflicts_with = "encrypt_to")]
    plain: bool,
}

/// The file with the choice for all commands that use this charter file.
pub fn standing_path(charter: &Path) -> PathBuf {
    charter.with_file_name("encrypt-to")
}

fn standing(path: &Path) -> Result<Option<Recipients>> {
    let Some(text) = path.exists().then(|| read_text(path)).transpose()? else { return Ok(None) };
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
    let recipients = match &Vec::from_iter(lines.map(str::to_owned))[..] {
        [] => None,
        [word] if word == PLAIN => Recipients::parse(&[]).ok(),
        keys => Recipients::parse(keys).ok(),
    };
    let wrong = || {
        format!("{} must hold age public keys of one kind, a line each, or the word {PLAIN}", path.display())
    };
    recipients.with_context(wrong).map(Some)
}

impl Secrecy {
    /// What the options say, if anything.
    pub fn given(&self) -> Result<Option<Recipients>> {
        (self.plain || !self.encrypt_to.is_empty()).then(|| Recipients::parse(&self.encrypt_to)).transpose()
    }

    /// Whether operators have asked for plain text, and not only been left with it.
    pub fn wants_plain(&self, charter: &Path) -> Result<bool> {
        Ok(self.plain || standing(&standing_path(charter))?.is_some_and(|it| it.names().is_empty()))
    }

    /// `earlier` are the recipients of the archive or the chain that is to go on. Only an option encrypts a plain one, or
    /// replaces all its keys, since whoever reads it then needs another.
    pub fn choose(&self, charter: &Path, earlier: Option<&[String]>) -> Result<Recipients> {
        if let Some(given) = self.given()? {
            return Ok(given);
        }
        let path = standing_path(charter);
        match (standing(&path)?, earlier) {
            (Some(standing), None) => Ok(standing),
            (Some(standing), Some(earlier)) if standing.names().iter().any(|it| earlier.contains(it)) => {
                Ok(standing)
            }
            // Callers refuse to add plain text to what is encrypted.
            (_, Some(_)) => Recipients::parse(&[]),
            (None, None) => bail!(
                "nothing was stored, since it would be plain text; run `countersign key identity FILE`, keep that file \
                 apart from the cluster, and give its public key as --encrypt-to or in {}. Or else give --plain",
                path.display()
            ),
        }
    }
}

#[test]
fn options_come_first_then_what_exists_and_then_the_standing_choice() {
    let folder = tempfile::tempdir().unwrap();
    let charter = folder.path().join("charter");
    let [ann, bob] = ["ann", "bob"]
        .map(|it| super::cipher::Identities::provide(&folder.path().join(it)).unwrap().public_keys());
    let choose = |encrypt_to: &[String], plain, earlier: Option<&[String]>| {
        let secrecy = Secrecy { encrypt_to: encrypt_to.to_vec(), plain };
        secrecy.choose(&charter, earlier).map(|it| it.names()).map_err(|it| it.to_string())
    };
    let set = |text: &str| std::fs::write(standing_path(&charter), text).unwrap();
    assert!(choose(&[], false, None).unwrap_err().contains("--plain"));
    assert_eq!([choose(&[], true, None), choose(&[], false, Some(&[]))], [Ok(vec![]), Ok(vec![])]);

    set(&format!("# Ann\n{}\n", ann[0]));
    assert_eq!([choose(&[], false, None), choose(&[], false, Some(&ann))], [Ok(ann.clone()), Ok(ann)]);
    assert_eq!([choose(&[], false, Some(&[])), choose(&[], false, Some(&bob))], [Ok(vec![]), Ok(vec![])]);
    assert_eq!(choose(&bob, false, Some(&[])), Ok(bob));
    for wrong in ["", "# plain", "age1"] {
        set(wrong);
        assert!(choose(&[], false, None).unwrap_err().contains("must hold"));
    }
    set("plain\n");
    assert_eq!(choose(&[], false, None), Ok(vec![]));
}
