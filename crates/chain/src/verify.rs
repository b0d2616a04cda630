//! Holds a network file against the ledger.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{B256, Bytes, hex};
use alloy_sol_types::SolValue;
use serde_json::json;
use veilpay_protocol::abi::Checkpoints::{seedCall, sinceCall};
use veilpay_protocol::abi::Committees::cardOfCall;
use veilpay_protocol::{Founding, Network, NetworkError, Platform};

use crate::{Rpc, RpcError, Tag};

const PROBE: &str = include_str!("../../../contracts/artifacts/NetworkProbe.bin");
const RETRY: Duration = Duration::from_millis(250);
const RETRIES_PER_WARNING: usize = 40;

/// Why the ledger does not bear out a network file.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum VerifyError {
    #[error(transparent)]
    File(#[from] NetworkError),
    #[error("the network file is for chain {expected}, but its ledger is chain {found}")]
    WrongChain { expected: u64, found: u64 },
    #[error("the ledger has no `{0}` contract; it is behind, or is not this network's")]
    NotDeployed(&'static str),
    #[error("the `{0}` contract on the ledger does not have this release's code")]
    WrongCode(&'static str),
    #[error("`deployed_at` is {named}, which would hide the operations since block {actual}")]
    LateStart { named: u64, actual: u64 },
    #[error("the file's `since` and `seed` are not those of the upgrade on the ledger")]
    WrongUpgrade,
    #[error(
        "too few key nodes have started with this network file. Wait until they have, with gas to register, and \
         check that it is the very file that they got: each run of `veilpay network upgrade` makes another"
    )]
    NotAdopted,
    #[error(transparent)]
    Ledger(#[from] RpcError),
}

impl VerifyError {
    /// Whether the network file is proved wrong, as opposed to not proved right yet.
    pub fn is_mismatch(&self) -> bool {
        !matches!(self, Self::NotDeployed(_) | Self::NotAdopted | Self::Ledger(_))
    }
}

/// Checks that the ledger holds this release's contracts, wired to each other and to the file's committees.
/// It takes one call, which runs none of their constructors.
///
/// Any block will do, final or not: an address fixes the contract that it can hold on every fork.
pub async fn verify_network(rpc: &Rpc, network: &Network) -> Result<(), VerifyError> {
    let platform = Platform::check(network)?;
    let addresses: Vec<_> = platform.creations.iter().map(|creation| creation.address).collect();
    let probe = hex::decode(PROBE).expect("the artifact is hex");
    let data = Bytes::from([probe, (addresses, network.contracts.executor).abi_encode_params()].concat());
    let findings: Bytes =
        crate::until_found(|| rpc.request("eth_call", json!([{ "data": data }, Tag::Latest]))).await?;
    let (found, actual, code_hashes) =
        <(u64, u64, Vec<B256>)>::abi_decode_params(&findings).map_err(RpcError::malformed)?;

    if found != network.chain_id {
        return Err(VerifyError::WrongChain { expected: network.chain_id, found });
    }
    for (index, creation) in platform.creations.iter().enumerate() {
        match code_hashes.get(index).filter(|hash| !hash.is_zero()) {
            None => return Err(VerifyError::NotDeployed(creation.name)),
            // The address leaves one way for other code to be there: a ledger that set it without a constructor.
            Some(&hash) if hash != creation.code_hash() => return Err(VerifyError::WrongCode(creation.name)),
            Some(_) => {}
        }
    }
    if network.deployed_at > actual {
        return Err(VerifyError::LateStart { named: network.deployed_at, actual });
    }
    match network.contracts.founding {
        Some(founding) => verify_upgrade(rpc, network, founding).await,
        None => Ok(()),
    }
}

/// These two depend on the fork, so they are read from a final block.
async fn verify_upgrade(rpc: &Rpc, network: &Network, named: Founding) -> Result<(), VerifyError> {
    let (contract, tag) = (network.contracts.checkpoints, rpc.header(Tag::Finalized).await?.tag());
    let found = tokio::try_join!(rpc.call(contract, &sinceCall, tag), rpc.call(contract, &seedCall, tag))?;
    if found == (named.since, named.seed) { Ok(()) } else { Err(VerifyError::WrongUpgrade) }
}

/// For clients. Anyone can upgrade a network of the first release, any number of times, and an input that is made for
/// another upgrade than the nodes' counts as zero. Founders register with theirs, and more must have than may be bad.
pub async fn check_adoption(rpc: &Rpc, network: &Network) -> Result<(), VerifyError> {
    // Founders who have left have no more say.
    if network.contracts.founding.is_none() || rpc.is_outdated(network.as_deployed()).await? {
        return Ok(());
    }
    let founders = &network.as_deployed().key_nodes;
    let calls: Vec<_> = founders.iter().map(|node| cardOfCall { account: node.address }).collect();
    let cards = rpc.call_each(network.contracts.committees, &calls, Tag::Head).await?;
    let registered = cards.iter().filter(|card| !card.dealingKey.is_zero()).count();
    if registered > founders.len() - founders.threshold { Ok(()) } else { Err(VerifyError::NotAdopted) }
}

/// [`verify_network`] for a node, which outwaits a ledger that is down or behind. It never returns for a view that
/// is outdated, since a node must not begin work with members who have left. That node is started again, or its
/// `view` gives a later one.
pub async fn wait_until_verified(rpc: &Rpc, view: impl Fn() -> Arc<Network>) -> Result<(), VerifyError> {
    let mut retries = 0;
    loop {
        let is_outdated = async {
            let network = &view();
            verify_network(rpc, network).await?;
            // A view that has a revision came from the ledger, and not from the file.
            let is_of_the_file = network.revision.is_zero();
            let is_revised = is_of_the_file && !rpc.revision(network, Tag::Finalized).await?.is_zero();
            Ok::<_, VerifyError>(is_revised || rpc.is_outdated(network).await?)
        };
        match is_outdated.await {
            Ok(true) => {}
            Err(error) if !error.is_mismatch() => {
                if retries % RETRIES_PER_WARNING == 0 {
                    tracing::warn!(%error, "cannot verify the network's contracts yet");
                }
            }
            verdict => return verdict.map(drop),
        }
        retries += 1;
        tokio::time::sleep(RETRY).await;
    }
}
