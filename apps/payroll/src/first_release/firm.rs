//! One firm's contract, as anyone can read it, and what its auditors and tax authority can open.

use std::{collections::HashSet, sync::Arc, time::Duration};

use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_sol_types::{SolCall, SolConstructor, SolEvent};
use tokio::time::{Instant, sleep};
use veilpay_chain::{Header, Rpc, Sender, Tag, Watcher};
use veilpay_client::{App, Client, Error as ClientError};
use veilpay_protocol::{
    Handle, Identity,
    abi::{AppRegistry, Executor},
};

use super::{
    LatestRun, Split, Summary, Totals,
    contract::{self, Member, Payroll, Rates, Run},
};
use crate::{Error, Micros, Rate};

pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(300);
/// An outsider's copy has a byte in each limb but the last, whatever its bound. This allows for $288 billion in a run.
pub(crate) const COPY_LIMB: u64 = 1 << 26;
const RUNS_PER_QUERY: usize = 100;
const MEMBERS_PER_QUERY: usize = 1_000;
const REREAD_PAUSE: Duration = Duration::from_millis(250);

/// A genuine payroll contract, with the connections to reach it. Clones share them.
#[derive(Clone)]
pub struct Firm {
    pub(crate) client: Client,
    watcher: Watcher,
    pub(crate) app: App,
    pub(crate) timeout: Duration,
}

impl Firm {
    /// Checks that `address` is a genuine payroll of this network, with one call that never reaches it.
    pub async fn open(client: &Client, watcher: &Watcher, address: Address) -> Result<Self, Error> {
        let app = verify_payroll(client, address).await?;
        Ok(Self { client: client.clone(), watcher: watcher.clone(), app, timeout: DEFAULT_TIMEOUT })
    }

    /// The firm that `employer` created with these before the network was upgraded, if any.
    pub async fn made_before_upgrade(
        client: &Client,
        employer: Address,
        (rates, year): (Rates, u16),
        reference: &str,
    ) -> Result<Option<Address>, Error> {
        let Some(on) = client.network().contracts.for_founding_apps() else { return Ok(None) };
        let arguments = Payroll::constructorCall { decryption: on.decryption, rates_: rates, year_: year };
        let salt = if reference.is_empty() { B256::ZERO } else { keccak256(reference) };
        let (address, _) = contract::CODE.create(&on, employer, arguments.abi_encode(), salt);
        match verify_payroll(client, address).await {
            Err(Error::NoPayroll(_)) => Ok(None),
            found => found.map(|_| Some(address)),
        }
    }

    /// Sets how long each decryption, and each wait for a transaction, may take.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The address of its contract.
    pub fn address(&self) -> Address {
        self.app.address()
    }

    /// The account that runs it.
    pub fn employer(&self) -> Address {
        self.app.creator()
    }

    /// What is public about the firm in the final state, with its latest run in the newest block if that differs.
    pub async fn summary(&self) -> Result<Summary, Error> {
        let at = Tag::Finalized;
        let (registry, app) = (self.app.registry(), self.address());
        if self.rpc().call(registry, &AppRegistry::originOfCall { app }, at).await?.codeHash.is_zero() {
            return Err(ClientError::NotFinal.into());
        }
        let (rates, year, run) = tokio::try_join!(
            self.view_at(Payroll::ratesCall {}, at),
            self.view_at(Payroll::yearCall {}, at),
            self.latest_run_at(at)
        )?;
        let newest = self.latest_run_at(Tag::Head).await?;
        Ok(Summary {
            payroll: self.address(),
            employer: self.employer(),
            federal: Rate(rates.federal),
            state: Rate(rates.state),
            social: Rate(rates.social),
            retirement: Rate(rates.retirement),
            year,
            latest_run: run.latest_run,
            paid_in_latest_run: run.paid_in_latest_run,
            unpaid_in_latest_run: run.unpaid_in_latest_run,
            is_latest_run_abandoned: run.is_latest_run_abandoned,
            not_final: (newest != run).then_some(newest),
        })
    }

    /// The tax year in the newest block, so also of a firm that is not final yet.
    pub async fn year(&self) -> Result<u16, Error> {
        self.view(Payroll::yearCall {}).await
    }

    async fn latest_run_at(&self, tag: Tag) -> Result<LatestRun, Error> {
        let latest_run = self.view_at(Payroll::latestRunCall {}, tag).await?;
        let record = self.view_at(Payroll::runOfCall { run: latest_run }, tag).await?;
        Ok(LatestRun {
            latest_run,
            paid_in_latest_run: record.workersPaid,
            unpaid_in_latest_run: record.unpaid(),
            is_latest_run_abandoned: record.isAbandoned,
        })
    }

    /// Opens the totals of a run, by default the latest, for the employer or an auditor.
    pub async fn totals(&self, reader: &Identity, run: Option<u32>) -> Result<Totals, Error> {
        if reader.address() == self.employer() {
            return open_own(self.timeout, || self.totals_once(reader, run)).await;
        }
        match self.totals_once(reader, run).await {
            // A reorganization may have taken an auditor's newest copy away, and left an older one.
            Err(Error::Client(ClientError::Denied)) => self.totals_once(reader, run).await,
            outcome => outcome,
        }
    }

    async fn totals_once(&self, reader: &Identity, run: Option<u32>) -> Result<Totals, Error> {
        let run = match run {
            Some(run) => run,
            None => self.view(Payroll::latestRunCall {}).await?,
        };
        let record = self.view(Payroll::runOfCall { run }).await?;
        if record.workersPaid == 0 {
            return Err(Error::EmptyRun);
        }
        // An auditor may open only the copy that was made for it, and never the firm's own sums.
        let (workers_paid, handles) = match self.disclosed_run(reader.address(), run).await? {
            Some(copy) => (copy.workersPaid, copy.figures.map(Handle)),
            None => (record.workersPaid, record.handles()),
        };
        let now = async {
            if reader.address() == self.employer() { self.treasury(reader).await.map(Some) } else { Ok(None) }
        };
        let ([amounts @ .., treasury], treasury_now) = tokio::try_join!(self.decrypt(reader, handles), now)?;
        let paid_by_now = match record.workersPaid > workers_paid {
            true => self.view_final(Payroll::runOfCall { run }).await?.workersPaid,
            false => workers_paid,
        };
        Ok(Totals {
            run,
            workers_paid,
            workers_unpaid: record.size.saturating_sub(workers_paid),
            workers_paid_since: paid_by_now.saturating_sub(workers_paid),
            amounts: Split::new(amounts),
            treasury: Micros(treasury),
            treasury_now,
        })
    }

    pub(crate) async fn treasury(&self, reader: &Identity) -> Result<Micros, Error> {
        if reader.address() != self.employer() {
            return Err(ClientError::Denied.into());
        }
        open_own(self.timeout, || self.treasury_once(reader)).await
    }

    /// A pay batch grants the treasury in a list with its run's totals, and any other change grants it alone.
    async fn treasury_once(&self, employer: &Identity) -> Result<Micros, Error> {
        let treasury = self.view(Payroll::treasuryCall {}).await?;
        let run = self.view(Payroll::latestRunCall {}).await?;
        let record = self.view(Payroll::runOfCall { run }).await?;
        let alone = Executor::appThatGrantedCall { reader: employer.address(), list: vec![treasury] };
        let executor = self.client.network().contracts.executor;
        let mut request = self.client.decrypt(employer, &[Handle(treasury)]).timeout(self.timeout);
        if record.treasury == treasury {
            request = request.grants([record.handles().to_vec()]);
        } else if self.rpc().call(executor, &alone, Tag::Head).await? == self.address() {
            request = request.grants([]);
        }
        // Otherwise a batch of another run changed it, and the client searches for that list.
        Ok(Micros(request.await?.values[0].value))
    }

    /// A worker's limit less what it has drawn.
    pub async fn headroom(&self, worker: &Identity) -> Result<Micros, Error> {
        let account = worker.address();
        match self.view_final(Payroll::checkCreditCall { account }).await {
            Err(Error::Refused(revert)) if revert.is::<Payroll::LimitNotCovered>() => {}
            checked => _ = checked?,
        }
        match self.view_final(Payroll::creditOfCall { account }).await?.headroom {
            B256::ZERO => Err(Error::NoCredit(account)),
            headroom => Ok(Micros::from_cents(self.decrypt(worker, [Handle(headroom)]).await?[0])),
        }
    }

    /// Every run with its number, from the one that began last.
    pub(super) async fn history(&self) -> Result<Vec<(u32, Run)>, Error> {
        let count = U256::from(RUNS_PER_QUERY);
        let recent = self.view_final(Payroll::recentRunsCall { count }).await?;
        let mut runs: Vec<(u32, Run)> = recent.numbers.into_iter().zip(recent.records).collect();
        let mut seen: HashSet<u32> = runs.iter().map(|(run, _)| *run).collect();
        for pages in 1.. {
            let Some((_, oldest)) = runs.get(pages * RUNS_PER_QUERY - 1) else { break };
            let page = self.view_final(Payroll::runsFromCall { run: oldest.previous, count }).await?;
            let page = page.numbers.into_iter().zip(page.records);
            runs.extend(page.take_while(|(run, record)| record.workersPaid != 0 && seen.insert(*run)));
        }
        Ok(runs)
    }

    /// Everyone who was ever hired.
    pub(super) async fn members(&self) -> Result<Vec<Member>, Error> {
        let mut found = Vec::new();
        for first in (0..).step_by(MEMBERS_PER_QUERY) {
            let call =
                Payroll::membersCall { first: U256::from(first), count: U256::from(MEMBERS_PER_QUERY) };
            let page = self.view_final(call).await?;
            found.extend(page.iter().cloned());
            if page.len() < MEMBERS_PER_QUERY {
                break;
            }
        }
        Ok(found)
    }

    pub(crate) fn rpc(&self) -> &Rpc {
        self.watcher.rpc()
    }

    pub(crate) fn sender(&self, identity: Arc<Identity>) -> Sender {
        Sender::new(&self.watcher, identity)
    }

    pub(crate) async fn view<C: SolCall>(&self, call: C) -> Result<C::Return, Error> {
        self.view_at(call, Tag::Head).await
    }

    pub(crate) async fn view_final<C: SolCall>(&self, call: C) -> Result<C::Return, Error> {
        self.view_at(call, Tag::Finalized).await
    }

    pub(crate) async fn view_at<C: SolCall>(&self, call: C, tag: Tag) -> Result<C::Return, Error> {
        Ok(self.rpc().call(self.address(), &call, tag).await?)
    }

    /// The events in this block whose second indexed argument is `second`.
    pub(crate) async fn events<E: SolEvent>(&self, block: &Header, second: B256) -> Result<Vec<E>, Error> {
        let logs =
            self.rpc().logs(block, self.address(), &[Some(E::SIGNATURE_HASH), None, Some(second)]).await?;
        Ok(contract::events(self.address(), &logs).collect())
    }

    /// For handles that are one whole list, or were each granted alone.
    pub(crate) async fn decrypt<const N: usize>(
        &self,
        reader: &Identity,
        handles: [Handle; N],
    ) -> Result<[i128; N], Error> {
        let mut request = self.client.decrypt(reader, &handles).grants([]).timeout(self.timeout);
        if reader.address() != self.employer() {
            // A worker's own figures have smaller bounds than this.
            request = request.expecting(COPY_LIMB);
        }
        let opened = request.await?.values;
        Ok(std::array::from_fn(|index| opened[index].value))
    }
}

/// For figures that their reader may always open. `open` reads their handles and then decrypts them, so it is denied
/// only if a reorganization replaces them in between. They are then read again.
pub(crate) async fn open_own<T, F: Future<Output = Result<T, Error>>>(
    timeout: Duration,
    open: impl Fn() -> F,
) -> Result<T, Error> {
    let started = Instant::now();
    loop {
        match open().await {
            Err(Error::Client(ClientError::Denied)) if started.elapsed() < timeout => {
                sleep(REREAD_PAUSE).await
            }
            Err(Error::Client(ClientError::Denied)) => return Err(ClientError::NotFinal.into()),
            outcome => return outcome,
        }
    }
}

pub(crate) async fn verify_payroll(client: &Client, address: Address) -> Result<App, Error> {
    match client.verify_app(address, &contract::CODE).await {
        Err(ClientError::UnverifiedApp(_)) => Err(Error::NoPayroll(address)),
        app => Ok(app?),
    }
}
