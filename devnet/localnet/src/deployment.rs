//! Putting a network on a ledger. A local network and `veilpay deploy` do it the same way.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, U256, hex};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use veilpay_chain::{MAX_TX_GAS, SendError, Sender, Tag, Tx};
use veilpay_cipher::DealingKey;
use veilpay_protocol::{
    Committee, Contracts, Creation, GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo, Platform,
    abi::Create2Factory,
};

/// The committee file: every party's public half and URL. It holds no secret.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct CommitteeFile {
    pub operator_quorum: usize,
    pub key_threshold: usize,
    /// From the approval of a change until it can be executed.
    #[serde(default = "default_change_delay_s")]
    pub change_delay_s: u32,
    // Off by default. Gain: with quotas, a stranger's work is best effort and waits behind payslips. In
    // `hostile-tenants` the payslip p99 fell from 321 to 7.09 s with quotas and direct reads together
    // (journal/early-figures/round-2.md, single runs); quotas were not measured alone. Why off: somebody has to say who is
    // an employer. Turn on: at the deployment of any network that strangers can reach, since it cannot be
    // added later. See journal/best-effort.md and journal/bugs/free-sponsors.md.
    /// The account that gives out quotas, if there are to be any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registrar: Option<Address>,
    // Off by default. Gain: sponsors get a quota by asking, with no person involved. Not measured. Why off:
    // so does any stranger, who can then hold up payslips. Turn on: only for trials and private networks. See
    // journal/bugs/free-sponsors.md.
    /// Where it can be asked for a quota, if it grants on request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registrar_url: Option<String>,
    pub operators: Vec<OperatorInfo>,
    pub key_nodes: Vec<KeyNodeInfo>,
    pub gateways: Vec<GatewayInfo>,
}

/// Two days, in which users can see a change coming.
pub fn default_change_delay_s() -> u32 {
    2 * 24 * 3600
}

/// What a committee file lists as a key node's `sealing_key`.
pub fn first_dealing_key(identity: &Identity) -> B256 {
    DealingKey::from_seed(&identity.dealing_seed()).public().into()
}

impl CommitteeFile {
    fn undeployed(&self) -> Result<Network> {
        let mut blank = self.clone().on("", Deployment::default());
        blank.contracts.change_delay_s = self.change_delay_s;
        blank.validate()?;
        Ok(blank)
    }

    /// The network of these members and `deployment`'s contracts.
    pub fn on(self, ledger: &str, deployment: Deployment) -> Network {
        let Self {
            operator_quorum,
            key_threshold,
            registrar,
            registrar_url,
            operators,
            key_nodes,
            gateways,
            ..
        } = self;
        let Deployment { chain_id, deployed_at, contracts } = deployment;
        let ledger = ledger.to_owned();
        Network {
            chain_id,
            ledger,
            deployed_at,
            registrar,
            registrar_url,
            contracts,
            operators: Committee::new(operator_quorum, operators),
            key_nodes: Committee::new(key_threshold, key_nodes),
            gateways,
            ..Network::default()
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

// An estimate cannot see the contracts that are still on their way. Code costs 200 gas a byte, and a word of
// the arguments at most two slots of storage.
const CREATION_GAS: usize = 1_000_000;
const GAS_PER_CODE_BYTE: usize = 250;
const GAS_PER_ARGUMENT_BYTE: usize = 2_000;

/// Deploys the contracts, and returns once they are final. Anyone can verify that the deployer kept no power.
pub async fn deploy(deployer: &Sender, committee: &CommitteeFile) -> Result<Deployment> {
    create_contracts(deployer, &committee.undeployed()?).await
}

/// Creates all but the founding contracts of `network`, from a new factory.
pub(crate) async fn create_contracts(deployer: &Sender, network: &Network) -> Result<Deployment> {
    let platform = |factory| Platform::derive(network, factory);
    let (factory, deployed_at) = create_from_new_factory(deployer, |it| platform(it).creations).await?;
    let contracts = platform(factory).contracts;
    Ok(Deployment { chain_id: deployer.rpc().chain_id().await?, deployed_at, contracts })
}

/// Has a new factory make those of `creations` that are its own. Gives its address and its block, once all is final.
pub(crate) async fn create_from_new_factory(
    deployer: &Sender,
    creations: impl FnOnce(Address) -> Vec<Creation>,
) -> Result<(Address, u64)> {
    let send = async |tx| deployer.send(tx).await.context("cannot deploy a contract");

    let seed = hex::decode(include_str!("../../../contracts/artifacts/FactorySeed.bin"))?;
    let code = hex::decode(include_str!("../../../contracts/artifacts/Create2Factory.bin"))?;
    let (salt, owner) = (B256::new(rand::random()), deployer.address().into_word());
    let factory = send(Tx::create([&seed[..], &salt[..]].concat())).await?;
    let nonce = factory.included().await?.nonce;
    let address = deployer.address().create(nonce).create2_from_code(salt, [&code[..], &owner[..]].concat());
    let creations = creations(address);

    let mut sent = Vec::new();
    for creation in creations.iter().filter(|creation| creation.factory == address) {
        let gas = CREATION_GAS
            + GAS_PER_CODE_BYTE * creation.code.len()
            + GAS_PER_ARGUMENT_BYTE * creation.arguments.len();
        let call = Create2Factory::createCall { initCode: creation.init_code().into() };
        sent.push((creation.name, send(Tx::call(address, &call).gas(MAX_TX_GAS.min(gas as u64))).await?));
    }
    for (name, pending) in sent {
        pending.finalized().await.with_context(|| format!("cannot create the `{name}` contract"))?;
    }
    let factory = factory.finalized().await?;
    // The calls above then went to an address without code, where they succeed and create nothing.
    ensure!(factory.nonce == nonce, "a reorganization gave the factory's nonce to another transaction");
    Ok((address, factory.block.number))
}

/// Sends each account `wei`, and returns once all have it in a block.
pub async fn fund(funder: &Sender, accounts: &[Address], wei: U256) -> Result<()> {
    let transfers = accounts.iter().map(|&account| async move {
        let transfer = async { funder.send(Tx::transfer(account, wei)).await?.included().await };
        transfer.await.with_context(|| format!("cannot fund {account}"))
    });
    try_join_all(transfers).await.map(drop)
}

/// Brings each account's balance up to `wei`, and returns once that is final.
///
/// Transfers are tied to the nonces that follow the state in which the balances were read. So of two calls that
/// race, only one sends each.
pub async fn top_up(funder: &Sender, accounts: &[Address], wei: U256) -> Result<()> {
    let mut accounts = BTreeSet::from_iter(accounts.iter().copied());
    while !accounts.is_empty() {
        let first_nonce = funder.wait_for_earlier().await?;
        // What was spent in a block that is not final is gone, and what arrived in one may yet be taken back.
        let sure_balance = async |&account: &Address| {
            let at = |tag| funder.rpc().balance(account, tag);
            let (finalized, newest) = tokio::try_join!(at(Tag::Finalized), at(Tag::Head))?;
            let balance_wei = finalized.min(newest);
            if account == funder.address() && balance_wei < wei {
                return Err(SendError::InsufficientFunds { balance_wei, cost_wei: wei })
                    .with_context(|| format!("{account} cannot fund itself"));
            }
            Ok(balance_wei)
        };
        let balances = try_join_all(accounts.iter().map(sure_balance)).await?;
        let short =
            std::mem::take(&mut accounts).into_iter().zip(balances).filter(|(_, balance)| *balance < wei);
        let mut sent = Vec::new();
        let sending = async {
            for ((account, balance), nonce) in short.zip(first_nonce..) {
                let pending = funder.send(Tx::transfer(account, wei - balance).nonce(nonce)).await;
                sent.push((account, pending.with_context(|| format!("cannot fund {account}"))?));
            }
            anyhow::Ok(())
        };
        // A failure is reported only once nothing is on its way.
        let sending = sending.await;
        for (account, pending) in sent {
            match pending.finalized().await {
                Err(SendError::Displaced) => _ = accounts.insert(account),
                landed => _ = landed.with_context(|| format!("cannot fund {account}"))?,
            }
        }
        sending?;
    }
    Ok(())
}
