//! Encryption to operators' [age](https://age-encryption.org) keys. Whoever takes a backup needs only the public ones.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use age::secrecy::ExposeSecret;
use age::{Identity, Recipient, pq, x25519};
use anyhow::{Context, Result};
use countersign_credentials::{check_private, read_text};

/// Each key under its own text. With none, nothing is encrypted.
pub struct Recipients(BTreeMap<String, Box<dyn Recipient + Send + Sync>>);

fn recipient<R>(text: &str) -> Option<(String, Box<dyn Recipient + Send + Sync>)>
where
    R: Recipient + FromStr + Display + Send + Sync + 'static,
{
    text.parse().ok().map(|key: R| (key.to_string(), Box::new(key) as _))
}

/// With the text of its public key.
fn identity(text: &str) -> Option<(String, Box<dyn Identity + Send + Sync>)> {
    let classic =
        || text.parse().ok().map(|key: x25519::Identity| (key.to_public().to_string(), Box::new(key) as _));
    text.parse()
        .ok()
        .map(|key: pq::Identity| (key.to_public().to_string(), Box::new(key) as _))
        .or_else(classic)
}

impl Recipients {
    /// The error never repeats a key, since it may be a secret one given by mistake.
    pub fn parse(keys: &[String]) -> Result<Self> {
        #[expect(deprecated, reason = "these are the keys that `age-keygen` makes by default")]
        let parse =
            |text: &str| recipient::<pq::Recipient>(text).or_else(|| recipient::<x25519::Recipient>(text));
        let keys = keys.iter().map(|key| parse(key.trim())).collect::<Option<_>>();
        let keys = Self(
            keys.context("--encrypt-to takes an age public key, which begins with age1; see `age-keygen`")?,
        );
        keys.encrypt(Vec::new())
            .context("give only post-quantum keys to --encrypt-to, or only classic ones")?;
        Ok(keys)
    }

    /// The same for the same keys, in whatever order they were given.
    pub fn names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    pub fn encrypt(&self, plain: Vec<u8>) -> Result<Vec<u8>> {
        if self.0.is_empty() {
            return Ok(plain);
        }
        let encryptor = age::Encryptor::with_recipients(self.0.values().map(|key| &**key as &dyn Recipient))?;
        let mut writer = encryptor.wrap_output(Vec::with_capacity(plain.len() + plain.len() / 64))?;
        writer.write_all(&plain)?;
        Ok(writer.finish()?)
    }
}

#[derive(Debug, clap::Args)]
pub struct IdentityFiles {
    /// A file from `key identity` or `age-keygen`, which opens what is encrypted. May be repeated. The one that `dev` has made for this user is tried too
    #[arg(long = "identity", value_name = "FILE")]
    identities: Vec<PathBuf>,
}

#[derive(Default)]
pub struct Identities {
    keys: BTreeMap<String, Box<dyn Identity + Send + Sync>>,
    /// An option has named them, so they are meant to open whatever is encrypted.
    pub are_given: bool,
}

/// Where this user keeps the key to which `dev`'s clusters encrypt, so that it outlasts their folders.
pub fn dev_identity_path() -> Option<PathBuf> {
    let named = std::env::var_os("XDG_CONFIG_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(named.or_else(|| Some(std::env::home_dir()?.join(".config")))?.join("countersign/dev-identity"))
}

impl IdentityFiles {
    pub fn load(&self) -> Result<Identities> {
        let mut keys = Identities::read(&self.identities)?.keys;
        // Most commands have no need of this one.
        keys.extend(dev_identity_path().and_then(|it| Identities::read(&[it]).ok()).unwrap_or_default().keys);
        Ok(Identities { keys, are_given: !self.identities.is_empty() })
    }
}

impl Identities {
    /// Makes the file if it is missing. Of two that do so at once, both get the first one's key.
    pub fn provide(path: &Path) -> Result<Self> {
        let make = || {
            let path = std::path::absolute(path)?;
            let folder = path.parent().unwrap_or(&path);
            countersign_tools::folder::create_private(folder)?;
            let mut draft = tempfile::NamedTempFile::new_in(folder)?;
            #[expect(deprecated, reason = "these are the keys that `age-keygen` makes by default")]
            let key = x25519::Identity::generate();
            writeln!(draft, "{}", key.to_string().expose_secret())?;
            draft.as_file().sync_all()?;
            _ = draft.persist_noclobber(&path);
            anyhow::Ok(std::fs::File::open(folder)?.sync_all()?)
        };
        (!path.exists()).then(make).transpose().with_context(|| format!("cannot make {}", path.display()))?;
        Self::read(&[path])
    }

    fn read(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let mut identities = BTreeMap::new();
        for path in paths.iter().map(AsRef::as_ref) {
            let text = read_text(path)?;
            let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
            let keys = lines.map(identity).collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty());
            let wrong = || format!("{} is not a plain identity file from `age-keygen`", path.display());
            identities.extend(keys.with_context(wrong)?);
            check_private(path)?;
        }
        Ok(Self { keys: identities, are_given: false })
    }

    pub fn public_keys(&self) -> Vec<String> {
        self.keys.keys().cloned().collect()
    }

    pub fn opens(&self, recipients: &[String]) -> bool {
        recipients.is_empty() || recipients.iter().any(|key| self.keys.contains_key(key))
    }

    /// `recipients` are those that it was encrypted to.
    pub fn decrypt(&self, recipients: &[String], stored: Vec<u8>) -> Result<Vec<u8>> {
        if recipients.is_empty() {
            return Ok(stored);
        }
        let (keys, mut plain) =
            (self.keys.values().map(|key| &**key as &dyn Identity), Vec::with_capacity(stored.len()));
        age::Decryptor::new_buffered(&stored[..])?.decrypt(keys)?.read_to_end(&mut plain)?;
        Ok(plain)
    }
}
