//! JSON that is encoded once, compressed at most once, and sent many times.

use std::io;
use std::sync::OnceLock;

use alloy_primitives::hex;
use bytes::Bytes;
use serde::Serialize;

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Debug)]
pub struct Json {
    text: Bytes,
    zstd_frame: OnceLock<Option<Bytes>>,
}

impl Json {
    pub fn from_text(text: impl Into<Bytes>) -> Self {
        Self { text: text.into(), zstd_frame: OnceLock::new() }
    }

    pub fn of(value: &impl Serialize) -> serde_json::Result<Self> {
        serde_json::to_vec(value).map(Self::from_text)
    }

    /// Hex needs no escaping, so this skips the serializer's scan of every byte. A full block's text is not copied.
    pub fn hex_list<'a>(items: impl Iterator<Item = &'a [u8]> + Clone, [before, after]: [&str; 2]) -> Self {
        let size: usize = items.clone().map(|item| 2 * item.len() + r#","0x""#.len()).sum();
        let mut text = String::with_capacity(size + "[]".len());
        text.push_str(before);
        for (position, item) in items.enumerate() {
            text.extend([if position == 0 { "" } else { "," }, "\"0x", &hex::encode(item), "\""]);
        }
        text.push_str(after);
        Self::from_text(text)
    }

    pub fn text(&self) -> &Bytes {
        &self.text
    }

    /// Concatenated zstd frames decode to the concatenated texts, so one frame can be spliced into
    /// replies that differ in their request ids.
    pub fn zstd_frame(&self) -> io::Result<Bytes> {
        // The frame comes in a buffer as large as the text, and is charged only for its length.
        let compress =
            || Some(zstd::bulk::compress(&self.text, COMPRESSION_LEVEL).ok()?.into_boxed_slice().into());
        self.zstd_frame.get_or_init(compress).clone().ok_or_else(|| io::Error::other("compression failed"))
    }
}
