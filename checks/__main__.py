"""The command line: `python3 -m checks --help`."""

import argparse
import gc
import math
import shutil
import sys
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from checks.client import CheckAbortedError, Client
from checks.cluster import LocalCluster
from checks.grpc_transport import SCHEME
from checks.scenarios.catalog import LOAD_CONFIG, SCENARIOS
from checks.scenarios.remote import check_token_required, run_remote
from checks.session import Report, Session
from checks.transport import Transport

LAUNCHER = Path(__file__).parent.parent / "bin" / "labeljoin"
LOCAL_SKEW_SECONDS = 0.02
REMOTE_SKEW_SECONDS = 0.25


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks", description="Checks labeljoin's promises.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="keeps the files of failed scenarios; default: temporary")
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="runs each scenario on a new cluster on this machine")
    local.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"default: all of {', '.join(SCENARIOS)}")
    local.add_argument("--launcher", type=Path, default=LAUNCHER)
    local.add_argument(
        "--previous-launcher", type=Path, help="bin/labeljoin of the release that `upgrade-*` starts from"
    )
    local.add_argument("--base-port", type=int, default=7600, help="the first of 240 free ports")
    commands.add_parser("print-config", help="prints the configuration that `remote` needs")
    remote = commands.add_parser("remote", help="loads and checks a new cluster, whose faults you inject")
    remote.add_argument("--url", action="append", required=True, help="a scorer; repeat for each")
    remote.add_argument("--grpc-address", action="append", default=[], help="a scorer's HOST:PORT; repeat for each")
    remote.add_argument("--token-file", type=Path, help="a token with every scope")
    remote.add_argument("--ca-file", type=Path)
    remote.add_argument("--seconds", type=int, default=300, help="the duration of the load; end all faults before it")
    remote.add_argument("--rate", type=int, default=50, help="payments per second")
    remote.add_argument("--partitions", action="store_true", help="allows a cut-off scorer an earlier model version")
    remote.add_argument(
        "--partition-file",
        type=Path,
        help="allows that only in the periods of this file, which is read after the load: Unix times, in pairs",
    )
    arguments = parser.parse_args()
    if unknown := set(getattr(arguments, "scenarios", [])) - set(SCENARIOS):
        parser.error(f"unknown scenarios {sorted(unknown)}; choose from {', '.join(SCENARIOS)}")
    if arguments.command == "local" and not arguments.previous_launcher:
        if upgrades := [name for name in arguments.scenarios if SCENARIOS[name].is_upgrade]:
            parser.error(f"{upgrades} need --previous-launcher")
        if not arguments.scenarios:
            print("skipping the upgrade scenarios, which need --previous-launcher")
            arguments.scenarios = [name for name, scenario in SCENARIOS.items() if not scenario.is_upgrade]
    return arguments


def run_reported(
    name: str, directory: Path, run: Callable[[Report], None], expected_violations: Sequence[str] = ()
) -> bool:
    # A full collection stops every client thread, which would count as the cluster's latency.
    gc.disable()
    gc.collect()
    report = Report(name)
    try:
        run(report)
    except CheckAbortedError as error:
        # A failure to stop the cluster or the traffic must not hide the errors that preceded it.
        earlier, cause = "", error.__context__
        while cause:
            earlier, cause = f"{earlier}; it followed {cause!r}", cause.__context__
        report.add_violation("aborted", f"{error}{earlier}")
    if expected_violations:
        if not report.violation_counts.keys() & expected_violations:
            report.log(f"FAILED: none of {expected_violations} detected the planted fault; files are in {directory}")
            return False
    elif report.violation_counts:
        report.log(f"FAILED {dict(report.violation_counts)}; files are in {directory}")
        return False
    shutil.rmtree(directory)
    report.log("passed")
    return True


def check_local_cluster(name: str, arguments: argparse.Namespace, directory: Path) -> bool:
    scenario = SCENARIOS[name]

    def run(report: Report) -> None:
        launcher = arguments.launcher.resolve()
        first_launcher = arguments.previous_launcher.resolve() if scenario.is_upgrade else launcher
        cluster = LocalCluster(first_launcher, directory, scenario.config, scenario.node_count, arguments.base_port)
        try:
            cluster.start()
            urls = [node.http_url for node in cluster.select("scorer")]
            grpc_urls = [node.grpc_url for node in cluster.select("scorer") if scenario.rotates_protocols]
            client = Client(scenario.config, urls, grpc_urls, Transport(), LOCAL_SKEW_SECONDS)
            scenario.run(Session(report, client, cluster, directory, arguments.seed, launcher))
            if exited := [node.id for node in cluster.nodes if not node.is_running()]:
                report.add_violation("nodes stay up", f"{exited} exited")
        finally:
            cluster.close()
        if running := [node.id for node in cluster.nodes if node.is_running()]:
            report.add_violation("cluster stop ends every node", f"{running} are running")

    return run_reported(name, directory, run, scenario.expected_violations)


def check_remote_cluster(arguments: argparse.Namespace, directory: Path) -> bool:
    def run(report: Report) -> None:
        directory.mkdir(parents=True)
        token = arguments.token_file.read_text().strip() if arguments.token_file else None
        grpc_urls = [SCHEME + address for address in arguments.grpc_address]
        client = Client(LOAD_CONFIG, arguments.url, grpc_urls, Transport(token, arguments.ca_file), REMOTE_SKEW_SECONDS)
        if arguments.partitions:
            client.history.cut_off_periods.append((0, math.inf))
        session = Session(report, client, None, directory, arguments.seed, LAUNCHER)
        if token:
            check_token_required(session, Transport(None, arguments.ca_file))
        run_remote(session, arguments.seconds, arguments.rate, arguments.partition_file)

    return run_reported("remote", directory, run)


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "print-config":
        print(LOAD_CONFIG.format_yaml(), end="")
        return 0
    output_directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="labeljoin-checks-"))).resolve()
    if arguments.command == "remote":
        results = [check_remote_cluster(arguments, output_directory / "remote")]
    else:
        names = arguments.scenarios or SCENARIOS
        results = [check_local_cluster(name, arguments, output_directory / name) for name in names]
    if all(results) and not arguments.output_directory:
        output_directory.rmdir()
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
