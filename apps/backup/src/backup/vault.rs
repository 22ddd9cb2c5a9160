//! Where a backup or the feed's archive is kept: a folder, or a prefix in an S3-compatible store.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::fs::File;
use std::future::ready;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use countersign_types::Hash;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AwsCredential, Checksum};
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpErrorKind};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientOptions, GetOptions, GetResult, GetResultPayload, ObjectMeta, ObjectStore,
    ObjectStoreExt, RetryConfig, RetryError, StaticCredentialProvider,
};
use reqwest::Url;

use super::limits::*;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "S3 (credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY)")]
pub struct S3 {
    /// The store's address, such as https://s3.eu-west-1.amazonaws.com
    #[arg(long, value_name = "URL", env = "AWS_ENDPOINT_URL")]
    endpoint: Option<Url>,
    /// The bucket's region
    #[arg(long, env = "AWS_REGION", default_value = "us-east-1")]
    region: String,
    /// Reach an https:// store through this proxy. Variables such as HTTPS_PROXY are ignored
    #[arg(long, value_name = "URL")]
    proxy: Option<Url>,
}

#[derive(Clone)]
pub struct Vault {
    pub store: Arc<dyn ObjectStore>,
    place: String,
    s3: S3,
}

impl Vault {
    pub fn open(place: &str, s3: &S3) -> Result<Self> {
        let store: Arc<dyn ObjectStore> = match place.split_once("://") {
            Some((scheme, rest)) => {
                ensure!(scheme == "s3", "{place} is neither a folder nor s3://BUCKET/PREFIX");
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                // Only parsing takes the name as it is written, as other tools do.
                let prefix = Vec::from_iter(prefix.split('/').filter(|part| !part.is_empty())).join("/");
                let prefix =
                    object_store::path::Path::parse(prefix).with_context(|| format!("cannot use {place}"))?;
                Arc::new(PrefixStore::new(s3.bucket(bucket)?, prefix))
            }
            None => {
                ensure!(
                    Path::new(place).is_dir(),
                    "there is no folder {place}; name one that holds a backup or a feed"
                );
                Arc::new(
                    LocalFileSystem::new_with_prefix(place)?.with_fsync(true).with_automatic_cleanup(true),
                )
            }
        };
        Ok(Self { store, place: place.to_owned(), s3: s3.clone() })
    }

    /// The same, but a folder is made if it is missing.
    pub fn create(place: &str, s3: &S3) -> Result<Self> {
        if !place.contains("://") {
            countersign_tools::folder::create_private(Path::new(place))?;
        }
        Self::open(place, s3)
    }

    /// The backup of this name in the same folder or under the same prefix. A chain's backups lie side by side, so
    /// that they can be moved together, and so that no manifest can send its reader anywhere else.
    pub fn beside(&self, name: &str) -> Result<Self> {
        ensure!(Path::new(name).file_name() == Some(name.as_ref()), "{name:?} is not a backup's name");
        let place = locate(&self.place)?.with_file_name(name);
        Self::open(place.to_str().context("the folder's name is not text")?, &self.s3)
    }

    /// The name by which [`beside`](Self::beside) finds `place`.
    pub fn name_of_neighbour(&self, place: &str) -> Result<String> {
        let (own, other) = (locate(&self.place)?, locate(place)?);
        // A bucket's name is not one of these.
        let has_prefix = own.parent() != Some(Path::new("s3:"));
        let name = other.file_name().filter(|_| has_prefix && own.parent() == other.parent() && own != other);
        let name = name.and_then(|name| name.to_str()).map(str::to_owned);
        name.with_context(|| {
            format!("the base {place} must lie beside {self}, in one folder or under one prefix")
        })
    }

    /// Differs between a folder and a copy of it, whatever name each is reached by. It needs a `lasting` folder within. A place
    /// in S3 is known only by its bucket and prefix.
    pub fn whereabouts(&self, lasting: &str) -> Result<Hash> {
        if self.place.contains("://") {
            return Ok(Hash::of(
                "bucket",
                &Vec::from_iter(self.place.split('/').filter(|it| !it.is_empty())),
            ));
        }
        // The roots of two file systems often have the same number.
        let inode = |name| Path::new(&self.place).join(name).metadata().map(|it| it.ino());
        let inodes = inode("").and_then(|root| Ok((root, inode(lasting)?)));
        Ok(Hash::of("folder", &inodes.with_context(|| format!("cannot read {self}"))?))
    }

    /// Reads a whole object, if there is one of this name.
    pub async fn read(&self, name: &str, max_bytes: u64) -> Result<Option<Bytes>> {
        let Some(mut download) = self.download(name).await? else { return Ok(None) };
        ensure!(download.bytes <= max_bytes, "{name} of {self} is damaged: it is too long");
        let mut whole = Vec::new();
        while let Some(chunk) = download.next().await? {
            whole.extend_from_slice(&chunk);
        }
        Ok(Some(whole.into()))
    }

    /// Begins to read an object, if there is one of this name.
    pub async fn download<'a>(&'a self, name: &'a str) -> Result<Option<Download<'a>>> {
        let get = async || match self.store.get(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?)),
        };
        let Some(object) = persist(get).await.with_context(|| self.unreadable(name))? else {
            return Ok(None);
        };
        Ok(Some(Download { vault: self, name, bytes: object.meta.size, offset: 0, body: body(object) }))
    }

    /// The names of the objects in a folder. Some stores list a new object only after a while.
    pub async fn list(&self, folder: &str) -> Result<BTreeSet<String>> {
        self.list_some(folder, usize::MAX).await
    }

    /// The same, but no more than `most`. The whole place is the folder with no name.
    pub async fn list_some(&self, folder: &str, most: usize) -> Result<BTreeSet<String>> {
        Ok(self.sizes(folder, most).await?.into_keys().collect())
    }

    /// The same, each with its length.
    pub async fn sizes(&self, folder: &str, most: usize) -> Result<BTreeMap<String, u64>> {
        let list = async || {
            // Web consoles mark a folder with an empty object of its name.
            let is_content =
                |object: &ObjectMeta| ready(object.location.as_ref() != folder || object.size > 0);
            let objects = self.store.list(Some(&folder.into())).try_filter(is_content).take(most);
            Ok(objects.map_ok(|object| (object.location.to_string(), object.size)).try_collect().await?)
        };
        persist(list).await.with_context(|| format!("cannot list {self}"))
    }

    /// The last parts of the names of a folder's own objects and folders.
    pub async fn children(&self, folder: &str) -> Result<BTreeSet<String>> {
        let list = async || Ok(self.store.list_with_delimiter(Some(&folder.into())).await?);
        let listed = persist(list).await.with_context(|| format!("cannot list {self}"))?;
        let paths = listed.common_prefixes.iter().chain(listed.objects.iter().map(|object| &object.location));
        Ok(paths.filter_map(|path| path.filename()).map(str::to_owned).collect())
    }

    /// One that is gone already counts as deleted.
    pub async fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let names: Vec<_> = names.into_iter().map(|name| Ok(name.into())).collect();
        let results: Vec<_> = self.store.delete_stream(stream::iter(names).boxed()).collect().await;
        let mut errors = results.into_iter().filter_map(Result::err);
        let error = errors.find(|error| !matches!(error, object_store::Error::NotFound { .. }));
        error.map_or(Ok(()), Err).with_context(|| format!("cannot delete from {self}"))
    }

    /// Asks for the object by its name, and so knows of one that is not yet listed.
    pub async fn has(&self, name: &str) -> Result<bool> {
        Ok(self.download(name).await?.is_some())
    }

    fn unreadable(&self, name: &str) -> String {
        format!("cannot read {} of {self}", name.escape_debug())
    }

    pub async fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let bytes = Bytes::from(bytes);
        let written = persist(async || Ok(self.store.put(&name.into(), bytes.clone().into()).await?)).await;
        written.map(drop).with_context(|| format!("cannot write to {self}"))
    }
}

/// Repeats what fails in ways that the library does not mend: a reply that breaks off, a request that stays silent for
/// as long as the library would go on repeating it, an upload that the store no longer knows when it is asked again, and
/// one that it has timed out. S3 gives that the status of a bad request, and the library shows its code only as text.
pub async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let is_passing = |cause: &(dyn std::error::Error + 'static)| {
        cause.downcast_ref::<HttpError>().is_some_and(|it| it.kind() != HttpErrorKind::Connect)
            || cause
                .downcast_ref::<std::io::Error>()
                .is_some_and(|it| it.kind() == ErrorKind::NotFound && it.get_ref().is_some())
            || is_timed_out(cause)
    };
    let (mut first_failure, mut rest) = (None, REST);
    loop {
        match attempt().await {
            Err(error)
                if error.chain().any(is_passing)
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_FOR => {}
            outcome => return outcome,
        }
        tokio::time::sleep(rest).await;
        rest = (2 * rest).min(RETRY_AT_LEAST_EVERY);
    }
}

fn is_timed_out(cause: &(dyn std::error::Error + 'static)) -> bool {
    cause.to_string().contains("<Code>RequestTimeout</Code>")
}

/// Whether the store may come back by itself. The library calls almost every error generic, even those that last until
/// operators act, such as an expired token or a folder that may not be read.
pub fn is_outage(error: &anyhow::Error) -> bool {
    let is_refusal = |cause: &(dyn std::error::Error + 'static)| {
        let status = cause.downcast_ref::<RetryError>().and_then(RetryError::status);
        status.is_some_and(|it| {
            it.as_u16() < 500 && !matches!(it.as_u16(), 200..300 | 408 | 429) && !is_timed_out(cause)
        }) || cause
            .downcast_ref::<std::io::Error>()
            .is_some_and(|it| matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::NotADirectory))
    };
    matches!(error.downcast_ref(), Some(object_store::Error::Generic { .. }))
        && !error.chain().any(is_refusal)
}

/// An object that is being read. The library mends a broken body only in the first minutes of its request, and a
/// restore reads as slowly as the cluster takes the data in. Hashes show if the object changes meanwhile.
pub struct Download<'a> {
    vault: &'a Vault,
    name: &'a str,
    pub bytes: u64,
    offset: u64,
    body: BoxStream<'static, object_store::Result<Bytes>>,
}

impl Download<'_> {
    /// The next bytes. After a break it asks for the rest, and gives up only if that brings nothing.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let Self { vault, name, .. } = *self;
        if self.offset >= self.bytes {
            return Ok(None);
        }
        let mut chunk = self.body.try_next().await;
        if !matches!(chunk, Ok(Some(_))) {
            let rest = GetOptions { range: Some((self.offset..self.bytes).into()), ..GetOptions::default() };
            let found = persist(async || Ok(vault.store.get_opts(&name.into(), rest.clone()).await?)).await;
            self.body = body(found.with_context(|| vault.unreadable(name))?);
            chunk = self.body.try_next().await;
        }
        let chunk = chunk.with_context(|| vault.unreadable(name))?.with_context(|| vault.unreadable(name))?;
        self.offset += chunk.len() as u64;
        Ok(Some(chunk))
    }
}

/// The library would read a file 8 KiB at a time, each in another thread.
fn body(object: GetResult) -> BoxStream<'static, object_store::Result<Bytes>> {
    let GetResultPayload::File(file, _) = object.payload else { return object.into_stream() };
    let next = async |(file, unread): (File, Range<u64>)| {
        if unread.is_empty() {
            return Ok(None);
        }
        let read = move || {
            let mut chunk = vec![0; FILE_READ_BYTES.min(unread.end - unread.start) as usize];
            file.read_exact_at(&mut chunk, unread.start)?;
            let unread = unread.start + chunk.len() as u64..unread.end;
            std::io::Result::Ok(Some((chunk.into(), (file, unread))))
        };
        let failed =
            |error: std::io::Error| object_store::Error::Generic { store: "folder", source: error.into() };
        tokio::task::spawn_blocking(read).await.map_err(|error| failed(error.into()))?.map_err(failed)
    };
    stream::try_unfold((file, object.range), next).boxed()
}

/// A place as a path, which ends in the backup's own name.
fn locate(place: &str) -> Result<PathBuf> {
    if place.contains("://") {
        return Ok(place.trim_end_matches('/').into());
    }
    std::fs::canonicalize(place)
        .with_context(|| format!("there is no folder {place}; name one that holds a backup"))
}

impl Display for Vault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.place.fmt(f)
    }
}

impl S3 {
    /// Left to itself, the library would ask a cloud's metadata address for credentials and guess an endpoint.
    /// It is always given both, so it contacts nothing but the address that the operator named.
    fn bucket(&self, name: &str) -> Result<impl ObjectStore + use<>> {
        let variable = |name: &str| std::env::var(name).ok().filter(|value| !value.is_empty());
        let required =
            |name: &str| variable(name).with_context(|| format!("S3 needs credentials; set {name}"));
        ensure!(!name.is_empty(), "name a bucket, as in s3://BUCKET/PREFIX");
        let endpoint = self.endpoint.as_ref().context("S3 needs the store's address; give --endpoint URL")?;
        let credential = AwsCredential {
            key_id: required("AWS_ACCESS_KEY_ID")?,
            secret_key: required("AWS_SECRET_ACCESS_KEY")?,
            token: variable("AWS_SESSION_TOKEN"),
        };
        let client = countersign_tools::http::client(endpoint, self.proxy.as_ref())
            .context("cannot use --endpoint")?;
        let client = client.connect_timeout(CONNECT_WITHIN).read_timeout(MAX_SILENCE).http1_only().build()?;
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_endpoint(endpoint.as_str())
            .with_http_connector(OwnClient(client))
            .with_retry(RetryConfig {
                backoff: BackoffConfig { max_backoff: RETRY_AT_LEAST_EVERY, ..BackoffConfig::default() },
                max_retries: usize::MAX,
                retry_timeout: RETRY_FOR,
            })
            // A bucket with Object Lock takes no upload without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_region(&self.region)
            .with_bucket_name(name);
        Ok(builder.build()?)
    }
}

/// The library's own client would follow redirects and the proxy variables.
#[derive(Debug)]
struct OwnClient(reqwest::Client);

impl HttpConnector for OwnClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}
