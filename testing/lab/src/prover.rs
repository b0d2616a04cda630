//! Encrypts and proves inputs, and tells the history what each one holds.

use alloy_primitives::{Address, Bytes};
use rayon::prelude::*;
use tokio::sync::oneshot;
use veilpay_checker::{Record, Recorder};
use veilpay_client::{Client, EncryptedInput};
use veilpay_payroll::contract::AMOUNT_LIMBS;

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
}

impl Prover {
    pub fn new(client: Client, recorder: Recorder) -> Self {
        Self { client, recorder }
    }

    /// Takes milliseconds of CPU, so keep it off the runtime's threads.
    pub fn prove(&self, to: Destination, value: u64, limbs: u8) -> EncryptedInput {
        let input = self.client.encrypt_blocking(value, limbs, to.app, to.sender);
        let input = input.expect("the population's amounts fit their widths");
        self.recorder.record(Record::Input { handle: input.handle.0, value: value.into() });
        input
    }

    /// Proves amounts on all cores.
    pub async fn amounts(&self, to: Destination, cents: Vec<u64>) -> Vec<EncryptedInput> {
        self.run(move |prover| {
            cents.into_par_iter().map(|cents| prover.prove(to, cents, AMOUNT_LIMBS)).collect()
        })
        .await
    }

    pub async fn amount(&self, to: Destination, cents: u64) -> EncryptedInput {
        self.run(move |prover| prover.prove(to, cents, AMOUNT_LIMBS)).await
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let (prover, (done, result)) = (self.clone(), oneshot::channel());
        rayon::spawn(move || drop(done.send(work(&prover))));
        result.await.expect("a panic in the pool ends the process")
    }
}

pub fn bytes_of(inputs: Vec<EncryptedInput>) -> Vec<Bytes> {
    inputs.into_iter().map(|input| input.bytes).collect()
}
