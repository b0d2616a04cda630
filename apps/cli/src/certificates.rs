//! Keeps the bundled ledger's certificates of what is final, and shows them to it again.
//!
//! A ledger that was started on an old copy of its folder cannot tell so by itself. It halts when it sees one of them.

use std::{convert::Infallible, fs, os::unix::fs::FileExt, path::PathBuf, time::Duration};

use alloy_primitives::Bytes;
use serde_json::json;
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_chain::Rpc;
use veilpay_node::Context;

/// Well within the six blocks after which an old copy calls its first own block final.
const EVERY: Duration = Duration::from_secs(1);
/// For another kind of ledger, which has never given one.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Certificates {
    rpc: Rpc,
    file: PathBuf,
    kept: Bytes,
}

impl Certificates {
    /// It has a client of its own, so that an endpoint which refuses these calls is not left for that.
    pub fn of(ctx: &Context) -> anyhow::Result<Self> {
        let (rpc, file) =
            (Rpc::new(&ctx.ledger_url)?.with_timeout(PATIENCE), ctx.data_dir.join("certificates"));
        Ok(Self { rpc, kept: fs::read(&file).unwrap_or_default().into(), file })
    }

    pub async fn keep_exchanging(&mut self) -> Infallible {
        let mut pause = EVERY;
        loop {
            if let Some(newer) = self.show().await.filter(|newer| *newer != self.kept) {
                self.kept = newer.clone();
                // In place and not synced, since an older one is still true. The role reports a disk that fails.
                let file = self.file.clone();
                let open = move || fs::File::options().write(true).create(true).truncate(false).open(file);
                _ = spawn_blocking(move || open()?.write_all_at(&newer, 0)).await;
            }
            pause = if self.kept.is_empty() { LONGEST_PAUSE.min(2 * pause) } else { EVERY };
            sleep(pause).await;
        }
    }

    /// Gives what the ledger wants kept from now on.
    pub async fn show(&self) -> Option<Bytes> {
        self.rpc.request("ledger_exchangeCertificates", json!([self.kept])).await.ok()
    }
}
