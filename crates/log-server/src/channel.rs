//! Frames over a socket, with or without TLS. It works with blocking and non-blocking sockets.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::ops::Range;

use bytes::{Buf, Bytes};
use wakedisk_log_protocol::frame::{Message, decode_frame, get_frame_size};

/// The input grows by this much once less than a quarter of it is free.
const READ_SIZE: usize = 256 << 10;
const MAX_SLICES_PER_WRITE: usize = 256;

pub struct Channel {
    tls: Option<Box<rustls::Connection>>,
    /// Receives the records of `tls`, which by itself would read 4 KiB per system call.
    encrypted_input: Vec<u8>,
    input: Input,
    /// The parts of the frames that have not been written.
    pub output: VecDeque<Bytes>,
}

impl Channel {
    pub fn new(tls: Option<rustls::Connection>) -> Self {
        let encrypted_input = vec![0; if tls.is_some() { READ_SIZE } else { 0 }];
        Self { tls: tls.map(Box::new), encrypted_input, input: Input::default(), output: VecDeque::new() }
    }

    pub fn has_input(&self) -> bool {
        !self.input.unread.is_empty()
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Reads from `socket` once. Returns whether that filled the buffer, so that the socket may have more.
    pub fn read_from(&mut self, socket: &mut impl Read) -> io::Result<bool> {
        let buffer = match self.tls {
            Some(_) => &mut self.encrypted_input,
            None => self.input.get_free_space(),
        };
        let (size, buffer_size) = (socket.read(buffer)?, buffer.len());
        if size == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection"));
        }
        let Some(tls) = &mut self.tls else {
            self.input.unread.end += size;
            return Ok(size == buffer_size);
        };
        let mut records = &self.encrypted_input[..size];
        while !records.is_empty() && tls.read_tls(&mut records)? > 0 {
            let mut remaining_size = tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            while remaining_size > 0 {
                let part_size = tls.reader().read(self.input.get_free_space())?;
                self.input.unread.end += part_size;
                remaining_size -= part_size;
            }
        }
        Ok(size == buffer_size)
    }

    /// Returns the size of the next frame, once its header has arrived.
    pub fn get_frame_size<M: Message>(&self) -> io::Result<Option<usize>> {
        get_frame_size::<M>(self.input.get_unread()).map_err(io::Error::other)
    }

    pub fn has_frame<M: Message>(&self) -> io::Result<bool> {
        Ok(self.get_frame_size::<M>()?.is_some_and(|size| size <= self.input.unread.len()))
    }

    /// Allocates the memory for a frame of `frame_size` at once, instead of by doubling.
    pub fn reserve_input(&mut self, frame_size: usize) {
        let Input { buffer, unread } = &mut self.input;
        buffer.reserve((unread.start + frame_size + 2 * READ_SIZE).saturating_sub(buffer.len()));
    }

    /// Returns the next frame, once it is complete.
    pub fn take_frame<M: Message>(&mut self) -> io::Result<Option<(u64, M)>> {
        let Some(size) = self.get_frame_size::<M>()?.filter(|size| *size <= self.input.unread.len()) else {
            return Ok(None);
        };
        decode_frame(self.input.take_bytes(size)).map(Some).map_err(io::Error::other)
    }

    /// Writes all output, except that which awaits the end of the TLS handshake. After an error, the rest remains.
    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<()> {
        loop {
            let mut slices = [IoSlice::new(&[]); MAX_SLICES_PER_WRITE];
            let slice_count =
                slices.iter_mut().zip(&self.output).map(|(slice, part)| *slice = IoSlice::new(part)).count();
            let mut size = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(socket).map(|_| 0)?,
                _ if slice_count == 0 => return Ok(()),
                Some(tls) if tls.is_handshaking() => return Ok(()),
                Some(tls) => tls.writer().write_vectored(&slices[..slice_count])?,
                None => socket.write_vectored(&slices[..slice_count])?,
            };
            while let Some(part) = self.output.pop_front_if(|part| part.len() <= size) {
                size -= part.len();
            }
            self.output.front_mut().into_iter().for_each(|part| part.advance(size));
        }
    }
}

pub fn ignore_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// Small frames are copied out, so that each read goes to the same memory, which is still in the cache.
#[derive(Default)]
struct Input {
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl Input {
    fn get_unread(&self) -> &[u8] {
        &self.buffer[self.unread.clone()]
    }

    fn get_free_space(&mut self) -> &mut [u8] {
        if self.unread.start > 0 {
            self.buffer.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        if self.buffer.len() - self.unread.end < READ_SIZE / 4 {
            self.buffer.resize(self.unread.end + READ_SIZE, 0);
        }
        &mut self.buffer[self.unread.end..]
    }

    fn take_bytes(&mut self, size: usize) -> Bytes {
        let range = self.unread.start..self.unread.start + size;
        self.unread.start = range.end;
        if size <= READ_SIZE {
            return Bytes::copy_from_slice(&self.buffer[range]);
        }
        // Otherwise the connection would keep the memory of its largest frame.
        let rest = Self { buffer: self.get_unread().to_vec(), unread: 0..self.unread.len() };
        Bytes::from(std::mem::replace(self, rest).buffer).slice(range)
    }
}
