//! The share of a founder of the first release, whose dealings were sealed to its identity.

use anyhow::{Result, ensure};
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::{Ceremony, KeyShare, PublicKeys, SealingKey};
use veilpay_node::Context;
use veilpay_protocol::Address;
use veilpay_protocol::abi::FoundingKeyGeneration::{attemptCall, dealingOfCall};

/// The outer error is the ledger's, and the inner one a verdict on the dealings.
pub async fn rebuild(
    ctx: &Context,
    rpc: &Rpc,
    contract: Address,
    seat: u8,
) -> Result<veilpay_cipher::Result<(PublicKeys, KeyShare)>> {
    let founders = &ctx.network.as_deployed().key_nodes;
    let attempt = rpc.call(contract, &attemptCall, Tag::Finalized).await?;
    let calls: Vec<_> = (0..founders.len() as u8).map(|index| dealingOfCall { attempt, index }).collect();
    let dealings = rpc.call_each(contract, &calls, Tag::Finalized).await?;
    ensure!(dealings.iter().all(|dealing| !dealing.is_empty()), "the ledger lacks a founder's dealing");

    let ceremony = Ceremony {
        chain_id: ctx.network.chain_id,
        contract: contract.into_array(),
        attempt,
        threshold: founders.threshold as u8,
        sealing_keys: founders.iter().map(|node| node.sealing_key.0).collect(),
    };
    let key = SealingKey::from_bytes(&ctx.identity.sealing_secret());
    let received =
        dealings.iter().zip(0..).map(|(bytes, dealer)| ceremony.receive(dealer, bytes, seat, &key));
    Ok(received.collect::<Result<Vec<_>, _>>().and_then(|received| ceremony.finish(seat, &received)))
}
