"""A cluster that `freshpath cluster up` supervises."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

from harness.resp import Connection
from harness.settings import BASE_PORT
from harness.waiting import poll_until
from harness.workspace import Workspace


class LocalCluster:
    """Runs for the duration of a with statement. A node is its entry in cluster.json."""

    def __init__(self, workspace: Workspace, flags: str, config: str | None = None, ready_timeout: float = 30) -> None:
        self.workspace, self.ready_timeout = workspace, ready_timeout
        self.directory = os.path.join(workspace.directory, "cluster")
        self.flags = ["--dir", self.directory, "--base-port", str(BASE_PORT), *flags.split()]
        if config:
            self.flags += ["--config", workspace.write_file("config.yaml", config)]

    def __enter__(self) -> "LocalCluster":
        log_file = self.directory + ".log"
        self.supervisor = self.workspace.start_command("cluster", "up", *self.flags, log_file=log_file)

        def is_ready() -> bool:
            return "nodes are ready" in Path(log_file).read_text()

        try:
            poll_until(lambda: is_ready() or self.supervisor.poll() is not None, self.ready_timeout)
            if not is_ready():
                raise RuntimeError("the cluster did not start: " + Path(log_file).read_text())
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        if self.supervisor.poll() is not None:
            return
        with contextlib.suppress(FileNotFoundError):
            for node in self.list_nodes():
                if node.get("pid"):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(node["pid"], signal.SIGCONT)
        self.supervisor.terminate()
        self.supervisor.wait(60)

    def list_nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        with open(os.path.join(self.directory, "cluster.json")) as file:
            return [node for node in json.load(file)["nodes"] if role in (None, node["role"])]

    def get_node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.list_nodes() if node["name"] == name)

    def connect_to_cache(self, name: str, timeout: float = 10, tcp_nodelay: bool = False) -> Connection:
        return Connection(self.get_node(name)["resp_address"], timeout, tcp_nodelay)

    def run_command(self, *arguments: str, must_succeed: bool = True) -> subprocess.CompletedProcess[str]:
        return self.workspace.run_command(*arguments, "--dir", self.directory, must_succeed=must_succeed)

    def inject_fault(self, *arguments: str) -> None:
        self.run_command("fault", *arguments)
