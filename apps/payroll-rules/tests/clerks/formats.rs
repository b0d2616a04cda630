//! What only a workbook can do to a cell.

use rust_xlsxwriter::{Color, ConditionalFormatFormula, Format, Formula, Workbook, Worksheet, XlsxError};
use veilpay_payroll_rules::{Verdict::*, sheet::Layout};

use crate::{Outcome, address, pay, pay_bytes, xlsx};

/// Ann and Bob are in rows 1 and 2, and the other columns begin at 1.
fn book(header: &[&str], fill: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>) -> Vec<u8> {
    let mut book = Workbook::new();
    let sheet = book.add_worksheet().write_row(0, 1, header.iter().copied()).unwrap();
    fill(
        sheet.write_column(0, 0, ["address".into(), address(0).to_string(), address(1).to_string()]).unwrap(),
    )
    .unwrap();
    book.save_to_buffer().unwrap()
}

pub fn bonuses(fill: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>) -> Outcome {
    pay_bytes(&book(&["bonus"], |it| fill(it.write(1, 1, 500)?)))
}

fn coded(code: &str) -> Format {
    println!("{code}");
    Format::new().set_num_format(code)
}

pub fn bonus(number: f64, code: &str) -> Outcome {
    bonuses(|it| it.write_with_format(1, 1, number, &coded(code)))
}

#[test]
fn dollars_are_read_in_any_usual_format() {
    for code in [
        "0.00",
        "0.000",
        "#,###.##",
        "#.00",
        "@",
        "General\" USD\"",
        "\"$\"#,##0.00_%",
        "[$$-409]#,##0.00",
        "[$USD] #,##0.00",
        "\\$#,##0.00",
        "#\\ ##0.00",
        "+0.00;-0.00",
        "[Blue]#,##0.00_);[Red]\\(#,##0.00\\)",
        r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)"#,
        "#,##0.00\\ _€",
        "0.00;;",
        "0.00;(0.00);\"--\"",
        "0.00;(0.00);\"nil\"",
        "\"US $\"#,##0.00",
        "#,##0.00 \"$US\"",
        "[=0]\"-\";#,##0.00",
        "[Red][<100]0.00;[Blue][>1000]#,##0.00;General",
        r"[>=10000000]##\,##\,##\,##0.00;[>=100000]##\,##\,##0.00;##,##0.00",
        "[$-409]0.0;@",
    ] {
        bonus(1250.5, code).is(Clean, "$1,250.50 of bonuses");
        bonus(1000.0, code).is(Clean, "$1,000.00 of bonuses");
        bonus(0.0, code).is(Clean, " $0.00 of bonuses");
    }
}

#[test]
fn an_amount_in_another_currencys_format_is_refused() {
    for code in ["[$CHF] #,##0.00", "#,##0.00\\ [$EUR]", "[$₩-412]#,##0", "[$R$-416] #,##0.00", "\"CA$\"0"]
    {
        bonus(9000.0, code).is(Refused, "is not in dollars");
    }
    bonus(9000.0, "#,##0\\ \"zł\"").is(Refused, "9,000 zł");
}

#[test]
fn a_cell_that_shows_another_amount_than_it_holds_is_refused() {
    for (number, code, words) in [
        (11_250.0, "0\\.00", "shows \"112.50\", but its cell holds 11250"),
        (11_250.0, "0\\,00", "112,50"),
        (5.0, "\"$\"0\"K\"", "$5K"),
        (5000.0, "#,##0,", "shows \"5\""),
        (1250.5, "#,##0", "shows \"1,251\""),
        (900.0, "\\(0\\)", "negative"),
        (-900.0, "0;0", "negative"),
        (900.0, "\"-\"", "holds 900"),
        (900.0, ";;;", "is hidden by the format"),
        (900.0, "[>500]\"\";0", "is hidden by the format"),
        (900.0, "# ?/?", "format that cannot be read"),
        (5000.0, "[>=1000]0,;0", "shows \"5\""),
        (-900.0, "[<0]0;0", "format that cannot be read"),
    ] {
        bonus(number, code).is(Refused, words);
    }
    bonuses(|it| it.write_with_format(1, 1, "900", &coded(";;;"))).is(Refused, "is hidden");
}

#[test]
fn nothing_that_is_hidden_or_struck_through_is_acted_on() {
    bonuses(|it| it.set_row_hidden(2)).is(Refused, "line 3: the row is hidden");
    bonuses(|it| it.set_row_height(2, 0.75)).is(Refused, "line 3: the row is hidden");
    bonuses(|it| it.set_column_hidden(1)).is(Refused, "line 2: the bonus is in a hidden column");
    let (struck, white) =
        (Format::new().set_font_strikethrough(), Format::new().set_font_color(Color::White));
    bonuses(|it| it.write_with_format(1, 1, 5, &struck)).is(Refused, "struck through");
    bonuses(|it| it.write_with_format(1, 1, 5, &white)).is(Refused, "colour");
    bonuses(|it| it.write_with_format(1, 1, 5, &white.set_background_color(Color::Navy))).is(Clean, "$5.00");
    let rule = ConditionalFormatFormula::new().set_rule("=$C2=\"left\"").set_format(&struck);
    bonuses(|it| it.add_conditional_format(1, 0, 2, 1, &rule)).is(NeedsYes, "conditional format");
    let named = book(&["bonus", "name"], |it| it.write_with_format(1, 2, "Ann Oak", &struck));
    pay_bytes(&named).is(Refused, "the name is struck through");
    bonuses(|it| it.set_column_hidden(0)?.set_row_hidden(5)).is(Clean, "$500.00");
    assert!(Layout::default().workers(&book(&[], |it| it.set_row_hidden(2))).is_err());
}

#[test]
fn a_cell_that_is_merged_over_several_workers_is_refused() {
    let merged = |last_row, last_column| {
        bonuses(|it| it.merge_range(1, 1, last_row, last_column, "", &Format::new())?.write(1, 1, 500))
    };
    merged(2, 1).is(Refused, "line 3: the bonus is merged");
    merged(1, 3).is(Clean, "$500.00");
}

#[test]
fn a_payslip_and_a_name_get_what_their_cells_show() {
    let file = book(&["hours", "rate", "net"], |it| {
        it.write_with_format(1, 1, 1.5625, &coded("[h]:mm"))?
            .write_with_format(1, 2, 20, &coded("$0.00"))?
            .write_column(1, 3, [750, 1])
    });
    assert_eq!(Layout::default().payments(&file).unwrap().rows[0].value.note, "37:30 hours at $20.00.");
    let file = book(&["name", "salary"], |it| {
        it.write(1, 1, Formula::new("=D1"))?.write(2, 1, "#N/A")?.write_column(1, 2, [1, 1])
    });
    let refusal = Layout::default().newcomers(&file).unwrap_err().to_string();
    assert!(
        refusal.contains("2: the name is a formula") && refusal.contains("3: the name is the error"),
        "{refusal}"
    );
}

#[test]
fn a_workbook_gets_the_questions_that_its_text_gets() {
    for (header, number, code, shown) in [
        ("Period", 46_357, "mmm\\-yyyy", "Dec-2026"),
        ("Period End", 46_418, "m/d/yy h:mm AM/PM", "1/31/27 12:00 AM"),
    ] {
        let outcome =
            pay_bytes(&book(&["bonus", header], |it| it.write_with_format(1, 2, number, &coded(code))));
        assert_eq!(outcome, pay(&format!("address,bonus,{header}\nANN,,{shown}\nBOB,,")));
        outcome.is(NeedsYes, "line 2");
    }
    pay_bytes(&book(&["bonus", "Commission"], |it| it.write(1, 2, Formula::new("=400*2"))))
        .is(Refused, "Commission");
}

#[test]
fn a_cell_is_read_once_whatever_else_its_writer_put_into_it() {
    for cell in [
        r#"<c t="inlineStr"><v>5</v><is><t>5</t></is></c>"#,
        r#"<c t="inlineStr"><is><r><t>&#53;</t></r><rPh><t>5</t></rPh></is><v>5</v></c>"#,
        "<x:c><x:v> 5 </x:v><extLst><ext><v>7</v><c/></ext></extLst></x:c>",
    ] {
        let rows = xlsx::row(&["address", "bonus"], "") + &xlsx::row(&[&address(0).to_string()], cell);
        pay_bytes(&xlsx::workbook(1, &rows, "", "")).is(Clean, " $5.00 of bonuses");
    }
}

#[test]
fn a_small_file_cannot_cause_much_work() {
    let top =
        xlsx::row(&["address", "bonus"], "") + &xlsx::row(&[&address(0).to_string()], "<c><v>5</v></c>");
    let read = |tabs, rows: &str, styles: &str| {
        pay_bytes(&xlsx::workbook(tabs, &format!("<sheetData>{top}{rows}</sheetData>"), styles, ""))
    };
    read(1, "", "").is(Clean, "$5.00");
    read(3000, &" ".repeat(6 << 20), "").is(Refused, "too large");
    let (long, cells) =
        (format!("0.00{}", " ".repeat(200_000)), "<row><c><v>1</v></c></row>".repeat(300_000));
    read(1, &cells, &xlsx::styles(1, &long)).is(Refused, "format that cannot be read");
    read(1, "", &xlsx::styles(60_000, &long)).is(Refused, "format that cannot be read");

    let lines: String = (0..20_000).map(|it| format!("0x{it:040x},1.00,7\n")).collect();
    let sheet =
        Layout::default().bonuses(format!("address,bonus,{}\n{lines}", "É".repeat(500_000)).as_bytes());
    assert_eq!(sheet.unwrap().unread[0].name, "É".repeat(100));
}
