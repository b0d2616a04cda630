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
    chronicle::{Subject, Watch},
    measure::Class,
    prover::{Destination, bytes_of},
    setup::Venue,
    stage::Stage,
};

/// Bonuses proved ahead of their time, at 1 KB each. That is five minutes of a full payday.
const BONUSES_AHEAD: usize = 65_536;

/// One payslip reader in so many starts cold.
const COLD_EVERY: usize = 50;

pub struct ProvedRuns(mpsc::Receiver<(PayTransaction, Tx)>);

/// Returns once the window is full or every bonus is proved. The rest are proved as the window moves.
pub async fn prove_ahead(stage: &Arc<Stage>, venue: &Arc<Venue>) -> ProvedRuns {
    let scenario = &stage.cast.scenario;
    let all = scenario.pay_transactions();
    let window = (BONUSES_AHEAD * all.len()).div_ceil((scenario.firms.workers * scenario.pay.runs).max(1));
    let (proved, queue) = mpsc::channel(window.clamp(1, all.len().max(1)));
    let (filled, is_filled) = tokio::sync::oneshot::channel::<()>();
    let (of, venue) = (stage.clone(), venue.clone());
    stage.spawn_service(async move {
        let mut filled = Some(filled);
        let cores = available_parallelism().map_or(1, usize::from);
        let prove = |pay: PayTransaction| async {
            let tx = transaction(&of, &venue, &pay).await;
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
async fn transaction(stage: &Stage, venue: &Venue, pay: &PayTransaction) -> Tx {
    let (cast, payroll) = (&stage.cast, venue.apps.payrolls[pay.firm]);
    let to = Destination { app: payroll, sender: cast.firms[pay.firm].employer.address() };
    let cents = cast.paid_by(pay).map(|worker| cast.bonus_cents(worker, pay.run)).collect();
    let bonuses = bytes_of(venue.prover.amounts(to, cents).await);
    let workers = cast.paid_by(pay).map(|worker| cast.workers[worker].identity.address());
    contract::pay(payroll, apps::run_number(pay.run), workers.zip(bonuses)).once()
}

pub async fn play(stage: Arc<Stage>, venue: Arc<Venue>, ProvedRuns(mut proved): ProvedRuns) -> Result<()> {
    let mut readers = 0;
    while let Some((pay, tx)) = proved.recv().await {
        stage.until(pay.due_s).await;
        let (cast, sightings, run) = (&stage.cast, &venue.chronicle.sightings, pay.run);
        for worker in cast.paid_by(&pay).filter(|&worker| cast.opens_payslip(worker, run)) {
            let net = sightings.watch(Subject::Payslip { worker, run });
            let is_cold = readers % COLD_EVERY == 0;
            readers += 1;
            // `veilpay payslip` always asks for the other amounts too.
            let rest = (is_cold || cast.opens_statement(worker, run))
                .then(|| sightings.watch(Subject::Statement { worker, run }));
            let payment = Payment { worker, run, is_cold, due_s: pay.due_s, net, rest };
            stage.spawn(open(stage.clone(), venue.clone(), payment));
        }
        if pay.ends_run {
            let totals = sightings.watch(Subject::Totals { firm: pay.firm, run });
            let employer = cast.firms[pay.firm].employer.clone();
            stage.spawn(stage.clone().read_when_seen(Class::FirmTotal, pay.due_s, employer, totals));
        }
        stage.spawn(land(stage.clone(), venue.clone(), pay, tx));
    }
    Ok(())
}

/// Paying again is safe even if the dropped bytes resurface: the contract pays nobody twice in one run.
async fn land(stage: Arc<Stage>, venue: Arc<Venue>, pay: PayTransaction, tx: Tx) -> Result<()> {
    let employer = &stage.cast.firms[pay.firm].employer;
    let mut pending = stage.send_due(employer, tx, pay.due_s).await;
    loop {
        match pending.finalized().await {
            Ok(receipt) => {
                stage.gas.paid(&receipt, pay.workers.len());
                return Ok(());
            }
            Err(SendError::Dropped) => {
                pending = stage.send(employer, transaction(&stage, &venue, &pay).await).await;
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
    /// The other 13 amounts, if the worker wants them.
    rest: Option<Watch>,
}

async fn open(stage: Arc<Stage>, venue: Arc<Venue>, payment: Payment) -> Result<()> {
    let Payment { worker, run, is_cold, due_s, net, rest } = payment;
    let wants_statement = stage.cast.opens_statement(worker, run);
    let (worker, sightings) = (&stage.cast.workers[worker], &venue.chronicle.sightings);
    let begin = |class| stage.waits.begin(class, due_s);
    let (wait, after_final) = (begin(Class::Payslip), begin(Class::PayslipAfterFinal));
    let small_firm = stage.cast.firms[worker.firm].is_small.then(|| begin(Class::SmallFirmPayslip));
    let statement = wants_statement.then(|| begin(Class::Statement));
    let cold = is_cold.then(|| begin(Class::ColdPayslip));
    let (identity, payroll) = (&worker.identity, venue.apps.payrolls[worker.firm]);
    let person = match is_cold {
        // Boxed, or every reader's task would be as large as a cold one's.
        true => Box::pin(cold::arrive(&stage, identity, payroll, apps::run_number(run), &net)).await,
        false => stage.person(identity),
    };

    let read_net = async {
        let on_request = |id| {
            stage.gas.requested(id);
            sightings.watch(Subject::Request(id))
        };
        let request = stage.read_seen(&person, &net, on_request).await;
        let ended_s = stage.now_s();
        [Some(wait), small_firm, cold].into_iter().flatten().for_each(|wait| stage.waits.end(wait, ended_s));

        // It needed the payment's block, and its request's if that was put on the ledger.
        let mut final_at = net.final_at().await;
        if request.now().is_some() {
            final_at = final_at.max(request.final_at().await);
        }
        stage.waits.end_since(after_final, stage.clock().reading_s(final_at), ended_s);
        ended_s
    };
    let read_rest = async {
        stage.read_seen(&stage.in_bulk(&person), rest.as_ref()?, |id| stage.gas.requested(id)).await;
        Some(stage.now_s())
    };
    let (net_at_s, rest_at_s) = tokio::join!(read_net, read_rest);
    if let Some((statement, rest_at_s)) = statement.zip(rest_at_s) {
        stage.waits.end(statement, net_at_s.max(rest_at_s));
    }
    Ok(())
}
