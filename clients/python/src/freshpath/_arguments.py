"""Checks of callers' arguments. A message names the type, and omits the value, which can be a secret."""

from collections.abc import Iterable, Mapping

from ._errors import InvalidError


def check_type(name: str, argument: object, expected: type) -> None:
    if not isinstance(argument, expected):
        raise InvalidError(f"{name} has type={type(argument).__name__}, expected {expected.__name__}")


def list_strings(name: str, elements: Iterable[str]) -> list[str]:
    if isinstance(elements, str):
        raise InvalidError(f"{name} is one string, expected a list of str")
    if isinstance(elements, bytes) or not isinstance(elements, (list, Iterable)):
        raise InvalidError(f"{name} has type={type(elements).__name__}, expected a list of str")
    strings = list(elements)
    for element in strings:
        if not isinstance(element, str):
            raise InvalidError(f"an element of {name} has type={type(element).__name__}, expected str")
    return strings


def check_mapping(name: str, mapping: Mapping[str, object], expected_values: str) -> None:
    """Accept each type of value that redis-py encodes."""
    check_type(name, mapping, Mapping)
    for key in list_strings(name, mapping):
        if not isinstance(value := mapping[key], bytes | bytearray | memoryview | str | int | float):
            raise InvalidError(f"{name}[{key[:80]!r}] has type={type(value).__name__}, expected {expected_values}")
