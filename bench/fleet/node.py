"""Starts and stops this machine's node, and looks at all of them from outside."""

import json
import os
import re
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import credentials
import recorder
from place import run_tenure
from steps import begin_step

START = "start"
SAME_DISTANCE_MILLIS = 5


def up(place, options):
    """starts the recorder, and the node if it has one; options after -- are the node's"""
    is_first = not place.step(START).exists()
    if is_first:
        begin_step(place, START, time.time(), None)
    if not place.job("recorder").pid():
        place.job("recorder").fork(lambda: recorder.record(place))
    if place.me.server_roles and not place.job("node").pid():
        checkout = options.checkout.resolve()
        command = {"checkout": str(checkout), "arguments": arguments(place, checkout, options.further)}
        (place.work / "command.json").write_text(json.dumps(command))
        if not place.me.is_newcomer or (place.work / "data").exists():
            start(place)
            if is_first:
                place.job(place.step(START) / "ready").fork(lambda: _await_readiness(place))
    return "up"


def _await_readiness(place):
    """Says when the node was ready, and for how many seconds it gave each reason for not being so."""
    reasons, asked = Counter(), time.time()
    while not (answer := recorder.get(place.me.url + "/readyz"))[0]:
        time.sleep(0.25)
        reason = "the process does not listen yet" if "Errno" in answer[1] else answer[1]
        reasons[re.sub(r"\d+", "N", reason.strip().split("\n")[0][:60])] += time.time() - asked
        asked = time.time()
    print(f"finished {START} at {time.time() * 1e3:.0f}")
    (place.step(START) / "ready.json").write_text(json.dumps(reasons))


def start(place):
    """Starts the node as the last `up` prepared it."""
    command = json.loads((place.work / "command.json").read_text())
    flags = [*command["arguments"], *_cluster_id(place)]
    place.job("node").tenure(flags, java_options(place.me), Path(command["checkout"]))


def _cluster_id(place):
    """The flag by which a node with an empty folder joins, if the cluster has been founded."""
    if not (place.work / "data/map").exists():
        for seed in place.inventory.having("coordinator"):
            ok, text = recorder.get(seed.url + "/v1/admin/cluster")
            if ok and (cluster := json.loads(text).get("cluster")):
                return [f"--cluster-id={cluster}"]
    return []


def arguments(place, checkout, further):
    me, inventory = place.me, place.inventory
    firsts = [each[0] for r in inventory.regions if (each := inventory.having("coordinator", r))]
    flags = {
        "--id": me.id,
        "--region": me.own_region,
        "--roles": ",".join(me.server_roles),
        "--cores": me.whole_cores,
        "--data": place.work / "data",
        "--listen": f"0.0.0.0:{me.node_port}",
        "--advertise": f"{me.host}:{me.node_port}",
        "--http": f"0.0.0.0:{me.http_port}",
        "--idle-timeout": "1h",  # The generators' spare connections must last until a fault.
        "--seeds": ",".join(f"{seed.host}:{seed.node_port}" for seed in firsts[:3]),
        "--initial-stores": sum("store" in machine.roles for machine in inventory.founders),
        "--otlp-endpoint": f"http://127.0.0.1:{me.traces_port}",
        "--app": checkout / "examples/quillroom/target/quillroom.jar",
    }
    replaced = {word.split("=")[0] for word in further}
    given = [f"{f}={value}" for f, value in flags.items() if f not in replaced]
    return ["node", *given, *credentials.protect(place), *further]


def java_options(machine):
    """See journal/cold-jvms.md: a heap that is touched in advance spares the first seconds."""
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    own_mib = memory_mib * min(1, machine.cores / os.cpu_count())
    # A store's memory is better spent on RocksDB and the page cache.
    heap_mib = int(own_mib * (0.4 if "store" in machine.roles else 0.6))
    # A heap that has to grow while objects are stored or taken over stalls whoever allocates.
    touched_mib = machine.whole_cores * (1024 if {"host", "store"} & set(machine.roles) else 512)
    return [
        f"-Xmx{heap_mib}m",
        f"-Xms{min(heap_mib, touched_mib)}m",
        "-XX:+AlwaysPreTouch",
        f"-XX:ActiveProcessorCount={machine.whole_cores}",
        "-Dtenure.heapReserveMib=0",
        *([] if "host" in machine.roles else ["-XX:+ExitOnOutOfMemoryError"]),
    ]


def down(place, options):
    """kills this machine's node"""
    place.job("node").kill()
    if options.wipe:
        place.job("recorder").kill()
        for step in place.work.glob("steps/*"):
            for job in place.jobs_of(step.name):
                job.kill()
        shutil.rmtree(place.work)
    return "down"


def init(place, options):
    """from one machine, and only for a new cluster: founds it"""
    seed = place.inventory.having("coordinator")[0]
    run_tenure("init", f"--url={seed.url}", f"--patience={options.seconds}s")
    return "founded"


def ready(place, options):
    """from one machine: waits until every node is ready, and every group has a leader"""
    began = time.time()
    waiting = servers = place.inventory.founders
    while True:
        answers = _ask_all(waiting, lambda machine: recorder.get(machine.url + "/readyz"))
        waiting = [machine for machine, (ok, _) in answers.items() if not ok]
        obstacles = [f"{machine.id}: {answers[machine][1][:200].strip()}" for machine in waiting]
        if not waiting:
            ok, text = recorder.get(servers[0].url + "/v1/admin/status")
            obstacles = json.loads(text)["problems"] if ok else [f"no status: {text[:200]}"]
        if not obstacles:
            done = f"all {len(servers)} ready after {time.time() - began:.0f} s"
            return "\n".join([done, *_misplaced(json.loads(text), place.inventory)])
        if time.time() - began > options.seconds:
            raise SystemExit("\n".join([f"{len(waiting)} nodes are not ready", *obstacles[:8]]))
        time.sleep(1)


def _misplaced(status, inventory):
    """The floors assume that a shard has a replica in the region nearest its home."""
    region_of = {node["id"]: node["region"] for node in status["nodes"]}
    stores = {machine.region for machine in inventory.having("store")}

    def nearest_millis(home, regions):
        return min(inventory.round_trip_millis(home, other) for other in regions - {home})

    homes = Counter(
        group["home"]
        for group in status["groups"]
        if group["kind"] == "shard"
        and nearest_millis(group["home"], {region_of[node] for node in group["replicas"]})
        > nearest_millis(group["home"], stores) + SAME_DISTANCE_MILLIS
    )
    return [f"WARNING: {n} shards of {home} have no replica in its nearest region" for home, n in homes.items()]


def look(place, options):
    """from one machine: adds up all nodes' metrics, with the counters' rates"""
    servers = place.inventory.servers
    before = _ask_all(servers, _timed_metrics)
    time.sleep(options.seconds)
    after = _ask_all(servers, _timed_metrics)
    totals, rates, highest, silent = Counter(), Counter(), Counter(), []
    for machine in servers:
        (earlier, old), (later, new) = before[machine], after[machine]
        if not (old and new):
            silent.append(machine.id)
            continue
        for name, value in new.items():
            rate = (value - old.get(name, 0)) / (later - earlier)
            totals[name] += value
            rates[name] += rate
            highest[name] = max(highest[name], rate if "_total" in name else value)
    lines = [f"{'':48}{'in all':>14}{'a second':>12}{'highest node':>14}"]
    for name in sorted(name for name in totals if totals[name]):
        lines.append(f"{name:48}{totals[name]:14.0f}{rates[name]:12.0f}{highest[name]:14.0f}")
    return "\n".join([*lines, f"{len(silent)} silent {' '.join(silent[:10])}"])


def _timed_metrics(machine):
    metrics = recorder.metrics_of(machine.url)
    return time.time(), metrics


def _ask_all(machines, question):
    with ThreadPoolExecutor(128) as pool:
        return dict(zip(machines, pool.map(question, machines)))
