#!/usr/bin/env python3
"""Generates past payments with 40 features as CSV and Parquet, and times `labeljoin payments import` on each.

Each import goes into three new nodes. Generating needs numpy and pyarrow.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

import numpy
import pyarrow
import pyarrow.csv
import pyarrow.parquet

DAY_SECONDS = 86_400
NUMBER_NAMES = [f"f{index}" for index in range(32)]
STRING_NAMES = [f"s{index}" for index in range(8)]


def list_aggregates() -> list[str]:
    """Returns 48 declarations: four functions over four windows, for the card, the device and the merchant."""
    other_keys = {"card_id": "merchant_id", "device_id": "card_id", "merchant_id": "card_id"}
    return [
        f"{{name: {key}_{function}_{window}, key: {key}, function: {function}, window: {window}{feature}}}"
        for key, other_key in other_keys.items()
        for function, feature in [
            ("count", ""),
            ("sum", ", feature: f0"),
            ("max", ", feature: f0"),
            ("distinct_count", f", feature: {other_key}"),
        ]
        for window in ("1m", "1h", "1d", "30d")
    ]


def generate_files(directory: Path, row_count: int, has_aggregates: bool) -> None:
    """Writes 70 days of payments that end 10 days ago, with 1% fraud and Zipf-distributed strings."""
    random = numpy.random.default_rng()
    times = (time.time() + DAY_SECONDS * numpy.linspace(-80, -10, row_count)).astype("int64").astype("datetime64[s]")
    is_fraud = random.random(row_count) < 0.01

    def draw_strings(value_count: int) -> pyarrow.Array:
        return pyarrow.array([f"v{value}" for value in (value_count ** random.random(row_count)).astype(int)])

    columns = {
        "request_id": [random.bytes(18).hex() for _ in range(row_count)],
        "event_time": times,
        "merchant_id": draw_strings(100_000),
        **{name: random.lognormal(4, 1, row_count).round(2).astype("f4") for name in NUMBER_NAMES[:10]},
        **{name: random.integers(0, 31, row_count).astype("f4") for name in NUMBER_NAMES[10:]},
        **{name: draw_strings(10 ** (1 + index % 4)) for index, name in enumerate(STRING_NAMES)},
        "label": is_fraud.astype("int8"),
        "label_time": pyarrow.array(times + numpy.timedelta64(3, "D"), mask=~is_fraud),
    }
    key_counts = {"card_id": row_count // 4, "device_id": row_count // 10} if has_aggregates else {}
    for name, key_count in key_counts.items():
        columns[name] = pyarrow.array(random.integers(0, key_count, row_count)).cast(pyarrow.string())
    directory.mkdir(parents=True)
    table = pyarrow.table(columns)
    pyarrow.csv.write_csv(table, directory / "payments.csv", pyarrow.csv.WriteOptions(quoting_style="none"))
    pyarrow.parquet.write_table(table, directory / "payments.parquet")
    features = [f"{{name: {name}, type: float32}}" for name in NUMBER_NAMES]
    features += [f"{{name: {name}, type: string}}" for name in STRING_NAMES]
    features += [f"{{name: {name}, type: string, log_only: true}}" for name in key_counts]
    config = f"features: [{', '.join(features)}]\nlabel_sources: [{{name: issuer}}]\n"
    if has_aggregates:
        config += f"aggregates: [{', '.join(list_aggregates())}]\n"
    (directory / "config.yaml").write_text(config)


def measure_import(launcher: Path, path: Path, port: int) -> float:
    """Returns the seconds of the whole command, which include its start and its check of every row."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = [f"--data-dir={directory}/cluster"]
        options = [f"--config={path.parent / 'config.yaml'}", f"--base-port={port}"]
        try:
            subprocess.run([launcher, "cluster", "start", *cluster, *options], check=True, capture_output=True)
            start = time.monotonic()
            arguments = [path, "--source=issuer", f"--url=http://127.0.0.1:{port}"]
            subprocess.run([launcher, "payments", "import", *arguments], check=True, capture_output=True)
            return time.monotonic() - start
        finally:
            subprocess.run([launcher, "cluster", "stop", *cluster], check=False, capture_output=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the files; they are generated if it does not exist")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--aggregates", action="store_true", help="generate cards, devices and 48 aggregates")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin" / "labeljoin")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    if not arguments.directory.exists():
        generate_files(arguments.directory, arguments.rows, arguments.aggregates)
    row_count = pyarrow.parquet.read_metadata(arguments.directory / "payments.parquet").num_rows
    for name in ("payments.csv", "payments.parquet"):
        seconds = measure_import(arguments.launcher.resolve(), arguments.directory / name, arguments.base_port)
        print(f"{name}: {row_count} rows in {seconds:.1f} s, {row_count / seconds:.0f} rows/s")


if __name__ == "__main__":
    main()
