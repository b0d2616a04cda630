//! The archive of XML parts that a workbook is, with a bound on all the work that it can cause.

use std::{
    borrow::Cow,
    collections::HashMap,
    fmt::Display,
    io::{Cursor, Read},
    str::FromStr,
};

use encoding_rs::{Encoding, UTF_8};
use quick_xml::{
    Reader, XmlVersion,
    escape::resolve_predefined_entity,
    events::{BytesStart, Event},
};
use zip::ZipArchive;

use crate::sheet::table::clipped;

/// Of the unpacked XML. 200,000 workers with ten columns take about half.
const MAX_UNPACKED_BYTES: u64 = 256 << 20;
const MAX_DEPTH: usize = 64;
const MAX_TAG_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub(in crate::sheet) enum Error {
    #[error("the workbook is too large. Save only the sheet and the columns that are needed")]
    TooLarge,
    #[error("the file is damaged, or is no .xlsx workbook ({0}). Save it again as .xlsx or CSV")]
    Unreadable(String),
}

pub(super) fn damaged(cause: impl Display) -> Error {
    Error::Unreadable(clipped(&cause.to_string(), 100).replace(char::is_control, " "))
}

pub(super) fn at_most(count: usize, most: usize) -> Result<(), Error> {
    if count <= most { Ok(()) } else { Err(Error::TooLarge) }
}

pub(super) struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// The index of each part, by its path in small letters.
    parts: HashMap<String, usize>,
    bytes_left: u64,
}

/// Names come without their prefixes.
pub(super) enum Node<'a> {
    Open(&'a str, Tag<'a>),
    Text(&'a str),
    Close(&'a str),
}

#[derive(Clone, Copy)]
pub(super) struct Tag<'a>(&'a BytesStart<'a>);

impl<'a> Tag<'a> {
    pub fn get(self, name: &str) -> Result<Option<Cow<'a, str>>, Error> {
        self.get_each([name]).map(|[value]| value)
    }

    pub fn get_each<const N: usize>(self, names: [&str; N]) -> Result<[Option<Cow<'a, str>>; N], Error> {
        let mut values = [const { None }; N];
        for attribute in self.0.attributes().with_checks(false) {
            let attribute = attribute.map_err(damaged)?;
            let key = attribute.key.local_name().into_inner();
            if let Some(index) = names.iter().position(|&name| name == key) {
                values[index] = Some(attribute.normalized_value(XmlVersion::Implicit1_0).map_err(damaged)?);
            }
        }
        Ok(values)
    }

    pub fn number<T: FromStr<Err: Display>>(self, name: &str) -> Result<Option<T>, Error> {
        self.get(name)?.map(|text| text.trim().parse().map_err(damaged)).transpose()
    }

    pub fn is(self, name: &str) -> Result<bool, Error> {
        Ok(matches!(self.get(name)?.as_deref(), Some("1" | "true")))
    }

    /// For a tag such as `<strike/>`, which holds unless its value says otherwise.
    pub fn is_on(self) -> Result<bool, Error> {
        Ok(!matches!(self.get("val")?.as_deref(), Some("0" | "false")))
    }
}

impl<'a> Package<'a> {
    pub fn open(file: &'a [u8]) -> Result<Self, Error> {
        let archive = ZipArchive::new(Cursor::new(file)).map_err(damaged)?;
        if archive.decompressed_size().is_some_and(|size| size > MAX_UNPACKED_BYTES.into()) {
            return Err(Error::TooLarge);
        }
        let names = archive.file_names().enumerate();
        let parts = names.filter_map(|(index, name)| Some((key(&name.ok()?), index))).collect();
        Ok(Self { archive, parts, bytes_left: MAX_UNPACKED_BYTES })
    }

    pub fn has(&self, path: &str) -> bool {
        self.parts.contains_key(&key(path))
    }

    /// The bytes are counted at each reading, since an archive may lie about its sizes, and tabs may share a part.
    fn unpack(&mut self, path: &str) -> Result<Vec<u8>, Error> {
        let index = *self.parts.get(&key(path)).ok_or_else(|| damaged(format!("it lacks {path}")))?;
        let (part, mut bytes) = (self.archive.by_index(index).map_err(damaged)?, Vec::new());
        bytes.reserve_exact(part.size().min(self.bytes_left) as usize);
        part.take(self.bytes_left + 1).read_to_end(&mut bytes).map_err(damaged)?;
        self.bytes_left = self.bytes_left.checked_sub(bytes.len() as u64).ok_or(Error::TooLarge)?;
        Ok(bytes)
    }

    /// Shows `visit` all of one part in order, but for the extensions of particular programs, which reuse its names.
    pub fn walk(
        &mut self,
        path: &str,
        mut visit: impl FnMut(Node) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let bytes = self.unpack(path)?;
        let (encoding, mark) = Encoding::for_bom(&bytes).unwrap_or((UTF_8, 0));
        let xml = encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark..]);
        let xml = xml.ok_or_else(|| damaged("a part is not text"))?;
        let (mut reader, mut depth) = (Reader::from_str(&xml), 0);
        let mut extensions = 0;
        let mut visit = |node: Node| {
            match node {
                Node::Open("extLst" | "Choice", _) => extensions += 1,
                Node::Close("extLst" | "Choice") => extensions -= 1,
                _ if extensions == 0 => visit(node)?,
                _ => {}
            }
            Ok::<_, Error>(())
        };
        loop {
            match reader.read_event().map_err(damaged)? {
                Event::Start(tag) | Event::Empty(tag) if tag.len() > MAX_TAG_BYTES || depth == MAX_DEPTH => {
                    return Err(Error::TooLarge);
                }
                Event::Start(tag) => {
                    depth += 1;
                    visit(Node::Open(tag.local_name().into_inner(), Tag(&tag)))?;
                }
                Event::Empty(tag) => {
                    let name = tag.local_name().into_inner();
                    visit(Node::Open(name, Tag(&tag)))?;
                    visit(Node::Close(name))?;
                }
                Event::End(tag) => {
                    depth -= 1;
                    visit(Node::Close(tag.local_name().into_inner()))?;
                }
                Event::Text(text) => visit(Node::Text(&text.xml10_content()))?,
                Event::CData(text) => visit(Node::Text(&text))?,
                Event::GeneralRef(name) => match name.resolve_char_ref().map_err(damaged)? {
                    Some(letter) => visit(Node::Text(letter.encode_utf8(&mut [0; 4])))?,
                    None => visit(Node::Text(
                        resolve_predefined_entity(&name).ok_or_else(|| damaged("an entity is unknown"))?,
                    ))?,
                },
                Event::Eof if depth == 0 => return Ok(()),
                Event::Eof => return Err(damaged("a part is cut short")),
                _ => {}
            }
        }
    }
}

fn key(path: &str) -> String {
    path.replace('\\', "/").trim_start_matches('/').to_ascii_lowercase()
}
