//! Inputs that must resolve to zero, sent straight to the ledger. Their sender then reads them.

use std::sync::Arc;

use anyhow::Result;
use rand::{Rng, RngCore};
use veilpay_chain::Tx;
use veilpay_checker::Record;
use veilpay_cipher::{InputContext, InputKey, input_len, testing::out_of_range_input};
use veilpay_payroll::contract::AMOUNT_LIMBS;
use veilpay_protocol::{Input, Network, Operation};
use veilpay_scenario::Stream;

use crate::{apps::Workbench, measure::Class, prover::Destination, setup::Venue, stage::Stage};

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
    let place = rng.gen_range(0..input_len(AMOUNT_LIMBS));
    match flaw {
        Flaw::RandomBytes => rng.fill_bytes(&mut bytes),
        Flaw::CutShort => bytes.truncate(place),
        Flaw::FlippedBit => bytes[place] ^= 1 << rng.gen_range(0..8),
        Flaw::OutOfRange => bytes = out_of_range_input(key, AMOUNT_LIMBS, &context, &mut rng)?,
        Flaw::CopiedFromAnotherSender | Flaw::CopiedFromAnotherContract => {}
    }
    Ok(bytes)
}

pub async fn play(stage: Arc<Stage>, venue: Arc<Venue>, stream: Stream) -> Result<()> {
    let key = Arc::new(InputKey::new(stage.client.public_keys()));
    for (due_s, flaw) in stream.due_times_s().zip(FLAWS.into_iter().cycle()) {
        stage.until(due_s).await;
        stage.spawn(send_and_read(stage.clone(), venue.clone(), key.clone(), flaw, due_s));
    }
    Ok(())
}

async fn send_and_read(
    stage: Arc<Stage>,
    venue: Arc<Venue>,
    key: Arc<InputKey>,
    flaw: Flaw,
    due_s: f64,
) -> Result<()> {
    let vandal = stage.cast.vandal();
    let to = Destination { app: venue.apps.workbench, sender: vandal.address() };
    let victim = Destination { app: venue.apps.payrolls[0], sender: stage.cast.firms[0].employer.address() };
    let network = stage.network.clone();
    let bytes = venue.prover.run(move |_| spoiled(&key, &network, flaw, to, victim)).await?;
    let tx = Tx::call(to.app, &Workbench::echoCall { input: bytes.clone().into() }).gas(GAS);
    let input = Input { app: to.app, sender: to.sender, limbs: AMOUNT_LIMBS, bytes: bytes.into() };
    let handle = Operation::Input(Box::new(input)).handle(
        stage.network.chain_id,
        stage.network.contracts.executor,
        to.app,
    )?;
    stage.recorder.record(Record::Input { handle: handle.0, value: 0 });
    stage.send(&vandal, tx).await.included().await?;
    stage.read(Class::BadInput, due_s, &stage.person(&vandal), None, || vec![handle]).await;
    Ok(())
}
