//! The present staff who lack pay for some days of a period.

use alloy_primitives::Address;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::Hex;

use crate::{Error, Firm, Host, PayPeriod, abi::Contract};

/// Each is in one of the two lists.
#[derive(Debug, Default, Serialize, TS)]
pub struct Unpaid {
    /// They worked here when the period's latest run began, or are not known to have come later.
    #[ts(as = "Vec<Hex>")]
    pub missed: Vec<Address>,
    /// They were hired afterwards, and may be owed nothing for it.
    #[ts(as = "Vec<Hex>")]
    pub hired_since: Vec<Address>,
}

impl<H: Host> Firm<H> {
    /// Nobody is missed in off-cycle pay.
    pub async fn unpaid(&self, period: &PayPeriod) -> Result<Unpaid, Error> {
        if period.off_cycle.is_some() { Ok(Unpaid::default()) } else { self.staff_without(period).await }
    }

    /// The same, but for off-cycle pay it gives all who have had none under its reference.
    pub async fn staff_without(&self, period: &PayPeriod) -> Result<Unpaid, Error> {
        let members = self.members().await?.into_iter().filter(|it| !it.salary.is_zero());
        let staff: Vec<_> = members.map(|it| it.account).collect();
        let standings = self.standings(period, &staff).await?.into_iter().zip(staff);
        let lacking = standings.filter(|(it, _)| u32::from(it.daysPaid) < period.dates.days());
        let lacking = Vec::from_iter(lacking.map(|(_, it)| it));
        let hires = match self.view_list(&lacking, |accounts| Contract::hiredAfterCall { accounts }).await {
            Ok(hires) if !hires.is_empty() => hires,
            // The code of 0.2.0 does not say when it hired.
            Ok(_) | Err(Error::Refused(Contract::ContractErrors::UnknownFunction(_))) => {
                return Ok(Unpaid { missed: lacking, hired_since: Vec::new() });
            }
            Err(error) => return Err(error),
        };
        let latest = self.runs().await?.into_iter().rfind(|(_, it)| PayPeriod::of(it).is_same(period));
        let mut unpaid = Unpaid::default();
        for (account, runs_before) in lacking.into_iter().zip(hires) {
            match latest {
                Some((run, _)) if run <= runs_before.to() => unpaid.hired_since.push(account),
                _ => unpaid.missed.push(account),
            }
        }
        Ok(unpaid)
    }
}
