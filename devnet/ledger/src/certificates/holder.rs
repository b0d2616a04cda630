//! The other side of the exchange: keeps a ledger's certificates, and shows them to it again.

use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alloy_primitives::Bytes;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::METHOD;

/// Well within the six blocks after which an old copy calls its first own block final.
const EVERY: Duration = Duration::from_secs(1);

/// What a node holds with which to stop a ledger that runs on an old copy of its folder.
pub struct Certificates<Ask> {
    ask: Ask,
    file: PathBuf,
    kept: Bytes,
}

impl<Ask: Fn(&'static str, Value) -> F, F: Future<Output = Option<Bytes>>> Certificates<Ask> {
    /// They are kept in `folder`. `ask` calls a method of the ledger.
    pub fn open(folder: &Path, ask: Ask) -> Self {
        let file = folder.join("certificates");
        Self { ask, kept: fs::read(&file).unwrap_or_default().into(), file }
    }

    pub async fn keep_exchanging(&mut self) -> Infallible {
        loop {
            if let Some(newer) = self.show().await.filter(|newer| *newer != self.kept) {
                self.kept = newer.clone();
                // In place and not synced, since an older one is still true. Others report a disk that fails.
                let file = self.file.clone();
                let open = move || fs::File::options().write(true).create(true).truncate(false).open(file);
                _ = spawn_blocking(move || open()?.write_all_at(&newer, 0)).await;
            }
            sleep(EVERY).await;
        }
    }

    /// Gives what the ledger wants kept from now on. Call it before halting too: a node may see that the ledger has
    /// lost blocks before the ledger does.
    pub fn show(&self) -> F {
        (self.ask)(METHOD, json!([self.kept]))
    }
}
