//! What wallets expect of a node.

use alloy_primitives::{Bytes, U64, U256};
use serde_json::json;

use crate::harness::*;

/// MetaMask asks at a height that it has cached.
#[tokio::test]
async fn an_account_is_known_as_it_was_long_after_its_blocks_state_is_gone() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let (mut spent_wei, mut expected) = (0, vec![(0, 0, 0)]);
    for nonce in 0..3 {
        let receipt = client.included(client.send(Wallet(0).count(nonce)).await).await;
        let height = receipt.block_number.unwrap();
        expected.push((height - 1, nonce, spent_wei));
        spent_wei += receipt.gas_used * veilpay_ledger::BASE_FEE_WEI;
        expected.push((height, nonce + 1, spent_wei));
    }
    client.reach("latest", client.height("latest").await + 64).await;
    for (height, nonce, spent_wei) in expected {
        let at = U64::from(height);
        let balance: U256 = client.call("eth_getBalance", json!([Wallet(0).address(), at])).await;
        assert_eq!(balance + U256::from(spent_wei), U256::from(u128::MAX >> 48));
        assert_eq!(client.nonce(Wallet(0), at).await, nonce);
        assert!(!client.call::<Bytes>("eth_getCode", json!([COUNTER, at])).await.is_empty());
    }
}
