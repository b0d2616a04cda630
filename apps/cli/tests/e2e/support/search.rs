//! Looks for what should never be written down.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use aho_corasick::AhoCorasick;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, Tag};

pub struct Search(AhoCorasick);

impl Search {
    pub fn new(patterns: impl IntoIterator<Item = Vec<u8>>) -> Self {
        Self(AhoCorasick::new(patterns).unwrap())
    }

    /// In each way that a program might write them. They must be too long to turn up by chance.
    pub fn for_amounts(amounts: impl Iterator<Item = u64>) -> Self {
        Self::new(amounts.flat_map(|amount| {
            [
                amount.to_string().into(),
                format!("{}.{:02}", amount / 100, amount % 100).into(),
                format!("{amount:016x}").into(),
                amount.to_be_bytes().into(),
                amount.to_le_bytes().into(),
            ]
        }))
    }

    pub fn is_in(&self, text: &str) -> bool {
        self.0.is_match(text)
    }

    /// A file under `path` that holds any of the patterns.
    pub fn first_file(&self, path: &Path) -> Option<PathBuf> {
        if path.is_dir() {
            return fs::read_dir(path).unwrap().find_map(|entry| self.first_file(&entry.unwrap().path()));
        }
        self.0.stream_find_iter(File::open(path).unwrap()).next().map(|_| path.into())
    }
}

/// Every transaction and receipt so far, as JSON.
pub async fn ledger_as_text(rpc: &Rpc) -> String {
    let mut text = String::new();
    for number in 0..=rpc.header(Tag::Latest).await.unwrap().number {
        let tag = format!("{number:#x}");
        let block: Value = rpc.request("eth_getBlockByNumber", json!([tag, true])).await.unwrap();
        let receipts: Value = rpc.request("eth_getBlockReceipts", json!([tag])).await.unwrap();
        text += &format!("{block}{receipts}");
    }
    text
}
