"""Address translation for scattered disks, on which a contiguous logical range becomes one extent per sector.

The history and the checker use logical sectors. Each is stored at the start of a physical block of its own, and
consecutive sectors are in consecutive chunks. Sectors that a resize adds are in consecutive blocks.
"""

from payload import SECTOR_SIZE

BLOCK_SIZE = 4096
SIZE_FACTOR = BLOCK_SIZE // SECTOR_SIZE
BLOCKS_PER_CHUNK = 16
CHUNK_COUNT = 6144
SECTOR_COUNT = CHUNK_COUNT * BLOCKS_PER_CHUNK
PADDING = bytes(BLOCK_SIZE - SECTOR_SIZE)
CORRUPT_SECTOR = b"\xff" * SECTOR_SIZE


def get_physical_offset(sector: int) -> int:
    block_index, chunk_index = divmod(sector, CHUNK_COUNT)
    return (chunk_index * BLOCKS_PER_CHUNK + block_index if sector < SECTOR_COUNT else sector) * BLOCK_SIZE


def extract_sectors(data: bytes) -> list[bytes]:
    """Returns the logical sector of each block in data. A block with nonzero padding gives CORRUPT_SECTOR."""
    return [
        data[offset : offset + SECTOR_SIZE] if data.startswith(PADDING, offset + SECTOR_SIZE) else CORRUPT_SECTOR
        for offset in range(0, len(data), BLOCK_SIZE)
    ]


def join_sectors(sectors: list[bytes]) -> bytes:
    """Returns the logical content of a disk, given all its sectors in physical order."""
    stripes = [sectors[block_index:SECTOR_COUNT:BLOCKS_PER_CHUNK] for block_index in range(BLOCKS_PER_CHUNK)]
    return b"".join(b"".join(stripe) for stripe in [*stripes, sectors[SECTOR_COUNT:]])
