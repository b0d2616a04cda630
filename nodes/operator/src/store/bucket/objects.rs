//! Where a bucket's objects are: on an S3 server, or in a plain folder.
//!
//! An error that [`is_damage`](crate::store::record::is_damage) says that the bucket is there, and lacks what was asked
//! for. Any other says that it is away.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail};
use bytes::Bytes;
use object_store::{ObjectStoreExt, aws::AmazonS3, prefix::PrefixStore};
use tokio::task::spawn_blocking;
use veilpay_node::whole_file;

use super::s3;
use crate::{
    settings::BucketSettings,
    store::record::{damage, read_at},
};

const MAX_LOGGED_CHARS: usize = 1000;

pub enum Objects {
    /// It is never created, since it may be on a disk that is not mounted.
    Folder(PathBuf),
    S3(PrefixStore<AmazonS3>),
}

impl Objects {
    pub fn new(settings: &BucketSettings) -> Result<Self> {
        match settings {
            BucketSettings {
                folder: Some(folder),
                url: None,
                access_key_id: None,
                secret_key_file: None,
                ..
            } => Ok(Self::Folder(folder.clone())),
            BucketSettings {
                folder: None,
                url: Some(url),
                access_key_id: Some(key_id),
                secret_key_file: Some(file),
                region,
                ..
            } => {
                let secret =
                    fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
                let secret = secret.trim_start_matches('\u{feff}').trim();
                let (client, folder) = s3::connect(url, region, key_id, secret)?;
                Ok(Self::S3(PrefixStore::new(client, folder)))
            }
            _ => bail!("operator.bucket needs either folder, or url with access_key_id and secret_key_file"),
        }
    }

    /// `name` has one folder.
    pub async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match self {
            Self::Folder(folder) => {
                in_folder(folder, name, move |path| {
                    if let Some(own) = path.parent().filter(|it| !it.exists()) {
                        fs::create_dir(own).and_then(|()| File::open(own.join(".."))?.sync_all())?;
                    }
                    whole_file::replace(path, whole_file::PUBLIC, &bytes)
                })
                .await
            }
            Self::S3(client) => client.put(&name.into(), bytes.into()).await.map(drop).map_err(in_short),
        }
    }

    pub async fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let (start, end) = (range.start, range.end);
        let client = match self {
            Self::Folder(folder) => {
                let read = move |path: &Path| read_at(&File::open(path)?, start, (end - start) as usize);
                return in_folder(folder, name, read).await;
            }
            Self::S3(client) => client,
        };
        match client.get_range(&name.into(), range).await {
            Ok(bytes) if bytes.len() as u64 == end - start => Ok(bytes),
            Ok(_) => Err(damage("it is cut short")),
            Err(object_store::Error::NotFound { .. }) => Err(damage("it is gone")),
            // Servers answer in several ways for a range beyond the end.
            Err(_) if client.head(&name.into()).await.is_ok_and(|it| it.size < end) => {
                Err(damage("it is cut short"))
            }
            Err(error) => Err(in_short(error)),
        }
    }
}

/// An operator's status is public, and a server's words may name the bucket and the key. Those show only in `Debug`.
fn in_short(error: object_store::Error) -> io::Error {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let summary = match error {
        PermissionDenied { .. } | Unauthenticated { .. } => "it refuses the keys",
        NotFound { .. } => "it does not exist",
        _ => "it cannot be reached, or answers with an error; see the log",
    };
    let details: String = error.to_string().chars().take(MAX_LOGGED_CHARS).collect();
    io::Error::other(Failure { summary, details })
}

#[derive(Debug, thiserror::Error)]
#[error("{summary}")]
struct Failure {
    summary: &'static str,
    details: String,
}

async fn in_folder<T: Send + 'static>(
    folder: &Path,
    name: &str,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (folder, path) = (folder.to_owned(), folder.join(name));
    let explain = move |error| match folder.is_dir() {
        true => error,
        false => io::Error::other("its folder is not there"),
    };
    spawn_blocking(move || work(&path).map_err(explain)).await?
}
