"""Changes bytes in a stopped node's tables, under a valid checksum."""

import struct
import zlib
from pathlib import Path


def alter(store: str, old: bytes, new: bytes) -> None:
    for table in Path(store).glob("*.table"):
        data, offset = bytearray(table.read_bytes()), 0
        if (at := data.find(old)) < 0:
            continue
        while (end := offset + 12 + struct.unpack_from("<I", data, offset + 4)[0]) <= at:
            offset = end
        number = int(table.stem)
        data[at : at + len(new)] = new
        seed = (number << 24 | number >> 8) & 0xFFFFFFFF ^ offset
        data[offset : offset + 4] = struct.pack("<I", zlib.crc32(data[offset + 4 : end], seed))
        table.write_bytes(data)
        return
    raise RuntimeError("the row is in no table")
