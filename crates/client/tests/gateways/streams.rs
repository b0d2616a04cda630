//! Replies that are late, long, or endless, and when the reader hangs up.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, advance, pause, resume};
use veilpay_client::Waiting;
use veilpay_protocol::MAX_REQUEST_HANDLES;
use veilpay_protocol::gateway::{DecryptCall, DecryptLine, DecryptUpdate, Problem, ProblemKind, Stage};

use crate::read;
use crate::world::{Conduct, Ledger, VALUE, World, held, reader, refusal, streamed};

/// A gateway that gives its first call this reply, and serves the later ones. It notes when each came.
fn at_first(
    world: &Arc<World>,
    reply: impl Fn(&World, DecryptCall) -> Response + Clone + Send + Sync + 'static,
) -> (axum::Router, Arc<Mutex<Vec<Instant>>>) {
    let calls = Arc::new(Mutex::new(Vec::new()));
    let noted = calls.clone();
    let gateway = world.scripted(move |world, call| {
        let mut calls = noted.lock();
        calls.push(Instant::now());
        if calls.len() == 1 { reply(world, call) } else { held([world.reply(&call, |_| Conduct::Honest)]) }
    });
    (gateway, calls)
}

#[tokio::test]
async fn a_reply_is_taken_however_late_it_is_and_costs_one_call() {
    let (world, is_due) = (World::new(), Arc::new(Notify::new()));
    let due = is_due.clone();
    let (gateway, calls) = at_first(&world, move |world, call| {
        let (due, reply) = (due.clone(), world.reply(&call, |_| Conduct::Honest));
        let late = stream::once(async move {
            due.notified().await;
            reply
        });
        streamed(stream::iter([world.at(Stage::Computing)]).chain(late))
    });
    let client = world.client(Ledger::default(), [gateway]).await;
    let (report, mut reports) = mpsc::unbounded_channel();
    let request = client.decrypt(&reader(), &[world.handle]).timeout(Duration::MAX);
    let opening = tokio::spawn(request.on_progress(move |waiting| _ = report.send(waiting)).into_future());
    assert_eq!(reports.recv().await, Some(Waiting::Computation));

    // Between steps the connection's pings must get through, as they would in real time.
    for _ in 0..600 {
        pause();
        advance(Duration::from_millis(250)).await;
        resume();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    is_due.notify_one();
    assert_eq!(opening.await.unwrap().unwrap().values[0].value, VALUE.into());
    assert_eq!(calls.lock().len(), 1);
}

#[tokio::test]
async fn a_key_node_that_lied_and_was_repaired_counts_again_within_one_call() {
    let world = World::new();
    for lie in [Conduct::WrongShare, Conduct::WrongCiphertext] {
        // With eight honest answers beside it the lie is found out first. With seven it is still held.
        for honest in [8, 7] {
            let gateway = world.scripted(move |world, call| {
                let before = |node| match node {
                    0 => lie,
                    _ if node <= honest => Conduct::Honest,
                    _ => Conduct::Down,
                };
                let only = |one| move |node| if node == one { Conduct::Honest } else { Conduct::Down };
                let first = DecryptUpdate { stage: Stage::TooFewKeyNodes, ..world.reply(&call, before) };
                held([first, world.reply(&call, only(0)), world.reply(&call, only(8))])
            });
            let client = world.client(Ledger::default(), [gateway]).await;
            assert!(read(&client, &world).await.unwrap().key_nodes.contains(&0));
            assert_eq!(client.lying_key_nodes(), [0]);
        }
    }
}

#[tokio::test]
async fn a_gateway_that_streams_lines_without_end_or_one_line_without_end_is_left() {
    let world = World::new();
    let lines = |world: &World, _| streamed(stream::repeat(world.at(Stage::Computing)));
    let one_line = |_: &World, _| {
        let longest_head = stream::iter([vec![0, 255, 255, 255]]);
        Body::from_stream(longest_head.chain(stream::pending()).map(std::io::Result::Ok)).into_response()
    };
    // It is the only gateway, so the request opens only if the client hangs up and calls again.
    for (gateway, calls) in [at_first(&world, lines), at_first(&world, one_line)] {
        read(&world.client(Ledger::default(), [gateway]).await, &world).await.unwrap();
        assert_eq!(calls.lock().len(), 2);
    }
}

/// Judging them would hash each one for each key node, while the other gateways' lines wait.
#[tokio::test]
async fn a_line_with_more_ciphertexts_than_any_request_has_ends_its_call_unjudged() {
    let world = World::new();
    let (gateway, calls) = at_first(&world, |world, call| {
        let mut line = world.reply(&call, |_| Conduct::Honest);
        line.answers[0].ciphertexts.resize(MAX_REQUEST_HANDLES + 1, Default::default());
        held([line])
    });
    // The line's other answers would have opened the request.
    read(&world.client(Ledger::default(), [gateway]).await, &world).await.unwrap();
    assert_eq!(calls.lock().len(), 2);
}

#[tokio::test]
async fn a_refusal_that_says_when_to_come_back_is_obeyed_before_the_first_line_and_after_it() {
    const PAUSE_MS: u64 = 1_000;
    let limit = || Problem { retry_after_ms: Some(PAUSE_MS), ..Problem::new(ProblemKind::RateLimited, "") };
    let world = World::new();
    let at_once = at_first(&world, move |_, _| refusal(limit()));
    let later = at_first(&world, move |world, _| {
        streamed(stream::iter([DecryptLine::Update(world.at(Stage::Queued)), DecryptLine::Problem(limit())]))
    });
    let bare =
        |status: StatusCode| at_first(&world, move |_, _| (status, [("retry-after", "1")]).into_response());
    let bare = [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE].map(bare);
    for (gateway, calls) in [at_once, later].into_iter().chain(bare) {
        read(&world.client(Ledger::default(), [gateway]).await, &world).await.unwrap();
        let [first, second] = calls.lock()[..] else { panic!("not two calls") };
        assert!(second - first >= Duration::from_millis(PAUSE_MS));
    }
}

/// A search can be long, and the gateway has nothing more to do.
#[tokio::test]
async fn the_reader_hangs_up_before_it_decodes() {
    let (world, (hang_up, mut hang_ups)) = (World::new(), mpsc::unbounded_channel());
    let gateway = world.scripted(move |world, call| {
        let reply = world.reply(&call, |node| if node == 0 { Conduct::WrongShare } else { Conduct::Honest });
        let (lines, mut body) = mpsc::unbounded_channel();
        lines.send(reply).unwrap();
        let hang_up = hang_up.clone();
        tokio::spawn(async move {
            lines.closed().await;
            hang_up.send(())
        });
        streamed(stream::poll_fn(move |context| body.poll_recv(context)))
    });
    // The lie is reported when the shares have been verified. From then on the reader's only thread is taken.
    let threads = Arc::new(rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
    let (release, released) = std::sync::mpsc::channel::<()>();
    let released = Mutex::new(Some(released));
    let client = world.client(Ledger::default(), [gateway]).await.verifying_on(threads.clone());
    let client = client.on_lie(move |_, _, _| {
        let released = released.lock().take().unwrap();
        threads.spawn_fifo(move || _ = released.recv());
    });

    let mut reading = std::pin::pin!(read(&client, &world));
    tokio::select! {
        biased;
        outcome = &mut reading => panic!("the call was open until the end: {outcome:?}"),
        _ = hang_ups.recv() => drop(release),
    }
    reading.await.unwrap();
}
