//! How the parts of a workbook refer to each other.

use std::collections::BTreeMap;

use super::package::{Error, Node, Package, at_most};

/// Of tabs, and of the parts that one part refers to.
pub(super) const MAX_LINKS: usize = 10_000;

pub(super) struct Link {
    pub kind: String,
    pub path: String,
}

/// The parts that the part at `path` refers to, by their ids.
pub(super) fn links(package: &mut Package, path: &str) -> Result<BTreeMap<String, Link>, Error> {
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
