"""The machines of a fleet, and the distances between their regions."""

import math
import re
from dataclasses import dataclass

SERVER_ROLES = ("edge", "host", "store", "coordinator")
CLIENT_ROLES = ("load", "room", "witness")


@dataclass(frozen=True)
class Machine:
    id: str
    host: str
    http_port: int
    region: str
    roles: tuple
    cores: float
    is_newcomer: bool
    site_millis: int
    scheme: str

    @property
    def is_site(self):
        return bool(self.site_millis and self.server_roles)

    @property
    def own_region(self):
        """A site's line names the region that is nearest to it. Its node is told only its own name."""
        return self.id if self.is_site else self.region

    @property
    def whole_cores(self):
        return math.ceil(self.cores)

    @property
    def url(self):
        return f"{self.scheme}://{self.host}:{self.http_port}"

    @property
    def node_port(self):
        return self.http_port + 100

    @property
    def echo_port(self):
        return self.http_port + 200

    @property
    def traces_port(self):
        return self.http_port + 300

    @property
    def server_roles(self):
        return [role for role in self.roles if role in SERVER_ROLES]

    @property
    def kind(self):
        return "site" if self.is_site else "+".join(self.roles)


@dataclass(frozen=True)
class Inventory:
    machines: list
    round_trips: str

    @staticmethod
    def read(path, scheme):
        machines, round_trips = [], ""
        for line in path.read_text().splitlines():
            match line.split("#")[0].split():
                case []:
                    pass
                case ["rtt", pairs]:
                    round_trips = pairs
                case [name, address, region, roles, cores, *mark] if _are_known(roles, mark):
                    host, _, port = address.partition(":")
                    roles = tuple(roles.split(","))
                    marked = (mark == ["newcomer"], int("".join(re.findall(r"\d+", "".join(mark))) or 0))
                    machines.append(Machine(name, host, int(port or 7400), region, roles, float(cores), *marked, scheme))
                case _:
                    raise SystemExit(f"{path}: not ID ADDRESS REGION ROLES CORES [newcomer | site=MS]: {line}")
        return Inventory(machines, round_trips)

    def named(self, name):
        for machine in self.machines:
            if machine.id == name:
                return machine
        raise SystemExit(f"the inventory has no machine '{name}': see --me")

    def share_of(self, machine, among_servers=False):
        """Several lines may have one address. Each stands for its cores' share of that computer."""
        sharers = [m for m in (self.servers if among_servers else self.machines) if m.host == machine.host]
        return machine.cores / sum(m.cores for m in sharers) if machine in sharers else 0

    def having(self, role, region=None):
        return [m for m in self.machines if role in m.roles and region in (None, m.region)]

    @property
    def servers(self):
        return [machine for machine in self.machines if machine.server_roles]

    @property
    def founders(self):
        return [machine for machine in self.servers if not machine.is_newcomer]

    @property
    def regions(self):
        return sorted({machine.region for machine in self.servers})

    def millis_between(self, one, other):
        if one.host == other.host and one.region == other.region and one.site_millis == other.site_millis:
            return 0
        return self.round_trip_millis(one.region, other.region) + one.site_millis + other.site_millis

    def edges_for(self, client, region):
        """A region's sites, or else its own edges. A client that stands at some of them uses only those."""
        edges = [m for m in self.founders if "edge" in m.roles and m.region == region]
        sites = [edge for edge in edges if edge.is_site]
        beside = [site for site in sites if client.site_millis and self.millis_between(client, site) == 0]
        return beside or sites or edges

    def round_trip_millis(self, one, other):
        millis = dict(pair.split("=") for pair in self.round_trips.split(",") if pair)
        return float(millis.get(f"{one}-{other}", millis.get(f"{other}-{one}", 0)))


def _are_known(roles, mark):
    if re.fullmatch(r"site=[1-9]\d*", " ".join(mark)):
        return set(roles.split(",")) <= {"edge", *CLIENT_ROLES}
    return mark in ([], ["newcomer"]) and set(roles.split(",")) <= {*SERVER_ROLES, *CLIENT_ROLES}
