"""What the network itself costs: small messages over TCP, which are sent straight back.

Every machine calls a few others of each kind in its region, and one in each other region, at random moments."""

import json
import math
import random
import select
import socket
import struct
import time

from place import sleep_until
from steps import begin_step

NEAR_PEERS_OF_A_KIND = 4
NEAR_SHARE = 0.8
# When it was sent; when it was sent back, by the other machine's clock.
_MESSAGE = struct.Struct("dd240x")


def start(place, options):
    """measures bare round trips; give --at five seconds or more from now"""
    folder = begin_step(place, options.name, options.at, options.at + options.seconds)
    play(place, folder, options.at, options.seconds, options.rate)
    return f"in {options.at - time.time():.0f} s"


def play(place, folder, at, seconds, rate_for_a_core):
    # An interpreter manages some thousands a second, and the network needs cores too.
    processes = min((place.me.whole_cores + 1) // 2, math.ceil(rate_for_a_core * place.me.cores / 1000))
    for number in range(processes):
        rate = rate_for_a_core * place.me.cores / processes
        file = folder / f"echo-{number}.json"
        place.job(folder / f"echo-{number}").fork(lambda: _Echo(place).play(at, seconds, rate, file))


class _Echo:
    def __init__(self, place):
        self.place = place
        self.poller = select.epoll()
        self.lines = {}
        self.samples = {}
        self.listener = socket.create_server(("", place.me.echo_port), backlog=512, reuse_port=True)
        self.poller.register(self.listener, select.EPOLLIN)

    def play(self, at, seconds, rate, file):
        sleep_until(at - 2)
        near, far = self._connect()
        due, end = float(at), at + seconds
        while (now := time.time()) < end + 1:
            while due <= min(now, end):
                lines = near if near and (random.random() < NEAR_SHARE or not far) else far
                self._send(random.choice(lines), _MESSAGE.pack(time.time(), 0))
                due += random.expovariate(rate)
            select.select([self.poller], [], [], max(0, due - time.time()) if due < end else 0.1)
            for descriptor, _ in self.poller.poll(0):
                self._serve(descriptor)
        file.write_text(json.dumps({p: _summary(each) for p, each in self.samples.items() if each}))

    def _connect(self):
        """Peers are taken in a ring, so that all machines are called about equally."""
        me, machines = self.place.me, self.place.inventory.machines
        regions = {}
        # Sites never talk to each other.
        for machine in (m for m in machines if m == me or not (m.site_millis and me.site_millis)):
            regions.setdefault(machine.region, []).append(machine)
        own = regions.pop(me.region)
        index = [machine for machine in machines if machine.region == me.region].index(me)
        near = []
        for kind in sorted({machine.kind for machine in own}):
            ring = [machine for machine in own if machine.kind == kind and machine != me]
            near += [ring[(index + step) % len(ring)] for step in range(len(ring))][:NEAR_PEERS_OF_A_KIND]
        far = [each[index % len(each)] for each in regions.values()]
        return [[self._dial(peer) for peer in peers] for peers in (near, far)]

    def _dial(self, peer):
        line = socket.socket()
        line.setblocking(False)
        line.connect_ex((peer.host, peer.echo_port))
        return self._watch(line, peer.id)

    def _watch(self, line, peer):
        line.setblocking(False)
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # BBR would stall a busy line now and then, to measure it.
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        self.lines[line.fileno()] = (line, peer, bytearray())
        self.poller.register(line, select.EPOLLIN)
        return line

    def _serve(self, descriptor):
        if descriptor == self.listener.fileno():
            self._watch(self.listener.accept()[0], None)
            return
        line, peer, unread = self.lines[descriptor]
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
        if peer is None:
            self._send(line, b"".join(_MESSAGE.pack(sent, now) for sent, _ in messages))
        else:
            pairs = ((now - sent, turned - (now + sent) / 2) for sent, turned in messages)
            self.samples.setdefault(peer, []).extend(pairs)

    @staticmethod
    def _send(line, data):
        try:
            line.send(data)
        except OSError:
            pass  # It shows in the count of round trips.


def _summary(samples):
    """The quickest round trip tells best how far the two clocks are apart."""
    samples.sort()
    return {
        "millis": [round(seconds * 1e3, 1) for seconds, _ in samples],
        "clock": round(abs(samples[0][1]) * 1e3, 2),
    }
