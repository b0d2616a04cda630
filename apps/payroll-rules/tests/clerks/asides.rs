//! What a workbook says outside its cells, and what its colours hide.

use rust_xlsxwriter::{Color, ConditionalFormatFormula, Format, Note, Shape, Workbook};
use veilpay_payroll_rules::{Verdict::*, sheet::Layout};

use crate::{
    addressed,
    formats::{bonus, bonuses},
    pay_as, pay_bytes,
};

#[test]
fn comments_text_boxes_and_margins_are_read() {
    let comment = |row, text| bonuses(|it| it.insert_note(row, 1, &Note::new(text).set_author("Dee Ash")));
    comment(1, "Trade show").is(NeedsYes, "Trade show");
    comment(0, "DO NOT PAY:\nsee HR").is(NeedsYes, "DO NOT PAY");
    bonuses(|it| Ok(it.set_header("&CPayroll for December 2026"))).is(NeedsYes, "another period");
    for (text, verdict) in [("All amounts in euros", NeedsYes), ("Made Up Mill", Clean)] {
        bonuses(|it| it.insert_shape(1, 4, &Shape::textbox().set_text(text))).is(NeedsYes, text);
        bonuses(|it| Ok(it.set_header(format!("&L&D&C&12{text}")).set_footer("&RPage &P of &N")))
            .is(verdict, text);
    }
}

#[test]
fn another_sheet_needs_a_yes_unless_the_clerk_has_chosen_one() {
    let mut book = Workbook::new();
    book.add_worksheet().write_row(0, 0, ["Ann Oak", "half"]).unwrap();
    book.add_worksheet().write_row_matrix(0, 0, [["address", "bonus"], [&addressed("ANN"), "5.00"]]).unwrap();
    book.add_worksheet();
    let file = book.save_to_buffer().unwrap();
    pay_bytes(&file).is(NeedsYes, "the other sheet \"Sheet1: Ann Oak half\"");
    pay_as(&Layout { sheet: Some("Sheet2".into()), ..Layout::default() }, &file).is(Clean, "$5.00");
}

#[test]
fn an_amount_in_the_colour_of_its_fill_is_not_paid_unseen() {
    let painted = |font, fill| Format::new().set_font_color(font).set_background_color(fill);
    for color in [Color::White, Color::Yellow, Color::Black] {
        bonuses(|it| it.write_with_format(1, 1, 500, &painted(color, color))).is(Refused, "is hidden");
    }
    bonuses(|it| it.write_with_format(1, 1, 500, &painted(Color::White, Color::Navy))).is(Clean, "$500.00");
    bonus(500.0, "[White]0.00").is(Refused, "plain");
    let rule = ConditionalFormatFormula::new()
        .set_rule("=B2>100")
        .set_format(Format::new().set_font_color(Color::White));
    bonuses(|it| it.add_conditional_format(1, 1, 2, 1, &rule)).is(NeedsYes, "conditional format");
}

#[test]
fn the_dollar_of_another_country_needs_a_yes() {
    for code in ["[$$-1009]#,##0.00", "[$$-C09]0.00", "[$$-es-MX]0.00"] {
        bonus(500.0, code).is(NeedsYes, "another country's $");
    }
    bonus(500.0, "[$$-en-US]0.00").is(Clean, "$500.00");
}
