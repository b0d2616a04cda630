//! Files that go by staff numbers, and rosters.

use jiff::civil::date;
use veilpay_payroll_rules::sheet::Terms;

use super::*;

/// E1, E2 and 007 are paid through February. E4 was dismissed.
fn staff() -> Vec<Hired> {
    let hired = |(index, number): (usize, &str)| Hired {
        member: StaffMember {
            worker: address(index),
            name: PEOPLE[index].1.into(),
            number: number.into(),
            is_employed: index != 3,
            ..StaffMember::default()
        },
        terms: Terms { salary: Cents(PEOPLE[index].2), limit: None },
        paid_through: Some(date(2027, 2, 28)),
    };
    ["E1", "E2", "007", "E4"].into_iter().enumerate().map(hired).collect()
}

/// Each row's place among the people, with its bonus in dollars.
fn bonuses(text: &str) -> Result<Vec<(usize, u64)>, String> {
    let staff = staff();
    let sheet = Layout::default().payments(addressed(text).as_bytes());
    let sheet = sheet.and_then(|it| it.identified(&Staff::new(staff.iter().map(|it| &it.member))));
    let sheet = sheet.map_err(|it| it.to_string())?;
    assert!(sheet.unread.is_empty(), "{text}");
    let place = |worker| (0..PEOPLE.len()).position(|it| address(it) == worker).unwrap();
    Ok(sheet.rows.iter().map(|row| (place(row.worker), row.value.amounts.bonus().0 / 100)).collect())
}

fn plan_with(staff: Vec<Hired>, options: RosterOptions, text: &str) -> Result<(Roster, Review), SheetError> {
    let facts = RosterFacts { staff, contracts: Vec::new(), today: date(2027, 3, 10) };
    plan_roster(&Layout::default().roster(addressed(text).as_bytes())?, &facts, options)
}

fn plan(text: &str) -> Roster {
    plan_with(staff(), RosterOptions::default(), text).unwrap().0
}

fn roster(text: &str) -> Outcome {
    Outcome::of(plan_with(staff(), RosterOptions::default(), text).map(|it| it.1))
}

#[test]
fn a_pay_file_needs_no_address() {
    for text in [
        "Employee ID,Bonus\nE1,100\n007,50",
        "Bonus;Staff No.;Name\n100;e1;Ann Oak\n50;7;Cy Fir",
        "Acme\n\nEmp #,Address,Bonus\nE1,1 Main St,100\n7,2 High St,50\nTotal,,150\n\nPrinted on Friday",
        "Name,Employee ID,Bonus\nAnn Oak,E1,100\nCy Fir,7,50\nTotal,2,150",
        "Employee ID,Department,Bonus\nE1,Sales,100\n7,Sales total,50",
    ] {
        assert_eq!(bonuses(text), Ok(vec![(0, 100), (2, 50)]), "{text}");
    }
    for (text, words) in [
        ("Employee ID,Bonus\nE1,100\nE9,50", "line 3: no worker has the staff number \"E9\""),
        ("Employee ID,Bonus\n7,100\n007,50", "\"007\" is already on line 2"),
        ("Employee ID,Name,Bonus\nE1,Ann Oak,100\n,Cy Fir,50", "the staff number is missing"),
        ("Employee ID,Bonus\nE1,100\nE2,50\nTotal,250", "add up to $150.00"),
        ("Bonus,Employee ID,Name\n1,007,E1", "cut in two"),
    ] {
        assert!(bonuses(text).unwrap_err().contains(words), "{text}: {:?}", bonuses(text));
    }
}

#[test]
fn a_number_that_is_not_its_addresss_is_wrong() {
    let (staff, file) = (staff(), addressed("Employee ID,address,bonus\nE2,ANN,1\ne2,BOB,1\nE1,DEE,1"));
    let staff = Staff::new(staff.iter().map(|it| &it.member));
    let found = wrong_numbers(&Layout::default().payments(file.as_bytes()).unwrap(), &staff).unwrap();
    assert_eq!(found.severity(), Severity::Refusal);
    assert!(matches!(found, Finding::WrongNumber { lines } if lines.iter().map(|it| it.line).eq([2, 4])));
    roster("Employee ID,address\nE2,ANN\nE1,BOB")
        .is(Verdict::Refused, "line 2: E1 (Ann Oak) is listed as \"E2\"");
    roster("Employee ID,address\nE7,ANN").is(Verdict::NeedsYes, "staff numbers change");
}

#[test]
fn one_file_hires_raises_and_dismisses_and_keeps_only_the_differences() {
    let text = "Employee ID,Name,Wallet,Salary,Effective Date,Status\nE1,Ann Oak,,4400,4/15/2027,Active\n\
        E2,Bob Elm,,3000,1/2/2025,Active\n7,Cy Fir,,2000,,Terminated\nE4,,,,,Terminated\nE0,Old Timer,,,,Retired\n\
        E5,Dee Ash,DEE,2500,3/1/2027,Active";
    let Roster { hires, changes, leavers, .. } = plan(text);
    assert_eq!((hires.len(), hires[0].worker, &*hires[0].value.number), (1, address(4), "E5"));
    let raise = Raise { from: date(2027, 4, 15), salary: Cents(440_000), replaces: Cents(400_000) };
    assert_eq!((changes.len(), changes[0].value.salary, changes[0].value.raise), (1, None, Some(raise)));
    assert_eq!(leavers, [address(2)]);
    roster(text).is(Verdict::NeedsYes, "E1 (Ann Oak) has $4,000.00, and will have $4,400.00 from 2027-04-15");
    roster(text).is(Verdict::NeedsYes, "$9,000.00 before, $9,500.00 after");
}

#[test]
fn a_date_is_never_guessed_and_decides_when_a_salary_counts() {
    let dated = |day: &str| format!("staff_number,salary,effective date\nE1,4400,{day}");
    roster(&dated("04/05/2027")).is(Verdict::Refused, "may be 2027-04-05 or 2027-05-04");
    roster(&dated("April 5")).is(Verdict::Refused, "is not a day");
    roster(&dated("2027-02-15")).is(Verdict::NeedsYes, "was paid $4,000.00 up to 2027-02-28");
    roster(&dated("2027-03-01")).is(Verdict::Clean, "will have $4,400.00");
    assert_eq!(plan(&dated("1 Mar 2027")).changes[0].value.salary, Some(Cents(440_000)));
    assert_eq!(plan(&dated("2027-03-02")).changes[0].value.salary, None);
}

#[test]
fn a_raise_that_waits_outlasts_an_export_of_todays_salaries() {
    let mut staff = staff();
    staff[0].member.raise =
        Some(Raise { from: date(2027, 4, 1), salary: Cents(440_000), replaces: Cents(400_000) });
    let changes = |line: &str| {
        let text = format!("staff_number,salary,effective date\nE1,{line}");
        plan_with(staff.clone(), RosterOptions::default(), &text).unwrap().0.changes
    };
    for same in ["4000,", "4000,2026-01-01", "4400,2027-04-01"] {
        assert!(changes(same).is_empty(), "{same}");
    }
    assert!(changes("4000,2027-04-01")[0].value.ends_raise && changes("5000,")[0].value.ends_raise);
    assert_eq!(staff[0].member.next_salary(Cents(500_000)), None);

    for ending in ["4500,2027-09-01", "4100,", "4000,2027-04-01"] {
        let text = format!("staff_number,salary,effective date\nE1,{ending}");
        let (_, review) = plan_with(staff.clone(), RosterOptions::default(), &text).unwrap();
        assert!(review.to_string().contains("was to have $4,400.00 from 2027-04-01"), "{review}");
        assert_eq!(review.verdict(), Verdict::NeedsYes, "{review}");
    }
}

#[test]
fn nobody_is_dismissed_before_its_last_pay_or_for_being_left_out() {
    let leaves = |day: &str| format!("staff_number,termination date\nE1,{day}");
    assert_eq!(plan(&leaves("2027-02-28")).leavers, [address(0)]);
    assert!(plan(&leaves("2027-03-01")).leavers.is_empty());
    roster(&leaves("2027-03-01")).is(Verdict::Clean, "E1 (Ann Oak) leaves on 2027-03-01");
    roster(&leaves("")).is(Verdict::Clean, "left as they are: 2 of the staff");
    let whole = RosterOptions { dismisses_absent: true, ..RosterOptions::default() };
    let (roster, review) = plan_with(staff(), whole, "staff_number\nE1\n\nE2").unwrap();
    assert_eq!((roster.leavers, review.verdict()), (vec![address(2)], Verdict::NeedsYes));
}

#[test]
fn a_new_address_replaces_the_old_one_and_needs_a_yes() {
    let Roster { hires, leavers, .. } = plan("staff_number,address\nE2,DEE");
    let newcomer = &hires[0].value;
    assert_eq!(
        (&*newcomer.name, newcomer.terms.salary, leavers),
        ("Bob Elm", Cents(300_000), vec![address(1)])
    );
    roster("staff_number,address\nE2,DEE").is(Verdict::NeedsYes, "takes the place of E2 (Bob Elm)");
    for (text, words) in [
        ("staff_number,salary\nE9,100", "a new one needs an address"),
        ("staff_number,address\nE9,DEE", "needs a salary"),
        ("staff_number,salary\nE4,100", "was dismissed"),
        ("staff_number,status\nE1,Suspended", "must be active or terminated"),
        ("staff_number,address\nE1,\n,ANN", "the same worker as on line 2"),
        ("staff_number,address,status\nE1,DEE,left", "works here as"),
    ] {
        roster(text).is(Verdict::Refused, words);
    }
}

#[test]
fn a_name_whose_accents_are_saved_apart_is_no_change() {
    let mut staff = staff();
    staff[0].member.name = "Zo\u{eb}".into();
    let (roster, _) = plan_with(staff, RosterOptions::default(), "staff_number,name\nE1,Zoe\u{308}").unwrap();
    assert!(roster.changes.is_empty());
}

#[test]
fn a_list_of_the_staff_with_a_former_address_can_be_given_back() {
    let mut staff = staff();
    staff[3].member.number = "E1".into();
    let list =
        "name,address,status,salary,staff_number\nAnn Oak,JUN,dismissed,,E1\nAnn Oak,ANN,employed,4000,E1";
    let (_, review) = plan_with(staff, RosterOptions::default(), list).unwrap();
    assert!(matches!(review.summary, Summary::Roster { workers: 0, .. }), "{review}");
    assert!(Layout::default().new_terms(addressed(list).as_bytes()).is_ok());
    roster("address,staff_number\nANN,E8\nBOB,e8").is(Verdict::Refused, "is already on line 2");
}
