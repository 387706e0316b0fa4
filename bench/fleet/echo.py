"""What the network itself costs: small messages over TCP, which are sent straight back.

Every machine calls a few others of its region, and one in each other region, at random moments."""

import json
import random
import select
import socket
import struct
import time

from place import sleep_until
from steps import begin_step

NEAR_PEERS = 8
NEAR_SHARE = 0.8
# When it was sent; when it was sent back, by the other machine's clock.
_MESSAGE = struct.Struct("dd240x")


def start(place, options):
    """measures bare round trips; give --at five seconds or more from now"""
    folder = begin_step(place, options.name, options.at, options.at + options.seconds)
    # Half the cores are enough for the interpreters, and the network needs some too.
    processes = (place.me.whole_cores + 1) // 2
    for number in range(processes):
        rate = options.rate * place.me.cores / processes
        file = folder / f"echo-{number}.json"
        place.job(folder / f"echo-{number}").fork(lambda: _Echo(place).play(options, rate, file))
    return f"in {options.at - time.time():.0f} s"


class _Echo:
    def __init__(self, place):
        self.place = place
        self.poller = select.epoll()
        self.lines = {}
        self.samples = {}
        self.listener = socket.create_server(("", place.me.echo_port), backlog=512, reuse_port=True)
        self.poller.register(self.listener, select.EPOLLIN)

    def play(self, options, rate, file):
        sleep_until(options.at - 2)
        near, far = self._connect()
        due, end = float(options.at), options.at + options.seconds
        while (now := time.time()) < end + 1:
            while due <= min(now, end):
                lines = near if near and (random.random() < NEAR_SHARE or not far) else far
                self._send(random.choice(lines), _MESSAGE.pack(time.time(), 0))
                due += random.expovariate(rate)
            select.select([self.poller], [], [], max(0, due - time.time()) if due < end else 0.1)
            for descriptor, _ in self.poller.poll(0):
                self._serve(descriptor)
        file.write_text(json.dumps({r: _summary(each) for r, each in self.samples.items() if each}))

    def _connect(self):
        """Peers are taken in a ring, so that all machines are called about equally."""
        me, machines = self.place.me, self.place.inventory.machines
        regions = {}
        for machine in machines:
            regions.setdefault(machine.region, []).append(machine)
        own = regions.pop(me.region)
        index = own.index(me)
        near = (own[index + 1 :] + own[:index])[:NEAR_PEERS]
        far = [each[index % len(each)] for each in regions.values()]
        return [[self._dial(peer) for peer in peers] for peers in (near, far)]

    def _dial(self, peer):
        line = socket.socket()
        line.setblocking(False)
        line.connect_ex((peer.host, peer.echo_port))
        return self._watch(line, peer.region)

    def _watch(self, line, region):
        line.setblocking(False)
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # BBR would stall a busy line now and then, to measure it.
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        self.lines[line.fileno()] = (line, region, bytearray())
        self.poller.register(line, select.EPOLLIN)
        return line

    def _serve(self, descriptor):
        if descriptor == self.listener.fileno():
            self._watch(self.listener.accept()[0], None)
            return
        line, region, unread = self.lines[descriptor]
        try:
            received = line.recv(1 << 16)
        except OSError:
            received = b""
        if not received:
            self.poller.unregister(line)
        unread += received
        whole = len(unread) - len(unread) % _MESSAGE.size
        messages, now = list(_MESSAGE.iter_unpack(bytes(unread[:whole]))), time.time()
        del unread[:whole]
        if region is None:
            self._send(line, b"".join(_MESSAGE.pack(sent, now) for sent, _ in messages))
        else:
            pairs = ((now - sent, turned - (now + sent) / 2) for sent, turned in messages)
            self.samples.setdefault(region, []).extend(pairs)

    @staticmethod
    def _send(line, data):
        try:
            line.send(data)
        except OSError:
            pass  # It shows in the count of round trips.


def _summary(samples):
    """The quickest round trip tells best how far the two clocks are apart."""
    samples.sort()
    millis = [round(samples[int(len(samples) * share)][0] * 1e3, 2) for share in (0.5, 0.99)]
    return {
        "count": len(samples),
        "p50": millis[0],
        "p99": millis[1],
        "max": round(samples[-1][0] * 1e3, 2),
        "clock": round(abs(samples[0][1]) * 1e3, 2),
    }
