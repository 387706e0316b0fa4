"""This machine: its folder, and the processes that are left running in it."""

import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TENURE = str(ROOT / "tenure")


class Place:
    def __init__(self, inventory, name, work, credentials):
        self.inventory = inventory
        self.credentials = credentials
        self._name = name
        self._work = work

    @property
    def me(self):
        return self.inventory.named(self._name)

    @property
    def work(self):
        if self._work is None:
            raise SystemExit("name this machine's folder with --work")
        self._work.mkdir(parents=True, exist_ok=True)
        return self._work.resolve()

    def job(self, name):
        return Job(self.work / name)

    def step(self, name):
        return self.work / "steps" / name

    def jobs_of(self, step):
        return [Job(file.with_suffix("")) for file in sorted(self.step(step).glob("*.pid"))]


class Job:
    """A process that outlives the command which started it, with a log and a file for its id."""

    def __init__(self, path):
        self.name = path.name
        self.log = Path(f"{path}.log")
        self._pid_file = Path(f"{path}.pid")

    def fork(self, work):
        sys.stdout.flush()
        if pid := os.fork():
            self._pid_file.write_text(f"{pid} {stat_of(pid)[_STARTED]}")
            return
        try:
            os.setsid()
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
            os.dup2(os.open(self.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 1)
            os.dup2(1, 2)
            work()
        except BaseException:
            traceback.print_exc()
        finally:
            sys.stdout.flush()
            os._exit(0)

    def tenure(self, arguments, java_options=(), checkout=ROOT):
        options = " ".join([*java_options, os.environ.get("JDK_JAVA_OPTIONS", "")])
        environment = dict(os.environ, TENURE_NO_BUILD="1", JDK_JAVA_OPTIONS=options)
        script = str(checkout / "tenure")
        self.fork(lambda: os.execve(script, [script, *map(str, arguments)], environment))

    def pid(self):
        """None unless it is running. The time of its start tells it from a later holder of its id."""
        try:
            pid, started = self._pid_file.read_text().split()
            stat = stat_of(pid)
            return int(pid) if stat[_STARTED] == started and stat[0] != "Z" else None
        except (OSError, ValueError):
            return None

    def kill(self):
        if pid := self.pid():
            os.killpg(pid, signal.SIGKILL)
        while self.pid():
            time.sleep(0.05)

    def last_line(self):
        return "".join(lines_of(self.log)[-1:])


def run_tenure(*arguments: str) -> str:
    """Runs a short command and returns what it printed. If it fails, so does this script."""
    environment = dict(os.environ, TENURE_NO_BUILD="1")
    done = subprocess.run([TENURE, *arguments], env=environment, stdout=subprocess.PIPE, text=True)
    if done.returncode:
        raise SystemExit(f"tenure {arguments[0]} failed. {done.stdout}")
    return done.stdout


_STARTED = 19


def stat_of(pid):
    """The fields of /proc/PID/stat from the third on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def lines_of(file):
    try:
        return Path(file).read_text(errors="replace").splitlines()
    except FileNotFoundError:
        return []


def sleep_until(seconds_since_1970):
    time.sleep(max(0, seconds_since_1970 - time.time()))
