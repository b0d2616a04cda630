//! Files with names, new terms and itemised payments.

use alloy_primitives::Address;
use veilpay_payroll_rules::{
    Cents,
    sheet::{Amounts, Items, Layout, Sheet, SheetError},
};

fn read<T>(
    kind: fn(&Layout, &[u8]) -> Result<Sheet<T>, SheetError>,
    header: &str,
    cells: impl AsRef<[u8]>,
) -> Result<T, String> {
    let file =
        [format!("address,{header}\n{},", Address::repeat_byte(1)).as_bytes(), cells.as_ref()].concat();
    kind(&Layout::default(), &file).map(|mut it| it.rows.remove(0).value).map_err(|error| error.to_string())
}

#[test]
fn a_name_is_read_whole_or_refused() {
    let name = |header, cells: &[u8]| read(Layout::newcomers, header, cells).map(|it| it.name);
    assert_eq!(name("salary,Last Name,First Name", "1,Müller,Zoë".as_bytes()).unwrap(), "Zoë Müller");
    assert_eq!(name("salary,name", b"1,\"Lee,\nAnn \"\"Red\"\"\"").unwrap(), "Lee, Ann \"Red\"");
    assert_eq!(name("salary", b"1").unwrap(), "");
    assert!(name("salary,name", b"1,Ren\xe9").unwrap_err().contains("UTF-8"));
}

#[test]
fn new_terms_leave_alone_what_is_empty() {
    let terms = read(Layout::new_terms, "salary,limit,name", ",0,").unwrap();
    assert_eq!((terms.salary, terms.limit, terms.name), (None, Some(Cents(0)), None));
    assert!(read(Layout::new_terms, "wage", "5").unwrap_err().contains("no salary, limit or name"));
}

#[test]
fn a_reimbursement_is_paid_once_whether_or_not_the_net_includes_it() {
    let header = "Gross Pay,Net Pay,Federal Tax,Social Security,Medicare,Reimbursement,Bonus,Hours,Rate";
    let pay =
        |gross, net| read(Layout::payments, header, format!("{gross},{net},100,62,14.50,45,(900),40,$25"));
    let items = Items {
        net: Cents(82_350),
        federal: Cents(10_000),
        social: Cents(7_650),
        reimbursement: Cents(4_500),
        bonus_cents: -90_000,
        ..Items::default()
    };
    let trailing = read(Layout::payments, header, "1000,823.50,100,62,14.50,45,900.00-,40,$25");
    assert_eq!(trailing.unwrap().amounts, Amounts::Items(items));
    for net in ["823.50", "868.50"] {
        let pay = pay("1000", net).unwrap();
        assert_eq!((pay.amounts, pay.note.as_str()), (Amounts::Items(items), "40 hours at $25."));
    }
    assert!(pay("1001", "823.50").unwrap_err().contains("make $1,000.00"));
    assert!(pay("", "823.50").unwrap_err().contains("only the gross can show"));
    assert!(pay("1000", "").unwrap_err().contains("the net is missing"));
}

#[test]
fn without_a_net_hours_stay_unread_and_a_clerks_own_note_reaches_no_payslip() {
    let file = format!("address,bonus,note,hours\n{},1.00,on probation,160", Address::repeat_byte(1));
    let Sheet { rows, unread, .. } = Layout::default().payments(file.as_bytes()).unwrap();
    assert_eq!((rows[0].value.amounts, rows[0].value.note.as_str()), (Amounts::Bonus(Cents(100)), ""));
    assert_eq!(Vec::from_iter(unread.iter().map(|it| &it.name)), ["note", "hours"]);
    assert_eq!(read(Layout::payments, "bonus,Payslip Note", "1,Thanks").unwrap().note, "Thanks");
}
