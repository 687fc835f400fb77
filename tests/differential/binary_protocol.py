"""Runs prepared statements on a PyMySQL connection, with a chosen wire type for each parameter."""

import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from pymysql.constants import COMMAND, FIELD_TYPE, FLAG
from pymysql.protocol import FieldDescriptorPacket

Row = tuple[bytes | None, ...]

NUMBER_FORMATS = {
    FIELD_TYPE.TINY: "b",
    FIELD_TYPE.SHORT: "h",
    FIELD_TYPE.YEAR: "h",
    FIELD_TYPE.INT24: "i",
    FIELD_TYPE.LONG: "i",
    FIELD_TYPE.LONGLONG: "q",
    FIELD_TYPE.FLOAT: "f",
    FIELD_TYPE.DOUBLE: "d",
}
FLOATING_POINT_TYPES = (FIELD_TYPE.FLOAT, FIELD_TYPE.DOUBLE)
DATE_TYPES = (FIELD_TYPE.DATE, FIELD_TYPE.DATETIME, FIELD_TYPE.TIMESTAMP)
DATE_FORMAT = struct.Struct("<HBBBBBI")
TIME_FORMAT = struct.Struct("<BIBBBI")
UNSIGNED_FLAG = 0x80


@dataclass(frozen=True)
class Parameter:
    type_name: str  # A name in FIELD_TYPE.
    text: str = ""
    is_unsigned: bool = False

    def __repr__(self) -> str:
        return f"{'UNSIGNED ' if self.is_unsigned else ''}{self.type_name} {self.text!r}"

    def get_type_code(self) -> int:
        return int(getattr(FIELD_TYPE, self.type_name))


def get_number_format(type_code: int, is_unsigned: bool) -> str:
    letter = NUMBER_FORMATS[type_code]
    is_integer = type_code not in FLOATING_POINT_TYPES
    return "<" + (letter.upper() if is_unsigned and is_integer else letter)


def encode_value(parameter: Parameter) -> bytes:
    type_code, text = parameter.get_type_code(), parameter.text
    if type_code == FIELD_TYPE.NULL:
        return b""
    if type_code in NUMBER_FORMATS:
        number = float(text) if type_code in FLOATING_POINT_TYPES else int(text)
        return struct.pack(get_number_format(type_code, parameter.is_unsigned), number)
    payload = text.encode()
    if type_code in (*DATE_TYPES, FIELD_TYPE.TIME):
        whole_part, _, fraction = text.partition(".")
        fields = [int(digits) for digits in re.findall(r"\d+", whole_part)]
        microseconds = int(fraction.ljust(6, "0"))
        if type_code == FIELD_TYPE.TIME:
            is_negative = text.startswith("-")
            payload = TIME_FORMAT.pack(
                is_negative, *divmod(fields[0], 24), *fields[1:], microseconds
            )
        else:
            payload = DATE_FORMAT.pack(*[*fields, 0, 0, 0][:6], microseconds)
            payload = payload[:4] if type_code == FIELD_TYPE.DATE else payload
    return bytes([len(payload)]) + payload


def encode_parameters(parameters: Sequence[Parameter]) -> bytes:
    if not parameters:
        return b""
    null_bits = sum(1 << index for index, item in enumerate(parameters) if item.type_name == "NULL")
    types = (bytes([item.get_type_code(), UNSIGNED_FLAG * item.is_unsigned]) for item in parameters)
    null_bitmap = null_bits.to_bytes((len(parameters) + 7) // 8, "little")
    return b"".join([null_bitmap, b"\1", *types, *map(encode_value, parameters)])


def read_cell(packet: Any, column: Any) -> bytes:
    """Returns the text of a value. Dates and times have all their fields."""
    if column.type_code in NUMBER_FORMATS:
        number_format = get_number_format(column.type_code, column.flags & FLAG.UNSIGNED != 0)
        return str(packet.read_struct(number_format)[0]).encode()
    payload: bytes = packet.read_length_coded_string()
    if column.type_code in DATE_TYPES:
        fields = DATE_FORMAT.unpack(payload.ljust(DATE_FORMAT.size, b"\0"))
        return b"%04d-%02d-%02d %02d:%02d:%02d.%06d" % fields
    if column.type_code == FIELD_TYPE.TIME:
        is_negative, days, hours, *rest = TIME_FORMAT.unpack(payload.ljust(TIME_FORMAT.size, b"\0"))
        return b"-" * is_negative + b"%02d:%02d:%02d.%06d" % (24 * days + hours, *rest)
    return payload


def read_row(packet: Any, columns: Sequence[Any]) -> Row:
    # The NULL bitmap follows a header byte, and its first two bits are unused.
    null_bits = int.from_bytes(packet.read(1 + (len(columns) + 9) // 8), "little") >> 10
    return tuple(
        None if null_bits >> index & 1 else read_cell(packet, column)
        for index, column in enumerate(columns)
    )


def read_definitions(connection: Any, count: int) -> list[Any]:
    definitions = [connection._read_packet(FieldDescriptorPacket) for _ in range(count)]
    if count > 0:
        connection._read_packet()
    return definitions


@dataclass
class Result:
    columns: Sequence[Any]
    rows: list[Row]
    affected_rows: int = 0


class PreparedStatement:
    """A context manager. Errors of the server raise pymysql.MySQLError."""

    def __init__(self, connection: Any, sql: str):
        self._connection = connection
        connection._execute_command(COMMAND.COM_STMT_PREPARE, sql)
        _, self._id, column_count, parameter_count = connection._read_packet().read_struct("<BIHH")
        self.parameter_definitions = read_definitions(connection, parameter_count)
        read_definitions(connection, column_count)

    def __enter__(self) -> "PreparedStatement":
        return self

    def __exit__(self, *_: object) -> None:
        if self._connection.open:
            self._connection._execute_command(COMMAND.COM_STMT_CLOSE, struct.pack("<I", self._id))

    def execute(self, parameters: Sequence[Parameter]) -> Result:
        message = struct.pack("<IBI", self._id, 0, 1) + encode_parameters(parameters)
        self._connection._execute_command(COMMAND.COM_STMT_EXECUTE, message)
        packet = self._connection._read_packet()
        column_count = packet.read_length_encoded_integer()
        if column_count == 0:
            return Result([], [], packet.read_length_encoded_integer())
        result = Result(read_definitions(self._connection, column_count), [])
        while not (packet := self._connection._read_packet()).is_eof_packet():
            result.rows.append(read_row(packet, result.columns))
        return result
