"""Three network namespaces with a delay between them, and one for a caller that has no delay to any. Needs root."""

import mmap
import os
import struct
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from checks.client import wait_until

HOSTS = ("10.99.0.1", "10.99.0.2", "10.99.0.3")
SHIM_DIRECTORY = Path(__file__).parent / "shims"
DELAY_FILE_BYTES = 4096
SYNC_COUNT_OFFSET = 64 * 8

Process = subprocess.Popen[bytes]


@dataclass(frozen=True)
class Conditions:
    round_trip_ms: float
    sync_ms: float
    third_round_trip_ms: float = 0
    """If greater, the round trip to the third node."""

    @staticmethod
    def parse(text: str) -> "Conditions":
        return Conditions(*map(float, text.split(",")))


class DelayedNetwork:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._caller_namespace, *self._node_namespaces = (f"labeljoin-{os.getpid()}-{index}" for index in range(4))
        self._created_namespaces: list[str] = []
        self._processes: list[Process] = []
        self._delay_file = directory / "delays"
        self._delay_file.write_bytes(bytes(DELAY_FILE_BYTES))
        with self._delay_file.open("r+b") as file:
            self._values = mmap.mmap(file.fileno(), DELAY_FILE_BYTES)

    def start(self) -> None:
        delay_line = self._directory / "delay_line"
        _run_command("cc", "-O2", "-o", delay_line, SHIM_DIRECTORY / "delay_line.c")
        library = self._directory / "sync_delay.so"
        _run_command("cc", "-O2", "-shared", "-fPIC", "-o", library, SHIM_DIRECTORY / "sync_delay.c")
        for namespace in (self._caller_namespace, *self._node_namespaces):
            _run_command("ip", "netns", "add", namespace)
            self._created_namespaces.append(namespace)
            _configure_namespace(namespace, "link set lo up")
        # At a real-time priority, busy cores do not add to the delay.
        self.start_caller("delay-line", ["chrt", "--fifo", "10", str(delay_line), *self._node_namespaces])
        show_device = ["ip", "-n", self._node_namespaces[-1], "link", "show", "delay0"]
        wait_until("delay0 exists", 10, lambda: subprocess.run(show_device, capture_output=True).returncode == 0)
        for number, (namespace, host) in enumerate(zip(self._node_namespaces, HOSTS, strict=True), 1):
            _configure_namespace(
                self._caller_namespace,
                f"link add node{number} type veth peer name caller netns {namespace}",
                f"address add 10.99.{number}.1/24 dev node{number}",
                f"link set node{number} up",
                f"route add {host} via 10.99.{number}.2",
            )
            _configure_namespace(
                namespace,
                "link set delay0 mtu 60000 txqueuelen 10000 up",
                f"address add {host}/24 dev delay0",
                f"address add 10.99.{number}.2/24 dev caller",
                "link set caller up",
            )

    def set_conditions(self, conditions: Conditions) -> None:
        round_trips_ms = (conditions.round_trip_ms, conditions.round_trip_ms, conditions.third_round_trip_ms)
        delays_micros = (round(500 * milliseconds) for milliseconds in round_trips_ms)
        struct.pack_into("4q", self._values, 0, round(1000 * conditions.sync_ms), *delays_micros)

    def get_sync_count(self) -> int:
        return int(struct.unpack_from("q", self._values, SYNC_COUNT_OFFSET)[0])

    def start_node(self, index: int, command: Sequence[str], **variables: str) -> Process:
        """Starts a process at `HOSTS[index]`, whose syncs are delayed."""
        variables["LD_PRELOAD"] = str(self._directory / "sync_delay.so")
        return self._start_process(self._node_namespaces[index], f"n{index + 1}", command, variables)

    def start_caller(self, name: str, command: Sequence[str], **variables: str) -> Process:
        """Starts a process that writes to `NAME.log`."""
        return self._start_process(self._caller_namespace, name, command, variables)

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        for namespace in self._created_namespaces:
            _run_command("ip", "netns", "delete", namespace)

    def _start_process(self, namespace: str, name: str, command: Sequence[str], variables: dict[str, str]) -> Process:
        environment = os.environ | variables | {"DELAY_FILE": str(self._delay_file)}
        with (self._directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                ["nsenter", f"--net=/var/run/netns/{namespace}", *command], env=environment, stdout=log, stderr=log
            )
        self._processes.append(process)
        return process


def _configure_namespace(namespace: str, *commands: str) -> None:
    for command in commands:
        _run_command("ip", "-n", namespace, *command.split())


def _run_command(*command: str | Path) -> None:
    subprocess.run(command, check=True)
