//! Charges a connection for what the HTTP and WebSocket libraries hold on its behalf.
//!
//! Their buffers and tables cannot be seen from outside. But they grow only with what is read from the socket, and
//! never shrink, so a connection is charged the most that its bytes so far can have made them hold.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::extract::WebSocketUpgrade;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::OwnedSemaphorePermit,
};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::{Hold, stream::READ_BUFFER_BYTES};

/// The most that HTTP/1 reads at once, which bounds a request's headers.
pub const HTTP1_BUFFER_BYTES: usize = 32 << 10;
const HTTP2_PREFACE: &[u8] = b"PRI ";
const HTTP2_BUFFER_BYTES: usize = 32 << 10;
/// A frame of a dozen bytes opens a stream, or takes a place among those that wait to be read.
const HTTP2_TABLE_BYTES_PER_BYTE: usize = 64;
const HTTP2_TABLE_BYTES_PER_STREAM: usize = 2 << 10;
/// Frames that wait, and compressed headers that are remembered, keep alive the buffers that they came in.
const HTTP2_PINNED_BYTES: usize = 2 << 20;
/// A message lies in a buffer that doubles, and may be copied, queued and decoded while the next one comes.
const WEBSOCKET_COPIES: usize = 6;

/// The account of the connection on which a request came. Every request has it as an extension.
#[derive(Clone)]
pub struct Meter(Arc<Mutex<State>>);

struct State {
    place: Hold,
    buffers: Hold,
    protocol: Protocol,
    /// Since the last message ended. With HTTP/2, since the start.
    read_bytes: usize,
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
    pub(crate) fn new(place: Hold, max_streams: u32) -> Self {
        let protocol = Protocol::Unknown { matched: 0, max_streams: max_streams as usize };
        Self(Arc::new(Mutex::new(State { buffers: place.another(), place, protocol, read_bytes: 0 })))
    }

    /// An empty hold, with which a handler charges the caller for what it keeps.
    pub fn hold(&self) -> Hold {
        self.0.lock().place.another()
    }

    /// From now on, incoming messages of up to this size are charged as they arrive.
    pub fn websocket(&self, upgrade: WebSocketUpgrade, max_message_bytes: usize) -> WebSocketUpgrade {
        self.0.lock().protocol = Protocol::WebSocket { max_message_bytes };
        let upgrade = upgrade.read_buffer_size(READ_BUFFER_BYTES).write_buffer_size(0);
        upgrade.max_message_size(max_message_bytes).max_frame_size(max_message_bytes)
    }

    /// Says that all that was read has been handed over, so the next message will use the same buffers.
    pub fn end_message(&self) {
        let state = &mut *self.0.lock();
        if !matches!(state.protocol, Protocol::Http2 { .. }) {
            state.read_bytes = 0;
        }
    }

    fn charge(&self, read: &[u8]) -> bool {
        let state = &mut *self.0.lock();
        if let Protocol::Unknown { matched, max_streams } = state.protocol {
            let rest = &HTTP2_PREFACE[matched..];
            state.protocol = match (read.starts_with(rest), rest.starts_with(read)) {
                (true, _) => Protocol::Http2 { max_streams },
                (_, true) => Protocol::Unknown { matched: matched + read.len(), max_streams },
                _ => Protocol::Http1,
            };
        }
        state.read_bytes = state.read_bytes.saturating_add(read.len());
        let read_bytes = state.read_bytes;
        state.buffers.grow_to(match state.protocol {
            Protocol::Unknown { .. } | Protocol::Http1 => 2 * read_bytes.min(HTTP1_BUFFER_BYTES),
            Protocol::Http2 { max_streams } => {
                let tables = read_bytes.saturating_mul(HTTP2_TABLE_BYTES_PER_BYTE);
                HTTP2_BUFFER_BYTES
                    + tables.min(max_streams * HTTP2_TABLE_BYTES_PER_STREAM)
                    + read_bytes.min(HTTP2_PINNED_BYTES)
            }
            Protocol::WebSocket { max_message_bytes } => {
                READ_BUFFER_BYTES + WEBSOCKET_COPIES * read_bytes.min(max_message_bytes)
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
    pub fn new(io: Io, meter: Meter, cut_off: CancellationToken, file: OwnedSemaphorePermit) -> Self {
        Self { io, meter, cut_off: Box::pin(cut_off.cancelled_owned()), _file: file }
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
        let before = buffer.filled().len();
        ready!(self.open(context)?.poll_read(context, buffer))?;
        if !self.meter.charge(&buffer.filled()[before..]) {
            buffer.set_filled(before);
            return Poll::Ready(Err(io::Error::other("the server is full")));
        }
        Poll::Ready(Ok(()))
    }
}

impl<Io: AsyncWrite + Unpin> AsyncWrite for Metered<Io> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.open(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.open(context)?.poll_write_vectored(context, slices)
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
