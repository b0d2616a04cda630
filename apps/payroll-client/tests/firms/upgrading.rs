//! Firms of 0.2.0, before and after the release of code.

use futures::executor::block_on;
use veilpay_payroll_client::{Error, Job, Withdrawal, abi::Contract::ContractErrors::UnknownFunction};

use crate::rig::{Code, Desk, Setup, dollars, month, payday};

const OLD: Setup =
    Setup { code: Code::Released, has_token: true, has_approver: true, has_wallets: false, has_moved: false };

#[test]
fn a_firm_with_an_approver_pays_before_the_release_and_only_its_officers_open_the_proposal() {
    block_on(async {
        for has_wallets in [false, true] {
            let desk = Desk::open(Setup { has_wallets, ..OLD }).await;
            for (number, code) in [(1, None), (2, None), (3, Some(Code::Present))] {
                code.inspect(|&it| desk.world.release(it));
                let job = Job::Pay(payday(month(2027, number), &desk.staff(), false));
                desk.carry_out(&desk.party("boss"), &job).await.unwrap();
                let totals = desk.employer().await.totals(number as u32).await.unwrap();
                assert_eq!((totals.is_due, totals.lines.gross), (false, dollars(8_200).into()));

                let file = desk.file.borrow().clone().unwrap();
                for stranger in ["ann", "founder"] {
                    let key = Some(desk.address_of(stranger));
                    assert!(desk.officer(stranger).await.open_proposal(&file, key).await.is_err());
                }
            }
        }
    })
}

#[test]
fn cancelling_never_says_that_a_withdrawal_is_called_off_while_it_waits() {
    block_on(async {
        let desk = Desk::open(OLD).await;
        let (job, to) = (desk.withdrawal("loan"), desk.address_of("bank"));
        desk.submit(&desk.party("boss"), &job).await.unwrap();
        let (cfo, file) = (desk.officer("cfo").await, desk.file.take().unwrap());
        for code in [None, Some(Code::Present)] {
            code.inspect(|&it| desk.world.release(it));
            assert!(matches!(cfo.cancel_file(&file).await, Err(Error::WithdrawalLeft(it)) if it == to));
        }
        cfo.call_off(cfo.firm().due().await.unwrap().withdrawal.unwrap()).await.unwrap();
        cfo.cancel_file(&file).await.unwrap();
        assert_eq!(desk.employer().await.treasury().await.unwrap(), dollars(1_000_000).into());
    })
}

#[test]
fn what_the_old_code_cannot_stop_is_not_called_done() {
    block_on(async {
        let desk = Desk::open(OLD).await;
        let [ann, bob] = desk.staff();
        for job in [Job::Dismiss(vec![bob]), Job::Pay(payday(month(2027, 1), &[ann], true))] {
            desk.must(job.clone()).await;
            let repeat = desk.submit(&desk.party("boss"), &job).await;
            assert!(matches!(repeat, Err(Error::Refused(UnknownFunction(_)))), "{job:?}");
        }
    })
}

#[test]
fn both_officers_call_a_withdrawal_off_before_the_release() {
    block_on(async {
        let desk = Desk::open(OLD).await;
        desk.submit(&desk.party("boss"), &desk.withdrawal("loan")).await.unwrap();
        let employer = desk.employer().await;
        let waiting = employer.firm().due().await.unwrap().withdrawal.unwrap();
        desk.must(Job::Withdraw(Withdrawal::calling_off(waiting))).await;
        assert_eq!(employer.treasury().await.unwrap(), dollars(1_000_000).into());
    })
}
