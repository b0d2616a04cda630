//! A chain on which every transaction takes hours to become final.

use futures::executor::block_on;
use veilpay_payroll_client::Job;

use crate::rig::{Desk, Setup, dollars, month, payday};

#[test]
fn pay_holds_advances_and_withdrawals_all_finish() {
    block_on(async {
        for (has_approver, has_wallets) in [(false, false), (true, false), (false, true), (true, true)] {
            let desk =
                Desk::open(Setup { has_token: true, has_approver, has_wallets, ..Setup::default() }).await;
            desk.world.slow_finality_to(6 * 3_600);
            let ann = desk.worker(&desk.party("ann")).await.unwrap();
            assert!(ann.advance(dollars(120), "bike").await.unwrap());
            if !has_wallets {
                // It is taken in between the approval and its first step.
                desk.top_up("boss").await;
                desk.wrap(dollars(5), "late").await;
            }
            desk.must(Job::Pay(payday(month(2027, 1), &desk.staff(), false))).await;
            desk.must(Job::Pay(payday(month(2027, 2), &desk.staff(), true))).await;
            let officer = desk.officer(if has_approver { "cfo" } else { "boss" }).await;
            officer.release(&officer.firm().due().await.unwrap()).await.unwrap();
            desk.must(desk.withdrawal("loan")).await;
            ann.collect().await.unwrap();
            assert_eq!(
                ["ann", "bank"].map(|it| desk.tokens_of(it)),
                [6_120, 900].map(|it| dollars(it).into())
            );
        }
    })
}
