//! Old values that a gateway brings, with their paths to a checkpoint.

use veilpay_keynode::{Action, Caller};
use veilpay_protocol::checkpoint::{ProvedValue, Tree};
use veilpay_protocol::stream::{Delivery, Refused, Want};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{B256, BatchId, Class, Digest, Event, Vote};

use crate::world::{FIRM, World, ciphertext, grant, handle};

const BATCH: BatchId = BatchId(2);

/// A batch of handles 0 to 4, each with the bytes of the handle that is `shift` above it.
fn batch(shift: u64) -> (B256, Vec<ProvedValue>) {
    let bytes = |n| ciphertext(handle(n + shift));
    let votes: Vec<_> = (0..5).map(|n| Vote { handle: handle(n), digest: Digest::of(&bytes(n)) }).collect();
    let tree = Tree::new(&votes);
    let value =
        |n| ProvedValue { batch: BATCH, path: tree.path(n as usize).concat().into(), ciphertext: bytes(n) };
    (tree.root(), (0..5).map(value).collect())
}

/// The reader may read handle 1, whose checkpoint is in the ledger's state.
fn world() -> World {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[1])]);
    world.finalize(1);
    world.compute(0..5);
    world.recorded.insert(BATCH, batch(0).0);
    world
}

fn want(world: &World, nonce: u64, n: u64, value: &ProvedValue) -> Want {
    let delivery = Delivery { values: vec![value.clone()], omits_ciphertexts: false };
    Want::Direct { signed: world.direct(nonce, &[n], &[]).into(), block: 1, delivery }
}

fn read(world: &mut World, n: u64, value: &ProvedValue) -> Result<Answer, Refused> {
    let id = world.want(want(world, world.now_ms, n, value));
    world.outcome_within(id, 1_000).unwrap()
}

fn roots_asked(world: &World) -> usize {
    world.total(|action| if let Action::AskRoots(query) = action { query.batches.len() } else { 0 })
}

#[test]
fn a_value_with_a_true_path_needs_no_operator_and_its_root_is_looked_up_once_unless_its_event_was_seen() {
    for has_seen_it in [false, true] {
        let (mut world, (root, values)) = (world(), batch(0));
        world.commit_events(has_seen_it.then_some(Event::Recorded { batch: BATCH, root }));
        for _ in 0..2 {
            assert_eq!(read(&mut world, 1, &values[1]).unwrap().ciphertexts, [ciphertext(handle(1))]);
        }
        assert_eq!((world.operators.questions, world.operators.fetched), (0, 0));
        assert_eq!(roots_asked(&world), usize::from(!has_seen_it));
        assert_eq!(read(&mut world, 2, &values[2]), Err(Refused::NotAllowed));
    }
}

/// The first of them would open a value that the reader may not read.
#[test]
fn whatever_else_a_gateway_brings_the_answer_is_about_the_true_ciphertext() {
    let (truth, forged) = (batch(0).1, batch(1).1);
    for value in [
        truth[2].clone(),
        ProvedValue { ciphertext: truth[2].ciphertext.clone(), ..truth[1].clone() },
        forged[1].clone(),
        ProvedValue { batch: BatchId(4), ..forged[1].clone() },
        ProvedValue { path: vec![0; 31].into(), ..forged[1].clone() },
        ProvedValue { path: vec![0; 32 << 10].into(), ..forged[1].clone() },
    ] {
        let mut world = world();
        world.recorded.insert(BatchId(4), B256::ZERO);
        assert_eq!(read(&mut world, 1, &value).unwrap().ciphertexts, [ciphertext(handle(1))]);
    }
}

#[test]
fn a_stranger_has_few_roots_looked_up() {
    let (mut world, value) = (world(), batch(0).1.remove(1));
    let junk = |nonce| want(&world, nonce, 1, &ProvedValue { batch: BatchId(100 + nonce), ..value.clone() });
    let wants: Vec<_> = (0..1_000).map(junk).collect();
    world.answers_per_tick = Some(100);
    world.on(Caller::Other, Class::Covered).flood(wants);
    world.run_ms(12_000);
    assert_eq!(world.node.stats().released, 1_000);
    assert!(roots_asked(&world) <= 2 * (12 + 8) + 64, "{}", roots_asked(&world));
}
