"""A step is an echo, the storing or a run. Each has a folder on every machine, and is packed."""

import io
import json
import re
import tarfile
import time

import leads
from place import lines_of, sleep_until
from recorder import METRICS_EVERY_SECONDS

FINISHED = re.compile(r"finished ([\w-]+) at (\d+)(?:, after (\d+) answers)?$", re.MULTILINE)


def begin_step(place, name, start, end):
    """Makes a step's folder. Its figures are of the time from start to end, or until it is packed."""
    folder = place.step(name)
    if folder.exists():
        raise SystemExit(f"there has been a step '{name}'")
    folder.mkdir(parents=True)
    (folder / "time.json").write_text(json.dumps([start, end, min(start, time.time())]))
    return folder


def pack(place, options):
    """waits for a step's end, and writes one small file of all that it left here"""
    now = time.time()
    if options.last:
        begin_step(place, options.name, now - options.last, now)
    folder = place.step(options.name)
    start, end, begun = json.loads((folder / "time.json").read_text())
    sleep_until(min((end or now) + 1.1, now + options.wait))
    while any(job.pid() for job in place.jobs_of(options.name)) and time.time() < now + options.wait:
        time.sleep(0.2)
    end = min(end or time.time(), time.time())
    texts = {
        "time.json": json.dumps([start, end, begun]),
        "samples.jsonl": _between(place.work / "samples.jsonl", begun, end, 1),
        "threads.jsonl": _between(place.work / "threads.jsonl", begun, end, 1),
        "spans.jsonl": _between(place.work / "spans.jsonl", begun, end, 1),
        "metrics.jsonl": _between(place.work / "metrics.jsonl", start, end, METRICS_EVERY_SECONDS),
    }
    for log in [place.job("node").log, *folder.glob("*.log")]:
        texts[log.name] = "".join(line[:300] + "\n" for line in _ends(lines_of(log)))
    texts["leads.json"] = json.dumps(leads.of(lines_of(place.job("node").log)))
    for file in folder.glob("*.stacks"):
        texts[file.name] = file.read_text(errors="replace")
    for file in folder.glob("*.json"):
        texts.setdefault(file.name, json.dumps(json.loads(file.read_text() or "null")))
    options.to.mkdir(parents=True, exist_ok=True)
    with tarfile.open(options.to / f"{place.me.id}.tar.xz", "w:xz", preset=3) as archive:
        for name, text in texts.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(text.encode())
            archive.addfile(entry, io.BytesIO(text.encode()))
    running = [job.name for job in place.jobs_of(options.name) if job.pid()]
    return f"still running: {' '.join(running)}" if running else "ok"


def _ends(lines):
    marks = [line for line in lines[50:-150] if FINISHED.search(line)]
    return lines if len(lines) <= 200 else [*lines[:50], "...", *marks, *lines[-150:]]


def _between(file, start, end, slack_seconds):
    whole = [line for line in lines_of(file) if line.endswith("}")]
    times = [float(line[line.index(" ") : line.index(",")]) for line in whole]
    earliest, latest = start - slack_seconds, end + slack_seconds
    return "\n".join(line for line, at in zip(whole, times) if earliest < at < latest)
