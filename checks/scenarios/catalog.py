"""Each scenario's name, configuration and cluster size."""

from collections.abc import Callable
from dataclasses import dataclass, replace

from checks.config import Aggregate, Config, Source
from checks.scenarios import (
    aggregate_faults,
    aggregates,
    aliases,
    backup,
    bulk,
    calibration,
    clocks,
    cold_storage,
    disk_calls,
    disks,
    faults,
    label_feeds,
    late_attempts,
    latency,
    learning,
    one_way,
    operations,
    overload,
    paused_feed,
    rolling,
    upgrade,
)
from checks.scenarios.change_shards import run_change_shards
from checks.scenarios.expiry import run_expiry
from checks.scenarios.grpc_api import run_grpc
from checks.scenarios.idle import run_idle_faults
from checks.scenarios.inputs import run_inputs
from checks.scenarios.semantics import run_semantics
from checks.scenarios.steady import run_steady
from checks.session import Session
from checks.values import DAY


@dataclass(frozen=True)
class Scenario:
    run: Callable[[Session], None]
    config: Config
    node_count: int = 3
    rotates_protocols: bool = True
    """Whether the client sends calls over gRPC as well as HTTP."""
    is_upgrade: bool = False
    """Whether the previous release creates the cluster."""
    expected_violations: tuple[str, ...] = ()
    """If set, the scenario plants a fault, and passes only if one of these checks detects it."""


LOAD_CONFIG = Config(
    speed=3600,
    sources=(Source("customer", 2), Source("issuer", 2, "1h"), Source("chargeback", 1, "6h")),
    windows=("1h", "6h", "1d"),
)

BULK_CONFIG = Config(speed=720, windows=("1d", "7d"))
IDLE_CONFIG = Config(speed=1, sources=(Source("issuer", 1, "1h"),), windows=("1h", "1d"))
PAUSED_FEED_CONFIG = Config(speed=86_400, sources=paused_feed.SOURCES, windows=paused_feed.WINDOWS, retention="3650d")
LEARNING_CONFIG = Config(speed=43_200, sources=learning.SOURCES)
CALIBRATION_CONFIG = Config(speed=86_400, windows=calibration.WINDOWS, retention="3650d")
OWN_TRAINING_CONFIG = Config(
    speed=1,
    sources=(Source("issuer", 1),),
    windows=("1h", "1d", "7d", "30d"),
    interval="5s",
    aggregates=(Aggregate("merchant_count_1d", "merchant_id", "count", "1d"),),
)

run_process_faults = faults.create_fault_run(
    [faults.kill_nodes, faults.pause_nodes, faults.pause_briefly, faults.leave_one_zone, faults.kill_everything]
)
run_disk_faults = faults.create_fault_run([faults.lose_zones_in_turn, faults.restore_older_disks])
run_damage = faults.create_fault_run([faults.damage_one_zone, faults.lose_zone_in_total_crash])
run_only_scorers = faults.create_fault_run([faults.pause_all_but_scorers, faults.leave_only_scorers])
run_crashes = faults.create_fault_run([faults.crash_randomly])
run_full_disks = disks.create_volume_run(
    [disks.fill_each_zone, disks.fill_every_disk, disks.lose_zone_beside_full_disks]
)
run_stalled_disks = disks.create_volume_run([disks.stall_each_zone])
run_hung_disks = disk_calls.create_shim_run([disk_calls.hang_each_duty])
run_power_loss = disks.create_volume_run([disks.cut_power_repeatedly, disks.lose_zone_in_power_loss])

run_failover = faults.create_fault_run([latency.fail_over_joiners, latency.fail_over_trainers])
run_operations = faults.create_fault_run(
    [operations.add_feature, rolling.restart_node_by_node, operations.roll_back_model]
)
run_rolling_upgrade = faults.create_fault_run([rolling.upgrade_node_by_node])
run_membership = faults.create_fault_run([operations.replace_nodes])
run_bulk = bulk.create_bulk_run(
    [bulk.wait_until_checkpointed, bulk.crash_every_node, bulk.wipe_zone, bulk.crash_every_node]
)
run_bulk_upgrade = bulk.create_bulk_run(
    [bulk.wait_until_checkpointed, upgrade.upgrade_after_crash, bulk.wipe_zone, bulk.crash_every_node]
)


def run_own_training(session: Session) -> None:
    # No other scenario needs LightGBM and pandas.
    from checks.scenarios import own_training

    own_training.run_training_loop(session)


def create_upgrade(node_count: int, *upgrade_steps: faults.Step) -> Scenario:
    steps = [upgrade.write_history, *upgrade_steps, upgrade.reproduce_versions, bulk.wipe_zone]
    return Scenario(faults.create_fault_run(steps), LOAD_CONFIG, node_count, is_upgrade=True)


SCENARIOS = {
    "inputs": Scenario(run_inputs, Config(extra_feature_count=1995), rotates_protocols=False),
    "semantics-speed-1": Scenario(run_semantics, Config(speed=1, interval="5s")),
    "semantics-speed-720": Scenario(run_semantics, Config(speed=720), node_count=9),
    "semantics-speed-86400": Scenario(run_semantics, Config(speed=86_400, retention="3650d")),
    "late-attempts": Scenario(late_attempts.run_late_attempts, late_attempts.CONFIG),
    "grpc": Scenario(run_grpc, Config(speed=720)),
    "expiry": Scenario(run_expiry, Config(speed=86_400, windows=("1h", "1d"), retention="20d")),
    "paused-feed-live": Scenario(paused_feed.create_paused_feed_run(0), PAUSED_FEED_CONFIG),
    "paused-feed-backfill": Scenario(
        paused_feed.create_paused_feed_run(-80 * DAY), replace(PAUSED_FEED_CONFIG, speed=720)
    ),
    "calibration-live": Scenario(calibration.create_calibration_run(0), CALIBRATION_CONFIG),
    "calibration-backfill": Scenario(
        calibration.create_calibration_run(-60 * DAY), replace(CALIBRATION_CONFIG, speed=720)
    ),
    "cold-start": Scenario(learning.run_cold_start, replace(LEARNING_CONFIG, speed=5400)),
    "slow-reversals": Scenario(learning.run_slow_reversals, LEARNING_CONFIG),
    "blocked-attack": Scenario(learning.run_blocked_attack, LEARNING_CONFIG),
    **{
        f"feed-{name}": Scenario(label_feeds.create_feed_run(misbehavior), label_feeds.CONFIG)
        for name, misbehavior in label_feeds.MISBEHAVIORS.items()
    },
    "steady": Scenario(run_steady, LOAD_CONFIG),
    "short-faults": Scenario(
        faults.create_fault_run([faults.kill_nodes, faults.pause_nodes, faults.kill_everything]), LOAD_CONFIG
    ),
    "process-faults-3": Scenario(run_process_faults, LOAD_CONFIG),
    "process-faults-9": Scenario(run_process_faults, LOAD_CONFIG, node_count=9),
    "process-faults-24": Scenario(
        faults.create_fault_run([faults.kill_nodes, faults.pause_nodes, bulk.wipe_zone]), LOAD_CONFIG, node_count=24
    ),
    "disk-faults-3": Scenario(run_disk_faults, LOAD_CONFIG),
    "disk-faults-9": Scenario(run_disk_faults, LOAD_CONFIG, node_count=9),
    "damage-3": Scenario(run_damage, LOAD_CONFIG),
    "damage-12": Scenario(run_damage, LOAD_CONFIG, node_count=12),
    "crashes-4": Scenario(run_crashes, LOAD_CONFIG, node_count=4),
    "crashes-9": Scenario(run_crashes, replace(LOAD_CONFIG, speed=86_400, retention="3650d"), node_count=9),
    "cold-storage": Scenario(cold_storage.run_cold_storage, cold_storage.CONFIG),
    "backup": Scenario(backup.run_backup, cold_storage.CONFIG),
    "aggregates": Scenario(aggregates.run_aggregates, aggregates.CONFIG),
    "aggregate-faults": Scenario(aggregate_faults.run_aggregate_faults, aggregates.CONFIG, node_count=9),
    "own-training": Scenario(run_own_training, OWN_TRAINING_CONFIG),
    "aliases-3": Scenario(aliases.run_aliases, aliases.CONFIG),
    "aliases-9": Scenario(aliases.run_aliases, aliases.CONFIG, node_count=9),
    "overload": Scenario(overload.run_overload, overload.CONFIG),
    "change-shards": Scenario(run_change_shards, LOAD_CONFIG),
    "idle-faults": Scenario(run_idle_faults, IDLE_CONFIG),
    "only-scorers": Scenario(run_only_scorers, LOAD_CONFIG, node_count=9),
    "non-member": Scenario(faults.create_fault_run([faults.leave_scorer_without_group]), LOAD_CONFIG, node_count=12),
    "clock-steps": Scenario(clocks.run_clock_steps, LOAD_CONFIG),
    "clock-jumps": Scenario(clocks.run_clock_jumps, LOAD_CONFIG),
    "clock-skew": Scenario(clocks.run_clock_skew, LOAD_CONFIG),
    "clock-crash-seconds": Scenario(clocks.create_clock_crash_run(clocks.SMALL_OFFSET_SECONDS), LOAD_CONFIG),
    "clock-crash-years": Scenario(clocks.create_clock_crash_run(clocks.YEARS_OFFSET_SECONDS), LOAD_CONFIG),
    "clock-all-ahead": Scenario(clocks.create_all_zones_run(clocks.YEARS_OFFSET_SECONDS), LOAD_CONFIG),
    "clock-all-behind": Scenario(clocks.create_all_zones_run(-clocks.YEARS_OFFSET_SECONDS), LOAD_CONFIG),
    "full-disks-3": Scenario(run_full_disks, LOAD_CONFIG),
    "full-disks-9": Scenario(run_full_disks, LOAD_CONFIG, node_count=9),
    "stalled-disks": Scenario(run_stalled_disks, LOAD_CONFIG),
    "hung-disks-3": Scenario(run_hung_disks, LOAD_CONFIG),
    "hung-disks-9": Scenario(run_hung_disks, LOAD_CONFIG, node_count=9),
    "slow-disks": Scenario(disk_calls.create_shim_run([disk_calls.slow_each_duty]), LOAD_CONFIG),
    "one-way": Scenario(one_way.run_one_way, LOAD_CONFIG, node_count=9),
    "disk-errors": Scenario(disk_calls.create_shim_run([disk_calls.fail_calls_everywhere]), LOAD_CONFIG),
    "power-loss": Scenario(run_power_loss, LOAD_CONFIG),
    "latency": Scenario(latency.run_latency, LOAD_CONFIG, node_count=9),
    "failover": Scenario(run_failover, LOAD_CONFIG, node_count=9),
    "operations": Scenario(run_operations, LOAD_CONFIG),
    "rolling-upgrade": Scenario(run_rolling_upgrade, LOAD_CONFIG),
    "membership": Scenario(run_membership, LOAD_CONFIG, node_count=9),
    "bulk": Scenario(run_bulk, BULK_CONFIG),
    "upgrade-rolling-3": create_upgrade(3, rolling.upgrade_from_previous_release),
    "upgrade-rolling-9": create_upgrade(9, rolling.upgrade_from_previous_release),
    "upgrade-rolling-aggregates": Scenario(rolling.upgrade_with_aggregates, aggregates.CONFIG, is_upgrade=True),
    "upgrade-bulk": Scenario(run_bulk_upgrade, BULK_CONFIG, is_upgrade=True),
    "upgrade-stopped": create_upgrade(3, upgrade.upgrade_after_stop),
    "upgrade-crashed": create_upgrade(3, upgrade.upgrade_after_crash),
    "upgrade-mixed-3": create_upgrade(3, upgrade.start_new_node_early, upgrade.leave_old_node_behind),
    "upgrade-mixed-9": create_upgrade(9, upgrade.start_new_node_early, upgrade.leave_old_node_behind),
    "planted-fast-clocks": Scenario(clocks.run_fast_majority, LOAD_CONFIG, expected_violations=("frontiers",)),
    "planted-no-fsync": Scenario(
        disks.create_volume_run([disks.lose_unsynced_writes], ignores_fsync=True),
        LOAD_CONFIG,
        expected_violations=("records-durable",),
    ),
}
