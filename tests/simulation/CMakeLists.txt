add_subdirectory(harness)

# Runs ranges of seeds; docs/simulator.md describes it.
add_executable(twinleaf-simulate runner/main.cc)
target_link_libraries(twinleaf-simulate PRIVATE twinleaf_sql_workloads CLI11::CLI11)
add_test(NAME simulation_seeds COMMAND twinleaf-simulate --first-seed 1 --seed-count 40 --jobs 4)

# Scripted scenarios.
twinleaf_add_test(simulation twinleaf_simulation)
