//! Titles, notes and labels. What speaks of the money needs a yes, and the rest is shown.

use veilpay_payroll_rules::{
    Verdict::*,
    sheet::{Field, Layout},
};

use crate::{Outcome, addressed, hire, pay, pay_as};

const PLAIN: &str = "address,bonus\nANN,5.00\nBOB,6.00\n";

fn column(header: &str, [ann, bob, cy]: [&str; 3]) -> Outcome {
    pay(&format!("address,bonus,{header}\nANN,5.00,{ann}\nBOB,6.00,{bob}\nCYD,7.00,{cy}"))
}

#[test]
fn a_note_that_is_more_than_a_reason_needs_a_yes() {
    for note in [
        "Pay half only",
        "Pay in March",
        "Forfeited",
        "Is this right?",
        "Nur die Hälfte",
        "не платить",
        "Rupiah",
    ] {
        for header in ["Notes", "Huomautus", ""] {
            column(header, ["", note, ""]).is(NeedsYes, &format!("line 3: {note:?} under"));
        }
    }
}

#[test]
fn any_other_text_is_shown() {
    for note in ["Snow removal", "Thanks for not giving up", "5 year anniversary", "Kiitos"] {
        column("Notes", ["", note, ""]).is(Clean, &format!("line 3: \"Notes\" has {note:?}"));
    }
    column("Osasto", ["myynti", "osto", "myynti"]).is(Clean, "has \"myynti\", \"osto\"");
    pay(&format!("Made Up Mill\n\n{PLAIN}\nEnd of report")).is(Clean, "line 7: \"End of report\"");
}

#[test]
fn a_title_that_names_any_other_unit_or_a_draft_needs_a_yes() {
    for title in [
        "Canadian Dollars",
        "Canadian $",
        "Korean Won",
        "Pounds Sterling",
        "Amounts in zorkmids",
        "Currency:,TZS",
        "Bonuses (TRY)",
        "Belopp i kr",
        "Amounts in $K",
        "Суммы в рублях",
        "DRAFT",
        "Proposed bonuses",
    ] {
        pay(&format!("{title}\n\n{PLAIN}")).is(NeedsYes, "changes nothing");
    }
    pay(&format!("{PLAIN}Total (EUR),11.00")).is(NeedsYes, "count as dollars");
    let layout = Layout { columns: [(Field::Bonus, "#2".into())].into(), ..Layout::default() };
    pay_as(&layout, addressed("address,Bonus (EUR)\nANN,5.00").as_bytes()).is(NeedsYes, "count as dollars");
    for title in
        ["Jahreslohn", "Salary/year", "Daily Grind Coffee annual salaries", "Annual Engineering Salaries"]
    {
        hire(&format!("{title}\n\naddress,salary\nDEE,4200")).is(NeedsYes, "in each period");
    }
}

#[test]
fn a_firms_name_says_nothing_of_the_money() {
    for title in [
        "Daily Grind Coffee",
        "Daily Grind Coffee payroll",
        "Two Cents Media",
        "Draft House Cinema",
        "Family Dollar Stores",
        "Café del Sol",
        "Confidential - do not distribute",
        "First half of February",
    ] {
        hire(&format!("{title}\n\naddress,salary\nDEE,4200")).is(Clean, "$4,200.00");
    }
}

#[test]
fn an_unknown_column_that_sets_lines_apart_or_gives_a_unit_needs_a_yes() {
    for (header, cells) in [
        ("Freigegeben", ["ja", "nein", "ja"]),
        ("Gesperrt", ["", "x", ""]),
        ("Status", ["Active", "Furlough", "Active"]),
        ("Type", ["Bonus", "Clawback", "Bonus"]),
        ("Enhet", ["kr", "kr", "kr"]),
        ("ISO code", ["TZS", "TZS", "UGX"]),
        ("PPE", ["01/31/2027"; 3]),
        ("対象月", ["2027年1月"; 3]),
    ] {
        column(header, cells).is(NeedsYes, "line");
    }
    for (header, cells) in [
        ("Union member", ["Y", "N", "N"]),
        ("Middle name", ["", "Jo", ""]),
        ("Skills", ["PHP", "Go", "Rust"]),
    ] {
        column(header, cells).is(Clean, "$18.00");
    }
}

#[test]
fn names_are_held_against_addresses_under_any_header() {
    for (header, [ann, bob, cy]) in [
        ("Mitarbeiter", ["Ann Oak", "Bob Elm", "Cy Fir"]),
        ("Nachname", ["Oak", "Elm", "Fir"]),
        ("Email", ["ann.oak@mill.example", "bob.elm@mill.example", "cy.fir@mill.example"]),
    ] {
        column(header, [ann, bob, cy]).is(Clean, "$18.00");
        column(header, [bob, ann, cy]).is(NeedsYes, "one worker's name and another's address");
    }
    column("Reports to", ["Bob Elm", "Cy Fir", "Ann Oak"]).is(Clean, "$18.00");
    column("Vorgesetzter", ["Cy Fir", "Cy Fir", "Dee Ash"]).is(Clean, "$18.00");
}

#[test]
fn one_more_word_in_a_title_a_header_or_a_status_hides_nothing() {
    for title in
        ["YTD Bonuses", "December Executive Bonuses", "CAD Toronto Payroll", "DRAFT COPY", "DRAFT v2"]
    {
        pay(&format!("{title}\n\n{PLAIN}")).is(NeedsYes, "Check");
    }
    hire("Weekly Factory Wages\n\naddress,salary\nDEE,4200").is(NeedsYes, "in each period");
    hire("address,salary,Status\nDEE,4200,Offer declined").is(NeedsYes, "counts in full");
    for (header, usual, odd) in [
        ("Pay this month?", "Yes", "No"),
        ("Notes this month", "", "DO NOT PAY"),
        ("Pay date", "", "On hold"),
        ("Do not pay", "", "left the firm"),
        ("Already paid", "", "2027-01-05"),
        ("Status", "Active", "Former employee"),
        ("Employee status", "Active", "Unpaid leave"),
        ("Payment status", "Ready", "Processed"),
    ] {
        column(header, [usual; 3]).is(Clean, "$18.00");
        column(header, [usual, odd, usual]).is(NeedsYes, &format!("line 3: {odd:?} under"));
    }
    pay("address,bonus,Notes\nANN,0,No salary or bonus this month").is(NeedsYes, "counts in full");
    for beside in ["Currency: EUR", "Period: December 2026"] {
        column(beside, [""; 3]).is(NeedsYes, "line 1");
    }
}

#[test]
fn a_listed_word_within_a_harmless_phrase_raises_no_question() {
    for title in
        ["Payroll and Withholding Report", "Payroll for staff in Boston", "Annual salary review 2027"]
    {
        hire(&format!("{title}\n\naddress,salary\nDEE,4200")).is(Clean, "$4,200.00");
    }
    for note in ["Approved by Mohammed", "Third quarter target", "Non-discretionary bonus"] {
        column("Notes", ["", note, ""]).is(Clean, "$18.00");
    }
}
