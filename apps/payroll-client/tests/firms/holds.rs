//! Money that is on its way: holding it, calling it off and releasing it.

use std::{cell::Cell, rc::Rc};

use futures::executor::block_on;
use veilpay_payroll_client::{Employer, Error, Job, Withdrawal};

use crate::rig::{Desk, Setup, dollars, month, payday};

#[test]
fn a_hold_that_says_due_is_lifted_by_no_pay_or_release_that_was_running() {
    block_on(async {
        let start = Desk::open(Setup::default()).await;
        let [held, unheld] = [true, false].map(|it| payday(month(2027, 1), &start.staff(), it));
        // The second finds a run that is stopped already.
        for is_release in [false, true] {
            start.must(Job::Pay(held.clone())).await;
            let mut holds = 0;
            for calls in 0.. {
                let (desk, said_due) = (start.fork(), Rc::new(Cell::new(false)));
                let (clerk, other, file, said) =
                    (desk.party("boss"), desk.clone(), held.clone(), said_due.clone());
                clerk.overtake_after(calls, async move {
                    let sent = other.submit(&other.party("boss"), &Job::Pay(file.clone())).await.unwrap();
                    said.set(!other.employer().await.release_file(&file, &sent).await.unwrap());
                });
                let onlooker = desk.employer().await;
                let seen = onlooker.firm().due().await.unwrap();
                let outcome = match is_release {
                    true => Employer::new(desk.firm(&clerk).await).release(&seen).await,
                    false => desk.carry_out(&clerk, &Job::Pay(unheld.clone())).await,
                };
                if clerk.calls() <= calls {
                    break;
                }
                let is_due = !onlooker.firm().due().await.unwrap().runs.is_empty();
                assert_eq!(
                    (is_due, outcome.is_err()),
                    (said_due.get(), said_due.get()),
                    "after {calls} calls"
                );
                holds += usize::from(is_due);
            }
            assert!(holds > 5);
        }
    })
}

#[test]
fn a_withdrawal_that_was_replaced_is_not_called_off() {
    block_on(async {
        let desk = Desk::open(Setup { has_token: true, ..Setup::default() }).await;
        let (employer, clerk) = (desk.employer().await, desk.party("boss"));
        desk.submit(&clerk, &desk.withdrawal("first")).await.unwrap();
        let replaces = employer.firm().due().await.unwrap().withdrawal;
        let Job::Withdraw(next) = desk.withdrawal("second") else { unreachable!() };
        desk.submit(&clerk, &Job::Withdraw(Withdrawal { replaces, ..next })).await.unwrap();
        assert!(matches!(employer.call_off(replaces.unwrap()).await, Err(Error::Refused(_))));
    })
}

#[test]
fn the_first_check_of_a_file_that_is_due_finds_the_treasury_short() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        desk.must(Job::Deposit { cents: dollars(8_000), reference: "less".into(), is_whole: true }).await;
        let file = payday(month(2027, 1), &desk.staff(), false);
        desk.submit(&desk.party("boss"), &Job::Pay(file.clone())).await.unwrap();
        let checked = desk.employer().await.check_release(&file, false).await;
        assert!(matches!(checked, Err(Error::TreasuryShort(lack)) if lack == dollars(200).into()));
    })
}
