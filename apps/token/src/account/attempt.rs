//! Moving money. Each step is decided from a final block, so a movement that was cut short is simply begun again.

use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_sol_types::SolEvent;
use veilpay_chain::{RpcError, SendError, Tag};
use veilpay_client::{Error as ClientError, Opened};
use veilpay_protocol::Handle;

use super::{Account, Movement, Outcome, data};
use crate::Error;
use crate::abi::TestDollar::{allowanceCall, approveCall, balanceOfCall};
use crate::abi::Token::{
    AssetRefused, Frozen, NotADepositor, Proof, SpendRequested, SupplyTooLarge, WrongAmountArrived,
    confidentialTransferCall, depositCall, depositorOfCall, finalizeCall, isDepositedCall, movementOfCall,
    showMovementCall, spendOfCall, unwrapCall, wrapCall,
};
use crate::references::Keys;

const AMOUNT_LIMBS: u8 = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// One movement, on its way.
pub(super) struct Attempt<'a> {
    pub account: &'a Account,
    pub movement: Movement,
    /// With the account or firm whose secret keys it, unless `keys` is given from the start.
    pub reference: (&'a str, Address),
    pub keys: Option<Keys>,
    pub to: Address,
    pub amount: u64,
    /// For a firm's deposit: the other keys that may have made it.
    pub colleagues: Option<&'a [Address]>,
    /// It has taken pending credits in.
    pub has_applied: bool,
    /// Something was sent that may yet move the money.
    pub is_open: bool,
    /// Of the spends that it has asked for.
    pub checks: Vec<B256>,
}

impl<'a> Attempt<'a> {
    pub fn new(account: &'a Account, movement: Movement, to: Address, amount: u64) -> Self {
        Self {
            account,
            movement,
            reference: ("", account.owner),
            keys: None,
            to,
            amount,
            colleagues: None,
            has_applied: false,
            is_open: false,
            checks: Vec::new(),
        }
    }

    pub async fn finish(mut self) -> Result<Outcome, Error> {
        match tokio::time::timeout(self.account.token.timeout, self.run()).await {
            Ok(Err(error)) if self.is_open => Err(Error::Unknown(error.to_string())),
            Ok(outcome) => outcome,
            Err(_) => Err(Error::Unknown("time ran out".into())),
        }
    }

    async fn run(&mut self) -> Result<Outcome, Error> {
        let Account { token, sender, .. } = self.account;
        token.check_version().await?;
        loop {
            sender.wait_for_earlier().await?;
            let block = token.client.rpc().header(Tag::Finalized).await?.tag();
            match self.outcome(block).await {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {}
                Err(Error::Client(ClientError::Ledger(RpcError::Missing))) => continue,
                Err(error) => return Err(error),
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

    async fn outcome(&mut self, block: Tag) -> Result<Option<Outcome>, Error> {
        for key in self.find_keys(block).await? {
            if self.is_done(key, block).await? {
                return Ok(Some(if self.has_moved(block).await? {
                    Outcome::Done
                } else {
                    Outcome::DoneBefore
                }));
            }
        }
        Ok(None)
    }

    async fn find_keys(&mut self, block: Tag) -> Result<Vec<B256>, Error> {
        if let Some(keys) = self.keys.as_ref().filter(|it| it.present.is_some()) {
            return Ok(keys.all());
        }
        let (account @ Account { token, owner, key: reader, .. }, (text, keeper)) =
            (self.account, self.reference);
        let secrets = token.secrets(keeper, block).await?;
        account.check_reader().await?;
        // Another officer has given the firm its secret.
        if keeper != *owner && token.first_unread(reader.address(), &secrets[0]).await?.is_some() {
            account.keep_secret(keeper).await?;
        }
        Ok(self.keys.insert(token.keys(reader, &secrets, text).await?).all())
    }

    /// Without one it has a secret kept, and the step is to be decided again. Nothing is sent for a movement that is refused.
    async fn present_key(&self) -> Result<Option<B256>, Error> {
        let key = self.keys.as_ref().and_then(|it| it.present);
        if key.is_none() {
            self.account.keep_secret(self.reference.1).await?;
        }
        Ok(key)
    }

    /// Whether the movement that took effect is this attempt's. The token keeps a spend that lost to another process's.
    async fn has_moved(&self, block: Tag) -> Result<bool, Error> {
        let Account { token, owner, .. } = self.account;
        for &check in &self.checks {
            if token.read(&spendOfCall { account: *owner, check }, block).await?.movement.kind == 0 {
                return Ok(true);
            }
        }
        Ok(self.movement == Movement::Wrap && self.is_open)
    }

    async fn is_done(&mut self, key: B256, block: Tag) -> Result<bool, Error> {
        let Self { account, to, amount, colleagues, .. } = *self;
        for &sender in [account.owner].iter().chain(colleagues.unwrap_or_default()) {
            if self.is_done_by(sender, key, block).await? {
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
        Ok(!officer.is_zero() && self.is_done_by(officer, key, block).await?)
    }

    async fn is_done_by(&mut self, sender: Address, key: B256, block: Tag) -> Result<bool, Error> {
        let account @ Account { token, owner, key: reader, .. } = self.account;
        let done = token.read(&movementOfCall { account: sender, key }, block).await?;
        let amount = match done.kind {
            0 => return Ok(false),
            kind if kind == Movement::Transfer as u8 && sender == *owner => {
                if account.first_unread(&[Handle(done.amount)]).await?.is_some() {
                    let call = showMovementCall { account: sender, key };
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
        let Self { account, to, amount, .. } = *self;
        let (rpc, owner) = (account.sender.rpc(), account.owner);
        let (asset, spender) = (account.token.asset(), account.token.address());
        let has = rpc.call(asset, &balanceOfCall { account: owner }, block).await?.saturating_to();
        if has < amount {
            return Err(Error::TooLittle { has });
        }
        let Some(key) = self.present_key().await? else { return Ok(()) };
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
        let Some(key) = self.present_key().await? else { return Ok(()) };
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
            let key = keccak256([key, balance.handle.0].concat());
            return Self::new(account, Movement::Unwrap, *owner, 0).prove(key, &balance).await;
        }
        self.prove(key, &balance).await
    }

    /// Asks for the spend, and finalizes it.
    async fn prove(&mut self, key: B256, balance: &Opened) -> Result<(), Error> {
        let account @ Account { token, owner, .. } = self.account;
        let request = account.own(self.request(key, balance).await?).await?;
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
        self.checks.push(check.0);
        let signatures =
            token.client.decrypt_public(&[check]).timeout(token.timeout).await?.signatures.remove(0);
        let call = finalizeCall { from: *owner, check: check.0, signatures };
        // Finality may have taken longer than the hour in which anyone may finalize.
        account.transact(account.own(data(call)).await?).await
    }

    async fn request(&self, key: B256, balance: &Opened) -> Result<Bytes, Error> {
        let Self { account, to, amount, movement, .. } = *self;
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

/// Whether a reorganization, a change of key nodes, or another process of the owner's may have got in between,
/// or the ledger has dropped the block that was read.
fn is_overtaken(error: &Error) -> bool {
    match error {
        Error::Send(SendError::Reverted(revert)) => {
            !(revert.is::<AssetRefused>()
                || revert.is::<Frozen>()
                || revert.is::<WrongAmountArrived>()
                || revert.is::<NotADepositor>()
                || revert.is::<SupplyTooLarge>())
        }
        Error::Client(ClientError::Denied | ClientError::Ledger(RpcError::Missing)) => true,
        _ => false,
    }
}
