//! Pay runs: employers approve, pay and fund them, workers open their payslips, and employers read their totals.

use std::{collections::HashMap, sync::Arc, thread::available_parallelism, vec};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::spawn_blocking,
};
use veilpay_chain::{SendError, Tx};
use veilpay_payroll_client::bindings;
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
    prover::{Destination, bytes_of},
};

/// Bonuses that a shard proves for runs that have not begun, beside those of its largest run. Each takes 1 KB.
/// That is five minutes of a whole payday.
const BONUSES_AHEAD: usize = 65_536;

/// One payslip reader in so many starts cold.
const COLD_EVERY: usize = 50;

/// A run's transactions, and its room among the bonuses that are proved ahead.
type Approved = (Vec<Tx>, OwnedSemaphorePermit);

pub struct ProvedRuns {
    schedule: Vec<PayTransaction>,
    /// In the order in which they begin.
    approved: mpsc::UnboundedReceiver<Approved>,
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

    let (proved, approved) = mpsc::unbounded_channel();
    let (filled, is_filled) = tokio::sync::oneshot::channel::<()>();
    let (of, fixtures) = (ctx.clone(), fixtures.clone());
    ctx.spawn_service(async move {
        let (mut filled, mut count) = ((at_first != 0).then_some(filled), 0);
        let cores = available_parallelism().map_or(1, usize::from);
        let prove = |run: Vec<PayTransaction>| async {
            let permit = window.clone().acquire_many_owned(room(&run) as u32).await?;
            anyhow::Ok((approve(&of, &fixtures, run).await?, permit))
        };
        let mut ready = stream::iter(runs).map(prove).buffered(cores);
        while let Some(next) = ready.try_next().await? {
            count += 1;
            filled.take_if(|_| count == at_first);
            if proved.send(next).is_err() {
                break;
            }
        }
        Ok(())
    });
    // Nothing is ever sent: the sender is dropped.
    let _ = is_filled.await;
    ProvedRuns { schedule, approved }
}

/// Batches of one run, with fresh inputs and one approval. Each is sent once: if a reorganization drops it, another is made.
async fn approve(
    ctx: &Arc<LoadContext>,
    fixtures: &Fixtures,
    batches: Vec<PayTransaction>,
) -> Result<Vec<Tx>> {
    let (population, firm) = (&ctx.population, batches[0].firm);
    let (app, account) =
        (fixtures.apps.payrolls[firm], |worker: usize| population.workers[worker].identity().address());
    let prove = |pay: PayTransaction| async move {
        let to = |worker| Destination { app, sender: bindings::pay(&apps::period(pay.run), account(worker)) };
        let cents =
            population.paid_by(&pay).map(|worker| (to(worker), population.bonus_cents(worker, pay.run)));
        let bonuses = bytes_of(fixtures.prover.amounts(cents.collect()).await);
        apps::batch(pay.run, population.paid_by(&pay).map(account).zip(bonuses))
    };
    // Only a few wait for the provers, so that one which is made again does not queue behind a whole run.
    let steps: Vec<_> = stream::iter(batches).map(prove).buffered(2).collect().await;
    let ctx = ctx.clone();
    let sign = move || {
        let firm = &ctx.population.firms[firm];
        apps::approve(&ctx.network, &firm.employer, app, firm.workers.len(), &steps)
    };
    Ok(spawn_blocking(sign).await?.into_iter().map(Tx::once).collect())
}

pub async fn play_employers(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    mut proved: ProvedRuns,
) -> Result<()> {
    let (mut unsent, mut firms) = (HashMap::<_, vec::IntoIter<Tx>>::new(), HashMap::<_, Arc<Runs>>::new());
    for pay in proved.schedule {
        let PayTransaction { due_s, firm, run, .. } = pay;
        let (runs, mut room) = (firms.entry(firm).or_default().clone(), None);
        if pay.workers.start == 0 {
            let (transactions, permit) = proved.approved.recv().await.context("a run was not proved")?;
            unsent.insert((firm, run), transactions.into_iter());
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
            let (of, fixtures, runs) = (ctx.clone(), fixtures.clone(), runs.clone());
            ctx.spawn(async move {
                let wait = of.waits.begin(Class::Funded, due_s);
                funding::fund(&of, &fixtures, firm, run, &runs).await?;
                of.waits.end(wait, of.now_s());
                Ok(())
            });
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
    let mut pending = ctx.send_due(employer, tx, pay.due_s).await;
    loop {
        match pending.finalized().await {
            Ok(receipt) => {
                ctx.gas.paid(&receipt, pay.workers.len());
                runs.finalized(pay.workers.len(), receipt.block.number);
                return Ok(());
            }
            Err(SendError::Dropped) => {
                let again = approve(&ctx, &fixtures, vec![pay.clone()]).await?.remove(0);
                pending = ctx.send(employer, again).await;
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
