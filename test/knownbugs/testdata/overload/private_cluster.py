"""A secured cluster on hosts that are private network namespaces, which packet_network connects.

Host 10.R.0.H is in region R. Regions are 30, 60 and 80 ms apart. No namespace is connected to the machine's network.
"""

import collections
import fcntl
import json
import os
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable

from harness.runner import exit_unsupported
from harness.settings import BINARY
from harness.waiting import wait_until
from harness.workspace import Workspace, kill_process

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
REGIONS = (1, 2, 3)
FIRST_CACHE_PORT, FIRST_OTHER_PORT, PORT_STRIDE = 7001, 7201, 3
MODULE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
# `freshpath load` uses these tables. Without the default views, the cluster needs no builder.
FOUR_PATH_CONFIG = """
paths:
  order_status:    {tables: [order], budget: 2s,  policy: escalate}
  prices:          {tables: [price], budget: 5s,  policy: escalate}
  stock_levels:    {tables: [stock], budget: 30s, policy: degrade}
  recommendations: {tables: [rec],   budget: 10m, policy: degrade}
cache: {max_memory: 64MiB}
"""
# This runs in a host's namespace. It prints the body of each URL as a JSON string, which is empty after a failure.
FETCH_PROGRAM = """
import json, ssl, sys, urllib.request
directory, *urls = sys.argv[1:]
context = ssl.create_default_context(cafile=directory + "/ca.crt")
headers = {"Authorization": "Bearer " + open(directory + "/admin.token").read().strip()}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
for url in urls:
    try:
        print(json.dumps(opener.open(urllib.request.Request(url, headers=headers), timeout=5).read().decode()))
    except OSError:
        print(json.dumps(""))
"""


def enter_private_network() -> None:
    """Executes the script again in a new namespace, so it must precede run_scenario."""
    if "HAS_PRIVATE_NETWORK" not in os.environ:
        if subprocess.run(["sh", "-ec", "command -v nsenter >/dev/null; unshare --net ip tuntap add probe mode tun"]).returncode:
            exit_unsupported("this script needs a network namespace, iproute2, nsenter and /dev/net/tun")
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_PRIVATE_NETWORK": "1"})


def read_idle_seconds() -> float:
    """Returns the mean idle time of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    with open("/proc/stat") as file:
        return sum(int(line.split()[4]) for line in file if line.split()[0] in names) / os.sysconf("SC_CLK_TCK") / len(names)


class PrivateCluster:
    """The first node that is added must be a source member."""

    def __init__(self, workspace: Workspace, hosts: list[str], mtu: int) -> None:
        self.workspace = workspace
        self.security_directory = os.path.join(workspace.directory, "security")
        self.identity_flags = ["--identity-dir", os.path.join(self.security_directory, "node")]
        self.namespace_ids: dict[str, int] = {}
        self.node_hosts: dict[str, str] = {}
        self.node_ports: dict[str, int] = {}
        self.topology_entries: list[str] = []
        self.processes: dict[str, subprocess.Popen] = {}
        self.reporters: list[subprocess.Popen] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.lock = threading.Lock()
        devices = [self.create_host(host, mtu) for host in hosts]
        arguments = [f"{host}={device}" for host, device in zip(hosts, devices, strict=False)]
        self.network = workspace.start_process_group([self.build_program("packet_network"), *arguments], pass_fds=devices,
                                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.collect_reports(self.network, lambda report: {
            **report["kinds"], "dropped": report["dropped"], "network_reports": 1,
            **{f"offered/{host}": count for host, count in report["offered"].items()}})

    def build_program(self, name: str) -> str:
        executable = os.path.join(self.workspace.directory, name)
        subprocess.run(["go", "build", "-o", executable, os.path.join(MODULE_DIRECTORY, name, "main.go")], check=True)
        return executable

    def wrap_command(self, host: str, *command: str) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.namespace_ids[host]), *command]

    def create_host(self, host: str, mtu: int) -> int:
        """Returns the descriptor of the host's TUN device."""
        holder = self.workspace.start_process_group(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.namespace_ids[host], device = holder.pid, os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"uplink", IFF_TUN_NO_PI))
        subprocess.run(["ip", "link", "set", "uplink", "netns", str(holder.pid)], check=True)
        subprocess.run(self.wrap_command(host, "sh", "-ec", f"""
            ip link set lo up
            ip address add {host}/8 dev uplink
            ip link set uplink up mtu {mtu} txqueuelen 20000"""), check=True)
        return device

    def limit_host(self, unit: str, host: str, rate: int, queue_length: int) -> None:
        """unit is `packets`, for those that host sends and receives together, or `bytes`, for those that it receives."""
        print(unit, host, rate, queue_length, file=self.network.stdin, flush=True)

    def collect_reports(self, process: subprocess.Popen, convert: Callable[[dict], dict[str, int]]) -> None:
        def add_counts() -> None:
            for line in process.stdout:
                with self.lock:
                    self.counts.update(convert(json.loads(line)))

        self.reporters.append(process)
        threading.Thread(target=add_counts, daemon=True).start()

    def sum_reports(self, seconds: float) -> tuple[collections.Counter[str], float]:
        """Returns the sums of the reports of the next seconds, and the share of that time for which the cores were idle."""
        with self.lock:
            self.counts.clear()
        idle_seconds = read_idle_seconds()
        time.sleep(seconds)
        for process in self.reporters:
            if process.poll() is not None:
                raise RuntimeError(f"command={process.args} ended with exit_code={process.returncode}")
        with self.lock:
            return self.counts.copy(), (read_idle_seconds() - idle_seconds) / seconds

    def add_node(self, name: str, role: str, host: str, fields: str = "") -> None:
        port = FIRST_CACHE_PORT if role == "cache" else FIRST_OTHER_PORT
        while any(self.node_hosts[other] == host and other_port == port for other, other_port in self.node_ports.items()):
            port += PORT_STRIDE
        fields += f', resp_address: "{host}:{port}"' if role == "cache" else ""
        self.topology_entries.append(f'  - {{name: {name}, role: {role}, region: r{host.split(".")[1]}, '
                                     f'http_address: "{host}:{port + 1}", node_address: "{host}:{port + 2}"{fields}}}\n')
        self.node_hosts[name], self.node_ports[name] = host, port

    def start_nodes(self, config: str) -> None:
        self.topology_file = self.workspace.write_file("topology.yaml", "nodes:\n" + "".join(self.topology_entries))
        self.config_file = self.workspace.write_file("config.yaml", config)
        self.workspace.run_command("security", "init", "--dir", self.security_directory, "--topology", self.topology_file)
        for name in self.node_hosts:
            self.start_node(name)
        wait_until(lambda: self.run_admin_command("source", "init").returncode == 0, "source init to succeed", 60, 0.5)
        wait_until(lambda: self.run_admin_command("status").returncode == 0, "every node to be healthy", 60, 0.5)

    def start_node(self, name: str) -> None:
        directory = os.path.join(self.workspace.directory, name)
        command = self.wrap_command(self.node_hosts[name], "env", "GOMAXPROCS=2", BINARY, "node", "--data-dir", directory, "--name", name,
                                    "--topology", self.topology_file, "--config", self.config_file, *self.identity_flags)
        self.processes[name] = self.workspace.start_command(*command[1:], binary=command[0], log_file=directory + ".log")

    def kill_node(self, name: str) -> None:
        kill_process(self.processes[name])

    def format_http_address(self, name: str) -> str:
        return f"{self.node_hosts[name]}:{self.node_ports[name] + 1}"

    def fetch_pages(self, host: str, names: list[str], path: str) -> list[str]:
        command = self.wrap_command(host, sys.executable, "-c", FETCH_PROGRAM, self.security_directory,
                                    *(f"https://{self.format_http_address(name)}{path}" for name in names))
        return list(map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()))

    def run_admin_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        member = next(iter(self.node_hosts))
        command = self.wrap_command(self.node_hosts[member], BINARY, *arguments, "--address", self.format_http_address(member),
                                    *self.identity_flags)
        return self.workspace.run_command(*command[1:], binary=command[0], must_succeed=False, stderr=subprocess.STDOUT)
