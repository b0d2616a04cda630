//! The same thing in other words gets the same question, and a harmless likeness gets none.

use veilpay_payroll_rules::Verdict::*;

use crate::{hire, pay};

const PLAIN: &str = "name,address,rating,bonus\nAnn Oak,ANN,A,5.00\n";

#[test]
fn a_line_that_is_marked_or_in_another_currency_needs_a_yes() {
    for (header, usual, odd) in [
        ("Approved (Y/N)", "Y", "N"),
        ("Approved (Y/N)", "Y", ""),
        ("Manager Approved", "Yes", "Not yet"),
        ("Bonus approved", "TRUE", "FALSE"),
        ("OK to pay?", "yes", "no"),
        ("Hold", "N", "Y"),
        ("Do not pay", "No", "Yes"),
        ("Exclude", "", "x"),
        ("Already paid", "", "yes"),
        ("Status", "Due", "Paid"),
        ("Payment status", "Approved", "Pending"),
        ("Notes", "Thanks", "DO NOT PAY - left the firm"),
        ("Local Currency", "USD", "COP"),
        ("Paid in", "USD - US Dollar", "EUR - Euro"),
    ] {
        let file = |bobs| format!("address,bonus,{header}\nANN,5.00,{usual}\nBOB,6.00,{bobs}");
        pay(&file(usual)).is(Clean, "$11.00");
        pay(&file(odd)).is(NeedsYes, "line 3");
    }
}

#[test]
fn a_heading_counts_for_all_columns_under_it() {
    for upper in ["Employee,,Prior year,", ",,Target,", "Team A,,,Last year", ",,,Last month"] {
        pay(&format!("{upper}\n{PLAIN}")).is(NeedsYes, "stands above \"bonus\"");
    }
    for upper in ["Employee,,This period,", "Budget Cars", ",,Prior year,Current"] {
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
fn harmless_words_raise_no_question() {
    for title in ["Fiscal year,,,2027", "Payroll export v2.10", "Form revised March 2025"] {
        pay(&format!("{title}\n\n{PLAIN}")).is(Clean, "$5.00");
    }
    for (header, cell) in [
        ("Shift", "Day"),
        ("Role", "Annual Fund Officer"),
        ("Status", "Pending"),
        ("Overtime eligible", "No"),
        ("Paid leave", "Yes"),
        ("Approved by", "N. Oak"),
    ] {
        hire(&format!("address,salary,{header}\nDEE,4200.00,{cell}")).is(Clean, "$4,200.00");
    }
}

#[test]
fn a_leavers_last_day_needs_a_yes() {
    let file = |header, anns, bobs| format!("address,bonus,{header}\nANN,5.00,{anns}\nBOB,6.00,{bobs}");
    for header in
        ["Termination date", "Term Date", "Last day worked", "Leave date", "Contract end", "Austrittsdatum"]
    {
        for last_day in ["2027-01-15", "01/15/2025", "15 Feb 2027"] {
            pay(&file(header, "2027-12-31", last_day)).is(NeedsYes, "line 3: the last day is given as");
        }
        pay(&file(header, "", "2027-02-28")).is(Clean, "$11.00");
    }
    pay(&file("End date", "", "2027-01-15")).is(NeedsYes, "line 3: the last day is given as");
    for unknown in ["Offboarded", "DOT", "Lopetus"] {
        pay(&file(unknown, "", "2027-01-15")).is(NeedsYes, "may be a last day");
    }
    for (header, date) in [
        ("DOB", "1980-01-15"),
        ("Hire date", "2027-01-15"),
        ("Last raise", "2027-01-15"),
        ("Last paid", "2027-01-31"),
        ("Term start", "2026-09-01"),
        ("To", "Jan Oak"),
    ] {
        pay(&file(header, "", date)).is(Clean, "$11.00");
    }
    // A leaver's final pay is usual, if the file works it out.
    pay("address,net,Termination date\nANN,5.00,2027-02-15").is(Clean, "$5.00");
    hire("address,salary,Termination date\nDEE,4200.00,2026-06-30").is(NeedsYes, "Termination date");
    hire("address,salary,Contract end\nDEE,4200.00,2027-06-30").is(Clean, "$4,200.00");
}

#[test]
fn a_sign_a_month_or_a_sentence_counts_in_any_language() {
    for (header, usual, odd) in [
        ("Sign", "+", "-"),
        ("Dr/Cr", "CR", "DR"),
        ("Zeitraum", "Februar 2027", "Januar 2027"),
        ("Huomautus", "", "maksa vain puolet"),
        ("Notes", "", "Last day Feb 10"),
    ] {
        let file = |bobs| format!("address,bonus,{header}\nANN,5.00,{usual}\nBOB,6.00,{bobs}");
        pay(&file(usual)).is(Clean, "$11.00");
        pay(&file(odd)).is(NeedsYes, "line 3");
    }
    pay(&format!("{PLAIN}\n* to be paid next month")).is(NeedsYes, "line 4");
    pay(&format!("{PLAIN}\n* for the referral")).is(Clean, "$5.00");
}

#[test]
#[should_panic(expected = "not NeedsYes")]
fn a_wish_in_the_form_of_a_reason_needs_a_yes() {
    // Known issue: bare-wishes-are-only-quoted.
    pay("address,bonus,Notes\nANN,5.00,Give to charity").is(NeedsYes, "line 2");
}

#[test]
fn a_whole_salary_for_somebody_who_has_gone_or_not_yet_come_needs_a_yes() {
    for (header, usual, odd) in [
        ("End date", "", "2027-02-10"),
        ("Offboarded", "-", "2027-01-15"),
        ("Offboarded", "N/A", "2027-01-15"),
        ("Start date", "2027-02-28", "2027-03-01"),
        ("Hire date", "2020-01-01", "2027-03-01"),
    ] {
        let file = |bobs| format!("address,bonus,{header}\nANN,5.00,{usual}\nBOB,6.00,{bobs}");
        pay(&file(usual)).is(Clean, "$11.00");
        pay(&file(odd)).is(NeedsYes, "line 3");
    }
    pay("address,bonus,End date\nANN,5.00,2027-02-10\nBOB,6.00,2027-02-12").is(Clean, "$11.00");
    pay("address,net,Hire date\nANN,5.00,2027-03-01").is(Clean, "$5.00");
}
