//! Does a job's arithmetic. Only the workers have any contact with the cipher.

use std::sync::Arc;

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use veilpay_cipher::{Ciphertext, Error, InputContext, InputKey, PublicKeys, Working};
use veilpay_protocol::{Address, Handle, Operation};
use veilpay_scheduler::{Computed, Job};

use super::{InputRules, decoded::Decoded};

/// Halving a value pays only if many results come of it. This many products of it in one job are the sign.
const PRODUCTS_WORTH_HALVING: usize = 3;

/// Keeps the input key from one task to the next.
pub struct Evaluator {
    key: Option<(InputRules, InputKey)>,
    decoded: Decoded,
}

impl Evaluator {
    pub fn new(decoded: Decoded) -> Self {
        Self { key: None, decoded }
    }

    /// Each job's results. Their proofs are checked as one batch, which about halves the cost of each.
    pub fn run_all(&mut self, jobs: &[&Job], rules: &InputRules) -> Vec<Result<Vec<Computed>, Error>> {
        let inputs = self.admit(jobs, rules);
        jobs.iter().map(|job| self.evaluate(job, inputs.as_ref().map_err(Error::clone)?)).collect()
    }

    /// Points stay decoded from one step to the next: decoding costs ten times as much as adding.
    fn evaluate(&self, job: &Job, inputs: &HashMap<Handle, Ciphertext>) -> Result<Vec<Computed>, Error> {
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
        for ((handle, _), value) in job.operands.iter().zip(self.decoded.decode_all(&job.operands)?) {
            values.insert(*handle, in_best_form(*handle, value));
        }
        for step in &job.steps {
            let value_of = |operand| values.get(operand).ok_or(Error::Malformed("job"));
            let value: Working = match &step.operation {
                Operation::Input(_) | Operation::Verdict(_) => inputs[&step.result].clone().into(),
                Operation::BatchedInput(verdict, ciphertext) => match value_of(verdict)?.is_plain_zero() {
                    true => Ciphertext::from_bytes(ciphertext)?.into(),
                    false => Ciphertext::zero(step.result.limbs()).into(),
                },
                Operation::Constant(value) => Ciphertext::constant(*value).into(),
                Operation::Add(a, b) => value_of(a)?.add(value_of(b)?),
                Operation::Sub(a, b) => value_of(a)?.sub(value_of(b)?),
                Operation::Neg(a) => value_of(a)?.neg(),
                Operation::Mul(a, factor) => value_of(a)?.mul(*factor),
                Operation::Fold(a) => value_of(a)?.fold(),
                Operation::Both(a, b) => value_of(a)?.both(value_of(b)?, &step.result.0.0),
            };
            values
                .insert(step.result, in_best_form(step.result, Arc::new(value.widened(step.result.limbs()))));
        }

        let made: Vec<&Working> = job.steps.iter().map(|step| &*values[&step.result]).collect();
        let (mut results, mut kept) = (Vec::with_capacity(made.len()), Vec::with_capacity(made.len()));
        for (step, bytes) in job.steps.iter().zip(Working::encode_all(&made)) {
            let (handle, ciphertext) = (step.result, Bytes::from(bytes));
            kept.push((handle, ciphertext.clone(), values[&handle].clone()));
            results.push(Computed { handle, ciphertext });
        }
        self.decoded.keep(kept);
        Ok(results)
    }

    /// The results of the steps that check a proof. An input whose proof fails is zero, on every operator alike.
    fn admit(&mut self, jobs: &[&Job], rules: &InputRules) -> Result<HashMap<Handle, Ciphertext>, Error> {
        let (mut handles, mut inputs) = (Vec::new(), Vec::new());
        let (mut judges, mut batches) = (Vec::new(), Vec::new());
        for step in jobs.iter().flat_map(|job| &job.steps) {
            match &step.operation {
                Operation::Input(input) => {
                    handles.push(step.result);
                    inputs.push((&input.bytes[..], input.limbs, context_of(input.app, input.sender, rules)));
                }
                Operation::Verdict(batch) => {
                    judges.push(step.result);
                    batches.push((
                        &batch.bytes[..],
                        &batch.widths[..],
                        context_of(batch.app, batch.sender, rules),
                    ));
                }
                _ => {}
            }
        }
        if inputs.is_empty() && batches.is_empty() {
            return Ok(HashMap::default());
        }
        let key = match &mut self.key {
            Some((known, key)) if known == rules => key,
            stale => {
                let key = InputKey::new(&PublicKeys::from_bytes(&rules.public_keys)?).with_seed(rules.seed);
                &mut stale.insert((rules.clone(), key)).1
            }
        };
        let verdicts = key.verify_all(&inputs).into_iter().zip(&inputs);
        let values =
            verdicts.map(|(verdict, &(_, limbs, _))| verdict.unwrap_or_else(|_| Ciphertext::zero(limbs)));
        let verdicts = key.verify_batches(&batches).into_iter();
        let judged = judges.into_iter().zip(verdicts.map(|it| Ciphertext::constant(it.is_err().into())));
        Ok(handles.into_iter().zip(values).chain(judged).collect())
    }
}

fn context_of(app: Address, sender: Address, rules: &InputRules) -> InputContext {
    InputContext {
        chain_id: rules.chain_id,
        executor: rules.executor.into(),
        app: app.into(),
        sender: sender.into(),
    }
}
