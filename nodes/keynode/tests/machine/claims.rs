//! Public decryption: a key node signs a value only if the shares show it, for a final and public request.

use veilpay_cipher::Subject;
use veilpay_protocol::shares::{Claim, ClaimRefusal};
use veilpay_protocol::{Signature, plaintext_hash};

use crate::world::{World, ciphertext, grant, request};

fn asked(is_public: bool) -> (World, Claim) {
    let (mut world, request) = (World::new(), request(1, &[10, 70_000]));
    world.commit([world.requested(&request, is_public), grant(&[10, 70_000])]);
    let shares = (4..13).map(|index| {
        let key = world.dealer.key_share(index);
        let subjects = (request.handles.iter()).map(|&handle| {
            Subject::new(handle.0.0, &ciphertext(handle), request.fold.limbs_of(handle)).unwrap()
        });
        let partials: Vec<_> = subjects.map(|subject| key.partial(&subject)).collect();
        (index, key.share(&request.id(&world.network), &partials, &mut rand::thread_rng()).bytes.into())
    });
    let (shares, values) = (shares.collect(), world.values(&request.handles));
    let claim = Claim {
        verifier: Default::default(),
        request,
        block: 1,
        values,
        plaintexts: vec![10, 70_000],
        shares,
    };
    (world, claim)
}

fn submit(world: &mut World, claim: &Claim) -> Result<Vec<Signature>, ClaimRefusal> {
    let job = world.hear(claim.block, &[claim.ask()], &[]).claimable()?;
    world.sealer().attest(&job, claim)
}

#[test]
fn true_values_are_signed_once_the_request_is_final_and_after_a_restart() {
    let (mut world, claim) = asked(true);
    assert_eq!(submit(&mut world, &claim), Err(ClaimRefusal::NotReady));
    world.finalize(1);
    for _ in 0..2 {
        let signatures = submit(&mut world, &claim).unwrap();
        assert_eq!(signatures.len(), 2);
        for ((&handle, &value), signature) in
            claim.request.handles.iter().zip(&claim.plaintexts).zip(signatures)
        {
            let signer = signature.signer(plaintext_hash(&world.network, Default::default(), handle, value));
            assert_eq!(signer, Some(world.network.key_nodes[0].address));
        }
        world.restart();
    }
}

#[test]
fn a_reader_cannot_have_a_private_value_signed() {
    let (mut world, claim) = asked(false);
    world.finalize(1);
    for _ in 0..2 {
        assert_eq!(submit(&mut world, &claim), Err(ClaimRefusal::NotPublic));
        let direct = [world.direct(&[10, 70_000], &[])];
        assert_eq!(world.hear(1, &direct, &[]).claimable(), Err(ClaimRefusal::NotPublic));
        world.restart();
    }
}

#[test]
fn a_claim_with_anything_wrong_gets_no_signature() {
    let (mut world, true_claim) = asked(true);
    world.finalize(1);
    let cheats: [fn(&mut Claim); 9] = [
        |claim| claim.values.ciphertexts.swap(0, 1),
        |claim| claim.request.expiry += 1,
        |claim| claim.plaintexts[1] += 1,
        |claim| claim.plaintexts.truncate(1),
        |claim| claim.shares.truncate(8),
        |claim| claim.shares[0] = claim.shares[1].clone(),
        |claim| claim.shares[0].0 = 0,
        |claim| claim.shares[0].1.truncate(40),
        |claim| claim.shares.extend_from_within(..),
    ];
    for (number, cheat) in cheats.into_iter().enumerate() {
        let mut claim = true_claim.clone();
        cheat(&mut claim);
        let refusal = if number < 2 { ClaimRefusal::NotReady } else { ClaimRefusal::Wrong };
        assert_eq!(submit(&mut world, &claim), Err(refusal), "cheat {number}");
    }
}
