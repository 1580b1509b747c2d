//! Where a backup is kept: a folder, or a prefix in S3, Google Cloud Storage or Azure.

use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Error, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use rustix::fs::Mode;
use sha2::{Digest, Sha256};
use tokio::io::AsyncWriteExt;
use url::Url;

use super::bucket;
use super::time::Time;

/// Begins the name of the empty file that says whose backups the place holds.
pub const LABEL: &str = "cluster-";
/// A large file travels in pieces of this size, so that a request which fails repeats little. S3 allows 10,000.
const PIECE_BYTES: usize = 16 << 20;
/// A full backup or a restore waits this long for a store that has stopped answering.
const LONGEST_OUTAGE: Duration = Duration::from_secs(30 * 60);
const QUICK_FAILURES: u32 = 3;
const READ_ATTEMPTS: u32 = 3;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The argument that names a backup.
#[derive(Clone, Debug)]
pub enum Place {
    Folder(PathBuf),
    Url(Url),
}

/// The files of a place, by their names within it.
#[derive(Clone)]
pub struct Store {
    files: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
}

/// A gzipped file on its way to a store, where it appears only once it is finished.
pub struct Upload {
    /// The caller appends to this, and then calls [`Upload::send`].
    pub unsent: Vec<u8>,
    gzip: GzEncoder<Vec<u8>>,
    hash: Sha256,
    writer: BufWriter,
}

impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Place, String> {
        // A script that has handled the URL as a path has already made one slash of the two.
        if text.split_once(":/").is_none_or(|(scheme, _)| scheme.contains('/')) {
            return if text.is_empty() { Err("it is empty".into()) } else { Ok(Place::Folder(text.into())) };
        }
        let is_usable = |url: &Url| {
            matches!(url.scheme(), "s3" | "gs" | "az")
                && url.host_str().is_some_and(|bucket| !bucket.is_empty())
                && (url.username(), url.password(), url.port()) == ("", None, None)
                && (url.query(), url.fragment()) == (None, None)
        };
        let url = Url::parse(text).ok().filter(is_usable);
        url.map(Place::Url).ok_or_else(|| {
            "that is a URL, but not s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX".into()
        })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Place::Folder(folder) => folder.display().fmt(formatter),
            Place::Url(url) => url.fmt(formatter),
        }
    }
}

impl Place {
    /// Makes the folder if it is missing. Only its owner can read it, or anything that the process makes from now on.
    pub fn create(&self) -> Result<Store> {
        if let Place::Folder(folder) = self {
            // The library has no setting for the modes of its files, and a folder that exists may be open to all.
            rustix::process::umask(Mode::RWXG | Mode::RWXO);
            let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
            made.with_context(|| format!("cannot make the folder {self}"))?;
        }
        self.open()
    }

    pub fn open(&self) -> Result<Store> {
        let open = || match self {
            Place::Folder(folder) => {
                fs::read_dir(folder)?;
                let files =
                    LocalFileSystem::new_with_prefix(folder)?.with_fsync(true).with_automatic_cleanup(true);
                anyhow::Ok(Store { files: Arc::new(files), folder: Some(folder.clone()) })
            }
            Place::Url(url) => Ok(Store { files: bucket::open(url)?, folder: None }),
        };
        open().with_context(|| format!("cannot use {self}"))
    }
}

impl Store {
    #[cfg(test)]
    pub fn in_memory() -> Store {
        Store { files: Arc::new(object_store::memory::InMemory::new()), folder: None }
    }

    /// The same files, with each kind of request taking up to 20 ms.
    #[cfg(test)]
    pub fn with_delays(&self, random: &mut impl rand::Rng) -> Store {
        use object_store::throttle::{ThrottleConfig, ThrottledStore};
        let mut delay = || Duration::from_millis(random.random_range(0..20));
        let delays = ThrottleConfig {
            wait_put_per_call: delay(),
            wait_get_per_call: delay(),
            wait_delete_per_call: delay() / 4,
            wait_list_per_call: delay(),
            wait_list_with_delimiter_per_call: delay(),
            ..ThrottleConfig::default()
        };
        Store { files: Arc::new(ThrottledStore::new(self.files.clone(), delays)), folder: None }
    }

    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// Returns `None` if there is no such file.
    pub async fn read(&self, name: &str) -> Result<Option<Bytes>> {
        if_found(twice(|| async { self.files.get(&name.into()).await?.bytes().await }).await)
    }

    /// As [`Store::read`], but the inner result fails if the file itself is unreadable.
    pub async fn read_unless_damaged(&self, name: &str) -> Result<Result<Option<Bytes>>> {
        match self.blaming_file(name, || self.read(name)).await {
            Err(error) if is_outage(&error) => Err(error),
            result => Ok(result),
        }
    }

    /// A bad sector or a wrong mode is damage, and no [outage](is_outage). It shows in that the file's reads keep being refused,
    /// while the place's label can be read.
    async fn blaming_file<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut attempts = 0;
        loop {
            let error = match read().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let is_refusal =
                self.folder.is_some() || matches!(error.downcast_ref(), Some(Error::PermissionDenied { .. }));
            if !is_refusal || !self.can_read_label().await {
                return Err(error);
            }
            attempts += 1;
            ensure!(attempts < READ_ATTEMPTS, "{name} cannot be read: {error}");
            tokio::time::sleep(READ_RETRY_PAUSE).await;
        }
    }

    async fn can_read_label(&self) -> bool {
        let names = self.entries("").await.unwrap_or_default();
        let Some(label) = names.iter().find(|name| name.starts_with(LABEL)) else { return false };
        self.read(label).await.is_ok()
    }

    /// As [`Store::read`], for the first bytes alone.
    pub async fn read_start(&self, name: &str, bytes: usize) -> Result<Option<Bytes>> {
        let path = name.into();
        let read = || async {
            match if_found(twice(|| self.files.get_range(&path, 0..bytes as u64)).await) {
                // An empty file has no range to give.
                Err(_) if self.files.head(&path).await.is_ok_and(|file| file.size == 0) => {
                    Ok(Some(Bytes::new()))
                }
                result => result,
            }
        };
        self.blaming_file(name, read).await
    }

    pub async fn exists(&self, name: &str) -> Result<bool> {
        Ok(if_found(self.files.head(&name.into()).await)?.is_some())
    }

    /// Copies a file of any size, and returns its SHA-256.
    pub async fn download(&self, name: &str, mut output: impl Write) -> Result<String> {
        let path = name.into();
        let head = || self.blaming_file(name, || async { if_found(self.files.head(&path).await) });
        let head = patiently(head).await?;
        let size = head.with_context(|| format!("{name} is missing"))?.size;
        let mut hash = Sha256::new();
        for start in (0..size).step_by(PIECE_BYTES) {
            let end = size.min(start + PIECE_BYTES as u64);
            let piece =
                || self.blaming_file(name, || async { Ok(self.files.get_range(&path, start..end).await?) });
            let piece = patiently(piece).await?;
            hash.update(&piece);
            output.write_all(&piece)?;
        }
        Ok(format!("{:x}", hash.finalize()))
    }

    /// Writes a file in one step, unless it exists. Returns false if it does, which may be the work of this very call's
    /// first attempt.
    pub async fn create(&self, name: &str, contents: Vec<u8>) -> Result<bool> {
        match self.files.put_opts(&name.into(), contents.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Writes a file in one step, in the place of any other with its name.
    pub async fn write(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        Ok(self.files.put(&name.into(), contents.into()).await.map(drop)?)
    }

    /// Has the store copy a file. A folder gets a hard link.
    pub async fn copy(&self, from: &str, to: &str) -> Result<()> {
        Ok(self.files.copy(&from.into(), &to.into()).await?)
    }

    /// Starts a file. No other writer may have its name.
    pub fn upload(&self, name: &str) -> Upload {
        Upload {
            unsent: Vec::new(),
            gzip: GzEncoder::new(Vec::new(), Compression::fast()),
            hash: Sha256::new(),
            writer: BufWriter::with_capacity(self.files.clone(), name.into(), PIECE_BYTES)
                .with_max_concurrency(1),
        }
    }

    /// The names of the files and the folders that are directly in a folder, in order.
    pub async fn entries(&self, folder: &str) -> Result<Vec<String>> {
        let listed = self.list_folder(folder).await?;
        Ok(sorted_names(listed.objects.iter().map(|file| &file.location).chain(&listed.common_prefixes)))
    }

    /// As [`Store::entries`], without the files.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        Ok(sorted_names(self.list_folder(folder).await?.common_prefixes.iter()))
    }

    async fn list_folder(&self, folder: &str) -> Result<ListResult> {
        let folder = folder.into();
        Ok(twice(|| self.files.list_with_delimiter(Some(&folder))).await?)
    }

    /// The files below a folder whose names sort after `after`, in no particular order.
    pub async fn files(&self, folder: &str, after: &str) -> Result<Vec<ObjectMeta>> {
        let folder = Some(folder.into());
        let files = || match after {
            "" => self.files.list(folder.as_ref()),
            _ => self.files.list_with_offset(folder.as_ref(), &after.into()),
        };
        Ok(twice(|| files().try_collect()).await?)
    }

    /// A file that is already gone is no error.
    pub async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        let mut outcomes = self.files.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            if_found(outcome)?;
        }
        Ok(())
    }

    /// Makes the deletes in a folder outlast a power cut, which the library does only for writes.
    pub fn sync_deletes(&self, folder: &str) -> Result<()> {
        let Some(root) = &self.folder else { return Ok(()) };
        // A folder goes with its last file.
        let nearest = root.join(folder).ancestors().find_map(|folder| fs::File::open(folder).ok());
        Ok(nearest.context("the place is gone")?.sync_all()?)
    }

    /// Deletes what killed writers have left two levels below these folders. The library gives an unfinished file a `#` and a
    /// number, and never lists it. A bucket needs a rule of its own.
    pub fn delete_unfinished(&self, folders: [&str; 2], is_abandoned: impl Fn(Time) -> bool) -> Result<()> {
        let entries =
            |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let tops = self.folder.iter().flat_map(|root| folders.map(|folder| root.join(folder)));
        for file in tops.flat_map(entries).flat_map(entries) {
            let is_old =
                || fs::metadata(&file).and_then(|it| it.modified()).is_ok_and(|it| is_abandoned(it.into()));
            if file.file_name().is_some_and(|name| name.to_string_lossy().contains('#')) && is_old() {
                fs::remove_file(&file)?;
                _ = file.parent().map(fs::remove_dir);
            }
        }
        Ok(())
    }

    /// The same for one folder, whatever the age of its files.
    pub fn delete_unfinished_in(&self, folder: &str) -> Result<()> {
        let Some(folder) = self.folder.as_ref().map(|root| root.join(folder)) else { return Ok(()) };
        for file in fs::read_dir(&folder).into_iter().flatten().flatten() {
            if file.file_name().to_string_lossy().contains('#') {
                fs::remove_file(file.path())?;
            }
        }
        _ = fs::remove_dir(folder);
        Ok(())
    }

    /// Creates an empty file, and fails if the store would let a second writer replace it.
    pub async fn claim(&self, name: &str) -> Result<()> {
        let is_ignored = self.create(name, Vec::new()).await? && self.create(name, Vec::new()).await?;
        ensure!(
            !is_ignored,
            "the store ignores If-None-Match, so two backups could overwrite each other's files"
        );
        Ok(())
    }
}

/// Whether the way to the store has failed, which says nothing of the files.
pub fn is_outage(error: &anyhow::Error) -> bool {
    error.is::<Error>()
}

/// Repeats work that would be costly to give up, until an [outage](is_outage) has ended or has lasted too long. The library does not
/// repeat a request that is refused or whose answer is garbled, and that gets only a few attempts here.
pub async fn patiently<T, F: Future<Output = Result<T>>>(mut work: impl FnMut() -> F) -> Result<T> {
    let (mut first_failure, mut quick_failures) = (None, 0);
    loop {
        let began = Instant::now();
        let error = match work().await {
            Err(error) if is_outage(&error) => error,
            result => return result,
        };
        quick_failures = if began.elapsed() < bucket::RETRY_FOR / 2 { quick_failures + 1 } else { 0 };
        if quick_failures == QUICK_FAILURES
            || first_failure.get_or_insert_with(Instant::now).elapsed() > LONGEST_OUTAGE
        {
            return Err(error);
        } else if quick_failures == 0 {
            eprintln!("warning: waiting for the store: {error:#}");
        }
        tokio::time::sleep(READ_RETRY_PAUSE).await;
    }
}

/// When the file was written, by the store's clock.
pub fn modified(file: &ObjectMeta) -> Time {
    std::time::SystemTime::from(file.last_modified).into()
}

/// The library repeats a request that fails, but not a listing or a refusal whose body breaks off.
async fn twice<T, F: Future<Output = object_store::Result<T>>>(
    ask: impl Fn() -> F,
) -> object_store::Result<T> {
    match ask().await {
        Err(Error::Generic { .. }) => ask().await,
        result => result,
    }
}

fn sorted_names<'p>(paths: impl Iterator<Item = &'p Path>) -> Vec<String> {
    let mut names: Vec<_> = paths.filter_map(|path| Some(path.filename()?.to_owned())).collect();
    names.sort_unstable();
    names
}

fn if_found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}

impl Upload {
    /// Waits while an earlier piece is on its way.
    pub async fn send(&mut self) -> Result<()> {
        self.gzip.write_all(&self.unsent)?;
        self.unsent.clear();
        self.send_zipped().await
    }

    /// Returns the file's SHA-256.
    pub async fn finish(mut self) -> Result<String> {
        self.gzip.write_all(&self.unsent)?;
        self.gzip.try_finish()?;
        self.send_zipped().await?;
        // Only the library's own error counts as an outage.
        let unwrap =
            |error: std::io::Error| error.downcast::<Error>().map_or_else(anyhow::Error::from, Into::into);
        self.writer.shutdown().await.map_err(unwrap)?;
        Ok(format!("{:x}", self.hash.finalize()))
    }

    async fn send_zipped(&mut self) -> Result<()> {
        let zipped = std::mem::take(self.gzip.get_mut());
        self.hash.update(&zipped);
        Ok(self.writer.put(zipped.into()).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_that_breaks_off_is_repeated() {
        const BODY: &str =
            "<ListBucketResult><CommonPrefixes><Prefix>full/</Prefix></CommonPrefixes></ListBucketResult>";
        let files = bucket::tests::mock_bucket(&[], |number, _, _, mut socket| {
            let (length, sent) = (BODY.len(), [&BODY[..20], BODY][number % 2]);
            write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{sent}")
                .unwrap();
        });
        let (store, runtime) = (Store { files, folder: None }, super::super::runtime().unwrap());
        assert_eq!(runtime.block_on(store.folders("")).unwrap(), ["full"]);
        assert_eq!(runtime.block_on(store.files("full", "")).unwrap(), []);
    }

    #[test]
    fn so_is_the_answer_that_a_file_is_missing() {
        let files = bucket::tests::mock_bucket(&[], |number, _, _, mut socket| {
            let sent = ["<Err", "<Error/>"][number % 2];
            write!(socket, "HTTP/1.1 404 Not Found\r\nConnection: close\r\nContent-Length: 8\r\n\r\n{sent}")
                .unwrap();
        });
        let (store, runtime) = (Store { files, folder: None }, super::super::runtime().unwrap());
        assert_eq!(runtime.block_on(store.read("file")).unwrap(), None);
        assert_eq!(runtime.block_on(store.read_start("file", 8)).unwrap(), None);
    }

    #[test]
    fn a_url_is_never_taken_for_a_folder() {
        for url in ["s3://bucket", "s3://bucket/a/b/", "gs://bucket/a", "az://container/a"] {
            assert!(matches!(url.parse(), Ok(Place::Url(_))), "{url}");
        }
        for bad in [
            "",
            "s3:/bucket/a",
            "s3://",
            "ftp://host/a",
            "s3://key:secret@bucket",
            "s3://b:9/a",
            "s3://b/a?x",
        ] {
            assert!(bad.parse::<Place>().is_err(), "{bad}");
        }
        for folder in ["copy", "/backups/12:00", "./s3://a"] {
            assert!(matches!(folder.parse(), Ok(Place::Folder(_))), "{folder}");
        }
    }
}
