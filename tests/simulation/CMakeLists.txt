add_subdirectory(aggregator)
add_subdirectory(harness)
add_subdirectory(overload)

# Runs ranges of seeds; docs/internals/simulator.md describes it.
add_executable(twinleaf-simulate runner/main.cc)
target_link_libraries(twinleaf-simulate PRIVATE twinleaf_sql_workloads CLI11::CLI11)
add_test(NAME simulation_seeds COMMAND twinleaf-simulate --first-seed 1 --seed-count 40 --jobs 4)
add_test(NAME simulation_sql_seeds COMMAND twinleaf-simulate --sql --seed-count 48 --jobs 4)
add_test(NAME simulation_sql_skewed_clocks
         COMMAND twinleaf-simulate --sql --applications bank,foreign-keys,indexes,locking,registers
                 --alter 1 --clock-offset 100 --seed-count 12 --jobs 4)
# False wall times and durations are not range-checked, so their arithmetic could stop UBSan.
if(NOT TWINLEAF_SANITIZERS)
  add_test(NAME simulation_corrupt_messages
           COMMAND twinleaf-simulate --sql --corrupt-messages --seed-count 40 --jobs 4)
endif()
# Two processes, whose addresses differ, log the same statements and answers at the same times.
add_test(NAME simulation_sql_determinism
         COMMAND bash -c "run() { $0 --sql --alter 1 --backup 1 --episodes 1 --first-seed $1 --log-level debug | grep -v '^[[]'; }
                          for seed in 1 2 3 5; do cmp <(run $seed) <(run $seed) || exit 1; done"
                 $<TARGET_FILE:twinleaf-simulate>)

# Scripted scenarios.
twinleaf_add_test(simulation SHARD_COUNT 5 twinleaf_simulation)
