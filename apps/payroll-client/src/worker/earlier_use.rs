//! Uses of a former key that only logs show: any under 0.2.0, which noted none in its state, and an employer's.

use alloy_primitives::Address;
use alloy_sol_types::{SolEvent, sol};

use super::Worker;
use crate::{
    Error, Firm, Host, HostError, TxLog,
    abi::{Contract, token::ConfidentialTransfer},
    dead_ends::assetCall,
    firm::events,
    log_search::any_log,
};

sol! {
    event SpendRequested(address indexed from, bytes32 indexed check);
    event Transfer(address indexed from, address indexed to, uint256 amount);
}

impl<H: Host> Worker<H> {
    /// For a former key that the contracts take for idle. Pruned logs leave that to them, unless they saw no takeover.
    pub(super) async fn may_be_in_use(&self, token: Address, key: Address) -> Result<bool, Error> {
        let account = self.account;
        let left_at = self.firm.view(Contract::leftAtCall { account, key }).await?.saturating_to::<u64>();
        let is_old = left_at == 0 && key == account;
        let search = async {
            match is_old {
                true => self.has_acted_since_takeover(token).await,
                false => {
                    self.has_asked(token, key, (left_at + 1, self.firm.host.final_blocks().await?.1)).await
                }
            }
        };
        match search.await {
            Err(Error::Host(HostError::Pruned)) => Ok(is_old),
            found => found,
        }
    }

    /// Whether a firm has credited `key` what it collected or drew, or anything as its employer.
    async fn has_asked(&self, token: Address, key: Address, blocks: (u64, u64)) -> Result<bool, Error> {
        let host = &self.firm.host;
        let is_asked_for = async |_, it: TxLog| {
            let from =
                events::<ConfidentialTransfer>(token, [&it.log]).next().map(|it| it.from).unwrap_or_default();
            if host.codes(&[from]).await?[0].is_empty() || !host.is_firm(from).await? {
                return Ok(false);
            }
            let (logs, firm) =
                (host.receipt(it.transaction_hash).await?, Firm { host: host.clone(), address: from });
            Ok(events::<Contract::Collected>(from, &logs).any(|it| it.to == key)
                || events::<Contract::AdvanceSettled>(from, &logs).any(|it| it.account == key)
                || firm.summary().await?.officers.employer == key)
        };
        let credits = vec![Some(ConfidentialTransfer::SIGNATURE_HASH), None, Some(key.into_word())];
        any_log(&self.firm.host, token, credits, blocks, is_asked_for).await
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
        let is_known = any_log(&self.firm.host, firm.address(), changes, (first, last), is_before).await?;
        let Some(takeover) = takeover.filter(|_| is_known) else { return Ok(true) };

        let (since, asset) = ((takeover + 1, last), firm.view_at(token, &[assetCall]).await?[0]);
        let spends = vec![Some(SpendRequested::SIGNATURE_HASH), word];
        let deposits = vec![Some(Transfer::SIGNATURE_HASH), word, Some(token.into_word())];
        Ok(any_log(&self.firm.host, token, spends, since, async |_, _| Ok(true)).await?
            || any_log(&self.firm.host, asset, deposits, since, async |_, _| Ok(true)).await?
            || self.has_asked(token, key, since).await?)
    }
}
