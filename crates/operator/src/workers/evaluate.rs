//! Does a job's arithmetic and pays its pad. This is the operator's only contact with the cipher.

use std::time::Duration;

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use veilpay_cipher::{Ciphertext, Error, InputContext, InputKey, PublicKeys};
use veilpay_protocol::{Handle, Input, Operation};
use veilpay_scheduler::Computed;

use super::{InputRules, Report, Task, pad};

/// Keeps the input key's generators from one task to the next.
#[derive(Default)]
pub struct Evaluator {
    key: Option<(Bytes, InputKey)>,
}

impl Evaluator {
    /// Points stay decoded from one step to the next: decoding costs ten times as much as adding.
    pub fn run(&mut self, Task { job, mode, rules }: Task) -> Result<Report, Error> {
        let mut values = HashMap::<Handle, Ciphertext>::default();
        for (handle, bytes) in &job.operands {
            values.insert(*handle, Ciphertext::from_bytes(bytes)?);
        }
        let mut results = Vec::with_capacity(job.steps.len());
        for step in &job.steps {
            let value_of = |operand| values.get(operand).ok_or(Error::Malformed("job"));
            let value = match &step.operation {
                Operation::Input(input) => self.admit(input, &rules)?,
                Operation::Constant(value) => Ciphertext::constant(*value),
                Operation::Add(a, b) => value_of(a)?.add(value_of(b)?),
                Operation::Sub(a, b) => value_of(a)?.sub(value_of(b)?),
                Operation::Neg(a) => value_of(a)?.neg(),
                Operation::Mul(a, factor) => value_of(a)?.mul(*factor),
                Operation::Fold(a) => value_of(a)?.fold(),
            };
            results.push(Computed { handle: step.result, ciphertext: value.to_bytes().into() });
            values.insert(step.result, value);
        }
        Ok(Report { job: job.id, results, pad: pad::pay(mode, Duration::from_micros(job.pad_us())) })
    }

    /// An input whose proof fails is zero, on every operator alike.
    fn admit(&mut self, input: &Input, rules: &InputRules) -> Result<Ciphertext, Error> {
        let key = match &mut self.key {
            Some((keys, key)) if *keys == rules.public_keys => key,
            stale => {
                let key = InputKey::new(&PublicKeys::from_bytes(&rules.public_keys)?);
                &mut stale.insert((rules.public_keys.clone(), key)).1
            }
        };
        let context = InputContext {
            chain_id: rules.chain_id,
            executor: rules.executor.into(),
            app: input.app.into(),
            sender: input.sender.into(),
        };
        Ok(key.verify(&input.bytes, input.limbs, &context).unwrap_or_else(|_| Ciphertext::zero(input.limbs)))
    }
}
