//! A workbook must give what a spreadsheet program shows of it, or be refused.

use std::io::{self, Cursor, Read, Write};

use alloy_primitives::Address;
use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet, XlsxError};
use veilpay_payroll_rules::sheet::{Layout, bonuses};
use zip::{ZipArchive, ZipWriter, write::SimpleFileOptions};

/// Adds a sheet with a title, a header and one worker, whose bonus belongs in row 3 and column 1.
fn sheet<'a>(book: &'a mut Workbook, name: &str) -> &'a mut Worksheet {
    let sheet = book.add_worksheet().set_name(name).unwrap();
    sheet.merge_range(0, 0, 0, 1, "Acme's bonuses", &Format::new()).unwrap();
    sheet.write_row(2, 0, ["Wallet Address", "Bonus", "Name"]).unwrap();
    sheet.write(3, 0, Address::repeat_byte(1).to_string()).unwrap()
}

fn outcome(layout: &Layout, file: &[u8]) -> String {
    layout.bonuses(file).map_or_else(|error| error.to_string(), |it| it.rows[0].value.to_string())
}

fn read(fill: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>) -> String {
    let mut book = Workbook::new();
    fill(sheet(&mut book, "January")).unwrap();
    outcome(&Layout::default(), &book.save_to_buffer().unwrap())
}

fn read_number(value: f64, format: &str) -> String {
    read(|sheet| sheet.write_with_format(3, 1, value, &Format::new().set_num_format(format)))
}

#[test]
fn numbers_and_texts_give_their_cents() {
    assert_eq!(read_number(1100.1 - 1000.0, "General"), "$100.10");
    assert_eq!(read_number(42_949_672.95, r#"_("$"* #,##0.00_)"#), "$42,949,672.95");
    assert_eq!(read(|it| it.write(3, 1, "$1,250.50")), "$1,250.50");
    assert_eq!(read(|it| it.write(1_048_575, 16_383, "a stray remark")), "$0.00");
}

#[test]
fn a_number_that_is_shown_as_something_else_is_refused() {
    for (value, format, words) in [
        (0.1, "0%", "\"10%\" is not in dollars"),
        (5.0, "#,##0.00 [$€-407]", "not in dollars"),
        (46_400.0, "yyyy-mm-dd", "a date"),
        (1000.0 / 12.0, "0.00", "Round it"),
        (-900.0, "0.00;(0.00)", "negative"),
    ] {
        let refusal = read_number(value, format);
        assert!(refusal.contains("line 4") && refusal.contains(words), "{refusal}");
    }
    let built_in = Format::new().set_num_format_index(9);
    assert!(read(|it| it.write_with_format(3, 1, 0.1, &built_in)).contains("not in dollars"));
}

#[test]
fn a_formula_counts_only_once_a_spreadsheet_has_calculated_it() {
    let mut book = Workbook::new();
    sheet(&mut book, "January").write(3, 1, Formula::new("=2*4").set_result("8")).unwrap();
    let file = book.save_to_buffer().unwrap();
    let calculated = without(&file, r#"fullCalcOnLoad="1""#);
    assert_eq!(outcome(&Layout::default(), &calculated), "$8.00");
    for file in [file, without(&calculated, "<v>8</v>")] {
        assert!(outcome(&Layout::default(), &file).contains("never calculated"));
    }
}

fn without(file: &[u8], xml: &str) -> Vec<u8> {
    let (mut old, mut new) =
        (ZipArchive::new(Cursor::new(file)).unwrap(), ZipWriter::new(Cursor::new(Vec::new())));
    for index in 0..old.len() {
        let part = old.by_index(index).unwrap();
        new.start_file_from_path(part.enclosed_name().unwrap(), SimpleFileOptions::default()).unwrap();
        new.write_all(io::read_to_string(part).unwrap().replace(xml, "").as_bytes()).unwrap();
    }
    new.finish().unwrap().into_inner()
}

#[test]
fn no_sheet_is_chosen_for_the_user() {
    let mut book = Workbook::new();
    book.add_worksheet().write(0, 0, "Instructions").unwrap();
    sheet(&mut book, "Draft").set_hidden(true);
    sheet(&mut book, "January").write(3, 1, 1).unwrap();
    assert_eq!(outcome(&Layout::default(), &book.save_to_buffer().unwrap()), "$1.00");

    sheet(&mut book, "February").write(3, 1, 2).unwrap();
    let file = book.save_to_buffer().unwrap();
    assert!(outcome(&Layout::default(), &file).contains(r#"list workers: "January", "February""#));
    assert_eq!(Layout::default().outline(&file).sheets, ["January", "February"]);
    assert_eq!(outcome(&Layout { sheet: Some("february".into()), ..Layout::default() }, &file), "$2.00");
}

#[test]
fn a_workbook_that_is_cut_or_damaged_never_gives_another_amount() {
    let mut book = Workbook::new();
    sheet(&mut book, "January").write(3, 1, 1234).unwrap();
    let file = book.save_to_buffer().unwrap();
    for place in (0..file.len() - 22).step_by(7) {
        assert!(bonuses(&file[..place]).is_err());
        let mut damaged = file.clone();
        damaged[place] ^= 0x10;
        assert!(bonuses(&damaged).map_or(true, |it| it.rows[0].value.0 == 123_400), "at {place}");
    }
}

#[test]
fn a_small_archive_that_unpacks_hugely_is_refused() {
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default().compression_level(Some(1));
    archive.start_file("xl/sharedStrings.xml", options).unwrap();
    io::copy(&mut io::repeat(b' ').take(257 << 20), &mut archive).unwrap();
    assert!(outcome(&Layout::default(), archive.finish().unwrap().get_ref()).contains("too large"));
}
