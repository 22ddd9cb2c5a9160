"""Reads a process's files with its disk key, and changes bytes in a stopped node's tables under a valid checksum or tag.

It follows docs/internals/storage.md, and shares no code with the program.
"""

import contextlib
import hashlib
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

KEYING, TAG = 24, 16


def cipher(path: Path, keying: bytes) -> AESGCM | None:
    """The key of a file that lies in a cluster's folder. A plain file has none."""
    for file in (it for folder in path.parents for it in folder.glob("keys/*.disk-key")):
        for secret in (bytes.fromhex(line.split(":")[1]) for line in file.read_text().split()):
            if hashlib.sha256(b"\x0bdisk-key-id" + secret).digest()[:8] == keying[:8]:
                return AESGCM(HKDF(SHA256(), 32, keying[8:], b"countersign file key 1").derive(secret))
    return None


def nonce(offset: int) -> bytes:
    return offset.to_bytes(12, "little")


def blocks(data: bytes, key: AESGCM | None) -> Iterator[tuple[int, int, int]]:
    """Where each block of a table begins, where its contents begin, and where it ends."""
    at, check, last = 0, TAG if key else 4, len(data) - (KEYING if key else 0)
    while at + check + 8 <= last:
        end = at + check + 8 + struct.unpack_from("<I", data, at + check)[0]
        yield at, at + check + 8, end
        at = end


def read_table(path: Path) -> bytes:
    """Its blocks are decrypted where they lie, so offsets are those of the file."""
    data = path.read_bytes()
    if not (key := cipher(path, data[-KEYING:])):
        return data
    plain = bytearray(data)
    for at, start, end in blocks(data, key):
        with contextlib.suppress(InvalidTag):
            plain[start:end] = key.decrypt(
                nonce(at), data[start:end] + data[at : at + TAG], data[at + TAG : start]
            )
    return bytes(plain)


def read_segment(path: Path) -> bytes:
    """The whole records of the file's present use."""
    data, (_, first, _, *keying) = (
        path.read_bytes(),
        path.name.partition(".log")[0].removeprefix("wal-").split("-"),
    )
    if not (key := cipher(path, bytes.fromhex("".join(keying)))):
        return data
    stream, records, at = (
        b"".join(data[it + 16 : it + 512] for it in range(0, len(data), 512)).rstrip(b"\0"),
        [],
        0,
    )
    stream += bytes(8)
    while at + 8 + TAG <= len(stream):
        (length, checksum), position = struct.unpack_from("<II", stream, at), int(first) + at
        # A segment may begin inside a record.
        if checksum != zlib.crc32((position << 32 | length).to_bytes(16, "little")):
            at += 1
            continue
        start = at + 8 + TAG
        with contextlib.suppress(InvalidTag):
            records.append(
                key.decrypt(nonce(position), stream[start : start + length] + stream[at + 8 : start], b"")
            )
        at = start + length
    return b"".join(records)


def readable(path: Path) -> bytes:
    """What someone with the disk key sees of a table, a log's segment or a small file. Others are read as they are."""
    if ".table" in path.name:
        return read_table(path)
    if ".log" in path.name:
        return read_segment(path)
    data = path.read_bytes()
    key, start = cipher(path, data[4 : 4 + KEYING]), 4 + KEYING + TAG
    return key.decrypt(nonce(0), data[start:] + data[start - TAG : start], b"") if key else data


def alter(store: str, old: bytes, new: bytes, torn: bool = False) -> None:
    """`torn` leaves the block's checksum or tag as it was."""
    for table in Path(store).glob("*.table"):
        data, plain = table.read_bytes(), read_table(table)
        if (found := plain.find(old)) < 0:
            continue
        key, plain = cipher(table, data[-KEYING:]), plain[:found] + new + plain[found + len(new) :]
        at, start, end = next(block for block in blocks(data, key) if block[2] > found)
        lengths, contents, number = plain[start - 8 : start], plain[start:end], int(table.stem)
        if key:
            encrypted = key.encrypt(nonce(at), contents, lengths)
            check, contents = encrypted[-TAG:], encrypted[:-TAG]
        else:
            check = struct.pack(
                "<I", zlib.crc32(lengths + contents, (number << 24 | number >> 8) & 0xFFFFFFFF ^ at)
            )
        table.write_bytes(
            data[:at] + (data[at : start - 8] if torn else check) + lengths + contents + data[end:]
        )
        return
    raise RuntimeError("the row is in no table")
