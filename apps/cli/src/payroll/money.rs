//! The treasury and the payees of a firm that has a token.

use anyhow::Result;
use veilpay_chain::Watcher;
use veilpay_payroll::{Cents, Error as HostError, Micros, When};
use veilpay_payroll_client::{
    Backing, Error, Funds, Job, Withdrawal,
    abi::Contract::{self, ContractErrors as Refusal},
};
use veilpay_protocol::Address;
use veilpay_token::{Account, Outcome, Reference, Token};

use super::{
    command::PayeeArgs,
    failures::of_token,
    office::Office,
    results::{Done, HOW_TO_REPEAT, Treasury},
};
use crate::exit::Exit;

impl Office<'_> {
    pub async fn treasury(&self) -> Result<()> {
        self.warn_of_deposits().await?;
        self.warn_of_withdrawal().await?;
        if self.summary.awaitsFunding
            && !self.is_approver()
            && let Err(error) = self.employer.show_withdrawal().await
        {
            self.output.warn(format!("the amount of that withdrawal could not be opened: {error}"));
        }
        let Funds { treasury, set_aside, withdrawing } = self.employer.funds().await?;
        let set_aside = (!self.summary.token.is_zero()).then_some(set_aside);
        self.output.figures(&Treasury { treasury, set_aside, withdrawing })
    }

    pub async fn warn_of_withdrawal(&self) -> Result<()> {
        if self.summary.awaitsFunding
            && let Some(waiting) = self.firm().due().await?.withdrawal.filter(|it| !it.is_called_off())
        {
            let next = match self.firm().is_withdrawal_void().await? {
                true => "The ledger was restored, so nothing is paid until `withdraw 0` calls it off",
                false => "The next `pay` or `release` pays it out, and `withdraw 0` calls it off",
            };
            self.output.warn(format!("a withdrawal to {} is unfinished. {next}", waiting.to));
        }
        Ok(())
    }

    /// Nobody can read their sum until the firm has taken them in.
    pub async fn warn_of_deposits(&self) -> Result<bool> {
        let has_some = !self.summary.token.is_zero() && self.employer.has_deposits().await?;
        if has_some {
            self.output.warn("tokens were sent to the firm, which `pay` or `release` adds to this treasury");
        }
        Ok(has_some)
    }

    /// Fails if a firm with a token cannot pay `total` even with them.
    pub async fn require_funds(&self, total: Cents) -> Result<()> {
        if self.summary.token.is_zero() {
            return Ok(());
        }
        self.earlier_proposal()?;
        self.employer.check_funds(total.into()).await.map_err(|error| match error {
            Error::OverTreasury { .. } => Exit::Refused
                .because(format!("no payment was sent: {error}. Deposit more with `veilpay payroll fund`")),
            other => other.into(),
        })
    }

    /// The money is the caller's own, so it takes no approval.
    pub async fn deposit_tokens(&self, cents: Cents, reference: &str) -> Result<()> {
        let (party, client, firm) = (&self.at.party, self.host.client(), self.firm().address());
        if self.at.proposal.is_some() {
            return Err(Exit::BadInput.because(
                "nothing was sent: this firm's deposits are your own money, so they take no --proposal",
            ));
        }
        let amount = u64::try_from(Micros::from(cents).0)
            .map_err(|_| Exit::BadInput.because(format!("no token can hold {cents}")))?;
        let (once, colleagues) = self.employer.deposit_reference(cents, reference).await?;
        let token = Token::open(client, self.summary.token)
            .await
            .map_err(of_token)?
            .with_timeout(self.host.timeout());
        let watcher = Watcher::start(client.rpc().clone()).await.map_err(HostError::from)?;
        let account = Account::new(token, &watcher, party.identity()?);
        self.employer.note_depositor(party.identity()?.address()).await?;
        let once = if reference.is_empty() { Reference::Public(&once) } else { Reference::Secret(&once) };
        let outcome = account.deposit(firm, amount, once, &colleagues).await.map_err(of_token)?;
        self.employer.take_deposits().await.map_err(|error| {
            Exit::Unknown.because(format!(
                "the firm has the money, but perhaps not in its treasury yet ({error}). Run the same command again"
            ))
        })?;
        self.fund_limits().await;
        let when = match outcome {
            Outcome::Done => When::Now,
            Outcome::DoneBefore if !reference.is_empty() => When::Before,
            // Having taken it in, this run has finished one that was interrupted.
            Outcome::DoneBefore if self.host.has_changed() => {
                return Err(Exit::Refused.because(format!(
                    "an equal amount was deposited before, and is now in the treasury. {HOW_TO_REPEAT}"
                )));
            }
            Outcome::DoneBefore => {
                return Err(Exit::BadInput.because(format!(
                    "an equal amount was deposited before. If you mean that one, it is done. {HOW_TO_REPEAT}"
                )));
            }
        };
        self.output.result(&Done::of_deposit(cents, false, when))
    }

    pub async fn withdraw(&self, amount: Micros, to: Option<Address>, reference: &str) -> Result<()> {
        self.require_token()?;
        self.host.wait_for_earlier().await?;
        if amount == Micros(0) {
            return self.call_off().await;
        }
        let (given, replaces) = (to, self.firm().due().await?.withdrawal);
        let to = given.unwrap_or(self.summary.officers.employer);
        let (to, when) = match self
            .pay_out(Withdrawal { amount, to, reference: reference.into(), replaces })
            .await
        {
            Err(error) if let (None, Some(&Error::WithdrawnTo(former))) = (given, error.downcast_ref()) => {
                (former, Some(When::Before))
            }
            when => (to, when?),
        };
        let done = match when {
            None => return Ok(()),
            Some(When::Now) => format!("{amount} went to {to}, in the firm's token."),
            Some(When::Before) => {
                format!("{amount} went to {to} before, and nothing was sent now. {HOW_TO_REPEAT}")
            }
        };
        self.output.result(&Done { done, when })
    }

    /// Either officer may, alone.
    async fn call_off(&self) -> Result<()> {
        let seen = self.firm().due().await?.withdrawal;
        let words = |to| format!("The withdrawal to {to} is called off, and back in the treasury.");
        // One may still be on its way to the ledger.
        self.employer.void_approvals().await?;
        let done = match self.firm().due().await?.withdrawal.or(seen) {
            Some(waiting) => self.employer.call_off(waiting).await.map(|()| words(waiting.to))?,
            None => "No withdrawal was waiting, and none that was approved until now can be sent.".into(),
        };
        self.output.result(&Done { done, when: Some(When::Now) })
    }

    /// `None` for the second approver, who only signs.
    async fn pay_out(&self, withdrawal: Withdrawal) -> Result<Option<When>> {
        if !self.is_approver() {
            if self.employer.has_withdrawn(&withdrawal).await? {
                return Ok(Some(When::Before));
            }
            if !self.firm().due().await?.runs.is_empty() {
                self.warn_of_withdrawal().await?;
                return Err(Exit::Refused
                    .because("nothing was sent: the payments that are due must be released first"));
            }
            if self.employer.has_deposits().await? && self.employer.funds().await?.free() < withdrawal.amount
            {
                self.earlier_proposal()?;
                self.employer.take_deposits().await?;
            }
        }
        let sent = self.apply(&Job::Withdraw(withdrawal.clone())).await?;
        if let Some(other) = withdrawal.replaces.filter(|_| sent.as_ref().is_none_or(|it| it.steps != 0)) {
            self.output.warn(format!("this calls off the unfinished withdrawal to {}", other.to));
        }
        if sent.is_none() {
            return Ok(None);
        }
        let cause = match self.employer.pay_out(&withdrawal).await {
            Ok(true) => return Ok(Some(When::Now)),
            Err(void @ Error::Refused(Refusal::WithdrawalVoid(_))) => return Err(void.into()),
            Ok(false) => "the firm has changed meanwhile".into(),
            Err(Error::TreasuryShort(lack)) => format!("the treasury lacks {lack}"),
            Err(error) => error.to_string(),
        };
        Err(Exit::Unknown.because(format!(
            "the withdrawal is approved, but not known to be paid out ({cause}). Run the same command again, or \
             withdraw 0 to call it off"
        )))
    }

    pub async fn adopt_token(&self, token: Option<Address>, payees: &PayeeArgs, yes: bool) -> Result<()> {
        let (client, present) = (self.host.client(), Some(self.summary.token).filter(|it| !it.is_zero()));
        let token = token.or(present).or(client.network().token);
        let token =
            token.ok_or_else(|| Exit::BadInput.because("this network names no token, so give --token"))?;
        let asset = Token::open(client, token).await.map_err(of_token)?.asset();
        if present.is_none() && !yes {
            return Err(Exit::BadInput.because(format!(
                "nothing was sent. The firm would pay in the ERC-20 {asset} for good, and its treasury would start at \
                 zero. If you mean that, give --yes"
            )));
        }
        let payees = payees.over(match present {
            Some(_) => self.firm().view(Contract::payeesCall {}).await?,
            None => [self.summary.officers.employer; 6],
        });
        let done =
            format!("The firm now pays in the ERC-20 {asset}. Deposit some with `veilpay payroll fund`.");
        self.change(&Job::AdoptToken(Backing { token, payees }), done).await
    }

    pub async fn set_payees(&self, given: &PayeeArgs) -> Result<()> {
        self.require_token()?;
        self.begin_review().await?;
        let next = given.over(self.firm().view(Contract::payeesCall {}).await?);
        self.change(&Job::call(Contract::setPayeesCall { next }), "The payees are changed.").await
    }

    /// For after a change of limits, or a deposit for them. That stands whatever happens here, so a failure is only a warning.
    pub async fn fund_limits(&self) {
        if self.summary.token.is_zero() || self.is_approver() {
            return;
        }
        let _ = self.employer.leave_proof().await;
        let cause = match self.employer.fund_limits().await {
            Ok(true) => return,
            Ok(false) => "payments are due, or a withdrawal is unfinished".into(),
            Err(Error::TreasuryShort(lack)) => format!("the treasury lacks {lack}"),
            Err(error) => error.to_string(),
        };
        self.output.warn(format!(
            "any new credit limit is set aside from the treasury, and cannot be drawn on until the next `pay` or \
             `release`: {cause}"
        ));
    }

    fn require_token(&self) -> Result<()> {
        match self.summary.token.is_zero() {
            true => Err(Exit::BadInput
                .because("this firm only keeps books, and gets a token with `veilpay payroll use-token`")),
            false => Ok(()),
        }
    }
}
