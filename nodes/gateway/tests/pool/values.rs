//! Old values, which the gateway fetches for the key nodes.

use std::collections::BTreeMap;

use veilpay_gateway::Settings;
use veilpay_gateway::pool::Lane;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::gateway::{DecryptCall, Stage};
use veilpay_protocol::stream::{Refused, Shares, Want};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Address, BatchId, Event, Grantor, Handle, Identity, PermanentGrant, RequestId, Tier};

use crate::world::{FIRM, OTHER_FIRM, World, answer_of, handle, permanent, reader};

const BATCH: BatchId = BatchId::new(1, Tier::Covered);

pub fn value(byte: u8) -> ProvedValue {
    ProvedValue { batch: BATCH, path: vec![7; 1024].into(), ciphertext: vec![byte; 64].into() }
}

/// The reader was granted handle 1, which a checkpoint says is `value(0)`.
pub fn world() -> (World, Identity) {
    let (mut world, reader) = (World::with_operators(Settings::default(), 20), reader());
    let grant = PermanentGrant { reader: reader.address(), grantor: FIRM, handles: vec![handle(1)] };
    world.commit(vec![Event::GrantedForever(grant)]);
    world.commit(vec![Event::Recorded { batch: BATCH, root: value(0).root(handle(1)).unwrap() }]);
    world.finalize(1);
    (world, reader)
}

pub fn ask(world: &mut World, reader: &Identity, handles: &[Handle]) -> RequestId {
    let call = world.request_of(reader, handles);
    world.call(&call)
}

/// Answers calls for as long as they come, and says who got them.
fn serve(world: &mut World, reply: impl Fn(usize) -> Option<ProvedValue>) -> Vec<usize> {
    let mut called = Vec::new();
    world.pass(10);
    while let Some(mut fetch) = world.fetches.pop() {
        called.push(fetch.operator);
        fetch.set_reply(vec![reply(fetch.operator); fetch.handles.len()]);
        world.pool.on_fetched(fetch, &BTreeMap::new(), world.now_ms);
        world.pass(10);
    }
    called
}

/// What each key node that holds the request was given with it.
pub fn brought(world: &World, id: RequestId) -> Vec<Vec<ProvedValue>> {
    let wants = world.held.iter().flatten().filter(|held| held.id == id);
    wants
        .map(|held| match &held.want {
            Want::Direct { delivery, .. } => delivery.values.clone(),
            other => panic!("{other:?}"),
        })
        .collect()
}

#[test]
fn a_value_is_fetched_once_and_no_forgery_is_passed_on_or_asked_for_again() {
    let (mut world, reader) = world();
    for expected in [vec![0, 1, 2], vec![2]] {
        let id = ask(&mut world, &reader, &[handle(1)]);
        assert_eq!(
            serve(&mut world, |operator| (operator != 1).then(|| value(u8::from(operator == 0)))),
            expected
        );
        assert_eq!(brought(&world, id), vec![[value(0)]; 13]);
    }
}

#[test]
fn a_request_goes_on_without_its_values_if_operators_lack_them_or_are_silent() {
    let (mut world, reader) = world();
    let id = ask(&mut world, &reader, &[handle(1)]);
    assert_eq!(serve(&mut world, |_| None).len(), 3);
    assert_eq!(brought(&world, id), vec![[]; 13]);

    let ids: Vec<_> = (0..10).map(|_| (world.pass(10), ask(&mut world, &reader, &[handle(1)])).1).collect();
    world.pass(1_210);
    assert!(ids.iter().all(|&id| brought(&world, id) == vec![[]; 13]));
    serve(&mut world, |_| Some(value(0)));
    assert_eq!(world.held[0].len(), 11, "a late reply had a request sent again");
}

#[test]
fn neither_a_payslip_nor_a_value_without_a_checkpoint_waits_for_an_operator() {
    let (mut world, reader) = world();
    let (_, payslip) = world.pay_to(&reader, handle(2));
    world.call(&payslip);
    ask(&mut world, &reader, &[handle(0), handle(2)]);
    assert_eq!((serve(&mut world, |_| None).len(), world.held[0].len()), (0, 2));
}

/// The world holds each message to its bound in bytes.
#[test]
fn a_burst_of_the_largest_requests_fits_its_messages() {
    let (mut world, reader) = world();
    let ids: Vec<_> = (0..100).map(|_| ask(&mut world, &reader, &[handle(1); 32])).collect();
    serve(&mut world, |_| Some(value(0)));
    assert!(ids.iter().all(|&id| brought(&world, id)[0].len() == 32));
}

fn carriers(world: &World) -> Vec<usize> {
    let carries = |want: &Want| matches!(want, Want::Direct { delivery, .. } if !delivery.omits_ciphertexts);
    (0..13).filter(|&key_node| carries(&world.held[key_node][0].want)).collect()
}

fn bare_answer() -> Answer {
    let mut answer = answer_of(1, 100);
    answer.omit_ciphertexts();
    answer
}

#[test]
fn no_key_node_sends_back_a_value_that_the_gateway_brought() {
    let (mut world, reader) = world();
    let id = ask(&mut world, &reader, &[handle(1)]);
    serve(&mut world, |_| Some(value(0)));
    assert_eq!(carriers(&world), [0; 0]);
    world.conclude(0..9, &Ok(bare_answer()));
    let groups = world.pool.next_update(id, &mut Default::default()).unwrap().answers;
    assert_eq!((&groups[0].ciphertexts[0].0, groups[0].shares.len()), (&value(0).ciphertext, 9));
}

#[test]
fn five_key_nodes_send_a_new_value_and_one_honest_one_among_them_is_enough() {
    let (mut world, _) = world();
    let (_, payslip) = world.pay(handle(2));
    let id = world.call(&payslip);
    world.pass(10);
    world.connect(4, u64::MAX);
    world.pass(10);
    assert_eq!(carriers(&world), [0, 1, 2, 3, 4]);
    world.conclude((0..3).chain(5..13), &Ok(bare_answer()));
    world.conclude([3], &Ok(Answer { ciphertexts: vec![value(1).ciphertext], ..answer_of(1, 100) }));
    assert!(!world.is_served(id));
    world.answer([4]);
    let groups = world.pool.next_update(id, &mut Default::default()).unwrap().answers;
    assert!(world.is_served(id));
    assert_eq!((&groups[0].ciphertexts[0].0, groups[0].shares.len()), (&value(0).ciphertext, 9));
}

/// Thirty old values are under way at once. Gives one of them, and the key nodes that hold it.
fn under_load() -> (World, Identity, RequestId, Vec<usize>) {
    let (mut world, reader) = world();
    let ids: Vec<_> = (0..30).map(|_| ask(&mut world, &reader, &[handle(1)])).collect();
    serve(&mut world, |_| Some(value(0)));
    world.pass(10);
    let asked = (0..13).filter(|&key_node| world.asked_of(key_node).contains(&ids[0])).collect();
    (world, reader, ids[0], asked)
}

#[test]
fn under_load_an_old_value_goes_to_nine_key_nodes_and_no_further_if_its_reader_is_satisfied() {
    let (mut world, _, id, asked) = under_load();
    assert_eq!(asked.len(), 9);
    world.conclude(asked, &Ok(bare_answer()));
    world.pass(100);
    assert!(world.is_served(id));
    world.pool.close(id);
    world.pass(2_000);
    assert!(brought(&world, id).is_empty());
}

#[test]
fn key_nodes_that_are_all_slow_are_not_given_more_work() {
    let (mut world, _, id, _) = under_load();
    world.pass(4_000);
    assert_eq!(brought(&world, id).len(), 9);
    world.pass(1_000);
    assert_eq!(brought(&world, id).len(), 13);
}

#[test]
fn key_nodes_that_lie_or_withhold_cost_an_old_value_less_than_a_head_start() {
    for answering in [5, 9] {
        let (mut world, _, id, asked) = under_load();
        world.conclude(asked.iter().copied().take(answering), &Ok(bare_answer()));
        world.pass(160);
        let mut rest = (0..13).filter(|key_node| !asked.contains(key_node));
        assert!(rest.all(|key_node| world.asked_of(key_node).contains(&id)));
    }
}

#[test]
fn a_straggler_is_replaced_by_one_key_node_and_the_rest_are_asked_if_the_reader_still_stays() {
    let (mut world, _, id, asked) = under_load();
    let spares = |world: &World| -> Vec<_> {
        (0..13).filter(|at| !asked.contains(at) && world.asked_of(*at).contains(&id)).collect()
    };
    world.conclude(asked[1..].iter().copied(), &Ok(bare_answer()));
    world.pass(160);
    let first = spares(&world);
    assert_eq!(first.len(), 1);
    world.conclude(first, &Ok(bare_answer()));
    assert!(world.is_served(id) && spares(&world).is_empty());
    world.pass(250);
    assert_eq!(spares(&world).len(), 3);
}

#[test]
fn overdue_hedged_calls_go_on_at_a_limited_rate_and_tenants_take_turns_at_that() {
    let (mut world, reader) = world();
    (10..23).for_each(|firm| _ = of_a_small_firm(&mut world, firm, 0));
    serve(&mut world, |_| Some(value(0)));
    world.pass(310);
    let crowd: Vec<_> = (0..1_000)
        .map(|_| {
            let call = DecryptCall { hedge: 1, ..world.request_of(&reader, &[handle(1)]) };
            world.call(&call)
        })
        .collect();
    let modest = of_a_small_firm(&mut world, 99, 1);
    world.pass(4_900);
    for _ in 0..10 {
        world.pass(10);
        for mut fetch in std::mem::take(&mut world.fetches) {
            fetch.set_reply(vec![Some(value(0)); fetch.handles.len()]);
            world.pool.on_fetched(fetch, &BTreeMap::new(), world.now_ms);
        }
        world.pass(10);
    }
    assert_eq!(brought(&world, modest).len(), 9);
    let gone_on = crowd.iter().filter(|&&id| !brought(&world, id).is_empty()).count();
    assert!((10..30).contains(&gone_on), "{gone_on} in a tenth of a second");
}

#[test]
fn a_hedged_call_waits_for_its_own_flows_older_requests_but_five_seconds_at_most() {
    for (are_answered, wait_ms, asked) in [(true, 320, 13), (false, 4_020, 9)] {
        let (mut world, reader, ..) = under_load();
        world.pass(400);
        let call = DecryptCall { hedge: 1, ..world.request_of(&reader, &[handle(1)]) };
        let id = world.call(&call);
        world.pass(1_000);
        assert!(world.fetches.is_empty() && brought(&world, id).is_empty());
        if are_answered {
            world.conclude(0..13, &Ok(bare_answer()));
        }
        world.pass(wait_ms);
        serve(&mut world, |_| Some(value(0)));
        assert_eq!(brought(&world, id).len(), asked);
    }
}

#[test]
fn a_hedged_call_does_not_wait_for_another_tenants_requests() {
    let (mut world, reader, ..) = under_load();
    let grant = PermanentGrant { reader: reader.address(), grantor: OTHER_FIRM, handles: vec![handle(2)] };
    world.commit(vec![Event::GrantedForever(grant)]);
    world.finalize(3);
    world.pass(400);
    let call = DecryptCall { hedge: 2, ..world.request_of(&reader, &[handle(2)]) };
    let id = world.call(&call);
    world.pass(10);
    assert_eq!(brought(&world, id).len(), 13);
}

/// A call for an old value of a small firm, which nobody else reads.
fn of_a_small_firm(world: &mut World, firm: u8, hedge: u8) -> RequestId {
    let call = DecryptCall { hedge, ..world.request() };
    let id = world.call(&call);
    world.screen(permanent(Grantor { account: Address::repeat_byte(firm), has_quota: true }));
    id
}

#[test]
fn a_hedged_call_waits_while_many_tenants_first_calls_are_slow_but_five_seconds_at_most() {
    for (have_values, are_answered) in [(true, true), (true, false), (false, false)] {
        let (mut world, _) = world();
        (10..23).for_each(|firm| _ = of_a_small_firm(&mut world, firm, 0));
        if have_values {
            serve(&mut world, |_| Some(value(0)));
        }
        world.pass(310);
        let id = of_a_small_firm(&mut world, 99, 1);
        serve(&mut world, |_| Some(value(0)));
        world.pass(1_000);
        assert!(world.fetches.is_empty() && brought(&world, id).is_empty());
        if are_answered {
            world.conclude(0..13, &Ok(bare_answer()));
        }
        world.pass(if are_answered { 310 } else { 4_000 });
        serve(&mut world, |_| Some(value(0)));
        assert!(brought(&world, id).len() >= 9);
    }
}

#[test]
fn a_hedged_call_waits_neither_for_a_few_tenants_nor_for_other_tenants_hedged_calls() {
    for (firms, hedge) in [(12, 0), (30, 1)] {
        let (mut world, _) = world();
        (0..60).for_each(|n| _ = of_a_small_firm(&mut world, 10 + n % firms, hedge));
        serve(&mut world, |_| Some(value(0)));
        world.pass(400);
        let id = of_a_small_firm(&mut world, 99, 1);
        serve(&mut world, |_| Some(value(0)));
        assert!(brought(&world, id).len() >= 9);
    }
}

#[test]
fn an_old_grant_is_sought_well_before_the_final_block_unless_key_nodes_deny_it_there() {
    let mut world = World::new();
    world.commit_empty(73);
    world.finalize(67);
    let named = |world: &World| match world.held[0][0].want {
        Want::Direct { block, .. } => block,
        ref other => panic!("{other:?}"),
    };
    world.open(permanent(FIRM));
    assert_eq!(named(&world), 3);
    world.conclude(0..13, &Err(Refused::NotAllowed));
    world.pass(300);
    world.screen(permanent(FIRM));
    assert_eq!(named(&world), 73);
}

#[test]
fn a_key_node_that_was_late_is_spared_for_two_seconds() {
    let (mut world, reader, _, asked) = under_load();
    let late = asked[0];
    world.conclude((0..13).filter(|&key_node| key_node != late), &Ok(bare_answer()));
    world.pass(160);
    let mut given_after = |wait_ms| {
        world.pass(wait_ms);
        let ids: Vec<_> = (0..40).map(|_| ask(&mut world, &reader, &[handle(1)])).collect();
        serve(&mut world, |_| Some(value(0)));
        assert!(ids.iter().all(|&id| brought(&world, id).len() == 9));
        ids.iter().filter(|id| world.asked_of(late).contains(id)).count()
    };
    assert_eq!(given_after(0), 0);
    assert!(given_after(2_000) > 0);
}

#[test]
fn only_a_key_nodes_first_answer_to_what_it_was_asked_earns_it_time() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    let earned = |world: &mut World| {
        let answers = [id, id, RequestId::ZERO].map(|id| (id, answer_of(1, 100))).to_vec();
        world.pool.on_push(0, Lane::Narrow, Shares { answers, ..Shares::default() }, world.now_ms)
    };
    assert_eq!(earned(&mut world), 16);
    world.connect(0, u64::MAX);
    world.pass(10);
    assert_eq!((world.asked_of(0), earned(&mut world)), (vec![id], 0));
}

#[test]
fn if_all_that_were_to_send_a_value_are_silent_the_others_are_asked_for_it_once() {
    let (mut world, _) = world();
    let (block, payslip) = world.pay(handle(2));
    let id = world.call(&payslip);
    world.finalize(block.number);
    world.conclude(5..13, &Ok(bare_answer()));
    world.pass(1_000);
    assert_eq!(carriers(&world), Vec::from_iter(0..13));
    world.answer([5]);
    let update = world.pool.next_update(id, &mut Default::default()).unwrap();
    assert_eq!((update.stage, update.answers[0].shares.len()), (Stage::TooFewKeyNodes, 8));
    let told = world.told;
    world.pass(60_000);
    assert_eq!(world.told, told);
}

#[test]
fn reads_that_turn_out_to_wait_for_operators_hold_no_hedged_call_for_an_old_value() {
    let (mut world, _) = world();
    (10..23).for_each(|firm| _ = of_a_small_firm(&mut world, firm, 0));
    // They are late before it is known that they have no checkpoint.
    world.pass(310);
    serve(&mut world, |_| None);
    world.pass(60_000);
    let id = of_a_small_firm(&mut world, 99, 1);
    serve(&mut world, |_| Some(value(0)));
    assert!(brought(&world, id).len() >= 9);
}
