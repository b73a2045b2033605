"""The temporary directory, ports and processes of one script."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile

from harness.settings import BASE_PORT, BINARY
from harness.volatile import remove_volatile_directories


def kill_process(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()


def kill_process_group(leader: subprocess.Popen) -> None:
    if leader.poll() is None:
        os.killpg(leader.pid, signal.SIGKILL)
        leader.wait()


class Workspace:
    def __init__(self) -> None:
        self.directory = os.path.realpath(tempfile.mkdtemp(prefix="freshpath-"))
        # The environment of freshpath's processes. XDG_CACHE_HOME holds the checkpoints of `import`.
        self.environment = {**os.environ, "XDG_CACHE_HOME": self.directory, "no_proxy": "127.0.0.1,localhost"}
        self.next_port = BASE_PORT
        self.cleanups = contextlib.ExitStack()
        self.cleanups.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.cleanups.callback(remove_volatile_directories, self.directory)

    def allocate_ports(self, port_count: int) -> int:
        self.next_port += port_count
        return self.next_port - port_count

    def write_file(self, path: str, text: str) -> str:
        """Resolves path against the workspace's directory, and returns the result."""
        path = os.path.join(self.directory, path)
        with open(path, "w") as file:
            file.write(text)
        return path

    def run_command(self, *arguments: str, must_succeed: bool = True, binary: str = BINARY,
                    stderr: int = subprocess.PIPE, timeout: float = 120) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([binary, *arguments], stdout=subprocess.PIPE, stderr=stderr, text=True,
                                errors="replace", env=self.environment, timeout=timeout)
        if must_succeed and result.returncode != 0:
            output = result.stdout + (result.stderr or "")
            raise RuntimeError(f"arguments={arguments} returned exit_code={result.returncode}: {output}")
        return result

    def start_command(self, *arguments: str, log_file: str, binary: str = BINARY) -> subprocess.Popen:
        with open(log_file, "ab") as log:
            process = subprocess.Popen([binary, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       env=self.environment)
        self.cleanups.callback(kill_process, process)
        return process

    def start_process_group(self, command: list[str], **popen_options) -> subprocess.Popen:
        """Starts a program other than freshpath. close kills its children too."""
        process = subprocess.Popen(command, start_new_session=True, **popen_options)
        self.cleanups.callback(kill_process_group, process)
        return process

    def close(self) -> None:
        self.cleanups.close()
