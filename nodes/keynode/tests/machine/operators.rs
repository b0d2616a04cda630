//! What a gateway must bring for ciphertexts to count as the accepted ones, or for a vote to count as wrong.

use veilpay_protocol::checkpoint::{ProvedValue, Tree};
use veilpay_protocol::shares::{Acceptance, Accusation, Refused, ShareAsk, Values};
use veilpay_protocol::{B256, BatchId, Digest, Event, Network, Vote};

use crate::world::{World, ciphertext, grant, handle, handles, identity, true_vote};

const BATCH: BatchId = BatchId(2);

/// The reader may read handles 1 and 3, whose checkpoint is in the ledger's state.
fn world() -> World {
    let mut world = World::new();
    world.commit_final([grant(&[1]), grant(&[3])]);
    world.recorded.insert(BATCH, batch(0).0);
    world
}

/// A batch of handles 0 to 4, each with the bytes of the handle that is `shift` above it.
fn batch(shift: u64) -> (B256, Vec<ProvedValue>) {
    let bytes = |n| ciphertext(handle(n + shift));
    let votes: Vec<_> = (0..5).map(|n| Vote { handle: handle(n), digest: Digest::of(&bytes(n)) }).collect();
    let tree = Tree::new(&votes);
    let value =
        |n| ProvedValue { batch: BATCH, path: tree.path(n as usize).concat().into(), ciphertext: bytes(n) };
    (tree.root(), (0..5).map(value).collect())
}

fn bring(world: &mut World, asked: &[u64], values: Values) -> Result<(), Refused> {
    world.ask(&ShareAsk { values, ..world.direct(asked, &[]) }).map(drop)
}

#[test]
fn thirteen_votes_accept_nothing_however_often_they_are_cast_and_the_fourteenth_does() {
    for asked in [&[1][..], &[1, 3]] {
        let (mut world, vote) = (world(), true_vote(&handles(asked)));
        let mut proofs = world.proofs(0..13, vote);
        // The same operators in other batches, one who does not sit, and a vote for other values.
        proofs.extend((0..13).map(|operator| world.sign(operator, vec![vote]).proof(0)));
        proofs.extend([world.proofs([25], vote), world.proofs([13], true_vote(&handles(&[3])))].concat());
        for (more, expected) in [(None, Err(Refused::NotAccepted)), (Some(19), Ok(()))] {
            let evidence = Acceptance::Votes([proofs.clone(), world.proofs(more, vote)].concat());
            let values = Values { evidence, ..world.values(&handles(asked)) };
            assert_eq!(bring(&mut world, asked, values), expected);
        }
    }
}

#[test]
fn votes_on_one_list_accept_no_other_bytes_order_or_part_of_it() {
    let mut world = world();
    let [both, first, other] = [&[1, 3][..], &[1], &[2]].map(|asked| world.values(&handles(asked)));
    let with = |ciphertexts: &[u64], from: &Values| Values {
        ciphertexts: handles(ciphertexts).into_iter().map(ciphertext).collect(),
        evidence: from.evidence.clone(),
    };
    for (asked, values) in [
        (&[1][..], with(&[2], &other)),
        (&[1], with(&[2], &first)),
        (&[1], with(&[1], &both)),
        (&[1], with(&[1, 3], &both)),
        (&[1, 3], with(&[1], &first)),
        (&[1, 3], with(&[1, 2], &both)),
        (&[1, 3], with(&[3, 1], &both)),
        (&[3, 1], with(&[1, 3], &both)),
        (&[1], Values::listed(first.ciphertexts.clone())),
    ] {
        assert_eq!(bring(&mut world, asked, values), Err(Refused::NotAccepted));
    }
}

#[test]
fn a_vote_counts_no_more_once_its_operator_has_lost_its_seat() {
    let mut world = world();
    let ask = world.direct(&[1], &[]);
    assert!(world.ask(&ask).is_ok());
    let mut next = Network::clone(&world.network);
    next.operators[0].address = identity(50).address();
    world.network = next.into();
    assert_eq!(world.ask(&ask), Err(Refused::NotAccepted));
}

#[test]
fn a_value_with_a_true_path_needs_no_operator_and_its_root_is_looked_up_once_unless_its_event_was_seen() {
    for has_seen_it in [false, true] {
        let (mut world, (root, values)) = (world(), batch(0));
        world.commit(has_seen_it.then_some(Event::Recorded { batch: BATCH, root }));
        let proved = |asked: &[usize]| Values::proved(asked.iter().map(|&at| values[at].clone()).collect());
        assert!((0..2).all(|_| bring(&mut world, &[1, 3], proved(&[1, 3])).is_ok()));
        assert_eq!(world.roots_asked, usize::from(!has_seen_it));
        assert_eq!(bring(&mut world, &[2], proved(&[2])), Err(Refused::NotAllowed));
    }
}

/// The first of them would open a value that the reader may not read.
#[test]
fn whatever_else_a_gateway_brings_for_a_path_is_refused() {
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
        // The second time, the root is known.
        for _ in 0..2 {
            let beside = Values::proved(vec![truth[3].clone(), value.clone()]);
            assert_eq!(bring(&mut world, &[3, 1], beside), Err(Refused::NotAccepted));
            assert_eq!(
                bring(&mut world, &[1], Values::proved(vec![value.clone()])),
                Err(Refused::NotAccepted)
            );
        }
    }
    let mut short = Values::proved(vec![truth[3].clone()]);
    short.ciphertexts.push(truth[2].ciphertext.clone());
    assert_eq!(bring(&mut world(), &[3, 1], short), Err(Refused::NotAccepted));
}

#[test]
fn a_wrong_vote_that_a_gateway_shows_is_evidence_once_however_often_it_is_shown() {
    let (mut world, voted) = (world(), Digest::of(b"wrong"));
    let lies = [(7, handles(&[1, 3])), (8, handles(&[1]))].map(|(liar, handles)| {
        let proof = world.proofs([liar], Vote { digest: voted, ..true_vote(&handles) }).remove(0);
        let values =
            if liar == 7 { world.values(&handles) } else { Values::proved(vec![batch(0).1.remove(1)]) };
        Accusation { handles, values, voted, proof }
    });
    for _ in 0..2 {
        world.hear(0, &[], &lies).evidence().for_each(|it| world.tally.on_accusation(it));
    }
    let evidence = world.tally.take_evidence();
    let shown: Vec<_> =
        evidence.iter().map(|it| (it.voter(&world.network), it.list.clone(), it.accepted)).collect();
    let [of_list, of_one] = lies.each_ref().map(|it| true_vote(&it.handles).digest);
    assert_eq!(shown, [(Some(7), handles(&[1, 3]), of_list), (Some(8), Vec::new(), of_one)]);
    assert_eq!(world.tally.wrong_votes()[6..10], [0, 1, 1, 0]);
}

#[test]
fn a_gateway_cannot_frame_an_honest_operator_even_with_thirteen_liars() {
    let (mut world, asked) = (world(), handles(&[1]));
    let (honest, forged) = (true_vote(&asked), ciphertext(handle(2)));
    let lie = Vote { digest: Digest::of(&forged), ..honest };
    let (proof, of_another) = (world.proofs([19], honest).remove(0), true_vote(&handles(&[2])));
    let accuse = |values, voted| Accusation { handles: asked.clone(), values, voted, proof: proof.clone() };
    let by_votes =
        Values { ciphertexts: vec![forged.clone()], evidence: Acceptance::Votes(world.proofs(0..13, lie)) };
    let accusations = [
        accuse(world.values(&asked), honest.digest),
        accuse(world.values(&asked), lie.digest),
        accuse(by_votes, honest.digest),
        accuse(Values::listed(vec![forged]), honest.digest),
        accuse(Values::proved(vec![batch(1).1.remove(1)]), honest.digest),
        accuse(world.values(&handles(&[2])), honest.digest),
        Accusation {
            proof: world.proofs([19], of_another).remove(0),
            ..accuse(world.values(&asked), of_another.digest)
        },
    ];
    assert_eq!(world.hear(0, &[], &accusations).evidence().count(), 0);
}
