//! Worthless dollars for trials (`TestDollar.sol`), and the token that wraps them.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::SolValue;
use futures::future::try_join_all;
use serde_json::json;
use veilpay_chain::{SendError, Sender, Tag, Tx};
use veilpay_protocol::Contracts;

use crate::abi::TestDollar::{balanceOfCall, topUpCall};
use crate::token::{code, creation};

const TOP_UPS_PER_CALL: usize = 200;

/// One issuer's. It has the first million, and only it can make more.
pub struct TestDollars {
    /// The ERC-20.
    pub asset: Address,
    /// The confidential token that wraps it.
    pub token: Address,
    creations: [Tx; 2],
}

impl TestDollars {
    /// Their addresses are known before they exist.
    pub fn of(contracts: &Contracts, issuer: Address) -> Self {
        let code = code(include_str!("../../../contracts/artifacts/TestDollar.bin"));
        let (asset, first) =
            code.create(contracts, issuer, (contracts.decryption, issuer).abi_encode(), B256::ZERO);
        let (token, second) = creation(contracts, issuer, asset);
        Self { asset, token, creations: [first, second] }
    }

    /// Returns once both contracts exist for good.
    pub async fn create(&self, issuer: &Sender) -> Result<(), SendError> {
        let found: Bytes = issuer.rpc().read_state("eth_getCode", json!(self.token), Tag::Finalized).await?;
        if found.is_empty() {
            let [asset, token] = self.creations.clone();
            issuer.send(asset).await?.finalized().await?;
            issuer.send(token).await?.finalized().await?;
        }
        Ok(())
    }

    /// Gives each account what it lacks of `amount`, and returns once that is final.
    pub async fn top_up(&self, issuer: &Sender, accounts: &[Address], amount: u64) -> Result<(), SendError> {
        let amount = U256::from(amount);
        let top_up = async |some: &[Address]| {
            let questions: Vec<_> = some.iter().map(|&account| balanceOfCall { account }).collect();
            let held = |tag| issuer.rpc().call_each(self.asset, &questions, tag);
            let (for_good, newest) = tokio::try_join!(held(Tag::Finalized), held(Tag::Head))?;
            if for_good.iter().chain(&newest).all(|it| *it >= amount) {
                return Ok(());
            }
            let call = topUpCall { accounts: some.to_vec(), amount };
            issuer.send(Tx::call(self.asset, &call)).await?.finalized().await.map(drop)
        };
        try_join_all(accounts.chunks(TOP_UPS_PER_CALL).map(top_up)).await.map(drop)
    }
}
