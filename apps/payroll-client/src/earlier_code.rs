//! Reading a firm whose network still runs an earlier release's code. It lacks the views of tables.

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::{SolCall, sol};

use crate::{
    Error, Firm, Host,
    abi::{self, Contract, Contract::ContractErrors as Refusal},
    firm::Record,
};

sol! {
    struct Period { uint16 first; uint16 last; bytes32 offCycle; }
    struct Entry { bytes25 inputs; uint24 run; uint16 salary; uint16 share; }
    struct Standing { uint16 daysPaid; Entry entry; uint16 index; }
    function standingsOf(Period period, address[] accounts) returns (Standing[]);
}

/// What `read` gives, or `None` if the firm's code lacks one of its views.
pub(crate) fn if_known<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Refused(Refusal::UnknownFunction(_))) => Ok(None),
        found => found.map(Some),
    }
}

/// A run's record ends with its pay date, which earlier code does not have. A word too many does no harm.
pub(crate) fn padded<C: SolCall>(output: &Bytes) -> Bytes {
    match C::SIGNATURE == Contract::runOfCall::SIGNATURE && !output.is_empty() {
        true => [&output[..], &[0; 32]].concat().into(),
        false => output.clone(),
    }
}

impl<H: Host> Firm<H> {
    pub(crate) async fn earlier_workers(&self, accounts: &[Address]) -> Result<Vec<Record>, Error> {
        let found =
            self.view_each(accounts.iter().map(|&account| Contract::workerOfCall { account })).await?;
        Ok(found.into_iter().map(|it| Record { worker: it.worker, salary: it.salary, unsummed: 0 }).collect())
    }

    pub(crate) async fn earlier_standings(
        &self,
        abi::Period { first, last, offCycle }: abi::Period,
        accounts: &[Address],
    ) -> Result<Vec<abi::Standing>, Error> {
        let call = |accounts| standingsOfCall { period: Period { first, last, offCycle }, accounts };
        let found = self.view_list(accounts, call).await?;
        let records = self.earlier_workers(accounts).await?;
        let salaries = accounts.iter().zip(&found).zip(records).map(|((&account, it), record)| {
            let is_owed = it.daysPaid == 0 && offCycle.is_zero();
            Contract::salaryAtCall {
                account,
                number: if is_owed { record.worker.salaries } else { it.entry.salary },
            }
        });
        let salaries = self.view_each(salaries).await?;
        let standings =
            found.into_iter().zip(salaries).map(|(Standing { daysPaid, entry, index }, salary)| {
                let entry = abi::Entry {
                    inputs: entry.inputs,
                    run: entry.run,
                    salary: entry.salary,
                    share: entry.share,
                };
                abi::Standing { daysPaid, entry, index, salary, inputs: Vec::new(), refused: B256::ZERO }
            });
        Ok(standings.collect())
    }
}
