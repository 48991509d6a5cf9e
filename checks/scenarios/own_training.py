"""The loop of docs/own-models.md: export, train with LightGBM, stage, compare, promote and explain."""

import math
import subprocess
import sys
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd

from checks.client import wait_until
from checks.history import Payment
from checks.session import Session
from checks.values import DAY, Json, format_time

TRAINING_SCRIPT = Path(__file__).parents[2] / "examples" / "training" / "train.py"
PAYMENT_COUNT = 40_000
HISTORY_DAY_COUNT = 50
MEAN_DELAY_DAYS = 5
TIMEOUT_SECONDS = 300


def run_training_loop(session: Session) -> None:
    history = import_history(session)
    examples_path, model_path = session.directory / "examples.parquet", session.directory / "model.txt"
    run_command(session, "examples", "export", "--window=newest", "--for-training", f"--output={examples_path}")
    examples = pd.read_parquet(examples_path)
    check_export(session, examples, history)

    subprocess.run([sys.executable, TRAINING_SCRIPT, examples_path, model_path], check=True)
    run_command(session, "models", "import", str(model_path), "--stage=own")
    session.expect("a staged model is not pinned", session.client.get_status().get("pinned_version") is None)
    session.report.log(run_command(session, "quality", "--model=served", "--model=own"))
    booster = lightgbm.Booster(model_file=model_path)
    level = np.mean(booster.predict(select_inputs(booster, examples))) / history["probability"].mean()
    session.report.log(f"the mean score is {level:.3f} of the true fraud rate")
    session.expect("the weights correct for late labels", 0.88 < level < 1.12, level)
    run_command(session, "models", "promote", "own")
    check_served_model(session, booster)

    check_inverted_model(session, examples)
    wait_until("the learner has a candidate", TIMEOUT_SECONDS, lambda: "learner" in list_candidates(session))
    run_command(session, "models", "promote", "learner")
    wait_until("the pin has ended", TIMEOUT_SECONDS, lambda: session.client.get_status().get("pinned_version") is None)


def run_command(session: Session, *arguments: str) -> str:
    return session.cluster.run_command(*arguments, f"--url={session.cluster.nodes[0].http_url}")


def list_candidates(session: Session) -> list[str]:
    return [candidate["name"] for candidate in session.client.fetch("/v1/candidates").parse_json()["candidates"]]


def import_history(session: Session) -> pd.DataFrame:
    """Fraud rises with the amount, in one country, and at every tenth merchant."""
    random, now = np.random.default_rng(session.seed), session.client.get_now()
    times = random.integers(now - HISTORY_DAY_COUNT * DAY, now - DAY // 12, PAYMENT_COUNT)
    merchants, countries = random.integers(50, size=PAYMENT_COUNT), random.integers(8, size=PAYMENT_COUNT)
    log_amounts = random.normal(size=PAYMENT_COUNT)
    log_odds = -4.5 + log_amounts + 1.5 * (countries == 0) + 2 * (merchants % 10 == 0)
    label_times = times + (random.exponential(MEAN_DELAY_DAYS, PAYMENT_COUNT).clip(max=29) * DAY).astype(int)
    probabilities = 1 / (1 + np.exp(-log_odds))
    is_reported = (random.random(PAYMENT_COUNT) < probabilities) & (label_times <= now)
    history = pd.DataFrame(
        {
            "request_id": [f"history-{index}" for index in range(PAYMENT_COUNT)],
            "event_time": pd.to_datetime(times, unit="ms", utc=True),
            "merchant_id": [f"merchant-{index}" for index in merchants],
            "amount": np.exp(3 + log_amounts).astype("float32"),
            "country": [f"country-{index}" for index in countries],
            "present": random.choice(np.array([True, False, None]), PAYMENT_COUNT),
            "card_id": [f"card-{index}" for index in range(PAYMENT_COUNT)],
            "label": pd.Series("fraud", range(PAYMENT_COUNT)).where(is_reported),
            "label_time": pd.Series(pd.to_datetime(label_times, unit="ms", utc=True)).where(is_reported),
        }
    )
    path = session.directory / "history.parquet"
    history.to_parquet(path)
    run_command(session, "features", "add", "card_id", "string", "--log-only")
    run_command(session, "payments", "import", str(path), "--source=issuer", f"--watermark={format_time(now)}")
    session.client.flush()
    return history.assign(probability=probabilities)


def check_export(session: Session, examples: pd.DataFrame, history: pd.DataFrame) -> None:
    session.expect_equal("each payment is exported once", sorted(examples.request_id), sorted(history.request_id))
    session.expect("a log-only feature is left out", "feature_card_id" not in examples, list(examples))
    changes_path = session.directory / "changes.parquet"
    run_command(
        session, "examples", "export", "--after-cut=0", f"--cut={examples.cut.max()}", f"--output={changes_path}"
    )
    changes = pd.read_parquet(changes_path)
    changes["order"] = changes["window"].map(session.config.windows.index)
    newest = changes.sort_values(["order", "revision"]).groupby("request_id")[["window", "label"]].last()
    exported = examples.set_index("request_id").sort_index()[["window", "label"]]
    session.expect("each example is the change feed's of the longest window", exported.equals(newest))
    exposures = examples.groupby("window")["exposure"].max().to_dict()
    for window, day_count in {"1d": 1, "7d": 7, "30d": math.inf}.items():
        expected = 1 - math.exp(-day_count / MEAN_DELAY_DAYS)
        session.expect(f"the exposure of {window} is {expected}", abs(exposures[window] - expected) < 0.07, exposures)


def check_served_model(session: Session, booster: lightgbm.Booster) -> None:
    """Compares the scores and the explanations of new payments with LightGBM's, on their exported records."""
    version = session.client.list_manifests()[-1]["version"]
    wait_until("it serves", TIMEOUT_SECONDS, lambda: session.client.get_status()["model_version"] == version)
    now = session.client.get_now() + 1000
    for index in range(20):
        features: Json = {"amount": 4.0 * index, "country": f"country-{index % 9}", "present": index % 2 == 0}
        session.client.score(Payment(f"live-{index}", now, f"merchant-{5 * index}", features))
    session.client.flush()
    for index in range(20):
        explanation = session.client.fetch(f"/v1/predictions/live-{index}/explanation").parse_json()
        records = session.client.fetch(f"/v1/predictions/live-{index}").parse_json()["records"]
        record = next(record for record in records if record["score"] == explanation["score"])
        session.expect_equal("the promoted version scores", explanation["model_version"], version)
        *terms, base = np.asarray(booster.predict(create_row(booster, record), pred_contrib=True))[0]
        expected = {
            name.removeprefix("feature_").removeprefix("derived_"): term
            for name, term in zip(booster.feature_name(), terms, strict=True)
        }
        errors = [abs(explanation["contributions"].get(name, 0) - term) for name, term in expected.items()]
        errors += [abs(explanation["base_logit"] - base), abs(record["score"] - 1 / (1 + math.exp(-base - sum(terms))))]
        session.expect("the score and its explanation are LightGBM's", max(errors) < 1e-5, (explanation, expected))


def create_row(booster: lightgbm.Booster, record: Json) -> pd.DataFrame:
    values = {f"feature_{name}": value for name, value in record["features"].items()}
    values |= {f"derived_{name}": value for name, value in record["derived_features"].items()}
    return select_inputs(booster, pd.DataFrame([values | {"merchant_id": record["merchant_id"]}]))


def select_inputs(booster: lightgbm.Booster, rows: pd.DataFrame) -> pd.DataFrame:
    names, string_names = booster.feature_name(), ("merchant_id", "feature_country")
    return rows.reindex(columns=names).astype(
        {name: "category" if name in string_names else "float64" for name in names}
    )


def check_inverted_model(session: Session, examples: pd.DataFrame) -> None:
    path = session.directory / "inverted.txt"
    dataset = lightgbm.Dataset(examples[["feature_amount"]], 1 - examples["label"])
    lightgbm.train({"objective": "binary", "verbose": -1}, dataset, 10).save_model(path)
    run_command(session, "models", "import", str(path), "--stage=inverted")
    reply = session.client.call("POST", "/v1/admin/candidates/inverted/promote", {})
    for cause in ("level", "ranking"):
        session.expect_error("a model with inverted labels is refused", reply, 409, cause)
    run_command(session, "models", "import", str(path), "--force")
    run_command(session, "models", "delete", "inverted")
    session.expect("a deleted candidate is gone", "inverted" not in list_candidates(session))
