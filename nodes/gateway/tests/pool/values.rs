//! Old values, which the gateway fetches for the key nodes.

use std::collections::BTreeMap;

use veilpay_gateway::Settings;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::stream::Want;
use veilpay_protocol::{BatchId, Event, Handle, Identity, PermanentGrant, RequestId, Tier};

use crate::world::{FIRM, World, handle, reader};

const BATCH: BatchId = BatchId::new(1, Tier::Covered);

fn value(byte: u8) -> ProvedValue {
    ProvedValue { batch: BATCH, path: vec![7; 1024].into(), ciphertext: vec![byte; 64].into() }
}

/// The reader was granted handle 1, which a checkpoint says is `value(0)`.
fn world() -> (World, Identity) {
    let (mut world, reader) = (World::with_operators(Settings::default(), 20), reader());
    let grant = PermanentGrant { reader: reader.address(), grantor: FIRM, handles: vec![handle(1)] };
    world.commit(vec![Event::GrantedForever(grant)]);
    world.commit(vec![Event::Recorded { batch: BATCH, root: value(0).root(handle(1)).unwrap() }]);
    world.finalize(1);
    (world, reader)
}

fn ask(world: &mut World, reader: &Identity, handles: &[Handle]) -> RequestId {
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
fn brought(world: &World, id: RequestId) -> Vec<Vec<ProvedValue>> {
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
