"""The clients' side: generators, the room's listeners, and witnesses that record histories."""

import json
import os
import re
import signal
import subprocess
import time

import echo
import failovers
import levelling
import node
import stacks
from place import TENURE, sleep_until
from steps import begin_step

# More in one process would need more than 20,000 descriptors.
CORES_PER_GENERATOR = 4
ROOM_JOIN_SECONDS = 20
ECHOES_FOR_A_CORE = 20
_FAULT = re.compile(r"([^@+,]+)(?:\+clients)?@(\d+)s(?:\.\.(\d+)s)?")


def store(place, options):
    """creates the objects, once for all runs; options after -- are the generators'"""
    folder = begin_step(place, options.name, time.time(), None)
    _generate(place, folder, options, None, lambda _: [f"--store={place.work / 'books'}"])
    return "begun"


def run(place, options):
    """makes a run on the stored objects; options after -- are the generators'"""
    measured = options.at + options.warm_up
    folder = begin_step(place, options.name, measured, measured + options.seconds)
    faults = _FAULT.findall(options.faults)
    arguments = [
        f"--stored={place.work / 'books'}",
        f"--start-at={options.at}",
        f"--warm-up={options.warm_up}s",
        f"--duration={options.seconds}s",
        f"--set=faults={options.faults}",
    ]
    _generate(
        place, folder, options, options.edges, lambda job: [*arguments, f"--json={folder / job}.json"]
    )
    echo.play(place, folder, measured, options.seconds, ECHOES_FOR_A_CORE)
    if options.profile is not None:
        stacks.start(place, folder, measured + options.profile)
    if "room" in place.me.roles and options.room:
        _listen(place, folder, options)
    if "witness" in place.me.roles:
        place.job(folder / "witness").fork(lambda: _witness(place, folder, options, faults))
    if faults:
        failovers.watch(place, folder, [(victim, measured + int(at)) for victim, at, _ in faults])
    if options.grow is not None:
        _grow(place, folder, measured + options.grow, measured + options.seconds)
    for victim, at, until in faults:
        if options.freeze and place.me.server_roles and victim in (place.me.id, place.me.own_region):
            times = [measured + int(seconds) for seconds in (at, until) if seconds]
            place.job(folder / f"freeze-{at}").fork(lambda: _freeze(place, times))
    return f"in {options.at - time.time():.0f} s"


def parts_of(inventory):
    """A machine for each generator, in the order of their parts."""
    return [m for m in inventory.having("load") for _ in range(0, m.whole_cores, CORES_PER_GENERATOR)]


def _generate(place, folder, options, edges, arguments_for):
    me, parts = place.me, parts_of(place.inventory)
    for number in (index + 1 for index, machine in enumerate(parts) if machine == me):
        # The rest of the machine is for its network.
        threads = max(1, me.whole_cores * 3 // 4 // parts.count(me))
        place.job(folder / f"load-{number}").tenure(
            [
                *("bench", options.workload, f"--cluster={_describe(place, folder, edges)}"),
                *(f"--part={number}/{len(parts)}", f"--region={me.region}", f"--threads={threads}"),
                *arguments_for(f"load-{number}"),
                *options.further,
            ],
            _java_options(me),
        )


def _java_options(machine):
    """The optimising compiler would fill a small machine for a minute, and make its clients late."""
    return ["-XX:TieredStopAtLevel=1"] if machine.cores <= 2 else []


def _edges_in_use(place, edges):
    return {region: place.inventory.edges_for(place.me, region)[:edges] for region in place.inventory.regions}


def _describe(place, folder, edges):
    """Writes the cluster as ./tenure dev would, without the edges that are not to be used."""
    inventory = place.inventory
    used = {edge for each in _edges_in_use(place, edges).values() for edge in each}
    nodes = [
        {
            "id": machine.id,
            "region": machine.own_region,
            "roles": [role for role in machine.server_roles if role != "edge" or machine in used],
            "url": machine.url,
            **({"site": {"nearest": machine.region, "rtt": machine.site_millis}} if machine.is_site else {}),
        }
        for machine in inventory.servers
    ]
    round_trips = dict(pair.split("=") for pair in inventory.round_trips.split(",") if pair)
    file = folder / "cluster"
    if not file.exists():
        file.write_text(json.dumps({"nodes": nodes, "rtt": round_trips}))
    return file


def _listen(place, folder, options):
    """A room's parts take the regions in turn, so each region gives as many as the poorest has."""
    inventory = place.inventory
    turns = zip(*(inventory.having("room", region) for region in inventory.regions))
    wings = [machine for turn in turns for machine in turn]
    if place.me in wings:
        place.job(folder / "room").tenure(
            [
                *("bench", "room", f"--cluster={_describe(place, folder, options.edges)}"),
                *(f"--part={wings.index(place.me) + 1}/{len(wings)}", f"--start-at={options.at}"),
                *(f"--warm-up={options.warm_up}s", f"--duration={options.seconds}s"),
                *(f"--set=sockets={options.room}", f"--json={folder / 'room.json'}"),
                f"--set=join={min(ROOM_JOIN_SECONDS, options.warm_up)}s",
            ],
            _java_options(place.me),
        )


def _witness(place, folder, options, faults):
    """Records a history through one edge of each region, and checks it against the promises."""
    turn = place.inventory.having("witness").index(place.me)
    victims = {victim for victim, _, _ in faults}
    edges = {
        region: each[turn % len(each)]
        for region, each in _edges_in_use(place, options.edges).items()
        if each
    }
    gone = {victim for victim, _, until in faults if not until}
    promised = [region for region, edge in edges.items() if not victims & {edge.own_region, edge.id}]
    lost = [region for region, edge in edges.items() if gone & {edge.own_region, edge.id}]
    record = [
        *(f"--edge={region}={edge.url}" for region, edge in edges.items()),
        *(f"--promised={region}" for region in promised),
        *(f"--lost={region}" for region in lost),
        *(f"--seconds={options.warm_up + options.seconds}", f"--seed={options.at + turn}"),
        *("--objects=1", f"--out={folder / 'history'}"),
    ]
    java_options = " ".join(["-XX:MaxRAMPercentage=60", *_java_options(place.me)])
    environment = dict(os.environ, TENURE_NO_BUILD="1", JDK_JAVA_OPTIONS=java_options)
    sleep_until(options.at)
    subprocess.run([TENURE, "torture", "record", *record], env=environment)
    check = subprocess.run(
        [TENURE, "torture", "check", folder / "history"], env=environment, capture_output=True, text=True
    )
    verdict = {"exit": check.returncode, "promised": promised, "said": check.stdout + check.stderr}
    (folder / "witness.json").write_text(json.dumps(verdict))
    print("the check ended with", check.returncode)


def _grow(place, folder, start, end):
    """The newcomers start their nodes, and the first witness watches the stores become level."""

    def join():
        sleep_until(start)
        node.start(place)

    if place.me.is_newcomer and not place.job("node").pid():
        place.job(folder / "join").fork(join)
    if place.me in place.inventory.having("witness")[:1]:
        file = folder / "levelling.json"
        place.job(folder / "levelling").fork(lambda: levelling.watch(place.inventory, file, start, end))


def _freeze(place, times):
    for at, sign in zip(times, [signal.SIGSTOP, signal.SIGCONT]):
        sleep_until(at)
        os.kill(place.job("node").pid(), sign)


def status(place, options):
    """says how far a step is"""
    jobs = place.jobs_of(options.name)
    lines = (("" if job.pid() else "ended: ") + job.last_line()[:200] for job in jobs)
    return "\n".join(line.replace("bench: ", "") for line in lines)


def stop(place, options):
    """breaks a step off; the stored objects can still be used"""
    for job in place.jobs_of(options.name):
        job.kill()
    return "stopped"
