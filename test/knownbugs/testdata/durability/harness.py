"""Runs freshpath nodes as separate processes on loopback, and speaks RESP and HTTP to them."""
import contextlib
import glob
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

BINARY = os.environ.get("FRESHPATH_BINARY", "freshpath")
BASE_PORT = int(os.environ.get("BASE_PORT", "14000"))
DEFAULT_CONFIG = """paths:
  prices: {tables: [price], budget: 2s, policy: refuse}
"""
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class HarnessError(Exception):
    """The set-up failed, so the run says nothing about the product."""


class ReplyError(str):
    """A RESP error reply."""


class Connection:
    def __init__(self, port, timeout=6):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def send_commands(self, commands):
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            for argument in command:
                data = argument if isinstance(argument, bytes) else str(argument).encode()
                parts += [b"$%d\r\n" % len(data), data, b"\r\n"]
        self.socket.sendall(b"".join(parts))

    def read_reply(self):
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection closed")
        kind, text = line[:1], line[1:-2]
        if kind == b"-":
            return ReplyError(text.decode(errors="replace"))
        if kind == b":":
            return int(text)
        if kind == b"$":
            return None if int(text) < 0 else self.reader.read(int(text) + 2)[:-2]
        if kind == b"*":
            return [self.read_reply() for _ in range(int(text))]
        return text.decode()

    def run_command(self, *command):
        self.send_commands([command])
        return self.read_reply()

    def close(self):
        self.reader.close()
        self.socket.close()


def wait_until(condition, timeout, interval=0.1):
    """Returns the first true result of condition, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = condition()
        if result or time.monotonic() > deadline:
            return result or None
        time.sleep(interval)


def require(result, description):
    if not result:
        raise HarnessError("timeout or failure: " + description)
    return result


def confirm_source(process, http_address, is_attended):
    """Acts as an operator who confirms every wait for `source init` or `source resume`, also by mistake."""
    while process.poll() is None and is_attended():
        for command in ("init", "resume"):
            with contextlib.suppress(OSError, http.client.HTTPException):
                HTTP_OPENER.open(f"http://{http_address}/v1/source/{command}", b"{}", timeout=1).close()
        time.sleep(0.05)


class Node:
    def __init__(self, cluster, name, role):
        self.cluster, self.name, self.role, self.process = cluster, name, role, None
        self.base_port = cluster.allocate_ports()
        offset = 1 if role == "cache" else 0
        self.resp_port, self.http_port, self.node_port = self.base_port, self.base_port + offset, self.base_port + offset + 1
        self.data_directory = os.path.join(cluster.directory, name, "data")
        self.log_path = os.path.join(cluster.directory, name + ".log")
        self.arguments = ["--topology", cluster.topology_path, "--config", cluster.config_path, "--name", name]
        self.command_prefix = []

    def format_topology_line(self):
        extra = {"cache": ', resp_address: "127.0.0.1:%d"' % self.resp_port, "replica": ", is_head: true"}.get(self.role, "")
        return '  - {name: %s, role: %s, region: r, node_address: "127.0.0.1:%d", http_address: "127.0.0.1:%d"%s}\n' % (
            self.name, self.role, self.node_port, self.http_port, extra)

    def start(self):
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(self.command_prefix + [BINARY, "node", "--data-dir", self.data_directory] + self.arguments,
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        if self.role == "source":
            arguments = (self.process, "127.0.0.1:%d" % self.http_port, lambda: self.cluster.is_attended)
            threading.Thread(target=confirm_source, args=arguments, daemon=True).start()

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            self.process.send_signal(signal_number)

    def stop(self, signal_number=signal.SIGKILL):
        self.send_signal(signal_number)
        if self.process:
            self.process.wait(60)
        self.process = None

    def remove_volatile_directory(self):
        """Has the effect of a reboot on a stopped source member."""
        for owner_path in glob.glob("/dev/shm/freshpath-%d/*/owner" % os.geteuid()):
            try:
                with open(owner_path) as owner:
                    if owner.read() == self.data_directory:
                        shutil.rmtree(os.path.dirname(owner_path), ignore_errors=True)
            except OSError:
                pass

    def fetch_text(self, path):
        try:
            with HTTP_OPENER.open("http://127.0.0.1:%d%s" % (self.http_port, path), timeout=1.5) as response:
                return response.read().decode()
        except Exception:
            return ""

    def get_status(self):
        """Returns /v1/status with its details merged in, or {} if the node does not answer."""
        status = json.loads(self.fetch_text("/v1/status") or "{}")
        return {**status, **(status.get("details") or {})}

    def is_ready(self):
        return bool(self.fetch_text("/readyz"))

    def read_log(self):
        with open(self.log_path, errors="replace") as log:
            return log.read()

    def run_command(self, *command):
        try:
            connection = Connection(self.resp_port)
            try:
                return connection.run_command(*command)
            finally:
                connection.close()
        except OSError as error:
            return ReplyError("CONNECTION %s" % error)


class Cluster:
    is_attended = True

    def __init__(self, source_count=3, head_count=1, cache_count=1, gateway_count=0, config=DEFAULT_CONFIG):
        self.directory = os.path.realpath(tempfile.mkdtemp(prefix="freshpath-"))
        self.topology_path, self.config_path = (os.path.join(self.directory, name) for name in ("topology.yaml", "config.yaml"))
        self.next_port, self.nodes = BASE_PORT, []
        self.sources = [self.add_node("source-%d" % i, "source") for i in range(source_count)]
        self.gateways = [self.add_node("gateway-%d" % i, "gateway") for i in range(gateway_count)]
        self.heads = [self.add_node("head-%d" % i, "replica") for i in range(head_count)]
        self.caches = [self.add_node("cache-%d" % i, "cache") for i in range(cache_count)]
        with open(self.topology_path, "w") as output:
            output.write("nodes:\n" + "".join(node.format_topology_line() for node in self.nodes))
        with open(self.config_path, "w") as output:
            output.write(config)

    def allocate_ports(self):
        self.next_port += 3
        return self.next_port - 3

    def add_node(self, name, role):
        self.nodes.append(Node(self, name, role))
        return self.nodes[-1]

    def add_joining_source(self, name, seed, replaced=None):
        """Returns a source member that joins through seed once it is started."""
        node = self.add_node(name, "source")
        node.arguments = ["--seed", "127.0.0.1:%d" % seed.http_port, "--role", "source", "--region", "r", "--name", name,
                          "--base-port", str(node.base_port)] + (["--replaces", replaced.name] if replaced else [])
        self.sources.append(node)
        return node

    def start(self):
        for node in self.nodes:
            node.start()
        require(wait_until(lambda: all(node.is_ready() for node in self.nodes), 40), "all nodes are ready")

    def find_leader(self):
        leaders = [(status["term"], node.name, node) for node in self.sources if node.is_running()
                   for status in [node.get_status()] if status.get("is_leader")]
        return max(leaders)[2] if leaders else None

    def run_cli(self, *arguments, timeout=90):
        result = subprocess.run([BINARY, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
        return result.returncode, result.stdout.strip()

    def close(self):
        for node in self.nodes:
            node.stop()
            node.remove_volatile_directory()
        if os.environ.get("KEEP_DIRECTORY"):
            print("directory=" + self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(create_cluster, scenario):
    """Exits with 1 if scenario returns (True, text), with 0 for (False, text), and with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = create_cluster()
    try:
        has_bug, text = scenario(cluster, "--control" in sys.argv)
        exit_code, text = int(has_bug), ("BUG: " if has_bug else "OK: ") + text
    except Exception as error:
        exit_code, text = 2, "HARNESS ERROR: %r" % error
    finally:
        cluster.close()
    print(text)
    sys.exit(exit_code)
