//! Reads the costliest files that the limits allow, and fails if one takes over 10 s or 1 GB.
//!
//! Each is read in a process of its own. It needs Linux's `/proc`.

#[path = "../tests/clerks/xlsx.rs"]
mod xlsx;

use std::{
    env, fs,
    io::{self, Read, Write},
    process::{Command, ExitCode, Stdio},
    time::Instant,
};

use veilpay_payroll_rules::sheet::Layout;

type Case = (&'static str, fn() -> Vec<u8>);

const HIRES: &[u8] = b"address,salary";
const CASES: [Case; 27] = [
    ("700,000 workers", || text("", "", 700_000)),
    ("5 million unused numbers", || text(&",tip".repeat(97), ",7", 50_000)),
    ("5 million unused words", || text(&",x".repeat(97), ",in ab", 50_000)),
    ("5 million notes", || text(&",Notes".repeat(97), ",Ab", 50_000)),
    ("notes of many names", || hires(",Notes", &format!(",{}", "Q ".repeat(140)), 90_000)),
    ("3 million numbers among words", || text(",x", &format!(",ab{}", " 25 days".repeat(37)), 90_000)),
    ("hires with 5 million words", || hires(&",x".repeat(97), ",a b c", 50_000)),
    ("hires with 4 million times", || hires(&",x".repeat(97), ",Weekly", 44_000)),
    ("a million dates", || text(&",Period".repeat(8), ",1/2/27 3/4/27", 200_000)),
    ("3 million months", || text(&",Period".repeat(8), ",jan1", 380_000)),
    ("a header of 15 million letters", || text(&format!(",{}", "É".repeat(15_000_000)), ",7", 20_000)),
    ("a header of 2 million cells", || text(&",x".repeat(2_000_000), "", 1)),
    ("300 rows of 16,000 headers", || (["address,bonus"; 8000].join(",") + "\n").repeat(290).into()),
    ("a million totals", || [text("", "", 2), "total,2,sum,sum\n".repeat(1_000_000).into()].concat()),
    ("totals of many words", || {
        [
            text("", "", 2),
            format!("total{}\n", format!(",{}", "a ".repeat(99)).repeat(19)).repeat(8000).into(),
        ]
        .concat()
    }),
    ("400,000 workers in a workbook", || {
        book(1, &workers(400_000, &"<c><v>7.25</v></c>".repeat(10)), "#,##0.00", "")
    }),
    ("5 million dates in a workbook", || {
        book(1, &workers(50_000, &"<c><v>46000</v></c>".repeat(97)), "m/d/yy", "")
    }),
    ("cells that share a text", || {
        book(1, &workers(50_000, &r#"<c t="s"><v>0</v></c>"#.repeat(97)), "", "in abc in abc in 12")
    }),
    ("cells that share short words", || {
        book(1, &workers(50_000, &r#"<c t="s"><v>0</v></c>"#.repeat(97)), "", "p p p p p p p p p 1")
    }),
    ("cells that share a long text", || {
        book(1, &workers(50_000, &r#"<c t="s"><v>0</v></c>"#.repeat(97)), "", &"in ".repeat(100))
    }),
    ("3,000 tabs of one sheet", || book(3000, &"<row/>".repeat(1_000_000), "", "")),
    ("60 million empty cells", || book(1, &xlsx::row(&[], &"<c/>".repeat(16_000)).repeat(4000), "", "")),
    ("cells that share a long format", || {
        book(1, &workers(50_000, &"<c><v>1</v></c>".repeat(97)), &"m ".repeat(127), "")
    }),
    ("a million styles of a long format", || {
        xlsx::workbook(1, "", &xlsx::styles(1_000_000, &"d".repeat(200_000)), "")
    }),
    ("5 million merged ranges", || {
        book(1, &(workers(50_000, "") + &r#"<mergeCell ref="C9:D9"/>"#.repeat(5_000_000)), "", "")
    }),
    ("80 million open tags", || book(1, &"<a>".repeat(80_000_000), "", "")),
    ("a text of 250 MB", || book(1, "", "", &"a".repeat(250_000_000))),
];

/// Each further column of the header gets `cell`.
fn text(header: &str, cell: &str, workers: usize) -> Vec<u8> {
    let cells = cell.repeat(header.matches(',').count());
    let lines: String = (0..workers).map(|it| format!("0x{it:040x},1.0{cells}\n")).collect();
    format!("address,bonus{header}\n{lines}").into()
}

fn hires(header: &str, cell: &str, workers: usize) -> Vec<u8> {
    [HIRES, &text(header, cell, workers)["address,bonus".len()..]].concat()
}

fn workers(count: usize, cells: &str) -> String {
    (0..count).map(|it| xlsx::row(&[&format!("0x{it:040x}"), "1"], cells)).collect()
}

fn book(tabs: usize, rows: &str, format: &str, shared: &str) -> Vec<u8> {
    let sheet = format!("<sheetData>{}{rows}</sheetData>", xlsx::row(&["address", "bonus"], ""));
    xlsx::workbook(tabs, &sheet, &xlsx::styles(1, format), &format!("<si><t>{shared}</t></si>"))
}

fn measure(name: &str) -> io::Result<bool> {
    let mut file = Vec::new();
    io::stdin().read_to_end(&mut file)?;
    let began = Instant::now();
    let workers = match file.starts_with(HIRES) {
        true => Layout::default().newcomers(&file).map(|it| it.rows.len()),
        false => Layout::default().payments(&file).map(|it| it.rows.len()),
    };
    let outcome = match workers {
        Ok(workers) => format!("{workers} workers"),
        Err(error) => error.0[0].reason.clone(),
    };
    let (seconds, status) = (began.elapsed().as_secs_f64(), fs::read_to_string("/proc/self/status")?);
    let peak =
        status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.trim_end_matches("kB").trim().parse().ok());
    let megabytes = peak.map_or(u64::MAX, |kibibytes: u64| kibibytes * 1024 / 1_000_000);
    println!("{name:34} {:>9} bytes {seconds:5.1} s {megabytes:4} MB  {outcome:.40}", file.len());
    Ok(seconds <= 10.0 && megabytes <= 1000)
}

fn measure_all() -> io::Result<bool> {
    let mut all_pass = true;
    for (name, make) in CASES {
        let file = make();
        let mut child = Command::new(env::current_exe()?).arg(name).stdin(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it is piped").write_all(&file)?;
        all_pass &= child.wait()?.success();
    }
    Ok(all_pass)
}

fn main() -> io::Result<ExitCode> {
    let passes = env::args().nth(1).map_or_else(measure_all, |name| measure(&name))?;
    Ok(if passes { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
