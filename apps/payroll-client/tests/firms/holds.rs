//! A hold that comes late.

use std::{cell::Cell, rc::Rc};

use futures::executor::block_on;
use veilpay_payroll_client::{Employer, Job};

use crate::rig::{Desk, Setup, month, payday};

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
