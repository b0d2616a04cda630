//! What a workbook says outside its cells, and what its colours hide.

use rust_xlsxwriter::{Color, ConditionalFormatFormula, Format, Note, Shape, Workbook};
use veilpay_payroll_rules::Verdict::*;

use crate::{
    addressed,
    formats::{bonus, bonuses},
    pay_bytes,
};

#[test]
fn comments_text_boxes_and_margins_are_read() {
    let comment = |row, text| bonuses(|it| it.insert_note(row, 1, &Note::new(text).set_author("Dee Ash")));
    comment(1, "Pay half only").is(NeedsYes, "line 2: the comment \"Pay half only\"");
    comment(1, "DO NOT PAY:\nsee HR").is(NeedsYes, "DO NOT PAY");
    bonuses(|it| Ok(it.set_header("&CPayroll for December 2026"))).is(NeedsYes, "another period");
    comment(0, "in EUR").is(NeedsYes, "count as dollars");
    comment(1, "Trade show").is(Clean, "the comment \"Trade show\"");
    for (text, verdict) in [("All amounts in euros", NeedsYes), ("Made Up Mill", Clean)] {
        bonuses(|it| it.insert_shape(1, 4, &Shape::textbox().set_text(text))).is(verdict, text);
        bonuses(|it| Ok(it.set_header(format!("&L&D&C&12{text}")).set_footer("&RPage &P of &N")))
            .is(verdict, text);
    }
}

#[test]
fn a_cover_sheet_can_name_the_currency() {
    for (row, verdict) in [(["Currency", "CAD"], NeedsYes), (["EUR", "1.10"], Clean)] {
        let mut book = Workbook::new();
        book.add_worksheet().write_row(0, 0, row).unwrap();
        book.add_worksheet()
            .write_row_matrix(0, 0, [["address", "bonus"], [&addressed("ANN"), "5.00"]])
            .unwrap();
        pay_bytes(&book.save_to_buffer().unwrap()).is(verdict, "$5.00");
    }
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
