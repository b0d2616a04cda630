//! A ledger that has forgotten old blocks.

use futures::executor::block_on;
use veilpay_payroll_client::Job;

use crate::rig::{Desk, Setup, dollars, month, payday};

#[test]
fn a_new_payslip_opens_without_those_from_before_the_move_and_says_what_its_year_lacks() {
    block_on(async {
        let desk = Desk::open(Setup { has_moved: true, ..Setup::default() }).await;
        desk.world.prune();
        desk.must(Job::Pay(payday(month(2027, 2), &desk.staff(), false))).await;
        let ann = desk.worker(&desk.party("ann")).await.unwrap();
        let slip = ann.payslip(&ann.postings(1).await.unwrap()[0]).await.unwrap();
        assert_eq!((slip.to_date.gross, slip.lacks_pay_before_move), (dollars(5_100).into(), true));
    })
}
