//! A file's names and amounts, held against those of its workers.

use veilpay_payroll_rules::{
    Verdict::*,
    sheet::{Field, Layout, Terms},
    *,
};

use crate::{Outcome, PEOPLE, address, addressed, firm, hire, names, pay, pay_as};

fn terms(text: &str) -> Outcome {
    let sheet = Layout::default().new_terms(addressed(text).as_bytes()).unwrap();
    let salary = |worker| Cents(PEOPLE[(0..5).find(|&it| address(it) == worker).unwrap()].2);
    let changes =
        sheet.rows.iter().map(|it| (Terms { salary: salary(it.worker), limit: None }, it.value.clone()));
    Outcome::of(Ok(review_terms(&sheet.with_values(changes), &names(), &[Cents(300_000)])))
}

fn off_cycle(text: &str) -> Outcome {
    let facts = PayFacts { includes_salary: false, ..firm(&[address(0)]) };
    Outcome::of(sheet::bonuses(addressed(text).as_bytes()).map(|it| review_pay(&it, &facts)))
}

#[test]
fn each_column_of_names_is_held_against_the_address() {
    for file in [
        "Employee,Name,Wallet,Bonus\n101,Ann Oak,BOB,900",
        "name,address,bonus\nBob Elm,JUN,900",
        "name,address,bonus\nBob Elm Jr.,BOB,900",
        "name,address,bonus\nAnn M. Oak,BOB,900",
        "name,address,bonus\nDee Ash,BOB,900",
        "Payee,address,bonus\nOak,BOB,900",
        "name,address,bonus\nBob Elm (half),BOB,900",
    ] {
        pay(file).is(NeedsYes, "but is called");
    }
    let layout = Layout { columns: [(Field::Name, "Who".into())].into(), ..Layout::default() };
    pay_as(&layout, addressed("Who,address,bonus\nAnn Oak,BOB,900").as_bytes()).is(NeedsYes, "but is called");
    for name in ["\"OAK, Ann\"", "Ann M. Oak", "Annie", "A. Oak", "Ann Oak-Pine", "Änn Oak", "E1024", ""] {
        pay(&format!("Employee,address,bonus\n{name},ANN,5")).is(Clean, "$5.00");
    }
}

#[test]
fn a_colleagues_name_shows_also_at_an_address_that_has_none() {
    let mut facts = firm(&[address(0)]);
    facts.names.insert(address(0), String::new());
    for (name, verdict) in [("Bob Elm", NeedsYes), ("Ann Oak", Clean)] {
        let sheet = sheet::bonuses(addressed(&format!("name,address,bonus\n{name},ANN,5")).as_bytes());
        assert_eq!(review_pay(&sheet.unwrap(), &facts).verdict(), verdict);
    }
}

#[test]
fn lines_are_reviewed_before_they_are_added_up() {
    let added = |file| pay_as(&Layout { add_up: true, ..Layout::default() }, addressed(file).as_bytes());
    added("name,address,bonus\nAnn Oak,ANN,100\nAnn Oak,ANN,900").is(Clean, "$1,000.00 of bonuses");
    added("name,address,bonus\nAnn Oak,ANN,100\nBob Elm,ANN,900").is(NeedsYes, "line 3");
    added("period,address,bonus\n2027-02,ANN,100\n2026-12,ANN,900").is(NeedsYes, "line 3");
    added("salary,address,bonus\n4000,ANN,100\n3000,ANN,900").is(Refused, "line 3");
}

#[test]
fn a_newcomer_is_held_against_the_staff() {
    hire("name,address,salary\nBob Elm,BOB,3000").is(Clean, "To hire   0");
    hire("name,address,salary\nDee Ash,BOB,3000").is(Refused, "is \"Bob Elm\"");
    hire("name,address,salary\nDee Elm,BOB,3000").is(NeedsYes, "nobody is hired");
    hire("name,address,salary\nAnn Oak,DEE,3000").is(NeedsYes, "a second \"Ann Oak\"");
    hire("name,address,salary\nDee Ash,DEE,420000").is(NeedsYes, "the staff's median");
}

#[test]
fn a_newcomer_with_a_staff_number_needs_no_address() {
    hire("Employee ID,Name,Salary\nE7,Dee Ash,3000\nE8,Eve Yew,2000\nTotal,,5000")
        .is(Clean, "No address: 2 of");
    hire("Employee ID,Name,Address,Salary\nE7,Dee Ash,1 Main St,3000").is(Clean, "No address: 1 of");
    hire("Employee ID,Name,Wallet,Salary\nE7,Dee Ash,DEE,3000\nE8,Eve Yew,,2000")
        .is(Clean, "No address: 1 of");
    hire("Employee ID,Name,Salary\nE7,Ann Oak,3000").is(NeedsYes, "E7 would be a second \"Ann Oak\"");
    hire("Employee ID,Name,Salary\nE7,Dee Ash,3000\ne7,Eve Yew,2000").is(Refused, "already on line 2");
    hire("Employee ID,Name,Salary\nE7,Dee Ash,3000\n,Eve Yew,2000").is(Refused, "staff number is missing");
    // A wallet that was meant is never passed over for a link.
    hire("Employee ID,Name,Wallet,Salary\nE7,Dee Ash,dee.eth,3000").is(Refused, "Wallet");
}

#[test]
fn a_new_address_without_a_checksum_needs_a_yes() {
    let typed = address(4).to_string().to_lowercase();
    hire(&format!("address,salary\n{typed},3000")).is(NeedsYes, "has no checksum");
    hire(&format!("address,salary\nANN,4000\nBOB,3000\n{typed},3000")).is(NeedsYes, "has no checksum");
    assert!(!hire("address,salary\nDEE,3000").1.contains("checksum"));
}

#[test]
fn hiring_the_correction_of_a_mistyped_address_needs_a_yes() {
    let near = |changes: &[(usize, u8)]| {
        let mut it = address(1);
        changes.iter().for_each(|&(place, change)| it[place] ^= change);
        hire(&format!("address,salary\n{it},3000"))
    };
    for changes in [&[(19, 0x01)][..], &[(0, 0x11)], &[(6, 0x01), (7, 0x10)], &[(0, 0x10), (19, 0x0f)]] {
        near(changes).is(NeedsYes, &format!("is nearly {}", address(1)));
    }
    near(&[(3, 0x11), (4, 0x10)]).is(Clean, "$3,000.00");
}

#[test]
fn new_terms_show_every_change_and_doubt_a_shuffle() {
    terms("name,address,salary\nBob Elm,ANN,3100\nAnn Oak,BOB,4100")
        .is(NeedsYes, "but is called \"Bob Elm\"");
    terms("name,address,salary\nAnn Oak,ANN,3000\nBob Elm,BOB,4000").is(NeedsYes, "trade their salaries");
    terms("address,salary\nANN,40").is(NeedsYes, "less than a fifth");
    terms("address,salary\nDEE,400000").is(NeedsYes, "unusually large");
    terms("name,address\nAnn Pine,ANN").is(Clean, "will be called \"Ann Pine\"");
    terms("address,limit\nANN,900").is(Clean, "will have $900.00");
}

#[test]
fn dismissals_name_those_who_go() {
    let dismiss = |file| {
        let sheet = Layout::default().leavers(addressed(file).as_bytes());
        Outcome::of(sheet.map(|it| review_dismissals(&it, &names(), &[address(0), address(1)].into())))
    };
    dismiss("name,address\nAnn Oak,ANN").is(NeedsYes, "is \"Ann Oak\"");
    dismiss("name,address\nBob Elm,ANN").is(Refused, "but is called \"Bob Elm\"");
    dismiss("address\nANN\nDEE").is(Refused, "was never hired");
    dismiss("address\nCYD").is(Clean, "names 0 workers");
}

#[test]
fn every_kind_of_pay_is_held_against_the_workers_own_salary() {
    off_cycle("address,bonus\nANN,50000").is(NeedsYes, "has a salary of $4,000.00");
    pay("address,net\nANN,65000").is(NeedsYes, "unusually large");
    pay("address,net,reimbursement\nANN,0,45100").is(NeedsYes, "unusually large");
    off_cycle("address,salary,bonus\nANN,4000.00,100").is(Clean, "Total     $100.00");
    pay("address,salary,gross,federal,net\nANN,4000,4000,500,3500").is(Clean, "Total     $4,000.00");
    off_cycle("address,Salary (USD),bonus\nANN,4600.00,100").is(Refused, "has a salary of $4,000.00");
    off_cycle("address,salary,bonus\nBOB,3600.00,0").is(Refused, "was paid a salary of $3,000.00");
}

#[test]
fn huge_pay_to_a_worker_without_a_salary_needs_a_yes_though_it_is_its_own_median() {
    let hourly = |file: &str| {
        let sheet = Layout::default().payments(addressed(file).as_bytes()).unwrap();
        let mut facts = firm(&Vec::from_iter(sheet.rows.iter().map(|it| it.worker)));
        facts.staff.iter_mut().for_each(|it| it.salary = Some(Cents(0)));
        facts.includes_salary = false;
        Outcome::of(Ok(review_pay(&sheet.with_values(sheet.rows.iter().map(|it| it.value.amounts)), &facts)))
    };
    hourly("address,bonus\nANN,150000").is(NeedsYes, "gets $150,000.00");
    hourly("address,net\nANN,15000\nBOB,15000").is(NeedsYes, "gets $15,000.00");
    hourly("address,net\nANN,150000\nBOB,160000\nCYD,170000").is(NeedsYes, "gets $150,000.00");
    hourly("address,net\nANN,9000").is(Clean, "$9,000.00");
    hourly("address,net\nANN,15000\nBOB,16000\nCYD,17000").is(Clean, "$48,000.00");
}

#[test]
fn of_itemised_pay_only_the_bonus_is_called_one() {
    let sheet = Layout::default()
        .payments(addressed("address,gross,federal,net,bonus\nANN,900,100,800,50").as_bytes());
    let sheet = sheet.map(|it| it.with_values(it.rows.iter().map(|it| it.value.amounts))).unwrap();
    let review = review_pay(&sheet, &PayFacts { includes_salary: false, ..firm(&[address(0)]) });
    let summary = serde_json::to_value(review.summary).unwrap();
    assert_eq!(["bonuses", "itemised", "total"].map(|it| &summary[it]), ["50.00", "850.00", "900.00"]);
}

#[test]
fn a_worker_who_may_have_had_the_pay_at_another_address_needs_a_yes() {
    let rows = sheet::bonuses(addressed("address,bonus\nDEE,0").as_bytes()).unwrap().rows;
    for (name, has_left, is_new, is_doubted) in [
        ("Bob Elm", true, false, true),
        ("Bobby Elm", true, true, true),
        ("", true, true, true),
        ("Bob Elm", false, true, true),
        ("Bob Elm", false, false, false),
        ("Dee Elm", true, true, false),
    ] {
        let members = [
            Member {
                worker: address(1),
                is_employed: !has_left,
                has_this_pay: true,
                is_new: false,
                has_number: false,
            },
            Member { worker: address(4), is_employed: true, has_this_pay: false, is_new, has_number: false },
        ];
        let names = [(address(1), "Bob Elm".into()), (address(4), name.into())].into();
        assert_eq!(
            second_wallets(&rows, &members, &names).is_some(),
            is_doubted,
            "{name} {has_left} {is_new}"
        );
    }
}
