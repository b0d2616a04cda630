//! Waves against revm's own way of running one transaction after another.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_primitives::{Bytes, Signature, TxKind, bytes};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use revm::context::{BlockEnv, CfgEnv};
use revm::database::CacheDB;
use revm::{Context, ExecuteCommitEvm, MainBuilder, MainContext};

use super::*;
use crate::producer::reorg::run_in_waves;
use crate::thread_pool::ThreadPool;
use crate::{Args, genesis, store};

const SENDERS: u8 = 12;
/// Creates a contract that is given two slots. It adds the first, and one, to the second, logs the sum, and then
/// reverts if that divides by five.
const ADDER: Bytes = bytes!(
    "60238060095f395ff3" "5f355460203554016001018060203555805f5fa1600590066020575f5ffd00005b0000"
);

fn sender(index: u8) -> Address {
    Address::repeat_byte(index + 1)
}

fn transaction(from: u8, nonce: u64, tip_wei: u128, (to, value, input): (TxKind, u64, Bytes)) -> Transaction {
    let (max_fee_per_gas, value) = (2_000, U256::from(value));
    let fees = TxEip1559 {
        gas_limit: 200_000,
        max_fee_per_gas,
        max_priority_fee_per_gas: tip_wei,
        ..Default::default()
    };
    let tx = TxEip1559 { chain_id: Args::local("").chain_id, nonce, to, value, input, ..fees };
    let signed = TxEnvelope::from(tx.into_signed(Signature::new(U256::from(from), U256::ONE, false)));
    Transaction::trusted(signed.encoded_2718().into(), sender(from)).unwrap()
}

/// The last sender begins with no money, so whether its transactions are valid depends on the others'.
fn conflicting_transactions(seed: u64) -> Vec<Transaction> {
    let (mut rng, mut nonces) = (ChaCha8Rng::seed_from_u64(seed), [0; SENDERS as usize]);
    let mut adder = Address::ZERO;
    let mut next = |_| {
        let from = rng.gen_range(0..SENDERS);
        let nonce = if from == SENDERS - 1 { rng.gen_range(0..2) } else { nonces[usize::from(from)] };
        nonces[usize::from(from)] += 1;
        let slots = [(); 2].map(|()| U256::from(rng.gen_range(0..=seed % 30)).to_be_bytes::<32>()).concat();
        let action = match rng.gen_range(0..16) {
            0 => {
                adder = sender(from).create(nonce);
                (TxKind::Create, 0, ADDER)
            }
            // Logs the beneficiary's balance.
            1 => (TxKind::Create, 0, bytes!("41315f5fa1")),
            2 => (Address::ZERO.into(), 7, Bytes::new()),
            // Destroys itself, in favour of the beneficiary or of a sender.
            3 => (TxKind::Create, 9, bytes!("41ff")),
            4 => (
                TxKind::Create,
                9,
                [&[0x73], &sender(rng.gen_range(0..SENDERS))[..], &[0xff]].concat().into(),
            ),
            5 | 6 => (sender(rng.gen_range(SENDERS - 3..SENDERS)).into(), 300_000_000, Bytes::new()),
            _ => (adder.into(), 0, slots.into()),
        };
        transaction(from, nonce, rng.gen_range(0..3), action)
    };
    (0..150).map(&mut next).collect()
}

#[test]
fn waves_of_conflicting_transactions_give_exactly_what_running_them_one_by_one_does() {
    let folder = tempfile::tempdir().unwrap();
    let args = Args { fund: (0..SENDERS - 1).map(sender).collect(), ..Args::local(folder.path()) };
    let (view, ..) = store::recover(&args, genesis::block(&args).unwrap(), &Default::default()).unwrap();
    let (threads, mut outcomes) = (ThreadPool::new("test", 4), [0; 3]);
    for seed in 0..300 {
        let mut open = OpenBlock::new(view.head(), Stamp { sequence: 1, floor: 0 }, 0);
        run_in_waves(&mut open, &view, &threads, conflicting_transactions(seed)).unwrap();

        let context = Context::mainnet()
            .with_db(CacheDB::new(State::latest(&view)))
            .with_cfg(CfgEnv::new_with_spec(crate::limits::SPEC).with_chain_id(args.chain_id))
            .with_block(BlockEnv { number: U256::ONE, basefee: crate::BASE_FEE_WEI, ..BlockEnv::default() });
        let (mut serial, mut body, mut gas) = (context.build_mainnet(), open.body.iter(), 0);
        for tx in conflicting_transactions(seed) {
            let Ok(result) = serial.transact_commit(tx.env()) else {
                outcomes[2] += 1;
                continue;
            };
            outcomes[usize::from(result.is_success())] += 1;
            gas += result.tx_gas_used();
            let (executed, logs) =
                (body.next().unwrap(), if result.is_success() { result.logs() } else { &[] });
            let receipt = executed.receipt().unwrap();
            assert_eq!(
                (executed.hash, receipt.status(), receipt.cumulative_gas_used(), receipt.logs()),
                (tx.hash, result.is_success(), gas, logs),
                "seed {seed}"
            );
        }
        assert!(body.next().is_none(), "seed {seed}");
        for (address, expected) in &serial.ctx.journaled_state.database.cache.accounts {
            let (found, info) = (open.state(&view).account(*address).unwrap(), &expected.info);
            assert_eq!(
                (found.balance, found.nonce, found.code_hash),
                (info.balance, info.nonce, info.code_hash)
            );
            for (slot, value) in &expected.storage {
                assert_eq!(open.state(&view).slot(*address, *slot).unwrap(), *value, "seed {seed}");
            }
        }
    }
    assert!(outcomes.iter().all(|count| *count > 1_000), "reverted, succeeded and invalid: {outcomes:?}");
}

#[test]
fn no_blocks_hash_can_be_foreseen() {
    let (folder, stamp) = (tempfile::tempdir().unwrap(), Stamp { sequence: 1, floor: 0 });
    let genesis = genesis::block(&Args::local(folder.path())).unwrap();
    let [first, second] = [(); 2].map(|()| OpenBlock::new(&genesis, stamp, 0).seal());
    assert!(first.hash != second.hash && first.stamp == stamp);
}
