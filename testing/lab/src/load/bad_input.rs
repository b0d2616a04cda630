//! Inputs that must resolve to zero, sent straight to the ledger. Their sender then reads them.

use std::sync::Arc;

use anyhow::Result;
use rand::{Rng, RngCore};
use veilpay_chain::Tx;
use veilpay_checker::Record;
use veilpay_cipher::{
    InputContext, InputKey,
    testing::{out_of_range_input, retagged},
};
use veilpay_payroll_rules::AMOUNT_LIMBS;
use veilpay_protocol::{Input, Network, Operation};
use veilpay_scenario::Stream;

use crate::{apps::Workbench, context::LoadContext, fixtures::Fixtures, measure::Class, prover::Destination};

const TAG_BYTES: usize = 8;
const GAS: u64 = 400_000;
/// What a spoiled or copied input holds. Reading this instead of zero would be a wrong answer, or a leak.
const SECRET_CENTS: u64 = 123_456;

#[derive(Clone, Copy, Debug)]
enum Flaw {
    RandomBytes,
    CutShort,
    FlippedBit,
    /// Proved as well as it can be, with a limb of 256.
    OutOfRange,
    CopiedFromAnotherSender,
    CopiedFromAnotherContract,
}

const FLAWS: [Flaw; 6] = [
    Flaw::RandomBytes,
    Flaw::OutOfRange,
    Flaw::CopiedFromAnotherSender,
    Flaw::CutShort,
    Flaw::FlippedBit,
    Flaw::CopiedFromAnotherContract,
];

fn spoiled(
    key: &InputKey,
    network: &Network,
    flaw: Flaw,
    to: Destination,
    victim: Destination,
) -> Result<Vec<u8>> {
    let mut rng = rand::thread_rng();
    let made_for = match flaw {
        Flaw::CopiedFromAnotherSender => Destination { sender: victim.sender, ..to },
        Flaw::CopiedFromAnotherContract => Destination { app: victim.app, ..to },
        _ => to,
    };
    let context = InputContext {
        chain_id: network.chain_id,
        executor: network.contracts.executor.into(),
        app: made_for.app.into(),
        sender: made_for.sender.into(),
    };
    let mut bytes = key.encrypt(SECRET_CENTS, AMOUNT_LIMBS, &context, &mut rng)?;
    let place = rng.gen_range(0..bytes.len() - TAG_BYTES);
    match flaw {
        Flaw::RandomBytes => rng.fill_bytes(&mut bytes),
        Flaw::CutShort => bytes.truncate(place),
        Flaw::FlippedBit => bytes[place] ^= 1 << rng.gen_range(0..8),
        Flaw::OutOfRange => bytes = out_of_range_input(key, AMOUNT_LIMBS, &context, &mut rng)?,
        Flaw::CopiedFromAnotherSender | Flaw::CopiedFromAnotherContract => {}
    }
    // Anyone can make a tag, so only the proofs stand in a cheat's way.
    Ok(retagged(
        &bytes,
        AMOUNT_LIMBS,
        &InputContext { app: to.app.into(), sender: to.sender.into(), ..context },
    ))
}

pub async fn play(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>, stream: Stream) -> Result<()> {
    let key =
        Arc::new(InputKey::new(ctx.client.public_keys()).with_seed(ctx.network.contracts.input_seed().0));
    for (due_s, flaw) in stream.due_times_s().zip(FLAWS.into_iter().cycle()) {
        ctx.until(due_s).await;
        ctx.spawn(send_and_read(ctx.clone(), fixtures.clone(), key.clone(), flaw, due_s));
    }
    Ok(())
}

async fn send_and_read(
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    key: Arc<InputKey>,
    flaw: Flaw,
    due_s: f64,
) -> Result<()> {
    let bad_sender = ctx.population.bad_sender();
    let to = Destination { app: fixtures.apps.workbench, sender: bad_sender.address() };
    let victim =
        Destination { app: fixtures.apps.payrolls[0], sender: ctx.population.firms[0].employer.address() };
    let network = ctx.network.clone();
    let bytes = fixtures.prover.run(move |_| spoiled(&key, &network, flaw, to, victim)).await?;
    let tx = Tx::call(to.app, &Workbench::echoCall { input: bytes.clone().into() }).gas(GAS);
    let input = Input { app: to.app, sender: to.sender, limbs: AMOUNT_LIMBS, bytes: bytes.into() };
    let handle = Operation::Input(Box::new(input)).handle(
        ctx.network.chain_id,
        ctx.network.contracts.executor,
        to.app,
    )?;
    ctx.recorder.record(Record::Input { handle: handle.0, value: 0 });
    ctx.send(&bad_sender, tx).await.included().await?;
    ctx.read(Class::BadInput, due_s, &ctx.person(&bad_sender), None, || vec![handle]).await;
    Ok(())
}
