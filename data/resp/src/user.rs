//! Who may connect, and which keys they may touch.

use std::num::NonZeroU32;

use countersign_kv::Change;
use countersign_types::command::{AddOnly, Op};
use countersign_types::rate::{Allowance, SharedBucket, Terms};
use countersign_types::snapshot::{Manage, Owner};
use countersign_types::{Bytes, Failure, Hash, Span, keys};
use serde::{Deserialize, Serialize};

/// The user whom `AUTH password` names.
pub const DEFAULT_USER: &str = "default";
/// At the start of a prefix, this stands for any tag.
pub const ANY_TAG: &str = "{*}";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    pub salt: Hash,
    pub password_hash: Hash,
    pub read_only: bool,
    /// The user may touch only keys that begin with one of these. An empty list allows every key. See [`ANY_TAG`].
    pub prefixes: Vec<String>,
    /// The user may create keys, but never change or delete one.
    #[serde(default)]
    pub add_only: bool,
    /// The same, but only for keys that begin with one of these. See [`ANY_TAG`].
    #[serde(default)]
    pub write_once: Vec<String>,
    /// The user may run `DELRANGE`, unless any of its keys are protected from it.
    #[serde(default)]
    pub delete_spans: bool,
    /// Its commands give way to all other users'. The release before knows neither this nor a rate, so they are written only if set.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub background: bool,
    /// The most keys a second that its commands may name, on each router.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate: Option<NonZeroU32>,
    #[serde(skip)]
    pub spending: SharedBucket,
}

/// Why a request is beyond its user's rights.
#[derive(Debug)]
pub(crate) struct Denial {
    pub(crate) reason: &'static str,
    pub(crate) key: Bytes,
}

impl Denial {
    /// Rights are checked before lengths, so what is too long for a key is cut. It would flood the access log.
    fn new(reason: &'static str, key: &[u8]) -> Self {
        Self { reason, key: Bytes::copy_from_slice(&key[..key.len().min(keys::MAX_KEY_BYTES)]) }
    }
}

impl User {
    /// A user who may read and write every key. `salt` should be random. The hash is a fast one, because a
    /// router checks it on the thread that serves every client, so passwords must be long and random too.
    pub fn new(name: impl Into<String>, password: &[u8], salt: Hash) -> Self {
        let password_hash = hash_password(salt, password);
        let (read_only, prefixes, add_only, write_once, delete_spans) = Default::default();
        Self {
            name: name.into(),
            salt,
            password_hash,
            read_only,
            prefixes,
            add_only,
            write_once,
            delete_spans,
            background: false,
            rate: None,
            spending: SharedBucket::default(),
        }
    }

    pub(crate) fn has_password(&self, guess: &[u8]) -> bool {
        hash_password(self.salt, guess) == self.password_hash
    }

    /// Whether it is sure to have every right of `other`.
    pub(crate) fn covers(&self, other: &User) -> bool {
        let has_all = |more: &[String], fewer: &[String]| fewer.iter().all(|prefix| more.contains(prefix));
        self.read_only <= other.read_only
            && self.add_only <= other.add_only
            && self.delete_spans >= other.delete_spans
            && has_all(&other.write_once, &self.write_once)
            && (self.prefixes.is_empty()
                || (!other.prefixes.is_empty() && has_all(&self.prefixes, &other.prefixes)))
    }

    #[inline]
    pub fn has_terms(&self) -> bool {
        self.background || self.rate.is_some()
    }

    /// `None` for most users.
    #[inline]
    pub(crate) fn terms(&self) -> Option<Terms<'_>> {
        let allowance = self.rate.map(|per_s| Allowance { per_s, bucket: &self.spending });
        self.has_terms().then_some(Terms { is_background: self.background, allowance })
    }

    /// Whether it is shown what other users do. That names their keys, so it takes the right to read every key.
    pub(crate) fn sees_all(&self) -> bool {
        self.prefixes.is_empty()
    }

    /// Whether it is shown the requests of this user, who may be an earlier one of its name.
    pub(crate) fn sees(&self, other: &User) -> bool {
        let is_within = !other.sees_all() && other.prefixes.iter().all(|it| self.prefixes.contains(it));
        self.sees_all() || (self.name == other.name && is_within)
    }

    /// Gives the operation as this user may run it. Only a range's leader knows whether a write-once key exists,
    /// so that part of the check goes with the operation.
    pub(crate) fn authorize(&self, op: Op) -> Result<Op, Denial> {
        if self.read_only && op.writes() {
            return Err(Denial::new("this user may only read", op.key()));
        }
        op.keys().try_for_each(|key| self.check_key(key))?;
        if !self.add_only && self.write_once.is_empty() {
            return Ok(op);
        }
        let mut write_once = Vec::new();
        for (key, change) in countersign_kv::changes(&op) {
            let is_write_once = change.is_some() && self.is_write_once(key);
            if is_write_once && change == Some(Change::Delete) {
                return Err(Denial::new("this user may add this key, but not delete it", key));
            }
            write_once.push(is_write_once);
        }
        if !write_once.contains(&true) {
            return Ok(op);
        }
        let id = op.once_id().cloned();
        let write = op.into_write().expect("only a write changes a key");
        Ok(Op::AddOnly(Box::new(AddOnly { write_once, id, write })))
    }

    #[inline]
    pub(crate) fn check_key(&self, key: &[u8]) -> Result<(), Denial> {
        if self.prefixes.is_empty() || self.prefixes.iter().any(|prefix| begins_with(key, prefix)) {
            return Ok(());
        }
        Err(Denial::new("No permissions to access a key", key))
    }

    pub(crate) fn check_span(&self, span: &Span) -> Result<(), Denial> {
        let mut allowed = self.prefixes.iter().filter_map(|prefix| resolve(prefix, &span.start));
        if self.prefixes.is_empty() || allowed.any(|prefix| Span::prefixed(&prefix.concat()).covers(span)) {
            return Ok(());
        }
        Err(Denial::new("start and end must lie within one of this user's key prefixes", &span.start))
    }

    pub(crate) fn check_purge(&self, span: &Span) -> Result<(), Denial> {
        if self.read_only || self.add_only || !self.write_once.is_empty() || !self.delete_spans {
            return Err(Denial::new(
                "DELRANGE is only for a user that was added with --delete-spans",
                &span.start,
            ));
        }
        self.check_span(span)
    }

    /// Gives the command as this user may run it. A snapshot pauses everyone's writes, so it takes every key. One that
    /// is another's may be a backup's, so dropping that takes the right to delete every key.
    pub(crate) fn authorize_snapshots(&self, manage: Manage) -> Result<Manage, Denial> {
        let owner = Owner::user(&self.name);
        match manage {
            _ if !self.prefixes.is_empty() => {
                Err(Denial::new("only a user who may read every key can manage snapshots", &[]))
            }
            Manage::Create { life_ms, .. } => Ok(Manage::Create { life_ms, owner }),
            Manage::Drop(id) if id.owner() != owner && self.check_purge(&Span::default()).is_err() => {
                Err(Denial::new(
                    "this user did not make that snapshot, and only one that was added with --delete-spans may drop another's",
                    &[],
                ))
            }
            Manage::Drop(_) | Manage::List => Ok(manage),
        }
    }

    #[inline]
    pub(crate) fn is_write_once(&self, key: &[u8]) -> bool {
        self.add_only || self.write_once.iter().any(|prefix| begins_with(key, prefix))
    }

    pub(crate) fn keys(&self) -> Keys {
        Keys(self.prefixes.clone())
    }
}

/// The keys that a user's listings may show.
#[derive(Debug)]
pub(crate) struct Keys(Vec<String>);

impl Keys {
    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        self.0.is_empty() || self.0.iter().any(|prefix| begins_with(key, prefix))
    }

    /// Whether they lie among keys that the user may not know of.
    pub(crate) fn are_scattered(&self) -> bool {
        self.0.iter().any(|prefix| prefix.starts_with(ANY_TAG))
    }

    /// Disjoint spans, in order, that hold all of them. If they are scattered, those hold other keys too.
    pub(crate) fn spans(&self) -> Vec<Span> {
        if self.0.is_empty() {
            return vec![Span::default()];
        }
        let mut prefixes: Vec<_> =
            self.0.iter().map(|it| if it.starts_with(ANY_TAG) { "{" } else { it }).collect();
        prefixes.sort_unstable();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(*shorter));
        prefixes.into_iter().map(|prefix| Span::prefixed(prefix.as_bytes())).collect()
    }

    /// The failure of a listing, without the name of a key that may be another's.
    pub(crate) fn conceal(&self, failure: Failure) -> Failure {
        match failure {
            Failure::Disputed(_) if self.are_scattered() => Failure::Disputed("a key on its way".into()),
            failure => failure,
        }
    }

    /// What is left of a span once it has passed over the keys of its first tag that cannot be among these.
    pub(crate) fn skip_others(&self, span: Span) -> Option<Span> {
        let tag @ [b'{', .., b'}'] = keys::group(&span.start) else { return Some(span) };
        if !self.are_scattered() {
            return Some(span);
        }
        let own = self
            .0
            .iter()
            .filter_map(|prefix| resolve(prefix, tag))
            .map(|prefix| prefix.concat())
            .filter(|prefix| prefix.len() <= keys::MAX_KEY_BYTES)
            .map(|prefix| Span::prefixed(&prefix));
        let later_tags = Span::prefixed(tag).end.map(|start| Span { start, end: None });
        let parts =
            own.chain(later_tags).map(|part| part.intersection(&span)).filter(|part| !part.is_empty());
        Some(Span { start: parts.map(|part| part.start).min()?, end: span.end })
    }
}

/// The tag of `key` that the prefix stands for, if it takes any tag, and the rest of the prefix.
fn resolve<'a>(prefix: &'a str, key: &'a [u8]) -> Option<[&'a [u8]; 2]> {
    let Some(rest) = prefix.strip_prefix(ANY_TAG) else { return Some([&[], prefix.as_bytes()]) };
    let tag = keys::group(key);
    matches!(tag, [b'{', .., b'}']).then_some([tag, rest.as_bytes()])
}

fn begins_with(key: &[u8], prefix: &str) -> bool {
    resolve(prefix, key).is_some_and(|[tag, rest]| key[tag.len()..].starts_with(rest))
}

fn hash_password(salt: Hash, password: &[u8]) -> Hash {
    Hash::of("password", &(salt, password))
}
