"""When a node came to lead which group, by its own log. Asking the cluster would disturb a failover."""

import re
from datetime import datetime

_LEADS = re.compile(r"(\S+) .*Group (\d+): \S+ leads term")


def of(log: list[str]) -> list[tuple[float, int]]:
    """Each has its time in seconds since 1970, and its group."""
    found = filter(None, map(_LEADS.match, log))
    return [(_seconds(each[1]), int(each[2])) for each in found]


def _seconds(stamp: str) -> float:
    return datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp()
