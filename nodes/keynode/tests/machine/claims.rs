//! Public decryption: a key node signs a value only if the shares show it, for a final and public request.

use veilpay_cipher::Subject;
use veilpay_protocol::wire::{Claim, ClaimRefusal};
use veilpay_protocol::{Requested, Signature, plaintext_hash};

use crate::world::{GATEWAY, World, ciphertext, request};

fn asked(is_public: bool) -> (World, Requested) {
    let (mut world, asked) = (World::new(), Requested { is_public, ..request(1, &[10, 70_000]) });
    world.commit([asked.clone()]);
    world.compute([10, 70_000]);
    world.run_ms(100);
    (world, asked)
}

fn true_claim(world: &World, asked: &Requested) -> Claim {
    let shares = (4..13).map(|index| {
        let key = world.dealer.key_share(index);
        let subjects = asked.handles.iter().map(|&handle| {
            Subject::new(handle.0.0, &ciphertext(handle), asked.fold.limbs_of(handle)).unwrap()
        });
        let partials: Vec<_> = subjects.map(|subject| key.partial(&subject)).collect();
        (index, key.share(&asked.id, &partials, &mut rand::thread_rng()).bytes.into())
    });
    Claim {
        verifier: Default::default(),
        request: asked.id,
        block: 1,
        values: vec![10, 70_000],
        shares: shares.collect(),
    }
}

fn submit(world: &mut World, claim: &Claim) -> Result<Vec<Signature>, ClaimRefusal> {
    _ = world.node.claimable(claim.request, claim.block, GATEWAY, world.now_ms);
    world.run_ms(100);
    world.sealer.attest(&world.node.claimable(claim.request, claim.block, GATEWAY, world.now_ms)?, claim)
}

#[test]
fn true_values_are_signed_once_the_request_is_final() {
    let (mut world, asked) = asked(true);
    let claim = true_claim(&world, &asked);
    world.ask(1, 1);
    assert_eq!(submit(&mut world, &claim), Err(ClaimRefusal::NotReady));

    world.finalize(1);
    let signatures = submit(&mut world, &claim).unwrap();
    assert_eq!(signatures.len(), 2);
    for ((&handle, &value), signature) in asked.handles.iter().zip(&claim.values).zip(signatures) {
        let signer = signature.signer(plaintext_hash(&world.network, Default::default(), handle, value));
        assert_eq!(signer, Some(world.network.key_nodes[0].address));
    }
}

#[test]
fn a_reader_cannot_have_a_private_value_signed() {
    let (mut world, asked) = asked(false);
    world.finalize(1);
    let claim = true_claim(&world, &asked);
    assert_eq!(submit(&mut world, &claim), Err(ClaimRefusal::NotPublic));
}

#[test]
fn a_claim_with_anything_wrong_gets_no_signature() {
    let (mut world, asked) = asked(true);
    world.finalize(1);
    let cheats: [fn(&mut Claim); 7] = [
        |claim| claim.values[1] += 1,
        |claim| claim.values.truncate(1),
        |claim| claim.shares.truncate(8),
        |claim| claim.shares[0] = claim.shares[1].clone(),
        |claim| claim.shares[0].0 = 0,
        |claim| claim.shares[0].1.truncate(40),
        |claim| claim.shares.extend_from_within(..),
    ];
    for (number, cheat) in cheats.into_iter().enumerate() {
        let mut claim = true_claim(&world, &asked);
        cheat(&mut claim);
        assert_eq!(submit(&mut world, &claim), Err(ClaimRefusal::Wrong), "cheat {number}");
    }
}
