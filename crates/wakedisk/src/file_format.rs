//! Recognizes files that contain a disk or its files, but are not raw images.
//!
//! Filesystem images, such as ISO 9660 and SquashFS, are raw: a guest mounts them as they are.

use std::path::Path;

use FileFormat::{Archive, Compressed, OtherImage, QemuImage};

/// The number of bytes at each end of a file that [`detect_format`] needs.
pub const PROBE_SIZE: usize = 512;

#[derive(Clone, Copy)]
pub enum FileFormat {
    /// Holds the format's name in qemu-img.
    QemuImage(&'static str),
    /// `command` writes a raw image, given the source and the target as its last arguments.
    OtherImage { name: &'static str, command: &'static str },
    /// `program` decompresses standard input with `-dc`.
    Compressed { program: &'static str },
    /// Holds the format's name. No single command turns it into a raw image.
    Archive(&'static str),
}

/// The first bytes of each format.
const SIGNATURES: &[(&[u8], FileFormat)] = &[
    (b"QFI\xfb\0\0\0\x01", QemuImage("qcow")),
    (b"QFI\xfb", QemuImage("qcow2")),
    (b"QED\0", QemuImage("qed")),
    (b"KDMV", QemuImage("vmdk")),
    (b"COWD", QemuImage("vmdk")),
    (b"# Disk DescriptorFile", QemuImage("vmdk")),
    (b"vhdxfile", QemuImage("vhdx")),
    (b"conectix", QemuImage("vpc")),
    (b"WithoutFreeSpace", QemuImage("parallels")),
    (b"WithouFreSpacExt", QemuImage("parallels")),
    (b"Bochs Virtual HD Image", QemuImage("bochs")),
    (b"#!/bin/sh\n#V2.0 Format\n", QemuImage("cloop")),
    // qemu-img has no LUKS version 2, so such a file is a raw disk that its guest unlocks.
    (b"LUKS\xba\xbe\0\x01", QemuImage("luks")),
    (b"\x3a\xff\x26\xed", OtherImage { name: "Android sparse", command: "simg2img" }),
    (b"\x1f\x8b\x08", Compressed { program: "gzip" }),
    // The output of compress(1).
    (b"\x1f\x9d", Compressed { program: "gzip" }),
    (b"BZh", Compressed { program: "bzip2" }),
    (b"\xfd7zXZ\0", Compressed { program: "xz" }),
    // The .lzma format has no signature. These are the properties that every preset writes.
    (b"\x5d\0\0", Compressed { program: "xz" }),
    (b"LZIP", Compressed { program: "lzip" }),
    (b"\x89LZO\0\r\n\x1a\n", Compressed { program: "lzop" }),
    (b"\x28\xb5\x2f\xfd", Compressed { program: "zstd" }),
    (b"\x04\x22\x4d\x18", Compressed { program: "lz4" }),
    (b"\x02\x21\x4c\x18", Compressed { program: "lz4" }),
    (b"070701", Archive("cpio")),
    (b"070702", Archive("cpio")),
    (b"070707", Archive("cpio")),
    (b"\xc7\x71", Archive("cpio")),
    (b"\x71\xc7", Archive("cpio")),
    (b"PK\x03\x04", Archive("zip")),
    (b"PK\x05\x06", Archive("zip")),
    (b"PK\x07\x08", Archive("zip")),
    (b"PK00PK", Archive("zip")),
    (b"7z\xbc\xaf\x27\x1c", Archive("7z")),
    (b"Rar!\x1a\x07", Archive("RAR")),
    (b"!<arch>\n", Archive("ar")),
    (b"xar!", Archive("xar")),
    (b"MSCF\0\0\0\0", Archive("cabinet")),
    (b"MSWIM\0\0\0", Archive("WIM")),
    (b"WLPWM\0\0\0", Archive("WIM")),
    (b"\xed\xab\xee\xdb", Archive("RPM")),
    (b"VMA\0", Archive("Proxmox VMA")),
    (b"partclone-image", Archive("Partclone")),
    (b"\0ntfsclone-image", Archive("ntfsclone")),
    (b"btrfs-stream\0", Archive("btrfs send")),
    (b"EVF\t\r\n\xff\0", Archive("EWF")),
];

/// `header` and `trailer` are the first and the last [`PROBE_SIZE`] bytes of a file, or all of a shorter one.
pub fn detect_format(header: &[u8], trailer: &[u8]) -> Option<FileFormat> {
    let has_signature =
        |bytes: &[u8], offset, signature| bytes.get(offset..).is_some_and(|rest: &[u8]| rest.starts_with(signature));
    // A tar archive starts with a file name, which can equal any signature.
    if is_tar_header(header) {
        return Some(Archive("tar"));
    }
    if let Some((_, format)) = SIGNATURES.iter().find(|(signature, _)| header.starts_with(signature)) {
        return Some(*format);
    }
    match header {
        // A skippable frame, with which pzstd starts.
        [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Compressed { program: "zstd" }),
        _ if has_signature(header, 64, &b"\x7f\x10\xda\xbe"[..]) => Some(QemuImage("vdi")),
        // A fixed VHD is a raw image with a footer, which had 511 bytes before Virtual PC 2004.
        _ if (0..=1).any(|offset| has_signature(trailer, offset, b"conectix")) => Some(QemuImage("vpc")),
        _ if trailer.starts_with(b"koly\0\0\0\x04") => Some(QemuImage("dmg")),
        _ => None,
    }
}

/// Checks the header's checksum, since V7 archives and GNU volume labels have no signature.
fn is_tar_header(header: &[u8]) -> bool {
    let Some(field) = header.get(148..156) else { return false };
    let sum_bytes = |bytes: &[u8]| bytes.iter().copied().map(u32::from).sum::<u32>();
    let checksum = sum_bytes(header) - sum_bytes(field) + sum_bytes(&[b' '; 8]);
    u32::from_str_radix(String::from_utf8_lossy(field).trim_matches([' ', '\0']), 8) == Ok(checksum)
}

fn quote_path(path: &Path) -> String {
    // Without a directory, qemu-img takes a leading `-` for an option, and text before a `:` for a protocol.
    format!("'{}'", Path::new(".").join(path).display().to_string().replace('\'', r"'\''"))
}

impl FileFormat {
    /// Names the format of the file at `path`, and how to get a raw image from it.
    pub fn describe_conversion(self, path: &Path) -> String {
        let (source, target) = (quote_path(path), quote_path(&path.with_added_extension("raw")));
        let describe_image = |name: &str, command: &str| {
            format!("it is an image in {name} format. Convert it with\n  {command} {source} {target}")
        };
        match self {
            QemuImage("luks") => {
                "it is an encrypted image in luks format. Decrypt it with qemu-img, unless the guest unlocks it.".into()
            }
            QemuImage(name) => describe_image(name, &format!("qemu-img convert -f {name} -O raw")),
            OtherImage { name, command } => describe_image(name, command),
            Compressed { program } => {
                format!("it is compressed. Decompress it with\n  {program} -dc < {source} > {target}")
            }
            Archive(name) => format!(
                "it is an archive in {name} format. Extract the disk image from it, or extract its files and build one \
                 with `mkfs.ext4 -d DIRECTORY IMAGE SIZE`."
            ),
        }
    }
}
