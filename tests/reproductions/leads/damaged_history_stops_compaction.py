"""C1, G4: a damaged history page must affect only speed ("a damaged one is ignored", docs/internals/reads.md). Instead, every
compaction of that disk fails while the page's pack is a victim.

--gc-rate 0 only makes the order of the passes deterministic. With --control, the page is intact.
"""

import ctypes

from store_support import *


def decode_fields(data):
    """Returns the last value of each field of a protobuf message."""
    fields, position = {}, 0

    def read_varint():
        nonlocal position
        value = 0
        for shift in range(0, 70, 7):
            value |= (data[position] & 127) << shift
            position += 1
            if data[position - 1] < 128:
                return value

    while position < len(data):
        number, wire_type = divmod(read_varint(), 8)
        if wire_type == 0:
            fields[number] = read_varint()
        else:
            length = read_varint() if wire_type == 2 else {1: 8, 5: 4}[wire_type]
            fields[number], position = data[position : position + length], position + length
    return fields


def decompress_lz4(block):
    output = ctypes.create_string_buffer(MIB)
    length = ctypes.CDLL("liblz4.so.1").LZ4_decompress_safe(block, output, len(block), MIB)
    require(length > 0, "the head is not an LZ4 block")
    return output.raw[:length]


def locate_history(store):
    """Returns the key of the history page's pack, and the page's offset."""
    section = send_s3_request(store, "GET", "/wakedisk/test/heads/disk/00000000")
    payload = section[10:-8]
    if section[1]:
        payload = decompress_lz4(payload)
    location = decode_fields(decode_fields(decode_fields(payload)[13])[2])
    pack = decode_fields(location[1])
    position = decode_fields(pack[2])
    return f"test/packs/{pack[1].hex()}/{position.get(1, 0):016x}-{position.get(2, 0):016x}", location.get(2, 0)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=2ms")

        def run_guest(name, use_disk):
            host = cluster.start_host(name, store, "--gc-rate=0")
            use_disk(NbdClient(wake_disk(host, "disk", 256 * MIB)))
            send_request(host, "POST", "/v1/disks/disk/sleep")
            host.terminate()
            host.wait(30)

        def write_ranges(client, indices, length):
            for index in indices:
                client.write(index * MIB, os.urandom(length))

        def read_and_write(client):
            for index in range(150):
                client.read(index * 37 % 192 * MIB // 4, BLOCK_SIZE)
            write_ranges(client, range(48, 52), MIB)

        run_guest("first", lambda client: write_ranges(client, range(48), MIB))
        run_guest("second", read_and_write)
        run_guest(
            "third",
            lambda client: (
                write_ranges(client, range(48), MIB * 3 // 4),
                write_ranges(client, range(48, 52), MIB * 15 // 16),
            ),
        )
        key, offset = locate_history(store)
        print(key, offset, list_objects(store, "wakedisk", "test/packs/")[key])
        if not IS_CONTROL:
            flip_bit(store, key, offset + 11)
        host = cluster.start_host("collector", store, "--gc-rate=0")
        for _ in range(3):
            status, output = run_command(host, "gc")
            print(status, output)
        stored_size = sum(list_objects(store, "wakedisk", "test/packs/").values()) / MIB
        return (
            stored_size > 52 * 1.3,
            f"the third gc exited with {status}, and 52 MiB of live data take {stored_size:.0f} MiB",
        )


run_main(run_test)
