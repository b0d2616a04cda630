//! A file must be read as its author sees it, or be refused. The pages' tests read the same files.

use alloy_primitives::Address;
use proptest::prelude::*;
use serde::Deserialize;
use veilpay_payroll_rules::{
    Cents,
    sheet::{Field, Layout, MAX_BYTES, Row, SheetError, Terms, bonuses, hires},
};

/// The line, the worker, and the cents of the bonus, or of the salary and any limit.
type Read = (u64, Address, Vec<u64>);

#[derive(Deserialize)]
struct Sheet {
    name: String,
    kind: String,
    lines: Vec<String>,
    #[serde(default)]
    rows: Vec<Read>,
    /// Each bad line, and some words of its reason.
    #[serde(default)]
    refused: Vec<(u64, String)>,
}

fn read(kind: &str, file: &[u8]) -> Result<Vec<Read>, SheetError> {
    let of_hire = |Row { line, worker, value: Terms { salary, limit } }| {
        (line, worker, [salary].into_iter().chain(limit).map(|cents| cents.0).collect())
    };
    let of_pay = |Row { line, worker, value: Cents(bonus) }| (line, worker, vec![bonus]);
    Ok(match kind {
        "hire" => hires(file)?.rows.into_iter().map(of_hire).collect(),
        _ => bonuses(file)?.rows.into_iter().map(of_pay).collect(),
    })
}

#[test]
fn files_are_taken_and_refused_as_the_vectors_say_whatever_ends_the_lines() {
    let sheets: Vec<Sheet> = serde_json::from_str(include_str!("../../../vectors/sheets.json")).unwrap();
    for Sheet { name, kind, lines, rows, refused } in sheets {
        for ending in ["\n", "\r\n", "\r"] {
            let (taken, problems) = match read(&kind, lines.join(ending).as_bytes()) {
                Ok(taken) => (taken, Vec::new()),
                Err(error) => (Vec::new(), error.0),
            };
            let context = format!("{name}, with {ending:?}: {problems:?}");
            assert_eq!((&taken, problems.len()), (&rows, refused.len()), "{context}");
            for (problem, (line, words)) in problems.iter().zip(&refused) {
                assert!(problem.line == *line && problem.reason.contains(words), "{context}");
            }
        }
    }
}

#[test]
fn a_name_need_not_be_in_utf_8() {
    let file =
        [b"name,address,bonus\nRen\xe9,", format!("{},1", Address::with_last_byte(1)).as_bytes()].concat();
    assert_eq!(read("pay", &file), Ok(vec![(2, Address::with_last_byte(1), vec![100])]));
}

#[test]
fn an_amount_that_a_comma_cuts_in_two_is_refused_although_the_cells_add_up() {
    let worker = Address::repeat_byte(1);
    let read = |kind, header, cells| read(kind, format!("address,{header}\n{worker},{cells}").as_bytes());
    for (kind, header, cells) in [
        ("pay", "bonus,note", "1,250.50"),
        ("pay", "bonus,name", "$1,250"),
        ("pay", "bonus,note", "1250,50"),
        ("pay", "bonus,", "1,250"),
        ("pay", "bonus,dept", "1,250.50"),
        ("pay", "bonus,dept", "2,000"),
        ("hire", "salary,limit", "120,000"),
        ("hire", "salary,limit,note", "4000,1,000.00"),
    ] {
        let refusal = read(kind, header, cells).unwrap_err().to_string();
        assert!(refusal.contains("line 2") && refusal.contains("cut in two"), "{cells}: {refusal}");
    }
    for (kind, header, cells, cents) in [
        ("pay", "bonus,note", "1.00,250.50", vec![100]),
        ("pay", "bonus,note", "\"1,250.50\",", vec![125_050]),
        ("pay", "bonus,dept", "100,205", vec![10_000]),
        ("hire", "salary,limit", "900,500.00", vec![90_000, 50_000]),
        ("hire", "salary,limit,bonus", "900,100,1", vec![90_000, 10_000]),
        ("hire", "salary,limit", "900,0", vec![90_000, 0]),
    ] {
        assert_eq!(read(kind, header, cells), Ok(vec![(2, worker, cents)]));
    }
}

#[test]
fn unicode_text_from_a_spreadsheet_is_read_in_either_byte_order() {
    let text = format!("\u{feff}Name\tAddress\tBonus\r\n李\t{}\t\"1,250\"\r\n", Address::with_last_byte(1));
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let file: Vec<_> = text.encode_utf16().flat_map(order).collect();
        assert_eq!(read("pay", &file), Ok(vec![(2, Address::with_last_byte(1), vec![125_000])]));
    }
}

#[test]
fn a_file_of_another_kind_is_called_that() {
    let huge = vec![b','; MAX_BYTES + 1];
    for (file, words) in [
        (&b"\xd0\xcf\x11\xe0"[..], ".xls"),
        (b"%PDF-1.7", "neither text"),
        (&huge, "larger than 32 MiB"),
        (&huge[1..], "too many cells"),
    ] {
        assert!(bonuses(file).unwrap_err().to_string().contains(words), "{words}");
    }
}

#[test]
fn columns_are_taken_as_their_user_maps_them() {
    let worker = Address::repeat_byte(1);
    let file = format!("Export\ntoken_address,receiver,amount,id\n,{worker},100.00,\n,{worker},50,");
    let read = |address: &str, bonus: &str, add_up| {
        let columns = [(Field::Address, address.into()), (Field::Bonus, bonus.into())].into();
        let sheet = Layout { columns, add_up, ..Layout::default() }.bonuses(file.as_bytes());
        sheet.map(|sheet| (sheet.rows, sheet.skipped)).map_err(|error| error.to_string())
    };
    let taken = Ok((vec![Row { line: 3, worker, value: Cents(15_000) }], vec![1]));
    assert_eq!(read("Receiver", "amount", true), taken);
    assert_eq!(read("#2", "#3", true), taken);
    assert!(read("receiver", "amount", false).unwrap_err().contains("already on line 3"));
    assert!(read("receiver", "receiver", true).unwrap_err().contains("used twice"));
    assert!(read("receiver", "amout", true).unwrap_err().contains("named \"amout\""));
    assert_eq!(
        Layout::default().outline(file.as_bytes()).header,
        ["token_address", "receiver", "amount", "id"]
    );
}

#[test]
fn a_worker_whose_whole_line_is_quoted_is_not_taken_for_a_total() {
    let [ann, bob] = [1, 2].map(Address::with_last_byte);
    let file = format!("name,address,bonus,note\nAnn,{ann},5,\n\"Bob,{bob},7,total for the year\"\n");
    assert_eq!(Vec::from_iter(bonuses(file.as_bytes()).unwrap_err().0.iter().map(|it| it.line)), [3]);
}

proptest! {
    #[test]
    fn no_mix_of_quotes_breaks_and_totals_hides_a_worker(
        lines in prop::collection::vec(prop::array::uniform3("(\"|\n|,|;|total|1|){0,2}"), 2..5),
    ) {
        let line = |(index, [before, bonus, after]): (_, &[String; 3])| {
            format!("{before},{},{bonus},{after}\n", Address::with_last_byte(index as u8))
        };
        let body: String = lines.iter().enumerate().map(line).collect();
        if let Ok(sheet) = bonuses(format!("name,address,bonus,note\n{body}").as_bytes()) {
            prop_assert_eq!(sheet.rows.len(), lines.len());
        }
    }

    #[test]
    fn arbitrary_files_never_panic(bytes: Vec<u8>, text in "[0-9x,.$\"\r\n]{0,80}") {
        let _ = hires(&bytes);
        let _ = hires(&[b"address,salary\n", text.as_bytes(), &bytes].concat());
    }

    #[test]
    fn a_file_that_is_taken_has_a_row_for_each_line(notes in prop::collection::vec("[a, \"]{0,3}", 1..4)) {
        let line = |(index, note)| format!("{},1,{note}\n", Address::with_last_byte(index as u8));
        let lines: String = notes.iter().enumerate().map(line).collect();
        if let Ok(sheet) = bonuses(format!("address,bonus,note\n{lines}").as_bytes()) {
            prop_assert_eq!(sheet.rows.len(), notes.len());
        }
    }
}
