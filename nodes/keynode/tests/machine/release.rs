//! A request is answered only if a finalized block has taken it, and only its reader can open the answer.

use proptest::prelude::*;
use veilpay_cipher::{Combiner, SessionKey, Subject};
use veilpay_protocol::shares::Refused;
use veilpay_protocol::{B256, Fold, Request};

use crate::direct::{steps, take};
use crate::world::{READER_SECRET, World, ciphertext, grant, request};

#[test]
fn an_answer_holds_a_valid_share_of_each_handle_in_order_on_either_way() {
    let (mut world, asked) = (World::new(), [10, 70_000, 10]);
    world.commit_final([world.requested(&request(1, &asked), false), grant(&asked)]);
    let jobs =
        [world.on_ledger(&request(1, &asked)), world.direct(&asked, &[])].map(|ask| world.ask(&ask).unwrap());
    let (sealer, combiner) = (world.sealer(), Combiner::new(world.dealer.public_keys(), 9).unwrap());
    assert!(sealer.key().is_of(&world.network, 0));
    // The second time, the session is remembered.
    for sealed in [(); 2].map(|()| sealer.answer_all(&[&jobs[0], &jobs[1]], &mut rand::thread_rng())) {
        for (job, sealed) in jobs.iter().zip(sealed) {
            let subject =
                |&it| Subject::new(B256::from(it).0, &ciphertext(it), Fold::High.limbs_of(it)).unwrap();
            let subjects: Vec<_> = job.ask.warrant.handles().iter().map(subject).collect();
            let open = |secret| {
                let channel = SessionKey::from_bytes(secret).channels(&[sealer.key().key.0]).remove(0)?;
                combiner.unseal(&channel, &job.id.0, &subjects, 0, &sealed)
            };
            assert!(
                combiner.verify(&job.id.0, &subjects, &open(&READER_SECRET).unwrap())
                    && open(&[8; 32]).is_none()
            );
        }
    }
}

#[test]
fn a_request_with_a_key_that_anyone_could_open_gets_no_share_and_takes_no_others() {
    let mut world = World::new();
    let requests = [Request { public_key: B256::ZERO, ..request(1, &[10]) }, request(2, &[10])];
    world.commit_final(requests.each_ref().map(|it| world.requested(it, false)));
    let [weak, sound] = requests.map(|it| world.ask(&world.on_ledger(&it)).unwrap());
    let sealed = world.sealer().answer_all(&[&weak, &sound], &mut rand::thread_rng());
    assert!(sealed[0].is_empty() && !sealed[1].is_empty());
}

#[test]
fn whoever_brings_a_request_can_change_nothing_about_it() {
    let (mut world, taken) = (World::new(), request(1, &[10]));
    world.commit_final([world.requested(&taken, false)]);
    for _ in 0..2 {
        for changed in [
            Request { public_key: [7; 32].into(), ..taken.clone() },
            Request { fold: Fold::from_flag(false), ..taken.clone() },
            request(1, &[11]),
        ] {
            assert_eq!(world.ask(&world.on_ledger(&changed)), Err(Refused::NotAllowed));
        }
        assert!(world.ask(&world.on_ledger(&taken)).is_ok());
        world.restart();
    }
}

#[test]
fn a_request_that_the_ledger_took_is_owed_its_answer_for_good_and_is_looked_up_once() {
    let mut world = World::new();
    world.commit_final([world.requested(&request(1, &[10]), false)]);
    world.restart();
    world.clock = u64::MAX;
    assert!((0..3).all(|_| world.ask(&world.on_ledger(&request(1, &[10]))).is_ok()) && world.checks == 1);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_the_chain_does_exactly_the_finalized_requests_are_answered(steps in steps(8)) {
        let mut world = World::new();
        let requests: Vec<_> = (0..8).map(|nonce| request(nonce, &[nonce % 5 + 1, nonce / 5 + 1])).collect();
        let events: Vec<_> = requests.iter().map(|it| world.requested(it, false)).collect();
        let asks: Vec<_> = requests.iter().map(|it| world.on_ledger(it)).collect();
        for step in steps {
            take(&mut world, step, &events);
            for named in [0, world.judge.finalized(), world.head()] {
                for (event, verdict) in events.iter().zip(world.hear(named, &asks, &[]).verdicts()) {
                    let mut blocks = world.chain[..=world.judge.finalized() as usize].iter();
                    prop_assert_eq!(verdict.is_ok(), blocks.any(|block| block.events.contains(event)));
                }
            }
        }
    }
}
