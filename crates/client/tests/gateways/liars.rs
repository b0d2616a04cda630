//! A gateway brings exactly nine shares, so the reader must ask again for those that it still needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::stream;
use parking_lot::Mutex;
use veilpay_client::Client;

use crate::read;
use crate::world::{Conduct, Ledger, VALUE, World, held, streamed};

/// A client of one honest gateway, and what each of its calls skipped. `conduct` is also told the call's number.
async fn client_of(
    world: &Arc<World>,
    conduct: fn(u8, usize) -> Conduct,
) -> (Client, Arc<Mutex<Vec<Vec<u8>>>>) {
    let skips = Arc::new(Mutex::new(Vec::new()));
    let (noted, calls) = (skips.clone(), Arc::new(AtomicUsize::new(0)));
    let gateway = world.scripted(move |world, call| {
        noted.lock().push(call.skip.clone());
        let number = calls.fetch_add(1, Ordering::SeqCst);
        held([world.exact_reply(&call, 0, |node| conduct(node, number))])
    });
    (world.client(Ledger::default(), [gateway]).await, skips)
}

#[tokio::test]
async fn four_liars_cost_one_more_call_and_none_once_they_are_known() {
    let world = World::new();
    let conduct = |node, _| if [0, 3, 8, 9].contains(&node) { Conduct::WrongShare } else { Conduct::Honest };
    let (client, skips) = client_of(&world, conduct).await;
    for _ in 0..2 {
        assert_eq!(read(&client, &world).await.unwrap().key_nodes, [1, 2, 4, 5, 6, 7, 10, 11, 12]);
    }
    assert_eq!(*skips.lock(), [vec![], (0..9).collect(), vec![0, 3, 8, 9]]);
}

#[tokio::test]
async fn a_liar_and_three_dead_key_nodes_cost_one_more_call() {
    let world = World::new();
    let conduct = |node, _| match node {
        2 => Conduct::WrongShare,
        10.. => Conduct::Down,
        _ => Conduct::Honest,
    };
    let (client, skips) = client_of(&world, conduct).await;
    read(&client, &world).await.unwrap();
    assert_eq!(skips.lock().len(), 2);
}

#[tokio::test]
async fn while_the_rest_are_down_a_liar_is_asked_alone_until_it_is_repaired() {
    let world = World::new();
    let conduct = |node, call| match node {
        0 if call < 4 => Conduct::WrongShare,
        9.. => Conduct::Down,
        _ => Conduct::Honest,
    };
    let (client, skips) = client_of(&world, conduct).await;
    assert!(read(&client, &world).await.unwrap().key_nodes.contains(&0));
    assert_eq!(skips.lock()[2..], [(); 3].map(|()| Vec::from_iter(1..13)));
}

/// Everybody has that session's key, so a gateway can seal anything in any key node's name.
#[tokio::test]
async fn a_wrong_share_of_a_public_value_names_nobody() {
    let world = World::new();
    let gateway = world.scripted(|world, call| {
        let conduct = |node| if node == 0 { Conduct::WrongShare } else { Conduct::Honest };
        streamed(stream::iter([world.exact_reply(&call, 0, conduct)]))
    });
    let client = world.client(Ledger::default(), [gateway]).await;
    let read = client.decrypt(&veilpay_protocol::Identity::anyone(), &[world.handle]).via_ledger();
    assert_eq!(read.await.unwrap().values[0].value, VALUE.into());
    assert!(client.lying_key_nodes().is_empty());
}
