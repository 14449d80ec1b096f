"""Self-describing sector contents.

Each 512-byte sector holds its write id, its sector index and bytes derived from both. decode_runs verifies
every byte, so a run with a write id proves byte-identical content.
"""

import itertools
import random
from array import array

SECTOR_SIZE = 512
WORDS_PER_SECTOR = SECTOR_SIZE // 8
ZERO_ID = 0
CORRUPT_ID = 0xFFFFFFFF
POOL_SECTOR_COUNT = 4099
MIB = 1 << 20
JOURNAL_POOL_SECTOR_COUNT = 96

_generator = random.Random(1)
_INCOMPRESSIBLE_POOL = _generator.randbytes(POOL_SECTOR_COUNT * SECTOR_SIZE)
_COMPRESSIBLE_POOL = b"".join(_generator.randbytes(64) * 8 for _ in range(POOL_SECTOR_COUNT))


def is_journal_id(write_id: int) -> bool:
    """Such a write's blocks are incompressible, but differ from one of 12 templates only in their sector headers."""
    return write_id % 4 == 1


def encode_sectors(write_id, first_sector, sector_count):
    """Returns the bytes that write_id stores in sector_count sectors from first_sector."""
    if write_id == ZERO_ID:
        return bytearray(sector_count * SECTOR_SIZE)
    pool = memoryview(_INCOMPRESSIBLE_POOL if write_id % 4 == 0 else _COMPRESSIBLE_POOL)
    data, byte_count = bytearray(), sector_count * SECTOR_SIZE
    pool_offset = (write_id * 613 + first_sector) % POOL_SECTOR_COUNT * SECTOR_SIZE
    if is_journal_id(write_id):
        pool = memoryview(_INCOMPRESSIBLE_POOL)[: JOURNAL_POOL_SECTOR_COUNT * SECTOR_SIZE]
        pool_offset = (write_id // 4 * 8 + first_sector) % JOURNAL_POOL_SECTOR_COUNT * SECTOR_SIZE
    while len(data) < byte_count:
        data += pool[pool_offset : pool_offset + byte_count - len(data)]
        pool_offset = 0
    with memoryview(data).cast("Q") as words:
        words[0::WORDS_PER_SECTOR] = array("Q", [write_id]) * sector_count
        words[1::WORDS_PER_SECTOR] = array("Q", range(first_sector, first_sector + sector_count))
    return data


def decode_runs(data, first_sector):
    """Returns [write_id, sector_count] pairs. A run with any unexpected byte has CORRUPT_ID."""
    runs, index = [], 0
    for write_id, group in itertools.groupby(memoryview(data).cast("Q")[0::WORDS_PER_SECTOR].tolist()):
        sector_count = len(list(group))
        actual = data[index * SECTOR_SIZE : (index + sector_count) * SECTOR_SIZE]
        is_intact = write_id < CORRUPT_ID and encode_sectors(write_id, first_sector + index, sector_count) == actual
        runs.append([write_id if is_intact else CORRUPT_ID, sector_count])
        index += sector_count
    return runs


def decode_file(path):
    runs, first_sector = [], 0
    with open(path, "rb") as image_file:
        while data := image_file.read(4 * MIB):
            runs += decode_runs(data, first_sector)
            first_sector += len(data) // SECTOR_SIZE
    return runs


def write_image_file(path, runs):
    """Writes runs as a sparse raw image."""
    with open(path, "wb") as image_file:
        first_sector = 0
        for write_id, sector_count in runs:
            if write_id != ZERO_ID:
                image_file.seek(first_sector * SECTOR_SIZE)
                image_file.write(encode_sectors(write_id, first_sector, sector_count))
            first_sector += sector_count
        image_file.truncate(first_sector * SECTOR_SIZE)
