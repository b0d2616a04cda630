//! Creating a token, knowing a genuine one, and reading a balance.

use std::sync::LazyLock;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256, hex};
use alloy_sol_types::{SolCall, SolValue};
use serde_json::json;
use veilpay_chain::{RpcError, SendError, Sender, Tag, Tx};
use veilpay_client::{App, AppCode, Client, Opened};
use veilpay_protocol::{Contracts, Handle, Identity, code_name};

use crate::Error;
use crate::abi::TestDollar::{balanceOfCall, decimalsCall};
use crate::abi::Token::{UnfitAsset, assetCall, codeVersionCall};

/// Its name in `Releases`.
const NAME: &str = "token";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

/// As in `Upgradeable.sol`.
const CODE_VERSION: u64 = 4;

static PROXY: LazyLock<AppCode> =
    LazyLock::new(|| code(include_str!("../../../contracts/artifacts/Proxy.bin")));

pub(crate) fn code(digits: &str) -> AppCode {
    AppCode::new(hex::decode(digits).expect("the artifact is hex"))
}

/// A token that runs this network's code. Anyone can make one, of any asset, so check that too.
#[derive(Clone)]
pub struct Token {
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    pub(crate) app: App,
    asset: Address,
}

/// As of a final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// With the credits that are pending, which a spend takes in when it needs them.
    pub confidential: u64,
    /// Of the asset itself.
    pub plain: U256,
}

/// The address of `creator`'s token of an asset, and the transaction that creates it.
pub(crate) fn creation(contracts: &Contracts, creator: Address, asset: Address) -> (Address, Tx) {
    let arguments =
        (contracts.decryption, contracts.releases, code_name(NAME), Bytes::from(asset.abi_encode()));
    PROXY.create(contracts, creator, arguments.abi_encode_params(), B256::ZERO)
}

impl Token {
    /// Doing that again gives the same one. The creator gains no power.
    pub async fn create(client: &Client, creator: &Sender, asset: Address) -> Result<Self, Error> {
        let (address, tx) = creation(&client.network().contracts, creator.address(), asset);
        // A contract without `decimals` gives a reason of its own, or none.
        let has_no_decimals = async || {
            matches!(client.rpc().call(asset, &decimalsCall, Tag::Latest).await, Err(RpcError::Reverted(_)))
        };
        match creator.send(tx).await {
            Err(SendError::Reverted(it))
                if it.is::<UnfitAsset>() || it.data.is_empty() || has_no_decimals().await =>
            {
                return Err(Error::UnfitAsset(asset));
            }
            sent => sent?.finalized().await?,
        };
        // Without one its work is best effort, which is slower only while others crowd it out.
        _ = client.quotas().request(address).await;
        Self::open(client, address).await
    }

    /// Fails unless `address` is a genuine token of the client's network.
    pub async fn open(client: &Client, address: Address) -> Result<Self, Error> {
        let app = match client.verify_app(address, &PROXY).await {
            Err(veilpay_client::Error::UnverifiedApp(_)) => return Err(Error::NoToken(address)),
            app => app?,
        };
        let contracts = &client.network().contracts;
        let found: Bytes = client.rpc().read_state("eth_getCode", json!(address), Tag::Head).await?;
        // One from the first release's registry would take the word of founders who have left.
        if app.registry() != contracts.app_registry || hex::encode(found) != proxy_code(contracts, NAME) {
            return Err(Error::NoToken(address));
        }
        let asset = client.rpc().call(address, &assetCall, Tag::Head).await?;
        Ok(Self { client: client.clone(), timeout: DEFAULT_TIMEOUT, app, asset })
    }

    /// How long a read or a movement may take.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The token's own contract.
    pub fn address(&self) -> Address {
        self.app.address()
    }

    /// The ERC-20 that it wraps, which may be worthless.
    pub fn asset(&self) -> Address {
        self.asset
    }

    /// It needs no gas.
    pub async fn balance(&self, owner: &Identity) -> Result<Balance, Error> {
        self.balance_of(owner.address(), owner).await
    }

    pub(crate) async fn balance_of(&self, account: Address, reader: &Identity) -> Result<Balance, Error> {
        let rpc = self.client.rpc();
        let read = || async {
            let block = rpc.header(Tag::Finalized).await?.tag();
            Ok((
                rpc.call(self.asset, &balanceOfCall { account }, block).await?,
                self.holdings(account, block).await?,
            ))
        };
        let (plain, held) = Client::at_a_kept_block(read, Error::may_lack_the_block).await?;
        let values = self.open_each(reader, &[held.available.as_slice(), &held.credits].concat()).await?;
        Ok(Balance { confidential: held.deposited + values.iter().sum::<u64>(), plain })
    }

    /// Whether `account` may hold anything. It opens nothing.
    pub async fn has_credited(&self, account: Address) -> Result<bool, Error> {
        let held = self.holdings(account, Tag::Finalized).await?;
        Ok(held.available.is_some() || held.deposited != 0 || !held.credits.is_empty())
    }

    /// Fails while the network runs an earlier release's code, which is only read.
    pub(crate) async fn check_version(&self) -> Result<(), Error> {
        let version = self.read_if_released(&codeVersionCall, Tag::Finalized).await?;
        if version < Some(U256::from(CODE_VERSION)) {
            return Err(Error::NeedsRelease);
        }
        let contracts = &self.client.network().contracts;
        let newest = self.client.rpc().newest(contracts, Tag::Finalized).await?;
        if contracts.second.is_none_or(|it| it == newest) { Ok(()) } else { Err(Error::NeedsOperators) }
    }

    /// The token grants each value by itself.
    pub(crate) async fn decrypt(&self, owner: &Identity, handles: &[Handle]) -> Result<Vec<Opened>, Error> {
        let read = self.client.decrypt(owner, handles).grants([]).unfolded();
        Ok(read.timeout(self.timeout).await?.values)
    }

    pub(crate) async fn read<C: SolCall>(&self, call: &C, block: Tag) -> Result<C::Return, Error> {
        Ok(self.client.rpc().call(self.address(), call, block).await?)
    }

    /// `None` while the network runs an earlier release's code that lacks this view.
    pub(crate) async fn read_if_released<C: SolCall>(
        &self,
        call: &C,
        block: Tag,
    ) -> Result<Option<C::Return>, Error> {
        match self.client.rpc().call(self.address(), call, block).await {
            Err(RpcError::Reverted(_)) => Ok(None),
            found => Ok(Some(found?)),
        }
    }
}

/// In hex. It names the `Releases` whose code it runs.
pub(crate) fn proxy_code(contracts: &Contracts, name: &str) -> String {
    include_str!("../../../contracts/artifacts/Proxy.runtime")
        .replace("{_releases}", &hex::encode(contracts.releases.into_word()))
        .replace("{_name}", &hex::encode(code_name(name)))
}
