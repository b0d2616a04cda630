//! From the ways in which a client can name a block, to that block.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::Address;

use super::error::RpcError;
use crate::block::Block;
use crate::block_reader::BlockReader;
use crate::state::State;
use crate::state_diff::Account;
use crate::view::View;

/// The open block is private to the producer, so `pending` is `latest`.
pub fn height(view: &View, tag: BlockNumberOrTag) -> u64 {
    match tag {
        BlockNumberOrTag::Latest | BlockNumberOrTag::Pending => view.head().number(),
        BlockNumberOrTag::Finalized | BlockNumberOrTag::Safe => view.finalized(),
        BlockNumberOrTag::Earliest => 0,
        BlockNumberOrTag::Number(number) => number,
    }
}

/// `None` for a block that does not exist yet, or was replaced.
pub fn block(view: &View, id: BlockId) -> Result<Option<Arc<Block>>, RpcError> {
    match number(view, id)? {
        Some(number) => Ok(view.block(number)?),
        None => Ok(None),
    }
}

/// The same, for those who need only a part of it.
pub fn reader(view: &View, id: BlockId) -> Result<Option<BlockReader>, RpcError> {
    Ok(number(view, id)?.map(|number| view.reader(number)).transpose()?.flatten())
}

/// A recent block and the state after it. No id means the latest.
pub fn state(view: &View, id: Option<BlockId>) -> Result<(&Block, State<'_>), RpcError> {
    let number = number(view, id.unwrap_or_default())?.filter(|number| *number <= view.head().number());
    let number = number.ok_or_else(RpcError::unknown_block)?;
    let found = view.recent_block(number).map(Arc::as_ref).zip(State::after(view, number));
    found.ok_or_else(|| RpcError::not_found(format!("state is kept only from block {} on", view.indexed())))
}

/// An account, which is known for more blocks than the rest of the state.
pub fn sender(view: &View, address: Address, id: Option<BlockId>) -> Result<Account, RpcError> {
    let older = number(view, id.unwrap_or_default())?.map(|number| view.older_sender(address, number));
    match older.transpose()?.flatten() {
        Some(account) => Ok(account),
        None => Ok(state(view, id)?.1.sender(address)?),
    }
}

fn number(view: &View, id: BlockId) -> Result<Option<u64>, RpcError> {
    match id {
        BlockId::Number(tag) => Ok(Some(height(view, tag))),
        BlockId::Hash(hash) => Ok(view.number_of(hash.block_hash)?),
    }
}
