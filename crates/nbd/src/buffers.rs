//! Socket buffers that batch many frames into one system call, and hold no memory while a connection is idle.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};

use crate::socket::Socket;

/// The size of one buffer allocation.
pub const BUFFER_SIZE: usize = 64 << 10;
/// Payloads up to this size are copied through the buffers. Larger ones keep an allocation of their own.
pub const MAX_COPIED_PAYLOAD_SIZE: usize = 16 << 10;
/// Most sends are a few replies without data, and the allocator has a fast path for this size.
const FIRST_OUTPUT_SIZE: usize = 512;
const MAX_SLICES_PER_SEND: usize = 16;

#[derive(Default)]
pub struct InputBuffer {
    buffer: Vec<u8>,
    position: usize,
}

impl InputBuffer {
    pub fn from_unread(buffer: Vec<u8>) -> Self {
        Self { buffer, position: 0 }
    }

    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.position..]
    }

    pub fn consume(&mut self, length: usize) {
        self.position += length;
    }

    /// Receives more bytes. Fewer than `BUFFER_SIZE` may be unread.
    pub fn poll_fill(&mut self, context: &mut Context, socket: &Socket) -> Poll<io::Result<()>> {
        self.buffer.drain(..self.position);
        self.position = 0;
        let result = socket.poll_receive(context, &mut self.buffer, BUFFER_SIZE);
        if result.is_pending() && self.buffer.is_empty() {
            self.buffer = Vec::new();
        }
        result
    }

    /// Extends `payload` to `length` bytes, first from this buffer and then directly from `socket`.
    pub fn poll_payload(
        &mut self,
        context: &mut Context,
        socket: &Socket,
        payload: &mut Vec<u8>,
        length: usize,
    ) -> Poll<io::Result<()>> {
        let buffered_length = self.unread().len().min(length - payload.len());
        payload.reserve_exact(length - payload.len());
        payload.extend_from_slice(&self.unread()[..buffered_length]);
        self.consume(buffered_length);
        while payload.len() < length {
            ready!(socket.poll_receive(context, payload, length))?;
        }
        Poll::Ready(Ok(()))
    }
}

/// Bytes to send: `segments`, followed by `tail`.
#[derive(Default)]
pub struct OutputQueue {
    segments: VecDeque<Bytes>,
    segment_bytes: usize,
    tail: BytesMut,
}

impl OutputQueue {
    pub fn len(&self) -> usize {
        self.segment_bytes + self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the end of the queue, with capacity for `length` more bytes.
    pub fn reserve(&mut self, length: usize) -> &mut BytesMut {
        if self.tail.capacity() - self.tail.len() < length {
            let is_first = self.is_empty() && length <= FIRST_OUTPUT_SIZE;
            self.seal_tail();
            self.tail = BytesMut::with_capacity(if is_first { FIRST_OUTPUT_SIZE } else { length.max(BUFFER_SIZE) });
        }
        &mut self.tail
    }

    pub fn push_payload(&mut self, payload: Bytes) {
        if payload.len() <= MAX_COPIED_PAYLOAD_SIZE {
            self.reserve(payload.len()).extend_from_slice(&payload);
        } else {
            self.seal_tail();
            self.segment_bytes += payload.len();
            self.segments.push_back(payload);
        }
    }

    /// Returns a copy of the bytes that have not been sent.
    pub fn copy_unsent(&self) -> Vec<u8> {
        Vec::from_iter(self.segments.iter().map(|segment| &segment[..]).chain([&self.tail[..]])).concat()
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.segment_bytes += self.tail.len();
            self.segments.push_back(self.tail.split().freeze());
        }
    }

    /// Sends until the queue is empty.
    pub fn poll_send(&mut self, context: &mut Context, socket: &Socket) -> Poll<io::Result<()>> {
        while !self.is_empty() {
            let mut slices = [IoSlice::new(&[]); MAX_SLICES_PER_SEND];
            let parts = self.segments.iter().map(|segment| &segment[..]).chain([&self.tail[..]]);
            let slice_count = slices.iter_mut().zip(parts).map(|(slice, part)| *slice = IoSlice::new(part)).count();
            let sent_length = ready!(socket.poll_send(context, &slices[..slice_count]))?;
            self.advance(sent_length);
        }
        self.tail = BytesMut::new();
        Poll::Ready(Ok(()))
    }

    fn advance(&mut self, mut length: usize) {
        while let Some(segment) = self.segments.front_mut() {
            let count = length.min(segment.len());
            segment.advance(count);
            self.segment_bytes -= count;
            length -= count;
            if !segment.is_empty() {
                return;
            }
            self.segments.pop_front();
        }
        self.tail.advance(length);
    }
}
