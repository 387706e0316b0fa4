"""Samples this machine from outside its processes."""

import contextlib
import fcntl
import http.client
import json
import os
import re
import socket
import ssl
import struct
import threading
import time
import urllib.parse
from collections import Counter

import threads
import traces
from place import Job, lines_of, sleep_until, stat_of

METRICS_EVERY_SECONDS = 10
_GET_ADDRESS = 0x8915
_METRIC = re.compile(r"^tenure_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)


def record(place):
    """A sample each second, for ever."""
    os.nice(5)
    if place.me.server_roles:
        threading.Thread(target=_record_metrics, args=[place], daemon=True).start()
        threading.Thread(target=traces.collect, args=[place], daemon=True).start()
    threading.Thread(target=threads.record, args=[place], daemon=True).start()
    node, work, device = place.job("node"), place.work, _device_of(place.me.host)
    disk_before_mib = _disk_used_mib(work)
    with open(work / "samples.jsonl", "a", buffering=1) as samples:
        while True:
            sleep_until(int(time.time()) + 1)
            sample = _sample(node.pid(), work, device, disk_before_mib)
            samples.write(json.dumps({**sample, "client_ticks": _client_ticks(work)}) + "\n")


def _client_ticks(work):
    ticks = 0
    for file in [*work.glob("steps/*/load-*.pid"), *work.glob("steps/*/room.pid")]:
        with contextlib.suppress(OSError):
            ticks += sum(map(int, stat_of(Job(file.with_suffix("")).pid())[11:13]))
    return ticks


def _device_of(host):
    """Only the device with the machine's address counts: a tunnel's packets pass through two."""
    address = socket.inet_aton(socket.gethostbyname(host))
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            try:
                if address == fcntl.ioctl(probe, _GET_ADDRESS, struct.pack("40s", name.encode()))[20:24]:
                    return name
            except OSError:
                pass
    return None


def _disk_used_mib(folder):
    disk = os.statvfs(folder)
    return (disk.f_blocks - disk.f_bfree) * disk.f_frsize >> 20


def _disk_activity(folder):
    device = os.stat(folder).st_dev
    wanted = [str(os.major(device)), str(os.minor(device))]
    rows = [row for line in lines_of("/proc/diskstats") if (row := line.split())[:2] == wanted]
    return {
        "disk_kib_read": sum(int(row[5]) for row in rows) // 2,
        "disk_kib_written": sum(int(row[9]) for row in rows) // 2,
    }


def _sample(pid, work, device, disk_before_mib):
    ticks = [int(field) for field in lines_of("/proc/stat")[0].split()[1:9]]
    devices = [line.replace(":", " ").split() for line in lines_of("/proc/net/dev")[2:]]
    # Behind a translated address, every device counts.
    own = [each for each in devices if each[0] == device] or [e for e in devices if e[0] != "lo"]
    tcp = dict(zip(*(line.split() for line in lines_of("/proc/net/snmp") if line[:4] == "Tcp:")))
    memory = {line.split(":")[0]: int(line.split()[1]) for line in lines_of("/proc/meminfo")[:3]}
    sample = {
        "time": round(time.time(), 3),
        "busy_ticks": sum(ticks[:3]) + sum(ticks[5:7]),
        "stolen_ticks": ticks[7],
        "idle_ticks": ticks[3],
        "disk_wait_ticks": ticks[4],
        **_disk_activity(work),
        "packets_in": sum(int(each[2]) for each in own),
        "packets_out": sum(int(each[10]) for each in own),
        "packets_resent": int(tcp["RetransSegs"]),
        "kib_out": sum(int(each[9]) for each in own) >> 10,
        "connections": int(tcp["CurrEstab"]),
        "memory_mib": (memory["MemTotal"] - memory["MemAvailable"]) >> 10,
        "disk_mib": _disk_used_mib(work) - disk_before_mib,
    }
    try:
        stat = stat_of(pid)
        sample["node_ticks"] = int(stat[11]) + int(stat[12])
        sample["node_kernel_ticks"] = int(stat[12])
    except OSError:
        pass
    return sample


def _record_metrics(place):
    with open(place.work / "metrics.jsonl", "a", buffering=1) as file:
        while True:
            time.sleep(METRICS_EVERY_SECONDS)
            if metrics := metrics_of(place.me.url):
                file.write(json.dumps({"time": round(time.time(), 3), **metrics}) + "\n")


def metrics_of(url):
    """Tenure's own, summed over all labels but a code or a cause. Empty if the node is silent."""
    ok, text = get(url + "/metrics")
    totals = Counter()
    for name, labels, value in _METRIC.findall(text if ok else ""):
        code = re.search(r'(?:code|cause)="(\w+)"', labels)
        if name.endswith("stalls_seconds_sum"):
            name, value = name.replace("seconds_sum", "millis_total"), float(value) * 1e3
        if "_seconds" not in name and value != "NaN":
            totals[f"{name}:{code[1]}" if code else name] += round(float(value))
    return dict(totals)


def get(url):
    parts = urllib.parse.urlsplit(url)
    if parts.scheme == "https":
        trust = ssl.create_default_context(cafile=os.environ["TENURE_CA"])
        connection = http.client.HTTPSConnection(parts.netloc, timeout=5, context=trust)
        headers = {"Authorization": f"Bearer {os.environ['TENURE_ADMIN_TOKEN']}"}
    else:
        connection, headers = http.client.HTTPConnection(parts.netloc, timeout=5), {}
    try:
        connection.request("GET", parts.path, headers=headers)
        response = connection.getresponse()
        return response.status == 200, response.read().decode()
    except (OSError, http.client.HTTPException) as failure:
        return False, str(failure)
    finally:
        connection.close()
