//! Knowing what a contract is, before trusting it with an input.

use alloy_primitives::{Address, B256, Bytes, keccak256};
use alloy_sol_types::SolValue;
use veilpay_chain::{Tag, Tx};
use veilpay_protocol::abi::{AppRegistry, Executor};
use veilpay_protocol::{Contracts, Handle};

use crate::{App, Client, Error};

/// An application's creation code, without the constructor's arguments.
#[derive(Clone, Debug)]
pub struct AppCode {
    code: Bytes,
    hash: B256,
}

impl AppCode {
    /// From the compiler's `bytecode`.
    pub fn new(code: impl Into<Bytes>) -> Self {
        let code = code.into();
        Self { hash: keccak256(&code), code }
    }

    /// The code as it was given.
    pub fn bytes(&self) -> &Bytes {
        &self.code
    }

    /// The address that the application will have, and the transaction with which `creator` makes it. Sending
    /// it again changes nothing. The first of the encoded `arguments` must be the Decryption contract.
    pub fn create(&self, on: &Contracts, creator: Address, arguments: Vec<u8>, salt: B256) -> (Address, Tx) {
        let own_salt = keccak256((creator, self.hash, salt).abi_encode());
        let address = on.app_registry.create2_from_code(own_salt, [&self.code[..], &arguments].concat());
        let call = AppRegistry::createCall { code: self.code.clone(), arguments: arguments.into(), salt };
        (address, Tx::call(on.app_registry, &call))
    }
}

impl Client {
    /// Checks that `address` was created from `code` for this network, by calls that never reach it.
    pub async fn verify_app(&self, address: Address, code: &AppCode) -> Result<App, Error> {
        match self.origin_of(address).await? {
            Some((app, hash)) if hash == code.hash => Ok(app),
            _ => Err(Error::UnverifiedApp(address)),
        }
    }

    /// Whether any of the network's registries created `address`.
    pub async fn is_app(&self, address: Address) -> Result<bool, Error> {
        Ok(self.origin_of(address).await?.is_some())
    }

    /// With the hash of its code. The last one is kept, so that trying several codes takes no more calls.
    async fn origin_of(&self, address: Address) -> Result<Option<(App, B256)>, Error> {
        if let Some(known) = self.shared.last_origin.lock().filter(|(app, _)| app.address == address) {
            return Ok(Some(known));
        }
        let Contracts { app_registry, founding, .. } = self.network().contracts;
        let registries = [Some(app_registry), founding.map(|founding| founding.app_registry)];
        // Any block will do, because the address fixes its record on every fork. A stale backend may not have
        // the record at its head, and so a refusal is confirmed by the newest blocks that are known.
        for tag in [Tag::Latest, Tag::Head, Tag::Finalized] {
            for registry in registries.into_iter().flatten() {
                let origin =
                    self.rpc().call(registry, &AppRegistry::originOfCall { app: address }, tag).await?;
                if !origin.codeHash.is_zero() {
                    let found = Some((App { address, creator: origin.creator, registry }, origin.codeHash));
                    *self.shared.last_origin.lock() = found;
                    return Ok(found);
                }
            }
        }
        Ok(None)
    }

    /// Whether `app` granted `reader` this very list for ever, which shows that it could use each handle in it.
    pub(crate) async fn has_granted(
        &self,
        app: &App,
        reader: Address,
        list: &[Handle],
    ) -> Result<bool, Error> {
        let call =
            Executor::appThatGrantedCall { reader, list: list.iter().map(|handle| handle.0).collect() };
        let newest = self.rpc().newest(&self.network().contracts, Tag::Head).await?;
        Ok(self.rpc().call(newest.executor, &call, Tag::Head).await? == app.address)
    }

    /// Checks that `app` may compute on `handle`. Do so before sending it anything derived from the handle's
    /// value, or it could learn a secret that belongs to another contract.
    pub async fn verify_holding(&self, app: &App, handle: Handle) -> Result<(), Error> {
        let call = Executor::canUseCall { handle: handle.0, account: app.address };
        let (rpc, contracts) = (self.rpc(), &self.network().contracts);
        let newest = rpc.newest(contracts, Tag::Head).await?.executor;
        // Only firms and tokens may use in the second executor what they hold in the first.
        match rpc.call(newest, &call, Tag::Head).await?
            || newest != contracts.executor && rpc.call(contracts.executor, &call, Tag::Head).await?
        {
            true => Ok(()),
            false => Err(Error::ForeignHandle { app: app.address, handle }),
        }
    }
}
