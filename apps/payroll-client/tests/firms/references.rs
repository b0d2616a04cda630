//! The references of advances that were drawn under 0.2.0, whose secret no firm has kept.

use alloy_sol_types::{SolCall, sol};
use futures::executor::block_on;
use veilpay_payroll_client::{Error, Host, Job, Worker};

use crate::rig::{Code, Desk, Party, Setup, dollars, month, payday};

sol! {
    function setKeys(address account, address reader, address recovery);
    function recover(address account, address reader);
}

async fn hand_over_as_released(desk: &Desk, from: &str, to: &str) {
    let [account, reader, recovery] = ["ann", from, to].map(|it| desk.address_of(it));
    let naming = setKeysCall { account, reader, recovery }.abi_encode();
    for (key, call) in [(from, naming), (to, recoverCall { account, reader: recovery }.abi_encode())] {
        desk.party(key).send(desk.address, call.into(), None).await.unwrap();
    }
}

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
        assert!(as_ann(&desk, "ann").await.advance(dollars(120), "bike").await.unwrap());
        hand_over_as_released(&desk, "ann", "spare").await;
        desk.world.upgrade();
        let mut worker = as_ann(&desk, "spare").await;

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
        desk.world.upgrade();
        let spare = hand_over(&desk, "ann", "spare").await;
        assert!(!spare.advance(dollars(120), "bike").await.unwrap());
        assert!(spare.advance(dollars(120), "lamp").await.unwrap());
    })
}

#[test]
fn a_hired_key_that_has_its_worker_back_does_not_draw_again_what_its_spare_drew() {
    block_on(async {
        let desk = Desk::open(Setup { code: Code::Released, ..Setup::default() }).await;
        hand_over_as_released(&desk, "ann", "spare").await;
        assert!(as_ann(&desk, "spare").await.advance(dollars(120), "bike").await.unwrap());
        hand_over_as_released(&desk, "spare", "ann").await;
        desk.world.upgrade();
        let repeat = as_ann(&desk, "ann").await.advance(dollars(120), "bike").await;
        assert!(matches!(repeat, Err(Error::MayBeDrawn(_))), "{repeat:?}");
    })
}
