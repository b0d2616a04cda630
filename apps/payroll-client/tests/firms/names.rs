//! The names in a file of hires.

use futures::executor::block_on;
use veilpay_payroll_client::{Job, Newcomer};

use crate::rig::{Desk, Setup, rows};

#[test]
fn hiring_again_names_an_employee_who_has_no_name_and_renames_nobody() {
    block_on(async {
        for (has_approver, has_moved) in [(false, false), (true, false), (false, true)] {
            let desk = Desk::open(Setup { has_approver, has_moved, ..Setup::default() }).await;
            let hire = |people: &[(&str, &str)]| {
                let named = people.iter().map(|&(key, name)| {
                    let (worker, newcomer) = desk.newcomer(key, 900, None);
                    (worker, Newcomer { name: name.into(), ..newcomer })
                });
                Job::Hire { rows: rows(named), takes_back: false }
            };
            desk.must(hire(&[("cy", ""), ("dee", "Dee")])).await;
            let again = hire(&[("cy", "Cy"), ("dee", "Di"), ("eve", "Eve")]);
            desk.must(again.clone()).await;
            let staff = desk.employer().await.staff().await.unwrap();
            let names = Vec::from_iter(staff.iter().map(|it| it.name.as_str()));
            assert_eq!(names, ["ann", "bob", "Cy", "Dee", "Eve"]);
            assert_eq!(desk.submit(&desk.party("boss"), &again).await.unwrap().steps, 0);
        }
    })
}
