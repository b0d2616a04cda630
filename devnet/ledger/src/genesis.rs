//! Block 0, which is a pure function of the configuration.

use std::collections::BTreeMap;

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bytes, U64, U256, keccak256};
use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::Args;
use crate::block::{Block, Stamp};
use crate::limits::GENESIS_GAS;
use crate::state_diff::{Account, StateDiff};

const FUNDING_WEI: u128 = 10u128.pow(27);

/// The part of geth's genesis format that applies here. Other keys are ignored.
#[derive(Default, Deserialize)]
struct GenesisFile {
    alloc: BTreeMap<Address, Allocation>,
}

#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
struct Allocation {
    balance: U256,
    nonce: U64,
    code: Bytes,
    storage: BTreeMap<U256, U256>,
}

pub fn block(args: &Args) -> anyhow::Result<Block> {
    let GenesisFile { mut alloc } = match &args.genesis {
        Some(path) => {
            let json = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
            serde_json::from_slice(&json).with_context(|| format!("parsing {}", path.display()))?
        }
        None => GenesisFile::default(),
    };
    for address in &args.fund {
        alloc.entry(*address).or_default().balance = U256::from(FUNDING_WEI);
    }

    // With the whole configuration in the hash, nodes that disagree on any of it share no block.
    let identity: B256 = keccak256(postcard::to_stdvec(&(args.chain_id, args.finality_depth, &alloc))?);
    let header = Header {
        state_root: identity,
        gas_limit: GENESIS_GAS,
        ..Stamp { sequence: 0, floor: 0 }.blank_header()
    };

    let mut state = StateDiff::default();
    for (address, Allocation { balance, nonce, code, storage }) in alloc {
        let code_hash = keccak256(&code);
        state.accounts.insert(address, Account { balance, nonce: nonce.to(), code_hash });
        state.code.insert(code_hash, code);
        state.storage.extend(storage.into_iter().map(|(slot, value)| ((address, slot), value)));
    }
    Ok(Block::new(header, Vec::new(), state))
}
