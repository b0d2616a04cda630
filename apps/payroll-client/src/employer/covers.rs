//! Seeing to it that a pay repays each advance that comes before it.
//!
//! An advance is settled only while the salary covers it, and an approval holds only while the terms stay. So regular
//! pay repays any that comes while it is on its way. Nothing is known of an itemised net, so its step checks.

use alloy_primitives::{Address, B256, Bytes};
use veilpay_payroll_rules::Rate;

use super::Employer;
use crate::{Amounts, Error, Host, Payday, Prepared, abi::Period, bindings, cover::Claim, firm::in_parallel};

impl<H: Host> Employer<H> {
    /// Proves what each payment to a worker in debt covers, unless that is known, as it is after an ordinary advance.
    /// It also sums up any worker's payments of earlier code that are too many for a batch to replay.
    pub(super) async fn ready_workers(
        &self,
        payday: &Payday,
        prepared: &Prepared,
        only: Option<Address>,
    ) -> Result<(), Error> {
        let (firm, listed, period) = (&self.firm, prepared.payments(), payday.period.encode()?);
        let (summary, accounts) = (firm.summary().await?, self.accounts(&payday.rows).await?);
        let (accounts, rows): (Vec<_>, Vec<_>) = (accounts.into_iter().zip(&payday.rows))
            .filter(|(account, _)| listed.contains_key(account) && only.is_none_or(|it| it == *account))
            .unzip();
        let mut debtors: Vec<_> =
            firm.workers(&accounts).await?.into_iter().zip(accounts).zip(rows).collect();
        for ((record, account), _) in &debtors {
            firm.sum_up(*account, record.unsummed, firm.host.sender()).await?;
        }
        debtors.retain(|((it, _), _)| it.worker.advances != 0);
        let terms = debtors
            .iter()
            .flat_map(|((it, account), _)| [(*account, it.salary), (*account, it.worker.drawnUnder)]);
        let cents = self.open_terms(terms).await?;

        let claims = debtors.iter().filter_map(|&((ref it, account), row)| {
            let limit = (it.worker.drawnUnder, cents[&it.worker.drawnUnder]);
            Some(match row.value.amounts {
                Amounts::Bonus(_) if payday.period.off_cycle.is_some() => return None,
                Amounts::Bonus(_) => Claim {
                    account,
                    pay: (it.salary, cents[&it.salary]),
                    limit,
                    net_rate: summary.rates.net(),
                    net: None,
                },
                Amounts::Items(items) => {
                    let net = listed[&account].net.clone();
                    let pay = (self.net_handle(&period, account, &net), items.net);
                    Claim { account, pay, limit, net_rate: Rate::WHOLE.0, net: Some((net, period.clone())) }
                }
            })
        });
        in_parallel(claims.map(|claim| firm.prove(claim, firm.host.sender(), bindings::firm())))
            .await
            .map(drop)
    }

    pub(super) fn net_handle(&self, period: &Period, account: Address, input: &Bytes) -> B256 {
        bindings::handle(
            &self.firm.host.network(),
            self.firm.address(),
            bindings::pay(period, account),
            input,
        )
    }
}
