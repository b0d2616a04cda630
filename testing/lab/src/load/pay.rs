//! Pay runs: employers approve, pay and fund them, workers open their payslips, and employers read their totals.

use std::{collections::HashMap, sync::Arc, thread::available_parallelism, vec};

use alloy_primitives::B256;
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{JoinHandle, spawn_blocking},
};
use veilpay_chain::{Pending, SendError, Tx};
use veilpay_payroll_client::{Step, Witnesses, abi, bindings};
use veilpay_payroll_rules::{AMOUNT_LIMBS, Cents, Micros};
use veilpay_scenario::PayTransaction;

use super::{
    cold,
    funding::{self, Runs},
};
use crate::{
    apps,
    context::LoadContext,
    fixtures::Fixtures,
    indexer::{Subject, Watch},
    measure::Class,
    population::Population,
    prover::Destination,
};

/// Bonuses that a shard proves for runs that have not begun, beside those of its largest run. Each takes 0.5 KB.
/// That is five minutes of a whole payday.
const BONUSES_AHEAD: usize = 65_536;

/// One payslip reader in so many starts cold.
const COLD_EVERY: usize = 50;

/// So long before it is due, an employer looks at its treasury and signs a run.
const SIGNING_AHEAD_S: f64 = 2.0;

/// A run's batches, of which the last ends with the witnesses of its funding.
struct Proved {
    first: PayTransaction,
    batches: Vec<abi::Batch>,
    /// The treasury that they begin with, if all earlier runs are paid and no later one.
    before: Micros,
    witnesses: Witnesses,
    /// Among the bonuses that are proved ahead.
    room: OwnedSemaphorePermit,
}

type Signed = (JoinHandle<Result<Vec<Tx>>>, OwnedSemaphorePermit);

pub struct ProvedRuns {
    schedule: Vec<PayTransaction>,
    /// In the order in which they begin.
    proved: mpsc::UnboundedReceiver<Proved>,
}

/// Returns once the window is full or every bonus is proved. The rest are proved as the window moves.
///
/// One approval covers every ciphertext of a run, so all are proved before its first batch is sent.
pub async fn prove_ahead(ctx: &Arc<LoadContext>, fixtures: &Arc<Fixtures>) -> ProvedRuns {
    let mut schedule = ctx.population.scenario.pay_transactions();
    schedule.retain(|pay| ctx.population.plays_firm(pay.firm));
    let (mut runs, mut places) = (Vec::<Vec<_>>::new(), HashMap::new());
    for pay in &schedule {
        let place = *places.entry((pay.firm, pay.run)).or_insert(runs.len());
        runs.resize_with(places.len(), Vec::new);
        runs[place].push(pay.clone());
    }
    let room = |run: &[PayTransaction]| run.iter().map(|pay| pay.workers.len()).sum::<usize>();
    let ahead = BONUSES_AHEAD + runs.iter().map(|run| room(run)).max().unwrap_or(0);
    let in_window = |so_far: &mut usize, run: &Vec<_>| {
        *so_far += room(run);
        (*so_far <= ahead).then_some(())
    };
    let (at_first, window) = (runs.iter().scan(0, in_window).count(), Arc::new(Semaphore::new(ahead)));

    let (done, proved) = mpsc::unbounded_channel();
    let (filled, is_filled) = tokio::sync::oneshot::channel::<()>();
    let (of, fixtures) = (ctx.clone(), fixtures.clone());
    ctx.spawn_service(async move {
        let (mut filled, mut count) = ((at_first != 0).then_some(filled), 0);
        let cores = available_parallelism().map_or(1, usize::from);
        let mut spent = HashMap::<usize, Micros>::new();
        let prove = |run: Vec<PayTransaction>| {
            let (before, witnesses) = funding_of(&of.population, &run, spent.entry(run[0].firm).or_default());
            let (of, fixtures, window) = (&of, &fixtures, window.clone());
            async move {
                let room = window.acquire_many_owned(room(&run) as u32).await?;
                let (first, values) = (run[0].clone(), witnesses.values()?);
                let batch = |pay: PayTransaction| {
                    let witnesses = if pay.ends_run { values.clone() } else { Vec::new() };
                    prove_batch(of, fixtures, pay, witnesses)
                };
                let batches = stream::iter(run).map(batch).buffered(cores).collect().await;
                anyhow::Ok(Proved { first, batches, before, witnesses, room })
            }
        };
        let mut ready = stream::iter(runs).map(prove).buffered(cores);
        while let Some(next) = ready.try_next().await? {
            count += 1;
            filled.take_if(|_| count == at_first);
            if done.send(next).is_err() {
                break;
            }
        }
        Ok(())
    });
    // Nothing is ever sent: the sender is dropped.
    let _ = is_filled.await;
    ProvedRuns { schedule, proved }
}

/// The treasury before a run, and what its funding shows. It adds the run to what the firm has `spent`.
fn funding_of(population: &Population, run: &[PayTransaction], spent: &mut Micros) -> (Micros, Witnesses) {
    let (firm, number, has_token) =
        (&population.firms[run[0].firm], run[0].run, population.scenario.firms.token);
    let cents =
        |worker: usize| population.workers[worker].salary_cents + population.bonus_cents(worker, number);
    let gross = Micros::from(Cents(firm.workers.clone().map(cents).sum()));
    let limits =
        population.workers[firm.workers.clone()].iter().filter_map(|it| it.limit_cents.filter(|_| has_token));
    let before = Micros(Micros::from(Cents(firm.funding_cents)).0 - spent.0);
    spent.0 += gross.0;
    let free = Micros(before.0 - gross.0 - Micros::from(Cents(limits.sum())).0);
    (before, Witnesses { free, regular: has_token.then_some(gross), ..Witnesses::default() })
}

/// With fresh inputs, which end with `witnesses`.
async fn prove_batch(
    ctx: &LoadContext,
    fixtures: &Fixtures,
    pay: PayTransaction,
    witnesses: Vec<(u64, u8)>,
) -> abi::Batch {
    let population = &ctx.population;
    let accounts =
        Vec::from_iter(population.paid_by(&pay).map(|it| population.workers[it].identity().address()));
    let bonuses =
        population.paid_by(&pay).map(|worker| (population.bonus_cents(worker, pay.run), AMOUNT_LIMBS));
    let sender = bindings::batch(&apps::period(pay.run), &accounts);
    let to = Destination { app: fixtures.apps.payrolls[pay.firm], sender };
    apps::batch(pay.run, accounts, fixtures.prover.batch_ahead(to, bonuses.chain(witnesses).collect()).await)
}

/// Under one approval. Each is sent once: if a reorganization drops it, another is made.
fn approve(ctx: &LoadContext, fixtures: &Fixtures, firm: usize, steps: &[Step]) -> Vec<Tx> {
    let (app, firm) = (fixtures.apps.payrolls[firm], &ctx.population.firms[firm]);
    apps::approve(&ctx.network, &firm.employer, app, firm.workers.len(), steps)
        .into_iter()
        .map(Tx::once)
        .collect()
}

/// A request names the treasury that its run begins with, which is known only once the run before is funded. Until
/// then it names none, and the batch only pays.
async fn sign_runs(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    mut proved: mpsc::UnboundedReceiver<Proved>,
    signed: mpsc::UnboundedSender<Signed>,
) -> Result<()> {
    while let Some(Proved { first, mut batches, before, witnesses, room }) = proved.recv().await {
        ctx.clock().until((first.due_s - SIGNING_AHEAD_S).max(0.0)).await;
        let basis =
            fixtures.indexer.model.lock().settled_at(first.firm, before.0).map_or(B256::ZERO, |it| it.0);
        let (ctx, fixtures) = (ctx.clone(), fixtures.clone());
        let sign = move || {
            let request = witnesses.request(basis, ctx.population.firms[first.firm].workers.len())?;
            let last = batches.pop().map(|it| Step::pay(it, Some(request)));
            let steps = Vec::from_iter(batches.into_iter().map(|it| Step::pay(it, None)).chain(last));
            Ok(approve(&ctx, &fixtures, first.firm, &steps))
        };
        signed.send((spawn_blocking(sign), room)).ok().context("the employers have stopped")?;
    }
    Ok(())
}

pub async fn play_employers(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>, runs: ProvedRuns) -> Result<()> {
    let (mut unsent, mut firms) = (HashMap::<_, vec::IntoIter<Tx>>::new(), HashMap::<_, Arc<Runs>>::new());
    let (sign, mut signed) = mpsc::unbounded_channel();
    ctx.spawn(sign_runs(ctx.clone(), fixtures.clone(), runs.proved, sign));
    for pay in runs.schedule {
        let PayTransaction { due_s, firm, run, .. } = pay;
        let (runs, mut room) = (firms.entry(firm).or_default().clone(), None);
        if pay.workers.start == 0 {
            let (transactions, permit) = signed.recv().await.context("a run was not proved")?;
            unsent.insert((firm, run), transactions.await??.into_iter());
            room = Some(permit);
        }
        ctx.until(due_s).await;
        if room.is_some() {
            runs.begin(ctx.population.firms[firm].workers.len());
        }
        let tx = unsent.get_mut(&(firm, run)).and_then(Iterator::next).context("a batch was not proved")?;
        if pay.ends_run {
            unsent.remove(&(firm, run));
            let totals = fixtures.indexer.sightings.watch(Subject::Totals { firm, run });
            let employer = ctx.population.firms[firm].employer.clone();
            ctx.spawn(ctx.clone().read_when_seen(Class::FirmTotal, due_s, employer, totals));
        }
        ctx.spawn(land(ctx.clone(), fixtures.clone(), pay, tx, runs));
    }
    Ok(())
}

pub async fn play_workers(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    schedule: Vec<PayTransaction>,
) -> Result<()> {
    let (population, sightings, mut readers) = (&ctx.population, &fixtures.indexer.sightings, 0..);
    for pay in schedule {
        ctx.until(pay.due_s).await;
        let PayTransaction { due_s, run, .. } = pay;
        let all = population
            .paid_by(&pay)
            .filter(|&worker| population.opens_payslip(worker, run))
            .zip(&mut readers);
        for (worker, count) in all.filter(|&(worker, _)| population.shard.plays_reader(worker)) {
            let [net, rest] = [Subject::Payslip { worker, run }, Subject::Statement { worker, run }]
                .map(|it| sightings.watch(it));
            let payment = Payment { worker, run, is_cold: count % COLD_EVERY == 0, due_s, net, rest };
            ctx.spawn(open(ctx.clone(), fixtures.clone(), payment));
        }
    }
    Ok(())
}

/// Paying again is safe even if the dropped bytes resurface: the contract pays nobody twice for one period.
async fn land(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    pay: PayTransaction,
    tx: Tx,
    runs: Arc<Runs>,
) -> Result<()> {
    let employer = &ctx.population.firms[pay.firm].employer;
    let funded = pay.ends_run.then(|| ctx.waits.begin(Class::Funded, pay.due_s));
    let mut pending = ctx.send_due(employer, tx, pay.due_s).await;
    if let Some(wait) = funded {
        let (of, fixtures, runs, last) =
            (ctx.clone(), fixtures.clone(), runs.clone(), Pending::clone(&pending));
        ctx.spawn(async move {
            funding::fund(&of, &fixtures, pay.firm, pay.run, &runs, &last).await?;
            of.waits.end(wait, of.now_s());
            Ok(())
        });
    }
    loop {
        match pending.finalized().await {
            Ok(receipt) => {
                ctx.gas.paid(&receipt, pay.workers.len());
                runs.finalized(pay.workers.len(), receipt.block.number);
                return Ok(());
            }
            Err(SendError::Dropped) => {
                let again = Step::pay(prove_batch(&ctx, &fixtures, pay.clone(), Vec::new()).await, None);
                pending = ctx.send(employer, approve(&ctx, &fixtures, pay.firm, &[again]).remove(0)).await;
            }
            Err(error) => {
                return Err(anyhow::Error::new(error).context(format!("firm {} cannot pay", pay.firm)));
            }
        }
    }
}

/// What a worker watches the ledger for.
struct Payment {
    worker: usize,
    run: usize,
    is_cold: bool,
    due_s: f64,
    net: Watch,
    /// The other 13 amounts.
    rest: Watch,
}

async fn open(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>, payment: Payment) -> Result<()> {
    let Payment { worker, run, is_cold, due_s, net, rest } = payment;
    let wants_statement = ctx.population.opens_statement(worker, run);
    let (worker, sightings) = (&ctx.population.workers[worker], &fixtures.indexer.sightings);
    let begin = |class| ctx.waits.begin(class, due_s);
    let (wait, after_final) = (begin(Class::Payslip), begin(Class::PayslipAfterFinal));
    let small_firm = ctx.population.firms[worker.firm].is_small.then(|| begin(Class::SmallFirmPayslip));
    let statement = wants_statement.then(|| begin(Class::Statement));
    let cold = is_cold.then(|| begin(Class::ColdPayslip));
    let (identity, payroll) = (worker.identity(), fixtures.apps.payrolls[worker.firm]);
    let person = match is_cold {
        // Boxed, or every reader's task would be as large as a cold one's.
        true => Box::pin(cold::arrive(&ctx, identity, payroll, &net)).await,
        false => ctx.person(identity),
    };

    let read_net = async {
        let on_request = |id| {
            ctx.gas.requested(id);
            sightings.watch(Subject::Request(id))
        };
        let request = ctx.read_seen(&person, &net, on_request).await;
        let ended_s = ctx.now_s();
        [Some(wait), small_firm, cold].into_iter().flatten().for_each(|wait| ctx.waits.end(wait, ended_s));

        // It needed the payment's block, and its request's if that was put on the ledger.
        let mut final_at = net.final_at().await;
        if request.now().is_some() {
            final_at = final_at.max(request.final_at().await);
        }
        ctx.waits.end_since(after_final, ctx.clock().reading_s(final_at), ended_s);
        ended_s
    };
    let read_rest = async {
        // `veilpay payslip` always asks for the other amounts too.
        let rest = (is_cold || wants_statement).then_some(&rest)?;
        ctx.read_seen(&ctx.in_bulk(&person), rest, |id| ctx.gas.requested(id)).await;
        Some(ctx.now_s())
    };
    let (net_at_s, rest_at_s) = tokio::join!(read_net, read_rest);
    if let Some((statement, rest_at_s)) = statement.zip(rest_at_s) {
        ctx.waits.end(statement, net_at_s.max(rest_at_s));
    }
    Ok(())
}
