//! A worker's keys, and what follows it from one to the next (`WorkerKeys.sol`).

use alloy_primitives::{Address, Bytes, U256};

use super::Worker;
use crate::{
    Error, Host, Message,
    abi::{self, Contract, Contract::ContractErrors as Refusal},
    message::PayrollReader,
};

/// Whose tokens a key holds, numbered as in `Types.sol`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// They go to the spare that this key names, when that takes over.
    Worker = 1,
    /// It stands in for the worker, and keeps them.
    Helper,
    /// It was derived to hold a contract wallet's, which follow that wallet to its next signer too.
    Wallet,
}

impl<H: Host> Worker<H> {
    /// Whose tokens `key` has said that it holds. The one that was hired holds the worker's unless it says otherwise.
    async fn holder_of(&self, key: Address) -> Result<Option<Holder>, Error> {
        let number = self.firm.view(Contract::holderOfCall { account: self.account, key }).await?;
        Ok([Holder::Worker, Holder::Helper, Holder::Wallet].into_iter().find(|it| *it as u8 == number))
    }

    /// The same for the key that gets this worker's pay.
    pub async fn holder(&self) -> Result<Option<Holder>, Error> {
        self.holder_of(self.recipient().await?).await
    }

    /// Says so, with that key.
    pub async fn declare_key(&self, holder: Holder) -> Result<(), Error> {
        self.declare(self.recipient().await?, holder).await
    }

    /// For a reader that was derived for this worker's own wallet: says that it holds only that wallet's tokens, unless it
    /// has said anything. Or they would be out of reach once the wallet has another signer.
    pub async fn declare_reader(&self) -> Result<(), Error> {
        if self.firm.summary().await?.token.is_zero() || self.record().await?.owner != self.account {
            return Ok(());
        }
        match self.holder().await {
            Ok(None) => self.declare_key(Holder::Wallet).await,
            // An earlier release's code must not keep anybody from reading.
            Ok(Some(_)) | Err(Error::Refused(Refusal::UnknownFunction(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// If `key` is a former one or a wallet's signer, ends everyone else's right to its tokens, and gives true.
    pub async fn keep_tokens_of(&self, key: Address) -> Result<bool, Error> {
        let is_former = key != self.record().await?.owner && self.holder_of(key).await?.is_some();
        if is_former {
            self.declare(key, Holder::Helper).await?;
        }
        Ok(is_former)
    }

    async fn declare(&self, key: Address, holder: Holder) -> Result<(), Error> {
        let call = Contract::declareKeyCall { account: self.account, holder: holder as u8 };
        self.firm.send_as(key, call).await.map(drop)
    }

    /// Names the address that may take over if this worker's key is lost. Either guess about the tokens could lose them.
    pub async fn name_spare(&self, spare: Option<Address>, mut holder: Option<Holder>) -> Result<(), Error> {
        let now = self.record().await?;
        if let Some(spare) = spare.filter(|it| *it != now.recovery) {
            if spare == now.owner {
                return Err(Error::OwnSpare);
            }
            self.firm.refuse_dead_ends(&[spare]).await?;
        }
        if spare.is_some() && holder.is_none() {
            let said = self.holder().await?.ok_or(Error::UndeclaredKey)?;
            // A signer's word holds for one spare only.
            holder = (said == Holder::Worker && self.recipient().await? != now.owner).then_some(said);
        }
        // In this order, an address never has a right to tokens that was meant for another.
        if holder == Some(Holder::Helper) {
            self.declare_key(Holder::Helper).await?;
        }
        self.set_keys(now.reader, spare).await?;
        match holder {
            None | Some(Holder::Helper) => Ok(()),
            Some(holder) => self.declare_key(holder).await,
        }
    }

    /// Names the key that reads for this worker, and the address that may take over if its own key is lost.
    pub async fn set_keys(&self, reader: Address, recovery: Option<Address>) -> Result<(), Error> {
        let now = self.record().await?;
        if recovery.is_some_and(|it| !it.is_zero())
            && !now.drawnUnder.is_zero()
            && self.kept_secret().await?.is_none()
        {
            self.keep_secret(&now, self.derived_secret(&now).await?).await?;
        }
        if recovery.is_some_and(|it| !it.is_zero()) {
            self.carry(&now).await?;
        }
        let (owner, recovery) = (now.owner, recovery.unwrap_or_default());
        let consent = self.consent_of(reader, owner).await?;
        self.firm
            .send_as(owner, Contract::setKeysCall { account: self.account, reader, recovery, consent })
            .await
            .map(drop)
    }

    /// Moves this worker and its tokens to `spare`, which it named for that. `reader` is the same, unless that is a
    /// contract wallet.
    ///
    /// A person's key gives up only what it holds at the takeover, since it may be in use afterwards. This gives the
    /// former keys that hold more, unless the caller knows that they `are_lost`, and so has that fetched too. Then it
    /// gives those from which that is not allowed.
    pub async fn recover(
        &self,
        spare: Address,
        reader: Address,
        are_lost: bool,
    ) -> Result<Vec<Address>, Error> {
        let replaced = self.recipient().await?;
        let (account, now) = (self.account, self.record().await?);
        if now.owner != spare {
            let consent = self.consent_of(reader, spare).await?;
            match self.firm.send_as(spare, Contract::recoverCall { account, reader, consent }).await {
                // An earlier try was still on its way.
                Err(Error::Refused(Refusal::NotTheWorker(_))) if self.record().await?.owner == spare => {}
                sent => drop(sent?),
            }
        } else if now.reader != reader {
            self.set_keys(reader, Some(now.recovery)).await?;
        }
        let keys = self.keys().await?;
        let to = if keys.recipient == spare { spare } else { reader };
        let (firm, token, mut left) = (&self.firm, self.firm.summary().await?.token, Vec::new());
        for former in [account].into_iter().chain(keys.declared) {
            if !firm.view(Contract::canRecoverTokensCall { account, former }).await? {
                if are_lost
                    && former != keys.recipient
                    && !token.is_zero()
                    && firm.holds(token, former).await?
                {
                    left.push(former);
                }
                continue;
            }
            let mut rounds = firm.handover_rounds(token, former).await?;
            let gives_all = former == replaced && now.owner != spare
                || self.holds_only_a_wallets(token, former).await?
                || are_lost && !rounds.is_empty() && !self.may_be_in_use(token, former).await?;
            if !gives_all && !std::mem::take(&mut rounds).is_empty() {
                left.push(former);
            }
            let known = firm.view_at(token, &[abi::token::formersOfCall { account: to }]).await?.remove(0);
            // Even so it hands over the references that it has used.
            if rounds.is_empty() && known.iter().all(|it| it.key != former) {
                rounds.push(U256::ZERO);
            }
            for end in rounds {
                firm.send_as(spare, Contract::recoverTokensCall { account, former, to, end }).await?;
            }
        }
        Ok(left)
    }

    /// Under 0.2.0 a signer derived one key for all its wallets.
    async fn holds_only_a_wallets(&self, token: Address, key: Address) -> Result<bool, Error> {
        Ok(self.holder_of(key).await? == Some(Holder::Wallet)
            && self.firm.view_at(token, &[abi::token::dedicatedToCall { key }]).await?[0] != token)
    }

    /// The key that gets this worker's pay.
    pub async fn recipient(&self) -> Result<Address, Error> {
        Ok(self.keys().await?.recipient)
    }

    async fn keys(&self) -> Result<Contract::keysOfReturn, Error> {
        self.firm.view(Contract::keysOfCall { account: self.account }).await
    }

    /// A new reader agrees by its signature, unless it is the owner itself.
    async fn consent_of(&self, reader: Address, owner: Address) -> Result<Bytes, Error> {
        if [owner, self.record().await?.reader].contains(&reader) {
            return Ok(Bytes::new());
        }
        let (host, consent) = (&self.firm.host, PayrollReader { account: self.account, owner });
        Ok(host.sign(reader, &Message::new(&host.network(), self.firm.address(), &consent)).await?)
    }
}
