//! The client against gateways and key nodes that misbehave.

mod epochs;
mod liars;
mod permits;
mod sockets;
mod streams;
mod work;
mod world;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::{Address, B256, keccak256};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use futures::future::try_join_all;
use futures::stream;
use parking_lot::Mutex;
use veilpay_client::{AppCode, Client, Error, HandleStage, HandleStatus, Opened, Waiting};
use veilpay_protocol::checkpoint::{BatchId, InclusionProof};
use veilpay_protocol::gateway::{CLAIMS_PATH, ClaimReply, DecryptCall, ProblemKind, Stage};
use veilpay_protocol::{Digest, Handle, Signature, plaintext_hash};
use world::{Conduct, FINALIZED, HEAD, Ledger, VALUE, World, held, reader, reads_of, streamed};

/// For calls that can only time out. Any one reply within it settles the error.
const BRIEFLY: Duration = Duration::from_secs(4);

async fn read(client: &Client, world: &World) -> Result<Opened, Error> {
    let opened = client.decrypt(&reader(), &[world.handle]).await?.values.remove(0);
    assert_eq!((opened.value, opened.digest), (VALUE.into(), Digest::of(&world.ciphertext)));
    Ok(opened)
}

/// Two requests start at different gateways, so one of them meets the bad one first.
async fn survives(world: &Arc<World>, bad: Router) -> Client {
    let client = world.client(Ledger::default(), [bad, world.honest_gateway()]).await;
    try_join_all([read(&client, world), read(&client, world)]).await.unwrap();
    client
}

#[tokio::test]
async fn lying_key_nodes_are_named_and_passed_over_and_an_unsigned_lie_names_no_one() {
    let world = World::new();
    let conduct = |node| match node {
        0 | 9 => Conduct::WrongShare,
        3 => Conduct::WrongCiphertext,
        5 => Conduct::Unsigned,
        _ => Conduct::Honest,
    };
    let gateway = world.gateway(move |world, call| Ok(world.reply(&call, conduct)));
    let client = world.client(Ledger::default(), [gateway]).await;
    let signers = Arc::new(Mutex::new(BTreeSet::new()));
    let told = signers.clone();
    let client = client.on_lie(move |_, seat, share| _ = told.lock().insert((seat, share.key_node)));
    assert_eq!(read(&client, &world).await.unwrap().key_nodes, [1, 2, 4, 6, 7, 8, 10, 11, 12]);
    assert_eq!(client.lying_key_nodes(), [0, 3, 9]);
    assert_eq!(*signers.lock(), [0, 3, 9].map(|seat| (seat, seat)).into());
}

#[tokio::test]
async fn a_separate_client_has_learnt_nothing_about_gateways_or_key_nodes() {
    let world = World::new();
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let bad = world.gateway(move |_, _| {
        counted.fetch_add(1, Ordering::Relaxed);
        Err(ProblemKind::Forged)
    });
    let conduct = |node| if node == 0 { Conduct::WrongShare } else { Conduct::Honest };
    let good = world.gateway(move |world, call| Ok(world.reply(&call, conduct)));
    let client = world.client(Ledger::default(), [bad, good]).await;
    try_join_all([read(&client, &world), read(&client, &world)]).await.unwrap();
    assert_eq!((calls.load(Ordering::Relaxed), client.lying_key_nodes()), (1, vec![0]));

    // It takes turns, so one of its first two requests goes to the gateway that the other client avoids.
    let other = client.separate();
    assert!(other.lying_key_nodes().is_empty());
    try_join_all([read(&other, &world), read(&other, &world)]).await.unwrap();
    assert_eq!((calls.load(Ordering::Relaxed), other.lying_key_nodes()), (2, vec![0]));
}

#[tokio::test]
async fn eight_good_shares_open_nothing() {
    let world = World::new();
    let conduct = |node| if node < 5 { Conduct::WrongShare } else { Conduct::Honest };
    let gateway = world.gateway(move |world, call| Ok(world.reply(&call, conduct)));
    let client = world.client(Ledger::default(), [gateway]).await;
    let outcome = client.decrypt(&reader(), &[world.handle]).timeout(BRIEFLY).await;
    assert!(matches!(outcome, Err(Error::TooFewKeyNodes)), "{outcome:?}");
}

#[tokio::test]
async fn a_key_node_that_lied_before_is_asked_again_when_it_is_needed() {
    let world = World::new();
    let calls = Arc::new(AtomicUsize::new(0));
    let gateway = world.scripted(move |world, call| {
        let is_first = calls.fetch_add(1, Ordering::Relaxed) == 0;
        let conduct = |node| match node {
            0 if is_first => Conduct::WrongShare,
            0..9 => Conduct::Honest,
            _ => Conduct::Down,
        };
        streamed(stream::iter([world.reply(&call, conduct)]))
    });
    let client = world.client(Ledger::default(), [gateway]).await;
    for _ in 0..2 {
        assert!(read(&client, &world).await.unwrap().key_nodes.contains(&0));
    }
}

#[tokio::test]
async fn shares_from_different_gateways_add_up() {
    let world = World::new();
    let reaching = |parity| {
        let conduct = move |node| if node % 2 == parity { Conduct::Honest } else { Conduct::Down };
        world.gateway(move |world, call| Ok(world.reply(&call, conduct)))
    };
    let client = world.client(Ledger::default(), [reaching(0), reaching(1)]).await;
    read(&client, &world).await.unwrap();
}

#[tokio::test]
async fn a_gateway_that_tampers_is_left_and_frames_no_key_node() {
    let world = World::new();
    for spoiled in [1, 4, 9, 13] {
        let tamperer = world.gateway(move |world, call| {
            let mut reply = world.reply(&call, |_| Conduct::Honest);
            for (index, group) in reply.answers.iter_mut().take(spoiled).enumerate() {
                match index % 3 {
                    0 => group.ciphertexts[0] = vec![0; 256].into(),
                    1 => group.shares[0].sealed = vec![7; 272].into(),
                    _ => group.shares[0].key_node = 12,
                }
            }
            Ok(reply)
        });
        assert!(survives(&world, tamperer).await.lying_key_nodes().is_empty());
    }
}

#[tokio::test]
async fn forged_answers_that_are_too_few_to_try_keep_out_no_right_ones_and_frame_nobody() {
    let world = World::new();
    let forger = world.gateway(|world, call| {
        let mut reply = world.reply(&call, |node| if node < 8 { Conduct::Honest } else { Conduct::Down });
        reply.answers.iter_mut().for_each(|group| group.shares[0].sealed = vec![7; 272].into());
        Ok(reply)
    });
    assert!(survives(&world, forger).await.lying_key_nodes().is_empty());
}

#[tokio::test]
async fn a_gateway_that_is_silent_or_talks_nonsense_is_left() {
    let world = World::new();
    survives(&world, Router::new().fallback(any(std::future::pending::<()>))).await;
    survives(&world, Router::new().fallback(any(async || "nonsense\n"))).await;
    survives(&world, Router::new().fallback(any(async || "nonsense"))).await;
}

#[tokio::test]
async fn a_gateway_that_claims_one_stage_for_ever_is_left() {
    let world = World::new();
    for stage in [Stage::Queued, Stage::NotFinal, Stage::Computing, Stage::TooFewKeyNodes, Stage::Ready] {
        survives(&world, world.gateway(move |world, _| Ok(world.at(stage)))).await;
    }
}

#[tokio::test]
async fn a_first_request_reaches_the_third_gateway_while_the_other_two_still_hold_it_and_then_hangs_up() {
    let world = World::new();
    let (hedges, (alive, mut open_calls)) =
        (Arc::new(Mutex::new(Vec::new())), tokio::sync::mpsc::channel::<()>(1));
    let (scripted, seen, alive) = (world.clone(), hedges.clone(), Arc::new(Mutex::new(Some(alive))));
    let third_one_serves = Router::new().fallback(post(async move |call: axum::body::Bytes| {
        let call: DecryptCall = veilpay_protocol::wire::decode(&call).unwrap();
        seen.lock().push(call.hedge);
        if call.hedge < 2 {
            let _open = alive.lock().clone();
            std::future::pending::<()>().await;
        }
        alive.lock().take();
        held([scripted.reply(&call, |_| Conduct::Honest)])
    }));
    let client = world.client(Ledger::default(), vec![third_one_serves; 3]).await;
    read(&client, &world).await.unwrap();
    hedges.lock().sort_unstable();
    assert_eq!(*hedges.lock(), [0, 1, 2]);
    tokio::time::timeout(BRIEFLY, open_calls.recv()).await.expect("both calls were dropped");
}

#[tokio::test]
async fn no_refusal_is_believed_on_a_gateways_word() {
    let world = World::new();
    for kind in [ProblemKind::Denied, ProblemKind::Expired, ProblemKind::Forged, ProblemKind::RateLimited] {
        survives(&world, world.gateway(move |_, _| Err(kind))).await;
    }
}

#[tokio::test]
async fn the_network_key_is_taken_from_a_final_block() {
    let world = World::new();
    let ledger = Ledger { has_forked_key: true, ..Ledger::default() };
    read(&world.client(ledger, [world.honest_gateway()]).await, &world).await.unwrap();
}

#[tokio::test]
async fn a_denial_is_believed_when_the_ledger_agrees_unless_the_request_got_in_before() {
    let world = World::new();
    let denier = || world.gateway(|_, _| Err(ProblemKind::Denied));
    let client = world.client(Ledger { denies: true, ..Ledger::default() }, [denier()]).await;
    assert!(matches!(read(&client, &world).await, Err(Error::Denied)));
    assert!(matches!(client.decrypt(&reader(), &[world.handle]).via_ledger().await, Err(Error::Denied)));

    let revoked_since = Ledger { denies: true, requested_at: 3, ..Ledger::default() };
    let client = world.client(revoked_since, [denier(), world.honest_gateway()]).await;
    let by_ledger = || client.decrypt(&reader(), &[world.handle]).via_ledger().into_future();
    try_join_all([by_ledger(), by_ledger()]).await.unwrap();
}

/// A ledger that granted a list in this block, and a gateway that wants that list and answers no look-up of a handle.
async fn granted_in(block: u64, world: &Arc<World>, ledger: Ledger) -> Client {
    let gateway = world.gateway(|world, call| match reads_of(&call)[0].grants.is_empty() {
        true => Err(ProblemKind::Denied),
        false => Ok(world.reply(&call, |_| Conduct::Honest)),
    });
    let old_list = Some(([world.handle, Handle(B256::repeat_byte(1))], block));
    world.client(Ledger { denies: true, old_list, ..ledger }, [gateway]).await
}

#[tokio::test]
async fn a_list_that_no_gateway_points_to_is_found_on_the_ledger_and_a_search_that_fails_is_a_delay() {
    let world = World::new();
    let limited = |blocks| granted_in(1, &world, Ledger { search_limit: Some(blocks), ..Ledger::default() });
    read(&limited(300).await, &world).await.unwrap();
    // A stranger's logs make even the few newest blocks too many for one search.
    read(&limited(16).await, &world).await.unwrap();

    let error = limited(0).await.decrypt(&reader(), &[world.handle]).timeout(BRIEFLY).await.unwrap_err();
    assert!(error.is_delay(), "{error}");
}

#[tokio::test]
async fn a_list_is_found_in_small_ranges_without_reading_each_block() {
    let world = World::new();
    let ledger = Ledger { search_limit: Some(100), searches_singly_from: FINALIZED, ..Ledger::default() };
    read(&granted_in(HEAD / 2, &world, ledger).await, &world).await.unwrap();
}

#[tokio::test]
async fn a_backend_on_an_abandoned_fork_hides_no_list() {
    let world = World::new();
    for block in (1..HEAD).step_by(199) {
        let client = granted_in(block, &world, Ledger { fork_blocks: 200, ..Ledger::default() }).await;
        read(&client, &world).await.unwrap_or_else(|error| panic!("in block {block}: {error}"));
    }
}

#[tokio::test]
async fn a_fork_as_high_as_the_head_hides_no_list_that_is_not_final() {
    let world = World::new();
    for block in FINALIZED..=HEAD {
        let client = granted_in(block, &world, Ledger { hides_newest_logs: true, ..Ledger::default() }).await;
        read(&client, &world).await.unwrap_or_else(|error| panic!("in block {block}: {error}"));
    }
}

#[tokio::test]
async fn a_head_on_an_abandoned_fork_confirms_no_denial() {
    let (world, calls) = (World::new(), Arc::new(AtomicUsize::new(0)));
    let gateway = world.gateway(move |world, call| match calls.fetch_add(1, Ordering::SeqCst) {
        0 => Err(ProblemKind::Denied),
        _ => Ok(world.reply(&call, |_| Conduct::Honest)),
    });
    let client = world.client(Ledger { is_head_abandoned: true, ..Ledger::default() }, [gateway]).await;
    client.decrypt(&reader(), &[world.handle]).grants([]).await.unwrap();
}

#[tokio::test]
async fn a_denial_counts_only_once_the_block_of_the_grant_is_final() {
    let world = World::new();
    let denier = world.gateway(|_, _| Err(ProblemKind::Denied));
    let client = world.client(Ledger { denies: true, ..Ledger::default() }, [denier]).await;
    let read = || client.decrypt(&reader(), &[world.handle]).grants([]);
    let error = read().final_after(std::future::pending()).timeout(BRIEFLY).await.unwrap_err();
    assert!(error.is_delay(), "{error}");
    assert!(matches!(read().final_after(async {}).await, Err(Error::Denied)));
}

#[tokio::test]
async fn a_list_is_found_while_the_ledger_makes_no_block() {
    let world = World::new();
    for block in [HEAD, 1] {
        let client = granted_in(block, &world, Ledger { is_idle: true, ..Ledger::default() }).await;
        read(&client, &world).await.unwrap_or_else(|error| panic!("in block {block}: {error}"));
    }
}

#[tokio::test]
async fn a_search_from_a_head_that_stands_still_denies_nobody() {
    let world = World::new();
    // Only a backend that has stopped is reached, and the grant came after its head.
    let client = granted_in(HEAD + 1, &world, Ledger { is_idle: true, ..Ledger::default() }).await;
    let error = client.decrypt(&reader(), &[world.handle]).timeout(BRIEFLY).await.unwrap_err();
    assert!(error.is_delay(), "{error}");
}

// Known issue: idle-ledger-stalls-a-search. To the client this ledger is the same as the one above.
#[tokio::test]
#[should_panic(expected = "the denial waits for a block")]
async fn a_stranger_is_denied_while_the_ledger_makes_no_block() {
    let world = World::new();
    let ledger = Ledger { denies: true, is_idle: true, ..Ledger::default() };
    let client = world.client(ledger, [world.gateway(|_, _| Err(ProblemKind::Denied))]).await;
    let error = client.decrypt(&reader(), &[world.handle]).timeout(BRIEFLY).await.unwrap_err();
    assert!(matches!(error, Error::Denied), "the denial waits for a block");
}

#[tokio::test]
async fn a_block_that_cannot_be_searched_hides_no_older_list_and_allows_no_denial() {
    let (world, ledger) = (World::new(), Ledger { stuffed: Some(4_000), ..Ledger::default() });
    read(&granted_in(1, &world, ledger).await, &world).await.unwrap();

    let client = granted_in(4_000, &world, ledger).await;
    let error = client.decrypt(&reader(), &[world.handle]).timeout(BRIEFLY).await.unwrap_err();
    assert!(error.is_delay(), "{error}");
}

#[tokio::test]
async fn one_key_node_that_names_any_key_spoils_no_other_answer() {
    let world = World::new();
    let gateway = world.gateway(|world, call| {
        let mut line = world.reply(&call, |node| if node == 0 { Conduct::Unsigned } else { Conduct::Honest });
        line.answers[0].shares[0].key = Default::default();
        Ok(line)
    });
    read(&world.client(Ledger::default(), [gateway]).await, &world).await.unwrap();
}

#[tokio::test]
async fn progress_and_the_time_out_say_what_is_awaited() {
    let world = World::new();
    let cases = [
        (Ok(Stage::Queued), Waiting::Inclusion),
        (Ok(Stage::NotFinal), Waiting::Finality),
        (Ok(Stage::Computing), Waiting::Computation),
        (Ok(Stage::TooFewKeyNodes), Waiting::KeyNodes),
        (Err(ProblemKind::RateLimited), Waiting::RateLimit),
        (Err(ProblemKind::Unavailable), Waiting::Gateway),
    ];
    let case = async |(reply, waiting): (Result<Stage, ProblemKind>, Waiting)| {
        let gateway = world.gateway(move |world, _| reply.map(|stage| world.at(stage)));
        let (client, reports) =
            (world.client(Ledger::default(), [gateway]).await, Arc::new(Mutex::new(Vec::new())));
        let sink = reports.clone();
        let request =
            client.decrypt(&reader(), &[world.handle]).on_progress(move |waiting| sink.lock().push(waiting));
        let error = request.timeout(BRIEFLY).await.unwrap_err();
        assert_eq!(error.to_string(), Error::from(waiting).to_string());
        assert_eq!(*reports.lock(), [waiting]);
    };
    futures::future::join_all(cases.map(case)).await;
}

#[tokio::test]
async fn signatures_that_a_contract_would_refuse_are_not_returned() {
    let world = World::new();
    let attesting = |signers: usize, value: u64| {
        let hash = plaintext_hash(&world.network, Default::default(), world.handle, value.into());
        let signed = world.key_nodes[..signers].iter().map(|node| (node.address(), node.sign(hash)));
        let reply = ClaimReply { signatures: vec![Signature::concatenate(signed)] };
        (reply.signatures.clone(), world.honest_gateway().route(CLAIMS_PATH, post(async move || Json(reply))))
    };
    let ((right, honest), (_, too_few), (_, wrong_value)) =
        (attesting(9, VALUE), attesting(8, VALUE), attesting(9, 0));

    let cheats = world.client(Ledger::default(), [too_few.clone(), wrong_value.clone()]).await;
    assert!(cheats.decrypt_public(&[world.handle]).timeout(BRIEFLY).await.is_err());
    let mixed = world.client(Ledger::default(), [too_few, wrong_value, honest]).await;
    assert_eq!(mixed.decrypt_public(&[world.handle]).await.unwrap().signatures, right);
}

fn right_reply(world: &World) -> ClaimReply {
    let hash = plaintext_hash(&world.network, Default::default(), world.handle, VALUE.into());
    let signed = world.key_nodes[..9].iter().map(|node| (node.address(), node.sign(hash)));
    ClaimReply { signatures: vec![Signature::concatenate(signed)] }
}

/// A claim that is given up loses its place at the gateway. So a time-out would keep it out of any longer queue.
#[tokio::test]
async fn a_claim_keeps_its_place_however_long_the_gateways_queue_is() {
    let world = World::new();
    let reply = right_reply(&world);
    let claims = Arc::new(AtomicUsize::new(0));
    let (counted, queue) = (claims.clone(), Duration::from_secs(17));
    let claim = async move || {
        if counted.fetch_add(1, Ordering::Relaxed) == 0 {
            tokio::time::sleep(queue).await;
        }
        Json(reply)
    };
    let client =
        world.client(Ledger::default(), [world.honest_gateway().route(CLAIMS_PATH, post(claim))]).await;
    client.decrypt_public(&[world.handle]).await.unwrap();
    assert_eq!(claims.load(Ordering::Relaxed), 1, "it gave up its place, and claimed again");
}

#[tokio::test]
async fn a_gateway_that_holds_a_claim_for_ever_does_not_hold_its_reader() {
    let world = World::new();
    let reply = right_reply(&world);
    let claims = Arc::new(AtomicUsize::new(0));
    // The two that are called first hold it.
    let claim = async move || {
        if claims.fetch_add(1, Ordering::Relaxed) < 2 {
            std::future::pending::<()>().await;
        }
        Json(reply)
    };
    let gateways = [(); 3].map(|()| world.honest_gateway().route(CLAIMS_PATH, post(claim.clone())));
    world.client(Ledger::default(), gateways).await.decrypt_public(&[world.handle]).await.unwrap();
}

#[tokio::test]
async fn a_ciphertext_is_proved_only_by_the_root_on_the_ledger() {
    let world = World::new();
    let proof = InclusionProof {
        batch: BatchId(6),
        digest: Digest::of(&world.ciphertext),
        path: vec![B256::repeat_byte(2)],
    };
    let serving = |ciphertext| {
        let status = HandleStatus {
            handle: world.handle,
            stage: HandleStage::Recorded,
            block: Some(3),
            digest: Some(proof.digest),
            votes: 20,
            rejected: false,
            ciphertext: Some(ciphertext),
            proof: Some(proof.clone()),
            operators: Vec::new(),
        };
        Router::new().fallback(get(async move || Json(status)))
    };
    let recorded = Ledger { root: proof.root(world.handle), ..Ledger::default() };
    let prove = async |ledger, ciphertext, timeout| {
        world.client(ledger, [serving(ciphertext)]).await.prove(world.handle, timeout).await
    };
    let (genuine, swapped, unrecorded) = tokio::join!(
        prove(recorded, world.ciphertext.clone(), Duration::MAX),
        prove(recorded, vec![0; 256].into(), BRIEFLY),
        prove(Ledger::default(), world.ciphertext.clone(), BRIEFLY),
    );
    assert_eq!(genuine.unwrap().ciphertext, world.ciphertext);
    assert!(swapped.is_err() && unrecorded.is_err());
}

#[tokio::test]
async fn a_gateway_that_answers_all_requests_but_one_cannot_keep_that_one() {
    let world = World::new();
    let (scripted, calls) = (world.clone(), Arc::new(AtomicUsize::new(0)));
    let selective = post(async move |call: axum::body::Bytes| {
        let call = veilpay_protocol::wire::decode(&call).unwrap();
        if calls.fetch_add(1, Ordering::Relaxed) == 0 {
            std::future::pending::<()>().await;
        }
        held([scripted.reply(&call, |_| Conduct::Honest)])
    });
    let client =
        world.client(Ledger::default(), [Router::new().fallback(selective), world.honest_gateway()]).await;
    let others = async {
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            read(&client, &world).await.unwrap();
        }
    };
    tokio::select! {
        first = try_join_all([read(&client, &world), read(&client, &world)]) => drop(first.unwrap()),
        () = others => {}
    }
}

#[tokio::test]
async fn a_stale_backend_disowns_no_app_key_or_quota() {
    let world = World::new();
    let stale = Ledger { app_code_hash: keccak256("genuine"), is_latest_stale: true, ..Ledger::default() };
    for app_created_in in [1, HEAD] {
        let client = world.client(Ledger { app_created_in, ..stale }, [world.honest_gateway()]).await;
        let verify = async |code: &'static str| client.verify_app(Address::ZERO, &AppCode::new(code)).await;
        assert!(verify("genuine").await.is_ok(), "created in block {app_created_in}");
        assert!(matches!(verify("other").await, Err(Error::UnverifiedApp(_))));
        client.check_inputs([]).await.unwrap();
        assert_eq!(client.quotas().of(Address::ZERO).await.unwrap().bucket.capacity_ms, 1);
    }
}

#[tokio::test]
async fn wrong_answers_that_were_piled_up_early_are_not_all_tried_before_the_right_ones() {
    let world = World::new();
    let gateway = world.scripted(|world, call| {
        let junk = |_| world.reply(&call, |node| if node < 4 { Conduct::WrongShare } else { Conduct::Down });
        let right = world.reply(&call, |node| if node < 4 { Conduct::Down } else { Conduct::Honest });
        streamed(stream::iter(Vec::from_iter((0..60).map(junk).chain([right]))))
    });
    let tried = Arc::new(AtomicUsize::new(0));
    let (client, counted) = (world.client(Ledger::default(), [gateway]).await, tried.clone());
    read(&client.on_lie(move |_, _, _| _ = counted.fetch_add(1, Ordering::Relaxed)), &world).await.unwrap();
    assert_eq!(tried.load(Ordering::Relaxed), 2 * 4);
}
