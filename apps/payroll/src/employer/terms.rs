//! Holding a file of workers against the terms that the firm already has for them.

use futures::{StreamExt, TryStreamExt, stream};
use veilpay_chain::Tag;
use veilpay_protocol::MAX_REQUEST_HANDLES;

use super::Employer;
use crate::{
    Error,
    contract::{Payroll, WorkerRecord},
    sheet::{Problem, Row, SheetError, Terms},
};

/// A salary and a limit for each.
pub(super) const WORKERS_PER_REQUEST: usize = MAX_REQUEST_HANDLES / 2;
pub(super) const RECORDS_PER_QUERY: usize = 64;
pub(super) const REQUESTS_IN_FLIGHT: usize = 32;

impl Employer {
    /// Fails if a file would take back a worker who was dismissed, as an old file does by accident.
    pub async fn refuse_rehire(&self, rows: &[Row<Terms>]) -> Result<(), Error> {
        self.wait_for_earlier_transactions().await?;
        refuse_dismissed(rows, &self.all_records(rows).await?, &vec![0; rows.len()])
    }

    /// The rows of those who do not work here. Fails unless all of them can be hired, and the others have the terms
    /// of their rows.
    pub(super) async fn newcomers(
        &self,
        rows: &[Row<Terms>],
        rehire_up_to: &[u64],
    ) -> Result<Vec<Row<Terms>>, Error> {
        let records = self.all_records(rows).await?;
        refuse_dismissed(rows, &records, rehire_up_to)?;
        self.refuse_other_terms(&rows_where(rows, &records, |record| record.employed)).await?;
        // The contract takes nobody back who still owes, and would refuse the whole batch.
        let debtors = rows_where(rows, &records, |record| !record.employed && record.advances != 0);
        SheetError::of_all(&debtors, |row| Error::StillOwes(row.worker).to_string())?;
        Ok(rows_where(rows, &records, |record| !record.employed))
    }

    /// Hiring skips those who work here, which is right only if they have the terms that the file gives them.
    async fn refuse_other_terms(&self, employed: &[Row<Terms>]) -> Result<(), Error> {
        let checks: Vec<_> =
            employed.chunks(WORKERS_PER_REQUEST).map(|rows| self.differences(rows)).collect();
        let problems: Vec<Problem> = stream::iter(checks).buffered(REQUESTS_IN_FLIGHT).try_concat().await?;
        if problems.is_empty() { Ok(()) } else { Err(Error::OtherTerms(SheetError(problems))) }
    }

    async fn differences(&self, rows: &[Row<Terms>]) -> Result<Vec<Problem>, Error> {
        let records = self.records(rows).await?;
        let terms = records.iter().flat_map(|record| [record.salary, record.limit]);
        let cents_of = self.open_each(terms.collect()).await?;

        let mut problems = Vec::new();
        for (Row { line, worker, value: terms }, record) in rows.iter().zip(records) {
            let pairs = [
                ("salary", record.salary, terms.salary),
                ("limit", record.limit, terms.limit.unwrap_or_default()),
            ];
            for (name, handle, given) in pairs {
                let present = cents_of(handle);
                if present != given {
                    let reason = format!("{worker} has a {name} of {present}, and the file says {given}");
                    problems.push(Problem { line: *line, reason });
                }
            }
        }
        Ok(problems)
    }

    pub(super) async fn all_records<T>(&self, rows: &[Row<T>]) -> Result<Vec<WorkerRecord>, Error> {
        let mut records = Vec::new();
        for rows in rows.chunks(RECORDS_PER_QUERY) {
            records.extend(self.records(rows).await?);
        }
        Ok(records)
    }

    async fn records<T>(&self, rows: &[Row<T>]) -> Result<Vec<WorkerRecord>, Error> {
        let calls: Vec<_> = rows.iter().map(|row| Payroll::workerOfCall { account: row.worker }).collect();
        Ok(self.firm.rpc().call_each(self.firm.address(), &calls, Tag::Finalized).await?)
    }
}

fn rows_where(
    rows: &[Row<Terms>],
    records: &[WorkerRecord],
    test: impl Fn(&WorkerRecord) -> bool,
) -> Vec<Row<Terms>> {
    rows.iter().zip(records).filter(|(_, record)| test(record)).map(|(row, _)| row.clone()).collect()
}

/// The contract checks the same for each batch.
fn refuse_dismissed(
    rows: &[Row<Terms>],
    records: &[WorkerRecord],
    rehire_up_to: &[u64],
) -> Result<(), Error> {
    let dismissed: Vec<_> = (rows.iter().zip(records).zip(rehire_up_to))
        .filter(|((_, record), up_to)| !record.employed && record.salarySetAt > **up_to)
        .map(|((row, _), _)| row.clone())
        .collect();
    SheetError::of_all(&dismissed, |row| format!("{} was dismissed", row.worker)).map_err(Error::Dismissed)
}
