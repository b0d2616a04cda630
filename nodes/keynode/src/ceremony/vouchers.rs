//! The key nodes' word that they have released code which can take a lost ceremony back.
//!
//! A backup from before that release has no such code. The bundled ledger runs it for a quorum of those who sat then.

use alloy_primitives::Bytes;
use anyhow::Result;
use serde_json::json;
use veilpay_chain::Tag;
use veilpay_protocol::abi::Committees::{Roster, vouchCall, vouchedCodeCall, voucherOfCall};
use veilpay_protocol::{B256, reseatWithLostCodeCall, voucher_hash};

use super::contract::Contract;

/// Puts this node's signature on the ledger, unless it is there.
pub async fn vouch(contract: &Contract<'_>) -> Result<()> {
    let (identity, (_, hash)) = (&contract.ctx.identity, released_code(contract).await?);
    let signature = identity.sign(hash).0;
    if contract.call(&voucherOfCall { keyNode: identity.address() }, Tag::Head).await?[..] == signature[..] {
        return Ok(());
    }
    contract.send(&vouchCall { signature: signature.into() }, 0).await
}

/// The call that lacks only a ceremony, if a quorum of `roster` has vouched.
pub async fn of(contract: &Contract<'_>, roster: &Roster) -> Result<Option<reseatWithLostCodeCall>> {
    let (code, hash) = released_code(contract).await?;
    let vouchers = contract.quorum(roster, hash, |node| voucherOfCall { keyNode: node }).await?;
    Ok(vouchers.map(|vouchers| reseatWithLostCodeCall { code, vouchers, arguments: Bytes::new() }))
}

/// It is read from a final block, so a threshold has approved it, and the delay has passed.
async fn released_code(contract: &Contract<'_>) -> Result<(Bytes, B256)> {
    let (network, address) = (&contract.ctx.network, contract.call(&vouchedCodeCall, Tag::Finalized).await?);
    let code: Bytes = contract.rpc.read_state("eth_getCode", json!(address), Tag::Finalized).await?;
    let hash = voucher_hash(network.chain_id, network.contracts.committees, &code);
    Ok((code, hash))
}
