"""What one step left on all machines."""

import json
import tarfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from statistics import median

from inventory import Inventory, Machine

Span = tuple[float, float]


class Packs(dict[Machine, dict[str, str]]):
    """For each machine, the texts of its files by their names."""

    def __init__(self, inventory: Inventory, folder: Path) -> None:
        for file in sorted(folder.rglob("*.tar.xz")):
            with tarfile.open(file) as archive:
                texts = {each.name: text.read().decode() for each in archive if (text := archive.extractfile(each))}
            self[inventory.named(file.name.removesuffix(".tar.xz"))] = texts
        if not self:
            raise SystemExit(f"{folder} has no packs")
        times = [json.loads(texts["time.json"]) for texts in self.values()]
        self.measured: Span = (median(each[0] for each in times), median(each[1] for each in times))
        self.begun: dict[Machine, float] = {machine: each[2] for machine, each in zip(self, times)}

    def files(self, prefix: str | tuple[str, ...], suffix: str = ".json") -> Iterator[tuple[Machine, str, str]]:
        for machine, texts in self.items():
            for name, text in texts.items():
                if name.startswith(prefix) and name.endswith(suffix):
                    yield machine, name, text

    def series(self, name: str, during: Span, slack_seconds: float = 0) -> dict[Machine, list[dict]]:
        """The records of that time, for each machine that has at least two."""
        found = {}
        for machine, texts in self.items():
            records = map(json.loads, texts[name].splitlines())
            found[machine] = [r for r in records if during[0] - slack_seconds < r["time"] < during[1] + slack_seconds]
        return {machine: records for machine, records in found.items() if len(records) > 1}


def quantile(values: Sequence[float], share: float) -> float:
    """The least of the values that at least this share of them does not exceed."""
    ordered = sorted(values)
    return ordered[max(0, -int(-len(ordered) * share // 1) - 1)]


def aligned(rows: list[list[str]]) -> str:
    widths = [max(len(row[column]) for row in rows) for column in range(len(rows[0]))]
    return "\n".join("  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]) for row in rows)
