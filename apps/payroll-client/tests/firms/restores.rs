//! What was on its way when the ledger was restored.

use futures::executor::block_on;
use veilpay_payroll_client::{Error, Job, abi::Contract::ContractErrors as Refusal};

use crate::rig::{Code, Desk, Setup, dollars, month, payday};

#[test]
fn a_withdrawal_from_before_is_refused_by_the_first_check_until_it_is_called_off() {
    block_on(async {
        for code in [Code::Last, Code::Present] {
            let desk = Desk::open(Setup { code, has_token: true, ..Setup::default() }).await;
            let (employer, file) = (desk.employer().await, payday(month(2027, 1), &desk.staff(), false));
            desk.submit(&desk.party("boss"), &desk.withdrawal("loan")).await.unwrap();
            desk.world.mark_restore();
            desk.world.release(Code::Present);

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
            desk.world.release(Code::Present);
            assert!(matches!(desk.carry_out(&desk.party("boss"), &pay).await, Err(Error::RunStopped)));
            employer.release(&employer.firm().due().await.unwrap()).await.unwrap();
            desk.must(Job::Pay(payday(month(2027, 2), &desk.staff(), false))).await;
        }
    })
}
