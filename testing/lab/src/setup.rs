//! The untimed part: gas money, quotas, one payroll contract for each firm, its treasury and its staff.
//!
//! The lead does what all shards share, which is [`open`]. Each shard then [`found`]s its own firms, and [`hire`]s.

use std::{collections::HashSet, sync::Arc, time::Duration};

use alloy_primitives::{B256, U256, uint};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use rand::Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    task::{JoinSet, block_in_place},
    time::{Instant, sleep_until},
};
use veilpay_chain::{Receipt, Rpc, SendError, Sender, Tag, Tx};
use veilpay_localnet::deployment::fund;
use veilpay_payroll_client::{Step, abi::Staffing::Terms, bindings};
use veilpay_protocol::Address;

use crate::{
    apps::{self, Apps, Workbench},
    context::LoadContext,
    fixtures::{Fixtures, STORED_AMOUNTS},
    indexer::ChainIndexer,
    load,
    measure::GasMeter,
    population::{Firm, Worker},
    prover::{Destination, Prover, bytes_of},
    quotas::Registrar,
    token::{self, Bank},
};

const STORED_AT_ONCE: usize = 200;
/// Firms that hire at once. Each first waits a block for its deposit, and most have a handful of workers.
const AT_ONCE: usize = 256;
/// One approval covers a firm's hiring, so all its salaries are proved before any is sent. A shard holds so many, or one firm's.
const SALARIES_HELD: usize = 131_072;
/// Each deployment waits for a block. Over all shards, these fill a few.
const DEPLOYED_AT_ONCE: usize = 2048;
/// Over all shards. An operator with two cores checks about as many, and a ledger node's memory grows with the size of
/// its newest blocks. See journal/the-ledgers-memory.md.
const INPUTS_PER_S: usize = 6_000;
/// Where every operator has a machine of eight cores. The ledger's leader then takes about six.
const INPUTS_PER_S_ON_LARGE_MACHINES: usize = 10_000;
/// So many seconds' worth of inputs may be sent and in no block yet.
const IN_FLIGHT_S: usize = 3;
/// 10,000 ether, the gas of a whole payday at a gwei.
const MOST_GAS_MONEY_WEI: U256 = uint!(10_000_000_000_000_000_000_000_U256);

/// What every shard must know, and the seed does not say.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Opening {
    from_block: u64,
    workbench: Address,
    /// A scenario that is played again on one network needs firms in which nobody is paid yet.
    salt: B256,
    /// What each shard has been given for its people's gas.
    gas_money_wei: U256,
    inputs_per_s: usize,
}

impl Opening {
    pub fn on_large_machines(self) -> Self {
        Self { inputs_per_s: INPUTS_PER_S_ON_LARGE_MACHINES, ..self }
    }
}

/// Gives each shard its gas money and every sponsor its quota, and deploys the workbench.
pub async fn open(ctx: &LoadContext, funder: &Sender, registrar: Option<&Registrar>) -> Result<Opening> {
    let (population, owner) = (&ctx.population, ctx.population.owner());
    let from_block = ctx.rpc().header(Tag::Latest).await?.number;
    let balance_wei = ctx.rpc().balance(funder.address(), Tag::Head).await?;
    ensure!(!balance_wei.is_zero(), "the funder {} has no money for gas", funder.address());
    let shards = (0..population.shard.count).map(|shard| population.gas_source(shard).address());
    let accounts: Vec<_> = shards.chain([owner.address()]).chain(registrar.map(Registrar::address)).collect();
    let people = population.firms.len() + population.borrowers.len() + population.attackers.concat().len();
    let gas_money_wei =
        (balance_wei / U256::from(2 * accounts.len())).min(MOST_GAS_MONEY_WEI * U256::from(2 * people + 8));
    fund(funder, &accounts, gas_money_wei).await?;

    if let Some(registrar) = registrar {
        registrar.cover_setup().await?;
    }
    token::issue(ctx).await.context("cannot create the token")?;
    let deployment =
        ctx.sender(&owner).send(apps::deploy_workbench(ctx.network.contracts.decryption)).await?;
    let workbench = owner.address().create(deployment.included().await?.nonce);
    Ok(Opening {
        from_block,
        workbench,
        salt: rand::random::<[u8; 32]>().into(),
        gas_money_wei,
        inputs_per_s: INPUTS_PER_S,
    })
}

/// Deploys this shard's firms, which have no staff yet.
pub async fn found(ctx: &Arc<LoadContext>, opening: Opening) -> Result<(Fixtures, Finalizing)> {
    let (population, Opening { from_block, workbench, salt, gas_money_wei, inputs_per_s }) =
        (&ctx.population, opening);
    let backing = token::backing(ctx);
    let deployment = |firm: &Firm| {
        apps::found(
            &ctx.network,
            firm.employer.address(),
            firm.rates,
            population.scenario.pay.runs,
            backing,
            salt,
        )
    };
    let payrolls = block_in_place(|| population.firms.par_iter().map(|firm| deployment(firm).0).collect());
    let apps = Apps { workbench, token: backing.map(|it| it.token), payrolls };
    let rpc = if population.shard.is_lead() { Rpc::new(&ctx.network.ledger)? } else { ctx.rpc().clone() };
    let indexer = Arc::new(ChainIndexer::new(population.clone(), rpc, ctx.network.contracts, &apps));
    let (following, of) = (indexer.clone(), ctx.clone());
    ctx.spawn_service(async move { following.follow(&of, from_block).await });

    give_gas(ctx, gas_money_wei).await?;
    let deploy = async |index: usize| {
        let ((address, tx), employer) =
            (deployment(&population.firms[index]), ctx.sender(&population.firms[index].employer));
        // First, so that the constructor's operations are covered too.
        let sponsorship = employer.send(ctx.client.quotas().sponsor(address)).await?;
        ctx.gas.founded(&*employer.send(tx).await?.included().await?);
        sponsorship.included().await.map(|receipt| ctx.gas.founded(&receipt))
    };
    let deployed = stream::iter(population.own_firms()).map(deploy);
    let deployed =
        deployed.buffer_unordered(DEPLOYED_AT_ONCE.div_ceil(population.shard.count)).try_collect::<()>();
    deployed.await.context("cannot deploy the firms' contracts")?;

    let prover = Prover::new(ctx.client.clone(), ctx.recorder.clone())?;
    let mut fixtures = Fixtures { apps, prover, indexer, amounts: Vec::new(), openings: Vec::new() };
    let finalizing = Finalizing::new(ctx.clone(), inputs_per_s);
    if population.shard.is_lead() {
        stock_workbench(ctx, &mut fixtures, &finalizing).await.context("cannot store the amounts")?;
    }
    Ok((fixtures, finalizing))
}

/// Returns once all of this shard's set-up is final, and gives its last block.
pub async fn hire(ctx: &LoadContext, fixtures: &Fixtures, finalizing: Finalizing) -> Result<u64> {
    let population = &ctx.population;
    let workbench_users: HashSet<_> = load::firms_at_the_workbench(population).collect();
    let bank = Bank::open(ctx).await?;
    let held = Semaphore::new(SALARIES_HELD);
    let staff = async |firm: usize| {
        let _held = held.acquire_many(population.firms[firm].workers.len().min(SALARIES_HELD) as u32).await?;
        staff(ctx, fixtures, firm, workbench_users.contains(&firm), bank.as_ref(), &finalizing).await
    };
    let firms = stream::iter(population.own_firms()).map(staff);
    firms.buffer_unordered(AT_ONCE).try_collect::<()>().await.context("cannot hire")?;
    finalizing.last_block().await
}

/// Set-up's transactions that are not final yet.
pub struct Finalizing {
    ctx: Arc<LoadContext>,
    /// Each gives the number of its block.
    transactions: Mutex<JoinSet<Result<u64, SendError>>>,
    /// Over all shards.
    inputs_per_s: usize,
    inputs_in_flight: Arc<Semaphore>,
    next_turn: Mutex<Instant>,
}

impl Finalizing {
    fn new(ctx: Arc<LoadContext>, inputs_per_s: usize) -> Self {
        let inputs_in_flight = (IN_FLIGHT_S * inputs_per_s / ctx.population.shard.count).max(STORED_AT_ONCE);
        Self {
            ctx,
            transactions: Mutex::default(),
            inputs_per_s,
            inputs_in_flight: Arc::new(Semaphore::new(inputs_in_flight)),
            next_turn: Mutex::new(Instant::now()),
        }
    }

    /// When so many more inputs may be sent.
    fn take_turn(&self, inputs: usize) -> Instant {
        let mut next_turn = self.next_turn.lock();
        let turn = Instant::now().max(*next_turn);
        *next_turn = turn
            + Duration::from_secs_f64(
                (inputs * self.ctx.population.shard.count) as f64 / self.inputs_per_s as f64,
            );
        turn
    }

    async fn send(&self, sender: &Sender, tx: Tx, inputs: usize) -> Result<()> {
        self.send_metered(sender, tx, inputs, |_, _| ()).await
    }

    async fn send_metered(
        &self,
        sender: &Sender,
        tx: Tx,
        inputs: usize,
        meter: fn(&GasMeter, &Receipt),
    ) -> Result<()> {
        let permit = self.inputs_in_flight.clone().acquire_many_owned(inputs as u32).await?;
        sleep_until(self.take_turn(inputs)).await;
        let (pending, ctx) = (sender.send(tx).await?, self.ctx.clone());
        self.transactions.lock().spawn(async move {
            pending.included().await?;
            drop(permit);
            let receipt = pending.finalized().await?;
            meter(&ctx.gas, &receipt);
            Ok(receipt.block.number)
        });
        Ok(())
    }

    /// Waits until they all are final.
    async fn last_block(self) -> Result<u64> {
        let blocks = self.transactions.into_inner().join_all().await;
        let last = blocks.into_iter().try_fold(0, |last, block| block.map(|block| block.max(last)));
        last.context("a transaction of set-up failed")
    }
}

/// One account sends one transaction in each round trip, so the shard's source pays a few, who pay the rest.
async fn give_gas(ctx: &LoadContext, gas_money_wei: U256) -> Result<()> {
    let (population, shard) = (&ctx.population, ctx.population.shard);
    let employers = population.own_firms().map(|firm| population.firms[firm].employer.clone());
    let borrowers = population.borrowers.iter().map(|&worker| &population.workers[worker]);
    let borrowers =
        borrowers.filter(|worker| population.plays_firm(worker.firm)).map(|worker| worker.identity().clone());
    let hostile = population
        .attackers
        .concat()
        .into_iter()
        .chain([population.bad_sender()])
        .filter(|_| shard.is_lead());
    let all: Vec<_> = employers.chain(borrowers).chain(hostile).chain([population.courier()]).collect();

    let source = ctx.sender(&population.gas_source(shard.index));
    // This process's endpoint may be a moment behind the lead's.
    while ctx.rpc().balance(source.address(), Tag::Head).await? < gas_money_wei {
        tokio::time::sleep(load::PAUSE).await;
    }
    let group_size = all.len().isqrt();
    let each_wei = gas_money_wei / U256::from(all.len() + 2 * group_size);
    let heads: Vec<_> = all.chunks(group_size).map(|group| group[0].address()).collect();
    fund(&source, &heads, each_wei * U256::from(group_size)).await?;
    let pass_on = all.chunks(group_size).map(async |group| {
        let rest: Vec<_> = group[1..].iter().map(|member| member.address()).collect();
        fund(&ctx.sender(&group[0]), &rest, each_wei).await
    });
    try_join_all(pass_on).await.map(drop)
}

async fn stock_workbench(ctx: &LoadContext, fixtures: &mut Fixtures, finalizing: &Finalizing) -> Result<()> {
    let (scenario, owner) = (&ctx.population.scenario, ctx.sender(&ctx.population.owner()));
    let to = Destination { app: fixtures.apps.workbench, sender: owner.address() };
    finalizing.send(&owner, ctx.client.quotas().sponsor(to.app), 0).await?;
    if scenario.chains.is_empty() && scenario.hots.is_empty() && scenario.revokes.is_empty() {
        return Ok(());
    }
    let mut rng = ctx.population.rng("amounts");
    let cents =
        (0..STORED_AMOUNTS + scenario.hots.len()).map(|_| (to, rng.gen_range(0..1_000_000))).collect();
    let mut amounts = fixtures.prover.amounts(cents).await;
    let openings = amounts.split_off(STORED_AMOUNTS);
    fixtures.amounts = amounts.iter().map(|input| input.handle).collect();
    fixtures.openings = openings.iter().map(|input| input.handle).collect();
    for inputs in bytes_of(amounts).chunks(STORED_AT_ONCE) {
        let tx = Tx::call(to.app, &Workbench::storeCall { inputs: inputs.to_vec() });
        finalizing.send(&owner, tx, inputs.len()).await?;
    }
    for (balance, account) in bytes_of(openings).into_iter().zip(0..) {
        finalizing
            .send(&owner, Tx::call(to.app, &Workbench::openAccountCall { account, balance }), 1)
            .await?;
    }
    Ok(())
}

async fn staff(
    ctx: &LoadContext,
    fixtures: &Fixtures,
    index: usize,
    uses_workbench: bool,
    bank: Option<&Bank>,
    finalizing: &Finalizing,
) -> Result<()> {
    let firm = &ctx.population.firms[index];
    let (employer, app) = (ctx.sender(&firm.employer), fixtures.apps.payrolls[index]);
    if uses_workbench {
        finalizing.send(&employer, ctx.client.quotas().sponsor(fixtures.apps.workbench), 0).await?;
    }
    let to = Destination { app, sender: bindings::deposit(B256::ZERO) };
    let deposit = bank.is_none().then_some((to, firm.funding_cents, Step::DEPOSIT_LIMBS));
    let deposit = fixtures.prover.inputs(Vec::from_iter(deposit)).await.pop();

    let workers = &ctx.population.workers[firm.workers.clone()];
    let terms = |worker: &Worker| {
        let to = Destination { app, sender: bindings::terms(worker.identity().address()) };
        [Some(worker.salary_cents), worker.limit_cents].into_iter().flatten().map(move |cents| (to, cents))
    };
    let mut inputs =
        bytes_of(fixtures.prover.amounts(workers.iter().flat_map(terms).collect()).await).into_iter();
    let hire = |worker: &Worker| Terms {
        account: worker.identity().address(),
        salary: inputs.next().unwrap_or_default(),
        limit: worker.limit_cents.and_then(|_| inputs.next()).unwrap_or_default(),
    };
    let hires = workers.iter().map(hire).collect();
    let mut steps = block_in_place(|| apps::staff(&ctx.network, &firm.employer, app, deposit, hires));
    let deposit = match bank {
        Some(bank) => bank.deposit(ctx, app, firm.funding_cents).await?,
        None => steps.remove(0),
    };
    finalizing.send_metered(&employer, deposit, 1, GasMeter::founded).await?;
    for (step, hired) in steps.into_iter().zip(workers.chunks(Step::HIRES)) {
        finalizing.send_metered(&employer, step, hired.len(), GasMeter::hired).await?;
    }
    Ok(())
}
