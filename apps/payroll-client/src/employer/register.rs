//! Who works here, and what each was paid.

use std::collections::{BTreeMap, BTreeSet};

use veilpay_payroll_rules::{Cents, StaffMember};

use super::{Employer, amounts::Made};
use crate::{
    Error, Host, Lines, PayPeriod, RegisterLine,
    abi::{Contract, Standing},
};

impl<H: Host> Employer<H> {
    /// Everyone who was ever hired, by name. It takes one decryption, however many there are.
    pub async fn staff(&self) -> Result<Vec<StaffMember>, Error> {
        let (secrets, _) = self.own_profile().await?;
        let members = self.firm.members().await?;
        let accounts: Vec<_> = members.iter().map(|member| member.account).collect();
        let profiles =
            self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let staff = members.iter().zip(profiles).map(|(member, profile)| {
            let names = secrets.open_worker(member.account, &profile.text).unwrap_or_default().1;
            StaffMember {
                worker: member.account,
                name: names.worker,
                number: names.number,
                is_employed: !member.salary.is_zero(),
                owes: !member.owed.is_zero(),
                raise: names.raise,
                dated: names.dated,
            }
        });
        Ok(staff.collect())
    }

    /// Those of them who are wanted, each with its salary and limit, all as they were at one time.
    pub async fn staff_with_terms(
        &self,
        is_wanted: impl Fn(&StaffMember) -> bool,
    ) -> Result<Vec<(StaffMember, (Cents, Option<Cents>))>, Error> {
        let read = async || {
            let staff = Vec::from_iter(self.staff().await?.into_iter().filter(&is_wanted));
            let terms = self.terms(&Vec::from_iter(staff.iter().map(|it| it.worker))).await?;
            Ok(staff.into_iter().zip(terms).collect())
        };
        self.firm.under_one_version(read).await
    }

    /// A line for each worker who has a payment for this period.
    pub async fn register(&self, period: &PayPeriod) -> Result<Vec<RegisterLine>, Error> {
        self.register_of(period, self.staff().await?).await
    }

    pub(super) async fn register_of(
        &self,
        period: &PayPeriod,
        staff: Vec<StaffMember>,
    ) -> Result<Vec<RegisterLine>, Error> {
        let standings =
            self.firm.standings(period, &staff.iter().map(|it| it.worker).collect::<Vec<_>>()).await?;
        self.lines_of(staff.into_iter().zip(standings).filter(|(_, it)| !it.entry.run.is_zero()).collect())
            .await
    }

    /// A line for each of these payments.
    pub(super) async fn lines_of(
        &self,
        paid: Vec<(StaffMember, Standing)>,
    ) -> Result<Vec<RegisterLine>, Error> {
        let payments = paid.iter().map(|(it, standing)| (it.worker, standing));
        let salaries = Vec::from_iter(payments.clone().map(|(_, it)| it.salary).filter(|it| !it.is_zero()));
        let made = self.amounts_of(payments.clone().collect()).await?;
        if let Some((member, _)) = paid.iter().find(|(_, it)| !made.contains_key(&it.entry.inputs)) {
            return Err(Error::Unreadable(member.worker));
        }
        // A salary that was set under a former reader may have changed since, and then comes only with its payment.
        let hidden = self.firm.hidden_terms(self.reader().await?, &salaries).await?;
        let hidden = Vec::from_iter(payments.clone().filter(|(_, it)| hidden.contains(&it.salary)));
        let present = self.firm.workers(&Vec::from_iter(hidden.iter().map(|it| it.0))).await?;
        let former = hidden.into_iter().zip(present).filter(|((_, it), now)| now.salary != it.salary);
        self.amounts_shown(former.map(|it| it.0).collect(), true).await?;
        let cents = self.open_terms(payments.map(|(account, it)| (account, it.salary))).await?;
        let mut rates = BTreeMap::new();
        for run in paid.iter().map(|(_, it)| it.entry.run).collect::<BTreeSet<_>>() {
            rates.insert(run, self.firm.run(run.to()).await?.rates);
        }
        let lines = paid.into_iter().map(|(StaffMember { worker, name, number, .. }, it)| {
            let Standing { entry, index, salary, .. } = it;
            let Made { amounts, is_lost } = made[&entry.inputs];
            let lines = Lines::of(&amounts, cents[&salary], &rates[&entry.run]);
            RegisterLine { worker, name, number, run: entry.run.to(), index, amounts, lines, is_lost }
        });
        Ok(lines.collect())
    }
}
