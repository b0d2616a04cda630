//! What gateways want of an operator: its votes, and its haste.

use veilpay_protocol::stream::{MAX_WANTED_HANDLES, WantResults};
use veilpay_protocol::{
    B256, Block, Class, Computation, Digest, Event, Handle, Operation, Program, Seat, Vote, list_name,
};
use veilpay_scheduler::{Demand, Listed, MustClose, SubscriptionId, Subscriptions};

use crate::rig::Rig;

const SLOTS: u64 = 2;

/// Three gateways, each with an open stream.
fn subscribed(class: Class) -> (Subscriptions, [SubscriptionId; 3]) {
    let mut subscriptions = Subscriptions::new(class, SLOTS);
    let streams = std::array::from_fn(|index| subscriptions.open(Some(Seat::Gateway(index))));
    (subscriptions, streams)
}

fn handle(number: u64) -> Handle {
    Handle(B256::left_padding_from(&number.to_be_bytes()))
}

fn handles(numbers: impl IntoIterator<Item = u64>) -> Vec<Handle> {
    numbers.into_iter().map(handle).collect()
}

fn vote(number: u64) -> Vote {
    Vote { handle: handle(number), digest: Digest::of(&number.to_be_bytes()) }
}

fn each(numbers: impl IntoIterator<Item = u64>) -> WantResults {
    WantResults { cancel: Vec::new(), add: numbers.into_iter().map(|number| handles([number])).collect() }
}

fn cancel(numbers: &[u64]) -> WantResults {
    WantResults { cancel: vec![list_name(&handles(numbers.to_vec()))], add: Vec::new() }
}

/// What is then newly demanded.
fn want(subscriptions: &mut Subscriptions, stream: SubscriptionId, wants: WantResults) -> Demand {
    subscriptions.change(stream, wants).unwrap();
    subscriptions.take_demand()
}

/// A block that computes handles 0 to 99, and marks these.
fn marking(numbers: impl IntoIterator<Item = u64>) -> Listed {
    let computations =
        (0..100).map(|it| Computation { result: handle(it), operation: Operation::Constant(it) });
    let program =
        Program { computations: computations.collect(), awaited: handles(numbers), ..Program::default() };
    let events = vec![Event::Program(program)];
    Listed::of(&Block { number: 1, hash: B256::ZERO, parent: B256::ZERO, timestamp: 0, events })
}

#[test]
fn only_gateways_make_a_demand_and_never_for_best_effort_but_anyone_gets_its_votes() {
    for (class, seat, is_demand) in [
        (Class::Awaited, Some(Seat::Gateway(0)), true),
        (Class::Covered, Some(Seat::Gateway(0)), true),
        (Class::BestEffort, Some(Seat::Gateway(0)), false),
        (Class::Awaited, Some(Seat::KeyNode(0)), false),
        (Class::Covered, None, false),
    ] {
        let mut subscriptions = Subscriptions::new(class, SLOTS);
        let stream = subscriptions.open(seat);
        assert_eq!(want(&mut subscriptions, stream, each([1])).of_readers.len(), usize::from(is_demand));
        subscriptions.on_block(handles([1]).into_iter());
        assert_eq!(subscriptions.take_demand().of_readers.len(), usize::from(is_demand));
        subscriptions.on_computed(&[vote(1)]);
        assert_eq!(subscriptions.next_votes(stream), Some(vec![vote(1)]));
    }
}

#[test]
fn a_gateway_that_asks_for_everything_loses_only_its_own_demand_however_many_streams_it_has() {
    let (mut subscriptions, [greedy, honest, _]) = subscribed(Class::Awaited);
    let (second, most) =
        (subscriptions.open(Some(Seat::Gateway(0))), Class::Awaited.part_of(MAX_WANTED_HANDLES));
    subscriptions.change(greedy, each(0..most)).unwrap();
    assert_eq!(subscriptions.change(second, each([most])), Err(MustClose));
    subscriptions.change(honest, each([1])).unwrap();
    subscriptions.close(greedy);
    assert_eq!((subscriptions.take_demand().of_readers, subscriptions.wanted()), (handles([1]), 1));
    for list in [Vec::new(), handles(0..33)] {
        assert_eq!(
            subscriptions.change(second, WantResults { cancel: Vec::new(), add: vec![list] }),
            Err(MustClose)
        );
    }
}

#[test]
fn a_list_gets_one_vote_once_all_of_it_is_computed_on_each_stream_that_still_wants_it() {
    let (mut subscriptions, streams) = subscribed(Class::Covered);
    let list = WantResults { cancel: Vec::new(), add: vec![handles([1, 2, 1]); 2] };
    streams.iter().for_each(|&stream| drop(subscriptions.change(stream, list.clone()).unwrap()));
    subscriptions.on_computed(&[vote(1), vote(3)]);
    subscriptions.change(streams[1], cancel(&[1, 2, 1])).unwrap();
    assert!(!subscriptions.has_votes());
    subscriptions.on_computed(&[vote(2), vote(2)]);
    subscriptions.change(streams[2], cancel(&[1, 2, 1])).unwrap();
    let on_list = Vote::on_list(&list.add[0], &[1, 2, 1].map(|it| vote(it).digest));
    assert_eq!(streams.map(|it| subscriptions.next_votes(it)), [Some(vec![on_list]), None, None]);
    assert!(!subscriptions.has_votes() && subscriptions.wanted() == 0 && on_list.handle.limbs() == 0);
}

#[test]
fn a_handle_is_looked_up_once_however_many_wait_for_it_and_again_once_nobody_does() {
    let (mut subscriptions, streams) = subscribed(Class::Covered);
    assert_eq!(streams.map(|it| subscriptions.change(it, each([1])).unwrap().len()), [1, 0, 0]);
    streams.iter().for_each(|&stream| drop(subscriptions.change(stream, cancel(&[1]))));
    assert_eq!((subscriptions.take_demand(), subscriptions.wanted()), (Demand::default(), 0));
    assert_eq!(subscriptions.change(streams[0], each([1])), Ok(handles([1])));
}

#[test]
fn demand_counts_again_with_each_block_that_has_its_handle_for_as_long_as_it_is_wanted() {
    let (mut subscriptions, [stream, ..]) = subscribed(Class::Awaited);
    want(&mut subscriptions, stream, each([1, 2]));
    for expected in [handles([1]), handles([1]), Vec::new()] {
        expected.is_empty().then(|| subscriptions.change(stream, cancel(&[1])));
        subscriptions.on_block(handles([1, 3]).into_iter());
        assert_eq!(subscriptions.take_demand().of_readers, expected);
    }
}

#[test]
fn each_gateway_has_an_allowance_for_marks_from_before_the_operator_caught_up_and_needs_none_for_new_ones() {
    for class in [Class::Awaited, Class::Covered] {
        let (mut subscriptions, [bad, honest, _]) = subscribed(class);
        subscriptions.expect(&marking(0..50), false);
        subscriptions.expect(&marking(50..80), true);
        let demand = want(&mut subscriptions, bad, each((0..40).chain(50..100)));
        assert_eq!(
            (demand.of_readers, demand.of_stragglers),
            (handles((0..16).chain(50..100)), handles(16..40))
        );
        assert_eq!(want(&mut subscriptions, honest, each([39, 40])).of_readers, handles([39, 40]));
        subscriptions.expect(&marking([]), true);
        assert_eq!(want(&mut subscriptions, bad, each(41..50)).of_readers, handles(41..41 + SLOTS));
    }
}

#[test]
fn only_marked_results_are_listed_and_whoever_wants_one_gets_its_own_vote_too() {
    for (class, listed) in [(Class::Awaited, Some(vec![vote(1)])), (Class::Covered, None)] {
        let (mut subscriptions, [stream, ..]) = subscribed(class);
        subscriptions.expect(&marking([1]), true);
        want(&mut subscriptions, stream, each([1, 2]));
        subscriptions.on_computed(&[vote(1), vote(2), vote(3), vote(1)]);
        assert_eq!([subscriptions.next_list(), subscriptions.next_list()], [listed, None]);
        assert_eq!(subscriptions.next_votes(stream), Some(vec![vote(1), vote(2)]));
    }
}

#[test]
fn demand_counts_if_it_comes_before_its_block_and_outlives_a_reorganization() {
    for is_reorganized in [false, true] {
        let (mut rig, (mut subscriptions, [stream, ..])) = (Rig::new(1), subscribed(Class::Covered));
        rig.products(1, 1000);
        rig.commit();
        let wanted = rig.emit(1, Operation::Constant(0));
        let wants = WantResults { cancel: Vec::new(), add: vec![vec![wanted]] };
        rig.engine.demand(&want(&mut subscriptions, stream, wants).of_readers);
        let mut commit = |rig: &mut Rig| {
            rig.commit();
            subscriptions.on_block(rig.chain[1].computations().map(|computation| computation.result));
            rig.engine.demand(&subscriptions.take_demand().of_readers);
        };
        commit(&mut rig);
        if is_reorganized {
            rig.revert();
            rig.emit(1, Operation::Constant(0));
            commit(&mut rig);
        }
        assert!(rig.work_until(|rig| rig.has(wanted)) < 0.2);
        subscriptions.on_computed(&Vec::from_iter(rig.engine.take_results().iter().map(|it| it.vote())));
        assert_eq!(subscriptions.next_votes(stream).unwrap()[0].handle, wanted);
    }
}
