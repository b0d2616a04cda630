//! Firms of new workers, whose whole life is proved ahead and then sent as fast as the operators take it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use alloy_primitives::{Address, B256, Bytes};
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tokio::time::sleep;
use veilpay_chain::{Sender, Tx};
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_payroll_client::{Step, abi::Staffing::Terms, bindings};
use veilpay_payroll_rules::AMOUNT_LIMBS;
use veilpay_protocol::Identity;

use super::POLL;
use crate::apps;

pub const WORKERS_PER_FIRM: usize = 500;
const WORKERS_PER_READER: usize = 20;
pub const BATCH: usize = 100;
pub const OPERATIONS_PER_PAYMENT: u64 = 27;
/// They carry its proof's verdict into the books.
const OPERATIONS_PER_BATCH: u64 = 3;
pub const OPERATIONS_PER_RUN: u64 = WORKERS_PER_FIRM as u64 * OPERATIONS_PER_PAYMENT
    + (WORKERS_PER_FIRM / BATCH) as u64 * OPERATIONS_PER_BATCH;
/// Its salaries, and its first run.
pub const OPERATIONS_PER_FIRM: u64 = WORKERS_PER_FIRM as u64 + OPERATIONS_PER_RUN;
const FIRMS_AT_ONCE: usize = 8;
/// The load waits while this many of its operations are not computed, so that memory shows history, not a queue.
const MAX_AHEAD: u64 = 200_000;
const SALARY_CENTS: u64 = 412_300;

#[derive(Clone)]
pub struct Employer {
    pub identity: Arc<Identity>,
    pub payroll: Address,
    workers: Vec<Address>,
    /// Of the last run that was proved.
    pub gross_micros: i128,
    pub readers: Vec<Reader>,
}

/// A worker who has a key, as of that run.
#[derive(Clone)]
pub struct Reader {
    pub identity: Arc<Identity>,
    pub gross_micros: i128,
    pub to_date_micros: i128,
}

/// What one employer sends, in order.
pub struct Payday {
    pub employer: Employer,
    pub transactions: Vec<Tx>,
}

/// Proves the hiring and the first pay run of each firm, and gives the employers gas.
pub async fn found(
    net: &Localnet,
    client: &Client,
    firms: usize,
    runs: usize,
    seed: u64,
) -> Result<Vec<Payday>> {
    eprintln!("proving {} salaries and as many bonuses", firms * WORKERS_PER_FIRM);
    let prove = |index| first_payday(client, runs, &mut ChaCha8Rng::seed_from_u64(seed << 32 | index as u64));
    let prove_all = || (0..firms).into_par_iter().map(prove).collect::<Result<Vec<_>>>();
    let paydays = tokio::task::block_in_place(prove_all)?;
    net.fund(&paydays.iter().map(|it| it.employer.identity.address()).collect::<Vec<_>>()).await?;
    Ok(paydays)
}

fn first_payday(client: &Client, runs: usize, rng: &mut ChaCha8Rng) -> Result<Payday> {
    let identity = Arc::new(Identity::generate(rng));
    let (payroll, create) =
        apps::found(client.network(), identity.address(), [1800, 520, 765, 400], runs, None, B256::ZERO);
    let reader = |_| Reader { identity: Identity::generate(rng).into(), gross_micros: 0, to_date_micros: 0 };
    let readers = Vec::from_iter((0..WORKERS_PER_FIRM / WORKERS_PER_READER).map(reader));
    let address = |index: usize| match index % WORKERS_PER_READER {
        0 => readers[index / WORKERS_PER_READER].identity.address(),
        _ => Address::new(rng.r#gen()),
    };
    let workers = (0..WORKERS_PER_FIRM).map(address).collect();
    let mut employer = Employer { identity, payroll, workers, gross_micros: 0, readers };

    let deposit = employer.input(client, bindings::deposit(B256::ZERO), 1 << 40, Step::DEPOSIT_LIMBS)?;
    let hire = |&account: &Address| {
        let salary = employer.input(client, bindings::terms(account), SALARY_CENTS, AMOUNT_LIMBS)?;
        Ok(Terms { account, salary, limit: Bytes::new() })
    };
    let hires = employer.workers.iter().map(hire).collect::<Result<_>>()?;
    let mut transactions = vec![create];
    transactions.extend(apps::staff(client.network(), &employer.identity, payroll, Some(deposit), hires));
    transactions.extend(employer.pay_run(client, 0, rng)?);
    Ok(Payday { employer, transactions })
}

impl Employer {
    /// One transaction for each [`BATCH`] of workers.
    pub fn pay_run(&mut self, client: &Client, run: usize, rng: &mut impl Rng) -> Result<Vec<Tx>> {
        let mut batches = Vec::new();
        self.gross_micros = 0;
        for (workers, readers) in
            self.workers.chunks(BATCH).zip(self.readers.chunks_mut(BATCH / WORKERS_PER_READER))
        {
            let bonuses = Vec::from_iter(workers.iter().map(|_| (rng.gen_range(0..100_000), AMOUNT_LIMBS)));
            let grosses = bonuses.iter().map(|(cents, _)| i128::from(SALARY_CENTS + cents) * 10_000);
            self.gross_micros += grosses.clone().sum::<i128>();
            for (reader, gross) in readers.iter_mut().zip(grosses.step_by(WORKERS_PER_READER)) {
                (reader.gross_micros, reader.to_date_micros) = (gross, reader.to_date_micros + gross);
            }
            let sender = bindings::batch(&apps::period(run), workers);
            let inputs = client.encrypt_batch_blocking(&bonuses, self.payroll, sender)?;
            batches.push(Step::pay(apps::batch(run, workers.to_vec(), inputs), None));
        }
        Ok(apps::approve(client.network(), &self.identity, self.payroll, self.workers.len(), &batches))
    }

    fn input(&self, client: &Client, sender: Address, cents: u64, limbs: u8) -> Result<Bytes> {
        Ok(client.encrypt_blocking(cents, limbs, self.payroll, sender)?.bytes)
    }
}

/// `done` counts the operations that have been computed.
pub async fn offer(net: &Localnet, paydays: Vec<Payday>, done: &AtomicU64) -> Result<()> {
    let send = async |(index, payday): (usize, Payday)| {
        while index as u64 * OPERATIONS_PER_FIRM > done.load(Relaxed) + MAX_AHEAD {
            sleep(POLL).await;
        }
        let (sender, mut pending) = (Sender::new(net.watcher(), payday.employer.identity), Vec::new());
        for transaction in payday.transactions {
            pending.push(sender.send(transaction).await?);
        }
        for transaction in pending {
            transaction.included().await?;
        }
        Ok(())
    };
    stream::iter(paydays).enumerate().map(send).buffer_unordered(FIRMS_AT_ONCE).try_collect().await
}
