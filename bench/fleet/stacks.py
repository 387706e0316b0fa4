"""Samples the stacks of one node of each kind in each region, with the profiler of bench/stages."""

import re
import runpy
from collections import Counter, defaultdict
from pathlib import Path

from packs import Packs, aligned
from place import ROOT, Place, sleep_until

SECONDS = 10


def start(place: Place, folder: Path, at: int) -> None:
    def sample(pid: int) -> None:
        stages = runpy.run_path(str(ROOT / "bench/stages"))
        library = stages["profiler_library"]()
        sleep_until(at)
        stacks = stages["sample_stacks"]([pid], library, "cpu", SECONDS)
        (folder / "node.stacks").write_text("".join(f"{stack} {nanos}\n" for stack, nanos in stacks.items()))

    me = place.me
    first = next((m for m in place.inventory.servers if (m.kind, m.region) == (me.kind, me.region)), None)
    if me == first and (pid := place.job("node").pid()):
        place.job(folder / "profile").fork(lambda: sample(pid))


def table(packs: Packs, to: Path) -> str:
    """Also writes the stacks of each kind of node, in the form that flame graphs are made from."""
    kinds: dict[str, Counter[str]] = defaultdict(Counter)
    for machine, _, text in packs.files("node", ".stacks"):
        for stack, nanos in re.findall(r"^(.*) (\d+)$", text, re.MULTILINE):
            kinds[machine.kind][stack] += int(nanos)
    stage_of = runpy.run_path(str(ROOT / "bench/stages"))["stage_of"]
    stages: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for kind, stacks in kinds.items():
        (to / f"{kind}.stacks").write_text("".join(f"{stack} {nanos}\n" for stack, nanos in stacks.items()))
        total = stacks.total()
        for stack, nanos in stacks.items():
            stages[stage_of(stack)][kind] += 100 * nanos / total
    ordered = sorted(stages.items(), key=lambda each: -sum(each[1].values()))
    rows = [[stage, *(f"{shares[kind]:.1f}" for kind in kinds)] for stage, shares in ordered]
    return aligned([["% of a node's CPU", *kinds], *rows]) if rows else ""
