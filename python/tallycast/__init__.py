"""Reads, follows and publishes to a Tallycast cluster's variables, through the HTTP calls of one replica."""

import http.client
import json
import operator
import select
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import repeat
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode, urlsplit

__all__ = ["Client", "Counts", "Error", "Reading", "Unavailable", "UnknownOutcome", "Variable"]

# Half of the time after which a replica closes an idle connection, so that no publish crosses that.
_LONGEST_IDLE_S = 30
_RETRY_AFTER_S = 0.2


class Error(Exception):
    """A call failed. Unless this is an UnknownOutcome, it has changed nothing."""


class Unavailable(Error):
    """The replica cannot do it now. It is safe to try again, there or at another replica."""


class UnknownOutcome(Error):
    """The call may yet take effect. Repeating a publish could count it twice."""


class Counts(NamedTuple):
    bytes: int = 0
    packets: int = 0


@dataclass(frozen=True)
class Reading:
    """Totals by key. They hold all that was saved more than `age_ms` before the replica sent them."""

    totals: dict[int, Counts]
    fresh: bool
    age_ms: float | None


class Client:
    """One connection, for one thread at a time. `ca_file` is the cluster's ca.pem, which an https URL needs."""

    def __init__(self, url: str, token: str, ca_file: str | None = None, timeout_s: float = 10) -> None:
        parts = urlsplit(url)
        self._connection: http.client.HTTPConnection
        if parts.scheme == "https":
            trust = ssl.create_default_context(cafile=ca_file)
            self._connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=trust)
        elif parts.scheme == "http":
            self._connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
        else:
            raise ValueError(f"{url!r} is not a URL such as https://192.0.2.20:7400")
        self._headers = {"Authorization": f"Bearer {token.strip()}"}
        self._used_s = time.monotonic()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def variables(self) -> dict[str, int]:
        """How many keys each has."""
        return {one["name"]: one["keys"] for one in self._call("variables", {})["variables"]}

    def variable(self, name: str) -> "Variable":
        return Variable(self, name)

    def declare(self, name: str, keys: int, schema: str = "") -> "Variable":
        """Makes sure that the variable exists, with at least so many keys. It needs the role `operate`."""
        self._call("declare", {"variable": name, "keys": keys, "schema": schema}, body="")
        return self.variable(name)

    def _connect(self) -> None:
        if self._connection.sock is not None:
            closed = select.poll()
            closed.register(self._connection.sock, select.POLLIN)
            if closed.poll(0) or time.monotonic() > self._used_s + _LONGEST_IDLE_S:
                self.close()
        if self._connection.sock is None:
            self._connection.connect()
        self._used_s = time.monotonic()

    def _call(self, name: str, query: Mapping[str, object], body: str | None = None) -> Any:
        path = f"/v1/{name}?{urlencode(query, safe=',', quote_via=quote)}"
        failure: type[Error] = Unavailable
        try:
            self._connect()
            failure = Unavailable if body is None or name == "read" else UnknownOutcome
            self._connection.request("GET" if body is None else "POST", path, body, self._headers)
            response = self._connection.getresponse()
            if not response.getheader("Tallycast-Answer"):
                # A gateway that answers by itself may have passed the call on.
                raise http.client.HTTPException(f"{response.status} {response.reason}, in the replica's place")
            answer = json.loads(response.read())
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            self.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                failure = Error
            raise failure(str(error)) from error
        if response.status != 200 and "parts" not in answer:
            kind = Unavailable if response.status == 503 else failure if response.status >= 500 else Error
            raise kind(answer["error"])
        return answer


@dataclass(frozen=True)
class Variable:
    client: Client
    name: str

    def publish(self, counts: Mapping[int, tuple[int, int]], passed: tuple[float, float] | None = None) -> None:
        """Adds bytes and packets to up to 10,000 keys of one shard, all or none, and returns once they are saved.

        They enter rates only if `passed` gives the Unix times between which they passed.
        """
        self._publish(counts, passed, {})

    def publish_in_parts(
        self, counts: Mapping[int, tuple[int, int]], passed: tuple[float, float] | None = None
    ) -> dict[int, str]:
        """The same for keys of any shards. Gives the outcome of each key: "saved", "refused" or "unknown"."""
        keys, parts = list(counts), self._publish(counts, passed, {"split": "true"})["parts"]
        return {keys[place]: part["outcome"] for part in parts for place in part["items"]}

    def _publish(
        self, counts: Mapping[int, tuple[int, int]], passed: tuple[float, float] | None, more: Mapping[str, str]
    ) -> Any:
        times = {} if passed is None else {"from": f"{passed[0]:.6f}", "to": f"{passed[1]:.6f}"}
        items = [{"key": key, "bytes": size, "packets": packets} for key, (size, packets) in counts.items()]
        return self.client._call("publish", {"variable": self.name, **times, **more}, json.dumps({"counts": items}))

    def read(self, keys: Iterable[int], require_fresh: bool = False, max_age_ms: int | None = None) -> Reading:
        """Reads 0 to 1,048,576 keys, each shard's at one instant. With `require_fresh`, stale totals raise Unavailable.

        `max_age_ms` takes the place of the cluster's freshness bound, which a read of many keys takes too long to meet.
        """
        listed, text = _list_of(keys)
        return _reading_of(listed, self.client._call("read", self._query(require_fresh, max_age_ms), text))

    def follow(
        self, keys: Iterable[int], require_fresh: bool = False, max_age_ms: int | None = None
    ) -> Iterator[Reading]:
        """Reads up to 16,384 keys now, and again whenever any has changed. After the first, it waits out any outage."""
        listed, text = _list_of(keys)
        query = self._query(require_fresh, max_age_ms) | {"after": ""}
        while True:
            try:
                answer = self.client._call("read", query, text)
            except Unavailable:
                if not query["after"]:
                    raise
                time.sleep(_RETRY_AFTER_S)
                continue
            if answer["version"] != query["after"]:
                query["after"] = answer["version"]
                yield _reading_of(listed, answer)

    def _query(self, require_fresh: bool, max_age_ms: int | None) -> dict[str, str]:
        bound = {} if max_age_ms is None else {"max_age_ms": str(max_age_ms)}
        return {"variable": self.name} | bound | ({"require": "fresh"} if require_fresh else {})


def _list_of(keys: Iterable[int]) -> tuple[Iterable[int], str]:
    """The keys, which can now be gone through again, and their text."""
    if isinstance(keys, range) and keys and keys.step == 1:
        return keys, f"{keys[0]}-{keys[-1]}"
    listed = list(map(operator.index, keys))
    return listed, json.dumps(listed, separators=(",", ":"))[1:-1]


def _reading_of(keys: Iterable[int], answer: Any) -> Reading:
    # Counts() would run Python code for each key, and the garbage collector would search a growing dict many times.
    pairs = zip(answer["totals"]["bytes"], answer["totals"]["packets"], strict=True)
    make: Callable[..., Counts] = tuple.__new__
    counts = list(map(make, repeat(Counts), pairs))
    return Reading(dict(zip(keys, counts, strict=True)), answer["fresh"], answer["age_ms"])
