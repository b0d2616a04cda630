//! What is surely wrong is refused, what may be meant needs a yes, and an ordinary file needs nothing.

use alloy_primitives::Address;
use proptest::prelude::*;
use veilpay_payroll_rules::{Verdict::*, *};

const ANN: Address = Address::repeat_byte(0x11);
const BOB: Address = Address::repeat_byte(0x22);
const FIRM: Address = Address::repeat_byte(0x33);

/// Ann earns $4,000, and was paid for each of `earlier`. An empty name is none.
fn firm(period: &str, earlier: &[&str]) -> PayFacts {
    let earlier: Vec<_> = (1..)
        .zip(earlier)
        .map(|(run, name)| EarlierPeriod {
            run,
            name: name.parse().ok(),
            is_of_this_year: true,
            paid: vec![ANN],
        })
        .collect();
    PayFacts {
        period: Some(choose_period(period, 2027, &earlier).unwrap()),
        year: 2027,
        treasury: Cents(10_000_000).into(),
        staff: vec![Employee { worker: ANN, salary: Some(Cents(400_000)) }],
        already_paid: Vec::new(),
        earlier,
        contracts: vec![FIRM],
        includes_salary: true,
        names: Names::new(),
    }
}

fn with(worker: Address, salary: u64) -> PayFacts {
    let mut facts = firm("2027-01", &[]);
    facts.staff.push(Employee { worker, salary: Some(Cents(salary)) });
    facts
}

fn pay(file: &str, facts: &PayFacts) -> Review {
    let file = file.replace("ANN", &ANN.to_string()).replace("BOB", &BOB.to_string());
    review_pay(&sheet::bonuses(file.as_bytes()).unwrap(), facts)
}

#[track_caller]
fn check(review: Review, verdict: Verdict, words: &[&str]) {
    assert_eq!(review.verdict(), verdict, "{review}");
    words.iter().for_each(|word| assert!(review.to_string().contains(word), "no {word:?} in\n{review}"));
}

const PLAIN: &str = "address,bonus\nANN,150";

#[test]
fn an_ordinary_file_is_clean_and_shows_what_it_will_do() {
    let file = "File #,name,address,bonus,email,location\n17,Ann Lee,ANN,150,a1@b.c,Room 4";
    let words = [
        "2027-02-01 to 2027-02-28",
        "tax year 2027",
        "$4,150.00",
        "$95,850.00 after",
        "\"File #\", \"email\"",
    ];
    check(pay(file, &firm("2027-02", &["2027-01"])), Clean, &words);
}

#[test]
fn nobody_gets_nothing_while_an_ignored_column_has_their_pay() {
    let layout = sheet::Layout { ignore: vec!["hours".into()], ..sheet::Layout::default() };
    let sheet = layout.bonuses(format!("address,bonus,hours\n{ANN},,\n{BOB},,160").as_bytes()).unwrap();
    check(review_pay(&sheet, &with(BOB, 0)), Refused, &["line 3", "would get $0.00", "\"160\""]);
}

#[test]
fn a_pay_files_salary_must_be_the_one_that_is_paid() {
    for (salary, verdict) in [("2000", Refused), ("0", Refused), ("\"$4,000.00\"", Clean), ("", Clean)] {
        check(pay(&format!("address,Salary,bonus\nANN,{salary},0"), &firm("2027-01", &[])), verdict, &[]);
    }
}

#[test]
fn every_spelling_of_a_month_is_the_period_that_began_under_any_other() {
    let spellings =
        ["2027-01", "2027-1", "202701", "Jan-2027", "2027-January", "01-2027", "jan2027", "2027M01"];
    for old in spellings.into_iter().chain(["january", "Jan-27", "20270101-20270131"]) {
        for new in spellings.into_iter().chain(["January 2027", "1/2027", "2027-01-01..2027-01-31"]) {
            assert_eq!(firm(new, &[old]).period.unwrap().name, old.parse().unwrap(), "{old}, then {new}");
            assert_eq!(firm(new, &[]).period.unwrap().name.to_string(), "2027-01");
        }
    }
}

#[test]
fn a_new_period_must_be_dates_and_one_that_has_begun_keeps_its_name() {
    let not_dates =
        ["2027-01-bonus", "january", "", "2027", "2027-13", "2027-01-31", "2027-02-01..2027-02-30"];
    for text in not_dates.into_iter().chain(["2027-02-02..2027-02-01", "2027-01-01..2072-01-15", "2027-W54"])
    {
        assert!(choose_period(text, 2027, &[]).is_err(), "{text}");
    }
    assert!(firm("Oops", &["oops"]).period.unwrap().has_begun);
}

#[test]
fn nobody_is_paid_twice_for_a_day() {
    for (old, new, verdict) in [
        ("2027-01", "2027-01-31..2027-02-27", Refused),
        ("Jan-2027", "2027-W02", Refused),
        ("2027-Q1", "2027-03", Refused),
        ("w05", "2027-02", Refused),
        ("salary-jan-2027", "2027-01", Refused),
        ("2027-01-a", "2027-01-16..2027-01-31", NeedsYes),
        ("2027-01-a", "2027-02", Clean),
        ("2027-02-01", "2027-02", NeedsYes),
        ("2027-W04", "2027-W05", Clean),
        ("2027-01-01-to-2027-01-15", "2027-01-16..2027-01-31", Clean),
    ] {
        assert_eq!(pay(PLAIN, &firm(new, &[old])).verdict(), verdict, "{old}, then {new}");
    }
    let mut others = firm("2027-01-15..2027-02-14", &["2027-01"]);
    others.earlier[0].paid = vec![BOB];
    check(pay(PLAIN, &others), Clean, &[]);
}

#[test]
fn a_period_without_dates_is_doubted_until_the_firm_has_moved_past_it() {
    check(pay(PLAIN, &firm("2027-02", &[""])), NeedsYes, &["run 1", "second salary"]);
    check(pay(PLAIN, &firm("2027-03", &["", "2027-02"])), Clean, &[]);
    check(pay(PLAIN, &firm("2027-01", &["", "2027-02"])), NeedsYes, &["run 1"]);
}

#[test]
fn a_day_that_is_made_up_for_a_bonus_is_shown_to_pay_a_whole_salary() {
    check(pay(PLAIN, &firm("2027-02-01..2027-02-01", &["2027-01"])), NeedsYes, &["whole salary"]);
}

#[test]
fn pay_is_booked_in_the_year_of_its_period() {
    check(pay(PLAIN, &firm("2028-01", &[])), Refused, &["tax year 2027"]);
    check(pay(PLAIN, &firm("2026-12", &[])), NeedsYes, &["booked in tax year 2027"]);
    check(pay(PLAIN, &firm("2027-12-27..2028-01-02", &[])), Clean, &[]);
}

#[test]
fn staff_who_have_no_pay_for_the_period_are_named() {
    check(pay(PLAIN, &with(BOB, 1)), NeedsYes, &[&BOB.to_string()]);
    check(pay(PLAIN, &PayFacts { already_paid: vec![BOB], ..with(BOB, 1) }), Clean, &[]);
}

#[test]
fn the_treasury_must_hold_what_is_still_due() {
    let holding = |cents| PayFacts { treasury: Cents(cents).into(), already_paid: vec![BOB], ..with(BOB, 9) };
    check(pay("address,bonus\nANN,150\nBOB,", &holding(414_999)), NeedsYes, &["missing $0.01"]);
    check(pay("address,bonus\nANN,150\nBOB,", &holding(415_000)), Clean, &[]);
    check(pay("address,bonus\nBOB,", &holding(0)), Clean, &[]);
}

#[test]
fn payments_of_nothing_and_of_far_too_much_need_a_yes() {
    check(pay("address,bonus\nANN,\nBOB,", &with(BOB, 0)), NeedsYes, &["$0.00", "line 3"]);
    check(pay("address,bonus\nANN,15000", &firm("2027-01", &[])), NeedsYes, &["$15,000.00 on a salary"]);
    check(pay("address,bonus\nANN,\nBOB,3000", &with(BOB, 0)), Clean, &[]);
    check(pay("address,bonus\nANN,\nBOB,50000", &with(BOB, 0)), NeedsYes, &["line 3"]);
    let hires = sheet::hires(format!("address,salary\n{ANN},4000\n{BOB},48000").as_bytes()).unwrap();
    check(review_hire(&hires, &HireFacts::default()), NeedsYes, &["line 3"]);
}

#[test]
fn an_address_without_a_key_is_neither_hired_nor_paid_nor_missed() {
    for nobody in [Address::ZERO, FIRM] {
        let hires = sheet::hires(format!("address,salary\n{nobody},1").as_bytes()).unwrap();
        check(
            review_hire(&hires, &HireFacts { contracts: vec![FIRM], ..HireFacts::default() }),
            Refused,
            &["line 2"],
        );
        check(pay(&format!("{PLAIN}\n{nobody},"), &with(nobody, 1)), Refused, &["line 3"]);
        check(pay(PLAIN, &with(nobody, 1)), Clean, &[]);
    }
    assert!(is_contract(&[0x60]) && !is_contract(&[]) && !is_contract(&[0xef, 1, 0, 7]));
}

#[test]
fn facts_and_reviews_travel_as_json() {
    let facts = PayFacts { treasury: Micros(-500_001), ..firm("2027-02", &["2027-01", ""]) };
    let back: PayFacts = serde_json::from_value(serde_json::to_value(&facts).unwrap()).unwrap();
    assert_eq!(pay(PLAIN, &back), pay(PLAIN, &facts));
    let json = serde_json::to_value(pay(PLAIN, &back)).unwrap();
    assert_eq!((&json["verdict"], &json["summary"]["total"]), (&"needs_yes".into(), &"4150.00".into()));
    assert_eq!(json["findings"][1]["kind"], "treasury_short");
}

proptest! {
    #[test]
    fn no_text_panics_and_a_periods_name_reads_back(
        text in "(20[0-9]{2}|[0-9]{1,8}|-|\\.\\.|w|q|jan|to|é){0,9}|2027-0[1-3]-[12][0-8]\\.\\.2027-0[1-9]-[0-3][01]"
    ) {
        let earlier = [EarlierPeriod { run: 1, name: text.parse().ok(), is_of_this_year: true, paid: vec![] }];
        let _ = choose_period("2027-01", 2027, &earlier);
        if let Ok(period) = text.parse::<Period>() {
            prop_assert_eq!(period.name().to_string().parse(), Ok(period));
            prop_assert!(period.spellings().contains(&period.name()));
        }
    }
}

#[test]
fn a_period_that_the_file_contradicts_or_that_skips_days_needs_a_yes() {
    check(
        pay("address,bonus,Pay period\nANN,,Feb 2027", &firm("2027-01", &[])),
        NeedsYes,
        &["listed for 2027-02-01"],
    );
    check(pay("address,bonus,period\nANN,,202701", &firm("2027-01", &[])), Clean, &[]);
    check(pay(PLAIN, &firm("2027-12", &["2027-01"])), NeedsYes, &["begins only on 2027-12-01"]);
    check(pay(PLAIN, &firm("2027-01-11..2027-01-15", &["20270104-20270108"])), Clean, &[]);
}

#[test]
fn an_address_that_looks_made_up_needs_a_yes() {
    let hires = sheet::hires(format!("address,salary\n{},1", Address::with_last_byte(1)).as_bytes()).unwrap();
    check(review_hire(&hires, &HireFacts::default()), NeedsYes, &["line 2"]);
}

#[test]
fn an_outage_lets_nothing_through_that_would_have_been_refused() {
    let verdict = |file: &str, period| {
        let sheet = sheet::bonuses(file.replace("ANN", &ANN.to_string()).as_bytes()).unwrap();
        review_unopened(&sheet, &firm(period, &["2027-01"])).map(|review| review.verdict())
    };
    assert_eq!(verdict(PLAIN, "2027-02"), Some(NeedsYes));
    assert_eq!(verdict(PLAIN, "2027-W02"), Some(Refused));
    assert_eq!(verdict("address,bonus,hours\nANN,,160", "2027-02"), None);
}

#[test]
fn a_line_with_another_workers_name_needs_a_yes_and_another_spelling_does_not() {
    let staff: Names = [(ANN, "Ann Lee".to_owned()), (BOB, "Bob Núñez".to_owned())].into();
    for (header, ann, bob, verdict) in [
        ("name", "Bob Núñez", "Ann Lee", NeedsYes),
        ("Employee", "Annie", "\"LEE, ANN\"", NeedsYes),
        ("Surname,First name", "Núñez,Bob", "Lee,Ann", NeedsYes),
        ("Surname,First name", "Lee,Ann", "Núñez,Bob", Clean),
        ("name", "", "Robert Nunez", Clean),
        ("manager", "Bob Núñez", "Ann Lee", Clean),
    ] {
        let file = format!("{header},address,bonus\n{ann},{ANN},1\n{bob},{BOB},2");
        let sheet = sheet::bonuses(file.as_bytes()).unwrap();
        let review = review_pay(&sheet, &PayFacts { names: staff.clone(), ..with(BOB, 400_000) });
        check(review, verdict, if verdict == Clean { &[] } else { &["line 3", "is called \"Ann Lee\""] });
    }
}
