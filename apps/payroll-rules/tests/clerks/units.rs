//! What a file says of its own amounts: their currency, the time that they are for, and what is to come on top.

use rust_xlsxwriter::Workbook;
use veilpay_payroll_rules::{HireFacts, Verdict::*, review_hire, sheet};

use crate::{Outcome, addressed, hire, pay, pay_bytes};

const PLAIN: &str = "address,bonus\nANN,5.00\n";

fn hire_in(last_period: &str, file: &str) -> Outcome {
    let sheet = sheet::hires(addressed(file).as_bytes()).map(|it| it.paid_like(last_period.parse().ok()));
    Outcome::of(sheet.map(|it| review_hire(&it, &HireFacts::default())))
}

#[test]
fn a_salary_for_another_time_than_the_firms_period_needs_a_yes() {
    let periods = ["2027-01", "2027-W05", "2027-01-01..2027-01-14"];
    for (fitting, cells) in [
        (Some(0), &["Monthly", "per month", "monatlich", "mensual", "/mo"][..]),
        (Some(1), &["Weekly", "WEEKLY", "per wk", "wöchentlich", "paid every week", "p.w."]),
        (Some(2), &["Biweekly", "Bi-weekly", "Fortnightly", "every two weeks", "Semi-monthly", "quincenal"]),
        (
            None,
            &[
                "p.a.",
                "P/A",
                "Quarterly",
                "jährlich",
                "par an",
                "/yr",
                "The salary is per year, as we agreed",
            ],
        ),
    ] {
        for (cell, header) in cells.iter().flat_map(|it| [(it, "Frequency"), (it, "Bemerkung"), (it, "")]) {
            let file = format!("address,salary,{header}\nDEE,4200,\"{cell}\"");
            for (index, period) in periods.into_iter().enumerate() {
                let is_clean = hire_in(period, &file).0 == Clean;
                assert_eq!(is_clean, fitting == Some(index), "{cell} under {header:?} after {period}");
            }
            assert_eq!(hire_in("none", &file).0 == Clean, fitting == Some(0), "{cell} in a new firm");
        }
    }
    for above in ["Weekly wages\n\n", "Wallet,Weekly\n", "Salaries p.a.\n\n"] {
        hire(&format!("{above}address,salary\nDEE,4200")).is(NeedsYes, "line 1");
    }
    for cell in ["Annual Gross", "Hourly Non-Exempt", "Full-Time Hourly", "Bi Weekly"] {
        hire(&format!("address,salary,Type\nDEE,4200,{cell}")).is(NeedsYes, "line 2");
    }
    hire("address,salary,Pay frequency\nDEE,4200,毎週").is(NeedsYes, "line 2");
}

#[test]
fn beside_a_word_that_is_understood_any_other_needs_a_yes() {
    for (usual, odd) in [("USD", "元"), ("$", "ALL"), ("US Dollar", "Forint")] {
        pay(&format!("address,bonus,Valuutta\nANN,5.00,{odd}\nBOB,6.00,{usual}")).is(NeedsYes, "line 2");
    }
    pay("address,bonus,Status\nANN,5.00,Active\nBOB,6.00,Terminated").is(NeedsYes, "line 3");
    pay(&format!("DRAFT - do not pay\n\n{PLAIN}")).is(NeedsYes, "line 1");
    pay("address,bonus,Approved\nANN,5.00,yes\nBOB,6.00,nein").is(NeedsYes, "line 3");
    hire_in("2027-01", "address,salary,Jakso\nANN,4200,Monthly\nBOB,900,viikko").is(NeedsYes, "line 3");
}

#[test]
fn a_number_among_words_needs_a_yes_unless_something_explains_it() {
    let file = |header, cell| format!("address,bonus,{header}\nANN,500.00,\"{cell}\"");
    for cell in [
        "plus 250 for overtime",
        "zuzüglich 250 für Überstunden",
        "残業代250",
        "Overtime 1,200",
        "less 50",
        "add 2k",
        "add 15 for parking",
        "OT=250",
        "on call 250",
        "overtime of 80",
        "plus 1950 for overtime",
        "plus 250EUR",
    ] {
        pay(&file("Notes", cell)).is(NeedsYes, "counts for nothing");
    }
    for header in ["Month", "Week", "Pay period", "Year"] {
        pay(&file(header, "750")).is(NeedsYes, "counts for nothing");
    }
    pay(&format!("{PLAIN}\nAnn also gets 250 for overtime")).is(NeedsYes, "line 4");
    for (header, cell) in [
        ("Role", "Dev 2"),
        ("Notes", "Bonus of 500 for the launch"),
        ("Notes", "Thanks for 25 years"),
        ("Notes", "See ticket #4711"),
        ("Notes", "Reached 120% in Q4 2026"),
        ("Notes", "Approved on 15 January"),
        ("Notes", "Agreed on 01/15/2027 at 10:30"),
        ("Filiale", "Filiale 104"),
        ("Site", "Room 204"),
        ("Home address", "Hauptstraße 112"),
        ("Staff", "EMP-1001"),
        ("Store", "Downtown 104"),
        ("Notes", "Probation of 90 days"),
    ] {
        pay(&file(header, cell)).is(Clean, "$500.00");
    }
}

#[test]
fn a_word_in_a_name_is_no_unit() {
    for title in [
        "The Daily Planet",
        "Seven Cents LLC",
        "Weekly Shop, Inc.",
        "Prepared by SAR",
        "May Street Bakery",
        "October Films",
        "sep=,",
    ] {
        pay(&format!("{title}\n\n{PLAIN}")).is(Clean, "$5.00");
        hire(&format!("{title}\n\naddress,salary\nDEE,4200")).is(Clean, "$4,200.00");
    }
    for title in [
        "Annual Gross",
        "Swiss Francs",
        "Salaries EUR Acme GmbH",
        "The Annual Salaries",
        "Acme LLC Annual Salaries",
        "Seven Cents LLC, in EUR",
    ] {
        hire(&format!("{title}\n\naddress,salary\nDEE,4200")).is(NeedsYes, "line 1");
    }
    for header in ["Initials", "Checked by"] {
        pay(&format!("address,bonus,{header}\nANN,5.00,SAR")).is(Clean, "$5.00");
    }
    pay("address,bonus,Kürzel\nANN,5.00,SAR\nBOB,6.00,JT").is(Clean, "$11.00");
    pay("address,bonus,Einheit\nANN,5.00,SAR\nBOB,6.00,COP").is(NeedsYes, "line 2");
    hire("address,salary,State,Bonus frequency\nDEE,4200,PA,Quarterly").is(Clean, "$4,200.00");
}

#[test]
fn a_month_in_a_title_or_on_a_tab_is_held_against_the_period() {
    for (other, own) in [
        ("December 2026", "February 2027"),
        ("December bonuses", "February bonuses"),
        ("Payroll for January", "Payroll for February"),
        ("Jan", "Feb"),
        ("Gehälter März 2027", "Gehälter Februar 2027"),
        ("Nómina enero", "Nómina febrero"),
        ("Week 2027-W02", "Week 2027-W06"),
        ("Lohn 01.2027", "Lohn 02.2027"),
    ] {
        for (name, verdict, words) in [(other, NeedsYes, "another period"), (own, Clean, "$5.00")] {
            pay(&format!("{name}\n\n{PLAIN}")).is(verdict, words);
            pay(&format!("address,bonus,Zeitraum\nANN,5.00,{name}\nBOB,0,{name}")).is(verdict, words);
            let mut book = Workbook::new();
            let tab = book.add_worksheet().set_name(name).unwrap();
            tab.write_row_matrix(0, 0, [["address", "bonus"], [&addressed("ANN"), "5.00"]]).unwrap();
            pay_bytes(&book.save_to_buffer().unwrap()).is(verdict, words);
        }
    }
}

#[test]
fn more_unused_text_than_is_read_needs_a_yes() {
    let lines = String::from_iter((0..50_000).map(|it| format!("0x{it:040x},{}\n", "word ".repeat(55))));
    let refusal = sheet::Layout::default().workers(format!("address,note\n{lines}").as_bytes()).unwrap_err();
    assert!(refusal.to_string().contains("too much text"), "{refusal}");
}
