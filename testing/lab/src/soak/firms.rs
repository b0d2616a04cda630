//! Firms of new workers, whose whole life is proved ahead and then sent as fast as the operators take it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use alloy_primitives::{Address, Bytes};
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tokio::time::sleep;
use veilpay_chain::{Sender, Tx};
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_payroll::contract::{self, AMOUNT_LIMBS, FUNDING_LIMBS, Hire, Rates};
use veilpay_protocol::Identity;

use super::POLL;

const WORKERS_PER_FIRM: usize = 500;
pub const BATCH: usize = 100;
pub const OPERATIONS_PER_PAYMENT: u64 = 27;
pub const OPERATIONS_PER_FIRM: u64 = WORKERS_PER_FIRM as u64 * OPERATIONS_PER_PAYMENT;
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
}

/// What one employer sends, in order.
pub struct Payday {
    pub employer: Employer,
    pub transactions: Vec<Tx>,
}

/// Proves the hiring and the first pay run of each firm, and gives the employers gas.
pub async fn found(net: &Localnet, client: &Client, firms: usize, seed: u64) -> Result<Vec<Payday>> {
    eprintln!("proving {} bonuses", firms * WORKERS_PER_FIRM);
    let prove = |index| first_payday(client, &mut ChaCha8Rng::seed_from_u64(seed << 32 | index as u64));
    let prove_all = || (0..firms).into_par_iter().map(prove).collect::<Result<Vec<_>>>();
    let paydays = tokio::task::block_in_place(prove_all)?;
    net.fund(&paydays.iter().map(|it| it.employer.identity.address()).collect::<Vec<_>>()).await?;
    Ok(paydays)
}

fn first_payday(client: &Client, rng: &mut ChaCha8Rng) -> Result<Payday> {
    let identity = Arc::new(Identity::generate(rng));
    let rates = Rates { federal: 1800, state: 520, social: 765, retirement: 400 };
    let contracts = &client.network().contracts;
    let (payroll, create) = contract::deploy(contracts, identity.address(), rates, 2027, Default::default());
    let workers = (0..WORKERS_PER_FIRM).map(|_| Address::new(rng.r#gen())).collect();
    let mut employer = Employer { identity, payroll, workers, gross_micros: 0 };

    let funding = employer.input(client, 1 << 40, FUNDING_LIMBS)?;
    let mut transactions = vec![create, contract::fund(payroll, Default::default(), funding)];
    let (salary, run) =
        (employer.input(client, SALARY_CENTS, AMOUNT_LIMBS)?, employer.pay_run(client, 1, rng)?);
    for (workers, pay) in employer.workers.chunks(BATCH).zip(run) {
        let hires =
            workers.iter().map(|&worker| Hire { worker, salary: salary.clone(), limit: Bytes::new() });
        transactions.extend([contract::hire(payroll, 0, hires.collect()), pay]);
    }
    Ok(Payday { employer, transactions })
}

impl Employer {
    /// One transaction for each [`BATCH`] of workers.
    pub fn pay_run(&mut self, client: &Client, run: u32, rng: &mut impl Rng) -> Result<Vec<Tx>> {
        let mut payments = Vec::new();
        self.gross_micros = 0;
        for &worker in &self.workers {
            let bonus_cents = rng.gen_range(0..100_000);
            self.gross_micros += i128::from(SALARY_CENTS + bonus_cents) * 10_000;
            payments.push((worker, self.input(client, bonus_cents, AMOUNT_LIMBS)?));
        }
        Ok(payments.chunks(BATCH).map(|batch| contract::pay(self.payroll, run, batch.to_vec())).collect())
    }

    fn input(&self, client: &Client, cents: u64, limbs: u8) -> Result<Bytes> {
        Ok(client.encrypt_blocking(cents, limbs, self.payroll, self.identity.address())?.bytes)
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
