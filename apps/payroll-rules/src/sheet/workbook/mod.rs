//! Reads the sheets of an `.xlsx` workbook as a spreadsheet program shows them.

mod asides;
mod cells;
mod format;
mod package;
mod strings;
mod styles;

use std::collections::BTreeMap;

use self::{
    cells::Room,
    package::{Error, Node, Package, at_most, damaged},
    strings::Strings,
    styles::Styles,
};
use super::table::Tab;

/// Of tabs, and of the parts that one part refers to.
const MAX_LINKS: usize = 10_000;

/// What all sheets of a workbook share.
#[derive(Default)]
struct Book {
    strings: Strings,
    styles: Styles,
    counts_from_1904: bool,
    /// Libraries that write formulas store a zero for each, and leave the real values to whoever opens the file.
    asks_to_be_calculated: bool,
}

struct Link {
    kind: String,
    path: String,
}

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
    let (mut room, mut asides_left, mut sheets) = (Room::default(), asides::MAX_ASIDES, Vec::new());
    for (name, id) in tabs {
        let link = links.get(&id).ok_or_else(|| damaged("a sheet is missing"))?;
        if link.kind == "worksheet" {
            let (records, margins) = cells::records(&mut package, &link.path, &book, &mut room)?;
            let mut asides = asides::read(&mut package, &link.path, asides_left)?;
            asides_left -= asides.len();
            asides.extend(asides::of_margins(&margins));
            sheets.push(Tab { name, records, asides });
        }
    }
    Ok(sheets)
}

/// The parts that the part at `path` refers to, by their ids.
fn links(package: &mut Package, path: &str) -> Result<BTreeMap<String, Link>, Error> {
    let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
    let (list, mut links) = (format!("{folder}/_rels/{name}.rels"), BTreeMap::new());
    // Each link holds a copy of the folder.
    at_most(folder.len(), 255)?;
    if package.has(&list) {
        package.walk(&list, |node| {
            if let Node::Open("Relationship", tag) = node {
                let [id, kind, to] = tag.get_each(["Id", "Type", "Target"])?.map(Option::unwrap_or_default);
                let is_whole = to.starts_with('/') || to.starts_with("xl/");
                let path = match to.strip_prefix("../") {
                    _ if is_whole => to.into_owned(),
                    Some(to) => format!("{}/{to}", folder.rsplit_once('/').map_or("", |it| it.0)),
                    None => format!("{folder}/{to}"),
                };
                links.insert(id.into(), Link { kind: kind.rsplit('/').next().unwrap_or("").into(), path });
            }
            at_most(links.len(), MAX_LINKS)
        })?;
    }
    Ok(links)
}
