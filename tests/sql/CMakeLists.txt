find_package(ZLIB REQUIRED)
twinleaf_add_library(sql_runner twinleaf_simulated_aggregator PkgConfig::mariadb PkgConfig::re2
                     OpenSSL::Crypto ZLIB::ZLIB)
add_executable(sqllogictest main.cc)
target_link_libraries(sqllogictest PRIVATE twinleaf_sql_runner CLI11::CLI11)

file(GLOB answer_scripts CONFIGURE_DEPENDS answers/*.test)
foreach(partition_count 1 2 16)
  add_test(NAME sql_answers_${partition_count}
           COMMAND sqllogictest --partitions ${partition_count} ${answer_scripts})
endforeach()
foreach(threshold 1 300)
  add_test(NAME sql_answers_spilled_${threshold}
           COMMAND sqllogictest --partitions 5 --spill-threshold ${threshold} ${answer_scripts})
endforeach()
file(GLOB plan_scripts CONFIGURE_DEPENDS plans/*.test)
add_test(NAME sql_plans COMMAND sqllogictest ${plan_scripts})

# Random queries must have the same answers with one partition and with seven.
set(options_4 --lookups)
foreach(seed 1 2 3 4)
  add_test(NAME sql_random_${seed}
           COMMAND sh -c "python3 ${CMAKE_CURRENT_SOURCE_DIR}/generate_queries.py --seed ${seed} --intersect ${options_${seed}} > $1 &&
                          $0 --partitions 1 --update $1 && $0 --partitions 7 $1 &&
                          $0 --partitions 7 --spill-threshold 200 $1"
                   $<TARGET_FILE:sqllogictest> random_${seed}.test)
endforeach()
