"""What the echoes of a step found."""

import json
from collections import defaultdict
from dataclasses import dataclass
from statistics import median

from inventory import Inventory, Machine
from packs import Packs, quantile


@dataclass(frozen=True)
class Line:
    """The round trips from one machine to another, less the distance that the inventory gives."""

    caller: Machine
    peer: Machine
    millis: list[float]
    clock_millis: float


def lines(packs: Packs, inventory: Inventory) -> list[Line]:
    found = []
    for machine, _, text in packs.files("echo-"):
        for name, echo in json.loads(text).items():
            peer = inventory.named(name)
            given = inventory.millis_between(machine, peer)
            found.append(Line(machine, peer, [each - given for each in echo["millis"]], echo["clock"]))
    return found


def near(all_lines: list[Line]) -> list[Line]:
    return [line for line in all_lines if line.caller.region == line.peer.region]


def by_caller(some: list[Line]) -> dict[Machine, list[float]]:
    millis: dict[Machine, list[float]] = defaultdict(list)
    for line in some:
        millis[line.caller] += line.millis
    return millis


def rows(all_lines: list[Line]) -> list[list[str]]:
    """The p50 and the p99 are those of the median machine."""
    groups: dict[str, list[Line]] = defaultdict(list, {"within a region": near(all_lines)})
    for line in near(all_lines):
        groups[" to ".join(sorted(end.kind.split("+")[0] for end in (line.caller, line.peer)))].append(line)
    for line in sorted(all_lines, key=lambda line: sorted([line.caller.region, line.peer.region])):
        groups["-".join(sorted([line.caller.region, line.peer.region]))].append(line)
    found = [["echo, ms above the distance", "round trips", "p50", "p99", "worst p99", "max", "clocks apart"]]
    for title, some in groups.items():
        if machines := list(by_caller(some).values()):
            tails = [quantile(each, 0.99) for each in machines]
            clock = max(line.clock_millis for line in some)
            figures = (median(map(median, machines)), median(tails), max(tails), max(map(max, machines)), clock)
            found.append([title, str(sum(map(len, machines))), *(f"{each:.1f}" for each in figures)])
    return found
