//! What a restore of the ledger has put in doubt, since a lost block may have called it off, held it or reversed it.
//!
//! The code of 0.2.0 does not see a restore, and would pay all of that. Until newer code runs, only clients refuse.

use alloy_primitives::{Address, B256, U256};

use crate::{Due, Error, Firm, Host, Waiting, abi::Contract};

/// As in `Restores.sol`.
const MARK: Address = Address::new(*b"veilpay: nonce floor");
const HEIGHT: B256 = B256::with_last_byte(1);

impl<H: Host> Firm<H> {
    /// Whether nothing can be paid until it is called off. The old code does not say when it was asked for.
    pub async fn is_void(&self, waiting: Waiting) -> Result<bool, Error> {
        match self.dues().await? {
            Some(_) => self.view(Contract::isWithdrawalVoidCall {}).await,
            None => Ok(!waiting.is_called_off() && self.restored_at().await? != 0),
        }
    }

    /// Whether any of these runs began before the latest restore.
    pub(crate) async fn has_restored_runs(&self, due: &Due) -> Result<bool, Error> {
        let (Some(oldest), height @ 1..) = (due.runs.first(), self.restored_at().await?) else {
            return Ok(false);
        };
        Ok(self.blocks_of(oldest.run).await?.iter().any(|&block| block < height))
    }

    /// Zero if the ledger was never restored.
    async fn restored_at(&self) -> Result<u64, Error> {
        let output = self.host.view(MARK, vec![HEIGHT.into()]).await?;
        Ok(U256::try_from_be_slice(&output[0]).unwrap_or(U256::MAX).saturating_to())
    }
}
