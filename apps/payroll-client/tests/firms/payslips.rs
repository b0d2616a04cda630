//! The order of a worker's payslips, and of their years to date.

use futures::executor::block_on;
use veilpay_payroll_client::{Job, Worker};

use crate::rig::{Desk, Party, Setup, month, payday};

/// The month and the year's gross, in dollars, of each payslip that stands, newest first.
async fn years_to_date(worker: &Worker<Party>) -> Vec<(i8, i128)> {
    let mut found = Vec::new();
    for posting in worker.postings(usize::MAX).await.unwrap().iter().filter(|it| !it.is_taken_back()) {
        let slip = worker.payslip(posting).await.unwrap();
        assert_eq!(slip.balance, slip.to_date.net);
        found.push((slip.period.dates.first.month(), slip.to_date.gross.0 / 1_000_000));
    }
    found
}

#[test]
fn a_year_to_date_rises_with_the_months_though_one_was_corrected_and_one_paid_late() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        let [_, bob] = desk.staff();
        let pay =
            async |number, is_held| desk.must(Job::Pay(payday(month(2027, number), &[bob], is_held))).await;
        let worker = desk.worker(&desk.party("bob")).await.unwrap();
        pay(2, false).await;
        pay(3, true).await;
        pay(4, true).await;
        let april = worker.postings(1).await.unwrap().remove(0);
        let payment = worker.latest_in(&[2]).await.unwrap().unwrap().id();
        desk.must(Job::Reverse { worker: bob, payment, note: String::new() }).await;
        assert_eq!(worker.postings(1).await.unwrap()[0].id(), april.id());

        pay(3, true).await;
        assert_eq!(years_to_date(&worker).await, [(4, 9_300), (3, 6_200), (2, 3_100)]);
        let newest = worker.postings(1).await.unwrap().remove(0);
        assert_eq!((newest.id(), newest.corrections()), (april.id(), 2));
        // Also for whoever had found it before all that.
        assert_eq!(worker.payslip(&april).await.unwrap(), worker.payslip(&newest).await.unwrap());

        pay(1, true).await;
        let rising = [(4, 12_400), (3, 9_300), (2, 6_200), (1, 3_100)];
        assert_eq!(years_to_date(&worker).await, rising);

        let spare = desk.address_of("spare");
        worker.name_spare(Some(spare), Some(true)).await.unwrap();
        let heir = Worker::open(desk.firm(&desk.party("spare")).await, bob).await.unwrap();
        heir.recover(spare, spare, false).await.unwrap();
        assert_eq!(years_to_date(&heir).await, rising);
    })
}
