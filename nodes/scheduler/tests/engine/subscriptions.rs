//! What key nodes want of an operator: its votes, and, once enough of them agree, its haste.

use veilpay_protocol::stream::{MAX_WANTED_HANDLES, WantResults};
use veilpay_protocol::{
    Address, B256, Block, Class, Committee, Computation, Digest, Event, Grantor, Handle, KeyNodeInfo,
    Network, Operation, PermanentGrant, Program, Vote,
};
use veilpay_scheduler::{Listed, MustClose, SubscriptionId, Subscriptions};

use crate::rig::Rig;

fn wants(cancel: &[Handle], add: &[Handle]) -> WantResults {
    WantResults { cancel: cancel.to_vec(), add: add.to_vec(), ..WantResults::default() }
}

/// Nine of thirteen key nodes, each with an open stream.
fn subscribed(class: Class) -> (Subscriptions, [SubscriptionId; 13]) {
    let network = Network {
        chain_id: 1,
        key_nodes: Committee::new(
            9,
            vec![KeyNodeInfo { address: Address::ZERO, sealing_key: B256::ZERO, url: String::new() }; 13],
        ),
        ..Network::default()
    };
    let mut subscriptions = Subscriptions::new(&network, class);
    let streams = std::array::from_fn(|index| subscriptions.open(Some(index)).unwrap());
    (subscriptions, streams)
}

fn handle(number: u64) -> Handle {
    Handle(B256::left_padding_from(&number.to_be_bytes()))
}

fn vote(number: u64) -> Vote {
    Vote { handle: handle(number), digest: Digest(B256::ZERO) }
}

/// Each of `streams` wants `handles`. Returns what is then newly demanded.
fn want(subscriptions: &mut Subscriptions, streams: &[SubscriptionId], handles: &[Handle]) -> Vec<Handle> {
    streams.iter().for_each(|&stream| _ = subscriptions.change(stream, &wants(&[], handles)).unwrap());
    subscriptions.take_demand()
}

#[test]
fn four_of_thirteen_key_nodes_move_nothing_however_often_they_ask_and_a_fifth_does() {
    let (mut subscriptions, mut streams) = subscribed(Class::Covered);
    for _ in 0..3 {
        streams[0] = subscriptions.open(Some(0)).unwrap();
        let stranger = subscriptions.open(None).unwrap();
        assert_eq!(want(&mut subscriptions, &[&streams[..4], &[stranger]].concat(), &[handle(1); 5]), []);
    }
    assert_eq!(want(&mut subscriptions, &streams[12..], &[handle(1), handle(2)]), [handle(1)]);

    let (mut best_effort, streams) = subscribed(Class::BestEffort);
    assert_eq!(want(&mut best_effort, &streams, &[handle(1)]), []);
}

#[test]
fn a_key_node_that_asks_for_everything_loses_only_its_own_demand() {
    let (mut subscriptions, streams) = subscribed(Class::Awaited);
    want(&mut subscriptions, &streams[..4], &[handle(0)]);
    let most: Vec<_> = (1..=Class::Awaited.part_of(MAX_WANTED_HANDLES)).map(handle).collect();
    want(&mut subscriptions, &streams[4..5], &most);
    assert_eq!(subscriptions.change(streams[4], &wants(&[], &[handle(0)])), Err(MustClose));
    subscriptions.close(streams[4]);

    assert_eq!(want(&mut subscriptions, &streams[..4], &[handle(1)]), []);
    assert_eq!(want(&mut subscriptions, &streams[5..6], &[handle(0), handle(2)]), [handle(0)]);
}

#[test]
fn a_vote_goes_once_to_each_stream_that_still_wants_it() {
    let (mut subscriptions, streams) = subscribed(Class::Covered);
    want(&mut subscriptions, &streams[..4], &[handle(1), handle(2)]);
    subscriptions.change(streams[1], &wants(&[handle(1)], &[])).unwrap();
    let newer = subscriptions.open(Some(2)).unwrap();
    assert_eq!(subscriptions.change(streams[2], &wants(&[], &[handle(1)])), Err(MustClose));
    want(&mut subscriptions, &[newer], &[handle(2)]);
    subscriptions.close(streams[2]);

    subscriptions.on_computed(&[vote(1), vote(2), vote(3)]);
    subscriptions.change(streams[3], &wants(&[handle(2)], &[])).unwrap();
    let open = [streams[0], streams[1], newer, streams[3], streams[4]];
    let sent = open.map(|stream| subscriptions.next_votes(stream).unwrap_or_default());
    assert_eq!(sent, [vec![vote(1), vote(2)], vec![vote(2)], vec![vote(2)], vec![vote(1)], vec![]]);

    subscriptions.on_computed(&[vote(1), vote(2)]);
    assert!(open.iter().all(|&stream| subscriptions.next_votes(stream).is_none()));
}

#[test]
fn a_handle_is_looked_up_once_however_many_wait_for_it_and_again_once_nobody_does() {
    let (mut subscriptions, streams) = subscribed(Class::Covered);
    let handles = [1, 2, 3].map(handle);
    let looked_up = streams.map(|stream| subscriptions.change(stream, &wants(&[], &handles)).unwrap());
    assert_eq!(looked_up.concat(), handles);

    subscriptions.on_computed(&[vote(1)]);
    assert!(streams.iter().all(|&stream| subscriptions.next_votes(stream) == Some(vec![vote(1)])));
    streams.iter().for_each(|&stream| _ = subscriptions.change(stream, &wants(&[handle(2)], &[])).unwrap());
    assert_eq!(subscriptions.change(streams[0], &wants(&[], &handles)), Ok(vec![handle(1), handle(2)]));
}

#[test]
fn demand_counts_if_it_comes_before_its_block_and_outlives_a_reorganization() {
    for is_reorganized in [false, true] {
        let (mut rig, (mut subscriptions, streams)) = (Rig::new(1), subscribed(Class::Covered));
        rig.products(1, 1000);
        rig.commit();
        let wanted = rig.emit(1, Operation::Constant(0));
        rig.engine.demand(&want(&mut subscriptions, &streams[..5], &[wanted]));
        let mut commit = |rig: &mut Rig| {
            rig.commit();
            subscriptions.on_block(rig.chain[1].computations().map(|computation| computation.result));
            rig.engine.demand(&subscriptions.take_demand());
        };
        commit(&mut rig);
        if is_reorganized {
            rig.revert();
            rig.emit(1, Operation::Constant(0));
            commit(&mut rig);
        }
        assert!(rig.work_until(|rig| rig.has(wanted)) < 0.2);
        subscriptions.on_computed(&Vec::from_iter(rig.engine.take_results().iter().map(|it| it.vote())));
        assert_eq!(subscriptions.next_votes(streams[0]).unwrap()[0].handle, wanted);
    }
}

#[test]
fn key_nodes_that_stand_by_make_a_demand_only_with_one_that_lacks_the_vote() {
    let (mut subscriptions, streams) = subscribed(Class::Awaited);
    let handles = [1, 2, 3].map(handle);
    want(&mut subscriptions, &streams[12..], &handles[..2]);
    subscriptions.change(streams[12], &wants(&[handle(2)], &[])).unwrap();
    let stand_by = WantResults { stand_by: handles.into(), ..WantResults::default() };
    streams[..12].iter().for_each(|&stream| _ = subscriptions.change(stream, &stand_by).unwrap());
    let stranger = subscriptions.open(None).unwrap();
    assert_eq!(want(&mut subscriptions, &[stranger], &handles), []);
    assert_eq!(subscriptions.take_stragglers_demand(), [handle(1)]);
    assert_eq!(want(&mut subscriptions, &streams[..1], &[handle(3)]), []);
    assert_eq!(subscriptions.take_stragglers_demand(), [handle(3)]);
    // With the fifth that lacks it, an honest one does.
    assert_eq!(want(&mut subscriptions, &streams[1..4], &[handle(3)]), []);
    assert_eq!(want(&mut subscriptions, &streams[4..5], &[handle(3)]), [handle(3)]);
}

#[test]
fn of_a_block_with_very_many_grants_only_payslips_are_listed_and_other_votes_go_to_those_who_want_them() {
    for (granted, listed, sent) in [(16_384, 16_384, None), (16_385, 1, Some(vec![vote(7)]))] {
        let (mut subscriptions, streams) = subscribed(Class::Covered);
        let computation = |n| Computation { result: handle(n), operation: Operation::Constant(n) };
        let computations = (0..granted).map(computation).collect();
        let program = Program { computations, awaited: vec![handle(0)], ..Program::default() };
        let grantor = Grantor { account: Address::ZERO, has_quota: true };
        let grant =
            PermanentGrant { reader: Address::ZERO, grantor, handles: (0..granted).map(handle).collect() };
        let events = vec![Event::Program(program), Event::GrantedForever(grant)];
        subscriptions.expect(&Listed::of(&Block {
            number: 1,
            hash: B256::ZERO,
            parent: B256::ZERO,
            timestamp: 1,
            events,
        }));
        want(&mut subscriptions, &streams[..1], &[handle(7)]);
        subscriptions.on_computed(&Vec::from_iter((0..granted).map(vote)));

        assert!(std::iter::from_fn(|| subscriptions.next_list()).flatten().eq((0..listed).map(vote)));
        assert_eq!([0, 1].map(|at| subscriptions.next_votes(streams[at])), [sent, None]);
    }
}
