"""Measures the latency of gateways on three nodes, at given peer round trips and fsync times.

Run it as root: `python3 -m checks.commit_latency --help`. The conditions take turns within one audited `bench` run, so
all of them see the same machine. The data is on tmpfs, and the caller's own round trip has no delay.
"""

import argparse
import contextlib
import csv
import re
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from checks.client import CheckAbortedError, wait_until
from checks.delayed_network import HOSTS, Conditions, DelayedNetwork, Process

LAUNCHER = Path(__file__).parent.parent / "bin" / "labeljoin"
THREAD_NAMES = ("client", "peer-scoring", "log-commit")
LEAD_SECONDS = 8
FAULT_SECONDS = 10
RETURN_SECONDS = 25
LATE_MICROS = 25_000
PHASE_SECONDS = 4
"""The first second of a phase is not measured, since the nodes adapt in it."""


@dataclass
class Measurement:
    second_indexes: list[int] = field(default_factory=list)
    counters: Counter[str] = field(default_factory=Counter)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks.commit_latency", description=__doc__)
    parser.add_argument(
        "conditions",
        nargs="*",
        type=Conditions.parse,
        default=[Conditions(0, 0.3), Conditions(2, 1), Conditions(2, 1, 60)],
        metavar="ROUND_TRIP_MS,FSYNC_MS[,THIRD_ROUND_TRIP_MS]",
        help="default: 0,0.3 2,1 2,1,60",
    )
    parser.add_argument("--launcher", type=Path, default=LAUNCHER)
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--rounds", type=int, default=3, help="the phases of each condition")
    parser.add_argument("--warmup-seconds", type=int, default=60)
    parser.add_argument("--speed", type=int, default=2000, help="the cluster clock's speed; a lower one trains less")
    parser.add_argument("--fault", choices=("kill", "pause"), help="of the second node, at the end; it returns")
    parser.add_argument("--node-cpus", nargs=len(HOSTS), metavar="LIST", help="each node's CPUs, as for taskset")
    parser.add_argument("--bench-cpus", metavar="LIST")
    parser.add_argument("--node-options", default="-Xmx3g", help="the nodes' JVM options")
    parser.add_argument("--bench-option", action="append", default=[], help="a further option of `bench`; repeatable")
    parser.add_argument("--base-port", type=int, default=7600)
    return parser.parse_args()


def start_node(network: DelayedNetwork, directory: Path, arguments: argparse.Namespace, index: int) -> Process:
    command = ["taskset", "--cpu-list", arguments.node_cpus[index]] if arguments.node_cpus else []
    command += [str(arguments.launcher), "node", "--insecure", f"--data-dir={directory}/n{index + 1}"]
    command.append(f"--identity={directory}/cluster/identities/n{index + 1}")
    return network.start_node(index, command, LABELJOIN_JAVA_OPTIONS=arguments.node_options)


def start_cluster(network: DelayedNetwork, directory: Path, arguments: argparse.Namespace) -> list[Process]:
    launcher, port = str(arguments.launcher), arguments.base_port
    config, topology, cluster = directory / "config.yaml", directory / "topology.yaml", directory / "cluster"
    config.write_bytes(subprocess.check_output([launcher, "bench", "--print-config", f"--speed={arguments.speed}"]))
    entries = (f"{{id: n{n}, zone: z{n}, host: {host}, base_port: {port}}}" for n, host in enumerate(HOSTS, 1))
    topology.write_text(f"nodes: [{', '.join(entries)}]\n")
    subprocess.check_output(
        [launcher, "init", "--insecure", f"--config={config}", f"--topology={topology}", f"--output={cluster}"]
    )
    nodes = [start_node(network, directory, arguments, index) for index in range(len(HOSTS))]
    for host in HOSTS:
        command = ["curl", "--fail", "--noproxy", "*", "--retry", "90", "--retry-delay", "1", "--retry-all-errors"]
        if network.start_caller("curl", [*command, f"http://{host}:{port}/v1/status"]).wait() != 0:
            raise CheckAbortedError(f"the node at {host} has no status; see {directory}")
    return nodes


def start_bench(network: DelayedNetwork, directory: Path, arguments: argparse.Namespace) -> Process:
    seconds = LEAD_SECONDS + PHASE_SECONDS * len(arguments.conditions) * arguments.rounds + 1
    seconds += FAULT_SECONDS + RETURN_SECONDS if arguments.fault else 0
    command = [
        *(("taskset", "--cpu-list", arguments.bench_cpus) if arguments.bench_cpus else ()),
        *(str(arguments.launcher), "bench", "--protocol=grpc-unary", "--pending=0", "--audit-examples=20000"),
        "--url=" + ",".join(f"http://{host}:{arguments.base_port}" for host in HOSTS),
        *(f"--rate={arguments.rate}", f"--warmup-seconds={arguments.warmup_seconds}", f"--seconds={seconds}"),
        *(f"--latency-file={directory}/latency.csv", *arguments.bench_option),
    ]
    return network.start_caller("bench", command, LABELJOIN_JAVA_OPTIONS="-Xmx3g")


def read_counters(network: DelayedNetwork, nodes: list[Process]) -> Counter[str]:
    """Returns the time, the number of syncs, and the CPU time of each of `THREAD_NAMES`. Times are in nanoseconds."""
    counters = Counter({"time": time.monotonic_ns(), "syncs": network.get_sync_count()})
    for task in (task for node in nodes for task in Path(f"/proc/{node.pid}/task").iterdir()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if name := re.match("|".join(THREAD_NAMES), (task / "comm").read_text()):
                counters[name[0]] += int((task / "schedstat").read_text().split()[0])
    return counters


def run_phases(
    network: DelayedNetwork, directory: Path, arguments: argparse.Namespace
) -> dict[Conditions, Measurement]:
    nodes = start_cluster(network, directory, arguments)
    bench, log = start_bench(network, directory, arguments), directory / "bench.log"
    wait_until("bench measures", 300, lambda: bench.poll() is not None or re.search(r"second +2:", log.read_text()))
    start_time = time.monotonic() - 2
    measurements: dict[Conditions, Measurement] = defaultdict(Measurement)
    for index, conditions in enumerate(arguments.conditions * arguments.rounds):
        if bench.poll() is not None:
            break
        first_second = LEAD_SECONDS + PHASE_SECONDS * index
        sleep_until(start_time + first_second)
        network.set_conditions(conditions)
        sleep_until(start_time + first_second + 1)
        measurement = measurements[conditions]
        measurement.counters.subtract(read_counters(network, nodes))
        sleep_until(start_time + first_second + PHASE_SECONDS - 0.1)
        measurement.counters.update(read_counters(network, nodes))
        measurement.second_indexes += range(first_second + 1, first_second + PHASE_SECONDS)
    network.set_conditions(arguments.conditions[0])
    if arguments.fault:
        nodes[1].send_signal(signal.SIGKILL if arguments.fault == "kill" else signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        if arguments.fault == "kill":
            start_node(network, directory, arguments, 1)
        else:
            nodes[1].send_signal(signal.SIGCONT)
    if bench.wait() != 0:
        raise CheckAbortedError(f"bench exited with {bench.returncode}; see {log}")
    return measurements


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def read_histograms(path: Path) -> list[Counter[int]]:
    """Returns the request counts by latency in microseconds, for each second."""
    histograms: dict[int, Counter[int]] = defaultdict(Counter)
    with path.open() as file:
        for row in csv.DictReader(file):
            histograms[int(row["second"])][int(row["latency_micros"])] += int(row["count"])
    return [histograms[second] for second in sorted(histograms)]


def compute_percentile_ms(histogram: Counter[int], share: float) -> float:
    latencies = sorted(histogram.elements())
    return latencies[int(share * len(latencies))] / 1000


def print_table(measurements: dict[Conditions, Measurement], histograms: list[Counter[int]], rate: int) -> None:
    print("Percentiles are the median and maximum over the seconds. CPU time is in µs a call, over all nodes.")
    print("| Round trip, fsync, third round trip, ms | p50, ms | p99, ms | Syncs/s |", " | ".join(THREAD_NAMES), "|")
    for conditions, measurement in measurements.items():
        cells = [f"{conditions.round_trip_ms:g}, {conditions.sync_ms:g}, {conditions.third_round_trip_ms:g}"]
        for share in (0.5, 0.99):
            values = [compute_percentile_ms(histograms[index], share) for index in measurement.second_indexes]
            cells.append(f"{statistics.median(values):.1f}, {max(values):.1f}")
        seconds = measurement.counters["time"] / 1e9
        cells.append(f"{measurement.counters['syncs'] / seconds:.0f}")
        cells += [f"{measurement.counters[name] / 1000 / seconds / rate:.1f}" for name in THREAD_NAMES]
        print("|", " | ".join(cells), "|")


def print_fault(histograms: list[Counter[int]]) -> None:
    late_count = sum(count for counts in histograms for micros, count in counts.items() if micros > LATE_MICROS)
    percentiles = " ".join(f"{compute_percentile_ms(counts, 0.99):.0f}" for counts in histograms)
    print(f"The fault and return made {late_count} requests late. The p99 of each second, in ms: {percentiles}")


def main() -> None:
    """Keeps the logs and data of a run that fails."""
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="labeljoin-latency-", dir="/dev/shm"))
    with contextlib.closing(DelayedNetwork(directory)) as network:
        network.start()
        network.set_conditions(arguments.conditions[0])
        measurements = run_phases(network, directory, arguments)
    histograms = read_histograms(directory / "latency.csv")
    print_table(measurements, histograms, arguments.rate)
    if arguments.fault:
        print_fault(histograms[-(FAULT_SECONDS + RETURN_SECONDS + 2) :])
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
