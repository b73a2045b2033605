"""The signed session cookies of the Go client."""

import base64
import hashlib
import hmac
import io
from collections.abc import Mapping, Sequence

from ._arguments import check_type, list_strings
from ._connection import Description
from ._errors import InvalidError
from ._floors import ALL_PATHS, ASSIGNMENT_PREFIX, PATH_WRITE_PREFIX, WRITE_FLOOR_PREFIX, raise_floor
from ._token import encode_varint, read_varint

VALUE_PREFIX = "3."
SIGNATURE_BYTES = 16
# Keeps a cookie well below the 4,096 bytes above which a browser drops it.
MAX_FLOOR_COUNT = 100
# Keeps the header of a response within the 4 KiB that nginx buffers. Later responses expire the rest.
MAX_EXPIRED_COUNT = 16


class CookieCodec:
    """Converts between floors and the cookies of one request and its response."""

    def __init__(self, description: Description, cookies: Mapping[str, str], secrets: Sequence[str], name: str) -> None:
        check_type("cookies", cookies, Mapping)
        check_type("name", name, str)
        if not (secrets := list_strings("secrets", secrets)) or not all(secrets):
            raise InvalidError("secrets must be a list of at least one secret, and none may be empty")
        context = b"freshpath cookie " + description.cluster_id.encode()
        self._keys = [hmac.digest(secret.encode(), context, "sha256") for secret in secrets]
        self._description = description
        self._prefix = name + "."
        self._received = {key: cookies[key] for key in list_strings("cookies", cookies) if key.startswith(self._prefix)}
        for value in self._received.values():
            check_type("a cookie's value", value, str)

    def decode_floors(self) -> dict[str, int]:
        """Return the highest floors of the cookies that one of the secrets has signed."""
        floors: dict[str, int] = {}
        for payload in filter(None, map(self._verify_value, self._received.values())):
            stream = io.BytesIO(payload)
            paths_version, highest = read_varint(stream), read_varint(stream)
            if paths_version != self._description.paths_version:
                raise_floor(floors, ALL_PATHS, highest)
                continue
            while stream.tell() < len(payload):
                code, index = read_varint(stream), highest - read_varint(stream)
                names = [name for name, known in self._description.floor_codes.items() if known == code]
                for name in names or [ALL_PATHS]:
                    raise_floor(floors, name, index)
        return floors

    def _verify_value(self, value: str) -> bytes | None:
        try:
            content = base64.urlsafe_b64decode(value.removeprefix(VALUE_PREFIX) + "==")
        except ValueError:
            return None
        signature, payload = content[:SIGNATURE_BYTES], content[SIGNATURE_BYTES:]
        return payload if any(hmac.compare_digest(signature, _sign(key, payload)) for key in self._keys) else None

    def list_headers(self, description: Description, floors: dict[str, int], attributes: str) -> list[str]:
        """Return Set-Cookie values that replace the received cookies by one with floors, which follow description."""
        payload = _encode_floors(description, floors)
        name = self._prefix + hashlib.sha256(payload).hexdigest()[:12]
        value = VALUE_PREFIX + base64.urlsafe_b64encode(_sign(self._keys[0], payload) + payload).decode().rstrip("=")
        # A response that expires a cookie always sets one that covers it, so no order of responses loses a floor.
        headers = [f"{name}={value}; {attributes}"] if payload and self._received != {name: value} else []
        return headers + [f"{other}=; Max-Age=0; {attributes}" for other in self._list_expired_names(name)]

    def _list_expired_names(self, kept_name: str) -> list[str]:
        """Skip a name that no server can have set, because it goes into a header."""
        suffixes = {name: name.removeprefix(self._prefix) for name in self._received if name != kept_name}
        return [name for name, suffix in suffixes.items() if suffix.isascii() and suffix.isalnum()][:MAX_EXPIRED_COUNT]


def _sign(key: bytes, payload: bytes) -> bytes:
    return hmac.digest(key, VALUE_PREFIX.encode() + payload, "sha256")[:SIGNATURE_BYTES]


def _encode_floors(description: Description, floors: dict[str, int]) -> bytes:
    """Return the paths version, the highest floor, and each floor's code and distance to the highest."""
    codes = description.floor_codes
    coded: dict[int, int] = {}
    for name, index in floors.items():
        if index == 0 or name.startswith(ASSIGNMENT_PREFIX):
            continue
        if name.startswith(WRITE_FLOOR_PREFIX) and (name not in codes or len(floors) > MAX_FLOOR_COUNT):
            code = codes[WRITE_FLOOR_PREFIX + PATH_WRITE_PREFIX]
        else:
            code = codes.get(name, codes[ALL_PATHS])
        coded[code] = max(coded.get(code, 0), index)
    if not coded:
        return b""
    highest = max(coded.values())
    pairs = [part for code in sorted(coded) for part in (code, highest - coded[code])]
    return b"".join(map(encode_varint, [description.paths_version, highest, *pairs]))
