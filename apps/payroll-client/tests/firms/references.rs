//! The references of advances that were drawn under 0.2.0, whose secret no firm has kept.

use alloy_sol_types::{SolCall, sol};
use futures::executor::block_on;
use veilpay_payroll_client::{Error, Host, Job, Worker};

use crate::rig::{Code, Desk, Party, Setup, dollars, month, payday};

sol!(function setKeys(address account, address reader, address recovery););

async fn as_ann(desk: &Desk, key: &str) -> Worker<Party> {
    Worker::open(desk.firm(&desk.party(key)).await, desk.address_of("ann")).await.unwrap()
}

async fn hand_over(desk: &Desk, from: &str, to: &str) -> Worker<Party> {
    let (worker, spare) = (as_ann(desk, to).await, desk.address_of(to));
    as_ann(desk, from).await.set_keys(desk.address_of(from), Some(spare)).await.unwrap();
    worker.recover(spare, spare, false).await.unwrap();
    worker
}

#[test]
fn no_later_key_draws_one_again_and_each_can_draw_anew() {
    block_on(async {
        let desk = Desk::open(Setup { code: Code::Released, ..Setup::default() }).await;
        let (ann, spare) = (as_ann(&desk, "ann").await, desk.address_of("spare"));
        assert!(ann.advance(dollars(120), "bike").await.unwrap());
        let naming = setKeysCall { account: ann.account(), reader: ann.account(), recovery: spare };
        desk.party("ann").send(desk.address, naming.abi_encode().into(), None).await.unwrap();
        desk.world.release(Code::Present);
        let mut worker = as_ann(&desk, "spare").await;
        worker.recover(spare, spare, false).await.unwrap();

        let mut used = "bike".to_owned();
        for (number, key, next) in [(1, "spare", "ann"), (2, "ann", "third"), (3, "third", "fourth")] {
            desk.must(Job::Pay(payday(month(2027, number), &desk.staff(), false))).await;
            let repeat = worker.advance(dollars(120), &used).await;
            let Err(Error::MayBeDrawn(unused)) = repeat else { panic!("{key}: {repeat:?}") };
            assert!(worker.advance(dollars(120), &unused).await.unwrap());
            assert!(!worker.advance(dollars(120), &unused).await.unwrap());
            assert_eq!(worker.owed().await.unwrap(), Some(dollars(120).into()));
            (used, worker) = (unused, hand_over(&desk, key, next).await);
        }
    })
}

#[test]
fn the_key_that_drew_them_goes_on_with_any_reference_and_so_does_the_spare_that_it_names() {
    block_on(async {
        let desk = Desk::open(Setup { code: Code::Released, ..Setup::default() }).await;
        let ann = as_ann(&desk, "ann").await;
        for reference in ["bike", "bell"] {
            assert!(ann.advance(dollars(120), reference).await.unwrap());
        }
        desk.world.release(Code::Present);
        let spare = hand_over(&desk, "ann", "spare").await;
        assert!(!spare.advance(dollars(120), "bike").await.unwrap());
        assert!(spare.advance(dollars(120), "lamp").await.unwrap());
    })
}
