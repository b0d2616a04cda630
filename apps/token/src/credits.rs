//! An account's pending credits, and which of them its owner takes. `sdk/src/actions/credits.ts` does the same.

use std::{cmp::Reverse, collections::BTreeMap};

use alloy_primitives::{Address, U256};
use futures::{StreamExt, TryStreamExt, stream};
use veilpay_chain::{RpcError, Tables, Tag};
use veilpay_protocol::{Handle, Identity};

use crate::abi::Token::{applyPendingCall, confidentialBalanceOfCall, creditsOfCall};
use crate::{Error, Token};

// As in `Token.sol`.
const CREDITS_PER_CALL: usize = 32;
const BALANCE_BOUND: u64 = 1 << 37;
/// That of a balance which a spend has left, and the most that wraps add.
const FRESH_BOUND: u64 = 255;

const CREDITS_PER_PAGE: usize = 1_000;
const HANDLES_PER_READ: usize = 32;
const READS_IN_FLIGHT: usize = 8;

alloy_sol_types::sol! {
    /// How a network lists credits while it still runs the token's code of 0.2.0.
    function pendingOf(address account) returns (bytes32[]);
    function canRead(bytes32 handle, address account) returns (bool);
}

/// All that an account has at one block.
pub(crate) struct Holdings {
    /// `None` until there was a balance.
    pub available: Option<Handle>,
    pub deposited: u64,
    pub credits: Vec<Handle>,
}

impl Token {
    pub(crate) async fn holdings(&self, account: Address, block: Tag) -> Result<Holdings, Error> {
        let available = self.read(&confidentialBalanceOfCall { account }, block).await?;
        let available = (!available.is_zero()).then_some(Handle(available));
        let mut credits = Vec::new();
        loop {
            let (first, count) = (U256::from(credits.len()), U256::from(CREDITS_PER_PAGE));
            let Some(found) = self.read_if_released(&creditsOfCall { account, first, count }, block).await?
            else {
                let credits =
                    self.read(&pendingOfCall { account }, block).await?.into_iter().map(Handle).collect();
                return Ok(Holdings { available, deposited: 0, credits });
            };
            let is_last = found.page.len() < CREDITS_PER_PAGE;
            credits.extend(found.page.into_iter().map(Handle));
            if is_last {
                return Ok(Holdings { available, deposited: found.deposited, credits });
            }
        }
    }

    /// The position of the first that `reader` was not granted.
    pub(crate) async fn first_unread(
        &self,
        reader: Address,
        handles: &[Handle],
    ) -> Result<Option<usize>, Error> {
        let rpc = self.client.rpc();
        let executor = rpc.newest(&self.client.network().contracts, Tag::Finalized).await?.executor;
        let can_read = async |handle: Handle| {
            rpc.call(executor, &canReadCall { handle: handle.0, account: reader }, Tag::Finalized).await
        };
        let reads = Vec::from_iter(handles.iter().copied().map(can_read));
        let found: Vec<_> = stream::iter(reads).buffered(HANDLES_PER_READ).try_collect().await?;
        Ok(found.iter().position(|it| !it))
    }

    /// Whether only a table's rule grants `reader` this value, and the ledger has pruned the log that shows it.
    pub(crate) async fn is_grant_pruned(&self, reader: Address, handle: Handle) -> Result<bool, Error> {
        let Some(table) = handle.table() else { return Ok(false) };
        match Tables::new(self.client.rpc().clone(), self.client.network(), 0).get(table).await {
            Err(RpcError::Missing) => Ok(self.first_unread(reader, &[handle]).await?.is_some()),
            found => Ok(found.map(|_| false)?),
        }
    }

    /// The value of each. The token grants them one by one.
    pub(crate) async fn open_each(&self, owner: &Identity, handles: &[Handle]) -> Result<Vec<u64>, Error> {
        let mut values: BTreeMap<_, _> = handles.iter().map(|&handle| (handle, 0)).collect();
        let distinct = Vec::from_iter(values.keys().copied());
        let reads = Vec::from_iter(distinct.chunks(HANDLES_PER_READ).map(|some| self.decrypt(owner, some)));
        let opened: Vec<_> = stream::iter(reads).buffered(READS_IN_FLIGHT).try_concat().await?;
        for (value, opened) in values.values_mut().zip(opened) {
            *value = u64::try_from(opened.value).expect("the supply bounds it");
        }
        Ok(handles.iter().map(|handle| values[handle]).collect())
    }
}

impl Holdings {
    /// The call that takes in the most money, given the credits' values. `None` if it would take nothing in.
    pub fn application(&self, values: &[u64]) -> Option<applyPendingCall> {
        let credits = self.credits.iter().map(|it| it.bound()).zip(values.iter().copied());
        let picked = pick(self.available.map_or(0, |it| it.bound()), credits);
        (self.deposited != 0 || !picked.is_empty()).then(|| applyPendingCall {
            credits: picked.iter().map(|&position| self.credits[position].0).collect(),
            positions: picked.into_iter().map(U256::from).collect(),
        })
    }
}

/// The positions of the largest credits, each a bound and a value, that fit a balance. They come from the highest down.
fn pick(balance_bound: u64, credits: impl Iterator<Item = (u64, u64)>) -> Vec<usize> {
    let mut largest = Vec::from_iter(credits.enumerate());
    largest.sort_by_key(|&(_, (_, value))| Reverse(value));
    let (mut total, mut picked) = (balance_bound + FRESH_BOUND, Vec::new());
    for (position, (bound, _)) in largest.into_iter().take(CREDITS_PER_CALL) {
        total += bound;
        if total > BALANCE_BOUND && !(picked.is_empty() && balance_bound <= FRESH_BOUND) {
            break;
        }
        picked.push(position);
    }
    picked.sort_by_key(|&position| Reverse(position));
    picked
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    #[test]
    fn money_is_picked_from_under_any_number_of_worthless_credits_however_wide() {
        for junk in [(255, 0), (1 << 30, 0), (1 << 36, 0)] {
            let credits =
                Vec::from_iter(repeat_n(junk, 500).chain([(1 << 20, 7)]).chain(repeat_n(junk, 500)));
            let picked = pick(255, credits.iter().copied());
            assert!(picked.contains(&500) && picked.len() <= CREDITS_PER_CALL);
            assert!(picked.iter().map(|&it| credits[it].0).sum::<u64>() + 510 <= BALANCE_BOUND);
        }
    }

    #[test]
    fn a_few_credits_are_all_taken_whatever_they_hold() {
        for values in [[0, 0, 0], [1, 900, 5]] {
            assert_eq!(pick(0, values.map(|value| (255, value)).into_iter()), [2, 1, 0]);
        }
    }

    #[test]
    fn a_full_balance_takes_nothing_and_a_fresh_one_takes_even_a_full_credit() {
        assert!(pick(BALANCE_BOUND, [(255, 1)].into_iter()).is_empty());
        assert_eq!(pick(255, [(255, 1), (BALANCE_BOUND, 2)].into_iter()), [1]);
    }
}
