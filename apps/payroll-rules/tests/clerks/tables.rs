//! Titles, headers, totals and amounts that a comma has cut.

use veilpay_payroll_rules::{
    Verdict::*,
    sheet::{Layout, guarded},
};

use crate::{addressed, hire, pay};

const PLAIN: &str = "address,bonus\nANN,5.00\nBOB,6.00\nCYD,7.00\n";

#[test]
fn ordinary_files_raise_no_question() {
    for title in [
        "Acme, Inc.",
        "Euro Foods Ltd",
        "Company,Acme",
        "Run,12",
        "Year,2027",
        "Period:,February 2027",
        "Annual bonus",
        "Payroll, February 2027",
        "Printed on January 31, 2027",
        "Q4 2026 commissions",
        "Total,18.00",
        "10x Labs",
        "Employee,Earnings",
        "Wallet,Current",
        "Pay period 01/02/2027 - 28/02/2027",
        "All amounts in USD",
        ",Feb 2027",
    ] {
        pay(&format!("{title}\n{PLAIN}")).is(Clean, "$18.00 of bonuses");
    }
    for end in [
        "\nPrepared by:,Dee Ash",
        "\nPrinted on January 31, 2027",
        "Total,18.00\nTotal employees,3",
        "\nPage,1",
        ",18",
        "Total (3 employees),$18.00",
        "Headcount,3",
        "Total for February 2027,18\nApproved by,Dee Ash,2027-02-26",
    ] {
        pay(&format!("{PLAIN}{end}")).is(Clean, "$18.00 of bonuses");
    }
    for (header, cells) in [("Mobile", "+1 555 0100"), ("Staff", "EMP001"), ("Pay Date", "3/5/2027")] {
        pay(&format!("address,bonus,{header}\nANN,5.00,{cells}")).is(Clean, "$5.00");
    }
    pay("team,address,bonus\nSales,ANN,5\nTotal Sales,,5\nShop,BOB,6\nShop total,,6\nGrand total,,11")
        .is(Clean, "$11.00");
    pay("Wallet,State,Gross Pay,State Tax,Net Pay\nANN,OH,1000.00,30.00,970.00").is(Clean, "$1,000.00");
    hire("Name,Address,Wallet Address,Salary\nDee Ash,1 Mill Lane,DEE,4200.00").is(Clean, "$4,200.00");
    hire("Employee,ETH,Monthly\nName,Address,Salary\nDee Ash,DEE,4200").is(Clean, "$4,200.00");
}

#[test]
fn a_file_that_names_another_currency_is_not_paid_as_dollars() {
    for cell in ["EUR", "jpy", "€", "C$", "Canadian dollars", "ALL"] {
        pay(&format!("address,bonus,Currency\nANN,5.00,USD\nBOB,500.00,{cell}")).is(Refused, "line 3");
    }
    for remark in [
        "All amounts in EUR",
        "Currency:,GBP",
        "Bonuses (€)",
        "Figures in cents",
        "EUR payroll",
        "Bonuses ($000s)",
    ] {
        pay(&format!("{remark}\n\n{PLAIN}")).is(NeedsYes, "count as dollars");
    }
    pay(&format!("{PLAIN}\nAll amounts in EUR")).is(NeedsYes, "line 6");
}

#[test]
fn the_upper_half_of_a_header_counts() {
    hire("Employee,Wallet,Annual\nName,Address,Salary\nDee Ash,DEE,9000")
        .is(Refused, "\"Annual\" stands above");
    hire("Annual\nSalary,Address\n9000,DEE").is(NeedsYes, "\"Annual\"");
    for (upper, verdict) in [
        ("Wallet,YTD", Refused),
        (",EUR", Refused),
        (",Net", NeedsYes),
        ("Crypto,Target", NeedsYes),
        (",Last year's", NeedsYes),
        (",Target\n,Pay", NeedsYes),
    ] {
        pay(&format!("{upper}\n{PLAIN}")).is(verdict, "stands above \"bonus\"");
    }
}

#[test]
fn a_row_with_an_address_or_an_amount_is_never_a_title() {
    pay("address,bonus\nANN,500.00\nname,address,bonus\nCy Fir,CYD,100.00")
        .is(Refused, "line 2: a worker stands above");
    pay(&format!("Also pay JUN 500\n{PLAIN}")).is(Refused, "line 1");
    pay(&format!("Eve Yew,500\n{PLAIN}")).is(NeedsYes, "line 1");
    pay(&format!("{PLAIN}\nEve gets $500 too")).is(NeedsYes, "line 6");
    pay(&format!("{PLAIN}\nEve:,500")).is(Refused, "line 6");
    pay("address,bonus,,wallet 2\nANN,5.00,,BOB").is(Refused, "wallet 2");
}

#[test]
fn a_worker_without_an_address_is_never_a_total() {
    hire("name,address,salary,team\nDee Ash,DEE,3000.00,Sales\nEve Yew,,3000.00,Total Rewards")
        .is(Refused, "address is missing");
    pay("team,address,bonus\nSales,ANN,250\nTotal Rewards,,250").is(NeedsYes, "line 3");
    pay("employee id,address,bonus\n101,ANN,250\n102,BOB,250\n103,,500")
        .is(Refused, "line 4: the address is missing");
    pay("address,bonus\nANN,250\nBOB,250\n,500\nCYD,90").is(NeedsYes, "line 4");
    pay("name,address,bonus,team\nAnn Oak,ANN,5.00,Sales\n\nEve Yew,,,Sales").is(Refused, "line 4");
    pay(&format!("{PLAIN}Total employees,4")).is(Refused, "line 5");
}

#[test]
fn a_cut_amount_shows_by_what_belongs_in_the_next_column() {
    for file in [
        "address,bonus,payslip note\nANN,1,250.50\nBOB,20.00,Thank you",
        "address,net,garnishment\nANN,1,250.50\nBOB,900.00,100.00",
        "address,net,garnishment\nANN,11,250",
        "address,bonus,department\nANN,10,500\nBOB,20,Sales",
    ] {
        pay(file).is(Refused, "cut in two");
    }
    assert!(
        Layout::default().new_terms(addressed("address,salary,name\nANN,420,200.00").as_bytes()).is_err()
    );
    pay("address,bonus,department\nANN,10,500\nBOB,20.00,310").is(NeedsYes, "cut in two");
    pay("address,bonus,department\nANN,10,500\nBOB,8000,310").is(NeedsYes, "cut in two");
    pay("address,bonus,department\nANN,100,205\nBOB,75.5,310\nCYD,1500,205").is(Clean, "$1,675.50");
    pay("address,net,garnishment\nANN,750,112.5\nBOB,1250.5,100").is(Clean, "$2,213.00");
    pay("address,gross,state,net,federal\nANN,900,5,800,95").is(Clean, "$900.00");
}

#[test]
fn dates_of_another_period_need_a_yes_however_they_are_written() {
    for (header, january, february) in [
        ("Period Start,Period End", "2027-01-01,2027-01-31", "2027-02-01,2027-02-28"),
        ("Period Start,Period End", "2026-12-26,2027-01-25", "2027-01-26,2027-02-25"),
        ("Pay Period", "01/01/2027 - 01/31/2027", "02/01/2027 - 02/28/2027"),
        ("Pay Period", "02.01.2027 – 31.01.2027", "01.02.2027 – 28.02.2027"),
        ("Pay Period", "\"Jan 1 - Jan 31, 2027\"", "\"February 1-28, 2027\""),
        ("Period", "Jan-27", "Feb-27"),
        ("Month,Year", "1,2027", "2,2027"),
        ("Month,Year", "Feb,2026", "Feb,2027"),
        ("Month", "January", "February"),
        ("Week ending", "29-Jan-27", "5-Feb-27"),
        ("period_end", "2027-01-31T00:00:00Z", "20270228"),
        ("Pay Date", "2027-01-29", "2027-02-26"),
    ] {
        pay(&format!("address,bonus,{header}\nANN,5.00,{january}")).is(NeedsYes, "names another period");
        pay(&format!("address,bonus,{header}\nANN,5.00,{february}")).is(Clean, "$5.00");
    }
    for title in ["Bonuses for January 2027", "Period ending:,01/31/2027", "Payroll 2027-01"] {
        pay(&format!("{title}\n{PLAIN}")).is(NeedsYes, "title names another period");
    }
}

#[test]
fn deductions_that_may_be_the_sum_of_the_taxes_are_refused() {
    pay("address,federal,state,deductions,net\nANN,100,50,150,850").is(Refused, "include the taxes");
}

#[test]
fn texts_reach_the_payslip_and_come_back_from_an_export() {
    let layout = Layout { add_up: true, ..Layout::default() };
    let note = |file| layout.payments(addressed(file).as_bytes()).unwrap().rows.remove(0).value.note;
    assert_eq!(
        note("address,bonus,payslip note\nANN,1,\nANN,2,Referral\nANN,3,Sales\nANN,4,Sales"),
        "Referral; Sales"
    );
    assert_eq!(note("address,hours,rate,net\nANN,,31.25,312.50"), "At a rate of 31.25.");
    for name in ["@annoak", "Ann;=6*7;Oak", "a, -b|+c", "'=x", "'t Hooft", "Ann-Marie"] {
        let exported = guarded(name);
        assert!(!exported.split([',', ';', '|']).any(|it| it.trim().starts_with(['=', '+', '-', '@'])));
        let back = layout.new_terms(addressed(&format!("name,address\n\"{exported}\",ANN")).as_bytes());
        assert_eq!(back.unwrap().rows[0].value.name.as_deref(), Some(name));
    }
}

#[test]
fn a_code_page_is_read_only_when_it_is_named() {
    let file = [b"name,address,salary\nIn\xe9s Pe\xf1a,", addressed("DEE,4200").as_bytes()].concat();
    let name = |encoding: Option<&str>| {
        let sheet = Layout { encoding: encoding.map(String::from), ..Layout::default() }.newcomers(&file);
        sheet.map_or_else(|error| error.to_string(), |it| it.rows[0].value.name.clone())
    };
    assert_eq!(name(Some("windows-1252")), "Inés Peña");
    assert!(name(None).contains("say which encoding") && name(Some("ansi")).contains("is no encoding"));
}
