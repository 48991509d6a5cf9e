"""Times LightGBM's own predictor on one thread, and compares its scores with labeljoin's.

Usage: lightgbm_rate.py DIRECTORY, after `bin/benchmark forest network DIRECTORY`.
It needs the packages lightgbm and numpy.
"""

import csv
import sys
import time
from pathlib import Path

import lightgbm
import numpy


def main() -> None:
    directory = Path(sys.argv[1])
    booster = lightgbm.Booster(model_file=directory / "model.txt")
    with (directory / "rows.csv").open() as file:
        rows = list(csv.reader(file))[1:]
    category_lists = iter(booster.pandas_categorical or [])
    columns = []
    for values in zip(*rows, strict=True):
        if values[0].islower() and values[0].isalpha():
            codes = {name: code for code, name in enumerate(next(category_lists))}
            columns.append([codes[value] for value in values])
        else:
            columns.append([float(value) for value in values])
    table = numpy.array(columns, dtype=numpy.float32).T
    inputs = numpy.ascontiguousarray(table[:, :-1])
    # One large call has the least overhead of Python for each row.
    for _ in range(3):
        start_seconds = time.process_time()
        scores = booster.predict(inputs, num_threads=1)
        micros = 1e6 * (time.process_time() - start_seconds) / len(rows)
        print(f"{len(rows)} rows a call: {micros:.2f} µs a row")
    print(f"largest relative difference: {numpy.max(numpy.abs(table[:, -1] / scores - 1)):.1e}")


if __name__ == "__main__":
    main()
