//! What a firm remembers for all its clerks (`Memos.sol`): the columns that it ignores, and how it spells references.

use std::collections::BTreeSet;

use alloy_primitives::{B256, keccak256};
use veilpay_payroll_rules::{
    Finding, Line, PeriodName,
    sheet::{IgnoredBy, Sheet, column_keys},
};

use crate::{
    Employer, Error, Host, PayPeriod, Payday,
    abi::{Contract, Memos::Memo},
    firm::in_parallel,
};

const MEMOS_PER_CALL: usize = 50;
const IGNORED: B256 = B256::with_last_byte(1);

impl<H: Host> Employer<H> {
    /// The same file, with the columns marked that the firm has ignored before.
    pub async fn recall<T>(&self, mut sheet: Sheet<T>) -> Result<Sheet<T>, Error> {
        let open = sheet.unread.iter_mut().filter(|it| it.ignored_by.is_none());
        let (keys, columns): (Vec<_>, Vec<_>) = open.filter_map(|it| Some((it.key.clone()?, it))).unzip();
        for (column, kept) in columns.into_iter().zip(self.column_memos(&keys).await?) {
            column.ignored_by = (!kept.1.is_empty()).then_some(IgnoredBy::Firm);
        }
        Ok(sheet)
    }

    /// Refuses a reference that the ledger takes for one which the firm has used, although it is spelled otherwise. It
    /// may be a new claim, which would not be paid, or a repeat, which must not be.
    ///
    /// Earlier releases kept no spelling, so nothing tells that for the workers whom they paid under a reference.
    pub async fn other_spelling(&self, reference: &str, payday: &Payday) -> Result<Option<Finding>, Error> {
        if payday.period.off_cycle.is_none() {
            return Ok(None);
        }
        // In this order, since another clerk keeps the spelling before it pays.
        let paid = BTreeSet::from_iter(self.paid_before(payday).await?);
        if let Some(used) = self.kept_spelling(reference).await? {
            return Ok((used != reference).then_some(Finding::OtherSpelling { used }));
        }
        let lines =
            Vec::from_iter(payday.rows.iter().filter(|row| paid.contains(&row.worker)).map(|row| Line {
                line: row.line,
                worker: row.worker,
                remark: "was paid under it".into(),
            }));
        Ok((!lines.is_empty()).then_some(Finding::UnknownSpelling { lines }))
    }

    async fn kept_spelling(&self, reference: &str) -> Result<Option<String>, Error> {
        let Some((_, own)) = spelling(reference) else { return Ok(None) };
        let kept = self.memos(&[own.key]).await?[0];
        Ok((!kept.is_zero()).then(|| String::from_utf8_lossy(kept.as_slice()).trim_end_matches('\0').into()))
    }

    /// Keeps what a clerk has settled for a file that is about to be sent: the [keys](Sheet::ignored_keys) of the
    /// columns to ignore, and the reference as it was typed. It takes a transaction only if something is new.
    pub async fn remember(&self, columns: &[String], reference: Option<&str>) -> Result<(), Error> {
        let new = self.column_memos(columns).await?.into_iter().filter(|(_, kept)| kept.is_empty());
        let mut memos = Vec::from_iter(new.map(|(key, _)| Memo { key, value: IGNORED }));
        if let Some((name, memo)) = reference.and_then(spelling)
            && self.memos(&[memo.key]).await?[0].is_zero()
            && self.firm.runs().await?.iter().all(|(_, run)| PayPeriod::of(run).off_cycle != Some(name))
        {
            memos.push(memo);
        }
        self.keep(&memos).await?;
        // Another clerk may have come first.
        match self.kept_spelling(reference.unwrap_or_default()).await? {
            Some(used) if Some(used.as_str()) != reference => Err(Error::KeepsChanging),
            _ => Ok(()),
        }
    }

    /// Has a column with this header stop every kind of file again. Says whether the firm ignored it.
    pub async fn unignore(&self, header: &str) -> Result<bool, Error> {
        let kept = self.column_memos(&column_keys(header)).await?.into_iter().flat_map(|(_, kept)| kept);
        let memos = Vec::from_iter(kept.map(|key| Memo { key, value: B256::ZERO }));
        self.keep(&memos).await.map(|()| !memos.is_empty())
    }

    /// For each column, its key under the firm's present secret, and those under any of its secrets that have a memo.
    async fn column_memos(&self, columns: &[String]) -> Result<Vec<(B256, Vec<B256>)>, Error> {
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let (secrets, _) = self.own_profile().await?;
        let all = [&[secrets.present][..], &secrets.earlier].concat();
        let keys = Vec::from_iter(columns.iter().flat_map(|it| all.iter().map(|secret| secret.memo_key(it))));
        let values = self.memos(&keys).await?;
        let each = keys.chunks(all.len()).zip(values.chunks(all.len())).map(|(keys, values)| {
            (keys[0], keys.iter().zip(values).filter(|(_, it)| !it.is_zero()).map(|it| *it.0).collect())
        });
        Ok(each.collect())
    }

    async fn memos(&self, keys: &[B256]) -> Result<Vec<B256>, Error> {
        let calls = keys.chunks(MEMOS_PER_CALL).map(|some| Contract::memosOfCall { keys: some.to_vec() });
        Ok(self.firm.view_each(calls).await?.concat())
    }

    async fn keep(&self, memos: &[Memo]) -> Result<(), Error> {
        let send = |some: &[Memo]| self.firm.send(Contract::keepMemosCall { memos: some.to_vec() });
        in_parallel(memos.chunks(MEMOS_PER_CALL).map(send)).await.map(drop)
    }
}

/// A reference is public, so its memo is not hidden. Its name is never shorter than it, so it fits.
fn spelling(reference: &str) -> Option<(PeriodName, Memo)> {
    let name: PeriodName = reference.parse().ok()?;
    let key = keccak256([b"reference", name.0.as_slice()].concat());
    Some((name, Memo { key, value: B256::right_padding_from(reference.as_bytes()) }))
}
