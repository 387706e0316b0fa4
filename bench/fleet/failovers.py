"""Each fault second by second: who led and who served its region's shards, what was back, and what calls waited for."""

import json
import time
from collections import Counter
from pathlib import Path
from statistics import mean

import recorder
import traces
from inventory import Inventory, Machine
from packs import Packs, aligned
from place import Place, sleep_until

SECONDS = 20
_STATUS_AHEAD_SECONDS = 5
_METRICS = {"claims": "host_claims_total", "loads": "host_loads_total", "refusals": "host_refusals_total"}


def watch(place: Place, folder: Path, faults: list[tuple[str, int]]) -> None:
    """Takes the victims, and the seconds since 1970 at which they are due."""
    if place.me in place.inventory.having("coordinator")[:1]:
        place.job(folder / "faults").fork(lambda: _note_shards(place.me, folder / "faults.json", faults))
    if {"host", "store"} & set(place.me.roles):
        place.job(folder / "meters").fork(lambda: _read_meters(place.me, folder / "meters.json", faults))


def _note_shards(me: Machine, file: Path, faults: list[tuple[str, int]]) -> None:
    sleep_until(faults[0][1] - _STATUS_AHEAD_SECONDS)
    ok, text = recorder.get(me.url + "/v1/admin/status")
    shards = [group for group in json.loads(text)["groups"] if group["kind"] == "shard"] if ok else []
    file.write_text(json.dumps({"faults": faults, "shards": shards}))


def _read_meters(me: Machine, file: Path, faults: list[tuple[str, int]]) -> None:
    readings = {}
    for second in sorted({due + step for _, due in faults for step in range(SECONDS + 1)}):
        sleep_until(second)
        # A frozen node answers late, if at all.
        if time.time() < second + 1 and (metrics := recorder.metrics_of(me.url)) and time.time() < second + 1:
            readings[second] = metrics
    file.write_text(json.dumps(readings))


def tables(packs: Packs, inventory: Inventory, summary: dict) -> str:
    notes = [json.loads(text) for _, _, text in packs.files("faults")]
    if not notes:
        return ""
    story = _Story(packs, inventory, notes[0]["shards"], summary)
    return "\n\n".join(story.table(number, victim, due) for number, (victim, due) in enumerate(notes[0]["faults"]))


class _Story:
    def __init__(self, packs: Packs, inventory: Inventory, shards: list[dict], summary: dict) -> None:
        self.inventory, self.shards, self.summary = inventory, shards, summary
        self.end = packs.measured[1]
        self.start = packs.measured[0] - summary.get("warmUpSeconds", 0)
        self.calls = traces.calls(packs, inventory, packs.measured)
        self.leads = sorted((*lead, machine.id) for machine, _, text in packs.files("leads") for lead in json.loads(text))
        self.meters = [json.loads(text) for _, _, text in packs.files("meters")]
        self.samples = packs.series("samples.jsonl", packs.measured, 1)

    def table(self, number: int, victim: str, due: int) -> str:
        region = victim if victim in self.inventory.regions else self.inventory.named(victim).region
        shards = [shard for shard in self.shards if shard["home"] == region]
        scores = list(self.summary.get("load", {}).get("faults", {}).values())
        score = scores[number] if scores else {}
        rows = [["second", "back", "less the queue", "answers", "queued", "failed", *_METRICS, "busiest host"]]
        rows[0] += [f"shard {shard['id']}" for shard in shards]
        waits = [["second", "traced calls", "longest", "mean", *traces.STAGES, "attempts"]]
        own = [call for call in self.calls if call.shard in {shard["id"] for shard in shards}]
        for step in range(-1, min(SECONDS, int(self.end - due))):
            second = due + step
            calls = [call for call in own if second <= call.ended < second + 1]
            back = [_back(score.get(name, []), step) for name in ("backBySecond", "backBySecondLessQueue")]
            places = [self._place(shard, calls, second + 1) for shard in shards]
            rows.append([str(step + 1), *back, *self._clients(second), *self._rises(second), self._busiest(second), *places])
            waits.append([str(step + 1), str(len(calls)), *_stages(calls)])
        lines = [f"{victim} second by second. A shard of {region} has its leader's region, and then its hosts'"]
        lines += [aligned(rows), *(self._leaders(shard, due) for shard in shards), ""]
        return "\n".join([*lines, "Calls to those shards that ended in each second, ms above the floor", aligned(waits)])

    def _clients(self, second: int) -> list[str]:
        index, timeline = round(second - self.start), self.summary.get("timeline", {})
        columns = (timeline.get(name, []) for name in ("goodput", "queued", "failed"))
        return [str(column[index]) if 0 <= index < len(column) else "" for column in columns]

    def _rises(self, second: int) -> list[str]:
        pairs = [(each[str(second)], each[str(second + 1)]) for each in self.meters if {str(second), str(second + 1)} <= each.keys()]
        return [str(sum(_total(new, name) - _total(old, name) for old, new in pairs)) if pairs else "" for name in _METRICS.values()]

    def _busiest(self, second: int) -> str:
        """Stolen time counts as busy, since the host cannot use it."""
        shares = []
        for machine, samples in self.samples.items():
            ends = [each for each in samples if second <= each["time"] < second + 2]
            if "host" in machine.roles and len(ends) == 2:
                busy, stolen, idle = (ends[1][name] - ends[0][name] for name in ("busy_ticks", "stolen_ticks", "idle_ticks"))
                shares.append(((busy + stolen) / max(1, busy + stolen + idle), machine.id))
        return "{1} {0:.0%}".format(*max(shares)) if shares else ""

    def _place(self, shard: dict, calls: list[traces.Call], until: int) -> str:
        regions = Counter(call.host.region for call in calls if call.shard == shard["id"])
        return f"{self.inventory.named(self._leader(shard, until)).region}; {' '.join(dict(regions.most_common())) or '-'}"

    def _leader(self, shard: dict, until: int) -> str:
        earlier = [node for at, group, node in self.leads if group == shard["id"] and at < until]
        return earlier[-1] if earlier else shard["leader"] or shard["replicas"][0]

    def _leaders(self, shard: dict, due: int) -> str:
        changes = [f"{node} at {at - due:.1f} s" for at, group, node in self.leads if group == shard["id"] and due <= at < due + 3 * SECONDS]
        return f"shard {shard['id']} on {' '.join(shard['replicas'])}: led by {', '.join([self._leader(shard, due), *changes])}"


def _back(counts: list[int], step: int) -> str:
    return str(counts[min(step, len(counts) - 1)]) if counts and step >= 0 else ""


def _total(metrics: dict[str, int], name: str) -> int:
    return sum(value for key, value in metrics.items() if key.split(":")[0] == name)


def _stages(calls: list[traces.Call]) -> list[str]:
    if not calls:
        return [""] * (len(traces.STAGES) + 3)
    stages = traces.mean_stages(calls)
    millis = (max(call.millis for call in calls), sum(stages), *stages)
    return [*(f"{each:.0f}" for each in millis), f"{mean(call.attempts for call in calls):.1f}"]
