//! A worker's keys, and what follows it from one to the next (`WorkerKeys.sol`).

use alloy_primitives::{Address, Bytes, U256};

use super::Worker;
use crate::{
    Error, Host, Message, SpareOf, Wallet,
    abi::{self, Contract, Contract::ContractErrors as Refusal},
    handover::handover_rounds,
    message::PayrollReader,
    wallet::doubt,
};

/// Whose tokens an address holds, numbered as in `Types.sol`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// They go to the spare that it names, when that takes over.
    Worker = 1,
    /// It stands in for the worker, and keeps them.
    Helper,
    /// It is a contract wallet's earlier reader, and holds only what wallets were paid.
    Wallet,
}

impl<H: Host> Worker<H> {
    /// Makes `reader` the key that reads for this worker, unless it is. A contract wallet needs one.
    pub async fn name_reader(&self, reader: Address) -> Result<(), Error> {
        let now = self.record().await?;
        if now.reader == reader { Ok(()) } else { self.send_keys(now.owner, reader, now.recovery).await }
    }

    /// This worker's account at the firm's token, if it is a contract wallet.
    pub async fn wallet(&self, reader: Address) -> Result<Option<Wallet<H>>, Error> {
        Wallet::at(&self.firm, self.account, reader).await
    }

    /// Whose tokens `key` has said that it holds. The one that was hired holds the worker's unless it says otherwise.
    async fn holder_of(&self, key: Address) -> Result<Option<Holder>, Error> {
        let number = self.firm.view(Contract::holderOfCall { account: self.account, key }).await?;
        Ok([Holder::Worker, Holder::Helper, Holder::Wallet].into_iter().find(|it| *it as u8 == number))
    }

    /// The same for the address that acts for this worker.
    pub async fn holder(&self) -> Result<Option<Holder>, Error> {
        self.holder_of(self.record().await?.owner).await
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

    /// Names the address that may take over if this worker's key is lost. Either guess about the tokens could lose them,
    /// so only an address that has said before whether `tokens_follow`, or was hired, may leave that open.
    pub async fn name_spare(&self, spare: Option<Address>, tokens_follow: Option<bool>) -> Result<(), Error> {
        let now = self.record().await?;
        if let Some(spare) = spare.filter(|it| *it != now.recovery) {
            if spare == now.owner {
                return Err(Error::OwnSpare);
            }
            self.firm.refuse_dead_ends(&[spare]).await?;
        }
        if spare.is_some() && tokens_follow.is_none() {
            self.holder().await?.ok_or(Error::UndeclaredKey)?;
        }
        // In this order, an address never has a right to tokens that was meant for another.
        if tokens_follow == Some(false) {
            self.declare(now.owner, Holder::Helper).await?;
        }
        // The contract takes only a change of spare for the owner's word.
        if spare == Some(now.recovery) && self.firm.revival(SpareOf::Worker(self.account)).await?.is_some() {
            self.set_keys(now.reader, None).await?;
        }
        self.set_keys(now.reader, spare).await?;
        if tokens_follow == Some(true) {
            self.declare(now.owner, Holder::Worker).await?;
        }
        Ok(())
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
        self.send_keys(now.owner, reader, recovery.unwrap_or_default()).await
    }

    async fn send_keys(&self, owner: Address, reader: Address, recovery: Address) -> Result<(), Error> {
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
        let (firm, account, now) = (&self.firm, self.account, self.record().await?);
        let mut replaced = Vec::new();
        if now.owner != spare {
            firm.host.check_version().await?;
            replaced = vec![now.owner, firm.view(Contract::earlierReaderOfCall { party: account }).await?];
            let consent = self.consent_of(reader, spare).await?;
            match firm.send_as(spare, Contract::recoverCall { account, reader, consent }).await {
                // An earlier try was still on its way.
                Err(Error::Refused(Refusal::NotTheWorker(_))) if self.record().await?.owner == spare => {}
                sent => drop(sent?),
            }
            firm.refuse_announced(SpareOf::Worker(account)).await?;
        }
        self.name_reader(reader).await?;
        let (token, mut left) = (firm.summary().await?.token, Vec::new());
        if token.is_zero() {
            return Ok(left);
        }
        let declared = firm.view(Contract::keysOfCall { account }).await?.declared;
        for former in [account].into_iter().chain(declared).filter(|it| *it != spare) {
            let mut rounds = handover_rounds(&firm.host, token, former).await?;
            if !firm.view(Contract::canRecoverTokensCall { account, former }).await? {
                left.extend((are_lost && !rounds.is_empty()).then_some(former));
                continue;
            }
            let gives_all = match self.holder_of(former).await? {
                _ if rounds.is_empty() => true,
                Some(Holder::Wallet) => {
                    let said = firm.view_at(token, &[abi::token::dedicatedToCall { key: former }]).await?[0];
                    are_lost || doubt(&firm.host, token, former, &[spare, said]).await?.is_none()
                }
                _ => replaced.contains(&former) || are_lost && !self.may_be_in_use(token, former).await?,
            };
            if !gives_all {
                rounds.clear();
                left.push(former);
            }
            let known = firm.view_at(token, &[abi::token::formersOfCall { account: spare }]).await?.remove(0);
            // Even so it hands over the references that it has used.
            if rounds.is_empty() && known.iter().all(|it| it.key != former) {
                rounds.push(U256::ZERO);
            }
            for end in rounds {
                firm.send_as(spare, Contract::recoverTokensCall { account, former, to: spare, end }).await?;
            }
        }
        Ok(left)
    }

    /// A new reader agrees by its signature, unless it is the owner itself.
    pub(crate) async fn consent_of(&self, reader: Address, owner: Address) -> Result<Bytes, Error> {
        if [owner, self.record().await?.reader].contains(&reader) {
            return Ok(Bytes::new());
        }
        let (host, consent) = (&self.firm.host, PayrollReader { account: self.account, owner });
        Ok(host.sign(reader, &Message::new(&host.network(), self.firm.address(), &consent)).await?)
    }
}
