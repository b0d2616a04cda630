//! Encrypts and proves inputs, and tells the history what each one holds.

use std::sync::Arc;

use alloy_primitives::{Address, Bytes, keccak256};
use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use tokio::sync::oneshot;
use veilpay_checker::{Record, Recorder};
use veilpay_client::{Client, EncryptedInput};
use veilpay_payroll_rules::AMOUNT_LIMBS;

/// Bonuses are proved minutes ahead, and must not take the cores from those who verify payslips.
const BULK_NICENESS: i32 = 5;

/// Which contract an input is for, and who will send it there.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    pub app: Address,
    pub sender: Address,
}

#[derive(Clone)]
pub struct Prover {
    client: Client,
    recorder: Recorder,
    bulk: Arc<ThreadPool>,
    /// For proofs that somebody waits for. Employers have devices of their own, so no payslip may wait behind these.
    urgent: Arc<ThreadPool>,
}

impl Prover {
    pub fn new(client: Client, recorder: Recorder) -> Result<Self> {
        let bulk = ThreadPoolBuilder::new()
            .start_handler(|_| veilpay_node::process::give_way(BULK_NICENESS))
            .build()?;
        Ok(Self {
            client,
            recorder,
            bulk: Arc::new(bulk),
            urgent: Arc::new(ThreadPoolBuilder::new().build()?),
        })
    }

    /// Takes milliseconds of CPU, so keep it off the runtime's threads.
    pub fn prove(&self, to: Destination, value: u64, limbs: u8) -> EncryptedInput {
        let input = self.client.encrypt_blocking(value, limbs, to.app, to.sender);
        let input = input.expect("the population's amounts fit their widths");
        self.recorder.record(Record::Input { handle: input.handle.0, value: value.into() });
        input
    }

    /// The same for all inputs of one table, each with its width.
    pub fn prove_batch(&self, to: Destination, values: &[(u64, u8)]) -> Bytes {
        let bytes = self.client.encrypt_batch_blocking(values, to.app, to.sender);
        let bytes = bytes.expect("the population's amounts fit their widths");
        let values = Some(values.iter().map(|&(value, _)| value.into()).collect());
        self.recorder.record(Record::Batch { hash: keccak256(&bytes), values });
        bytes
    }

    /// Proves a batch that nobody waits for yet. It takes one core.
    pub async fn batch_ahead(&self, to: Destination, values: Vec<(u64, u8)>) -> Bytes {
        let (prover, (done, result)) = (self.clone(), oneshot::channel());
        self.bulk.spawn_fifo(move || drop(done.send(prover.prove_batch(to, &values))));
        result.await.expect("a panic in the pool ends the process")
    }

    /// Proves a few values, each with its width, for which somebody is waiting.
    pub async fn inputs(&self, values: Vec<(Destination, u64, u8)>) -> Vec<Bytes> {
        self.run(|it| values.into_iter().map(|(to, value, limbs)| it.prove(to, value, limbs).bytes).collect())
            .await
    }

    /// Proves amounts on all cores.
    pub async fn amounts(&self, cents: Vec<(Destination, u64)>) -> Vec<EncryptedInput> {
        let (prover, (done, result)) = (self.clone(), oneshot::channel());
        let prove = move |(to, cents)| prover.prove(to, cents, AMOUNT_LIMBS);
        self.bulk.spawn_fifo(move || drop(done.send(cents.into_par_iter().map(prove).collect())));
        result.await.expect("a panic in the pool ends the process")
    }

    pub async fn amount(&self, to: Destination, cents: u64) -> EncryptedInput {
        self.run(move |prover| prover.prove(to, cents, AMOUNT_LIMBS)).await
    }

    pub fn enqueue(&self, job: impl FnOnce() + Send + 'static) {
        self.urgent.spawn_fifo(job);
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let (prover, (done, result)) = (self.clone(), oneshot::channel());
        self.enqueue(move || drop(done.send(work(&prover))));
        result.await.expect("a panic in the pool ends the process")
    }
}

pub fn bytes_of(inputs: Vec<EncryptedInput>) -> Vec<Bytes> {
    inputs.into_iter().map(|input| input.bytes).collect()
}
