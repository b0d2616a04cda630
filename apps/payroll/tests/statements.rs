//! What is shown adds up as shown, and is what the pages show: both pass `vectors/payroll.json`.

use proptest::prelude::*;
use serde_json::{Value, json};
use veilpay_payroll::{
    Micros,
    first_release::{FingerprintKey, Payslip, Split, Totals},
    sheet,
};

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../vectors/payroll.json")).unwrap()
}

fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(value: &Value) -> T {
    value.as_str().unwrap().parse().unwrap()
}

fn split(values: [i128; 6]) -> Split {
    let [gross, federal, state, social, retirement, net] = values.map(Micros);
    Split { gross, federal, state, social, retirement, net }
}

fn totals(amounts: Split) -> Totals {
    Totals {
        run: 1,
        workers_paid: 1,
        workers_unpaid: 0,
        workers_paid_since: 0,
        amounts,
        treasury: Micros(0),
        treasury_now: None,
    }
}

/// What a reader takes `-$1,234.5678` for, in micro-dollars.
fn read(text: &str) -> i128 {
    let (dollars, fraction) = text.split_once('.').unwrap();
    format!("{}{fraction:0<6}", dollars.replace(['$', ','], "")).parse().unwrap()
}

/// One column of a printed statement: gross, the four withholdings, advances repaid and net.
fn printed(text: &str, column: usize) -> [i128; 7] {
    ["Gross", "Federal", "State", "Social", "Retirement", "Advances", "Net"].map(|label| {
        let line = text.lines().find(|line| line.starts_with(label)).unwrap_or_default();
        line.split_whitespace().filter(|word| word.contains('$')).nth(column).map_or(0, read)
    })
}

fn exported(lines: &Value) -> [i128; 7] {
    ["gross", "federal", "state", "social", "retirement", "repaid", "net"]
        .map(|name| lines[name].as_str().map_or(0, read))
}

fn add<const N: usize>(a: [i128; N], b: [i128; N]) -> [i128; N] {
    std::array::from_fn(|index| a[index] + b[index])
}

#[test]
fn amounts_and_statements_are_written_as_the_vectors_say() {
    let vectors = vectors();
    for amount in vectors["amounts"].as_array().unwrap() {
        let micros = Micros(parse(&amount["micros"]));
        assert_eq!(
            [json!(micros.to_string()), json!(micros)],
            ["shown", "exported"].map(|key| amount[key].clone())
        );
    }
    for statement in vectors["statements"].as_array().unwrap() {
        let names = ["gross", "federal", "state", "social", "retirement", "net"];
        let amounts = split(names.map(|name| parse(&statement["micros"][name])));
        assert_eq!(json!(amounts), statement["exported"]);
        assert_eq!(printed(&totals(amounts).to_string(), 0), exported(&statement["exported"]));
    }
}

#[test]
fn pay_files_have_the_fingerprints_of_the_vectors() {
    for file in vectors()["pay_files"].as_array().unwrap() {
        let key = FingerprintKey::new(
            &parse(&file["key"]),
            file["chain_id"].as_u64().unwrap(),
            parse(&file["payroll"]),
        );
        let rows = sheet::bonuses(file["csv"].as_str().unwrap().as_bytes()).unwrap().rows;
        let made = key.pay_file(file["run"].as_u64().unwrap() as u32, &rows);
        assert_eq!(json!(made.fingerprint), file["fingerprint"], "{}", file["name"]);
    }
}

proptest! {
    /// The payments serve both as one worker's year and as one run's staff.
    #[test]
    fn lines_add_up_to_the_net_and_payslips_to_the_year_and_the_run(
        rates in prop::array::uniform4(0..2_500i128),
        payments in prop::collection::vec((0..1i128 << 33, prop::option::of(0..1i128 << 32)), 1..30),
    ) {
        let (mut sum, mut shown_sum) = ([0; 6], [0; 7]);
        for (cents, owed) in payments {
            let [federal, state, social, retirement] = rates.map(|rate| cents * rate);
            let net = (cents - owed.unwrap_or(0)) * 10_000 - federal - state - social - retirement;
            let values = [cents * 10_000, federal, state, social, retirement, net];
            sum = add(sum, values);
            let (amounts, year_to_date, zero) = (split(values), split(sum), Micros(0));
            let payslip = Payslip { run: 1, amounts, year_to_date, bonus_to_date: zero, balance: zero };

            let shown = printed(&payslip.to_string(), 0);
            shown_sum = add(shown_sum, shown);
            prop_assert_eq!(shown[0], shown[1..].iter().sum::<i128>());
            prop_assert_eq!(exported(&json!(payslip)["amounts"]), shown);
            prop_assert_eq!(printed(&payslip.to_string(), 1), shown_sum);
        }
        // A run's net is that of its payslips, with their repayments added back.
        let repaid = std::mem::take(&mut shown_sum[5]);
        (sum[5], shown_sum[6]) = (sum[5] + repaid, shown_sum[6] + repaid);
        prop_assert!(json!(totals(split(sum)))["amounts"].get("repaid").is_none());
        prop_assert_eq!(printed(&totals(split(sum)).to_string(), 0), shown_sum);
        prop_assert_eq!(exported(&json!(totals(split(sum)))["amounts"]), shown_sum);
    }
}
