twinleaf_add_test(transaction SHARD_COUNT 3 twinleaf_transaction twinleaf_simulated_io twinleaf_simulated_storage
                  twinleaf_workloads)
