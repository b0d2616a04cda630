//! Pay dates, and what has changed since the last period.

use std::collections::BTreeMap;

use super::*;

/// For February 2027.
fn dated(given: Option<&str>, cells: [&str; 2]) -> Outcome {
    let text = addressed(&format!("address,bonus,Pay Date\nANN,0,{}\nBOB,0,{}", cells[0], cells[1]));
    let sheet = Layout::default().bonuses(text.as_bytes()).unwrap();
    let sheet = sheet.paid_on(given.map(|it| it.parse().unwrap()), "2027-02".parse().unwrap());
    Outcome::of(sheet.map(|it| review_pay(&it, &firm(&[address(0), address(1)]))))
}

#[test]
fn a_run_has_one_pay_date_which_is_given_or_stands_in_its_file() {
    for cells in
        [["2027-03-05", "2027-03-05"], ["5 Mar 2027", ""], ["03/05/2027", "3/5/27"], ["05/03/2027"; 2]]
    {
        dated(None, cells).is(Verdict::Clean, "Pay date  2027-03-05");
    }
    dated(None, ["03/04/2027"; 2]).is(Verdict::Refused, "may be 2027-03-04 or 2027-04-03");
    dated(Some("2027-04-03"), ["03/04/2027"; 2]).is(Verdict::Clean, "Pay date  2027-04-03");
    dated(None, ["2027-03-05", "2027-03-08"]).is(Verdict::Refused, "split the file");
    dated(None, ["March 2027"; 2]).is(Verdict::Refused, "is not a day");
    dated(Some("2027-03-05"), ["2027-03-05", "2027-03-08"])
        .is(Verdict::NeedsYes, "is listed with \"2027-03-08\"");
    dated(Some("2027-09-05"), ["", ""]).is(Verdict::NeedsYes, "is not within 45 days");
    dated(None, ["2028-01-08"; 2]).is(Verdict::Refused, "counts in 2028");
    dated(None, ["2026-12-31"; 2]).is(Verdict::Refused, "counts in 2026");
}

#[test]
fn the_changes_since_the_last_period_come_largest_first() {
    let sheet =
        Layout::default().bonuses(addressed("address,bonus\nANN,0\nBOB,50\nJUN,0").as_bytes()).unwrap();
    let rows = sheet.with_values(sheet.rows.iter().map(|row| Amounts::Bonus(row.value))).rows;
    let before = BTreeMap::from([0, 1, 2].map(|it| (address(it), Cents(PEOPLE[it].2).into())));
    let found = changes_since("2027-01".parse().unwrap(), &before, &rows, &firm(&[0, 1, 2, 3].map(address)));
    assert!(found.to_string().contains("$8,050.00, against $9,000.00"), "{found}");
    let details = [
        "CYD is not in the file, and got $2,000.00",
        "line 4: JUN gets $1,000.00, and had no pay",
        "line 3: BOB gets $3,050.00, and got $3,000.00",
    ];
    assert_eq!((found.severity(), found.details()), (Severity::Note, details.map(addressed).to_vec()));
}
