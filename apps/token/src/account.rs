//! Moving money. Each step is decided from a final block, so a movement that was cut short is simply begun again.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_sol_types::{SolCall, SolEvent};
use veilpay_chain::{Pending, RpcError, SendError, Sender, Tag, Tx, Watcher};
use veilpay_client::{Error as ClientError, Opened};
use veilpay_protocol::{Handle, Identity};

use crate::abi::TestDollar::{allowanceCall, approveCall, balanceOfCall};
use crate::abi::Token::{
    AssetRefused, Frozen, Proof, SpendRequested, SupplyTooLarge, WrongAmountArrived, claimCall,
    confidentialTransferCall, depositCall, depositorOfCall, feeOfCall, finalizeCall, formerUserOfCall,
    isDepositedCall, movementOfCall, readerOfCall, showCreditsCall, showMovementCall, unwrapCall, wrapCall,
};
use crate::{Balance, Error, Relayer, Token, relayed};

const AMOUNT_LIMBS: u8 = 8;
/// A credit is dearer if another lands first, and so is work that the quota no longer covers.
const SPARE_GAS: u64 = 300_000;
/// As in `Token.sol`.
const CREDITS_PER_CLAIM: usize = 12;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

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

/// One movement, on its way.
struct Attempt<'a> {
    account: &'a Account,
    movement: Movement,
    key: B256,
    to: Address,
    amount: u64,
    /// For a firm's deposit: the other keys that may have made it.
    colleagues: Option<&'a [Address]>,
    /// It has taken pending credits in.
    has_applied: bool,
    /// Something was sent that may yet move the money.
    is_open: bool,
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

    /// It needs no gas, unless a wallet has credits from before it named this reader.
    pub async fn balance(&self) -> Result<Balance, Error> {
        self.show_credits().await?;
        self.token.balance_of(self.owner, &self.key).await
    }

    /// It happens once for each `reference`, whose hash is public.
    pub async fn make(
        &self,
        movement: Movement,
        to: Address,
        amount: u64,
        reference: &str,
    ) -> Result<Outcome, Error> {
        self.finish(self.attempt(movement, keccak256(reference), to, amount)).await
    }

    /// A wrap for a firm, which happens once for each `reference` whether the owner or one of its `colleagues` makes it.
    pub async fn deposit(
        &self,
        firm: Address,
        amount: u64,
        reference: &str,
        colleagues: &[Address],
    ) -> Result<Outcome, Error> {
        let wrap = self.attempt(Movement::Wrap, keccak256(reference), firm, amount);
        self.finish(Attempt { colleagues: Some(colleagues), ..wrap }).await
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

    fn attempt(&self, movement: Movement, key: B256, to: Address, amount: u64) -> Attempt<'_> {
        Attempt {
            account: self,
            movement,
            key,
            to,
            amount,
            colleagues: None,
            has_applied: false,
            is_open: false,
        }
    }

    async fn finish(&self, mut attempt: Attempt<'_>) -> Result<Outcome, Error> {
        match tokio::time::timeout(self.token.timeout, attempt.run()).await {
            Ok(Err(error)) if attempt.is_open => Err(Error::Unknown(error.to_string())),
            Ok(outcome) => outcome,
            Err(_) => Err(Error::Unknown("time ran out".into())),
        }
    }

    /// Whether a movement of the owner, or of a key whose tokens it took over, is final under `reference`.
    pub async fn has_used(&self, reference: &str) -> Result<bool, Error> {
        let call = movementOfCall { account: self.owner, key: keccak256(reference) };
        Ok(self.token.read(&call, Tag::Finalized).await?.kind != 0
            || self.former_user_of(call.key, Tag::Finalized).await?.is_some())
    }

    /// What the asset kept of the final withdrawal under `reference`.
    pub async fn fee_of(&self, reference: &str) -> Result<u64, Error> {
        let call = feeOfCall { account: self.owner, key: keccak256(reference) };
        self.token.read(&call, Tag::Finalized).await
    }

    async fn former_user_of(&self, key: B256, block: Tag) -> Result<Option<Address>, Error> {
        let call = formerUserOfCall { account: self.owner, key };
        Ok(Some(self.token.read(&call, block).await?).filter(|it| !it.is_zero()))
    }

    /// Has a wallet's reader granted the credits that came before it was named.
    async fn show_credits(&self) -> Result<(), Error> {
        while self.owner != self.key.address() {
            let credits = self.token.holdings(self.owner, Tag::Finalized).await?.credits;
            let Some(first) = self.first_unread(&credits).await? else { break };
            let call = showCreditsCall { account: self.owner, first: U256::from(first) };
            self.transact(self.own(data(call)).await?).await?;
        }
        Ok(())
    }

    /// The position of the first that this key may not read. Fails unless it is still the reader.
    async fn first_unread(&self, handles: &[Handle]) -> Result<Option<usize>, Error> {
        let reader = self.key.address();
        if reader == self.owner {
            return Ok(None);
        }
        match self.token.read(&readerOfCall { account: self.owner }, Tag::Finalized).await? {
            named if named == reader => self.token.first_unread(reader, handles).await,
            _ => Err(Error::NotTheReader(self.owner)),
        }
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

impl Attempt<'_> {
    async fn run(&mut self) -> Result<Outcome, Error> {
        let Account { token, sender, .. } = self.account;
        token.check_version().await?;
        loop {
            sender.wait_for_earlier().await?;
            let block = token.client.rpc().header(Tag::Finalized).await?.tag();
            let is_done = match self.is_done(block).await {
                Err(Error::Client(ClientError::Ledger(RpcError::Missing))) => continue,
                found => found?,
            };
            if is_done {
                return Ok(if self.is_open { Outcome::Done } else { Outcome::DoneBefore });
            }
            if !self.is_open && !token.can_reach(self.movement, self.to).await? {
                return Err(Error::InvalidRecipient(self.to));
            }
            let step = match self.movement {
                Movement::Wrap => self.wrap(block).await,
                Movement::Transfer | Movement::Unwrap => self.spend(block).await,
            };
            match step {
                Err(error) if is_overtaken(&error) => tokio::time::sleep(RETRY_PAUSE).await,
                step => step?,
            }
        }
    }

    async fn is_done(&mut self, block: Tag) -> Result<bool, Error> {
        let Self { account, key, to, amount, colleagues, .. } = *self;
        for &sender in [account.owner].iter().chain(colleagues.unwrap_or_default()) {
            if self.is_done_by(sender, block).await? {
                return Ok(true);
            }
        }
        if let Some(former) = account.former_user_of(key, block).await? {
            self.is_open = false;
            return Err(Error::UsedByFormerKey(former));
        }
        if colleagues.is_none() {
            return Ok(false);
        }
        if account.token.read(&isDepositedCall { to, key, amount }, block).await? {
            return Ok(true);
        }
        // It may have become a colleague only after this attempt began.
        let officer = account.token.read(&depositorOfCall { firm: to, key }, block).await?;
        Ok(!officer.is_zero() && self.is_done_by(officer, block).await?)
    }

    async fn is_done_by(&mut self, sender: Address, block: Tag) -> Result<bool, Error> {
        let account @ Account { token, owner, key: reader, .. } = self.account;
        let done = token.read(&movementOfCall { account: sender, key: self.key }, block).await?;
        let amount = match done.kind {
            0 => return Ok(false),
            kind if kind == Movement::Transfer as u8 && sender == *owner => {
                if account.first_unread(&[Handle(done.amount)]).await?.is_some() {
                    let call = showMovementCall { account: sender, key: self.key };
                    account.transact(account.own(data(call)).await?).await?;
                }
                token.open_each(reader, &[Handle(done.amount)]).await?[0]
            }
            _ => done.shown,
        };
        if (done.kind, done.to, amount) == (self.movement as u8, self.to, self.amount) {
            return Ok(true);
        }
        self.is_open = false;
        Err(Error::ReferenceUsed)
    }

    async fn wrap(&mut self, block: Tag) -> Result<(), Error> {
        let Self { account, key, to, amount, .. } = *self;
        let (rpc, owner) = (account.sender.rpc(), account.owner);
        let (asset, spender) = (account.token.asset(), account.token.address());
        let has = rpc.call(asset, &balanceOfCall { account: owner }, block).await?.saturating_to();
        if has < amount {
            return Err(Error::TooLittle { has });
        }
        let mut nonce = rpc.nonce(owner, Tag::Head).await?;
        let allowed = rpc.call(asset, &allowanceCall { owner, spender }, Tag::Head).await?;
        if allowed < U256::from(amount) {
            // Some assets change an allowance only from zero.
            for amount in (!allowed.is_zero()).then_some(U256::ZERO).into_iter().chain([U256::from(amount)]) {
                let approve = async {
                    Ok(account.send(asset, data(approveCall { spender, amount })).await?.included().await?)
                };
                match approve.await {
                    Err(Error::Send(SendError::Reverted(_))) => {
                        return self.unless_raced(nonce, Error::ApprovalRefused(asset)).await;
                    }
                    sent => nonce = sent.map(|_| nonce + 1)?,
                }
            }
        }
        let call = match self.colleagues {
            Some(_) => data(depositCall { key, to, amount }),
            None => data(wrapCall { key, to, amount }),
        };
        let outcome = match account.send(spender, call).await {
            Ok(pending) => {
                (self.is_open, nonce) = (true, nonce + 1);
                let outcome = pending.finalized().await;
                // Another process may have made the same deposit, and only one of the two has done it now.
                self.is_open = !matches!(outcome, Err(SendError::Reverted(_)));
                outcome.map(drop).map_err(Error::from)
            }
            Err(error) => Err(error),
        };
        match outcome {
            Err(Error::Send(SendError::Reverted(revert))) if revert.is::<AssetRefused>() => {
                self.unless_raced(nonce, SendError::Reverted(revert).into()).await
            }
            outcome => outcome,
        }
    }

    /// All of an owner's deposits share one allowance. So a refusal counts only if no other transaction of the owner's
    /// came in between, which leaves its next `nonce` as this attempt has counted it.
    async fn unless_raced(&self, nonce: u64, refusal: Error) -> Result<(), Error> {
        let Account { sender, owner, .. } = self.account;
        if sender.rpc().nonce(*owner, Tag::Head).await? == nonce {
            return Err(refusal);
        }
        // Each waits for another time, or they would meet again.
        tokio::time::sleep(RETRY_PAUSE.mul_f64(8.0 * rand::random::<f64>())).await;
        Ok(())
    }

    /// First takes in what is pending, needed or not, so that the ledger shows nothing of the amount.
    async fn spend(&mut self, block: Tag) -> Result<(), Error> {
        let Self { account, amount, .. } = *self;
        let Account { token, owner, key: reader, .. } = account;
        account.show_credits().await?;
        let held = token.holdings(*owner, block).await?;
        let open_balance = async {
            let Some(handle) = held.available else { return Ok(None) };
            Ok(token.decrypt(reader, &[handle]).await?.pop())
        };
        let (balance, credits) = tokio::try_join!(open_balance, token.open_each(reader, &held.credits))?;
        let at_hand = balance.as_ref().map_or(0, |it| u64::try_from(it.value).expect("the supply bounds it"));
        let has = at_hand + held.deposited + credits.iter().sum::<u64>();
        if has < amount {
            return Err(Error::TooLittle { has });
        }
        let is_short = at_hand < amount;
        if let Some(call) = held.application(&credits)
            && (is_short || !self.has_applied)
        {
            account.transact(account.own(data(call)).await?).await?;
            self.has_applied = true;
            return Ok(());
        }
        let balance = balance.ok_or(Error::TooLittle { has })?;
        if is_short {
            // The balance is too wide for another credit, and a spend of nothing leaves a fresh one.
            let key = keccak256([self.key, balance.handle.0].concat());
            return account.attempt(Movement::Unwrap, key, *owner, 0).prove(&balance).await;
        }
        self.prove(&balance).await
    }

    /// Asks for the spend, and finalizes it.
    async fn prove(&mut self, balance: &Opened) -> Result<(), Error> {
        let account @ Account { token, owner, .. } = self.account;
        let request = account.own(self.request(balance).await?).await?;
        let logs = if let Some(relay) = &account.relayer {
            // A relayer that turns it down could still send it.
            self.is_open = true;
            relay(request).await?
        } else {
            let pending = account.send(token.address(), request).await?;
            self.is_open = true;
            pending.included().await?.logs.clone()
        };
        let logs = logs.iter().filter(|log| log.address == token.address());
        let mut checks = logs.filter_map(|log| SpendRequested::decode_log_data(log).ok());
        let check = Handle(checks.next().expect("a spend logs its check").check);
        let signatures =
            token.client.decrypt_public(&[check]).timeout(token.timeout).await?.signatures.remove(0);
        let call = finalizeCall { from: *owner, check: check.0, signatures };
        // Finality may have taken longer than the hour in which anyone may finalize.
        account.transact(account.own(data(call)).await?).await
    }

    async fn request(&self, balance: &Opened) -> Result<Bytes, Error> {
        let Self { account, key, to, amount, movement, .. } = *self;
        let (client, token, owner) = (&account.token.client, account.token.address(), account.owner);
        let witness = client.encrypt_witness(balance, amount, &account.token.app, owner).await?;
        let proof = Proof { balance: balance.handle.0, rest: witness.value, carries: witness.carries };
        if movement == Movement::Unwrap {
            return Ok(data(unwrapCall { key, to, amount, proof }));
        }
        let amount = client.encrypt(amount, AMOUNT_LIMBS, token, owner).await?.bytes;
        Ok(data(confidentialTransferCall { key, to, amount, proof }))
    }
}

fn data(call: impl SolCall) -> Bytes {
    call.abi_encode().into()
}

/// Whether a reorganization, a change of key nodes, or another process of the owner's may have got in between,
/// or the ledger has dropped the block that was read.
fn is_overtaken(error: &Error) -> bool {
    match error {
        Error::Send(SendError::Reverted(revert)) => {
            !(revert.is::<AssetRefused>()
                || revert.is::<Frozen>()
                || revert.is::<WrongAmountArrived>()
                || revert.is::<SupplyTooLarge>())
        }
        Error::Client(ClientError::Denied | ClientError::Ledger(RpcError::Missing)) => true,
        _ => false,
    }
}
