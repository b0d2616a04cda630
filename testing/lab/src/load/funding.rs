//! Funding: an employer proves that the treasury covers its runs. A run's last batch asks for that. If another run was in
//! the way, it is asked for afterwards, through the shipped client.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use alloy_primitives::{Address, B256, Bytes, Log};
use alloy_sol_types::SolCall;
use anyhow::{Result, anyhow};
use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use tokio::{
    sync::{Mutex, watch},
    time::sleep,
};
use veilpay_chain::{Pending, SendError, Status, Tag};
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::{
    Employer, Error, Firm, Host, HostError, Message, Network, Opened, Opening, Plaintext, Plaintexts, TxLog,
    abi::Contract, checks_in,
};
use veilpay_protocol::{Handle, Identity};

use super::reading::PAUSE;
use crate::{
    apps,
    context::LoadContext,
    fixtures::Fixtures,
    prover::{Destination, Prover},
};

const FUNDED_AT_ONCE: usize = 512;

/// How far one firm's runs have come.
#[derive(Default)]
pub struct Runs {
    progress: watch::Sender<Progress>,
    /// How many are funded. Whoever holds it is funding.
    funded: Mutex<usize>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    begun: usize,
    /// Payments of those runs that are not final, be they sent or not.
    open: usize,
    /// That of the employer's latest final transaction.
    block: u64,
}

impl Runs {
    pub fn begin(&self, payments: usize) {
        self.progress.send_modify(|it| (it.begun, it.open) = (it.begun + 1, it.open + payments));
    }

    pub fn finalized(&self, payments: usize, block: u64) {
        self.progress.send_modify(|it| (it.open, it.block) = (it.open - payments, it.block.max(block)));
    }
}

/// Returns once the firm's `run` is funded for good. `last` is its last batch, as it was first sent.
///
/// A proof is of the whole treasury, and any payment voids it. So a run that is not funded when the next begins is
/// funded together with that one.
pub async fn fund(
    ctx: &Arc<LoadContext>,
    fixtures: &Fixtures,
    firm: usize,
    run: usize,
    runs: &Arc<Runs>,
    last: &Pending,
) -> Result<()> {
    let payroll = fixtures.apps.payrolls[firm];
    let attested = attest(ctx, payroll, last).await;
    let (mut funded, mut progress) = (runs.funded.lock().await, runs.progress.subscribe());
    if let Some(call) = attested.filter(|_| *funded <= run) {
        let clerk = Clerk::of(ctx, fixtures, firm, runs.clone(), run + 1);
        match clerk.send(payroll, call.abi_encode().into(), None).await {
            Ok(_) => *funded = run + 1,
            Err(error) => tracing::debug!(%error, "the funding that a batch asked for is void"),
        }
    }
    while *funded <= run {
        let begun = progress.wait_for(|it| it.open == 0).await?.begun;
        let clerk = Clerk::of(ctx, fixtures, firm, runs.clone(), begun);
        let attempt = async {
            let employer = Employer::new(Firm::open(clerk, fixtures.apps.payrolls[firm]).await?);
            employer.fund().await?;
            Ok(employer.firm().summary().await?.fundedRuns.to::<usize>())
        };
        match attempt.await {
            Ok(count) => *funded = count,
            Err(error @ (Error::Host(_) | Error::Refused(_))) => {
                tracing::debug!(%error, "a funding has failed; trying again")
            }
            Err(error) => return Err(anyhow!("firm {firm} cannot fund its runs: {error}")),
        }
        if *funded <= run {
            sleep(PAUSE).await;
        }
    }
    Ok(())
}

/// As the shipped host does, it asks the key nodes as soon as a block has the batch. `None` unless that is final with a request.
async fn attest(
    ctx: &LoadContext,
    payroll: Address,
    last: &Pending,
) -> Option<Contract::finalizeFundingCall> {
    let checks = checks_in(payroll, &last.included().await.ok()?.logs);
    let signatures = join_all(checks.iter().map(async |&check| {
        let (_, signatures) = ctx.read_public(Handle(check), |id| ctx.gas.requested_for_funding(id)).await;
        ctx.funding_reads.fetch_add(1, Relaxed);
        signatures
    }));
    let stands = async {
        let is_same = last.finalized().await.is_ok_and(|it| checks_in(payroll, &it.logs) == checks);
        (is_same && !checks.is_empty()).then_some(()).ok_or(())
    };
    let (signatures, ()) = tokio::try_join!(signatures.map(Ok), stands).ok()?;
    Some(Contract::finalizeFundingCall { checks, signatures })
}

/// In a firm with a token, nobody can draw until the limits are funded. This is a part of set-up. Gives its last block.
pub async fn fund_limits(ctx: &Arc<LoadContext>, fixtures: &Fixtures, hired_at: u64) -> Result<u64> {
    let (population, runs) = (&ctx.population, Arc::<Runs>::default());
    runs.finalized(0, hired_at);
    let lenders = population.borrowers.iter().map(|&worker| population.workers[worker].firm);
    let lenders = BTreeSet::from_iter(
        lenders.filter(|&it| population.scenario.firms.token && population.plays_firm(it)),
    );
    let fund = async |firm| {
        let clerk = Clerk::of(ctx, fixtures, firm, runs.clone(), 0);
        Employer::new(Firm::open(clerk, fixtures.apps.payrolls[firm]).await?).fund().await
    };
    let funded = stream::iter(lenders).map(fund).buffer_unordered(FUNDED_AT_ONCE).try_collect::<()>();
    funded.await.map_err(|error| anyhow!("cannot fund the credit limits: {error}"))?;
    Ok(runs.progress.borrow().block)
}

/// The shipped host, except that inputs, requests and gas enter the benchmark's records.
#[derive(Clone)]
struct Clerk {
    ctx: Arc<LoadContext>,
    prover: Prover,
    native: Native,
    employer: Arc<Identity>,
    runs: Arc<Runs>,
    /// The runs that it is to fund. With none it is a part of set-up, which is not measured.
    begun: usize,
}

impl Clerk {
    fn of(ctx: &Arc<LoadContext>, fixtures: &Fixtures, firm: usize, runs: Arc<Runs>, begun: usize) -> Self {
        let employer = ctx.population.firms[firm].employer.clone();
        let keys = Keys { own: employer.clone(), wallet: None, payer: None };
        let native = Native::new(ctx.employers_client.clone(), keys, Duration::MAX);
        Self { ctx: ctx.clone(), prover: fixtures.prover.clone(), native, employer, runs, begun }
    }

    async fn read<T: Send + 'static>(&self, read: impl Future<Output = T> + Send + 'static) -> T {
        let ctx = self.ctx.clone();
        self.ctx.to_its_end(read.inspect(move |_| _ = ctx.funding_reads.fetch_add(1, Relaxed))).await
    }
}

impl Host for Clerk {
    fn network(&self) -> Network {
        self.native.network()
    }

    fn sender(&self) -> Address {
        self.native.sender()
    }

    fn contracts(&self) -> Vec<Address> {
        self.native.contracts()
    }

    async fn codes(&self, accounts: &[Address]) -> Result<Vec<Bytes>, HostError> {
        self.native.codes(accounts).await
    }

    async fn now(&self) -> Result<u64, HostError> {
        self.native.now().await
    }

    async fn most_gas(&self) -> Result<u64, HostError> {
        Ok(veilpay_chain::MAX_TX_GAS)
    }

    fn random(&self) -> B256 {
        self.native.random()
    }

    fn carries(&self, limbs: &[i64], bound: u64) -> Option<Vec<u64>> {
        self.native.carries(limbs, bound)
    }

    async fn is_firm(&self, address: Address) -> Result<bool, HostError> {
        self.native.is_firm(address).await
    }

    /// The endpoint may be a moment behind the one that reported a transaction as final.
    async fn view(&self, to: Address, calls: Vec<Bytes>) -> Result<Vec<Bytes>, HostError> {
        let (rpc, block) = (self.ctx.employers_client.rpc(), self.runs.progress.borrow().block);
        while !rpc.header(Tag::Finalized).await.is_ok_and(|header| header.number >= block) {
            sleep(PAUSE).await;
        }
        self.native.view(to, calls).await
    }

    async fn logs(
        &self,
        block: u64,
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<TxLog>, HostError> {
        self.native.logs(block, address, topics).await
    }

    async fn receipt(&self, transaction: B256) -> Result<Vec<Log>, HostError> {
        self.native.receipt(transaction).await
    }

    async fn send(&self, to: Address, data: Bytes, _: Option<u64>) -> Result<Vec<Log>, HostError> {
        let pending = self.ctx.send(&self.employer, apps::raw_call(to, data)).await;
        let outcome = pending.finalized().await;
        if let Status::Final(receipt) = pending.status() {
            if self.begun != 0 {
                self.ctx.gas.funded(&receipt);
            }
            self.runs.finalized(0, receipt.block.number);
        }
        match outcome {
            Ok(receipt) => Ok(receipt.logs.clone()),
            Err(SendError::Reverted(revert)) => Err(HostError::Reverted(revert.data)),
            Err(error) => Err(HostError::Other(error.into())),
        }
    }

    async fn sign(&self, signer: Address, message: &Message) -> Result<Bytes, HostError> {
        self.native.sign(signer, message).await
    }

    async fn encrypt(&self, app: Address, values: Vec<Plaintext>) -> Result<Vec<Bytes>, HostError> {
        let values = values.iter().map(|it| (Destination { app, sender: it.sender }, it.value, it.limbs));
        Ok(self.prover.inputs(values.collect()).await)
    }

    async fn encrypt_batch(&self, app: Address, batch: Plaintexts) -> Result<Bytes, HostError> {
        Ok(self
            .prover
            .run(move |it| it.prove_batch(Destination { app, sender: batch.sender }, &batch.values))
            .await)
    }

    async fn open(&self, reader: Address, handles: &[B256], how: Opening) -> Result<Vec<Opened>, HostError> {
        if self.begun == 0 {
            return self.native.open(reader, handles, how).await;
        }
        // This treasury may be from the middle of that run, and funding it would cut the run in two.
        if self.runs.progress.borrow().begun != self.begun {
            return Err(HostError::Other("another run has begun".into()));
        }
        let handles: Vec<_> = handles.iter().copied().map(Handle).collect();
        let (ctx, employer) = (self.ctx.clone(), self.employer.clone());
        let opened =
            self.read(async move { ctx.read_final(&employer, &handles).await }).await.values.into_iter();
        Ok(opened.map(|it| Opened { value: it.value, limbs: Vec::new() }).collect())
    }

    async fn attest(&self, handle: B256) -> Result<(i128, Bytes), HostError> {
        if self.begun == 0 {
            return self.native.attest(handle).await;
        }
        let ctx = self.ctx.clone();
        let read =
            async move { ctx.read_public(Handle(handle), |id| ctx.gas.requested_for_funding(id)).await };
        Ok(self.read(read).await)
    }
}

#[cfg(test)]
mod tests;
