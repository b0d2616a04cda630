//! Finding a firm's past events. Each names the block of the one before, so nothing is ever searched for.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::SolEvent;

use crate::{
    Error, Firm, Host, HostError, PayPeriod, PaymentId,
    abi::{Contract, network::ProgramRan},
    bindings,
    firm::events,
};

/// A payment to a worker, or its reversal.
#[derive(Clone, Debug)]
pub struct Posting {
    /// The run that it belongs to.
    pub run: u32,
    /// Whether it takes back the earlier payment of that run.
    pub is_reversal: bool,
    pub(crate) account: Address,
    pub(crate) index: u16,
    pub(crate) payslip: Vec<B256>,
    pub(crate) note: Bytes,
    /// The later reversals of payments that its sums include.
    pub(crate) undone: Vec<Posting>,
    /// How often later postings have changed what counts before it.
    pub(crate) displacements: usize,
    /// The block of the worker's latest posting, when this was read.
    pub(crate) as_of: u64,
    block: u64,
    previous_block: u64,
    transaction: B256,
}

impl Posting {
    /// The handle of its net pay, which is computed and served ahead of the other amounts.
    pub fn net(&self) -> B256 {
        self.payslip[5]
    }

    /// The list that its worker was granted.
    pub fn handles(&self) -> &[B256] {
        &self.payslip
    }

    /// The block that has it.
    pub fn block(&self) -> u64 {
        self.block
    }

    /// The payment that it makes, or takes back.
    pub fn id(&self) -> PaymentId {
        PaymentId { run: self.run, index: self.index }
    }

    /// Whether it is a reversal, or a payment that has one.
    pub fn is_taken_back(&self) -> bool {
        self.is_reversal || self.undone.iter().any(|it| it.id() == self.id())
    }

    /// It rises whenever a later payment or reversal changes its year to date.
    pub fn corrections(&self) -> usize {
        self.undone.len() + self.displacements
    }

    /// The worker's eight sums after it.
    pub(crate) fn sums(&self) -> &[B256] {
        &self.payslip[6..14]
    }
}

impl<H: Host> Firm<H> {
    /// The postings in one block, oldest first: everybody's, or one worker's. The block is known to have some.
    pub(crate) async fn postings_in(
        &self,
        block: u64,
        account: Option<Address>,
    ) -> Result<Vec<Posting>, Error> {
        let topics = account.map(|it| vec![None, None, Some(it.into_word())]).unwrap_or_default();
        let mut found = Vec::new();
        for it in self.host.logs(block, self.address(), topics).await? {
            let paid = events(self.address(), [&it.log]).map(|paid: Contract::Paid| (paid, false));
            let reversed = events(self.address(), [&it.log]).map(
                |Contract::Reversed { run, account, index, previousPaidAt, payslip, note }| {
                    (Contract::Paid { run, account, index, previousPaidAt, payslip, note }, true)
                },
            );
            found.extend(paid.chain(reversed).map(|(event, is_reversal)| Posting {
                run: event.run.to(),
                is_reversal,
                account: event.account,
                index: event.index,
                payslip: event.payslip,
                note: event.note,
                undone: Vec::new(),
                displacements: 0,
                as_of: block,
                block,
                previous_block: event.previousPaidAt.to(),
                transaction: it.transaction_hash,
            }));
        }
        if found.is_empty() { Err(HostError::Pruned.into()) } else { Ok(found) }
    }

    /// A worker's postings, newest first, back to block `since` or until `is_enough`.
    pub(crate) async fn postings(
        &self,
        account: Address,
        since: u64,
        is_enough: impl Fn(&[Posting]) -> bool,
    ) -> Result<Vec<Posting>, Error> {
        let latest = self.view(Contract::workerOfCall { account }).await?.worker.paidAt.to();
        self.postings_as_of(latest, account, since, is_enough).await
    }

    /// The same, from a block that has a posting of this worker.
    pub(crate) async fn postings_as_of(
        &self,
        as_of: u64,
        account: Address,
        since: u64,
        is_enough: impl Fn(&[Posting]) -> bool,
    ) -> Result<Vec<Posting>, Error> {
        let (mut block, mut found, mut undone) = (as_of, Vec::new(), Vec::<Posting>::new());
        while block >= since.max(1) && !is_enough(&found) {
            let postings = self.postings_in(block, Some(account)).await?;
            block = Some(postings[0].previous_block).filter(|&it| it < block).ok_or(HostError::Pruned)?;
            for posting in postings.into_iter().rev() {
                found.push(Posting { undone: undone.clone(), as_of, ..posting.clone() });
                match posting.is_reversal {
                    true => undone.push(posting),
                    false => undone.retain(|it| it.id() != posting.id()),
                }
            }
        }
        Ok(found)
    }

    /// The inputs that a worker's payment was made with, as `reverse` and `reissue` take them.
    pub(crate) async fn inputs_of(
        &self,
        account: Address,
        run: u32,
        index: u16,
    ) -> Result<Vec<Bytes>, Error> {
        let is_it = |it: &Posting| (it.run, it.index, it.is_reversal) == (run, index, false);
        let postings = self.postings(account, 0, |found| found.iter().any(is_it)).await?;
        let paid = postings.into_iter().find(is_it).ok_or(Error::NoPayment(account))?;
        let record = self.run(run).await?;
        let entries = self.view(Contract::entriesOfCall { account, year: record.year }).await?.entries;
        let (network, sender) =
            (self.host.network(), bindings::pay(&PayPeriod::of(&record).encode()?, account));
        let digest = |inputs: &[Bytes]| {
            let handles =
                inputs.iter().map(|input| bindings::handle(&network, self.address(), sender, input));
            bindings::digest(&handles.collect::<Vec<_>>())
        };
        let logs = match self.host.receipt(paid.transaction).await {
            // An endpoint may keep a block for longer than its index of transactions. A payday's block is far larger.
            Err(HostError::Pruned) => {
                let logs = self
                    .host
                    .logs(paid.block, network.executor, vec![Some(ProgramRan::SIGNATURE_HASH)])
                    .await?;
                logs.into_iter().map(|it| it.log).collect()
            }
            logs => logs?,
        };
        let mut candidates = events::<ProgramRan>(network.executor, &logs).map(|program| program.inputs);
        candidates
            .find(|inputs| digest(inputs) == entries[usize::from(index)].inputs)
            .ok_or(Error::Unreadable(account))
    }

    /// The blocks in which a run has changed, newest first.
    pub(crate) async fn blocks_of(&self, run: u32) -> Result<Vec<u64>, Error> {
        let topics = vec![Some(Contract::Booked::SIGNATURE_HASH), Some(U256::from(run).into())];
        let (mut block, mut blocks): (u64, _) = (self.run(run).await?.bookedAt.to(), Vec::new());
        while block != 0 {
            blocks.push(block);
            let logs = self.host.logs(block, self.address(), topics.clone()).await?;
            let batches = events::<Contract::Booked>(self.address(), logs.iter().map(|it| &it.log));
            let mut earlier = batches.map(|batch| batch.previousBookedAt.to());
            block = earlier.find(|&earlier| earlier < block).ok_or(HostError::Pruned)?;
        }
        Ok(blocks)
    }
}
