//! A column is read, or only describes the workers, or stops the file until a clerk says to ignore it.

use veilpay_payroll_rules::{
    Verdict::*,
    sheet::{Field, Layout},
};

use crate::{addressed, hire, ignoring, pay, pay_as};

const UNREAD: [(&str, &str); 24] = [
    ("Notes", "Give to charity"),
    ("Notes", "Thanks"),
    ("Huomautus", "maksa vain puolet"),
    ("Effective Date", "2027-04-05"),
    ("Termination date", "2027-01-15"),
    ("Start date", "2027-03-01"),
    ("Approved", "no"),
    ("Sign", "-"),
    ("FTE", "0"),
    ("Frequency", "Weekly"),
    ("Unit", "kr"),
    ("Commission", "800"),
    ("Wallet 2", "CYD"),
    ("Department allowance", "Sales"),
    // A header that is known counts only for the cells that fit it.
    ("Status", "On hold"),
    ("Status", "paid"),
    ("Status", "dismissed"),
    ("Pay date", "On hold"),
    ("Period", "2"),
    ("Period", "half of February"),
    ("Month", "750"),
    ("Phone", "50"),
    ("Department", "$50.00"),
    ("Manager", "CYD"),
];

#[test]
fn a_column_that_is_not_read_stops_the_file_whatever_it_says_and_is_quoted_once_ignored() {
    for (header, cell) in UNREAD {
        let file = format!("address,bonus,{header}\nANN,5.00,\nBOB,6.00,{cell}");
        pay(&file).is(Refused, &format!("line 3: the column {header:?} has"));
        hire(&format!("address,salary,{header}\nDEE,4200.00,{cell}")).is(Refused, header);
        let quote = format!("line 3: {:?} under {header:?}", addressed(cell));
        for name in [&header.to_uppercase(), "#3"] {
            pay_as(&ignoring(&[name, "Absent"]), addressed(&file).as_bytes()).is(Clean, &quote);
        }
    }
}

#[test]
fn it_stops_a_file_of_which_nothing_is_left_to_do_and_a_list_that_gets_no_review() {
    hire("address,salary,Effective Date\nBOB,3000,2027-04-05").is(Refused, "Effective Date");
    let list = addressed("address,Share\nANN,no");
    assert!(Layout::default().workers(list.as_bytes()).unwrap_err().to_string().contains("\"Share\""));
    assert!(ignoring(&["share"]).workers(list.as_bytes()).is_ok());
}

#[test]
fn a_column_that_is_empty_or_only_describes_the_workers_passes() {
    for (header, cell) in [
        ("Notes", ""),
        ("Department", "CAD"),
        ("E-mail", "ann@mill.example"),
        ("Employee ID", "E1"),
        ("Cost Center", "4100"),
        ("Phone", "5550100200"),
        ("Status", "Active"),
        ("Currency", "USD"),
    ] {
        pay(&format!("address,bonus,{header}\nANN,5.00,{cell}")).is(Clean, "$5.00");
    }
    pay(",address,bonus\n0,ANN,5.00\n1,BOB,6.00").is(Clean, "$11.00");
    pay(",address,bonus\n1,ANN,5.00\n1,BOB,6.00").is(Refused, "\"#1\"");
}

#[test]
fn one_file_serves_to_hire_and_to_pay_unless_hiring_would_drop_a_bonus() {
    pay("address,salary,limit,bonus\nANN,4000.00,100.00,5.00").is(Clean, "$4,005.00");
    hire("address,salary,limit,bonus\nDEE,4000.00,100.00,0.00").is(Clean, "$4,000.00");
    hire("address,salary,limit,bonus\nDEE,4000.00,100.00,5.00").is(Refused, "the column \"bonus\"");
}

#[test]
fn our_own_exports_pass() {
    assert!(!pay("name,address,bonus\nAnn Oak,ANN,0.00").1.contains("not used"));
    let staff = "name,address,status,salary,limit\nAnn Oak,ANN,employed,4000.00,\nBob Elm,BOB,dismissed,,";
    assert_eq!(Layout::default().new_terms(addressed(staff).as_bytes()).unwrap().unread, []);
    let lines = "gross,federal,state,social,retirement,garnishment,deductions,reimbursement,net";
    let figures = "9.00,1.00,0,0,0,0,0,0,8.00";
    let registers = [
        format!("name,address,{lines},status\nAnn Oak,ANN,{figures},due"),
        format!("name,address,first_day,last_day,run,{lines}\nAnn Oak,ANN,2027-02-01,2027-02-28,1,{figures}"),
        format!("name,address,year,{lines}\nAnn Oak,ANN,2027,{figures}"),
    ];
    for file in &registers {
        pay(file).is(Clean, "$9.00");
    }
    for file in registers.iter().map(String::as_str).chain([staff]) {
        assert!(Layout::default().workers(addressed(file).as_bytes()).is_ok(), "{file}");
    }
}

#[test]
fn a_column_that_gives_a_field_is_not_ignored_and_one_that_it_displaces_is_unread() {
    let file = addressed("address,bonus,amount\nANN,5.00,6.00");
    pay_as(&ignoring(&["bonus", "amount"]), file.as_bytes()).is(Refused, "holds the bonus");
    let layout = Layout { columns: [(Field::Bonus, "amount".into())].into(), ..Layout::default() };
    pay_as(&layout, file.as_bytes()).is(Refused, "the column \"bonus\" has");
}

#[test]
fn a_firm_remembers_a_header_for_one_kind_of_file_and_a_column_without_one_never() {
    let (layout, file) =
        (ignoring(&["hours", "#4"]), |header| addressed(&format!("address,{header},\nANN,5.00,8,x")));
    let of_pay = layout.bonuses(file("bonus,Hours").as_bytes()).unwrap().ignored_keys();
    assert_eq!(of_pay, ["bonuses\nhours"]);
    assert_eq!(layout.new_terms(file("salary, HOURS").as_bytes()).unwrap().ignored_keys(), ["terms\nhours"]);
}

#[test]
fn pay_that_is_dated_in_the_next_year_is_not_booked_in_this_one() {
    pay("address,net,Pay Date\nANN,5.00,2028-01-08").is(Refused, "still in tax year 2027");
    pay("address,bonus,Period Start,Period End\nANN,5.00,2027-02-15,2027-02-28")
        .is(NeedsYes, "another period");
}
