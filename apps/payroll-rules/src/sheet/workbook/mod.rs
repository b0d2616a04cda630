//! Reads the sheets of an `.xlsx` workbook as a spreadsheet program shows them.

mod cells;
mod comments;
mod format;
mod links;
mod package;
mod strings;
mod styles;

use self::{
    cells::{Book, Room},
    links::{MAX_LINKS, links},
    package::{Error, Node, Package, at_most, damaged},
    strings::Strings,
    styles::Styles,
};
use super::table::Tab;

/// Each sheet that is not hidden.
pub(super) fn sheets(file: &[u8]) -> Result<Vec<Tab>, Error> {
    let (mut package, mut book, mut tabs) = (Package::open(file)?, Book::default(), Vec::new());
    let main = links(&mut package, "")?.into_values().find(|link| link.kind == "officeDocument");
    let main = main.map_or("xl/workbook.xml".into(), |link| link.path);
    package.walk(&main, |node| {
        match node {
            Node::Open("workbookPr", tag) => book.counts_from_1904 |= tag.is("date1904")?,
            Node::Open("calcPr", tag) => book.asks_to_be_calculated = tag.is("fullCalcOnLoad")?,
            Node::Open("sheet", tag) => {
                let [name, id, state] = tag.get_each(["name", "id", "state"])?.map(Option::unwrap_or_default);
                if !matches!(&*state, "hidden" | "veryHidden") {
                    tabs.push((name.into_owned(), id.into_owned()));
                }
            }
            _ => {}
        }
        at_most(tabs.len(), MAX_LINKS)
    })?;

    let links = links(&mut package, &main)?;
    let [strings, styles] = ["sharedStrings", "styles"].map(|kind| {
        let linked = links.values().find(|link| link.kind == kind);
        Some(linked.map_or(format!("xl/{kind}.xml"), |link| link.path.clone())).filter(|it| package.has(it))
    });
    if let Some(path) = strings {
        book.strings = Strings::read(&mut package, &path)?;
    }
    if let Some(path) = styles {
        book.styles = Styles::read(&mut package, &path)?;
    }
    let (mut room, mut asides_left, mut sheets) = (Room::default(), comments::MAX_ASIDES, Vec::new());
    for (name, id) in tabs {
        let link = links.get(&id).ok_or_else(|| damaged("a sheet is missing"))?;
        if link.kind == "worksheet" {
            let (records, margins) = cells::records(&mut package, &link.path, &book, &mut room)?;
            let mut asides = comments::read(&mut package, &link.path, asides_left)?;
            asides_left -= asides.len();
            asides.extend(comments::of_margins(&margins));
            sheets.push(Tab { name, records, asides });
        }
    }
    Ok(sheets)
}
