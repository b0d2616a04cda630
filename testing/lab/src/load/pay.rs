//! Pay runs: employers pay, workers open their payslips, and employers read their totals.

use std::{sync::Arc, thread::available_parallelism};

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use veilpay_chain::{SendError, Tx};
use veilpay_payroll::contract;
use veilpay_scenario::PayTransaction;

use super::cold;
use crate::{
    apps,
    context::LoadContext,
    indexer::{Subject, Watch},
    measure::Class,
    prover::{Destination, bytes_of},
    setup::Fixtures,
};

/// Bonuses that a shard proves ahead of their time, at 1 KB each. That is five minutes of a whole payday.
const BONUSES_AHEAD: usize = 65_536;

/// One payslip reader in so many starts cold.
const COLD_EVERY: usize = 50;

pub struct ProvedRuns(mpsc::Receiver<(PayTransaction, Tx)>);

/// Returns once the window is full or every bonus is proved. The rest are proved as the window moves.
pub async fn prove_ahead(ctx: &Arc<LoadContext>, fixtures: &Arc<Fixtures>) -> ProvedRuns {
    let mut all = ctx.population.scenario.pay_transactions();
    all.retain(|pay| ctx.population.plays_firm(pay.firm));
    let bonuses: usize = all.iter().map(|pay| pay.workers.len()).sum();
    let window = (BONUSES_AHEAD * all.len()).div_ceil(bonuses.max(1));
    let (proved, queue) = mpsc::channel(window.clamp(1, all.len().max(1)));
    let (filled, is_filled) = tokio::sync::oneshot::channel::<()>();
    let (of, fixtures) = (ctx.clone(), fixtures.clone());
    ctx.spawn_service(async move {
        let mut filled = Some(filled);
        let cores = available_parallelism().map_or(1, usize::from);
        let prove = |pay: PayTransaction| async {
            let tx = transaction(&of, &fixtures, &pay).await;
            (pay, tx)
        };
        let mut ready = stream::iter(all).map(prove).buffered(cores);
        while let Some(next) = ready.next().await {
            filled.take_if(|_| proved.capacity() == 0);
            if proved.send(next).await.is_err() {
                break;
            }
        }
        Ok(())
    });
    // Nothing is ever sent: the sender is dropped.
    let _ = is_filled.await;
    ProvedRuns(queue)
}

/// The transaction with fresh inputs. It is sent once: if a reorganization drops it, another is made.
async fn transaction(ctx: &LoadContext, fixtures: &Fixtures, pay: &PayTransaction) -> Tx {
    let (population, payroll) = (&ctx.population, fixtures.apps.payrolls[pay.firm]);
    let to = Destination { app: payroll, sender: population.firms[pay.firm].employer.address() };
    let cents = population.paid_by(pay).map(|worker| population.bonus_cents(worker, pay.run)).collect();
    let bonuses = bytes_of(fixtures.prover.amounts(to, cents).await);
    let workers = population.paid_by(pay).map(|worker| population.workers[worker].identity().address());
    contract::pay(payroll, apps::run_number(pay.run), workers.zip(bonuses)).once()
}

pub async fn play_employers(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    ProvedRuns(mut proved): ProvedRuns,
) -> Result<()> {
    while let Some((pay, tx)) = proved.recv().await {
        ctx.until(pay.due_s).await;
        if pay.ends_run {
            let totals = fixtures.indexer.sightings.watch(Subject::Totals { firm: pay.firm, run: pay.run });
            let employer = ctx.population.firms[pay.firm].employer.clone();
            ctx.spawn(ctx.clone().read_when_seen(Class::FirmTotal, pay.due_s, employer, totals));
        }
        ctx.spawn(land(ctx.clone(), fixtures.clone(), pay, tx));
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

/// Paying again is safe even if the dropped bytes resurface: the contract pays nobody twice in one run.
async fn land(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>, pay: PayTransaction, tx: Tx) -> Result<()> {
    let employer = &ctx.population.firms[pay.firm].employer;
    let mut pending = ctx.send_due(employer, tx, pay.due_s).await;
    loop {
        match pending.finalized().await {
            Ok(receipt) => {
                ctx.gas.paid(&receipt, pay.workers.len());
                return Ok(());
            }
            Err(SendError::Dropped) => {
                pending = ctx.send(employer, transaction(&ctx, &fixtures, &pay).await).await;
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
        true => Box::pin(cold::arrive(&ctx, identity, payroll, apps::run_number(run), &net)).await,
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
