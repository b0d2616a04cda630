//! Deposits, and what concerns the whole firm: its rates, name, sponsor and tax year.

use anyhow::Result;
use veilpay_payroll::{Cents, When};
use veilpay_payroll_client::{
    Job,
    abi::{Contract, Rates},
};
use veilpay_protocol::Address;

use super::{office::Office, results::Done};
use crate::exit::Exit;

impl Office<'_> {
    pub async fn deposit(&self, cents: Cents, is_whole: bool, reference: &str) -> Result<()> {
        if !self.summary.token.is_zero() {
            if is_whole {
                return Err(Exit::BadInput.because(
                    "nothing was sent: this firm's deposits are your own money, so they take no --restart. `veilpay \
                     payroll treasury` shows the treasury, `fund` adds to it, and `withdraw` takes from it",
                ));
            }
            return self.deposit_tokens(cents, reference).await;
        }
        let job = Job::Deposit { cents, reference: reference.into(), is_whole };
        let Some(sent) = self.apply(&job).await? else { return Ok(()) };
        let when = if sent.steps == 0 { When::Before } else { When::Now };
        self.output.result(&Done::of_deposit(cents, is_whole, when))
    }

    pub async fn set_rates(&self, rates: Rates) -> Result<()> {
        self.change(&Job::call(Contract::setRatesCall { next: rates }), "The rates are changed.").await
    }

    pub async fn rename(&self, name: &str) -> Result<()> {
        self.change(&Job::Name(name.into()), "The firm is renamed.").await
    }

    pub async fn set_sponsor(&self, sponsor: Address) -> Result<()> {
        let firm = self.firm().address();
        let done = format!("The quota of {sponsor} pays once it has run `veilpay quota sponsor {firm}`.");
        self.change(&Job::call(Contract::setSponsorCall { sponsor }), done).await
    }

    pub async fn start_year(&self, next: u16, yes: bool) -> Result<()> {
        if !yes
            && !self.is_approver()
            && let Some(doubt) = self.firm().doubt_about_year(next).await?
        {
            return Err(
                Exit::BadInput.because(format!("nothing was sent: {doubt}. If that is meant, give --yes"))
            );
        }
        self.change(&Job::call(Contract::startYearCall { next }), format!("The year is now {next}.")).await
    }
}
