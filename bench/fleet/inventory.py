"""The machines of a fleet, and the distances between their regions."""

import math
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
    scheme: str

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
        return "+".join(self.roles)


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
                    machines.append(
                        Machine(name, host, int(port or 7400), region, roles, float(cores), bool(mark), scheme)
                    )
                case _:
                    raise SystemExit(f"{path}: not ID ADDRESS REGION ROLES CORES [newcomer]: {line}")
        return Inventory(machines, round_trips)

    def named(self, name):
        for machine in self.machines:
            if machine.id == name:
                return machine
        raise SystemExit(f"the inventory has no machine '{name}': see --me")

    def share_of(self, machine):
        """Several lines may have one address. Each stands for its cores' share of that computer."""
        return machine.cores / sum(m.cores for m in self.machines if m.host == machine.host)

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

    def round_trip_millis(self, one, other):
        millis = dict(pair.split("=") for pair in self.round_trips.split(",") if pair)
        return float(millis.get(f"{one}-{other}", millis.get(f"{other}-{one}", 0)))


def _are_known(roles, mark):
    return mark in ([], ["newcomer"]) and set(roles.split(",")) <= {*SERVER_ROLES, *CLIENT_ROLES}
