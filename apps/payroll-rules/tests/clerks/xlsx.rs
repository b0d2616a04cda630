//! Workbooks that are written part by part, since no library would write them.

use std::io::{Cursor, Write};

use zip::{ZipWriter, write::SimpleFileOptions};

/// All of its `tabs` show the one sheet.
pub fn workbook(tabs: usize, sheet: &str, styles: &str, strings: &str) -> Vec<u8> {
    let tabs: String = (0..tabs).map(|it| format!(r#"<sheet name="T{it}" r:id="one"/>"#)).collect();
    let link = r#"<Relationship Id="one" Type="relationships/worksheet" Target="worksheets/sheet1.xml"/>"#;
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for (path, root, xml) in [
        ("xl/workbook.xml", "workbook", &*format!("<sheets>{tabs}</sheets>")),
        ("xl/_rels/workbook.xml.rels", "Relationships", link),
        ("xl/styles.xml", "styleSheet", styles),
        ("xl/sharedStrings.xml", "sst", strings),
        ("xl/worksheets/sheet1.xml", "worksheet", sheet),
    ] {
        archive.start_file(path, SimpleFileOptions::default().compression_level(Some(2))).unwrap();
        write!(archive, "<{root}>{xml}</{root}>").unwrap();
    }
    archive.finish().unwrap().into_inner()
}

/// `more` are further cells, as XML.
pub fn row(texts: &[&str], more: &str) -> String {
    let cells: String =
        texts.iter().map(|it| format!(r#"<c t="inlineStr"><is><t>{it}</t></is></c>"#)).collect();
    format!("<row>{cells}{more}</row>")
}

/// So many styles, which all have one number format.
pub fn styles(count: usize, code: &str) -> String {
    let styles = r#"<xf numFmtId="164"/>"#.repeat(count);
    format!(r#"<numFmts><numFmt numFmtId="164" formatCode="{code}"/></numFmts><cellXfs>{styles}</cellXfs>"#)
}
