//! What a read costs its reader, counted and not timed.

use std::sync::Arc;

use alloy_primitives::B256;
use futures::stream;
use veilpay_cipher::Ciphertext;
use veilpay_cipher::testing::ReaderWork;
use veilpay_client::Client;
use veilpay_protocol::Handle;

use crate::world::{Conduct, Ledger, VALUE, World, reader, streamed};

async fn work_of_reading(client: &Client, handle: Handle, value: u64) -> ReaderWork {
    let thread = Arc::new(rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
    let opened = client.clone().verifying_on(thread.clone()).decrypt(&reader(), &[handle]).await.unwrap();
    assert_eq!(opened.values[0].value, value.into());
    thread.install(ReaderWork::take)
}

/// Or a gateway could tell the size of a pay from how soon its reader goes on.
#[tokio::test]
async fn a_private_read_takes_the_same_steps_whatever_the_amount() {
    // One wide limb, as in a large sum, and four bytes, of which key nodes fold three.
    for (limbs, bound, reach) in [(1, 1 << 32, 1 << 32), (4, 255, 255 + 0xff_ffff)] {
        let mut works = Vec::new();
        for value in [0, 400_000, 400_000_000, u32::MAX.into()] {
            let (mut world, bytes) = (World::new(), Ciphertext::zero(4).add(&Ciphertext::constant(value)));
            let held = Arc::get_mut(&mut world).unwrap();
            held.ciphertext = if limbs == 1 { bytes.fold() } else { bytes }.to_bytes().into();
            held.handle = Handle(B256::left_padding_from(&u64::to_be_bytes((limbs << 48) | bound)));
            let client = world.client(Ledger::default(), [world.honest_gateway()]).await;
            works.push(work_of_reading(&client, world.handle, value).await);
        }
        assert_eq!(works, [ReaderWork { reach, ..works[0] }; 4]);
    }
}

#[tokio::test]
async fn liars_that_come_one_at_a_time_spoil_one_batch_and_none_once_they_are_known() {
    let world = World::new();
    let gateway = world.scripted(|world, call| {
        let line = |one| {
            let conduct = if (8..12).contains(&one) { Conduct::WrongShare } else { Conduct::Honest };
            world.reply(&call, |node| if node == one { conduct } else { Conduct::Down })
        };
        streamed(stream::iter(Vec::from_iter((0..13).map(line))))
    });
    let client = world.client(Ledger::default(), [gateway]).await;
    let proofs = async || work_of_reading(&client, world.handle, VALUE).await.proofs;
    // A batch that fails, each of the thirteen alone, and a batch that holds.
    assert_eq!(proofs().await, 9 + 13 + 9);
    assert_eq!(client.lying_key_nodes(), [8, 9, 10, 11]);
    assert_eq!(proofs().await, 9);
}
