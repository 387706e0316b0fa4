"""Turns a step's packs into report.txt, summary.json and time.svg."""

import json
import os
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import echoes
import failovers
import levelling
import stacks
import threads
import traces
import usage
from packs import Packs, aligned, quantile
from place import TENURE
from recorder import METRICS_EVERY_SECONDS

TROUBLES_SHOWN = 12
FAILOVER_METRICS = ["host_tenancies_lost_total", "store_terms", "host_evictions_total"]


def write(place, options):
    """on any one machine: merges what pack wrote on all"""
    inventory = place.inventory
    packs = Packs(inventory, options.packs)
    options.to.mkdir(parents=True, exist_ok=True)
    summary = {"missing": [machine.id for machine in inventory.machines if machine not in packs]}
    with tempfile.TemporaryDirectory() as scratch:
        sections = [
            _load(packs, Path(scratch), options.to, summary),
            _room(packs, Path(scratch), summary),
            _growth(packs, summary),
            _witnesses(packs, summary),
            _echoes(packs, inventory, summary),
            _traces(packs, inventory, summary),
            failovers.tables(packs, inventory, summary),
            _machines(packs, inventory, summary),
            threads.table(packs.series("threads.jsonl", (packs.measured[0] + threads.EVERY_SECONDS, packs.measured[1]))),
            stacks.table(packs, options.to),
            _troubles(packs, summary),
        ]
    text = "\n\n".join(section.strip("\n") for section in sections if section)
    (options.to / "report.txt").write_text(text + "\n")
    lines = (f"{json.dumps(key)}:{_compact(value)}" for key, value in summary.items())
    (options.to / "summary.json").write_text("{" + ",\n".join(lines) + "}\n")
    return text


def _bench(*arguments):
    environment = dict(os.environ, TENURE_NO_BUILD="1")
    done = subprocess.run([TENURE, "bench", *arguments], env=environment, capture_output=True, text=True)
    return done.stdout + done.stderr


def merge(files, scratch, name):
    """Returns the table, and the merged report."""
    folder = Path(tempfile.mkdtemp(dir=scratch))
    for number, (_, _, text) in enumerate(files):
        (folder / f"{number}.json").write_text(text)
    merged = scratch / f"{name}.json"
    table = _bench("merge", f"--json={merged}", *folder.iterdir())
    return table, json.loads(merged.read_text()) if merged.exists() else None


def _load(packs, scratch, to, summary):
    groups = defaultdict(list)
    for file in packs.files("load-"):
        groups[to.resolve().name].append(file)
        groups[f"region {file[0].region}"].append(file)
    with ThreadPoolExecutor(6) as pool:
        merged = dict(zip(groups, pool.map(lambda n: merge(groups[n], scratch, n), groups)))
    table, whole = merged.pop(to.resolve().name, ("", None))
    if whole is None:
        return table
    # The generators cannot see the servers' CPU. The recorders can.
    table = "".join(line for line in table.splitlines(True) if not line.startswith("servers "))
    if whole["scored"]:
        table += _bench("plot", f"--time={to / 'time.svg'}", scratch / f"{to.resolve().name}.json")
    summary["load"] = _figures_of(whole)
    summary["activeObjects"] = active_objects(whole)
    summary["warmUpSeconds"] = int(whole["subject"]["settings"]["warm-up"].removesuffix("s"))
    summary["timeline"] = _columns_of(whole["timeline"])
    summary["regions"] = {name: _figures_of(each)["waits"] for name, (_, each) in merged.items()}
    rows = [["clients of", "answered/s", "success %", "warm write p50", "p99", "cold p99", "late p99"]]
    for name, (_, each) in sorted(merged.items()):
        warm, cold = (each["waits"][kind]["excess"] for kind in ("warmWrite", "coldWrite"))
        waits = [warm["p50Millis"], warm["p99Millis"], cold["p99Millis"], each["lateness"]["p99Millis"]]
        figures = [f"{each['achievedRate']:.0f}", f"{each['successPercent']:.4f}"]
        rows.append([name, *figures, *(f"{float(millis):.1f}" for millis in waits)])
    spread = [["generators' own", "half", "90%", "last"]]
    for title, name in (("warm write p50", "p50Millis"), ("warm write p99", "p99Millis")):
        spread.append([title, *(f"{millis:.1f}" for millis in warm_writes_by_generator(packs, name))])
    return f"{table}\n{aligned(rows)}\n\n{aligned(spread)}"


def warm_writes_by_generator(packs, figure):
    """What half of the generators stayed within, what 90% did, and what all did."""
    millis = [float(json.loads(text)["waits"]["warmWrite"]["excess"][figure]) for _, _, text in packs.files("load-")]
    return [quantile(millis, share) for share in (0.5, 0.9, 1)]


def active_objects(whole):
    """How many each generator has."""
    return float(whole["subject"]["settings"]["objects.active"]) / int(whole["generators"][0]["part"].split("/")[1])


def _figures_of(report):
    """A report without what is too long to keep."""
    if not isinstance(report, dict):
        return [_figures_of(each) for each in report] if isinstance(report, list) else report
    left_out = ("histogram", "timeline", "generators", "heard")
    return {key: _figures_of(value) for key, value in report.items() if key not in left_out}


def _columns_of(timeline):
    columns = {name: [second[name] for second in timeline] for name in ("goodput", "failed", "queued", "lateMillis")}
    for name in ("p50Millis", "p99Millis", "maxMillis"):
        columns[f"warmWriteExcess.{name}"] = [second["warmWriteExcess"][name] for second in timeline]
    return columns


def _room(packs, scratch, summary):
    if files := list(packs.files("room")):
        table, whole = merge(files, scratch, "room")
        summary["room"] = _figures_of(whole)
        return f"The room, from {len(files)} machines\n{table}"


def _growth(packs, summary):
    for _, _, text in packs.files("levelling"):
        summary["levelling"] = json.loads(text)
        return levelling.verdict(summary["levelling"])


def _witnesses(packs, summary):
    verdicts = {machine.id: json.loads(text) for machine, _, text in packs.files("witness")}
    summary["witnesses"] = verdicts
    words = {0: "every promise held", 1: "A PROMISE BROKE"}
    return "\n".join(
        f"witness {name}: {words.get(verdict['exit'], 'NO VERDICT')}"
        + ("\n" + verdict["said"][-2000:] if verdict["exit"] else "")
        for name, verdict in verdicts.items()
    )


def _echoes(packs, inventory, summary):
    if lines := echoes.lines(packs, inventory):
        summary["echo"] = echoes.rows(lines)
        return aligned(summary["echo"])


def _traces(packs, inventory, summary):
    active = summary.get("activeObjects", 0)
    return traces.table(traces.calls(packs, inventory, packs.measured), active)


def _machines(packs, inventory, summary):
    samples = packs.series("samples.jsonl", packs.measured, 1)
    for machine, each in samples.items():
        each[:] = usage.scaled(each, machine, inventory)
    usages = {machine: usage.of_machine(machine, each) for machine, each in samples.items()}
    roles = summary["roles"] = usage.by_role(usages)
    summary["coresBySecond"] = usage.cores_by_second(samples)
    summary["busyCores"] = {machine.id: each["busy_cores"] for machine, each in usages.items()}
    meters = packs.series("metrics.jsonl", packs.measured, METRICS_EVERY_SECONDS)
    metrics = usage.of_metrics(meters.values())
    summary["metricsByRole"] = {
        kind: usage.of_metrics(each for m, each in meters.items() if m.kind == kind)
        for kind in {machine.kind for machine in samples if machine.server_roles}
    }
    rows = [["", *(title for _, title, _ in usage.COLUMNS)]]
    for kind, group in roles.items():
        rows.append([kind, *(form.format(group[name]) for name, _, form in usage.COLUMNS)])
    lines = [aligned(rows), _stolen(usages)]
    lines.append(", ".join(f"{n} +{metrics[n]['rise']}" for n in FAILOVER_METRICS if n in metrics))
    stalls = {name: each["rise"] for name, each in metrics.items() if "stalls_millis" in name and each["rise"]}
    lines.append(", ".join(f"{name} +{millis}" for name, millis in stalls.items()))
    if "all servers" in roles and (rate := summary.get("load", {}).get("achievedRate")):
        micros = [roles["all servers"][name] * 1e6 / rate for name in ("node_cores", "busy_cores")]
        lines.append(_packets(roles, summary))
        lines.append("server CPU per request: {:.0f} us in the nodes, {:.0f} us in all".format(*micros))
    return "\n".join(lines)


def _stolen(usages):
    """Lines that share a computer have equal shares of what it lost."""
    servers = {machine: each["stolen_cores"] for machine, each in usages.items() if machine.server_roles}
    if not servers:
        return ""
    worst = sorted(servers, key=lambda machine: -servers[machine] / machine.cores)[:3]
    share = sum(servers.values()) / sum(machine.cores for machine in servers)
    return f"stolen: {share:.1%} of the servers' cores; " + ", ".join(f"{m.id} {servers[m] / m.cores:.0%}" for m in worst)


def _packets(roles, summary):
    """Where the generators stand at the sites, all of the servers' packets go between nodes."""
    rate, counts = summary["load"]["achievedRate"], summary["load"]["counts"]
    writes = rate * counts["writes"] / max(1, counts["requests"])
    rows = [["for a request; for a write", "packets in and out", "writes to links", "frames", "bytes"]]
    for kind, metrics in sorted(summary["metricsByRole"].items()):
        sent = [metrics.get(f"net_sent_{name}_total", {}).get("per_second", 0) for name in ("writes", "frames", "bytes")]
        packets = roles[kind]["all_packets"]
        rows.append([kind, *(f"{each / rate:.2f}; {each / max(1, writes):.2f}" for each in (packets, *sent))])
    return aligned(rows)


def _troubles(packs, summary):
    """Whatever began and left no result must show, or the rest would pass for the whole."""
    lines = [f"{name}: no pack" for name in summary["missing"]]
    for machine, name, log in packs.files(("load-", "room", "witness", "levelling", "echo-"), ".log"):
        last = (log.strip().splitlines() or [""])[-1]
        if name.replace(".log", ".json") not in packs[machine] and " stored " not in last:
            lines.append(f"{machine.id}: {name} has no result: {last}")
    summary["troubles"] = lines
    return lines and "\n".join([f"{len(lines)} TROUBLES", *lines[:TROUBLES_SHOWN]])


def _compact(value):
    rounded = json.loads(json.dumps(value), parse_float=lambda text: round(float(text), 4))
    return json.dumps(rounded, separators=(",", ":"))
