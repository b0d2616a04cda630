//! Does a job's arithmetic. Only the workers have any contact with the cipher.

use std::sync::Arc;

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use veilpay_cipher::{Ciphertext, Error, InputContext, InputKey, PublicKeys, Working};
use veilpay_protocol::{Handle, Input, Operation};
use veilpay_scheduler::{Computed, Job};

use super::{InputRules, decoded::Decoded};

/// Halving a value pays only if many results come of it. This many products of it in one job are the sign.
const PRODUCTS_WORTH_HALVING: usize = 3;

/// Keeps the input key's generators from one task to the next.
pub struct Evaluator {
    key: Option<(Bytes, InputKey)>,
    decoded: Decoded,
}

impl Evaluator {
    pub fn new(decoded: Decoded) -> Self {
        Self { key: None, decoded }
    }

    /// Points stay decoded from one step to the next: decoding costs ten times as much as adding.
    pub fn run(&mut self, job: &Job, rules: &InputRules) -> Result<Vec<Computed>, Error> {
        let mut products = HashMap::<Handle, usize>::default();
        for step in &job.steps {
            if let Operation::Mul(operand, _) = step.operation {
                *products.entry(operand).or_default() += 1;
            }
        }
        let in_best_form = |handle, value: Arc<Working>| match products.get(&handle) {
            Some(&count) if count >= PRODUCTS_WORTH_HALVING => Arc::new(value.halved()),
            _ => value,
        };

        let mut values = HashMap::<Handle, Arc<Working>>::default();
        for (handle, bytes) in &job.operands {
            values.insert(*handle, in_best_form(*handle, self.decoded.decode(*handle, bytes)?));
        }
        for step in &job.steps {
            let value_of = |operand| values.get(operand).ok_or(Error::Malformed("job"));
            let value = match &step.operation {
                Operation::Input(input) => self.admit(input, rules)?.into(),
                Operation::Constant(value) => Ciphertext::constant(*value).into(),
                Operation::Add(a, b) => value_of(a)?.add(value_of(b)?),
                Operation::Sub(a, b) => value_of(a)?.sub(value_of(b)?),
                Operation::Neg(a) => value_of(a)?.neg(),
                Operation::Mul(a, factor) => value_of(a)?.mul(*factor),
                Operation::Fold(a) => value_of(a)?.fold(),
            };
            values.insert(step.result, in_best_form(step.result, Arc::new(value)));
        }

        let made: Vec<&Working> = job.steps.iter().map(|step| &*values[&step.result]).collect();
        let mut results = Vec::with_capacity(made.len());
        for (step, bytes) in job.steps.iter().zip(Working::encode_all(&made)) {
            let (handle, ciphertext) = (step.result, Bytes::from(bytes));
            self.decoded.keep(handle, ciphertext.clone(), values[&handle].clone());
            results.push(Computed { handle, ciphertext });
        }
        Ok(results)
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
