"""Trains LightGBM on the file of `labeljoin examples export --window newest --for-training`.

Usage: train.py EXAMPLES.parquet MODEL.txt
"""

import sys
from pathlib import Path

import lightgbm
import pandas as pd

MIN_CATEGORY_ROW_COUNT = 100
TREE_COUNT = 200
PARAMETERS = {
    "objective": "binary",
    "learning_rate": 0.05,
    "num_leaves": 15,
    "min_sum_hessian_in_leaf": 3,
    "verbose": -1,
}


def select_features(examples: pd.DataFrame) -> pd.DataFrame:
    """Returns the columns that an imported model may read, with each rare string as a missing value."""
    features = examples.filter(regex="^(feature_|derived_|merchant_id$)").copy()
    for name, values in features.items():
        if pd.api.types.infer_dtype(values) == "string":
            row_counts = values.value_counts()
            # LightGBM's file grows with the highest code of each split, so frequent values get the low codes.
            categories = row_counts.index[row_counts >= MIN_CATEGORY_ROW_COUNT]
            features[name] = pd.Categorical(values.where(values.isin(categories)), categories)
        else:
            features[name] = values.astype("float64")
    return features.dropna(axis="columns", how="all")


def compute_weights(examples: pd.DataFrame) -> "pd.Series[float]":
    """Declined payments weigh 0, and explored ones stand for them. A recent label 0 counts by its exposure."""
    maturity = examples["exposure"].where(examples["label"] == 0, 1)
    is_observed = examples["weight"].eq(1) & examples["decision"].ne("decline")
    return (is_observed * maturity / examples["approve_probability"].replace(0, 1).fillna(1)).astype("float64")


def train_model(examples_path: Path, model_path: Path) -> None:
    examples = pd.read_parquet(examples_path)
    dataset = lightgbm.Dataset(select_features(examples), examples["label"], weight=compute_weights(examples))
    lightgbm.train(PARAMETERS, dataset, TREE_COUNT).save_model(model_path)


if __name__ == "__main__":
    train_model(Path(sys.argv[1]), Path(sys.argv[2]))
