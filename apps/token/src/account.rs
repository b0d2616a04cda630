//! One owner at one token: its balance, and what it can do with it.

mod attempt;

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_sol_types::SolCall;
use veilpay_chain::{Pending, Sender, Tag, Tx, Watcher};
use veilpay_protocol::{Handle, Identity};

use self::attempt::Attempt;
use crate::abi::Token::{
    claimCall, confidentialBalanceOfCall, feeOfCall, formerUserOfCall, movementOfCall, readerOfCall,
    showBalanceCall, showCreditsCall,
};
use crate::references::Keys;
use crate::{Balance, Error, Reference, Relayer, Token, relayed};

/// A credit is dearer if another lands first, and so is work that the quota no longer covers.
const SPARE_GAS: u64 = 300_000;
/// As in `Token.sol`.
const CREDITS_PER_CLAIM: usize = 12;

/// As `Token.Kind`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Movement {
    /// From the asset into the token. The amount is public.
    Wrap = 1,
    /// To another account, with the amount encrypted.
    Transfer = 2,
    /// From the token into the asset. The amount is public.
    Unwrap = 3,
}

/// Either way the movement is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// This call moved it.
    Done,
    /// An earlier call with the same reference did.
    DoneBefore,
}

/// One owner at one token.
pub struct Account {
    token: Token,
    owner: Address,
    /// It signs for the owner, and reads for it.
    key: Arc<Identity>,
    sender: Sender,
    relayer: Option<Relayer>,
}

impl Account {
    /// The account of `owner`, who also pays the gas.
    pub fn new(token: Token, watcher: &Watcher, owner: Arc<Identity>) -> Self {
        Self {
            token,
            sender: Sender::new(watcher, owner.clone()),
            owner: owner.address(),
            key: owner,
            relayer: None,
        }
    }

    /// Its spends then need no gas. A wrap still does.
    pub fn through(self, relayer: Option<Relayer>) -> Self {
        Self { relayer, ..self }
    }

    /// The account of a contract wallet that takes this key's signatures, and has named it as its reader. It cannot wrap.
    pub fn of(self, owner: Address) -> Self {
        Self { owner, ..self }
    }

    /// It needs no gas, unless a wallet has credits from before it named this reader, or the ledger has pruned
    /// the log of its last collect.
    pub async fn balance(&self) -> Result<Balance, Error> {
        self.show_credits().await?;
        self.token.balance_of(self.owner, &self.key).await
    }

    /// It happens once for each `reference`, which the ledger does not show.
    pub async fn make(
        &self,
        movement: Movement,
        to: Address,
        amount: u64,
        reference: &str,
    ) -> Result<Outcome, Error> {
        Attempt { reference: (reference, self.owner), ..Attempt::new(self, movement, to, amount) }
            .finish()
            .await
    }

    /// A wrap for a firm, which happens once for each `reference` whether the owner or one of its `colleagues` makes it.
    pub async fn deposit(
        &self,
        firm: Address,
        amount: u64,
        reference: Reference<'_>,
        colleagues: &[Address],
    ) -> Result<Outcome, Error> {
        let mut wrap =
            Attempt { colleagues: Some(colleagues), ..Attempt::new(self, Movement::Wrap, firm, amount) };
        match reference {
            Reference::Secret(text) => wrap.reference = (text, firm),
            Reference::Public(text) => wrap.keys = Some(Keys::public(keccak256(text))),
        }
        wrap.finish().await
    }

    /// Fetches all that `typed` holds for `to`, of which it is a mistyping. That is the owner, or a firm. Says whether
    /// it held anything.
    pub async fn claim(&self, typed: Address, to: Address) -> Result<bool, Error> {
        let claim = async {
            self.token.check_version().await?;
            self.sender.wait_for_earlier().await?;
            if !self.token.can_reach(Movement::Transfer, to).await? {
                return Err(Error::InvalidRecipient(to));
            }
            let held = self.token.holdings(typed, Tag::Finalized).await?;
            let has_more = held.available.is_some() || held.deposited != 0;
            let calls = held.credits.len().div_ceil(CREDITS_PER_CLAIM).max(has_more.into());
            // The oldest first, since a stranger can only add to the end.
            for end in (1..=calls).map(|it| U256::from(it * CREDITS_PER_CLAIM)) {
                self.transact(self.own(data(claimCall { typed, to, end })).await?).await?;
            }
            Ok(calls != 0)
        };
        tokio::time::timeout(self.token.timeout, claim)
            .await
            .map_err(|_| Error::Unknown("time ran out".into()))?
    }

    /// Whether a movement of the owner, or of a key whose tokens it took over, is final under `reference`.
    pub async fn has_used(&self, reference: &str) -> Result<bool, Error> {
        for key in self.final_keys(reference).await? {
            let done = self.token.read(&movementOfCall { account: self.owner, key }, Tag::Finalized).await?;
            if done.kind != 0 || self.former_user_of(key, Tag::Finalized).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the asset kept of the final withdrawal under `reference`.
    pub async fn fee_of(&self, reference: &str) -> Result<u64, Error> {
        let mut fee = 0;
        for key in self.final_keys(reference).await? {
            fee += self.token.read(&feeOfCall { account: self.owner, key }, Tag::Finalized).await?;
        }
        Ok(fee)
    }

    async fn final_keys(&self, reference: &str) -> Result<Vec<B256>, Error> {
        self.token.check_version().await?;
        let secrets = self.token.secrets(self.owner, Tag::Finalized).await?;
        self.check_reader().await?;
        Ok(self.token.keys(&self.key, &secrets, reference).await?.all())
    }

    /// Returns once the token keeps a secret for `keeper`, which this account may read.
    async fn keep_secret(&self, keeper: Address) -> Result<(), Error> {
        self.transact(self.own(data(self.token.offer_secret(keeper, self.owner).await?)).await?).await
    }

    async fn former_user_of(&self, key: B256, block: Tag) -> Result<Option<Address>, Error> {
        let call = formerUserOfCall { account: self.owner, key };
        Ok(Some(self.token.read(&call, block).await?).filter(|it| !it.is_zero()))
    }

    /// Has a wallet's reader granted the credits that came before it was named, and any key a balance whose grant is pruned.
    async fn show_credits(&self) -> Result<(), Error> {
        let account = self.owner;
        let balance = Handle(self.token.read(&confidentialBalanceOfCall { account }, Tag::Finalized).await?);
        if self.token.is_grant_pruned(self.key.address(), balance).await? {
            self.transact(self.own(data(showBalanceCall { account })).await?).await?;
        }
        while self.owner != self.key.address() {
            let credits = self.token.holdings(self.owner, Tag::Finalized).await?.credits;
            let Some(first) = self.first_unread(&credits).await? else { break };
            let call = showCreditsCall { account: self.owner, first: U256::from(first) };
            self.transact(self.own(data(call)).await?).await?;
        }
        Ok(())
    }

    /// Fails unless this key is the owner's own, or still its reader.
    async fn check_reader(&self) -> Result<(), Error> {
        let (account, reader) = (self.owner, self.key.address());
        let reads =
            reader == account || self.token.read(&readerOfCall { account }, Tag::Finalized).await? == reader;
        if reads { Ok(()) } else { Err(Error::NotTheReader(account)) }
    }

    /// The position of the first that this key may not read.
    async fn first_unread(&self, handles: &[Handle]) -> Result<Option<usize>, Error> {
        if self.key.address() == self.owner {
            return Ok(None);
        }
        self.check_reader().await?;
        self.token.first_unread(self.key.address(), handles).await
    }

    async fn send(&self, to: Address, call: Bytes) -> Result<Pending, Error> {
        Ok(self.sender.send(Tx::raw(to, call).spare_gas(SPARE_GAS).known_widths()).await?)
    }

    /// What makes `call` the owner's, whoever is to send it.
    async fn own(&self, call: Bytes) -> Result<Bytes, Error> {
        let is_direct = self.relayer.is_none() && self.owner == self.key.address();
        if is_direct { Ok(call) } else { relayed::signed(&self.token, self.owner, &self.key, call).await }
    }

    /// Returns once a call to the token is final.
    async fn transact(&self, call: Bytes) -> Result<(), Error> {
        match &self.relayer {
            Some(relay) => relay(call).await.map(drop),
            None => Ok(self.send(self.token.address(), call).await?.finalized().await.map(drop)?),
        }
    }
}

fn data(call: impl SolCall) -> Bytes {
    call.abi_encode().into()
}
