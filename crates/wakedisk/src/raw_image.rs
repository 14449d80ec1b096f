//! Reading a raw disk image without its holes.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use wakedisk_api::DataExtent;
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, SECTOR_SIZE};

/// The offset and bytes of each format's signature, with its name in qemu-img.
const IMAGE_SIGNATURES: [(usize, &[u8], &str); 5] = [
    (0, b"QFI\xfb", "qcow2"),
    (0, b"KDMV", "vmdk"),
    (0, b"vhdxfile", "vhdx"),
    (0, b"conectix", "vpc"),
    (64, b"\x7f\x10\xda\xbe", "vdi"),
];
const COMPRESSION_SIGNATURES: [(&[u8], &str); 3] =
    [(b"\x1f\x8b\x08", "gzip"), (b"\xfd7zXZ\0", "xz"), (b"\x28\xb5\x2f\xfd", "zstd")];

pub struct RawImage {
    file: File,
    length: u64,
    /// A block device cannot report holes.
    is_regular_file: bool,
    position: u64,
}

fn quote_path(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}

impl RawImage {
    pub fn open(path: &Path) -> Result<Self> {
        // Opening a FIFO would wait for a writer.
        let file_type = path.metadata()?.file_type();
        ensure!(file_type.is_file() || file_type.is_block_device(), "it is neither a regular file nor a block device");
        let mut file = File::open(path)?;
        let length = file.seek(SeekFrom::End(0))?;
        ensure!(length > 0, "it is empty");
        Ok(Self { file, length, is_regular_file: file_type.is_file(), position: 0 })
    }

    /// Fails if the file, which is at `path`, starts like an image in another format.
    pub fn check_format(&self, path: &Path) -> Result<()> {
        let mut header = vec![0; self.length.min(SECTOR_SIZE) as usize];
        self.file.read_exact_at(&mut header, 0)?;
        let has_signature =
            |offset, signature| header.get(offset..).is_some_and(|rest: &[u8]| rest.starts_with(signature));
        let hint = "If it really is a raw image, pass --raw";
        if let Some((.., format)) =
            IMAGE_SIGNATURES.iter().find(|(offset, signature, _)| has_signature(*offset, signature))
        {
            let (source, target) = (quote_path(path), quote_path(&path.with_added_extension("raw")));
            bail!(
                "it is a {format} image. Convert it with\n  qemu-img convert -f {format} -O raw {source} {target}\n{hint}"
            );
        }
        if let Some((_, program)) = COMPRESSION_SIGNATURES.iter().find(|(signature, _)| has_signature(0, signature)) {
            bail!("it is compressed. Decompress it with\n  {program} -dk {}\n{hint}", quote_path(path));
        }
        Ok(())
    }

    /// Returns the length, rounded up to whole sectors.
    pub fn get_disk_size(&self) -> u64 {
        self.length.next_multiple_of(SECTOR_SIZE)
    }

    /// Returns the offset up to which the image has been read.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Reads about `byte_count` more bytes, and returns the blocks among them that are not zeros. Returns `None` at
    /// the end.
    pub fn read_batch(&mut self, byte_count: u64) -> Result<Option<Vec<DataExtent>>> {
        let (mut extents, mut read_bytes) = (Vec::new(), 0);
        while read_bytes < byte_count
            && let Some((start, end)) = self.find_data()?
        {
            let end = end.min(start + (byte_count - read_bytes).next_multiple_of(BLOCK_BYTES));
            let mut data = vec![0; (end - start) as usize];
            let file_bytes = (end.min(self.length) - start) as usize;
            self.file
                .read_exact_at(&mut data[..file_bytes], start)
                .with_context(|| format!("cannot read at offset {start}"))?;
            let data = bytes::Bytes::from(data);
            let blocks = (start..).step_by(BLOCK_SIZE).zip(data.chunks(BLOCK_SIZE));
            let nonzero_blocks = blocks.filter(|(_, block)| **block != [0; BLOCK_SIZE][..block.len()]);
            extents.extend(nonzero_blocks.map(|(offset, block)| (offset, data.slice_ref(block))));
            (self.position, read_bytes) = (end, read_bytes + end - start);
        }
        Ok((read_bytes > 0).then_some(extents))
    }

    /// Returns the start and end of the next range that is no hole, widened to block boundaries.
    fn find_data(&self) -> Result<Option<(u64, u64)>> {
        let (start, end) = if self.is_regular_file {
            match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(self.position)) {
                Ok(start) => (start, rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Hole(start))?),
                Err(Errno::NXIO) => return Ok(None),
                Err(error) => return Err(error.into()),
            }
        } else {
            (self.position, self.length)
        };
        let end = end.next_multiple_of(BLOCK_BYTES).min(self.get_disk_size());
        Ok((start < self.length).then_some((start / BLOCK_BYTES * BLOCK_BYTES, end)))
    }
}
