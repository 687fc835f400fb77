"""The scenarios by name. Each injects its faults inside `record`, and ends them there."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial

from tests.faults.aggregator_scenarios import (
    fail_aggregator,
    fail_leaf_without_master,
    fail_master_during_promotion,
    fail_voter_majority,
    kill_everything,
    overlap_faults,
    restart_aggregator_gracefully,
    restart_master_with_old_disk,
    run_without_master,
    split_cluster,
)
from tests.faults.archive_scenarios import promote_standby
from tests.faults.change_scenarios import (
    back_up,
    back_up_in_parallel,
    change_keys,
    change_schema,
    miss_schema_change,
    rebalance,
    restore_redundancy_elsewhere,
    write_reference_and_unique_rows,
)
from tests.faults.clock_scenarios import fail_clock_server
from tests.faults.degradation_scenarios import (
    deny_compaction_space,
    slow_down_disk,
    starve_leaf,
    starve_master,
)
from tests.faults.disk_scenarios import (
    cut_power_of_aggregators_and_pair,
    cut_power_of_pair,
    damage_files,
    fail_disk,
    fail_witnesses,
    fill_disk,
    fill_disk_of_solo_leaf,
    measure_copy_rate,
    promote_dropped_partner,
    restart_everything_with_old_disk,
    restart_one_leaf_of_pair,
    restart_solo_leaf_with_old_disk,
    restart_with_old_disk,
    stall_disk,
)
from tests.faults.environment_scenarios import (
    exhaust_descriptors,
    lose_clients,
    run_without_io_uring,
    time_out_name_lookups,
)
from tests.faults.experiment import Experiment
from tests.faults.heavy_scenarios import HEAVY_SCENARIOS
from tests.faults.injection import (
    STALL_SECONDS,
    cut_from_aggregators,
    drop_incoming,
    drop_outgoing,
    erase,
    freeze,
    isolate,
    kill,
)
from tests.faults.leaf_scenarios import (
    cut_leaf_from_master,
    cut_partners,
    fail_leaves,
    fail_pair,
    fail_pair_during_commits,
    reset_leased_primary,
    restart_gracefully,
    run_without_fault,
    stall_with_stale_routing,
)
from tests.faults.ledger_scenarios import post_entries, share_counters
from tests.faults.load_scenarios import (
    generate_serials,
    insert_beside_lost_pairs,
    interrupt_loads,
    load_files,
)
from tests.faults.storage_scenarios import refill_large_leaf
from tests.faults.table_lock_scenarios import fail_lock_holder, hold_locks_through_faults
from tests.faults.witness_scenarios import fill_witnesses, lose_solo_leaf, recover_stale_disk_image

Scenario = Callable[[Experiment], None]

SCENARIOS: dict[str, Scenario] = {
    "no-fault": run_without_fault,
    "leaf-kill": partial(fail_leaves, fault=kill),
    "leaf-freeze": partial(fail_leaves, fault=freeze, seconds=STALL_SECONDS),
    "leaf-empty-disk": partial(fail_leaves, fault=erase),
    "leaf-old-disk": partial(restart_with_old_disk, is_partner_down=False, is_same_epoch=False),
    "leaf-old-disk-alone": partial(restart_with_old_disk, is_partner_down=True, is_same_epoch=True),
    "leaf-old-disk-partner-first": partial(
        restart_with_old_disk, is_partner_down=True, is_same_epoch=True, is_partner_first=True
    ),
    "solo-leaf-old-disk": restart_solo_leaf_with_old_disk,
    "solo-leaf-old-disk-new-aggregators": partial(
        restart_solo_leaf_with_old_disk, restarts_aggregators=True
    ),
    "solo-leaf-everything-kill": partial(restart_one_leaf_of_pair, is_solo=True),
    "solo-leaf-witnesses": fail_witnesses,
    "pair-kill-one-returns": partial(restart_one_leaf_of_pair, is_solo=False),
    "everything-kill-old-disk": restart_everything_with_old_disk,
    "leaf-copy-rate": measure_copy_rate,
    "leaf-large-refill": refill_large_leaf,
    "leaf-damaged-log": partial(damage_files, pattern="shard-*/log/*.log"),
    "leaf-graceful-restart": restart_gracefully,
    "leaf-starved": partial(starve_leaf, pause_seconds=0.35, run_seconds=0.02),
    "leaf-flapping": partial(starve_leaf, pause_seconds=1, run_seconds=1),
    "leaf-without-io-uring": run_without_io_uring,
    "ten-leaves-kill": partial(fail_leaves, fault=kill, pair_count=10),
    "ten-leaves-freeze": partial(fail_leaves, fault=freeze, pair_count=10),
    "twenty-five-leaves-kill": partial(fail_leaves, fault=kill, pair_count=25),
    "twenty-five-leaves-freeze": partial(fail_leaves, fault=freeze, pair_count=25),
    "pair-kill": partial(fail_pair, fault=kill, seconds=STALL_SECONDS),
    "pair-freeze": partial(fail_pair, fault=freeze, seconds=22),
    "pair-kill-during-commits": partial(fail_pair_during_commits, fault=kill),
    "pair-freeze-during-commits": partial(fail_pair_during_commits, fault=freeze),
    "stale-partner-first": partial(fill_witnesses, log_limit_bytes=0),
    "solo-leaf-full-witnesses": partial(fill_witnesses, log_limit_bytes=16 << 10),
    "solo-leaf-lost": partial(lose_solo_leaf, fault=erase),
    "solo-leaf-freeze": partial(lose_solo_leaf, fault=freeze),
    "solo-leaf-stale-image": partial(recover_stale_disk_image, is_older_than_witness_log=False),
    "solo-leaf-image-from-pair": partial(recover_stale_disk_image, is_older_than_witness_log=True),
    **{
        f"promotion-master-{fault.__name__}-{milliseconds}ms": partial(
            fail_master_during_promotion, fault=fault, delay_seconds=milliseconds / 1000
        )
        for fault, delays in ((kill, (0, 10, 300)), (freeze, (400, 500, 600)))
        for milliseconds in delays
    },
    "master-freeze": partial(fail_aggregator, fault=freeze, is_master=True),
    "master-empty-disk": partial(fail_aggregator, fault=erase, is_master=True),
    "master-old-disk": restart_master_with_old_disk,
    "master-starved": starve_master,
    "master-descriptor-limit": exhaust_descriptors,
    "no-master": partial(run_without_master, seconds=60),
    "no-master-short": partial(run_without_master, seconds=2),
    "no-master-leaf-kill": fail_leaf_without_master,
    "no-voter-majority": fail_voter_majority,
    "aggregator-kill": partial(fail_aggregator, fault=kill),
    "aggregator-freeze": partial(fail_aggregator, fault=freeze),
    "aggregator-graceful-restart": restart_aggregator_gracefully,
    "clock-server-faults": partial(fail_clock_server, faults=[kill, freeze]),
    "vanished-clients": lose_clients,
    "everything-kill": kill_everything,
    "schema-changes": partial(change_schema, seconds=10),
    "missed-schema-change": miss_schema_change,
    "backup": partial(back_up, seconds=10),
    "reference-and-unique": partial(write_reference_and_unique_rows, seconds=10),
    "restore-redundancy": restore_redundancy_elsewhere,
    "rebalance": partial(rebalance, fault_seconds=0),
    "rebalance-with-faults": partial(rebalance, fault_seconds=10),
}

# These have clients or statements of their own, in addition to the common workload.
STATEMENT_SCENARIOS: dict[str, Scenario] = {
    "counters": partial(share_counters, seconds=10, is_pair_lost=False),
    "counters-pair-kill": partial(share_counters, seconds=3, is_pair_lost=True),
    "inserts-and-scans": partial(post_entries, seconds=10, is_pair_lost=False),
    "inserts-and-scans-pair-kill": partial(post_entries, seconds=3, is_pair_lost=True),
    "bulk-load": partial(load_files, seconds=10),
    "bulk-load-pair-kill": partial(interrupt_loads, is_master_lost=False),
    "bulk-load-no-master": partial(interrupt_loads, is_master_lost=True),
    "auto-increment": generate_serials,
    "auto-increment-pairs-kill": partial(insert_beside_lost_pairs, fault=kill),
    "auto-increment-pairs-freeze": partial(insert_beside_lost_pairs, fault=freeze),
    "table-locks": partial(hold_locks_through_faults, seconds=8),
    "table-lock-holder-freeze": partial(fail_lock_holder, fault=freeze),
    **HEAVY_SCENARIOS,
    "backup-parallel": partial(back_up_in_parallel, seconds=10),
    "standby": partial(promote_standby, seconds=6),
    "primary-key": partial(change_keys, seconds=3, has_faults=False, is_primary=True),
    "primary-key-with-faults": partial(change_keys, seconds=8, has_faults=True, is_primary=True),
    "foreign-key": partial(change_keys, seconds=3, has_faults=False, is_primary=False),
    "foreign-key-with-faults": partial(change_keys, seconds=5, has_faults=True, is_primary=False),
}

# These need namespaces of their own.
ROOT_SCENARIOS: dict[str, Scenario] = {
    "leaf-isolate": partial(fail_leaves, fault=isolate),
    "leaf-drop-outgoing": partial(fail_leaves, fault=drop_outgoing),
    "leaf-drop-incoming": partial(fail_leaves, fault=drop_incoming),
    "leaf-cut-from-aggregators": partial(fail_leaves, fault=cut_from_aggregators),
    "leaf-cut-from-partner": cut_partners,
    "leaf-cut-from-master": cut_leaf_from_master,
    "stall-with-stale-routing": stall_with_stale_routing,
    "pair-isolate": partial(fail_pair, fault=isolate, seconds=STALL_SECONDS),
    "master-isolate": partial(fail_aggregator, fault=isolate, is_master=True),
    "aggregator-isolate": partial(fail_aggregator, fault=isolate),
    "table-lock-holder-isolate": partial(fail_lock_holder, fault=isolate),
    "clock-server-isolate": partial(fail_clock_server, faults=[isolate]),
    "cluster-split": split_cluster,
    "overlapping-faults": partial(overlap_faults, seconds=20),
    "solo-leaf-isolate": partial(lose_solo_leaf, fault=isolate),
    "leaf-old-disk-forced": promote_dropped_partner,
    "disk-stall": stall_disk,
    "disk-full": fill_disk,
    "disk-full-solo-leaf": fill_disk_of_solo_leaf,
    "disk-slow": slow_down_disk,
    "disk-no-compaction-space": deny_compaction_space,
    "dns-timeout": time_out_name_lookups,
    "disk-error": fail_disk,
    "power-pair": partial(cut_power_of_pair, is_solo=False),
    "power-solo-leaf": partial(cut_power_of_pair, is_solo=True),
    "power-aggregators-and-pair": cut_power_of_aggregators_and_pair,
    "leaf-reset": partial(reset_leased_primary, is_witness_cut=False),
    "leaf-reset-with-stale-routing": partial(reset_leased_primary, is_witness_cut=True),
}
