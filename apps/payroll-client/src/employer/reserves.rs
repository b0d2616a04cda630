//! Setting no more aside than a worker can come to owe (`Reserves.sol`).

use alloy_primitives::{Address, U256};
use veilpay_payroll_rules::Rate;

use super::Employer;
use crate::{
    Error, Host,
    abi::{Contract, Period, Worker},
    bindings,
    cover::Claim,
    firm::in_parallel,
    job::amount,
};

const MEMBERS_PER_VIEW: usize = 1_000;
/// `Reserves.t.sol` holds their gas.
const RESERVES_PER_CALL: usize = 32;

impl<H: Host> Employer<H> {
    /// Leaves only the larger of its two limits set aside for each worker whose limit was set under a debt.
    pub(super) async fn trim_reserves(&self) -> Result<(), Error> {
        let (firm, debtors) = (&self.firm, self.surplus_reserves(true).await?);
        let limits =
            debtors.iter().flat_map(|&(account, ref it)| [(account, it.limit), (account, it.drawnUnder)]);
        let cents = self.open_terms(limits).await?;
        // A third input, and a proof for each limit, so that the ledger does not show which is larger.
        let proved = in_parallel(debtors.iter().map(async |&(account, ref it)| {
            let (larger, sender) = (cents[&it.limit].max(cents[&it.drawnUnder]), bindings::terms(account));
            let input = firm.encrypt(sender, [amount(larger)?]).await?.remove(0);
            let pay = (bindings::handle(&firm.host.network(), firm.address(), sender, &input), larger);
            let claims = [it.limit, it.drawnUnder].into_iter().map(|limit| {
                let net = Some((input.clone(), Period::default()));
                Claim { account, pay, limit: (limit, cents[&limit]), net_rate: Rate::WHOLE.0, net }
            });
            in_parallel(claims.map(|claim| firm.prove(claim, firm.host.sender(), bindings::firm()))).await?;
            Ok((account, input))
        }));
        for some in proved.await?.chunks(RESERVES_PER_CALL) {
            let (accounts, reserves) = some.iter().cloned().unzip();
            self.send_as_officer(Contract::trimReservesCall { accounts, reserves }).await?;
        }
        Ok(())
    }

    /// Returns to the treasury what was set aside for debts that are now repaid. No prompt.
    pub(super) async fn free_reserves(&self) -> Result<(), Error> {
        for some in self.surplus_reserves(false).await?.chunks(RESERVES_PER_CALL) {
            let accounts = some.iter().map(|(account, _)| *account).collect();
            self.send_as_insider(Contract::freeReservesCall { accounts }).await?;
        }
        Ok(())
    }

    /// The workers for whom less would do: those who may still owe something, or the others.
    async fn surplus_reserves(&self, may_owe: bool) -> Result<Vec<(Address, Worker)>, Error> {
        let (firm, summary) = (&self.firm, self.firm.summary().await?);
        if summary.reserved.is_zero() {
            return Ok(Vec::new());
        }
        let pages = (0..summary.members.to()).step_by(MEMBERS_PER_VIEW).map(|first: usize| {
            let (first, count) = (U256::from(first), U256::from(MEMBERS_PER_VIEW));
            firm.view(Contract::surplusReservesCall { first, count, mayOwe: may_owe })
        });
        let accounts = in_parallel(pages).await?.concat();
        let records = firm.workers(&accounts).await?.into_iter().map(|it| it.worker);
        Ok(accounts.into_iter().zip(records).collect())
    }
}
