//! Showing the books to auditors and tax authorities.
//!
//! A sum's limbs would give away the salaries and bonuses in it. So the employer opens each sum and sends its
//! carries, and the outsider is granted a copy whose limbs follow from its value alone.

use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolCall;
use futures::future::{ready, try_join_all};
use jiff::Timestamp;
use veilpay_chain::{Header, Tag, Tx};
use veilpay_client::Error as ClientError;
use veilpay_protocol::{Handle, Identity, Input, MAX_REQUEST_HANDLES};

use super::{
    Employer, Firm,
    contract::{Payroll, Payroll::Carries},
    firm::open_own,
};
use crate::{Error, Micros, Taxes};

/// A worker's four figures take eight inputs or more, so this many fit Ethereum's cap on a transaction's gas.
const WORKERS_PER_TAX_GRANT: usize = 8;

impl Employer {
    /// Lets an auditor read a run's totals as they now stand.
    pub async fn grant_auditor(&self, auditor: Address, run: u32) -> Result<(), Error> {
        let revocations = self.firm().view(Payroll::revocationsOfCall { reader: auditor }).await?;
        let open = || async {
            let record = self.firm().view(Payroll::runOfCall { run }).await?;
            if record.workersPaid == 0 {
                return Err(Error::EmptyRun);
            }
            self.carries(&[record.handles()]).await
        };
        let carries = open_own(self.firm().timeout, open).await?;
        self.transact(Payroll::grantAuditorCall { auditor, revocations, run, carries }).await
    }

    /// Lets a tax authority read these workers' taxes for a year, past or present, as they now stand.
    pub async fn grant_tax_authority(
        &self,
        authority: Address,
        year: u16,
        workers: &[Address],
    ) -> Result<(), Error> {
        let revocations = self.firm().view(Payroll::revocationsOfCall { reader: authority }).await?;
        // All are prepared first, so that a worker who was not paid in that year stops the whole grant.
        let prepare = |workers: &[Address]| {
            let call = Payroll::prepareTaxesCall { year_: year, workers: workers.to_vec() };
            ready(Ok(Tx::call(self.firm().address(), &call)))
        };
        self.send_batches(workers.chunks(WORKERS_PER_TAX_GRANT).map(prepare).collect()).await?;
        let grant = |workers| self.tax_grant(authority, revocations, year, workers);
        self.send_batches(workers.chunks(WORKERS_PER_TAX_GRANT).map(grant).collect()).await
    }

    async fn tax_grant(
        &self,
        authority: Address,
        revocations: U256,
        year: u16,
        workers: &[Address],
    ) -> Result<Tx, Error> {
        let open = || async {
            let read = |&account| self.firm().view(Payroll::taxesOfCall { account, year_: year });
            let sums = try_join_all(workers.iter().map(read)).await?;
            let sums: Vec<_> = sums.into_iter().map(|sums| sums.map(Handle)).collect();
            let carries = self.carries(&sums).await;
            if matches!(carries, Err(Error::Client(ClientError::Denied))) {
                // A pay has replaced the sums that were prepared.
                self.transact(Payroll::prepareTaxesCall { year_: year, workers: workers.to_vec() }).await?;
            }
            carries
        };
        let carries = open_own(self.firm().timeout, open).await?;
        let grant = Payroll::grantTaxAuthorityCall {
            authority,
            revocations,
            year_: year,
            workers: workers.to_vec(),
            carries,
        };
        Ok(Tx::call(self.firm().address(), &grant))
    }

    /// `lists` are the sums, as the employer was granted them.
    async fn carries<const N: usize>(&self, lists: &[[Handle; N]]) -> Result<Vec<Carries>, Error> {
        let (firm, client) = (self.firm(), &self.firm().client);
        let requests = lists.chunks(MAX_REQUEST_HANDLES / N).map(|lists| {
            let request = client.decrypt(&self.identity, lists.as_flattened()).unfolded();
            request.grants(lists.iter().map(|list| list.to_vec())).timeout(firm.timeout).into_future()
        });
        let opened = try_join_all(requests).await?.into_iter().flat_map(|decrypted| decrypted.values);
        let (app, sender) = (firm.address(), firm.employer());
        try_join_all(opened.enumerate().map(|(index, opened)| async move {
            let inputs = client.encrypt_carries(&opened, &lists[index / N], &firm.app, sender).await?;
            let inputs: Vec<Bytes> = inputs.into_iter().map(|input| input.bytes).collect();
            // A rejected input would leave the limb sums in the copy, and what was read cannot be taken back.
            let limbs = opened.handle.limbs() - 1;
            let as_used = |bytes: &Bytes| Input { app, sender, limbs, bytes: bytes.0.clone() };
            client.check_inputs(inputs.iter().map(as_used).collect::<Vec<_>>()).await?;
            Ok(Carries { sum: opened.handle.0, inputs })
        }))
        .await
    }
}

impl Firm {
    /// The copy of a run that was last made for this auditor.
    pub(crate) async fn disclosed_run(
        &self,
        auditor: Address,
        run: u32,
    ) -> Result<Option<Payroll::AuditorGranted>, Error> {
        let when = Payroll::runDisclosedAtCall { auditor, run };
        let head = self.rpc().header(Tag::Latest).await?;
        let Some(block) = self.block_of(when, &head).await? else { return Ok(None) };
        let grants = self.events::<Payroll::AuditorGranted>(&block, U256::from(run).into()).await?;
        Ok(grants.into_iter().rfind(|grant| grant.auditor == auditor))
    }

    /// Opens a worker's taxes for a year as they stood when they were last disclosed to this authority.
    pub async fn taxes(&self, reader: &Identity, worker: Address, year: u16) -> Result<Taxes, Error> {
        let authority = reader.address();
        let when = Payroll::taxesDisclosedAtCall { authority, worker, year };
        let head = self.rpc().header(Tag::Latest).await?;
        let block = self.block_of(when, &head).await?.ok_or(Error::NotDisclosed)?;
        let grants = self.events::<Payroll::TaxAuthorityGranted>(&block, worker.into_word()).await?;
        let grant = grants.into_iter().rfind(|grant| grant.authority == authority && grant.year == year);
        let figures = grant.ok_or(Error::NotDisclosed)?.figures;
        let [gross, federal, state, social] = self.decrypt(reader, figures.map(Handle)).await?.map(Micros);
        let as_of = i64::try_from(block.timestamp).ok().and_then(|at| Timestamp::from_second(at).ok());
        let as_of = as_of.unwrap_or(Timestamp::MAX);
        let outdated_by_run = self.first_run_since(block.number, worker, year).await?;
        Ok(Taxes { worker, year, as_of, outdated_by_run, is_due: false, gross, federal, state, social })
    }

    /// The first final payment of a year to this worker from a grant's block on. A grant shows sums that were opened,
    /// and so final, which puts any payment in its own block after it.
    async fn first_run_since(
        &self,
        granted_at: u64,
        account: Address,
        year: u16,
    ) -> Result<Option<u32>, Error> {
        // In this order, the payment that made the sum is at or before the record's, and both are behind `last`.
        let [gross_of_year, ..] = self.view_final(Payroll::taxesOfCall { account, year_: year }).await?;
        let record = self.view_final(Payroll::workerOfCall { account }).await?;
        let last = self.rpc().header(Tag::Finalized).await?;
        let (mut block, mut first_run) = (record.paidAt, None);
        while block >= granted_at {
            let header = self.rpc().ancestor(&last, block).await?;
            let payments = self.events::<Payroll::Paid>(&header, account.into_word()).await?;
            for paid in payments.iter().rev() {
                // A payment does not name its year. Going back, the year begins with the one that made its sum.
                if first_run.is_some() || paid.payslip.yearToDate.gross == gross_of_year {
                    first_run = Some(paid.run);
                }
            }
            block = payments.first().map(|paid| paid.previousPaidAt).filter(|&it| it < block).unwrap_or(0);
        }
        Ok(first_run)
    }

    /// The block whose height the contract gives in answer to `when`.
    async fn block_of(
        &self,
        when: impl SolCall<Return = U256>,
        head: &Header,
    ) -> Result<Option<Header>, Error> {
        match self.rpc().call(self.address(), &when, head.tag()).await?.saturating_to() {
            0 => Ok(None),
            block => Ok(Some(self.rpc().ancestor(head, block).await?)),
        }
    }
}
