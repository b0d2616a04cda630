//! Money into and out of a backed firm's treasury.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, keccak256};
use alloy_sol_types::SolCall;
use veilpay_payroll_rules::{Cents, Micros};

use super::{Employer, releasing::Asked};
use crate::{
    Error, Host, Proposal, Step, Waiting, Withdrawal,
    abi::{Contract, Contract::ContractErrors as Refusal},
    bindings,
    lineage::Lineage,
    overtaken::unless_done,
    secret::Secret,
};

/// As in `Treasury.sol`.
const MICROS_LIMBS: u8 = 8;

impl<H: Host> Employer<H> {
    /// Whether anyone has sent the firm tokens that are not in its treasury yet.
    pub async fn has_deposits(&self) -> Result<bool, Error> {
        let (token, account) = (self.firm.summary().await?.token, self.firm.address());
        Ok(!token.is_zero() && self.firm.credits_of(token, account).await? != Default::default())
    }

    /// Adds them to the treasury, if there are any. No prompt.
    pub async fn take_deposits(&self) -> Result<(), Error> {
        if !self.has_deposits().await? {
            return Ok(());
        }
        self.send_as_insider(Contract::takeDepositsCall {}).await
    }

    /// Makes a call that the reader may make too.
    pub(super) async fn send_as_insider(&self, call: impl SolCall) -> Result<(), Error> {
        match self.firm.host.sender() == self.reader().await? {
            true => self.firm.send(call).await.map(drop),
            false => self.send_as_officer(call).await,
        }
    }

    /// The token's reference for a deposit, and who else may have used it: all who are or were officers. Of those who
    /// left under the code of 0.2.0, only the first employer is known.
    pub async fn deposit_reference(
        &self,
        cents: Cents,
        reference: &str,
    ) -> Result<(String, Vec<Address>), Error> {
        self.firm.host.check_version().await?;
        let (to, officers) = (self.firm.address(), self.firm.summary().await?.officers);
        let amount = u64::try_from(Micros::from(cents).0).map_err(|_| Error::TooLarge)?;
        // The token knows nothing of deposits from before the firm had it, and an approver cannot look for them.
        if !reference.is_empty() && officers.employer == self.firm.host.actor() {
            let key = |it: Secret| it.idempotency_key("deposit", cents, reference);
            match async { self.is_done(self.key_under(&self.own_profile().await?.0, key).await?).await }.await
            {
                Ok(true) | Err(Error::Refused(Refusal::ReferenceUsed(_))) => {
                    return Err(Error::ReferenceOfBooks);
                }
                unused => unused?,
            };
        }
        // Without a reference it holds nothing that the deposit does not show anyway, and needs no secret.
        let text = match reference {
            "" => format!("deposit of {amount} at {to}"),
            _ => format!("deposit at {to}: {reference}"),
        };
        Ok((text, self.depositors().await?))
    }

    /// For before a deposit from a wallet's signer, so that its references count for the whole firm.
    pub async fn note_depositor(&self, key: Address) -> Result<(), Error> {
        match key == self.firm.host.actor() || self.depositors().await?.contains(&key) {
            true => Ok(()),
            false => self.send_as_officer(Contract::addDepositorCall { key }).await,
        }
    }

    async fn depositors(&self) -> Result<Vec<Address>, Error> {
        let officers = self.firm.summary().await?.officers;
        let mut keys = BTreeSet::from([officers.employer, officers.approver, self.founder().await?]);
        keys.extend(self.firm.view(Contract::depositorsCall {}).await?);
        Ok(keys.into_iter().filter(|it| !it.is_zero()).collect())
    }

    /// Returns the withdrawal that was seen waiting to the treasury. Either officer may, whatever else is due.
    pub async fn call_off(&self, seen: Waiting) -> Result<(), Error> {
        let sent = self.send_as_officer(Contract::callOffWithdrawalCall { idempotencyKey: seen.key }).await;
        let instead = async {
            // It may also have been replaced, or paid out.
            let is_gone = self.firm.due().await?.withdrawal.is_none() && !self.is_done(seen.key).await?;
            Ok(is_gone.then_some(()))
        };
        unless_done(sent, instead).await?;
        let _ = self.leave_proof().await;
        Ok(())
    }

    /// Pays out a withdrawal that waits, unless that would pay anything else. Says whether it is paid out.
    pub async fn pay_out(&self, withdrawal: &Withdrawal) -> Result<bool, Error> {
        let (key, due) = (self.key_of(withdrawal).await?, self.firm.due().await?);
        if due.runs.is_empty() && due.withdrawal.is_some_and(|it| it.key == key) {
            match self.release_as(&due, Asked::Withdrawal).await {
                Err(Error::Refused(Refusal::StaleTreasury(_) | Refusal::StaleDues(_))) => {}
                released => released?,
            }
        }
        self.is_done(key).await
    }

    /// Whether a funding has paid it out.
    pub async fn has_withdrawn(&self, withdrawal: &Withdrawal) -> Result<bool, Error> {
        self.is_done(self.key_of(withdrawal).await?).await
    }

    /// The one that it calls off comes back to the treasury first.
    pub(super) async fn check_withdrawal(&self, withdrawal: &Withdrawal) -> Result<(), Error> {
        let (asked, funds) = (withdrawal.amount, self.funds().await?);
        let is_covered = asked.0 <= (funds.free().0 + funds.withdrawing.unwrap_or_default().0).max(0);
        match is_covered || self.is_requested(self.key_of(withdrawal).await?).await? {
            true => Ok(()),
            false => Err(Error::OverTreasury { asked, funds }),
        }
    }

    pub(super) async fn withdrawal_steps(
        &self,
        withdrawal: &Withdrawal,
        on: &Proposal,
    ) -> Result<Vec<Step>, Error> {
        let key = self.key_under(&on.keyring.firm, |it| withdrawal.key(it)).await?;
        if self.is_requested(key).await? {
            return Ok(Vec::new());
        }
        let (to, micros) = (withdrawal.to, u64::try_from(withdrawal.amount.0).map_err(|_| Error::TooLarge)?);
        let micros = self.seal(on, bindings::deposit(key), [(micros, MICROS_LIMBS)]).await?.remove(0);
        let mut step = Step::of(Contract::withdrawMicrosCall { idempotencyKey: key, to, micros }, None);
        if self.firm.due().await?.withdrawal != withdrawal.replaces {
            return Err(Error::Refused(Refusal::StaleDues(Contract::StaleDues)));
        }
        if let Some(waiting) = withdrawal.replaces {
            let call_off = Contract::callOffWithdrawalCall { idempotencyKey: waiting.key };
            step.calls.insert(0, call_off.abi_encode().into());
        }
        Ok(vec![step])
    }

    async fn is_requested(&self, key: B256) -> Result<bool, Error> {
        let pending = self.firm.view(Contract::pendingWithdrawalCall {}).await?;
        Ok(pending.idempotencyKey == key || self.is_done(key).await?)
    }

    pub(super) async fn is_done(&self, key: B256) -> Result<bool, Error> {
        Ok(self.firm.view(Contract::doneAtCall { account: self.firm.address(), idempotencyKey: key }).await?
            != 0)
    }

    async fn key_of(&self, withdrawal: &Withdrawal) -> Result<B256, Error> {
        let secrets = self.own_profile().await?.0;
        let key_for = async |to| {
            let key = self.key_under(&secrets, |it| Withdrawal { to, ..withdrawal.clone() }.key(it)).await?;
            Ok((key, self.is_done(key).await?))
        };
        let used = match key_for(withdrawal.to).await {
            Err(used @ Error::Refused(Refusal::ReferenceUsed(_))) => used,
            found => return found.map(|(key, _)| key),
        };
        // The usual recipient is the employer, whose key may have changed since.
        for to in self.depositors().await? {
            match key_for(to).await {
                Ok((_, true)) => return Err(Error::WithdrawnTo(to)),
                Ok(_) | Err(Error::Refused(Refusal::ReferenceUsed(_))) => {}
                Err(error) => return Err(error),
            }
        }
        Err(used)
    }

    /// A reference keeps the key that it was used with. A new one takes the present secret, or a former officer could
    /// guess its amount. A renewal voids every approval that was made under the last.
    pub(super) async fn key_under(
        &self,
        secrets: &Lineage,
        key: impl Fn(Secret) -> B256,
    ) -> Result<B256, Error> {
        for &earlier in &secrets.earlier {
            if self.is_requested(key(earlier)).await? {
                return Ok(key(earlier));
            }
        }
        Ok(key(secrets.present))
    }
}

impl Withdrawal {
    /// Its second half stands for the recipient too, so that the contract refuses another under the same reference.
    fn key(&self, secret: Secret) -> B256 {
        let (cents, rest) = self.in_cents();
        let mut key = secret.idempotency_key("withdraw", cents, &self.reference);
        // Whole cents keep the keys that 0.2.0 gave them.
        let rest = if rest == 0 { String::new() } else { rest.to_string() };
        let whole = keccak256([key.as_slice(), self.to.as_slice(), rest.as_bytes()].concat());
        key[16..].copy_from_slice(&whole[16..]);
        key
    }

    /// With the micro-dollars that are left over.
    fn in_cents(&self) -> (Cents, i128) {
        let (Micros(amount), Micros(cent)) = (self.amount, Cents(1).into());
        (Cents((amount / cent) as u64), amount % cent)
    }
}
