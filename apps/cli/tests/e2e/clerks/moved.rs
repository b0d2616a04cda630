//! What happens to a firm of the first release during its move, and to its earlier pay afterwards.

use std::{cell::Cell, sync::Arc};

use alloy_primitives::Bytes;
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{Keys, Micros, Native, first_release as old};
use veilpay_payroll_client::{EarlierPeriod, Founding, HostError, Move, Predecessor};
use veilpay_protocol::Address;

use super::{Desk, assert_shows};
use crate::{
    first_release::as_released,
    proxy::{self, Handling},
    support::{command::veilpay, network::PATIENCE},
};

impl Desk {
    /// An old firm that withholds 40%. Ann earns $5,000 and Bob $3,000, and each may draw $1,000.
    async fn of_first_release(dollars: u32) -> (Self, [Address; 2]) {
        let mut desk = Self::open().await;
        desk.create_old().await;
        let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
        desk.net.fund(&[ann, bob]).await.unwrap();
        desk.write("staff.csv", format!("address,salary,limit\n{ann},5000,1000\n{bob},3000,1000\n"));
        desk.write("pay.csv", format!("address,bonus\n{ann},100\n{bob},0\n"));
        desk.before(&format!("fund {dollars} --reference first")).await;
        desk.before("hire staff.csv").await;
        (desk, [ann, bob])
    }

    pub(super) async fn create_old(&mut self) {
        let create = "payroll create --year 2027 --federal 20 --state 5 --social 10 --retirement 5";
        self.payroll =
            as_released(self.dir(), &self.line("boss", create)).await["payroll"].as_str().unwrap().into();
    }

    /// With the first release's program.
    pub(super) async fn before(&self, arguments: &str) {
        self.before_at(&self.payroll, "boss", &format!("payroll {arguments}")).await
    }

    async fn before_at(&self, firm: &str, party: &str, arguments: &str) {
        as_released(self.dir(), &self.line(party, arguments).replace(&self.payroll, firm)).await;
    }

    async fn pay_old(&self, run: u32, period: &str) {
        self.before(&format!("pay pay.csv --run {run} --period {period}")).await;
    }

    /// That program took any name for a period.
    async fn pay_as_before(&self, firm: &str, run: u32, name: &str, bonuses: &[(Address, u64)]) {
        let rows: String =
            bonuses.iter().map(|(worker, cents)| format!("{worker},{}\n", cents / 100)).collect();
        self.write("old.csv", format!("address,bonus\n{rows}"));
        self.before_at(firm, "boss", &format!("payroll pay old.csv --run {run} --period {name}")).await;
    }

    async fn rehire_as_before(&self, firm: &str, worker: Address) {
        self.write("old.csv", format!("address,salary\n{worker},5000\n"));
        self.before_at(firm, "boss", "payroll hire old.csv").await;
    }

    /// Goes on at the new address, and gives the old one.
    async fn move_on(&mut self, options: &str) -> String {
        let moved = self.boss(&format!("move --paid-until {options}")).await.json();
        std::mem::replace(&mut self.payroll, moved["payroll"].as_str().unwrap().into())
    }

    async fn boss_at(&self, firm: &str, arguments: &str) -> crate::support::command::Ran {
        let line = self.line("boss", &format!("payroll {arguments} --json"));
        veilpay(self.dir(), &line.replace(&self.payroll, firm)).await
    }

    async fn old_employer(&self, firm: &str) -> (Native, old::Employer) {
        let own = Arc::new(identity_file::read(&self.dir().join("boss")).unwrap());
        let client = Client::connect(self.net.network().clone()).await.unwrap();
        let firm = old::Firm::open(&client, self.net.watcher(), firm.parse().unwrap()).await.unwrap();
        let employer = old::Employer::new(firm, own.clone()).unwrap();
        (Native::new(client, Keys { own, wallet: None, payer: None }, PATIENCE), employer)
    }

    async fn appoint(&self, party: &str, officers: String) -> String {
        let consent = self.text(party, &format!("payroll consent {officers}")).await;
        format!("officers {officers} --consent {}", consent.trim())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(10_000).await;
    desk.pay_old(1, "2027-01").await;
    desk.before_at(&desk.payroll, "ann", "advance 100 --reference rent").await;
    desk.boss("move --paid-until 2072-01-31 --yes").await.failed(3, "tax year 2027");
    desk.boss("move --paid-until 2027-01-31").await.failed(4, "1 of the staff owe");
    desk.before(&format!("limit {bob} 0")).await;
    desk.pay_as_before(&desk.payroll, 2, "2027-02-a", &[(ann, 10_000), (bob, 0)]).await;
    desk.boss("move --paid-until 2027-01-31 --yes").await.failed(3, "the period 2027-02-a");
    desk.boss("move --paid-until 2027-02-15").await.failed(3, "may have days after");
    let old = desk.move_on("2027-12-28").await;

    assert_shows(&desk.boss("staff").await.json(), &[("/0/limit", "1000.00"), ("/1/limit", "0.00")]);
    assert_eq!(desk.run("bob", "advance 500").await.code, 4);
    assert_eq!(desk.boss("fund 10000 --reference first").await.json()["when"], "before");
    desk.boss("fund 9999 --reference first").await.failed(4, "another amount");
    let repeated = desk.run("ann", "advance 100 --reference rent").await.json();
    assert_shows(&repeated, &[("/when", "before"), ("/headroom", "1000.00")]);
    desk.boss("correct-move --deficit 1").await.failed(3, "-$6,200.00");
    desk.boss("correct-move --deficit 6200").await.succeeded();
    assert_eq!(desk.treasury().await, "-6200.00");
    assert_eq!(desk.boss("fund 50000 --reference second").await.json()["when"], "now");

    desk.boss("pay pay.csv --period 2027-03 --yes").await.failed(4, "before it moved");
    desk.boss("correct-move --paid-until 2027-01-31 --yes").await.failed(3, "would pay again");
    desk.boss("correct-move --paid-until 2027-02-28").await.succeeded();
    desk.boss("pay pay.csv --period 2027-03").await.succeeded();

    for stale in ["hire staff.csv --rehire", "fund 5", "year 2028", &format!("dismiss {ann}")] {
        desk.boss_at(&old, stale).await.failed(3, "this firm has moved");
    }
    desk.rehire_as_before(&old, ann).await;
    desk.pay_as_before(&old, 3, "2027-04", &[(ann, 0)]).await;
    desk.boss("pay pay.csv --period 2027-04 --yes").await.failed(3, "by the firm that this one moved from");
    desk.pay_as_before(&old, 4, "2027-w19", &[(ann, 0)]).await;
    desk.boss("pay pay.csv --period 2027-05 --yes").await.failed(3, "by the firm that this one moved from");
    desk.boss_at(&old, &format!("dismiss {ann}")).await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moved_firm_knows_those_who_left_before_the_move() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(10_000).await;
    desk.pay_old(1, "2027-01").await;
    desk.boss(&format!("dismiss {bob}")).await.succeeded();
    let old = desk.move_on("2027-01-31").await;

    desk.boss("hire staff.csv --yes").await.failed(3, "was dismissed");
    for which in ["", "--year 2027", "--period 2027-01"] {
        assert_eq!(desk.run("bob", &format!("payslip {which}")).await.json()["amounts"]["net"], "1800.00");
    }
    desk.boss(&format!("debt {bob}")).await.failed(4, "left before the firm moved");
    desk.boss("register --period 2027-01").await.failed(4, "Earlier runs are at");
    assert_eq!(desk.boss("hire staff.csv --rehire").await.json()["now"], 1);

    desk.write("more.csv", format!("address,bonus\n{ann},500\n{bob},0\n"));
    desk.boss("pay more.csv --period 2027-02 --run 1 --yes").await.failed(3, "A new period needs a new run");
    desk.boss("pay more.csv --period 2027-02 --hold --yes").await.succeeded();
    for (run, gross) in [(1, "8100.00"), (2, "8500.00")] {
        assert_eq!(desk.boss(&format!("totals --run {run}")).await.json()["amounts"]["gross"], gross);
    }
    assert_eq!(desk.run("ann", "payslip --run 1").await.json()["amounts"]["gross"], "5100.00");

    // The old firm can grant nothing to one of its own workers, which must not stop a handover to her.
    desk.boss(&desk.appoint("ann", format!("--employer {ann}")).await).await.succeeded();
    let statements = desk.boss_at(&old, "statements").await.json();
    let mut nets: Vec<_> = statements.as_array().unwrap().iter().map(|it| it["net"].as_str()).collect();
    nets.sort();
    assert_eq!(nets, [Some("1800.00"), Some("3060.00")]);
    assert_shows(
        &desk.run("ann", "payroll statements").await.json(),
        &[("/0/net", "6360.00"), ("/1/net", "3600.00")],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_while_a_move_waits_leaves_it_stuck_on_a_limit() {
    let (mut desk, [_, bob]) = Desk::of_first_release(10_000).await;
    desk.before_at(&desk.payroll, "ann", "advance 100").await;
    desk.boss("move --paid-until 2026-12-31").await.failed(4, "1 of the staff owe");
    desk.before(&format!("salary {bob} 1500")).await;
    desk.boss("pay pay.csv --run 1 --period 2027-01 --yes").await.succeeded();
    desk.move_on("2027-01-31").await;
    assert_shows(&desk.boss("staff").await.json(), &[("/0/limit", "1000.00"), ("/1/limit", "900.00")]);
}

/// An old firm whose second clerk gives a command just before the move's calls there, the first or the second time.
struct Raced<'a> {
    employer: &'a old::Employer,
    desk: &'a Desk,
    command: String,
    turns_before: Cell<i32>,
    code: Cell<Option<i32>>,
}

impl Predecessor for Raced<'_> {
    fn address(&self) -> Address {
        self.employer.address()
    }

    async fn periods(&self) -> Result<Vec<EarlierPeriod>, HostError> {
        self.employer.periods().await
    }

    async fn open_treasury(&self) -> Result<Micros, HostError> {
        self.employer.open_treasury().await
    }

    async fn send_in_order(&self, calls: Vec<Bytes>) -> Result<(), HostError> {
        if self.turns_before.replace(self.turns_before.get() - 1) == 0 {
            match self.command.starts_with("dismiss") {
                true => self.code.set(Some(self.desk.boss(&self.command).await.code)),
                false => {
                    self.desk.before(&self.command).await;
                    self.code.set(Some(0));
                }
            }
        }
        self.employer.send_in_order(calls).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_during_a_move_reaches_the_new_firm_or_is_refused() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(10_000).await;
    // Each with the clerk's exit code, and whether the move finishes.
    let races = [
        (format!("dismiss {bob}"), 0, (0, false)),
        (format!("salary {ann} 3500"), 0, (0, false)),
        (format!("dismiss {ann}"), 1, (3, true)),
    ];
    for (command, turns_before, expected) in races {
        let (host, employer) = desk.old_employer(&desk.payroll).await;
        let successor =
            host.found(&Founding::succeeding(employer.address(), host.reader()), "").await.unwrap();
        let (turns_before, code) = (Cell::new(turns_before), Cell::new(None));
        let raced = Raced { employer: &employer, desk: &desk, command, turns_before, code };
        let moving = Move::check(host, &raced, "2027-01-31".parse().unwrap()).await.unwrap();
        let moved = moving.finish(&successor, |_| ()).await;
        assert_eq!((raced.code.get().unwrap(), moved.is_ok()), expected, "{}: {moved:?}", raced.command);
        // At once, since after the mark no later try could tell that dismissal from the move's own.
        assert!(!successor.firm().worker(bob).await.unwrap().isEmployed);
    }
    desk.move_on("2027-01-31").await;
    assert_shows(
        &desk.boss("staff").await.json(),
        &[("/0/salary", "3500.00"), ("/0/limit", "1000.00"), ("/1/status", "dismissed")],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(100_000).await;
    let [boss, spare, cfo, heir, tax] = ["boss", "spare", "cfo", "heir", "tax"].map(|name| desk.party(name));
    desk.net.fund(&[spare, heir]).await.unwrap();
    desk.pay_old(1, "2027-12").await;
    desk.boss("year 2028 --yes").await.succeeded();
    desk.before("rates --federal 20 --state 5 --social 10 --retirement 6").await;
    desk.before_at(&desk.payroll, "ann", "advance 100 --reference rent").await;
    desk.pay_old(2, "2028-01").await;
    let old = desk.move_on("2028-01-31").await;

    for which in ["--year 2027", "--period 2027-12"] {
        assert_eq!(desk.run("ann", &format!("payslip {which}")).await.json()["amounts"]["net"], "3060.00");
    }
    assert_shows(
        &desk.boss("totals --period 2027-12").await.json(),
        &[("/run", "1"), ("/amounts/gross", "8100.00")],
    );
    assert_eq!(desk.boss("totals").await.json()["run"], 2);
    let statements = desk.boss("statements --year 2027").await.json();
    assert_shows(&statements, &[("/0/retirement", "255.00"), ("/0/net", "3060.00")]);

    desk.run("ann", &format!("recovery set {spare}")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert_eq!(desk.run("spare", "payslip --year 2027").await.json()["amounts"]["net"], "3060.00");
    desk.run("spare", "payslip --period 2027-12").await.failed(1, "former key");
    desk.run("spare", "advance 100 --reference rent").await.failed(3, "a former key used this reference");
    desk.write("spare.csv", format!("address,bonus\n{spare},0\n"));
    desk.boss("pay spare.csv --period 2028-02 --yes").await.succeeded();
    let year = desk.run("spare", "payslip --year 2028").await.json();
    assert_shows(
        &year,
        &[("/amounts/gross", "10100.00"), ("/amounts/repaid", "100.00"), ("/amounts/net", "5859.00")],
    );
    assert_eq!(desk.run("spare", "payslip").await.json()["year_to_date"], year["amounts"]);
    desk.boss(&format!("grant-tax {tax} spare.csv")).await.succeeded();
    let taxes = async |worker: Address| desk.run("tax", &format!("payroll taxes {worker}")).await;
    assert_eq!(taxes(spare).await.json()["gross"], "10100.00");

    desk.boss(&desk.appoint("cfo", format!("--employer {boss} --approver {cfo}")).await).await.succeeded();
    let approved = async |command: String| {
        let line = format!("payroll {command} --proposal job.json");
        desk.run("boss", &line).await.failed(5, "waits for");
        desk.run("cfo", &line).await.succeeded();
        line
    };
    // Bob's whole year lies in the old firm. An approval without him does not cover a file with him.
    desk.write("bob.csv", format!("address\n{bob}\n"));
    desk.boss_at(&old, &format!("grant-tax {tax} bob.csv")).await.failed(3, "must approve each grant");
    let without_bob = approved(format!("grant-tax {tax} spare.csv")).await;
    assert_ne!(desk.run("boss", &without_bob.replace("spare.csv", "staff.csv")).await.code, 0);
    std::fs::remove_file(desk.dir().join("job.json")).unwrap();
    let with_bob = approved(format!("grant-tax {tax} bob.csv")).await;
    taxes(bob).await.failed(4, "has not granted");
    desk.run("boss", &with_bob).await.succeeded();
    assert_eq!(taxes(bob).await.json()["gross"], "3000.00");
    std::fs::remove_file(desk.dir().join("job.json")).unwrap();
    let audit = format!("grant-auditor {tax} --run 1");
    desk.boss_at(&old, &audit).await.failed(3, "must approve each grant");
    desk.run("boss", &approved(audit).await).await.succeeded();
    assert_eq!(desk.run("tax", "payroll totals --run 1").await.json()["amounts"]["gross"], "8100.00");
    desk.boss(&format!("revoke {tax}")).await.succeeded();

    std::fs::remove_file(desk.dir().join("job.json")).unwrap();
    let hand_over = approved(desk.appoint("heir", format!("--employer {heir}")).await).await;
    desk.run("boss", &hand_over).await.succeeded();
    let statements = desk.run("heir", "payroll statements").await.json();
    assert_shows(&statements, &[("/0/gross", "10100.00"), ("/1/gross", "3000.00")]);
    assert_shows(&statements, &[("/0/retirement", "606.00"), ("/1/net", "1770.00")]);
    assert_eq!(desk.run("heir", "payroll statements --year 2027").await.json()[0]["retirement"], "255.00");
    desk.run("heir", "payroll fund 100000 --reference first")
        .await
        .failed(3, "a former key used this reference");
    desk.run("heir", "payroll fund 5").await.failed(3, "give it a reference");
    desk.run("heir", "payroll fund 5 --reference second").await.succeeded();
    desk.run("heir", &format!("payroll revoke {tax}")).await.succeeded();
    let grant = format!("grant-tax {tax} bob.csv");
    desk.run("heir", &format!("payroll {grant}")).await.failed(4, "grants the earlier pay");
    desk.boss_at(&old, &grant).await.succeeded();
    desk.run("heir", &format!("payroll {grant}")).await.succeeded();
    desk.run("heir", &format!("payroll revoke {tax}")).await.failed(4, &format!("only the key of {boss}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_debtor_who_left_during_a_move_still_owes_and_a_spare_gets_the_years_before_a_gap() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(20_000).await;
    desk.pay_old(1, "2027-01").await;
    for year in 2028..=2030 {
        desk.boss(&format!("year {year} --yes")).await.succeeded();
    }
    desk.pay_old(2, "2030-01").await;
    desk.before_at(&desk.payroll, "bob", "advance 500").await;
    desk.boss("move --paid-until 2030-01-31").await.failed(4, "1 of the staff owe");
    desk.boss(&format!("dismiss {bob}")).await.succeeded();
    let old = desk.move_on("2030-01-31").await;
    for verb in ["debt", "close-debt"] {
        desk.boss(&format!("{verb} {bob}")).await.failed(4, "left before the firm moved");
    }
    desk.boss_at(&old, &format!("close-debt {bob}")).await.succeeded();

    let spare = desk.party("spare");
    desk.net.fund(&[spare]).await.unwrap();
    desk.run("ann", &format!("recovery set {spare}")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert_eq!(desk.run("spare", "payslip --year 2027").await.json()["amounts"]["gross"], "5100.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_has_the_savings_of_a_year_in_which_only_their_rate_changed() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(50_000).await;
    let save = async |percent: u8| {
        desk.before(&format!("rates --federal 20 --state 5 --social 10 --retirement {percent}")).await;
    };
    desk.pay_old(1, "2027-11").await;
    save(6).await;
    desk.pay_old(2, "2027-12").await;
    // In this year, only a file can tell whose bonus came at which rate.
    desk.boss("year 2028 --yes").await.succeeded();
    desk.pay_old(3, "2028-01").await;
    save(7).await;
    desk.before(&format!("salary {bob} 4000")).await;
    desk.write("february.csv", format!("address,bonus\n{ann},0\n{bob},100\n"));
    desk.before("pay february.csv --run 4 --period 2028-02").await;
    desk.move_on("2028-02-29").await;

    let savings = async |options: &str| {
        let lines = desk.boss(&format!("statements {options}")).await.json();
        [0, 1].map(|it| lines[it]["retirement"].as_str().unwrap_or("empty").to_owned())
    };
    assert_eq!(savings("--year 2027").await, ["561.00", "330.00"]);
    assert_eq!(desk.boss("statements --year 2027").await.json()[0]["gross"], "10200.00");
    assert_eq!(savings("").await, ["empty"; 2]);
    desk.write("other.csv", format!("address,bonus\n{ann},50\n{bob},50\n"));
    desk.boss("statements --old-file other.csv").await.failed(3, "no run of the old firm");
    for options in ["--old-file february.csv", ""] {
        assert_eq!(savings(options).await, ["656.00", "467.00"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_day_is_paid_again_unasked_that_another_program_has_paid_in_the_old_firm_since_the_move() {
    let (mut desk, [ann, bob]) = Desk::of_first_release(30_000).await;
    desk.pay_old(1, "2027-01").await;
    let old = desk.move_on("2027-01-31").await;
    desk.rehire_as_before(&old, ann).await;
    desk.pay_as_before(&old, 2, "sprint-four", &[(ann, 0)]).await;
    desk.boss_at(&old, &format!("dismiss {ann}")).await.succeeded();
    let asked = desk.boss("pay pay.csv --period 2027-02").await;
    assert_eq!(asked.code, 3, "both firms paid those days");
    assert!(format!("{asked:?}").contains(&format!("{ann} was paid by the old firm")), "{asked:?}");
    desk.boss("pay pay.csv --period 2027-02 --yes").await.succeeded();
    let asked = desk.boss("pay pay.csv --period 2027-03 --dry-run").await;
    assert_eq!(asked.code, 3, "the yes for February says nothing of March");
    assert!(!format!("{asked:?}").contains(&format!("{bob} was paid by")), "{asked:?}");
    desk.boss("correct-move --paid-until 2027-01-31 --yes").await.succeeded();
    desk.boss("pay pay.csv --period 2027-03 --dry-run").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_firm_stops_no_payslip_or_repeat_and_grants_nothing_to_a_later_hire() {
    let (mut desk, _) = Desk::of_first_release(50_000).await;
    desk.pay_old(1, "2027-01").await;
    let old = desk.move_on("2027-01-31").await.to_lowercase();
    let numbered = "pay pay.csv --period 2027-02 --run 3";
    desk.boss(numbered).await.succeeded();
    desk.boss("pay pay.csv --period 2027-03").await.succeeded();
    let cy = desk.party("cy");
    desk.write("cy.csv", format!("address,salary\n{cy},2000\n"));
    desk.boss("hire cy.csv").await.succeeded();

    let forgetful = proxy::start(desk.net.rpc().clone(), move |method, params| match method {
        "eth_getLogs" if params.to_string().to_lowercase().contains(&old) => Handling::Fail(4444, "pruned"),
        _ => Handling::Forward,
    });
    let file = std::fs::read_to_string(desk.net.network_file()).unwrap();
    desk.write("forgetful.toml", file.replace(&desk.net.network().ledger, forgetful.await.url().as_ref()));
    let line = desk
        .line("ann", "payslip --json")
        .replace(desk.net.network_file().to_str().unwrap(), "forgetful.toml");

    let (slip, repeat) = (veilpay(desk.dir(), &line).await, desk.boss(numbered).await);
    let grant = desk.boss(&format!("grant-auditor {cy} --run 1")).await;
    assert_eq!([slip.code, repeat.code, grant.code], [0, 0, 4], "{slip:?} {repeat:?} {grant:?}");
    assert_shows(&slip.json(), &[("/amounts/gross", "5100.00"), ("/lacks_pay_before_move", "true")]);
}
