//! A title passes unless it speaks of the amounts, and any other text outside the table needs a yes.

use rust_xlsxwriter::Workbook;
use veilpay_payroll_rules::{
    HireFacts,
    Verdict::*,
    review_hire,
    sheet::{self, Field, Layout},
};

use crate::{Outcome, addressed, hire, pay, pay_as, pay_bytes};

const PLAIN: &str = "name,address,team,bonus\nAnn Oak,ANN,A,5.00\n";

#[test]
fn a_title_that_names_another_unit_or_a_draft_needs_a_yes() {
    for title in [
        "Canadian Dollars",
        "Canadian $",
        "Korean Won",
        "Belopp i kr",
        "Pounds Sterling",
        "Swiss Francs",
        "Forint",
        "Bonuses SAR",
        "Bonuses (x1000)",
        "Paid in yuan",
        "Amounts in zorkmids",
        "Currency:,TZS",
        "Bonuses (TRY)",
        "Amounts in $K",
        "CAD Toronto Payroll",
        "Суммы в рублях",
        "DRAFT v2",
        "Do not pay",
        "Proposed bonuses",
        "YTD Bonuses",
    ] {
        pay(&format!("{title}\n\n{PLAIN}")).is(NeedsYes, "changes nothing");
    }
    pay(&format!("{PLAIN}Total (EUR),,,5.00")).is(NeedsYes, "count as dollars");
    pay("address,bonus,Currency: EUR\nANN,5.00,").is(NeedsYes, "count as dollars");
    pay("address,bonus,Period: December 2026\nANN,5.00,").is(NeedsYes, "another period");
    let layout = Layout { columns: [(Field::Bonus, "#2".into())].into(), ..Layout::default() };
    pay_as(&layout, addressed("address,Bonus (EUR)\nANN,5.00").as_bytes()).is(NeedsYes, "count as dollars");
}

#[test]
fn any_other_title_is_quoted() {
    for title in [
        "Fiscal year,,,2027",
        "Payroll export v2.10",
        "Form revised March 2025",
        "May Street Bakery",
        "Family Dollar Stores",
        "Café del Sol",
        "Confidential - do not distribute",
        "Payroll for staff in Boston",
        "Amounts in US dollars",
        "sep=,",
    ] {
        pay(&format!("{title}\n\n{PLAIN}")).is(Clean, "also says this");
    }
}

#[test]
fn a_salary_for_another_time_than_the_firms_period_needs_a_yes() {
    let periods = ["2027-01", "2027-W05", "2027-01-01..2027-01-14"];
    for (fitting, titles) in [
        (Some(0), &["Monthly wages", "Salaries per month", "mensual"][..]),
        (Some(1), &["Weekly Factory Wages", "Wallet,Weekly", "Pay per week", "wöchentlich"]),
        (Some(2), &["Biweekly", "Bi-weekly", "Semi-monthly", "Paid every two weeks", "quincenal"]),
        (None, &["Salaries p.a.", "Salary/year", "Jahreslohn", "Quarterly", "Annual Engineering Salaries"]),
        (None, &["Rates per hour", "Stundenlohn", "Day rates", "par an"]),
    ] {
        for (title, (index, period)) in
            titles.iter().flat_map(|it| periods.iter().enumerate().map(move |at| (it, at)))
        {
            let sheet = sheet::hires(addressed(&format!("{title}\n\naddress,salary\nDEE,4200")).as_bytes());
            let review =
                sheet.map(|it| review_hire(&it.paid_like(period.parse().ok()), &HireFacts::default()));
            assert_eq!(Outcome::of(review).0 == Clean, fitting == Some(index), "{title} after {period}");
        }
    }
    hire("Weekly wages\n\naddress,salary\nDEE,4200").is(NeedsYes, "in each period");
}

#[test]
fn a_heading_counts_for_all_columns_under_it() {
    for upper in ["Employee,,Prior year,", ",,Target,", "Team A,,,Last year", ",,,Last month"] {
        pay(&format!("{upper}\n{PLAIN}")).is(NeedsYes, "stands above \"bonus\"");
    }
    for upper in ["Employee,,This period,", "Budget Cars", ",,Prior year,Current", ",,,Values"] {
        pay(&format!("{upper}\n{PLAIN}")).is(Clean, "$5.00");
    }
}

#[test]
fn a_titles_period_counts_whatever_stands_beside_it() {
    for title in [
        "Approved bonuses 2027-MM",
        "Period: MM/13/2027 - MM/26/2027,,Pay date: 02/27/2027",
        "Check date 02/27/2027,Period ending MM/26/2027",
    ] {
        pay(&format!("{}\n\n{PLAIN}", title.replace("MM", "01"))).is(NeedsYes, "names another period");
        pay(&format!("{}\n\n{PLAIN}", title.replace("MM", "02"))).is(Clean, "$5.00");
    }
}

#[test]
fn a_month_in_a_title_or_on_a_tab_is_held_against_the_period() {
    for (other, own) in [
        ("December 2026", "February 2027"),
        ("December Executive Bonuses", "February bonuses"),
        ("Payroll for January", "Payroll for February"),
        ("Jan", "Feb"),
        ("Gehälter März 2027", "Gehälter Februar 2027"),
        ("Nómina enero", "Nómina febrero"),
        ("Week 2027-W02", "Week 2027-W06"),
        ("Lohn 01.2027", "Lohn 02.2027"),
    ] {
        for (name, verdict, words) in [(other, NeedsYes, "another period"), (own, Clean, "$5.00")] {
            pay(&format!("{name}\n\n{PLAIN}")).is(verdict, words);
            let mut book = Workbook::new();
            let tab = book.add_worksheet().set_name(name).unwrap();
            tab.write_row_matrix(0, 0, [["address", "bonus"], [&addressed("ANN"), "5.00"]]).unwrap();
            pay_bytes(&book.save_to_buffer().unwrap()).is(verdict, words);
        }
    }
}

#[test]
fn a_closing_remark_needs_a_yes_unless_it_is_about_the_file() {
    for remark in ["* to be paid next month", "Give Ann's to charity", "Ann also gets 250", "Note: thanks"] {
        pay(&format!("{PLAIN}\n{remark}")).is(NeedsYes, &format!("line 4: the remark {remark:?}"));
    }
    pay(&format!("{PLAIN}\nEnd of report")).is(Clean, "line 4: \"End of report\"");
}
