"""What the recorders saw of the machines, by their roles."""

from collections import Counter, defaultdict

TICKS_PER_SECOND = 100

COLUMNS = [
    ("count", "machines", "{:.0f}"),
    ("cores", "cores", "{:.0f}"),
    ("node_cores", "nodes busy", "{:.2f}"),
    ("busy_cores", "all busy", "{:.2f}"),
    ("stolen_cores", "stolen", "{:.2f}"),
    ("busiest_percent", "busiest %", "{:.0f}"),
    ("packets_in", "packets in", "{:.0f}"),
    ("packets_out", "out", "{:.0f}"),
    ("packets_resent", "resent", "{:.1f}"),
    ("mib_out", "MiB/s out", "{:.1f}"),
    ("disk_mib_read", "from disk", "{:.1f}"),
    ("disk_mib_written", "to disk", "{:.1f}"),
    ("connections", "conns", "{:.0f}"),
    ("most_connections", "most", "{:.0f}"),
    ("most_memory_mib", "memory MiB", "{:.0f}"),
    ("most_disk_mib", "disk MiB", "{:.0f}"),
]


def scaled(samples, machine, inventory):
    """The node's own CPU is its own, however many share the computer. Clients that stand beside
    their sites send nothing out of it."""
    of_computer, of_network = inventory.share_of(machine), inventory.share_of(machine, among_servers=True)

    def share(name):
        if name.startswith("packets_") or name == "kib_out":
            return of_network if machine.site_millis else of_computer
        return 1 if _is_own(name) else of_computer

    return [{name: value * share(name) for name, value in sample.items()} for sample in samples]


def of_machine(machine, samples):
    def rate(name):
        return _rise([each[name] for each in samples if name in each]) / seconds

    seconds = samples[-1]["time"] - samples[0]["time"]
    return {
        "cores": machine.cores,
        "node_cores": rate("node_ticks") / TICKS_PER_SECOND,
        "busy_cores": rate("busy_ticks") / TICKS_PER_SECOND,
        "stolen_cores": rate("stolen_ticks") / TICKS_PER_SECOND,
        **{name: rate(name) for name in ["packets_in", "packets_out", "packets_resent", "kib_out"]},
        "mib_out": rate("kib_out") / 1024,
        "disk_mib_read": rate("disk_kib_read") / 1024,
        "disk_mib_written": rate("disk_kib_written") / 1024,
        "connections": sum(each["connections"] for each in samples) / len(samples),
        **{
            f"most_{name}": max(each[name] for each in samples)
            for name in ["connections", "memory_mib", "disk_mib"]
        },
    }


def shares(samples_by_machine, hosts):
    """Of these computers' cores, less their clients' part: the nodes' own code; the kernel and the
    network; disk; stolen; idle."""
    rises = {}
    for machine, samples in samples_by_machine.items():
        for name in {name for sample in samples for name in sample if name.endswith("_ticks")}:
            if machine.host in hosts:
                # A node that was not yet running had used nothing.
                rises[machine if _is_own(name) else machine.host, name] = _rise([s.get(name, 0) for s in samples])
    ticks = Counter()
    for (_, name), rise in rises.items():
        ticks[name] += rise
    computing, busy = ticks["node_ticks"] - ticks["node_kernel_ticks"], ticks["busy_ticks"] - ticks["client_ticks"]
    rest = [ticks[name] for name in ("disk_wait_ticks", "stolen_ticks", "idle_ticks")]
    total = busy + sum(rest)
    return [each / total for each in (computing, busy - computing, *rest)] if total else []


def _is_own(name):
    return name == "time" or name.startswith(("node_", "client_"))


def of_group(usages):
    """Cores add up. Packets and connections are those of an average machine, or the worst."""
    group = {"count": len(usages)}
    for name in usages[0]:
        values = [usage[name] for usage in usages]
        if name.startswith("most_"):
            group[name] = max(values)
        else:
            group[name] = sum(values) / (1 if name.endswith("cores") else len(values))
    group["all_packets"] = sum(each["packets_in"] + each["packets_out"] for each in usages)
    group["busiest_percent"] = max(100 * each["busy_cores"] / each["cores"] for each in usages)
    return group


def by_role(usages):
    groups = defaultdict(list)
    for machine, usage in usages.items():
        groups[machine.kind].append(usage)
    groups = dict(sorted(groups.items()))
    groups["all servers"] = [usage for machine, usage in usages.items() if machine.server_roles]
    return {kind: of_group(each) for kind, each in groups.items() if each}


def cores_by_second(samples_by_machine):
    """The busy cores of each kind of machine, by the second since 1970."""
    cores = defaultdict(Counter)
    for machine, samples in samples_by_machine.items():
        for before, after in zip(samples, samples[1:]):
            ticks = after["busy_ticks"] - before["busy_ticks"]
            cores[machine.kind][int(before["time"])] += ticks / TICKS_PER_SECOND
    return {kind: [each[second] for second in sorted(each)] for kind, each in cores.items()}


def of_metrics(series):
    """For each metric, over all nodes: its last value, how far it rose, and how fast."""
    totals = defaultdict(Counter)
    for samples in (each for each in series if len(each) > 1):
        seconds = samples[-1]["time"] - samples[0]["time"]
        for name in samples[-1].keys() - {"time"}:
            rise = _rise([each.get(name, 0) for each in samples])
            totals[name].update(last=samples[-1][name], rise=rise, per_second=rise / seconds)
            totals[name]["highest"] = max(totals[name]["highest"], samples[-1][name])
    return {name: dict(totals[name]) for name in sorted(totals)}


def _rise(values):
    """A counter falls when its process starts again."""
    return sum(max(0, after - before) for before, after in zip(values, values[1:]))
