//! Charges a connection for what the HTTP and WebSocket libraries hold on its behalf.
//!
//! Their buffers and tables cannot be seen from outside. But they grow only with what is read from the socket, and
//! never shrink, so a connection is charged the most that its bytes so far can have made them hold.

use std::{
    io::{self, IoSlice},
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use axum::extract::WebSocketUpgrade;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::OwnedSemaphorePermit,
};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::{Hold, Member};

/// The most that HTTP/1 reads at once, which bounds a request's headers.
pub const HTTP1_BUFFER_BYTES: usize = 32 << 10;
/// Empty lines may come before it. Anything else that differs from it, however late, is read as HTTP/1.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HTTP2_BUFFER_BYTES: usize = 32 << 10;
const HTTP2_FRAME_HEAD_BYTES: usize = 9;
/// A frame opens a stream, or takes a place among those that wait to be read.
const HTTP2_TABLE_BYTES_PER_FRAME: usize = 2 << 10;
/// Frames that wait, and compressed headers that are remembered, keep alive the buffers that they came in.
const HTTP2_PINNED_BYTES: usize = 2 << 20;
/// An HTTP/2 connection that has sent this much costs several times what a new one would.
const HTTP2_WORN_BYTES: usize = 128 << 10;
/// A WebSocket's. The default of 128 KiB is cleared before every read.
pub(crate) const READ_BUFFER_BYTES: usize = 16 << 10;
/// A message lies in a buffer that doubles, and may be copied, queued and decoded while the next one comes.
const WEBSOCKET_COPIES: usize = 6;
/// No server takes a WebSocket message as long as this.
const WEBSOCKET_MAX_BYTES: usize = 1 << 24;

/// The account of the connection on which a request came. Every request has it as an extension.
#[derive(Clone)]
pub struct Meter(Arc<Mutex<State>>);

struct State {
    place: Hold,
    buffers: Hold,
    address: IpAddr,
    callers: Callers,
    cut_off: CancellationToken,
    worn_out: CancellationToken,
    protocol: Protocol,
    /// Since the last message ended. With HTTP/2, since the start.
    read_bytes: usize,
    frames: Http2Frames,
    longest: LongestFrame,
    /// The caller has not taken all that was last written.
    is_backed_up: bool,
    /// While they are limited.
    reads_left: Option<u32>,
}

/// Whose calls a connection has carried.
#[derive(Clone, Copy, PartialEq)]
enum Callers {
    Nobody,
    Only(Member),
    /// A stranger's, or those of several members, as a proxy's connection may.
    Anyone,
}

/// Counts the frames since the connection was last at rest.
#[derive(Default)]
struct Http2Frames {
    count: usize,
    /// Until the next frame's head.
    skip_bytes: usize,
    head: Vec<u8>,
}

impl Http2Frames {
    fn read(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.skip_bytes.min(bytes.len());
            self.skip_bytes -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return };
            bytes = rest;
            self.head.push(byte);
            if let [high, middle, low] = self.head[..] {
                let length = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.skip_bytes = HTTP2_FRAME_HEAD_BYTES - self.head.len() + length;
                self.count += 1;
                self.head.clear();
            }
        }
    }
}

/// The longest WebSocket frame that was announced. The library sets its memory aside at once, and the allocator may
/// give pages that are in use already. Frames may come right behind the request for an upgrade, at a place that only
/// the HTTP library knows, so whatever reads like the head of a long frame counts as one.
#[derive(Default)]
struct LongestFrame {
    bytes: usize,
    last_read: u128,
}

const LENGTH_FOLLOWS: u8 = 0x7f;

impl LongestFrame {
    /// Most reads hold nothing like a head, which vector instructions can tell. Only their ends then matter.
    fn read(&mut self, bytes: &[u8]) {
        let Some(end) = bytes.last_chunk() else { return self.scan(bytes) };
        let starts = bytes.iter().zip(&bytes[1..]).zip(&bytes[2..]);
        let is_head = |((mark, high), next): ((&u8, &u8), &u8)| (!mark & LENGTH_FOLLOWS | high | next) == 0;
        if starts.fold(false, |has_head, start| has_head | is_head(start)) {
            return self.scan(bytes);
        }
        self.scan(&bytes[..size_of::<u64>()]);
        self.last_read = u128::from_be_bytes(*end);
    }

    fn scan(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.last_read = self.last_read << 8 | u128::from(byte);
            let (mark, length) = ((self.last_read >> 64) as u8, self.last_read as u64);
            if length < WEBSOCKET_MAX_BYTES as u64 && mark & LENGTH_FOLLOWS == LENGTH_FOLLOWS {
                self.bytes = self.bytes.max(length as usize);
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Protocol {
    /// How much of HTTP/2's preface has come.
    Unknown {
        matched: usize,
        max_streams: usize,
    },
    Http1,
    Http2 {
        max_streams: usize,
    },
    WebSocket {
        max_message_bytes: usize,
    },
}

impl Meter {
    pub(crate) fn new(place: Hold, address: IpAddr, cut_off: CancellationToken, max_streams: u32) -> Self {
        Self(Arc::new(Mutex::new(State {
            buffers: place.another(),
            place,
            address,
            callers: Callers::Nobody,
            cut_off,
            worn_out: CancellationToken::new(),
            protocol: Protocol::Unknown { matched: 0, max_streams: max_streams as usize },
            read_bytes: 0,
            frames: Http2Frames { skip_bytes: HTTP2_PREFACE.len(), ..Http2Frames::default() },
            longest: LongestFrame::default(),
            is_backed_up: false,
            reads_left: None,
        })))
    }

    /// Completes when the connection has lost its place. A WebSocket's task must end then, whatever it waits for,
    /// since nobody can have its room until it does.
    pub fn cut_off(&self) -> WaitForCancellationFutureOwned {
        self.0.lock().cut_off.clone().cancelled_owned()
    }

    /// Says who made a call. The connection is in a member's account for as long as all its calls are that member's.
    pub fn called_by(&self, member: Option<Member>) {
        let state = &mut *self.0.lock();
        match (state.callers, member) {
            (Callers::Anyone, _) => {}
            (Callers::Only(first), Some(member)) if first == member => {}
            (Callers::Nobody, Some(member)) => {
                state.callers = Callers::Only(member);
                state.place.pass_to(member);
            }
            _ => {
                state.callers = Callers::Anyone;
                state.place.pass_to_address(state.address);
            }
        }
    }

    /// Completes when the caller should move to a new connection.
    pub(crate) fn worn_out(&self) -> WaitForCancellationFutureOwned {
        self.0.lock().worn_out.clone().cancelled_owned()
    }

    /// Has the caller make its further calls on a new connection.
    pub(crate) fn wear_out(&self) {
        self.0.lock().worn_out.cancel();
    }

    /// After so many reads the connection seems to have nothing more, and is not woken when it has. Returns how
    /// many were left of the last limit.
    pub(crate) fn limit_reads(&self, reads: Option<u32>) -> Option<u32> {
        std::mem::replace(&mut self.0.lock().reads_left, reads)
    }

    /// Whether a handler holds a [`Priority`](crate::Priority) for this connection.
    pub(crate) fn has_priority(&self) -> bool {
        self.0.lock().place.has_priority()
    }

    /// Says that a request found no room. Only closing a worn connection frees what it costs, but a member keeps
    /// its connection, since a new one would be a stranger's.
    pub(crate) fn refused(&self) {
        let state = self.0.lock();
        let is_worn = matches!(state.protocol, Protocol::Http2 { .. }) && state.read_bytes > HTTP2_WORN_BYTES;
        if is_worn && !matches!(state.callers, Callers::Only(_)) {
            state.worn_out.cancel();
        }
    }

    /// An empty hold, with which a handler charges the caller for what it keeps.
    pub fn hold(&self) -> Hold {
        self.0.lock().place.another()
    }

    /// From now on, incoming messages of up to this size are charged as they arrive.
    pub fn websocket_config(&self, max_message_bytes: usize) -> WebSocketConfig {
        assert!(max_message_bytes < WEBSOCKET_MAX_BYTES);
        self.0.lock().protocol = Protocol::WebSocket { max_message_bytes };
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES).write_buffer_size(0);
        config.max_message_size(Some(max_message_bytes)).max_frame_size(Some(max_message_bytes))
    }

    /// The same for the server library's own WebSocket.
    pub fn websocket(&self, upgrade: WebSocketUpgrade, max_message_bytes: usize) -> WebSocketUpgrade {
        let config = self.websocket_config(max_message_bytes);
        let upgrade =
            upgrade.read_buffer_size(config.read_buffer_size).write_buffer_size(config.write_buffer_size);
        upgrade.max_message_size(max_message_bytes).max_frame_size(max_message_bytes)
    }

    /// Says that all that was read has been handed over, so the next message will use the same buffers.
    pub fn end_message(&self) {
        let state = &mut *self.0.lock();
        if !matches!(state.protocol, Protocol::Http2 { .. }) {
            state.read_bytes = 0;
        }
    }

    /// Says that no request is open. Unless replies wait to be written, the next ones will use the same tables.
    pub(crate) fn rest(&self) {
        let state = &mut *self.0.lock();
        if !state.is_backed_up {
            state.frames.count = 0;
        }
    }

    fn charge(&self, mut read: &[u8]) -> bool {
        let state = &mut *self.0.lock();
        state.read_bytes = state.read_bytes.saturating_add(read.len());
        state.place.moved(read.len());
        while let (Protocol::Unknown { matched: 0, .. }, [b'\r' | b'\n', rest @ ..]) = (state.protocol, read)
        {
            read = rest;
        }
        if let Protocol::Unknown { matched, max_streams } = state.protocol {
            let rest = &HTTP2_PREFACE[matched..];
            state.protocol = match (read.starts_with(rest), rest.starts_with(read)) {
                (true, _) => Protocol::Http2 { max_streams },
                (_, true) => Protocol::Unknown { matched: matched + read.len(), max_streams },
                _ => Protocol::Http1,
            };
        }
        match state.protocol {
            Protocol::Unknown { .. } | Protocol::Http2 { .. } => state.frames.read(read),
            Protocol::Http1 | Protocol::WebSocket { .. } => state.longest.read(read),
        }
        let read_bytes = state.read_bytes;
        state.buffers.grow_to(match state.protocol {
            Protocol::Unknown { .. } | Protocol::Http1 => 2 * read_bytes.min(HTTP1_BUFFER_BYTES),
            Protocol::Http2 { max_streams } => {
                HTTP2_BUFFER_BYTES
                    + state.frames.count.min(max_streams) * HTTP2_TABLE_BYTES_PER_FRAME
                    + read_bytes.min(HTTP2_PINNED_BYTES)
            }
            Protocol::WebSocket { max_message_bytes } => {
                READ_BUFFER_BYTES
                    + WEBSOCKET_COPIES * read_bytes.max(state.longest.bytes).min(max_message_bytes)
            }
        })
    }
}

/// A socket that pays for what it reads, and fails once it is cut off. It keeps its place when it becomes a WebSocket.
pub(crate) struct Metered<Io> {
    io: Io,
    meter: Meter,
    cut_off: Pin<Box<WaitForCancellationFutureOwned>>,
    _file: OwnedSemaphorePermit,
}

impl<Io: Unpin> Metered<Io> {
    pub fn new(io: Io, meter: Meter, file: OwnedSemaphorePermit) -> Self {
        Self { io, cut_off: Box::pin(meter.cut_off()), meter, _file: file }
    }

    fn wrote(&self, outcome: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        let state = &mut *self.meter.0.lock();
        state.is_backed_up = outcome.is_pending();
        if let Poll::Ready(Ok(bytes)) = outcome {
            state.place.moved(bytes);
        }
        outcome
    }

    fn open(&mut self, context: &mut Context<'_>) -> io::Result<Pin<&mut Io>> {
        match self.cut_off.as_mut().poll(context) {
            Poll::Ready(()) => Err(io::Error::other("the caller crowds out the others")),
            Poll::Pending => Ok(Pin::new(&mut self.io)),
        }
    }
}

impl<Io: AsyncRead + Unpin> AsyncRead for Metered<Io> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(left) = &mut self.meter.0.lock().reads_left {
            let Some(fewer) = left.checked_sub(1) else { return Poll::Pending };
            *left = fewer;
        }
        let before = buffer.filled().len();
        // Even with nothing new, what was read before an upgrade may cost more after it.
        let outcome = self.open(context)?.poll_read(context, buffer)?;
        if !self.meter.charge(&buffer.filled()[before..]) {
            buffer.set_filled(before);
            return Poll::Ready(Err(io::Error::other("the server is full")));
        }
        outcome.map(Ok)
    }
}

impl<Io: AsyncWrite + Unpin> AsyncWrite for Metered<Io> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = self.open(context)?.poll_write(context, bytes);
        self.wrote(outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = self.open(context)?.poll_write_vectored(context, slices);
        self.wrote(outcome)
    }

    /// Otherwise HTTP/1 copies each reply into a buffer of its own, which nobody is charged for.
    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.open(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.open(context)?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_frames_head_is_seen_wherever_a_read_ends() {
        let bytes = [&[1; 40][..], &[0xff], &70_000_u64.to_be_bytes(), &[1; 40]].concat();
        for end in 0..bytes.len() {
            let mut longest = LongestFrame::default();
            [&bytes[..end], &bytes[end..]].into_iter().for_each(|read| longest.read(read));
            assert_eq!(longest.bytes, 70_000, "after a read of {end} bytes");
        }
    }
}
