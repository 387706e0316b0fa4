"""The table of where the time goes: each phase beside its limit, its tail, and what machines did in it."""

import json
import tempfile
from argparse import Namespace
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import mean, median

import echoes
import report
import threads
import traces
import usage
from inventory import Inventory, Machine
from packs import Packs, Span, quantile
from place import Place
from steps import FINISHED

TITLES = ["Phase", "Limit", "Half", "90%", "Last", "Computing", "Sending", "Disk", "Stolen", "Idle"]
TITLES += ["Waiting for", "Why the last were last"]
# A JVM's start, and then an election and two commits over the longest round trip.
_JVM_SECONDS, _FOUNDING_TRIPS = 1, 4
# The request and its answer, at an edge.
_PACKETS_FOR_A_CALL = 2
_SYNC_MILLIS = 0.5


def write(place: Place, options: Namespace) -> str:
    """on any one machine: prints where the time went, as a table in Markdown"""
    rows = [TITLES, ["---", *["--:"] * 9, "---", "---"]]
    for folder in options.packs:
        rows += _Step(Packs(place.inventory, folder), place.inventory, options).rows()
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


class _Step:
    def __init__(self, packs: Packs, inventory: Inventory, options: Namespace) -> None:
        self.packs, self.inventory, self.options = packs, inventory, options
        self.cores = sum(machine.cores for machine in packs if machine.server_roles)
        self.edges = len({machine.host for machine in packs if "edge" in machine.roles})

    def rows(self) -> Iterator[list[str]]:
        ends: dict[str, dict[Machine, float]] = {}
        for machine, _, log in self.packs.files(("load-", "ready"), ".log"):
            for phase, millis, _ in FINISHED.findall(log):
                own = ends.setdefault(phase, {})
                own[machine] = max(own.get(machine, 0), int(millis) / 1e3)
        for phase, times in ends.items():
            yield self._phase(phase, times)
        if "load" in ends:
            yield from self._single_writes()

    def _phase(self, phase: str, ends: dict[Machine, float]) -> list[str]:
        begun = self.packs.measured[0] if phase == "load" else min(self.packs.begun[m] for m in ends)
        half, most, last = (quantile(list(ends.values()), share) for share in (0.5, 0.9, 1))
        during = (begun, most)
        waiting = self._reasons() if phase == "start" else _waits(traces.calls(self.packs, self.inventory, during))
        return [
            phase.capitalize(),
            *(f"{seconds:.1f} s" for seconds in (self._limit(phase), half - begun, most - begun, last - begun)),
            *self._shares(during),
            waiting,
            self._last(ends, (begun, last)),
        ]

    def _limit(self, phase: str) -> float:
        """For a closed loop: its calls at the least CPU and packets. The load is an open one, and has its length."""
        regions = self.inventory.regions
        longest = max(self.inventory.round_trip_millis(a, b) for a in regions for b in regions) / 1e3
        if phase == "start":
            return _JVM_SECONDS + _FOUNDING_TRIPS * longest
        if phase == "load":
            return self.packs.measured[1] - self.packs.measured[0] + longest
        marks = (mark for _, _, log in self.packs.files("load-", ".log") for mark in FINISHED.findall(log))
        calls = sum(int(answers) for name, _, answers in marks if name == phase)
        by_cores = calls * self.options.least_micros / 1e6 / self.cores
        return max(by_cores, calls * _PACKETS_FOR_A_CALL / self.options.most_packets / self.edges)

    def _shares(self, during: Span) -> list[str]:
        """Of the cores of the sites' computers, of those that have only edges, and of the other servers'."""
        samples, servers = self.packs.series("samples.jsonl", during, 1), self.inventory.servers
        others = {m.host for m in servers if m.server_roles != ["edge"]}
        sites = {m.host for m in servers if m.is_site} - others
        groups = [usage.shares(samples, hosts) for hosts in (sites, {m.host for m in servers} - sites - others, others)]
        return ["; ".join(f"{100 * share:.0f}%" for share in column) for column in zip(*filter(None, groups))]

    def _reasons(self) -> str:
        reasons: Counter[str] = Counter()
        for _, _, text in self.packs.files("ready"):
            reasons.update(json.loads(text))
        return ", ".join(f"{reason.split(':')[0]} {seconds / reasons.total():.0%}" for reason, seconds in reasons.most_common(3))

    def _last(self, ends: dict[Machine, float], during: Span) -> str:
        ordered = sorted(ends, key=ends.__getitem__)
        tail, last = ordered[len(ordered) * 9 // 10 :], ordered[-1]
        words = f"The last tenth: {_commonest([machine.region for machine in tail])}. {self._strain(last, during)}"
        if last.server_roles:
            return words
        late = traces.slowest(traces.calls(self.packs, self.inventory, (ends[ordered[len(ordered) // 2]] - 3, during[1])))
        return f"{words}. Late calls' hosts: {_commonest([call.host.id for call in late])}" if late else words

    def _strain(self, machine: Machine, during: Span) -> str:
        """Each figure has the median of its kind of machine beside it."""
        samples, kinds = (self.packs.series(name, during, 3) for name in ("samples.jsonl", "threads.jsonl"))

        def figures(one: Machine) -> tuple[float, ...]:
            used = usage.of_machine(one, usage.scaled(samples[one], one, self.inventory))
            busiest = threads.busiest(kinds[one], threads.OTHER)
            return used["busy_cores"] / one.cores, used["stolen_cores"] / one.cores, busiest

        peers = {m: figures(m) for m in samples.keys() & kinds.keys() if m.kind == machine.kind}
        if machine not in peers:
            return f"{machine.id} was not recorded"
        pairs = zip(("busy", "stolen", "network's thread"), peers[machine], map(median, zip(*peers.values())))
        return f"{machine.id}: " + ", ".join(f"{name} {own:.0%} ({usual:.0%})" for name, own, usual in pairs)

    def _single_writes(self) -> Iterator[list[str]]:
        with tempfile.TemporaryDirectory() as scratch:
            _, whole = report.merge(list(self.packs.files("load-")), Path(scratch), "load")
        active = report.active_objects(whole)
        warm = [c for c in traces.calls(self.packs, self.inventory, self.packs.measured) if c.is_write and c.object < active]
        near = echoes.near(echoes.lines(self.packs, self.inventory))
        # From the client to the edge, and from there to the host.
        limit = 2 * median(min(line.millis) for line in near) + _SYNC_MILLIS if near else _SYNC_MILLIS
        for title, figure, some in (("typical", "p50Millis", traces.typical(warm)), ("slowest 1%", "p99Millis", traces.slowest(warm))):
            millis = float(whole["waits"]["warmWrite"]["excess"][figure])
            stages = ", ".join(f"{name} {each:.1f}" for name, each in zip(traces.STAGES, traces.mean_stages(some)))
            why = ""
            if some and figure == "p99Millis":
                edges, hosts = (Counter(getattr(call, end) for call in some) for end in ("edge", "host"))
                why = ". ".join(
                    f"{count / len(some):.0%} passed {self._strain(machine, self.packs.measured)}"
                    for machine, count in (*edges.most_common(1), *hosts.most_common(1))
                )
            columns = [f"{each:.1f} ms" for each in report.warm_writes_by_generator(self.packs, figure)]
            yield [f"A warm write above its floor, {title}: {millis:.1f} ms", f"{limit:.1f} ms", *columns, *[""] * 5, f"{stages} ms", why]


def _waits(calls: list[traces.Call]) -> str:
    """The shares of all the time that the traced calls spent in the cluster."""
    if not calls:
        return "no call was traced"
    millis = {"distance": mean(call.floor_millis for call in calls), **dict(zip(traces.STAGES, traces.mean_stages(calls)))}
    total = sum(millis.values())
    largest = [f"{name} {each / total:.0%}" for name, each in sorted(millis.items(), key=lambda it: -it[1]) if each > total / 50]
    return f"of a call's {total:.0f} ms: {', '.join(largest)}"


def _commonest(names: list[str]) -> str:
    return ", ".join(f"{name} {count / len(names):.0%}" for name, count in Counter(names).most_common(2))
