//! The untimed part: gas money, quotas, one payroll contract for each firm, its treasury and its staff.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{U256, uint};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use rand::Rng;
use tokio::{task::JoinSet, time::sleep};
use veilpay_chain::{SendError, Sender, Tag, Tx};
use veilpay_localnet::deployment::fund;
use veilpay_payroll::contract::{self, FUNDING_LIMBS, Hire, MAX_BATCH};
use veilpay_protocol::{Address, Handle, Identity};

use crate::{
    apps::{self, Apps, Workbench},
    context::LoadContext,
    indexer::{ChainIndexer, OperationCounter},
    population::{Firm, Worker},
    prover::{Destination, Prover, bytes_of},
    quotas::Registrar,
};

/// The README asks for at least 1,000 distinct handles.
const STORED_AMOUNTS: usize = 1024;
/// Firms that hire at once: enough to keep every core proving.
const AT_ONCE: usize = 64;
/// Each deployment waits for a block.
const DEPLOYED_AT_ONCE: usize = 256;
const POLL: Duration = Duration::from_millis(50);
/// 10,000 ether, the gas of a whole payday at a gwei.
const MOST_GAS_MONEY_WEI: U256 = uint!(10_000_000_000_000_000_000_000_U256);

/// All that set-up leaves for the load to use.
pub struct Fixtures {
    pub apps: Apps,
    pub prover: Prover,
    pub indexer: Arc<ChainIndexer>,
    /// The workbench's stored amounts.
    pub amounts: Vec<Handle>,
    /// The first balance of each `[[hot]]` account.
    pub openings: Vec<Handle>,
}

pub fn pick_amount(rng: &mut impl Rng) -> u16 {
    rng.gen_range(0..STORED_AMOUNTS as u16)
}

/// Returns once all of set-up is on its way. It is over when [`Finalizing::accepted`] returns.
pub async fn open(
    ctx: &Arc<LoadContext>,
    funder: &Sender,
    registrar: Option<&Registrar>,
    flood_parts: usize,
) -> Result<(Fixtures, Finalizing)> {
    let from_block = ctx.rpc().header(Tag::Latest).await?.number;
    give_gas(ctx, funder, registrar, flood_parts).await?;
    if let Some(registrar) = registrar {
        registrar.cover_setup().await?;
    }
    let apps = deploy_apps(ctx).await.context("cannot deploy the firms' contracts")?;

    let indexer = Arc::new(ChainIndexer::new(ctx.population.clone(), ctx.network.contracts, &apps));
    let (following, of) = (indexer.clone(), ctx.clone());
    ctx.spawn_service(async move { following.follow(of.rpc().clone(), from_block, &of.recorder).await });

    let prover = Prover::new(ctx.client.clone(), ctx.recorder.clone());
    let mut fixtures = Fixtures { apps, prover, indexer, amounts: Vec::new(), openings: Vec::new() };
    let (finalizing, sponsoring) =
        (Finalizing::default(), ctx.client.quotas().sponsor(fixtures.apps.workbench));
    finalizing.send(&ctx.sender(&ctx.population.owner()), sponsoring).await?;
    stock_workbench(ctx, &mut fixtures, &finalizing).await.context("cannot store the amounts")?;
    let firms =
        stream::iter(0..ctx.population.firms.len()).map(|firm| staff(ctx, &fixtures, firm, &finalizing));
    firms.buffer_unordered(AT_ONCE).try_collect::<()>().await.context("cannot hire")?;
    Ok((fixtures, finalizing))
}

/// Set-up's transactions that are not final yet. Each gives the number of its block.
#[derive(Default)]
pub struct Finalizing(Mutex<JoinSet<Result<u64, SendError>>>);

impl Finalizing {
    async fn send(&self, sender: &Sender, tx: Tx) -> Result<()> {
        let pending = sender.send(tx).await?;
        self.0.lock().spawn(async move { Ok(pending.finalized().await?.block.number) });
        Ok(())
    }

    /// Waits until they all are final, and a checkpoint is recorded for every operation.
    pub async fn accepted(self, indexer: &ChainIndexer) -> Result<()> {
        let mut last_block = 0;
        for block in self.0.into_inner().join_all().await {
            last_block = last_block.max(block.context("a transaction of set-up failed")?);
        }
        let is_accepted =
            |counter: &OperationCounter| counter.finalized >= last_block && counter.backlog() == 0;
        while !is_accepted(&indexer.counter.lock()) {
            sleep(POLL).await;
        }
        Ok(())
    }
}

/// One account sends one transaction in each round trip, so the funder pays a few, who pay the rest.
async fn give_gas(
    ctx: &LoadContext,
    funder: &Sender,
    registrar: Option<&Registrar>,
    flood_parts: usize,
) -> Result<()> {
    let population = &ctx.population;
    let employers = population.firms.iter().map(|firm| firm.employer.clone());
    let borrowers = population.borrowers.iter().map(|&worker| population.workers[worker].identity.clone());
    let couriers = (0..flood_parts).map(|part| population.courier(part));
    let others = [population.owner(), population.bad_sender()]
        .into_iter()
        .chain(population.attackers.iter().flatten().cloned());
    let all: Vec<_> = employers.chain(borrowers).chain(couriers).chain(others).collect();

    let group_size = all.len().isqrt();
    let balance_wei = ctx.rpc().balance(funder.address(), Tag::Latest).await?;
    ensure!(!balance_wei.is_zero(), "the funder {} has no money for gas", funder.address());
    let each_wei = (balance_wei / U256::from(2 * (all.len() + 2 * group_size))).min(MOST_GAS_MONEY_WEI);
    let heads: Vec<_> = all
        .chunks(group_size)
        .map(|group| group[0].address())
        .chain(registrar.map(Registrar::address))
        .collect();
    fund(funder, &heads, each_wei * U256::from(group_size)).await?;
    let pass_on = all.chunks(group_size).map(async |group| {
        let rest: Vec<_> = group[1..].iter().map(|member| member.address()).collect();
        fund(&ctx.sender(&group[0]), &rest, each_wei).await
    });
    try_join_all(pass_on).await.map(drop)
}

async fn deploy_apps(ctx: &LoadContext) -> Result<Apps> {
    let decryption = ctx.network.contracts.decryption;
    let deploy = async |by: &Arc<Identity>, tx| -> Result<Address> {
        Ok(by.address().create(ctx.sender(by).send(tx).await?.included().await?.nonce))
    };
    let (owner, quotas) = (ctx.population.owner(), ctx.client.quotas());
    // A scenario that is played again on one network needs firms in which nobody is paid yet.
    let salt = rand::random::<[u8; 32]>().into();
    let payroll = async |firm: &Firm| -> Result<Address> {
        let (contracts, employer) = (&ctx.network.contracts, firm.employer.address());
        let (address, tx) = apps::deploy_payroll(contracts, employer, firm.rates, salt);
        let employer = ctx.sender(&firm.employer);
        // First, so that the constructor's operations are covered too.
        employer.send(quotas.sponsor(address)).await?;
        employer.send(tx).await?.included().await?;
        Ok(address)
    };
    let payrolls = stream::iter(&ctx.population.firms).map(payroll).buffered(DEPLOYED_AT_ONCE).try_collect();
    let (workbench, payrolls) =
        tokio::try_join!(deploy(&owner, apps::deploy_workbench(decryption)), payrolls)?;
    Ok(Apps { workbench, payrolls })
}

async fn stock_workbench(ctx: &LoadContext, fixtures: &mut Fixtures, finalizing: &Finalizing) -> Result<()> {
    let scenario = &ctx.population.scenario;
    if scenario.chains.is_empty() && scenario.hots.is_empty() && scenario.revokes.is_empty() {
        return Ok(());
    }
    let owner = ctx.sender(&ctx.population.owner());
    let to = Destination { app: fixtures.apps.workbench, sender: owner.address() };
    let mut rng = ctx.population.rng("amounts");
    let cents = (0..STORED_AMOUNTS + scenario.hots.len()).map(|_| rng.gen_range(0..1_000_000)).collect();
    let mut amounts = fixtures.prover.amounts(to, cents).await;
    let openings = amounts.split_off(STORED_AMOUNTS);
    fixtures.amounts = amounts.iter().map(|input| input.handle).collect();
    fixtures.openings = openings.iter().map(|input| input.handle).collect();
    for inputs in bytes_of(amounts).chunks(MAX_BATCH) {
        finalizing.send(&owner, Tx::call(to.app, &Workbench::storeCall { inputs: inputs.to_vec() })).await?;
    }
    for (balance, account) in bytes_of(openings).into_iter().zip(0..) {
        finalizing.send(&owner, Tx::call(to.app, &Workbench::openAccountCall { account, balance })).await?;
    }
    Ok(())
}

async fn staff(ctx: &LoadContext, fixtures: &Fixtures, index: usize, finalizing: &Finalizing) -> Result<()> {
    let firm = &ctx.population.firms[index];
    let (employer, funding_cents) = (ctx.sender(&firm.employer), firm.funding_cents);
    let to = Destination { app: fixtures.apps.payrolls[index], sender: employer.address() };
    let funding = fixtures.prover.run(move |prover| prover.prove(to, funding_cents, FUNDING_LIMBS)).await;
    finalizing.send(&employer, ctx.client.quotas().sponsor(fixtures.apps.workbench)).await?;
    finalizing.send(&employer, contract::fund(to.app, funding.handle.0, funding.bytes)).await?;

    let net_rate = 10_000 - firm.rates.iter().sum::<u16>();
    for workers in ctx.population.workers[firm.workers.clone()].chunks(MAX_BATCH) {
        let salaries =
            fixtures.prover.amounts(to, workers.iter().map(|worker| worker.salary_cents).collect());
        let limits =
            fixtures.prover.amounts(to, workers.iter().filter_map(|worker| worker.limit_cents).collect());
        let (salaries, limits) = tokio::join!(salaries, limits);
        let mut limits = bytes_of(limits).into_iter();
        let hire = |(worker, salary): (&Worker, _)| Hire {
            worker: worker.identity.address(),
            salary,
            limit: worker.limit_cents.and_then(|_| limits.next()).unwrap_or_default(),
        };
        let hires = workers.iter().zip(bytes_of(salaries)).map(hire).collect();
        finalizing.send(&employer, contract::hire(to.app, net_rate, hires)).await?;
    }
    Ok(())
}
