//! Upgrading a network of the first release, by ordinary transactions.

use std::time::Duration;

use alloy_primitives::{Address, Bytes, U256};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use serde_json::json;
use veilpay_chain::{Rpc, Sender, Tag, Tx};
use veilpay_node::http;
use veilpay_protocol::abi::Checkpoints::{carryCall, seedCall, sinceCall, uncarriedCall};
use veilpay_protocol::abi::FoundingKeyGeneration::publicKeysCall;
use veilpay_protocol::{BatchId, Contracts, Founding, Network, Tier};

use crate::deployment::create_contracts;

const OPERATOR_PATIENCE: Duration = Duration::from_secs(5);
/// At about 5,000 gas each, these fit Ethereum's cap on a transaction.
const BATCHES_PER_CALL: usize = 2_000;
const CALLS_AT_ONCE: usize = 8;
/// Where the height of the latest restore is, as in `Restores.sol`.
const RESTORE_HEIGHT: (Address, U256) = (Address::new(*b"veilpay: nonce floor"), U256::ONE);

/// The `network` as it was in the first release, if its ledger has been restored to before its upgrade.
///
/// Any other ledger that lacks the contracts may be behind. Look for [another upgrade](crate::earlier_upgrade) first.
pub async fn undone_by_a_restore(rpc: &Rpc, network: &Network) -> Result<Option<Network>> {
    let Contracts { executor, committees, change_delay_s, founding, .. } = network.contracts;
    let Some(founding) = founding.filter(|_| !network.needs_upgrade()) else { return Ok(None) };
    if has_code(rpc, committees).await? || !has_code(rpc, executor).await? {
        return Ok(None);
    }
    let (holder, slot) = RESTORE_HEIGHT;
    let restored_at: U256 = rpc.request("eth_getStorageAt", json!([holder, slot, Tag::Latest])).await?;
    ensure!(
        restored_at >= U256::from(founding.since),
        "the ledger lacks the upgrade of block {0}, and no restore has given that block up. It is behind, or has \
         another network file. If it is an old copy, restore it with a `--reached` above {0}",
        founding.since,
    );
    let founding = Some(Founding { since: 0, seed: Default::default(), ..founding });
    let contracts = Contracts { executor, change_delay_s, founding, ..Contracts::default() };
    Ok(Some(Network { contracts, token: None, ..network.clone() }))
}

pub(crate) async fn has_code(rpc: &Rpc, contract: Address) -> Result<bool> {
    Ok(!rpc.read_state::<Bytes>("eth_getCode", json!(contract), Tag::Head).await?.is_empty())
}

/// Fails unless the network can be upgraded now. It sends nothing, and gives the seats of operators that still run.
///
/// The first release's operators reject inputs of format 2. So they must have lost their quorum before one can exist,
/// even if every bad operator helps them.
pub async fn check(rpc: &Rpc, network: &Network) -> Result<Vec<usize>> {
    let founding = network.contracts.founding.context("it is not a network of the first release")?;
    let chain_id = rpc.chain_id().await?;
    ensure!(
        chain_id == network.chain_id,
        "the file is for chain {}, but the ledger is chain {chain_id}",
        network.chain_id
    );
    let keys = rpc.call(founding.key_generation, &publicKeysCall, Tag::Finalized).await;
    ensure!(
        !keys.context("cannot read the network's key")?.is_empty(),
        "the network never made its key; deploy a new one"
    );

    let client = http::client();
    let asked = network
        .operators
        .iter()
        .map(|node| client.get(format!("{}/healthz", node.url.trim_end_matches('/'))));
    let replies = join_all(asked.map(|request| request.timeout(OPERATOR_PATIENCE).send())).await;
    let running: Vec<_> = (0..replies.len())
        .filter(|&seat| replies[seat].as_ref().is_ok_and(|it| it.status().is_success()))
        .collect();
    let most = 2 * network.operators.threshold - network.operators.len() - 1;
    ensure!(
        running.len() <= most,
        "operators {running:?} still run, and at most {most} may; have them stopped first"
    );
    Ok(running)
}

/// Deploys this release's contracts beside the founding ones, and gives the new network once they are final.
pub async fn deploy(sender: &Sender, old: &Network, change_delay_s: u32) -> Result<Network> {
    let mut network = old.clone();
    network.contracts.change_delay_s = change_delay_s;
    network.contracts = create_contracts(sender, &network).await?.contracts;
    with_its_seed(sender.rpc(), network).await
}

/// Fills in what only the upgrade's block has decided.
pub(crate) async fn with_its_seed(rpc: &Rpc, mut network: Network) -> Result<Network> {
    let checkpoints = network.contracts.checkpoints;
    let since = rpc.call(checkpoints, &sinceCall, Tag::Finalized).await?;
    let seed = rpc.call(checkpoints, &seedCall, Tag::Finalized).await?;
    ensure!(!seed.is_zero(), "this ledger does not tell contracts the hash of the previous block");
    network.contracts.founding =
        network.contracts.founding.map(|founding| Founding { since, seed, ..founding });
    Ok(network)
}

/// Carries every root of the founding contract over, and returns once that is final.
pub async fn carry(sender: &Sender, network: &Network) -> Result<()> {
    let batches = uncarried(sender.rpc(), network).await?;
    let carry =
        |batches: &[u64]| Tx::call(network.contracts.checkpoints, &carryCall { batches: batches.to_vec() });
    let mut sent = Vec::new();
    for batches in batches.chunks(BATCHES_PER_CALL) {
        sent.push(sender.send(carry(batches)).await.context("cannot carry the checkpoints over")?);
    }
    for pending in sent {
        pending.finalized().await.context("cannot carry the checkpoints over")?;
    }
    Ok(())
}

/// The batches whose roots the first change of operators would void.
pub async fn uncarried(rpc: &Rpc, network: &Network) -> Result<Vec<u64>> {
    let since = network.contracts.founding.unwrap_or_default().since;
    let [start, end] = [network.deployed_at, since].map(|block| BatchId::new(block, Tier::Covered).0);
    let find = |first| async move {
        let call = uncarriedCall { first, count: (end - first).min(BATCHES_PER_CALL as u64) };
        rpc.call(network.contracts.checkpoints, &call, Tag::Finalized).await
    };
    Ok(stream::iter((start..end).step_by(BATCHES_PER_CALL))
        .map(find)
        .buffered(CALLS_AT_ONCE)
        .try_concat()
        .await?)
}
