//! A worker's payments and reversals. The firm lists those that are rows of tables. Earlier code's are only in logs, of
//! which each names the block of the one before, so nothing is ever searched for.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolEvent};

use crate::{
    Error, Firm, Host, HostError, PayPeriod, PaymentId,
    abi::{self, Contract, Run, Standing, network::ProgramRan},
    bindings,
    earlier_code::if_known,
    firm::{decode, events},
    grants::Cell,
};

/// A year of weekly pay comes in one call.
pub(crate) const POSTINGS_PER_CALL: usize = 64;

/// A payment to a worker, or its reversal.
#[derive(Clone, Debug)]
pub struct Posting {
    /// The run that it belongs to.
    pub run: u32,
    /// Whether it takes back the earlier payment of that run.
    pub is_reversal: bool,
    pub(crate) index: u16,
    pub(crate) payslip: Vec<B256>,
    /// The later reversals of payments that its sums include.
    pub(crate) undone: Vec<Posting>,
    /// How often later postings have changed what counts before it.
    pub(crate) displacements: usize,
    /// The block of the worker's latest posting, when this was read.
    pub(crate) as_of: u64,
    block: u64,
    origin: Origin,
}

#[derive(Clone, Debug)]
enum Origin {
    Row { record: Box<Run>, inputs: Vec<B256>, salary: B256, refused: B256 },
    Log { note: Bytes, transaction: B256, previous_block: u64 },
}

/// A worker's record and its last postings, as one block has them.
pub(crate) struct Latest {
    pub worker: abi::Worker,
    /// The block of its latest posting, or 0.
    pub as_of: u64,
    account: Address,
    page: Contract::postingsOfReturn,
    /// The most payments that it could have had.
    most: usize,
}

/// Postings as they are found, newest first.
struct Walk {
    as_of: u64,
    found: Vec<Posting>,
    undone: Vec<Posting>,
}

impl Posting {
    /// The handle of its net pay, which is computed and served ahead of the other amounts.
    pub fn net(&self) -> B256 {
        self.payslip[5]
    }

    /// What its worker was granted.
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

    fn new(id: PaymentId, is_reversal: bool, payslip: Vec<B256>, block: u64, origin: Origin) -> Self {
        let (PaymentId { run, index }, undone) = (id, Vec::new());
        Self { run, is_reversal, index, payslip, undone, displacements: 0, as_of: block, block, origin }
    }

    fn of_row((row, record): (abi::Row, Run)) -> Self {
        let abi::Row { run, index, isReversal, blockNumber, payslip, inputs, salary, refused } = row;
        let origin = Origin::Row { record: record.into(), inputs, salary, refused };
        Self::new(PaymentId { run: run.to(), index }, isReversal, payslip, blockNumber.into(), origin)
    }
}

impl Latest {
    /// The calls that it is read with.
    pub fn calls(account: Address, postings: usize) -> [Bytes; 2] {
        [
            Contract::workerOfCall { account }.abi_encode(),
            page_call(account, 0, u16::MAX, postings).abi_encode(),
        ]
        .map(Into::into)
    }

    /// The record of a run, if one of these postings is of it.
    pub fn run(&self, number: u32) -> Option<&Run> {
        self.page.postings.iter().position(|it| it.run.to::<u32>() == number).map(|at| &self.page.runs[at])
    }
}

impl Walk {
    fn push(&mut self, posting: Posting) {
        self.found.push(Posting { undone: self.undone.clone(), as_of: self.as_of, ..posting.clone() });
        match posting.is_reversal {
            true => self.undone.push(posting),
            false => self.undone.retain(|it| it.id() != posting.id()),
        }
    }
}

fn page_call(owner: Address, year: u16, until: u16, most: usize) -> Contract::postingsOfCall {
    Contract::postingsOfCall { owner, year, until: U256::from(until), most: U256::from(most) }
}

impl<H: Host> Firm<H> {
    /// With up to so many `postings`, and the outputs of `more` calls at the same block.
    pub(crate) async fn latest(
        &self,
        account: Address,
        postings: usize,
        more: &[Bytes],
    ) -> Result<(Latest, Vec<Bytes>), Error> {
        let calls = [more, &Latest::calls(account, postings)].concat();
        let (mut outputs, page) = match if_known(self.view_raw(calls.clone()).await)? {
            Some(outputs) => {
                let page = decode::<Contract::postingsOfCall>(&outputs[more.len() + 1])?;
                (outputs, page)
            }
            None => {
                let page = Contract::postingsOfReturn { earlier: 1, ..Default::default() };
                (self.view_raw(calls[..=more.len()].to_vec()).await?, page)
            }
        };
        let worker = decode::<Contract::workerOfCall>(&outputs[more.len()])?.worker;
        let as_of = page.postings.last().map_or(worker.paidAt.to(), |it| it.blockNumber.into());
        outputs.truncate(more.len());
        Ok((Latest { worker, as_of, account, page, most: postings }, outputs))
    }

    /// A worker's postings, newest first, back to block `since` or until `is_enough`.
    pub(crate) async fn postings(
        &self,
        account: Address,
        since: u64,
        is_enough: impl Fn(&[Posting]) -> bool,
    ) -> Result<Vec<Posting>, Error> {
        let (latest, _) = self.latest(account, POSTINGS_PER_CALL, &[]).await?;
        self.postings_from(&latest, since, is_enough).await
    }

    /// The same, as of an earlier look.
    pub(crate) async fn postings_from(
        &self,
        Latest { worker, as_of, account, page, most }: &Latest,
        since: u64,
        is_enough: impl Fn(&[Posting]) -> bool,
    ) -> Result<Vec<Posting>, Error> {
        let mut walk = Walk { as_of: *as_of, found: Vec::new(), undone: Vec::new() };
        let (mut page, mut year, mut most) = (page.clone(), worker.year, *most);
        loop {
            let payments =
                Vec::from_iter(page.postings.iter().filter(|it| !it.isReversal).map(|it| it.index));
            for posting in page.postings.into_iter().zip(page.runs).rev().map(Posting::of_row) {
                let begins_block = walk.found.last().is_none_or(|it| it.block != posting.block);
                if posting.block < since || begins_block && is_enough(&walk.found) {
                    return Ok(walk.found);
                }
                walk.push(posting);
            }
            if year == 0 || is_enough(&walk.found) {
                return Ok(walk.found);
            }
            // No later posting changes what is before this place in a year, or in an earlier year.
            let until = match payments.first() {
                Some(&index @ 1..) if payments.len() == most => index,
                _ if page.earlier != 0 || year <= self.run(1).await?.year => break,
                _ => {
                    year -= 1;
                    u16::MAX
                }
            };
            most = POSTINGS_PER_CALL;
            page = self.view(page_call(*account, year, until, most)).await?;
        }
        let mut block: u64 = worker.paidAt.to();
        while block >= since.max(1) && !is_enough(&walk.found) {
            let postings = self.logged_in(block, *account).await?;
            block = match postings.first().map(|it| &it.origin) {
                Some(&Origin::Log { previous_block, .. }) if previous_block < block => previous_block,
                _ => return Err(HostError::Pruned.into()),
            };
            postings.into_iter().rev().for_each(|it| walk.push(it));
        }
        Ok(walk.found)
    }

    /// What earlier code posted for a worker in one block, oldest first.
    async fn logged_in(&self, block: u64, account: Address) -> Result<Vec<Posting>, Error> {
        let mut found = Vec::new();
        for it in self.host.logs(block, self.address(), vec![None, None, Some(account.into_word())]).await? {
            let paid = events(self.address(), [&it.log]).map(|paid: Contract::Paid| (paid, false));
            let reversed = events(self.address(), [&it.log]).map(
                |Contract::Reversed { run, account, index, previousPaidAt, payslip, note }| {
                    (Contract::Paid { run, account, index, previousPaidAt, payslip, note }, true)
                },
            );
            found.extend(paid.chain(reversed).map(|(event, is_reversal)| {
                let Contract::Paid { run, index, previousPaidAt, payslip, note, .. } = event;
                let (transaction, previous_block) = (it.transaction_hash, previousPaidAt.to());
                let origin = Origin::Log { note, transaction, previous_block };
                Posting::new(PaymentId { run: run.to(), index }, is_reversal, payslip, block, origin)
            }));
        }
        Ok(found)
    }

    /// A posting's run. Its books and its count may be newer than the posting.
    pub async fn run_of(&self, posting: &Posting) -> Result<Run, Error> {
        match &posting.origin {
            Origin::Row { record, .. } => Ok((**record).clone()),
            Origin::Log { .. } => self.run(posting.run).await,
        }
    }

    /// What the employer has sealed for a posting's worker.
    pub(crate) async fn note_of(&self, posting: &Posting) -> Result<Bytes, Error> {
        if let Origin::Log { note, .. } = &posting.origin {
            return Ok(note.clone());
        }
        let cell = Cell::of(posting.net()).ok_or(Error::NotAFirm(self.address))?;
        let table = self.table(cell.table, posting.block).await?.ok_or(HostError::Pruned)?;
        Ok(table.notes.get(cell.row).cloned().unwrap_or_default())
    }

    /// The posting that made a payment.
    pub(crate) async fn payment(&self, account: Address, id: PaymentId) -> Result<Posting, Error> {
        let is_it = |it: &Posting| it.id() == id && !it.is_reversal;
        let postings = self.postings(account, 0, |found| found.iter().any(is_it)).await?;
        postings.into_iter().find(is_it).ok_or(Error::NoPayment(account))
    }

    /// A payment as `standingsFor` would give it, even if it was reversed.
    pub(crate) async fn standing_of(&self, account: Address, id: PaymentId) -> Result<Standing, Error> {
        let paid = self.payment(account, id).await?;
        let entry = self.entry_of(account, id.index, &self.run_of(&paid).await?).await?;
        let (salary, inputs, refused) = match paid.origin {
            Origin::Row { salary, inputs, refused, .. } => (salary, inputs, refused),
            Origin::Log { .. } => {
                let salary = self.view(Contract::salaryAtCall { account, number: entry.salary }).await?;
                (salary, Vec::new(), B256::ZERO)
            }
        };
        Ok(Standing { daysPaid: 0, entry, index: id.index, salary, inputs, refused })
    }

    /// A payment as `reverse` and `reissue` take it, and the handles of its inputs. One that earlier code made goes
    /// with the very bytes of those, and a table's with their place, which no reorganization gives to another.
    pub(crate) async fn resubmitted(
        &self,
        account: Address,
        id: PaymentId,
    ) -> Result<(abi::Payment, Vec<B256>), Error> {
        let (paid, payment) =
            (self.payment(account, id).await?, abi::Payment { account, ..Default::default() });
        let transaction = match paid.origin {
            Origin::Row { inputs, .. } => {
                let place = Bytes::copy_from_slice(&inputs[0][..bindings::Digest::len_bytes()]);
                return Ok((abi::Payment { inputs: vec![place], ..payment }, inputs));
            }
            Origin::Log { transaction, .. } => transaction,
        };
        let (record, network) = (self.run(id.run).await?, self.host.network());
        let digest = self.entry_of(account, id.index, &record).await?.inputs;
        let logs = match self.host.receipt(transaction).await {
            // An endpoint may keep a block for longer than its index of transactions. A payday's block is far larger.
            Err(HostError::Pruned) => {
                let topics = vec![Some(ProgramRan::SIGNATURE_HASH)];
                self.host
                    .logs(paid.block, network.executor, topics)
                    .await?
                    .into_iter()
                    .map(|it| it.log)
                    .collect()
            }
            logs => logs?,
        };
        let sender = bindings::pay(&PayPeriod::of(&record).encode()?, account);
        let with_handles = |ProgramRan { inputs, .. }| {
            let handles =
                inputs.iter().map(|it| bindings::handle(&network, self.address(), sender, it)).collect();
            (abi::Payment { inputs, ..payment.clone() }, handles)
        };
        let mut candidates = events::<ProgramRan>(network.executor, &logs).map(with_handles);
        candidates
            .find(|(_, it): &(_, Vec<_>)| bindings::digest(it) == digest)
            .ok_or(Error::Unreadable(account))
    }

    async fn entry_of(&self, account: Address, index: u16, run: &Run) -> Result<abi::Entry, Error> {
        let entries = self.view(Contract::entriesOfCall { account, year: run.year }).await?.entries;
        entries.into_iter().nth(index.into()).ok_or(Error::NoPayment(account))
    }

    /// The blocks in which a run has changed, newest first, each with the run's count of payments after every change.
    pub(crate) async fn bookings_of(&self, run: u32) -> Result<Vec<(u64, Vec<u32>)>, Error> {
        let topics = vec![Some(Contract::Booked::SIGNATURE_HASH), Some(U256::from(run).into())];
        let (mut block, mut blocks): (u64, _) = (self.run(run).await?.bookedAt.to(), Vec::new());
        while block != 0 {
            let logs = self.host.logs(block, self.address(), topics.clone()).await?;
            let batches =
                Vec::from_iter(events::<Contract::Booked>(self.address(), logs.iter().map(|it| &it.log)));
            blocks.push((block, batches.iter().map(|it| it.payments).collect()));
            let mut earlier = batches.iter().map(|batch| batch.previousBookedAt.to());
            block = earlier.find(|&earlier| earlier < block).ok_or(HostError::Pruned)?;
        }
        Ok(blocks)
    }
}
