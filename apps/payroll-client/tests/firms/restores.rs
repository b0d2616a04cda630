//! What was on its way when the ledger was restored.

use futures::executor::block_on;
use veilpay_payroll_client::{Error, Job, SpareOf, abi::Contract::ContractErrors as Refusal};

use crate::rig::{Code, Desk, Setup, dollars, month, payday};

#[test]
fn a_withdrawal_from_before_is_refused_by_the_first_check_until_it_is_called_off() {
    block_on(async {
        for code in [Code::Last, Code::Present] {
            let desk = Desk::open(Setup { code, has_token: true, ..Setup::default() }).await;
            let (employer, file) = (desk.employer().await, payday(month(2027, 1), &desk.staff(), false));
            desk.submit(&desk.party("boss"), &desk.withdrawal("loan")).await.unwrap();
            desk.world.mark_restore();
            desk.world.upgrade();

            let due = employer.firm().due().await.unwrap();
            for refused in [employer.check_release(&file, true).await, employer.release(&due).await] {
                assert!(matches!(refused, Err(Error::Refused(Refusal::WithdrawalVoid(_)))), "{refused:?}");
            }
            employer.call_off(due.withdrawal.unwrap()).await.unwrap();
            desk.must(Job::Pay(file)).await;
            assert_eq!(employer.treasury().await.unwrap(), dollars(991_800).into());
            desk.must(desk.withdrawal("loan")).await;
            assert_eq!(desk.tokens_of("bank"), dollars(900).into());
        }
    })
}

#[test]
fn only_a_release_pays_a_run_from_before() {
    block_on(async {
        for code in [Code::Released, Code::Last, Code::Present] {
            let desk = Desk::open(Setup { code, ..Setup::default() }).await;
            let (employer, pay) =
                (desk.employer().await, Job::Pay(payday(month(2027, 1), &desk.staff(), false)));
            desk.submit(&desk.party("boss"), &pay).await.unwrap();
            desk.world.mark_restore();
            desk.world.upgrade();
            assert!(matches!(desk.carry_out(&desk.party("boss"), &pay).await, Err(Error::RunStopped)));
            employer.release(&employer.firm().due().await.unwrap()).await.unwrap();
            desk.must(Job::Pay(payday(month(2027, 2), &desk.staff(), false))).await;
        }
    })
}

#[test]
fn a_spare_from_before_only_announces_its_takeover_unless_its_owner_names_it_again() {
    block_on(async {
        let desk = Desk::open(Setup { has_token: true, ..Setup::default() }).await;
        let [boss, ann, spare] = ["boss", "ann", "spare"].map(|it| desk.address_of(it));
        let (employer, worker) = (desk.employer().await, desk.worker(&desk.party("ann")).await.unwrap());
        let name_both = async || {
            employer.name_spare(Some(spare), true).await.unwrap();
            worker.name_spare(Some(spare), None).await.unwrap();
        };
        let heir = desk.officer("spare").await;
        let take_both = async || {
            let lost = veilpay_payroll_client::Worker::open(heir.firm().clone(), ann).await.unwrap();
            [heir.take_over(spare).await, lost.recover(spare, spare, false).await.map(drop)]
        };
        name_both().await;
        desk.world.mark_restore();
        for outcome in [take_both().await, take_both().await].into_iter().flatten() {
            assert!(matches!(outcome, Err(Error::TakeoverWaits(_))), "{outcome:?}");
        }
        for owner in [SpareOf::Officer(boss), SpareOf::Worker(ann)] {
            let words = employer.firm().revival(owner).await.unwrap().unwrap().to_string();
            assert!(words.contains("takes your place on 2027-02-05"), "{words}");
        }
        name_both().await;
        take_both().await.into_iter().for_each(Result::unwrap);
    })
}
