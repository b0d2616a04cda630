//! Makes a stopped node's index as large as a long history would: `age INDEX NEW_INDEX CONTRACT SLOTS`.
//!
//! The new slots look like permanent grants. Put the new index in the old one's place. Its first start cuts it into
//! ranges, as for an index of the first release.

use alloy_primitives::Address;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, KeyspaceCreateOptions};
use rand::RngCore;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

// The first bytes of keys, as in `store::index`.
const SLOT: u8 = 1;
const CHECKSUM: u8 = 7;

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let [_, old, new, contract, count] = &args[..] else {
        anyhow::bail!("usage: age INDEX NEW_INDEX CONTRACT SLOTS")
    };
    let (contract, count): (Address, u64) = (contract.parse()?, count.parse()?);
    let options = || {
        KeyspaceCreateOptions::default()
            .max_memtable_size(8 << 20)
            .filter_block_partitioning_policy(PartitioningPolicy::all(false))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
    };
    let (old, new) = (Database::builder(old).open()?, Database::builder(new).open()?);
    let (from, to) = (old.keyspace("chain", options)?, new.keyspace("chain", options)?);
    let apps: Vec<[u8; 20]> = (0..3_000).map(|_| rand::random()).collect();
    let slot = |n: u64| {
        let mut key = [&[SLOT], &contract[..], &(n * (u64::MAX / count)).to_be_bytes(), &[0; 24]].concat();
        rand::thread_rng().fill_bytes(&mut key[29..]);
        (key, apps[rand::random::<usize>() % apps.len()])
    };
    let (mut extra, mut sum, mut out) = ((0..count).map(slot).peekable(), 0u64, to.start_ingestion()?);
    for row in from.range(..=[CHECKSUM]) {
        let (key, mut value) = row.into_inner()?;
        while let Some((key, value)) = extra.next_if(|(extra, _)| extra[..] < key[..]) {
            sum = sum.wrapping_add(xxh3_64_with_seed(&value, xxh3_64(&key)));
            out.write(key, value)?;
        }
        if *key == [CHECKSUM] {
            value = postcard::to_stdvec(&postcard::from_bytes::<u64>(&value)?.wrapping_add(sum))?.into();
        }
        out.write(key, value)?;
    }
    Ok(out.finish()?)
}
