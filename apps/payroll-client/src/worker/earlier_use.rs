//! Whether a key was used after a takeover under 0.2.0. That code noted neither in its state, so only logs tell.

use alloy_primitives::{Address, B256};
use alloy_sol_types::{SolEvent, sol};

use super::Worker;
use crate::{Error, Host, HostError, TxLog, abi::Contract, dead_ends::assetCall, firm::events};

sol! {
    event ConfidentialTransfer(address indexed from, address indexed to, bytes32 indexed amount);
    event SpendRequested(address indexed from, bytes32 indexed check);
    event Transfer(address indexed from, address indexed to, uint256 amount);
}

impl<H: Host> Worker<H> {
    /// For a former key that the contracts take for idle. It is true too if the ledger has pruned the answer.
    pub(super) async fn may_be_in_use(&self, token: Address, key: Address) -> Result<bool, Error> {
        let account = self.account;
        if key != account || !self.firm.view(Contract::leftAtCall { account, key }).await?.is_zero() {
            return Ok(false);
        }
        match self.has_acted_since_takeover(token).await {
            Err(Error::Host(HostError::Pruned)) => Ok(true),
            found => found,
        }
    }

    /// By a spend, a deposit, or asking any firm for money.
    async fn has_acted_since_takeover(&self, token: Address) -> Result<bool, Error> {
        let (firm, key) = (&self.firm, self.account);
        let (word, (first, last)) = (Some(key.into_word()), firm.host.final_blocks().await?);
        let mut takeover = None;
        let is_before = async |block, it: TxLog| {
            let is_own = events::<Contract::KeysChanged>(firm.address(), [&it.log]).any(|it| it.owner == key);
            takeover = if is_own { takeover } else { Some(block) };
            Ok(is_own)
        };
        let changes = vec![Some(Contract::KeysChanged::SIGNATURE_HASH), word];
        let is_known = self.any_log(firm.address(), changes, (first, last), is_before).await?;
        let Some(takeover) = takeover.filter(|_| is_known) else { return Ok(true) };

        let (since, asset) = ((takeover + 1, last), firm.view_at(token, &[assetCall]).await?[0]);
        let is_asked_for = async |_, it: TxLog| {
            let logs = firm.host.receipt(it.transaction_hash).await?;
            let Some(credit) = events::<ConfidentialTransfer>(token, [&it.log]).next() else {
                return Ok(false);
            };
            Ok(events::<Contract::Collected>(credit.from, &logs).any(|it| it.to == key)
                || events::<Contract::AdvanceSettled>(credit.from, &logs).next().is_some())
        };
        let spends = vec![Some(SpendRequested::SIGNATURE_HASH), word];
        let deposits = vec![Some(Transfer::SIGNATURE_HASH), word, Some(token.into_word())];
        let credits = vec![Some(ConfidentialTransfer::SIGNATURE_HASH), None, word];
        Ok(self.any_log(token, spends, since, async |_, _| Ok(true)).await?
            || self.any_log(asset, deposits, since, async |_, _| Ok(true)).await?
            || self.any_log(token, credits, since, is_asked_for).await?)
    }

    /// Goes through these blocks from the newest, until a log `fits`. It asks for as many at once as the ledger allows.
    async fn any_log(
        &self,
        address: Address,
        topics: Vec<Option<B256>>,
        (first, last): (u64, u64),
        mut fits: impl AsyncFnMut(u64, TxLog) -> Result<bool, Error>,
    ) -> Result<bool, Error> {
        let (mut end, mut span) = (last + 1, u64::MAX);
        while end > first {
            let start = end.saturating_sub(span).max(first);
            match self.firm.host.logs_between((start, end - 1), address, topics.clone()).await {
                Err(_) if end - start > 1 => span = (end - start) / 2,
                found => {
                    for (block, log) in found?.into_iter().rev() {
                        if fits(block, log).await? {
                            return Ok(true);
                        }
                    }
                    (end, span) = (start, span.saturating_add(span / 8 + 1));
                }
            }
        }
        Ok(false)
    }
}
