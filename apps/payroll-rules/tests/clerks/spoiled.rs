//! Clean files, and the same files spoiled as people spoil them, each as text and as a workbook.

use proptest::{
    prelude::*,
    sample::subsequence,
    test_runner::{Config, RngSeed},
};
use rust_xlsxwriter::{Format, Workbook};
use veilpay_payroll_rules::{Cents, Verdict, sheet};

use crate::{PEOPLE, address, pay_bytes};

/// What a cell shows, and in a workbook the number and the format that show it.
#[derive(Clone, Debug, Default, PartialEq)]
struct Cell(String, Option<(f64, &'static str)>);

fn text(shown: impl ToString) -> Cell {
    Cell(shown.to_string(), None)
}

#[derive(Clone, Debug)]
struct File {
    header: Vec<&'static str>,
    /// Each worker with the cents of its bonus.
    workers: Vec<(usize, u64)>,
    style: usize,
    has_title: bool,
    has_total: bool,
}

fn files() -> impl Strategy<Value = File> {
    let others = vec!["Employee ID", "Department", "Period End", "Currency", "Job title", "Salary"];
    let header = subsequence(others, 0..=6).prop_map(|it| [vec!["Name", "Wallet", "Bonus"], it].concat());
    let bonus = prop_oneof![Just(0), (1..3000_u64).prop_map(|it| it * 100), 1..300_000_u64];
    let workers = (subsequence(vec![0, 1, 2, 3], 2..=4).prop_shuffle(), prop::array::uniform4(bonus));
    (header.prop_shuffle(), workers, 0..3_usize, any::<[bool; 2]>()).prop_map(
        |(header, (workers, bonuses), style, [has_title, has_total])| File {
            header,
            workers: workers.into_iter().zip(bonuses).collect(),
            style,
            has_title,
            has_total,
        },
    )
}

impl File {
    fn money(&self, cents: u64) -> Cell {
        let dollars = cents as f64 / 100.0;
        let styles = [
            (dollars.to_string(), "General"),
            (format!("{dollars:.2}"), "0.00"),
            (Cents(cents).to_string(), "\"$\"#,##0.00"),
        ];
        Cell(styles[self.style].0.clone(), Some((dollars, styles[self.style].1)))
    }

    fn column(&self, name: &str) -> usize {
        self.header.iter().position(|&it| it == name).unwrap()
    }

    /// `spoil` gets the workers' rows.
    fn rows(&self, spoil: impl FnOnce(&mut [Vec<Cell>])) -> Vec<Vec<Cell>> {
        let row = |&(worker, bonus): &(usize, u64)| {
            Vec::from_iter(self.header.iter().map(|&name| match name {
                "Name" => text(PEOPLE[worker].1),
                "Wallet" => text(address(worker)),
                "Bonus" => self.money(bonus),
                "Salary" => self.money(PEOPLE[worker].2),
                "Employee ID" => Cell(format!("0010{worker}"), Some((100.0 + worker as f64, "00000"))),
                "Period End" => Cell("02/28/2027".into(), Some((46_446.0, "mm/dd/yyyy"))),
                "Department" => text(["Sales", "R&D, East"][worker % 2]),
                "Currency" => text("USD"),
                _ => text(["", "Says \"thanks\""][worker % 2]),
            }))
        };
        let mut body: Vec<_> = self.workers.iter().map(row).collect();
        spoil(&mut body);
        if self.has_total {
            let mut total = vec![Cell::default(); self.header.len()];
            total[self.column("Name")] = text("Total");
            total[self.column("Bonus")] = self.money(self.workers.iter().map(|it| it.1).sum());
            body.extend([total, vec![text("Prepared by:"), text("Dee Ash")]]);
        }
        let title = text(if self.has_title { "Bonuses, February 2027" } else { "" });
        [vec![vec![title], self.header.iter().map(text).collect()], body].concat()
    }
}

fn as_text(rows: &[Vec<Cell>], separator: &str) -> String {
    let quoted = |Cell(text, _): &Cell| match text.contains(separator) || text.contains('"') {
        true => format!("\"{}\"", text.replace('"', "\"\"")),
        false => text.clone(),
    };
    rows.iter().map(|row| Vec::from_iter(row.iter().map(quoted)).join(separator) + "\r\n").collect()
}

fn as_workbook(rows: &[Vec<Cell>], hidden: Option<u32>) -> Vec<u8> {
    let mut book = Workbook::new();
    let sheet = book.add_worksheet();
    for (row, cells) in (0..).zip(rows) {
        for (column, Cell(text, number)) in (0..).zip(cells) {
            match *number {
                Some((number, code)) => {
                    sheet.write_with_format(row, column, number, &Format::new().set_num_format(code))
                }
                None => sheet.write(row, column, text),
            }
            .unwrap();
        }
    }
    hidden.into_iter().for_each(|row| _ = sheet.set_row_hidden(row).unwrap());
    book.save_to_buffer().unwrap()
}

/// Fails unless the clerk is told the very same of the text and of the workbook.
fn verdict(rows: &[Vec<Cell>]) -> Verdict {
    let outcome = pay_bytes(&as_workbook(rows, None));
    for separator in [",", "\t"] {
        assert_eq!(pay_bytes(as_text(rows, separator).as_bytes()), outcome, "{}", as_text(rows, separator));
    }
    outcome.0
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(2027), failure_persistence: None, ..Config::default() })]

    #[test]
    fn a_clean_file_pays_what_it_shows_without_a_question(file in files()) {
        let rows = file.rows(|_| ());
        prop_assert_eq!(verdict(&rows), Verdict::Clean, "{:?}", pay_bytes(&as_workbook(&rows, None)));
        let read = sheet::bonuses(&as_workbook(&rows, None)).unwrap().rows;
        let meant = file.workers.iter().map(|&(worker, cents)| (address(worker), Cents(cents)));
        prop_assert!(read.iter().map(|it| (it.worker, it.value)).eq(meant));
    }

    #[test]
    fn a_shifted_cell_changes_no_pay_in_silence(file in files(), place: prop::sample::Index, is_inserted: bool) {
        let rows = file.rows(|body| {
            let rest = &mut body[1][place.index(file.header.len())..];
            // Emptying the last cell shifts nothing, and an empty bonus may be meant.
            match is_inserted {
                _ if rest[1..].iter().all(|it| it.0.is_empty()) => {}
                true => { rest.rotate_right(1); rest[0] = Cell::default() }
                false => { rest[0] = Cell::default(); rest.rotate_left(1) }
            }
        });
        let paid = |rows: &[_]| sheet::bonuses(as_text(rows, "\t").as_bytes()).unwrap().rows;
        for spoiled in [as_text(&rows, ",").into_bytes(), as_workbook(&rows, None)] {
            if pay_bytes(&spoiled).0 == Verdict::Clean {
                prop_assert_eq!(paid(&rows), paid(&file.rows(|_| ())), "{}", as_text(&rows, ","));
            }
        }
    }

    #[test]
    fn names_or_addresses_that_are_sorted_alone_are_noticed(file in files(), is_name: bool) {
        let column = file.column(if is_name { "Name" } else { "Wallet" });
        let rows = file.rows(|body| {
            let mut cells: Vec<_> = body.iter().map(|row| row[column].clone()).collect();
            cells.sort_by_key(|it| it.0.clone());
            body.iter_mut().zip(cells).for_each(|(row, cell)| row[column] = cell);
        });
        prop_assert_eq!(verdict(&rows) == Verdict::Clean, rows == file.rows(|_| ()));
    }

    #[test]
    fn an_unquoted_comma_is_noticed(mut file in files(), cents in 100_000..300_000_u64, is_short: bool) {
        file.workers[0].1 = cents;
        let (column, typed) = (file.column("Bonus"), Cents(cents).to_string().replace('$', ""));
        let rows = file.rows(|body| {
            body[0][column] = text("TYPED");
            body[0].truncate((file.header.len() - usize::from(is_short)).max(column + 1));
        });
        prop_assert_eq!(pay_bytes(as_text(&rows, ",").replace("TYPED", &typed).as_bytes()).0, Verdict::Refused);
    }

    #[test]
    fn a_hidden_row_and_a_missing_address_are_refused(file in files()) {
        pay_bytes(&as_workbook(&file.rows(|_| ()), Some(3))).is(Verdict::Refused, "line 4: the row is hidden");
        let rows = file.rows(|body| body.last_mut().unwrap()[file.column("Wallet")] = Cell::default());
        prop_assert_eq!(verdict(&rows), Verdict::Refused);
    }
}
