//! Files as clerks save and spoil them. Each cell is read, or is harmless, or stops the command and is named.

mod asides;
mod columns;
mod formats;
mod pay_dates;
mod people;
mod rosters;
mod spoiled;
mod tables;
mod titles;
mod xlsx;

use alloy_primitives::Address;
use veilpay_payroll_rules::{
    sheet::{Amounts, Layout, SheetError},
    *,
};

/// The last has not been hired.
const PEOPLE: [(&str, &str, u64); 5] = [
    ("ANN", "Ann Oak", 400_000),
    ("BOB", "Bob Elm", 300_000),
    ("CYD", "Cy Fir", 200_000),
    ("JUN", "Bob Elm Jr", 100_000),
    ("DEE", "Dee Ash", 0),
];

fn address(index: usize) -> Address {
    Address::repeat_byte(0xa1 + 0x11 * index as u8)
}

/// Puts each address in place of its three capitals.
fn addressed(text: &str) -> String {
    (0..PEOPLE.len()).fold(text.into(), |text, it| text.replace(PEOPLE[it].0, &address(it).to_string()))
}

fn names() -> Names {
    (0..4).map(|it| (address(it), PEOPLE[it].1.into())).collect()
}

/// For February, in which only those of `due` still lack pay.
fn firm(due: &[Address]) -> PayFacts {
    PayFacts {
        period: choose_period("2027-02", 2027, &[]).ok(),
        year: 2027,
        treasury: Cents(100_000_000).into(),
        staff: (0..4).map(|it| Employee { worker: address(it), salary: Some(Cents(PEOPLE[it].2)) }).collect(),
        already_paid: (0..4).map(address).filter(|it| !due.contains(it)).collect(),
        earlier: Vec::new(),
        contracts: Vec::new(),
        includes_salary: true,
        names: names(),
    }
}

/// The verdict, with all that the clerk is told.
#[derive(Debug, PartialEq)]
struct Outcome(Verdict, String);

impl Outcome {
    fn of(review: Result<Review, SheetError>) -> Self {
        review
            .map_or_else(|it| Self(Verdict::Refused, it.to_string()), |it| Self(it.verdict(), it.to_string()))
    }

    #[track_caller]
    fn is(self, verdict: Verdict, words: &str) {
        assert!(self.0 == verdict && self.1.contains(words), "not {verdict:?} with {words:?}:\n{}", self.1);
    }
}

fn pay_as(layout: &Layout, file: &[u8]) -> Outcome {
    Outcome::of(layout.payments(file).map(|sheet| {
        let mut facts = firm(&Vec::from_iter(sheet.rows.iter().map(|row| row.worker)));
        facts.includes_salary = matches!(sheet.rows[0].value.amounts, Amounts::Bonus(_));
        review_pay(&sheet.with_values(sheet.rows.iter().map(|row| row.value.amounts)), &facts)
    }))
}

fn ignoring(headers: &[&str]) -> Layout {
    Layout { ignore: headers.iter().map(|&it| it.into()).collect(), ..Layout::default() }
}

fn pay_bytes(file: &[u8]) -> Outcome {
    pay_as(&Layout::default(), file)
}

fn pay(text: &str) -> Outcome {
    println!("{text}\n");
    pay_bytes(addressed(text).as_bytes())
}

fn hire(text: &str) -> Outcome {
    println!("{text}\n");
    let facts = HireFacts {
        employed: (0..4).map(address).collect(),
        contracts: Vec::new(),
        names: names(),
        salaries: PEOPLE.map(|it| Cents(it.2)).into(),
    };
    let sheet = Layout::default().newcomers(addressed(text).as_bytes());
    Outcome::of(
        sheet.map(|it| review_hire(&it.with_values(it.rows.iter().map(|row| row.value.terms)), &facts)),
    )
}
