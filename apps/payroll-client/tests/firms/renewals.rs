//! Proposals that each renew the secrets which a former key knows.

use futures::executor::block_on;
use veilpay_payroll_client::{Employer, Error, Job, Proposal, abi::Contract::keyChangesOfCall};

use crate::rig::{Desk, Setup, dollars, month, payday};

async fn approved(desk: &Desk, job: &Job) -> Proposal {
    let mut proposal = desk.employer().await.prepare(job, Proposal::VALID_S).await.unwrap().proposal;
    desk.officer("cfo").await.countersign(job, &mut proposal).await.unwrap();
    proposal
}

fn deposit() -> Job {
    Job::Deposit { cents: dollars(5), reference: "more".into(), is_whole: false }
}

#[test]
fn two_pays_with_notes_can_be_sent_at_once_and_each_worker_reads_both() {
    block_on(async {
        let start = Desk::open(Setup { has_approver: true, ..Setup::default() }).await;
        let [first, second] = [1, 2].map(|it| Job::Pay(payday(month(2027, it), &start.staff(), false)));
        let proposals = [approved(&start, &first).await, approved(&start, &second).await];
        for calls in 0.. {
            let desk = start.fork();
            let (clerk, other, job, [own, others]) =
                (desk.party("boss"), desk.employer().await, second.clone(), proposals.clone());
            clerk.overtake_after(calls, async move { _ = other.finish(&job, others, |_| ()).await.unwrap() });
            Employer::new(desk.firm(&clerk).await).finish(&first, own, |_| ()).await.unwrap();
            if !clerk.was_overtaken() {
                break;
            }
            let ann = desk.worker(&desk.party("ann")).await.unwrap();
            for run in [1, 2] {
                let posting = ann.latest_in(&[run]).await.unwrap().unwrap();
                assert_eq!(ann.payslip(&posting).await.unwrap().note, "Thanks", "after {calls} calls");
            }
        }
    })
}

#[test]
fn two_proposals_under_one_reference_count_once() {
    block_on(async {
        let desk = Desk::open(Setup { has_approver: true, ..Setup::default() }).await;
        let (employer, honest) = (desk.employer().await, approved(&desk, &deposit()).await);
        let twin = approved(&desk, &deposit()).await;
        employer.finish(&deposit(), honest, |_| ()).await.unwrap();
        assert!(matches!(employer.finish(&deposit(), twin, |_| ()).await, Err(Error::OtherProposal)));
        assert_eq!(employer.treasury().await.unwrap(), dollars(1_000_005).into());
    })
}

#[test]
fn an_approver_signs_no_proposal_that_leaves_a_renewal_out() {
    block_on(async {
        let mut desk = Desk::open(Setup { has_approver: true, ..Setup::default() }).await;
        desk.deposit(dollars(1), "renews").await;
        let asked = keyChangesOfCall { accounts: vec![desk.address] };
        let before = desk.world.view(desk.address, asked);
        desk.must(desk.handover("heir", Some("cfo")).await).await;
        desk.boss = "heir";

        let clerk = desk.party("heir");
        clerk.pretend::<keyChangesOfCall>(&before);
        let cheat = Employer::new(desk.firm(&clerk).await);
        let mut proposal = cheat.prepare(&deposit(), Proposal::VALID_S).await.unwrap().proposal;
        let signed = desk.officer("cfo").await.countersign(&deposit(), &mut proposal).await;
        assert!(matches!(signed, Err(Error::OtherProposal)));
    })
}
