//! When a reader signs, what it signs, and how many calls its reads take.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use axum::Router;
use futures::future::{join_all, try_join_all};
use futures::stream;
use parking_lot::Mutex;
use veilpay_client::Error;
use veilpay_protocol::Address;
use veilpay_protocol::gateway::{Ask, DecryptCall, DecryptLine, MAX_CALL_READS, Problem, ProblemKind};

use crate::read;
use crate::world::{Conduct, Ledger, VALUE, World, held, reader, reads_of, refusal, streamed};

type Calls = Arc<Mutex<Vec<DecryptCall>>>;

/// A gateway that notes its calls, and refuses those that `judge` does.
fn noting(
    world: &Arc<World>,
    judge: impl Fn(&Ask) -> Option<ProblemKind> + Clone + Send + Sync + 'static,
) -> (Router, Calls) {
    let calls = Calls::default();
    let noted = calls.clone();
    let gateway = world.scripted(move |world, call| {
        noted.lock().push(call.clone());
        match judge(&call.ask) {
            Some(kind) => refusal(Problem::new(kind, "scripted")),
            None => held([world.exact_reply(&call, 0, |_| Conduct::Honest)]),
        }
    });
    (gateway, calls)
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[tokio::test]
async fn a_reader_signs_once_for_its_reads_and_gives_each_gateway_only_its_own_ticket() {
    let (world, worker) = (World::new(), reader());
    let [(first, at_first), (second, at_second)] = [(); 2].map(|()| noting(&world, |_| None));
    let client = world.client(Ledger::default(), [first, second]).await;
    try_join_all([(); 4].map(|()| client.decrypt(&worker, &[world.handle]).into_future())).await.unwrap();
    let mut permits = HashSet::new();
    for (place, calls) in [(0, at_first), (1, at_second)] {
        assert!(!calls.lock().is_empty());
        for call in calls.lock().iter() {
            let Ask::Direct(direct) = &call.ask else { panic!("it signed the handles") };
            let admits = |place| direct.ticket.admits(&direct.permit.permit, Address::with_last_byte(place));
            assert!(admits(place) && !admits(1 - place));
            permits.insert(direct.permit);
        }
    }
    assert_eq!(permits.len(), 1);
}

#[tokio::test]
async fn a_reader_signs_its_handles_only_if_the_ledger_says_that_no_permanent_grant_covers_them() {
    let world = World::new();
    let wants_a_request = |ask: &Ask| matches!(ask, Ask::Direct(_)).then_some(ProblemKind::Denied);
    let ledger = Ledger { timestamp: now_s(), ..Ledger::default() };
    let (gateway, _) = noting(&world, wants_a_request);
    read(&world.client(Ledger { is_revocable: true, ..ledger }, [gateway]).await, &world).await.unwrap();

    let (prying, calls) = noting(&world, wants_a_request);
    let client = world.client(ledger, [prying, world.honest_gateway()]).await;
    try_join_all([read(&client, &world), read(&client, &world)]).await.unwrap();
    assert!(!calls.lock().is_empty() && calls.lock().iter().all(|call| matches!(call.ask, Ask::Direct(_))));
}

#[tokio::test]
async fn a_reader_whose_clock_is_far_off_either_way_reads_by_the_ledgers() {
    const YEAR_2100: u64 = 4_102_444_800;
    let world = World::new();
    for timestamp in [now_s() - 86_400, now_s() - 600, now_s() + 7_200, YEAR_2100] {
        let (gateway, _) = noting(&world, move |ask| {
            let counts = match ask {
                Ask::Direct(direct) => direct.permit.permit.is_current(timestamp),
                Ask::Ledger(signed) => signed.request.expiry >= timestamp,
            };
            (!counts).then_some(ProblemKind::Expired)
        });
        let client = world.client(Ledger { timestamp, ..Ledger::default() }, [gateway]).await;
        read(&client, &world).await.unwrap();
        client.separate().decrypt(&reader(), &[world.handle]).via_ledger().await.unwrap();
    }
}

#[tokio::test]
async fn a_reader_signs_again_once_the_block_that_its_permit_names_is_too_old() {
    static IS_AWAKE: AtomicBool = AtomicBool::new(false);
    let (world, first) = (World::new(), Arc::new(std::sync::OnceLock::new()));
    let (gateway, calls) = noting(&world, move |ask| {
        let Ask::Direct(direct) = ask else { panic!("it signed the handles") };
        IS_AWAKE.store(true, Ordering::SeqCst);
        let named = direct.permit.permit.block();
        (named == *first.get_or_init(|| named)).then_some(ProblemKind::Expired)
    });
    let ledger = Ledger { timestamp: now_s(), wakes: Some(&IS_AWAKE), ..Ledger::default() };
    read(&world.client(ledger, [gateway]).await, &world).await.unwrap();
    assert_eq!(calls.lock().len(), 2);
}

#[tokio::test]
async fn many_reads_of_one_reader_share_calls_and_each_has_its_own_outcome() {
    const READS: usize = 300;
    let (world, worker, calls) = (World::new(), reader(), Calls::default());
    let noted = calls.clone();
    let gateway = world.scripted(move |world, call| {
        noted.lock().push(call.clone());
        let line = |(place, read): (usize, &veilpay_protocol::Read)| match read.handles[0] == world.handle {
            true => world.exact_reply(&call, place as u8, |_| Conduct::Honest).into(),
            false => DecryptLine::Problem(Problem {
                read: Some(place as u8),
                ..Problem::new(ProblemKind::Denied, "")
            }),
        };
        streamed(stream::iter(Vec::from_iter(reads_of(&call).iter().enumerate().rev().map(line))))
    });
    let client = world.client(Ledger { denies: true, ..Ledger::default() }, [gateway]).await;
    let handle =
        |number| if number % 50 == 20 { veilpay_protocol::Handle(Default::default()) } else { world.handle };
    let reads = (0..READS).map(|number| client.decrypt(&worker, &[handle(number)]).grants([]).into_future());
    for (number, outcome) in join_all(reads).await.into_iter().enumerate() {
        match outcome {
            Ok(opened) => assert_eq!((handle(number), opened.values[0].value), (world.handle, VALUE.into())),
            Err(error) => {
                assert!(handle(number) != world.handle && matches!(error, Error::Denied), "{error}")
            }
        }
    }
    let sizes: Vec<_> = calls.lock().iter().map(|call| reads_of(call).len()).collect();
    assert_eq!(sizes.iter().sum::<usize>(), READS);
    assert!(sizes.len() < READS / 10 && sizes.iter().all(|&size| size <= MAX_CALL_READS), "{sizes:?}");
}
