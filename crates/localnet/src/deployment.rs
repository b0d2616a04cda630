//! Putting a network on a ledger. A local network and `veilpay deploy` do it the same way.

use alloy_primitives::{Address, U256, hex};
use alloy_sol_types::{SolType, SolValue, sol_data};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use veilpay_chain::{Pending, Sender, Tx};
use veilpay_protocol::{Contracts, GatewayInfo, KeyNodeInfo, Network, OperatorInfo};

/// The committee file: every party's public half and URL. It holds no secret.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Committee {
    pub operator_quorum: usize,
    pub key_threshold: usize,
    pub operators: Vec<OperatorInfo>,
    pub key_nodes: Vec<KeyNodeInfo>,
    pub gateways: Vec<GatewayInfo>,
}

impl Committee {
    /// The network of these members and `deployment`'s contracts.
    pub fn on(self, ledger: &str, deployment: Deployment) -> Network {
        let Self { operator_quorum, key_threshold, operators, key_nodes, gateways } = self;
        let Deployment { chain_id, deployed_at, contracts } = deployment;
        let ledger = ledger.to_owned();
        Network {
            chain_id,
            ledger,
            deployed_at,
            operator_quorum,
            key_threshold,
            contracts,
            operators,
            key_nodes,
            gateways,
        }
    }
}

/// The part of a network that is fixed once it is on the ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Deployment {
    pub chain_id: u64,
    pub deployed_at: u64,
    pub contracts: Contracts,
}

impl From<&Network> for Deployment {
    fn from(network: &Network) -> Self {
        Self { chain_id: network.chain_id, deployed_at: network.deployed_at, contracts: network.contracts }
    }
}

macro_rules! bytecode {
    ($name:literal) => {
        include_str!(concat!("../../../contracts/artifacts/", $name, ".bin"))
    };
}

type CommitteesArguments = (
    sol_data::Array<sol_data::Address>,
    sol_data::Uint<8>,
    sol_data::Array<sol_data::Address>,
    sol_data::Array<sol_data::FixedBytes<32>>,
    sol_data::Uint<8>,
);

/// Deploys the five contracts, and returns once they are final. The deployer keeps no power over them.
pub async fn deploy(deployer: &Sender, committee: &Committee) -> Result<Deployment> {
    committee.clone().on("", Deployment::default()).validate()?;
    let members = CommitteesArguments::abi_encode_params(&(
        committee.operators.iter().map(|operator| operator.address).collect::<Vec<_>>(),
        u8::try_from(committee.operator_quorum)?,
        committee.key_nodes.iter().map(|node| node.address).collect::<Vec<_>>(),
        committee.key_nodes.iter().map(|node| node.sealing_key).collect::<Vec<_>>(),
        u8::try_from(committee.key_threshold)?,
    ));

    let (committees, executor) = tokio::try_join!(
        create(deployer, bytecode!("Committees"), members),
        create(deployer, bytecode!("Executor"), Vec::new()),
    )?;
    let (key_generation, checkpoints, decryption) = tokio::try_join!(
        create(deployer, bytecode!("KeyGeneration"), committees.0.abi_encode()),
        create(deployer, bytecode!("Checkpoints"), committees.0.abi_encode()),
        create(deployer, bytecode!("Decryption"), (executor.0, committees.0).abi_encode_params()),
    )?;
    let contracts = Contracts {
        committees: committees.0,
        key_generation: key_generation.0,
        checkpoints: checkpoints.0,
        executor: executor.0,
        decryption: decryption.0,
    };

    let mut deployed_at = u64::MAX;
    for (_, pending) in [committees, executor, key_generation, checkpoints, decryption] {
        deployed_at = deployed_at.min(pending.finalized().await?.block.number);
    }
    Ok(Deployment { chain_id: deployer.rpc().chain_id().await?, deployed_at, contracts })
}

async fn create(deployer: &Sender, bytecode: &str, arguments: Vec<u8>) -> Result<(Address, Pending)> {
    let code = [hex::decode(bytecode.trim())?, arguments].concat();
    let pending = deployer.send(Tx::create(code)).await.context("cannot deploy a contract")?;
    Ok((deployer.address().create(pending.included().await?.nonce), pending))
}

/// Sends each account `wei`, and returns once all have it in a block.
pub async fn fund(funder: &Sender, accounts: &[Address], wei: U256) -> Result<()> {
    let transfers = accounts.iter().map(|&account| async move {
        let transfer = async { funder.send(Tx::transfer(account, wei)).await?.included().await };
        transfer.await.with_context(|| format!("cannot fund {account}"))
    });
    try_join_all(transfers).await.map(drop)
}
