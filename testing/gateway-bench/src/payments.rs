//! Made-up payments of the real size. A handle says whose it is and when it was paid, so nobody needs a table.

use alloy_primitives::Log;
use alloy_sol_types::SolEvent;
use rayon::prelude::*;
use veilpay_protocol::{
    Address, Computation, Digest, Handle, Identity, Input, Operation, Program, abi::Executor,
};

pub const LIMBS: u8 = 7;
/// A payment grants its first so many results, of which the very first is the net pay.
pub const GRANTED: u8 = 14;
/// Too few operators vote on this one, if it is asked for alone.
pub const STUCK: u8 = GRANTED - 1;
const OPERATIONS: u8 = 27;
const INPUT_BYTES: usize = 1000;
const WORKERS: u32 = 1 << 15;
const FIRMS_IN_A_BLOCK: f64 = 400.0;

#[derive(Clone, Copy)]
pub struct Payment {
    /// Of the run, from 1. Zero is long before it.
    pub second: u32,
    pub index: u32,
}

impl Payment {
    pub fn of(Handle(word): Handle) -> Self {
        let field = |at: usize| u32::from_be_bytes(word.0.as_chunks().0[at]);
        Self { second: field(2), index: field(3) }
    }

    pub fn handle(self, step: u8) -> Handle {
        let name = [&self.second.to_be_bytes()[..], &self.index.to_be_bytes(), &[step]].concat();
        let mut word = Digest::of(&name).0;
        word[8..17].copy_from_slice(&name);
        word[25] = LIMBS;
        Handle(word)
    }

    pub fn granted(self) -> Vec<Handle> {
        (0..GRANTED).map(|step| self.handle(step)).collect()
    }

    /// A few firms make most payments.
    pub fn grantor(self) -> Executor::Grantor {
        let firm = FIRMS_IN_A_BLOCK.powf((f64::from(self.index) * 0.618_034).fract()) as u32;
        Executor::Grantor { account: Address::left_padding_from(&firm.to_be_bytes()), hasQuota: true }
    }

    pub fn logs(self, workers: &Workers, executor: Address) -> [Log; 2] {
        let (grantor, reader) = (self.grantor(), workers.of(self).address());
        let (app, results) = (grantor.account, Vec::from_iter((0..OPERATIONS).map(|step| self.handle(step))));
        let input = Input { app, sender: app, limbs: LIMBS, bytes: vec![1; INPUT_BYTES].into() };
        let sums = results.iter().map(|&before| Operation::Add(before, results[0]));
        let operations = [Operation::Input(input.into())].into_iter().chain(sums);
        let computations =
            operations.zip(&results).map(|(operation, &result)| Computation { result, operation }).collect();
        let program =
            Program { app, sponsor: app, computations, awaited: vec![results[0]], ..Program::default() };
        let handles = results[..GRANTED.into()].iter().map(|handle| handle.0).collect();
        let grant = Executor::GrantedForever { reader, app, grantor, handles };
        [program.to_abi().encode_log_data(), grant.encode_log_data()]
            .map(|data| Log { address: executor, data })
    }
}

pub fn ciphertext(handle: Handle) -> Vec<u8> {
    handle.0.repeat(2 * usize::from(LIMBS))
}

pub struct Workers(Vec<Identity>);

impl Workers {
    pub fn generate() -> Self {
        Self((0..WORKERS).into_par_iter().map(|_| Identity::generate(&mut rand::thread_rng())).collect())
    }

    pub fn of(&self, Payment { second, index }: Payment) -> &Identity {
        &self.0[((index + 7_919 * second) % WORKERS) as usize]
    }
}
