//! Frames over a socket, with or without TLS. It works with blocking and non-blocking sockets.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};

use bytes::{Buf, Bytes, BytesMut};
use wakedisk_log_protocol::frame::{Message, decode_frame, get_frame_size};

/// The input grows by this much once less than a quarter of it is free.
const READ_SIZE: usize = 256 << 10;
const MAX_SLICES_PER_WRITE: usize = 256;

pub struct Channel {
    tls: Option<Box<rustls::Connection>>,
    /// Receives the records of `tls`, which by itself would read 4 KiB per system call.
    encrypted_input: Vec<u8>,
    /// `input_size` received bytes, followed by initialized free space.
    input: BytesMut,
    input_size: usize,
    /// The parts of the frames that have not been written.
    pub output: VecDeque<Bytes>,
}

impl Channel {
    pub fn new(tls: Option<rustls::Connection>) -> Self {
        let encrypted_input = vec![0; if tls.is_some() { READ_SIZE } else { 0 }];
        Self { tls: tls.map(Box::new), encrypted_input, input: BytesMut::new(), input_size: 0, output: VecDeque::new() }
    }

    pub fn has_input(&self) -> bool {
        self.input_size > 0
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Reads from `socket` once. Returns whether that filled the buffer, so that the socket may have more.
    pub fn read_from(&mut self, socket: &mut impl Read) -> io::Result<bool> {
        let buffer = match self.tls {
            Some(_) => &mut self.encrypted_input,
            None => get_free_space(&mut self.input, self.input_size),
        };
        let (size, buffer_size) = (socket.read(buffer)?, buffer.len());
        if size == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection"));
        }
        let Some(tls) = &mut self.tls else {
            self.input_size += size;
            return Ok(size == buffer_size);
        };
        let mut records = &self.encrypted_input[..size];
        while !records.is_empty() && tls.read_tls(&mut records)? > 0 {
            let mut remaining_size = tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            while remaining_size > 0 {
                let part_size = tls.reader().read(get_free_space(&mut self.input, self.input_size))?;
                (self.input_size, remaining_size) = (self.input_size + part_size, remaining_size - part_size);
            }
        }
        Ok(size == buffer_size)
    }

    /// Returns the size of the next frame, once its header has arrived.
    pub fn get_frame_size<M: Message>(&self) -> io::Result<Option<usize>> {
        get_frame_size::<M>(&self.input[..self.input_size]).map_err(io::Error::other)
    }

    pub fn has_frame<M: Message>(&self) -> io::Result<bool> {
        Ok(self.get_frame_size::<M>()?.is_some_and(|size| size <= self.input_size))
    }

    /// Allocates the memory for a frame of `frame_size` at once, instead of by doubling.
    pub fn reserve_input(&mut self, frame_size: usize) {
        self.input.reserve((frame_size + 2 * READ_SIZE).saturating_sub(self.input.len()));
    }

    /// Returns the next frame, once it is complete.
    pub fn take_frame<M: Message>(&mut self) -> io::Result<Option<(u64, M)>> {
        let Some(size) = self.get_frame_size::<M>()?.filter(|size| *size <= self.input_size) else { return Ok(None) };
        self.input_size -= size;
        let frame = self.input.split_to(size).freeze();
        if size > READ_SIZE {
            // Otherwise the connection would keep the memory of its largest frame.
            self.input = BytesMut::from(&self.input[..self.input_size]);
        }
        decode_frame(frame).map(Some).map_err(io::Error::other)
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

fn get_free_space(input: &mut BytesMut, input_size: usize) -> &mut [u8] {
    if input.len() - input_size < READ_SIZE / 4 {
        input.truncate(input_size);
        input.resize(input_size + READ_SIZE, 0);
    }
    &mut input[input_size..]
}
