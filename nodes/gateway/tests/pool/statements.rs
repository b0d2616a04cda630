//! New requests of several values, whose answers are most of what a gateway receives on payday.

use veilpay_protocol::gateway::Stage;
use veilpay_protocol::stream::{Shares, Want};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Event, PermanentGrant, RequestId};

use crate::world::{FIRM, World, answer_of, handle, reader};

/// Two hundred statements have waited six seconds for finality. Gives the last of them.
fn crowd() -> (World, RequestId) {
    let (mut world, reader, handles) = (World::new(), reader(), vec![handle(1), handle(2)]);
    let grant = PermanentGrant { reader: reader.address(), grantor: FIRM, handles: handles.clone() };
    world.commit(vec![Event::GrantedForever(grant)]);
    let calls: Vec<_> = (0..200).map(|_| world.request_of(&reader, &handles)).collect();
    let ids: Vec<_> = calls.iter().map(|call| world.call(call)).collect();
    world.pass(6_000);
    world.finalize(1);
    (world, ids[199])
}

fn carries(want: &Want) -> bool {
    matches!(want, Want::Direct { delivery, .. } if !delivery.omits_ciphertexts)
}

/// The key nodes that owe an answer, with those that are to send the ciphertexts first; and how many those are.
fn owing(world: &World, id: RequestId) -> (Vec<usize>, usize) {
    let those = |carry: bool| {
        (0..13).filter(move |&at| {
            world.held[at].iter().any(|held| held.id == id && carries(&held.want) == carry)
        })
    };
    (those(true).chain(those(false)).collect(), those(true).count())
}

/// For so long, key nodes answer as they are asked to. The `bad` ones send `lie`, or nothing.
fn play(world: &mut World, id: RequestId, ms: u64, bad: &[usize], lie: Option<&Answer>) -> usize {
    let (right, mut answers) = (answer_of(2, 100), 0);
    for _ in 0..ms / 10 {
        for key_node in 0..13 {
            let Some(answer) = (if bad.contains(&key_node) { lie } else { Some(&right) }) else { continue };
            let Some(held) = world.held[key_node].extract_if(.., |held| held.id == id).next() else {
                continue;
            };
            let mut answer = answer.clone();
            if !carries(&held.want) {
                answer.omit_ciphertexts();
            }
            let push = Shares { answers: vec![(id, answer)], ..Shares::default() };
            world.pool.on_push(key_node, held.lane, push, world.now_ms);
            answers += 1;
        }
        world.pass(10);
    }
    answers
}

#[test]
fn in_a_crowd_nine_key_nodes_answer_a_statement_and_one_sends_its_ciphertexts_however_long_it_waits() {
    let (mut world, id) = crowd();
    world.pass(60_000);
    let (asked, carriers) = owing(&world, id);
    assert_eq!((asked.len(), carriers), (9, 1));
    assert_eq!(play(&mut world, id, 1_000, &[], None), 9);
    assert!(world.is_served(id));
}

#[test]
fn four_bad_key_nodes_cost_a_statement_less_than_a_head_start_even_if_one_was_to_send_its_ciphertexts() {
    let lie = Answer { ciphertexts: vec![vec![1; 64].into(); 2], ..answer_of(2, 100) };
    for (first_bad, lie) in [(0, None), (1, None), (0, Some(&lie)), (1, Some(&lie))] {
        let (mut world, id) = crowd();
        let bad = owing(&world, id).0[first_bad..][..4].to_vec();
        play(&mut world, id, 200, &bad, lie);
        let honest = world.heard[&id].key_nodes.iter().filter(|&&at| !bad.contains(&at.into()));
        assert_eq!(honest.count(), 9);
    }
}

#[test]
fn a_statement_that_five_key_nodes_withhold_is_said_to_lack_key_nodes() {
    let (mut world, id) = crowd();
    let (asked, _) = owing(&world, id);
    play(&mut world, id, 6_000, &asked[..5], None);
    assert_eq!(world.stage(id), Stage::TooFewKeyNodes);

    let (mut world, id) = crowd();
    let (asked, _) = owing(&world, id);
    let all_carriers: Vec<_> = (0..13).filter(|at| !asked[1..].contains(at)).collect();
    play(&mut world, id, 6_000, &all_carriers, None);
    assert_eq!(world.stage(id), Stage::TooFewKeyNodes);
}
