//! A secret that the replicas, or a ledger and its witnesses, read from a file.

use std::fs;
use std::path::Path;

use alloy_primitives::{B256, keccak256};
use anyhow::{Context, ensure};

const MIN_SECRET_BYTES: usize = 16;

pub fn read_secret(path: &Path) -> anyhow::Result<B256> {
    let text = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
    let secret = text.trim_ascii();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "{} must hold at least {MIN_SECRET_BYTES} bytes",
        path.display()
    );
    Ok(keccak256(secret))
}
