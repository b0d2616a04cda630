//! The old contract's calls, events and refusals.

use std::sync::LazyLock;

use alloy_primitives::{Address, Log, hex};
use alloy_sol_types::SolEvent;
use veilpay_chain::Revert;
use veilpay_client::AppCode;
use veilpay_protocol::Handle;

use crate::Error;

#[allow(missing_docs, clippy::too_many_arguments)]
mod generated {
    alloy_sol_types::sol!(
        #[sol(all_derives)]
        Payroll,
        "../../contracts/released/b170554/Payroll.abi.json"
    );
}

use generated::Payroll::PayrollErrors;
pub use generated::{
    Covers,
    PayRuns::{PayFile, Payslip, Rates, Run, Start},
    Payroll,
    Staff::{Amounts, Hire, Member, Worker as WorkerRecord},
};

/// The code of every genuine firm of the first release.
pub static CODE: LazyLock<AppCode> = LazyLock::new(|| {
    let code = include_str!("../../../../contracts/released/b170554/Payroll.bin");
    AppCode::new(hex::decode(code).expect("the artifact is hex"))
});

/// In words, for those refusals that reading, settling or moving can meet.
pub(crate) fn explain(revert: &Revert) -> String {
    use PayrollErrors::*;
    let Some(error) = revert.decode() else { return revert.to_string() };
    match error {
        NotEmployed(it) => Error::NotEmployed(it.account).to_string(),
        NoCredit(it) => Error::NoCredit(it.worker).to_string(),
        NoDebt(it) => Error::NoDebt(it.worker).to_string(),
        DebtInInstalments(_) => "there can be no more advances until the debt is repaid".into(),
        StaleTerms(_) => "other terms changed since this was checked; run it again".into(),
        RevokedMeanwhile(_) => "the reader was revoked meanwhile, which voids this grant".into(),
        StaleCarries(_) => "a payment changed the figures meanwhile; grant them again".into(),
        NotPaidInYear(it) => format!("{} was not paid in {}", it.worker, it.year),
        NotAnOutsider(it) => format!("{} belongs to the firm", it.reader),
        RunUnfinished(it) => format!("run {} is unfinished: finish it, or abandon it", it.run),
        RunNotUnfinished(it) => format!("run {} is not unfinished", it.run),
        RunWasAbandoned(it) => format!("run {} was abandoned", it.run),
        RunTooFarAhead(it) => format!("that run is too far ahead of run {}", it.latest),
        RunSuperseded(it) => format!("run {} has begun meanwhile", it.latest),
        RunOfAnotherFile(it) => format!("run {} was begun with another file", it.run),
        RunOfAnotherPeriod(it) => format!("run {} was begun for another period", it.run),
        YearNotNext(it) => format!("only the year after {} can be started", it.current),
        other => format!("{other:?}"),
    }
}

/// The events of one kind that `payroll` emitted among `logs`.
pub fn events<'a, E: SolEvent>(
    payroll: Address,
    logs: impl IntoIterator<Item = &'a Log>,
) -> impl Iterator<Item = E> {
    logs.into_iter()
        .filter(move |log| log.address == payroll && log.topics().first() == Some(&E::SIGNATURE_HASH))
        .filter_map(|log| E::decode_log_data(&log.data).ok())
}

impl Amounts {
    /// Gross, federal, state, social, retirement and net.
    pub fn handles(&self) -> [Handle; 6] {
        [self.gross, self.federal, self.state, self.social, self.retirement, self.net].map(Handle)
    }
}

impl Run {
    /// How many workers of its file it has not paid.
    pub fn unpaid(&self) -> u32 {
        self.size.saturating_sub(self.workersPaid)
    }

    /// The first run of the period that this one, whose number is `run`, pays for.
    pub fn period(&self, run: u32) -> u32 {
        if self.period == 0 { run } else { self.period }
    }

    /// No other run can be paid while one is.
    pub fn is_unfinished(&self) -> bool {
        self.unpaid() != 0 && !self.isAbandoned
    }

    /// The six totals, then the treasury: the list that the employer was granted.
    pub fn handles(&self) -> [Handle; 7] {
        let totals = self.totals.handles();
        std::array::from_fn(|index| totals.get(index).copied().unwrap_or(Handle(self.treasury)))
    }
}

impl Payslip {
    /// The six amounts, the balance, the same six for the year, and the year's bonuses: the list that the worker
    /// was granted.
    pub fn handles(&self) -> [Handle; 14] {
        let (balance, bonuses) = ([Handle(self.balance)], [Handle(self.bonusToDate)]);
        let all = [&self.amounts.handles()[..], &balance, &self.yearToDate.handles(), &bonuses].concat();
        std::array::from_fn(|index| all[index])
    }
}
