"""The command FRANGE, and its value under PACKED."""

import struct
from dataclasses import dataclass
from typing import NamedTuple

from ._arguments import check_type
from ._results import Result

COUNT_BYTES = 4
# The lengths of a row's key and value, and its version.
ROW_HEADER = struct.Struct("<IIQ")


class Row(NamedTuple):
    key: str
    """Bytes that are not UTF-8 become lone surrogates."""
    value: bytes
    version: int


@dataclass(frozen=True)
class Page:
    """Exactly the rows that a part of a range had at as_of. The fields from as_of on are as in Result."""

    rows: list[Row]
    next_cursor: str | None
    """None on the last page."""
    as_of: int
    age_ms: int
    ttl_ms: int
    is_degraded: bool


def build_range_command(prefix: str, limit: int, cursor: str | None, reverse: bool) -> list[str | bytes | int]:
    check_type("prefix", prefix, str)
    check_type("limit", limit, int)
    command: list[str | bytes | int] = ["FRANGE", prefix, b"LIMIT", b"%d" % limit]
    if cursor is not None:
        check_type("cursor", cursor, str)
        command += (b"CURSOR", cursor)
    if reverse:
        command.append(b"REVERSE")
    return command


def decode_page(result: Result) -> Page:
    packed, rows = result.value or b"", []
    offset = COUNT_BYTES + ROW_HEADER.size * int.from_bytes(packed[:COUNT_BYTES], "little")
    # The constructor of a named tuple would double the time of each row.
    create_row = tuple.__new__
    for key_length, value_length, version in ROW_HEADER.iter_unpack(packed[COUNT_BYTES:offset]):
        value_offset = offset + key_length
        key, offset = packed[offset:value_offset].decode("utf-8", "surrogateescape"), value_offset + value_length
        rows.append(create_row(Row, (key, packed[value_offset:offset], version)))
    return Page(rows, packed[offset:].decode() or None, result.as_of, result.age_ms, result.ttl_ms, result.is_degraded)
