"""A local cluster, controlled through `bin/labeljoin cluster` and the fields of cluster.json."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from checks.bucket import ENVIRONMENT as BUCKET_ENVIRONMENT
from checks.client import CheckAbortedError, wait_until
from checks.config import Config
from checks.grpc_transport import SCHEME
from checks.transport import Transport
from checks.volume import Volume


@dataclass
class Node:
    id: str
    zone: str
    roles: list[str]
    http_url: str
    grpc_address: str | None
    pid: int
    data_dir: str
    command: list[str]

    @property
    def grpc_url(self) -> str:
        return f"{SCHEME}{self.grpc_address}"

    def is_running(self) -> bool:
        state = subprocess.run(["ps", "-o", "stat=", "-p", str(self.pid)], capture_output=True, text=True).stdout
        return bool(state.strip()) and not state.strip().startswith("Z")


class LocalCluster:
    def __init__(self, launcher: Path, directory: Path, config: Config, node_count: int, base_port: int) -> None:
        self.nodes: list[Node] = []
        self.launcher = launcher
        self.node_count = node_count
        self.environments: dict[str, dict[str, str]] = {}
        """Further environment variables for `restart`, by node id."""
        self.volumes: dict[str, Volume] = {}
        self._runtime_directories: dict[str, str] = {}
        self._boot_commands: dict[str, list[str]] = {}
        self._directory = directory
        self.base_port = base_port
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._unmanaged_nodes: list[Node] = []
        self._transport = Transport()
        directory.mkdir(parents=True)
        (directory / "config.yaml").write_text(config.format_yaml())

    def start(self) -> None:
        """Runs `cluster start`, which creates the cluster or starts the nodes that are not running."""
        config_file = self._directory / "config.yaml"
        self._run("start", f"--config={config_file}", f"--nodes={self.node_count}", f"--base-port={self.base_port}")
        entries = json.loads((self._directory / "cluster" / "cluster.json").read_text())["nodes"]
        self.nodes = [Node(**{name: entry[name] for name in Node.__annotations__}) for entry in entries]

    def stop(self) -> None:
        if (self._directory / "cluster" / "cluster.json").exists():
            self._run("stop")

    def replace_launcher(self, nodes: list[Node], launcher: Path) -> None:
        """Makes `restart` run `launcher node`, with the same arguments, heap and cores. `stop` then misses the node."""
        for node in nodes:
            options = [option for option in node.command if option.startswith(("-Xmx", "-XX:ActiveProcessorCount="))]
            self.environments[node.id] = {"LABELJOIN_JAVA_OPTIONS": " ".join(options)}
            node.command = [str(launcher), *node.command[node.command.index("node") :]]
        self._unmanaged_nodes += nodes

    def close(self) -> None:
        self.kill(self._unmanaged_nodes)
        self.stop()
        for volume in self.volumes.values():
            volume.close()
        for directory in self._runtime_directories.values():
            shutil.rmtree(directory)

    def move_to_volumes(self) -> None:
        """Stops the cluster, and moves each node's data and identity directories to a file system of its own."""
        self.stop()
        for node in self.nodes:
            volume = self.volumes[node.id] = Volume(self._directory / "volumes" / node.id)
            volume.move_in(Path(node.data_dir), "data")
            volume.move_in(self._directory / "cluster" / "identities" / node.id, "identity")

    def reboot_machine(self, node: Node) -> None:
        """Makes `restart` run the stopped `node` with an empty tmpfs, and with clocks that count from now."""
        if previous_directory := self._runtime_directories.get(node.id):
            shutil.rmtree(previous_directory)
        self._runtime_directories[node.id] = tempfile.mkdtemp(prefix="labeljoin-checks-", dir="/dev/shm")
        self.environments.setdefault(node.id, {})["RUNTIME_DIRECTORY"] = self._runtime_directories[node.id]
        offset_seconds = -int(time.monotonic())
        self._boot_commands[node.id] = [
            "unshare",
            "--time",
            f"--monotonic={offset_seconds}",
            f"--boottime={offset_seconds}",
        ]

    def select(self, role: str | None = None, zone: str | None = None) -> list[Node]:
        return [node for node in self.nodes if (role is None or role in node.roles) and zone in (None, node.zone)]

    def list_zones(self) -> list[str]:
        return sorted({node.zone for node in self.nodes})

    def send_signal(self, nodes: Iterable[Node], number: signal.Signals) -> None:
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node.pid, number)

    def kill(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(nodes, number)
        wait_until("the killed nodes have exited", 30, lambda: not any(node.is_running() for node in nodes))
        for node in nodes:
            if child := self._children.pop(node.id, None):
                child.wait()

    def restart(self, nodes: list[Node]) -> None:
        """Runs each node's `command` from another directory, and does not wait for readiness."""
        for node in nodes:
            with self.get_restart_log(node).open("ab") as log:
                environment = os.environ | BUCKET_ENVIRONMENT | self.environments.get(node.id, {})
                command = self._boot_commands.get(node.id, []) + node.command
                child = subprocess.Popen(
                    command, cwd="/", env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            self._children[node.id] = child
            node.pid = child.pid

    def get_restart_log(self, node: Node) -> Path:
        return self._directory / f"{node.id}-restarted.log"

    def wait_until_ready(self, nodes: list[Node]) -> None:
        def are_ready() -> bool:
            return all(self._transport.call(node.http_url, "GET", "/readyz", timeout=2).status == 200 for node in nodes)

        wait_until(f"{[node.id for node in nodes]} are ready", 120, are_ready)

    def wipe(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            directory = Path(node.data_dir).resolve()
            shutil.rmtree(directory)
            directory.mkdir()

    def save_disks(self, nodes: list[Node]) -> None:
        """Copies each `data_dir` while its node is paused."""
        self.send_signal(nodes, signal.SIGSTOP)
        try:
            for node in nodes:
                shutil.copytree(node.data_dir, self._directory / f"{node.id}-saved")
        finally:
            self.send_signal(nodes, signal.SIGCONT)

    def restore_disks(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            shutil.rmtree(node.data_dir)
            shutil.move(self._directory / f"{node.id}-saved", node.data_dir)

    def run_command(self, *arguments: str) -> str:
        """Runs `labeljoin`, and returns its standard output."""
        command, environment = [str(self.launcher), *arguments], os.environ | BUCKET_ENVIRONMENT
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=900)
        if result.returncode != 0:
            raise CheckAbortedError(f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout

    def _run(self, action: str, *options: str) -> None:
        self.run_command("cluster", action, f"--data-dir={self._directory / 'cluster'}", *options)


def find_library(pattern: str, package: str) -> str:
    """Returns the path of a shared library for LD_PRELOAD."""
    for path in (*Path("/usr").glob(f"lib*/{pattern}"), *Path("/usr").glob(f"lib*/*/{pattern}")):
        return str(path)
    raise CheckAbortedError(f"{pattern} is not in /usr/lib; install {package}")
