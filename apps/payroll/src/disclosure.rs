//! Showing the books to auditors and tax authorities.
//!
//! A sum's limbs would give away the salaries and bonuses in it. So the employer opens each sum and sends its
//! carries, and the outsider is granted a copy whose limbs follow from its value alone.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolEvent};
use futures::future::try_join_all;
use veilpay_chain::{Tag, Tx};
use veilpay_client::Error as ClientError;
use veilpay_protocol::{Handle, Identity, Input, MAX_REQUEST_HANDLES};

use crate::{
    Employer, Error, Firm, Micros, Taxes,
    contract::{Payroll, Payroll::Carries},
    firm::open_own,
};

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
        let mut prepared = Vec::new();
        for workers in workers.chunks(self.batch_size) {
            let prepare = Payroll::prepareTaxesCall { year_: year, workers: workers.to_vec() };
            prepared.push(self.include(Tx::call(self.firm().address(), &prepare)).await?);
        }
        try_join_all(prepared.iter().map(|pending| self.finalized(pending))).await?;

        let batches = workers.chunks(self.batch_size.min(WORKERS_PER_TAX_GRANT));
        let grants =
            batches.map(|workers| (workers.len(), self.tax_grant(authority, revocations, year, workers)));
        self.send_batches::<Payroll::TaxAuthorityGranted>(grants.collect(), |_| ()).await.map(drop)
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
        let grants = self.grants::<Payroll::AuditorGranted>(when, U256::from(run).into()).await?;
        Ok(grants.into_iter().rfind(|grant| grant.auditor == auditor))
    }

    /// Opens a worker's taxes for a year as they stood when they were last disclosed to this authority.
    pub async fn taxes(&self, reader: &Identity, worker: Address, year: u16) -> Result<Taxes, Error> {
        let authority = reader.address();
        let when = Payroll::taxesDisclosedAtCall { authority, worker, year };
        let grants = self.grants::<Payroll::TaxAuthorityGranted>(when, worker.into_word()).await?;
        let grant = grants.into_iter().rfind(|grant| grant.authority == authority && grant.year == year);
        let figures = grant.ok_or(Error::NotDisclosed)?.figures;
        let [gross, federal, state, social] = self.decrypt(reader, figures.map(Handle)).await?.map(Micros);
        Ok(Taxes { worker, year, gross, federal, state, social })
    }

    /// The grants in the block whose height the contract gives in answer to `when`.
    async fn grants<E: SolEvent>(
        &self,
        when: impl SolCall<Return = U256>,
        subject: B256,
    ) -> Result<Vec<E>, Error> {
        let head = self.rpc().header(Tag::Latest).await?;
        match self.rpc().call(self.address(), &when, head.tag()).await?.saturating_to() {
            0 => Ok(Vec::new()),
            block => self.events(&self.rpc().ancestor(&head, block).await?, subject).await,
        }
    }
}
