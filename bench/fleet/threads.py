"""Which threads use a machine's cores, and how long they wait for one."""

import json
import os
import re
import time
from collections import defaultdict
from pathlib import Path
from statistics import mean

from inventory import Machine
from packs import aligned
from place import Place

EVERY_SECONDS = 3
NODE, CLIENTS, OTHER = "node", "clients", "other"
_OWN_COMMANDS = ("java", "python3", "fleet")
_LEAST_SHOWN_CORES = 0.01

Counters = dict[str, tuple[str, int, int]]


def record(place: Place) -> None:
    """For each kind of thread: the cores that it ran on, those that it waited for, and its busiest."""
    node = place.job("node")
    # Recorders that share a computer take turns, or together they would fill its cores for a moment.
    sharers = [machine for machine in place.inventory.machines if machine.host == place.me.host]
    turn_seconds = EVERY_SECONDS * sharers.index(place.me) / len(sharers)
    before, earlier = _counters(node.pid()), time.time()
    with open(place.work / "threads.jsonl", "a", buffering=1) as file:
        while True:
            time.sleep(EVERY_SECONDS - (time.time() - turn_seconds) % EVERY_SECONDS)
            after, now = _counters(node.pid()), time.time()
            kinds: dict[str, list[tuple[float, float]]] = defaultdict(list)
            for thread, (kind, ran, waited) in after.items():
                _, ran_before, waited_before = before.get(thread, (kind, 0, 0))
                nanos = (now - earlier) * 1e9
                kinds[kind].append(((ran - ran_before) / nanos, (waited - waited_before) / nanos))
            figures = {
                kind: [round(each, 3) for each in (*map(sum, zip(*cores)), max(cores)[0])]
                for kind, cores in kinds.items()
                if max(cores)[0] > 0.0005
            }
            file.write(json.dumps({"time": round(now, 3), "kinds": figures}) + "\n")
            before, earlier = after, now


def _counters(node: int | None) -> Counters:
    counters = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            command = Path(f"/proc/{pid}/comm").read_text().strip()
            for thread in os.listdir(f"/proc/{pid}/task"):
                task = f"/proc/{pid}/task/{thread}"
                if int(pid) == node:
                    kind = f"{NODE}: {_kind(Path(task, 'comm').read_text())}"
                else:
                    kind = f"{CLIENTS if command in _OWN_COMMANDS else OTHER}: {_kind(command)}"
                ran, waited, _ = map(int, Path(task, "schedstat").read_text().split())
                counters[thread] = (kind, ran, waited)
        except (OSError, ValueError):
            pass  # It has ended.
    return counters


def _kind(name: str) -> str:
    return re.sub(r"/.*|[-#\d ]+$", "", name.strip())


def busiest(records: list[dict], owner: str) -> float:
    """The share of a core that the owner's busiest thread had, on average."""
    return mean(
        max((cores[2] for kind, cores in each["kinds"].items() if kind.startswith(owner)), default=0)
        for each in records
    )


def table(series: dict[Machine, list[dict]]) -> str:
    rows = [["threads, on an average machine", "cores", "waiting for a core", "busiest thread", "on the worst"]]
    for machine_kind in sorted({machine.kind for machine in series}):
        machines = [records for machine, records in series.items() if machine.kind == machine_kind]
        found = []
        for kind in {kind for records in machines for each in records for kind in each["kinds"]}:
            means = [
                [mean(column) for column in zip(*(each["kinds"].get(kind, (0, 0, 0)) for each in records))]
                for records in machines
            ]
            found.append([*map(mean, zip(*means)), max(each[2] for each in means), kind])
        for *figures, kind in sorted(found, reverse=True):
            if figures[0] >= _LEAST_SHOWN_CORES:
                rows.append([f"{machine_kind}, {kind}", *(f"{figure:.2f}" for figure in figures)])
    return aligned(rows) if series else ""
