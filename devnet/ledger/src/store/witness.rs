//! How far a lone node's log has got, noted outside its folder.
//!
//! Nothing inside a folder tells an old copy of it from a node that was merely stopped. Started on such a copy, a node
//! would seal other blocks at heights that were final, and void nothing.

use std::path::PathBuf;
use std::{fs, io};

use alloy_primitives::keccak256;
use anyhow::{anyhow, ensure};
use tokio::task::spawn_blocking;
use veilpay_node::BadConfig;

use super::log_end::{LogEnd, LogEndFile};
use crate::Args;
use crate::chain::Chain;

fn path(args: &Args) -> Option<PathBuf> {
    let folder = args.data.canonicalize().ok()?;
    Some(args.state_dir.as_ref()?.join(format!("{:x}.end", keccak256(folder.as_os_str().as_encoded_bytes()))))
}

/// `end` is the folder's own word. Without one it is new or restored, and what was noted is of the folder before it.
pub(super) fn check(args: &Args, end: Option<LogEnd>) -> anyhow::Result<()> {
    let Some(mut file) = path(args).map(LogEndFile::at) else { return Ok(()) };
    let Ok(Some(seen)) = file.read() else { return Ok(()) };
    let Some(end) = end else { return Ok(fs::remove_file(file.path())?) };
    ensure!(
        seen.salt != end.salt || seen.bytes <= end.bytes,
        anyhow!(
            "it is an old copy: its block log has {} bytes, and {} shows that it has had {}. Put the newest folder \
             back. If that is lost, move this one away, and make a new one from it with `veilpay ledger restore`",
            end.bytes,
            file.path().display(),
            seen.bytes
        )
        .context(BadConfig)
    );
    Ok(())
}

/// No block waits for this, so a disk that fails or hangs here stops nothing else.
pub async fn keep_witnessed(chain: Chain, args: Args) -> anyhow::Result<()> {
    let Some(path) = path(&args).filter(|_| args.is_alone()) else { return std::future::pending().await };
    let (mut file, mut noted, mut has_warned) = (LogEndFile::at(path), None, false);
    loop {
        noted = {
            let view = chain.when(|view| view.end_of(view.last_written()) != noted).await;
            view.end_of(view.last_written())
        };
        let note = move || {
            let write = |file: &mut LogEndFile| -> io::Result<()> {
                fs::create_dir_all(file.path().with_file_name(""))?;
                noted.map_or(Ok(()), |end| file.write(end))
            };
            (write(&mut file), file)
        };
        let written;
        (written, file) = spawn_blocking(note).await?;
        if let Err(error) = written
            && !std::mem::replace(&mut has_warned, true)
        {
            let path = file.path().display();
            tracing::warn!(%error, "cannot write {path}, so an old copy of this folder would pass; see --state-dir");
        }
    }
}
