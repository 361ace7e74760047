"""The drill's cluster as an operator finds it: a configuration file, the API's addresses, and the commands."""

import os
import ssl
import subprocess
import sys
from pathlib import Path

import httpx
import yaml

HOPSIGHT = [sys.executable, "-m", "hopsight"]
COMMAND_S = 60


class Site:
    def __init__(self, config_path: Path) -> None:
        self.config_path, self.folder = config_path, config_path.parent
        self.config = yaml.safe_load(config_path.read_text())
        self.authority = self.config.get("security", {}).get("https", {}).get("authority")
        self.tls = ssl.create_default_context(cafile=self.authority)
        self.token = ""
        if self.authority:
            self.token = self.grant("audit", "--operator")
        scheme = "https" if self.authority else "http"
        self.urls = [f"{scheme}://127.0.0.1:{port}" for port in self.ports("apis", "http")]
        own = (node["http"] for node in self.config["apis"].values())
        # These reach a node even while it is cut off from all the others.
        self.direct_urls = [f"{scheme}://127.0.0.1:{p['listen'] if isinstance(p, dict) else p}" for p in own]

    def ports(self, section: str, *services: str) -> list[int]:
        """The ports that others call, so that a cut holds for the audit too."""
        given = (node[service] for node in self.config[section].values() for service in services)
        return [port["advertise"] if isinstance(port, dict) else port for port in given]

    def http(self, token: str, timeout_s: float) -> httpx.Client:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        return httpx.Client(timeout=timeout_s, trust_env=False, headers=headers, verify=self.tls)

    def grant(self, name: str, role: str) -> str:
        return self.run("keys", "grant", name, role)["out"].strip()

    def run(self, *words: str | Path) -> dict:
        """A command's exit code, and what it printed."""
        environment = os.environ | {"HOPSIGHT_CONFIG": str(self.config_path), "HOPSIGHT_TOKEN": self.token}
        done = subprocess.run([*HOPSIGHT, *words], capture_output=True, text=True, env=environment, timeout=COMMAND_S)
        return {"code": done.returncode, "out": done.stdout, "err": done.stderr[-2000:]}
