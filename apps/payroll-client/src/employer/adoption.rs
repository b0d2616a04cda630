//! Giving a token to a firm that only keeps books. Nobody may owe an advance then, not even one of zero.

use std::collections::BTreeSet;

use alloy_primitives::Address;
use veilpay_payroll_rules::Cents;

use super::Employer;
use crate::{Backing, Error, Host, NewTerms, Step, abi::Contract};

/// As in `Founding.sol`.
const RESERVES_PER_CALL: u32 = 100;
// No estimate would do, since a step's members depend on the order. `Adoption.t.sol` holds these.
const ADOPTION_GAS: u64 = 1_200_000;
const RESERVE_GAS: u64 = 120_000;

impl<H: Host> Employer<H> {
    /// The steps are all alike, and each takes the next members.
    pub(super) async fn adoption_steps(
        &self,
        Backing { token, payees }: Backing,
    ) -> Result<Vec<Step>, Error> {
        if self.can_end_credit().await? {
            let steps = self.pausing_steps().await?;
            if !steps.is_empty() {
                return Ok(steps);
            }
        }
        let now = self.firm.summary().await?;
        let members = if now.token == token { now.unreserved } else { now.members.to::<u32>().max(1) };
        let gas = Some(ADOPTION_GAS + RESERVE_GAS * u64::from(members.min(RESERVES_PER_CALL)));
        let step = |_| Step::of(Contract::adoptTokenCall { token, payees }, gas);
        let mut steps: Vec<_> = (0..members.div_ceil(RESERVES_PER_CALL)).map(step).collect();
        // Only the first `adoptToken` takes the payees.
        if now.token == token && self.firm.view(Contract::payeesCall {}).await? != payees {
            steps.push(Step::of(Contract::setPayeesCall { next: payees }, None));
        }
        Ok(steps)
    }

    pub(super) async fn confirm_adoption(&self) -> Result<(), Error> {
        if !self.firm.summary().await?.token.is_zero() {
            return Ok(());
        }
        Err(Error::DebtsBeforeToken(self.borrowers().await?.1))
    }

    /// Those whose limit becomes zero. Once the firm has a token, their draws of zero stand in the way of nothing.
    pub(super) async fn credit_to_end(
        &self,
        changes: &[(Address, NewTerms)],
    ) -> Result<BTreeSet<Address>, Error> {
        let ended =
            BTreeSet::from_iter(changes.iter().filter(|it| it.1.limit == Some(Cents(0))).map(|it| it.0));
        Ok(if ended.is_empty() || self.can_end_credit().await? { ended } else { BTreeSet::new() })
    }

    /// If anybody owes an advance, the steps that stop all credit, so that the next pay leaves no debt.
    async fn pausing_steps(&self) -> Result<Vec<Step>, Error> {
        let (accounts, 1..) = self.borrowers().await? else { return Ok(Vec::new()) };
        let step = |some: &[Address]| Step::of(Contract::endCreditCall { accounts: some.to_vec() }, None);
        Ok(accounts.chunks(RESERVES_PER_CALL as usize).map(step).collect())
    }

    /// The staff who have a limit, and how many of them owe an advance.
    async fn borrowers(&self) -> Result<(Vec<Address>, usize), Error> {
        let members = self.firm.members().await?.into_iter().filter(|it| !it.salary.is_zero());
        let staff = Vec::from_iter(members.map(|it| it.account));
        let records = self.firm.workers(&staff).await?;
        let debtors = records.iter().filter(|it| it.worker.advances != 0).count();
        let borrowers = staff.into_iter().zip(records).filter(|(_, it)| !it.worker.limit.is_zero());
        Ok((borrowers.map(|it| it.0).collect(), debtors))
    }

    async fn can_end_credit(&self) -> Result<bool, Error> {
        Ok(self.firm.summary().await?.token.is_zero())
    }
}
