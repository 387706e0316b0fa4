"""Certificates and tokens for a fleet that runs with security on.

One folder holds them, and every machine gets a copy. That includes the authority's key, so that a
node can issue its own certificate. It suits a measurement, and no cluster that guards real data."""

import os
import secrets
from argparse import Namespace
from pathlib import Path

from place import Place, run_tenure


def make(place: Place, options: Namespace) -> str:
    """on any one machine: fills a folder for --credentials, to be copied to all"""
    folder = options.to
    run_tenure("cert", "init", f"--ca={folder / 'ca'}")
    for name in ("admin.token", "jwt.secret"):
        (folder / name).write_text(secrets.token_hex(32))
    claims = ["--subject=fleet", "--scope=write:*/*", "--lifetime=168h"]
    token = run_tenure("token", f"--secret-file={folder / 'jwt.secret'}", *claims)
    (folder / "client.token").write_text(token.strip())
    return "made"


def use(folder: Path) -> None:
    """Sets the variables from which these scripts and all of Tenure's clients take credentials."""
    if not (folder / "client.token").exists():
        raise SystemExit(f"{folder} has no credentials: make them with the command 'credentials'")
    os.environ["TENURE_CA"] = str(folder / "ca/ca.crt")
    os.environ["TENURE_TOKEN"] = (folder / "client.token").read_text()
    os.environ["TENURE_ADMIN_TOKEN"] = (folder / "admin.token").read_text()


def protect(place: Place) -> list[str]:
    """Issues the node's certificate if the fleet has credentials, and returns its security flags."""
    folder, me, own = place.credentials, place.me, place.work / "tls"
    if folder is None:
        return ["--insecure"]
    run_tenure(
        *("cert", "issue", f"--ca={folder / 'ca'}", f"--id={me.id}", f"--region={me.own_region}"),
        *(f"--roles={','.join(me.server_roles)}", f"--host={me.host}", f"--out={own}"),
    )
    return [
        f"--tls-dir={own}",
        f"--https-dir={own}",
        f"--admin-token-file={folder / 'admin.token'}",
        f"--jwt-secret-file={folder / 'jwt.secret'}",
    ]
