//! Sums that are serial by nature: deep chains, and one hot account that many firms add into.

use std::sync::Arc;

use alloy_primitives::Bytes;
use anyhow::Result;
use futures::future::join_all;
use rand::{Rng, seq::SliceRandom};
use veilpay_chain::Tx;
use veilpay_scenario::Stream;

use crate::{
    apps::Workbench,
    context::LoadContext,
    fixtures::{Fixtures, pick_amount},
    indexer::{Subject, Watch},
    measure::Class,
    population::Population,
    prover::Destination,
};

const LINKS_IN_A_TRANSACTION: usize = 1000;
const GAS_PER_LINK: u64 = 20_000;
const BASE_GAS: u64 = 400_000;

/// One firm's chain, ready to send.
pub struct Chain {
    id: u32,
    due_s: f64,
    firm: usize,
    transactions: Vec<Tx>,
}

pub struct ChainPlan {
    due_s: f64,
    pub firm: usize,
    pub picks: Vec<u16>,
    start_cents: u64,
}

pub struct Deposit {
    due_s: f64,
    pick: u16,
    pub firm: usize,
}

pub fn chains(population: &Population) -> Vec<ChainPlan> {
    let mut rng = population.rng("chains");
    let mut firms: Vec<usize> = (0..population.firms.len()).collect();
    firms.shuffle(&mut rng);
    let each = population.scenario.chains.iter().flat_map(|chain| std::iter::repeat_n(chain, chain.count));
    let plans = each.zip(firms.into_iter().cycle()).map(|(chain, firm)| ChainPlan {
        due_s: chain.at_s,
        firm,
        picks: (0..chain.depth).map(|_| pick_amount(&mut rng)).collect(),
        start_cents: rng.gen_range(0..1_000_000),
    });
    plans.collect()
}

pub fn deposits(
    population: &Population,
    account: u32,
    hot: Stream,
) -> impl Iterator<Item = Deposit> + Send + use<> {
    let (mut rng, firms) = (population.rng(&format!("hot/{account}")), population.firms.len());
    hot.due_times_s().map(move |due_s| Deposit {
        due_s,
        pick: pick_amount(&mut rng),
        firm: rng.gen_range(0..firms),
    })
}

pub async fn prepare_chains(ctx: &LoadContext, fixtures: &Fixtures) -> Vec<Chain> {
    let (population, workbench) = (&ctx.population, fixtures.apps.workbench);
    let chains = chains(population)
        .into_iter()
        .zip(0..)
        .filter(|(plan, _)| population.plays_firm(plan.firm))
        .map(|(ChainPlan { due_s, firm, picks, start_cents }, id)| async move {
            let to = Destination { app: workbench, sender: population.firms[firm].employer.address() };
            let start = fixtures.prover.amount(to, start_cents).await.bytes;
            let parts = picks.len().div_ceil(LINKS_IN_A_TRANSACTION).max(1);
            let transaction = |part| {
                let call = Workbench::extendChainCall {
                    chain: id,
                    start: if part == 0 { start.clone() } else { Bytes::new() },
                    picks: picks.chunks(LINKS_IN_A_TRANSACTION).nth(part).unwrap_or_default().to_vec(),
                    isLast: part + 1 == parts,
                };
                Tx::call(workbench, &call).gas(BASE_GAS + GAS_PER_LINK * call.picks.len() as u64).pipelined()
            };
            Chain { id, due_s, firm, transactions: (0..parts).map(transaction).collect() }
        });
    join_all(chains).await
}

pub async fn play_chain(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>, chain: Chain) -> Result<()> {
    ctx.until(chain.due_s).await;
    let employer = &ctx.population.firms[chain.firm].employer;
    let sum = fixtures.indexer.sightings.watch(Subject::ChainSum(chain.id));
    ctx.spawn(ctx.clone().read_when_seen(Class::ChainSum, chain.due_s, employer.clone(), sum));
    // One after another, so that their nonces keep the links in order.
    let mut sent = Vec::new();
    for tx in chain.transactions {
        sent.push(ctx.send_due(employer, tx, chain.due_s).await);
    }
    for pending in sent {
        pending.finalized().await?;
    }
    Ok(())
}

pub async fn play_deposits(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    account: u32,
    hot: Stream,
) -> Result<()> {
    for Deposit { due_s, pick, firm } in
        deposits(&ctx.population, account, hot).filter(|it| ctx.population.plays_firm(it.firm))
    {
        ctx.until(due_s).await;
        let call = Workbench::depositCall { account, pick };
        let tx = Tx::call(fixtures.apps.workbench, &call).gas(BASE_GAS);
        let of = ctx.clone();
        ctx.spawn(async move {
            of.send_due(&of.population.firms[firm].employer, tx, due_s).await.finalized().await?;
            Ok(())
        });
    }
    Ok(())
}

/// The owner reads the balance that the newest block shows.
pub async fn play_reads(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    account: u32,
    hot: Stream,
) -> Result<()> {
    let balance: Arc<Watch> = Arc::new(fixtures.indexer.sightings.watch(Subject::Account(account)));
    let (owner, opening) =
        (Arc::new(ctx.person(&ctx.population.owner())), fixtures.openings[account as usize]);
    for due_s in hot.read_times_s() {
        ctx.until(due_s).await;
        let (of, owner, balance) = (ctx.clone(), owner.clone(), balance.clone());
        ctx.spawn(async move {
            of.read(Class::Hot, due_s, &owner, None, || balance.now().unwrap_or_else(|| vec![opening])).await;
            Ok(())
        });
    }
    Ok(())
}
