"""Collects a node's spans on its own machine, and says from them what single calls waited for.

Only lengths are compared across machines, so their clocks need not agree."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from statistics import mean

from inventory import Inventory, Machine
from packs import Packs, Span, aligned
from place import Place

STAGES = ("until the last attempt", "between edge and host", "before the turn", "the turn", "the commit", "until the reply")


def collect(place: Place) -> None:
    """Serves OTLP over HTTP, for ever."""
    with open(place.work / "spans.jsonl", "a", buffering=1) as file:

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                file.write("".join(json.dumps(span) + "\n" for span in _spans(self._body())))
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def _body(self) -> bytes:
                if length := self.headers.get("Content-Length"):
                    return self.rfile.read(int(length))
                body = b""
                while size := int(self.rfile.readline(), 16):
                    body += self.rfile.read(size + 2)[:-2]
                self.rfile.readline()
                return body

            def log_message(self, *_: object) -> None:
                pass

        ThreadingHTTPServer(("127.0.0.1", place.me.traces_port), Handler).serve_forever()


def _spans(request: bytes) -> Iterator[dict]:
    """The numbers are those of the fields in OpenTelemetry's trace.proto."""
    for resource in _fields(request)[1]:
        for scope in _fields(resource)[2]:
            for span in map(_fields, _fields(scope)[2]):
                start, end = (int.from_bytes(span[number][0], "little") for number in (7, 8))
                found = {"time": round(start / 1e9, 6), "trace": span[1][0][8:].hex(), "millis": round((end - start) / 1e6, 2)}
                name = span[5][0].decode()
                values = {pair[1][0]: _fields(pair[2][0]) for pair in map(_fields, span[9])}
                if name == "serve":
                    is_answer = values.get(b"tenure.code", {}).get(1) == [b"ok"]
                    shard = int.from_bytes(values[b"tenure.shard"][3][0], "little")
                    yield {**found, "span": name, "shard": shard, "answered": is_answer}
                elif b"tenure.name" in values and "." in name:
                    number = re.search(rb"^bench-.*-(\d+)$", b"".join(values[b"tenure.name"][1]))
                    events = map(_fields, span[11])
                    attempts = [int.from_bytes(each[1][0], "little") for each in events if each[2] == [b"attempt"]]
                    tried = {"attempts": len(attempts), "last": round((max(attempts, default=start) - start) / 1e6, 2)}
                    yield {**found, "span": "edge", "object": number and int(number[1]), **tried}
                else:
                    yield {**found, "span": name}


def _fields(message: bytes) -> dict[int, list[bytes]]:
    """A protobuf message's values by their numbers. A varint becomes eight bytes, the lowest first."""
    fields: dict[int, list[bytes]] = defaultdict(list)
    at = 0

    def varint() -> int:
        nonlocal at
        value = shift = 0
        while True:
            value, shift, at = value | (message[at] & 127) << shift, shift + 7, at + 1
            if message[at - 1] < 128:
                return value

    while at < len(message):
        number, form = divmod(varint(), 8)
        if form == 0:
            fields[number].append(varint().to_bytes(8, "little"))
        else:
            size = {1: 8, 5: 4}.get(form) or varint()
            fields[number].append(message[at : at + size])
            at += size
    return fields


@dataclass(frozen=True)
class Call:
    """The milliseconds of its stages leave out the floor, which is what distance forces on it."""

    edge: Machine
    host: Machine
    shard: int
    ended: float
    object: int
    is_write: bool
    attempts: int
    floor_millis: float
    stages: tuple[float, ...]

    @property
    def millis(self) -> float:
        return sum(self.stages)


def calls(packs: Packs, inventory: Inventory, during: Span) -> list[Call]:
    """The generators' traced calls that began in that time, the quickest first."""
    traces: dict[str, dict[str, list[tuple[Machine, dict]]]] = defaultdict(lambda: defaultdict(list))
    for machine, spans in packs.series("spans.jsonl", during).items():
        for span in spans:
            traces[span["trace"]][span["span"]].append((machine, span))
    whole = (t for t in traces.values() if t["edge"] and t["serve"] and t["edge"][0][1]["object"] is not None)
    return sorted((_call(trace, inventory) for trace in whole), key=lambda call: call.millis)


def _call(trace: dict[str, list[tuple[Machine, dict]]], inventory: Inventory) -> Call:
    """A turn that ran again counts as time before it. A host that thaws may see an old attempt last, and refuses it."""
    edge, whole = max(trace["edge"], key=lambda each: each[1]["millis"])
    host, serve = max(trace["serve"], key=lambda each: (each[1]["answered"], each[1]["time"]))

    def last(name: str) -> dict | None:
        own = [span for machine, span in trace[name] if machine == host and span["time"] >= serve["time"]]
        return max(own, key=lambda span: span["time"], default=None)

    turn, commit = last("turn"), last("commit")
    before = (turn["time"] - serve["time"]) * 1e3 if turn else serve["millis"]
    running, saving = (span["millis"] if span else 0 for span in (turn, commit))
    way = inventory.millis_between(edge, host)
    others = [inventory.round_trip_millis(host.region, each) for each in inventory.regions if each != host.region]
    quorum = min(others, default=0) if commit else 0
    after = serve["millis"] - before - running - saving
    between = whole["millis"] - whole["last"] - serve["millis"] - way
    stages = (whole["last"], between, before, running, saving - quorum, after)
    ended = whole["time"] + whole["millis"] / 1e3
    attempts = max(whole["attempts"], len(trace["serve"]))
    return Call(edge, host, serve["shard"], ended, whole["object"], bool(commit), attempts, way + quorum, stages)


def typical(ordered: list[Call]) -> list[Call]:
    return ordered[len(ordered) * 45 // 100 : len(ordered) * 55 // 100 + 1]


def slowest(ordered: list[Call]) -> list[Call]:
    return ordered[len(ordered) * 99 // 100 :]


def mean_stages(some: list[Call]) -> list[float]:
    return [mean(column) for column in zip(*(call.stages for call in some))]


def table(ordered: list[Call], active_objects: float) -> str:
    """A generator numbers its active objects first."""
    rows = [["traced calls, ms above the floor", "count", "at the edge", *STAGES, "attempts"]]
    for title, is_write, is_warm in (("warm write", True, True), ("warm read", False, True), ("cold write", True, False)):
        kind = [call for call in ordered if (call.is_write, call.object < active_objects) == (is_write, is_warm)]
        for part, some in (("typical", typical(kind)), ("slowest 1%", slowest(kind))):
            if some:
                stages = mean_stages(some)
                figures = (sum(stages), *stages, mean(call.attempts for call in some))
                rows.append([f"{title}, {part}", str(len(some)), *(f"{each:.1f}" for each in figures)])
    return aligned(rows) if len(rows) > 1 else ""
