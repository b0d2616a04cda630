//! Four cheaper ways to trust a share, each with the attack that breaks it.
//!
//! Each test first shows that its forgery would pass the shortcut, and then that the real check names the forger.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::combine::unmask;
use crate::encoding::{self, encode_points};
use crate::group::{self, Point};
use crate::polynomial::lagrange_at_zero;
use crate::share::{ShareProof, challenge, statement};
use crate::testing::Dealer;
use crate::{Combiner, Error, Share, Subject};

const REQUEST: [u8; 32] = [4; 32];
const VALUE: i128 = 7;
const NINE: [u8; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];

fn plain(point: Point) -> RistrettoPoint {
    encoding::point(&group::encode([&point])[0]).unwrap()
}

/// A request for two values of one limb, whose sender works with the liars and tells them its randomness.
struct Scene {
    dealer: Dealer,
    subjects: [Subject; 2],
    randomness: [Scalar; 2],
}

impl Scene {
    fn new() -> Self {
        let (dealer, rng) = (Dealer::new(9, 13, 1), &mut ChaCha20Rng::seed_from_u64(2));
        let randomness = [(); 2].map(|()| Scalar::random(rng));
        let subjects = randomness.map(|r| {
            let masked = G * Scalar::from(VALUE as u8) + dealer.public_keys().network.point * r;
            Subject::new([5; 32], &encode_points(&[G * r, masked]), 1).unwrap()
        });
        Self { dealer, subjects, randomness }
    }

    fn secret(&self, node: u8) -> Scalar {
        *self.dealer.key_share(node).secret
    }

    /// A share whose partial decryptions are off by `errors` times G. Its commitments use the nonce 1, and
    /// `respond` is given the challenge, and the logarithms of the weighted hints and of the weighted errors.
    fn forge(
        &self,
        node: u8,
        errors: [Scalar; 2],
        respond: impl Fn(Scalar, Scalar, Scalar) -> Scalar,
    ) -> Share {
        let key = self.dealer.key_share(node);
        let partials = encode_points(&[0, 1].map(|i| G * (self.randomness[i] * *key.secret + errors[i])));
        let bindings = self.subjects.iter().map(|subject| &subject.binding);
        let (mut transcript, weights) = statement(&REQUEST, bindings, node, &key.public, &partials);
        let weigh = |[a, b]: [Scalar; 2]| weights[0] * a + weights[1] * b;
        let commitment = encode_points(&[G, G * weigh(self.randomness)]);
        let response =
            respond(challenge(&mut transcript, &commitment), weigh(self.randomness), weigh(errors));
        Share { key_node: node, bytes: [&partials[..], &commitment, response.as_bytes()].concat() }
    }

    /// The proof is made as an honest node makes it, so with no errors the share is right.
    fn share(&self, node: u8, errors: [Scalar; 2]) -> Share {
        self.forge(node, errors, |c, _, _| Scalar::ONE + c * self.secret(node))
    }

    fn honest(&self, node: u8) -> Share {
        self.share(node, [Scalar::ZERO; 2])
    }

    fn proof(&self, share: &Share) -> ShareProof {
        ShareProof::decode_all(&[share], self.dealer.public_keys(), &REQUEST, &self.subjects)
            .unwrap()
            .remove(0)
    }

    /// What is left over in each of the proof's two equations.
    fn residues(&self, share: &Share) -> [RistrettoPoint; 2] {
        let ShareProof { public_share, partials, weights, commitment: [a, b], challenge, response, .. } =
            self.proof(share);
        let [public_share, a, b, partials @ ..] = [public_share, a, b, partials[0], partials[1]].map(plain);
        let weigh = |[first, second]: [RistrettoPoint; 2]| first * weights[0] + second * weights[1];
        let hints = weigh(self.randomness.map(|r| G * r));
        [a + public_share * challenge - G * response, b + weigh(partials) * challenge - hints * response]
    }

    /// The first value, as a reader that checks no proof would see it.
    fn open_unchecked<'a>(&self, shares: impl IntoIterator<Item = &'a Share>) -> Result<i128, Error> {
        let proofs: Vec<_> = shares.into_iter().map(|share| self.proof(share)).collect();
        unmask(&self.subjects, &proofs)?[0].decode(255)
    }

    /// Whom the real check names, when these shares come ahead of enough honest ones to make nine.
    fn named(&self, lies: &[Share]) -> Vec<u8> {
        let honest = (lies.len() as u8..9).map(|node| self.honest(node));
        let shares: Vec<_> = lies.iter().cloned().chain(honest).collect();
        match Combiner::new(self.dealer.public_keys(), 9).unwrap().combine(&REQUEST, &self.subjects, &shares)
        {
            Err(Error::BadShares { key_nodes }) => key_nodes,
            outcome => outcome.map(|_| Vec::new()).unwrap(),
        }
    }
}

#[test]
fn the_forgers_own_tools_make_right_shares_when_they_add_no_error() {
    let scene = Scene::new();
    assert_eq!(scene.named(&[]), [0u8; 0]);
    assert_eq!(scene.open_unchecked(&NINE.map(|node| scene.honest(node))), Ok(VALUE));
}

#[test]
fn a_result_that_decodes_may_be_one_liars_choice() {
    let scene = Scene::new();
    let mut shares = NINE.map(|node| scene.honest(node));
    shares[0] = scene.share(0, [-Scalar::from(100u8) * lagrange_at_zero(&NINE)[0].invert(), Scalar::ZERO]);
    assert_eq!(scene.open_unchecked(&shares), Ok(VALUE + 100));
    assert_eq!(scene.named(&shares[..1]), [0]);
}

#[test]
fn ten_shares_that_agree_may_be_two_liars_choice() {
    let scene = Scene::new();
    // The errors lie on a polynomial of the right degree that is zero at the eight honest nodes, and -100 at 0.
    let vanishing =
        |x: u8| (3..=10u8).map(|honest| Scalar::from(x) - Scalar::from(honest)).product::<Scalar>();
    let error = |node: u8| -Scalar::from(100u8) * vanishing(node + 1) * vanishing(0).invert();
    let shares: Vec<_> = (0..10).map(|node| scene.share(node, [error(node), Scalar::ZERO])).collect();
    for left_out in 0..10 {
        let nine = shares.iter().filter(|share| share.key_node != left_out);
        assert_eq!(scene.open_unchecked(nine), Ok(VALUE + 100));
    }
    assert_eq!(scene.named(&shares[..9]), [0, 1]);
}

#[test]
fn errors_that_cancel_under_weights_known_beforehand_do_not_cancel_under_their_own() {
    let scene = Scene::new();
    // Weights that all nodes shared could be read off anybody's honest share, the liar's own included.
    for teacher in [0, 1] {
        let known = scene.proof(&scene.honest(teacher));
        let lie = scene.share(0, [known.weights[1], -known.weights[0]]);
        let weigh = |proof: ShareProof| {
            plain(proof.partials[0]) * known.weights[0] + plain(proof.partials[1]) * known.weights[1]
        };
        assert_eq!(weigh(scene.proof(&lie)), weigh(scene.proof(&scene.honest(0))));
        assert_eq!(scene.named(&[lie]), [0]);
    }
}

#[test]
fn a_wrong_share_can_satisfy_either_equation_or_their_sum_but_not_both() {
    let (scene, zero) = (Scene::new(), RistrettoPoint::default());
    let (errors, secret) = ([Scalar::ONE, Scalar::ZERO], scene.secret(0));
    let first = scene.share(0, errors);
    let second =
        scene.forge(0, errors, |c, hints, error| Scalar::ONE + c * (secret + error * hints.invert()));
    let sum = scene.forge(0, errors, |c, hints, error| {
        Scalar::ONE + c * (secret + error * (Scalar::ONE + hints).invert())
    });
    assert_eq!(scene.residues(&first)[0], zero);
    assert_eq!(scene.residues(&second)[1], zero);
    assert_eq!(scene.residues(&sum).iter().sum::<RistrettoPoint>(), zero);
    for lie in [first, second, sum] {
        assert_eq!(scene.named(&[lie]), [0]);
    }
}
