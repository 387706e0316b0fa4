"""How evenly the stores are loaded while a cluster grows, by the coordinator's estimates."""

import json
import statistics
import time
from collections import defaultdict
from pathlib import Path

import recorder
from inventory import Inventory

TOLERANCE = 0.25
LOOK_EVERY_SECONDS = 2


def watch(inventory: Inventory, file: Path, start: int, end: int) -> None:
    """Writes how the load was spread, in seconds from the start of the new nodes' processes."""
    looks = []
    while time.time() < end:
        ok, text = recorder.get(inventory.having("coordinator")[0].url + "/v1/admin/status")
        if ok:
            looks.append({"second": round(time.time() - start), **_spread(json.loads(text), inventory)})
            print(_describe(looks[-1]), flush=True)
        time.sleep(LOOK_EVERY_SECONDS)
    file.write_text(json.dumps(looks))


def _spread(status: dict, inventory: Inventory) -> dict:
    shards = [group for group in status["groups"] if group.get("shares")]
    return {
        "shards": len(shards),
        "bytes": _farthest_from_mean(shards, "bytes", inventory),
        "calls": _farthest_from_mean(shards, "callsPerSecond", inventory),
    }


def _farthest_from_mean(shards: list[dict], measure: str, inventory: Inventory) -> float:
    """As a fraction of the mean of the store's own region, since regions are not levelled against
    each other. Each replica counts its whole shard, and a store that has not joined counts as empty."""
    held: dict[str, float] = defaultdict(float)
    for shard in shards:
        for store in shard["replicas"]:
            held[store] += shard["shares"].get(measure) or 0
    distances = []
    for store in inventory.having("store"):
        mean = statistics.mean(held[each.id] for each in inventory.having("store", store.region))
        distances.append(abs(held[store.id] / mean - 1) if mean else 1)
    return max(distances)


def verdict(looks: list[dict]) -> str:
    """Says from when on every store stayed near its region's mean."""
    if not looks:
        return "growth: the cluster's status never came"
    level_from = None
    for look in reversed(looks):
        if max(look["bytes"], look["calls"]) > TOLERANCE:
            break
        level_from = look["second"]
    outcome = "NOT LEVEL" if level_from is None else f"level after {level_from} s"
    return f"growth: {outcome}; {_describe(looks[-1])}"


def _describe(look: dict) -> str:
    return (
        "at {second} s there were {shards} shards, and the farthest store was"
        " {bytes:.0%} from its region's mean in bytes, {calls:.0%} in calls"
    ).format(**look)
