#ifndef TWINLEAF_TESTS_FUZZ_TARGETS_H_
#define TWINLEAF_TESTS_FUZZ_TARGETS_H_

#include <span>
#include <string>
#include <string_view>
#include <vector>

// The code that reads untrusted input, as fuzz targets. A target aborts if a property is violated.
namespace twinleaf::fuzz {

struct Target {
  std::string_view name;
  void (*run)(std::string_view input);
  // Valid inputs, from which mutation starts.
  std::vector<std::string> (*make_seeds)();
};

// sql_targets.cc
void FuzzSqlParser(std::string_view input);
// Plans and runs statements, schema changes included, on a small database.
void FuzzSqlStatements(std::string_view input);
std::vector<std::string> MakeSqlSeeds();
// Decodes and runs the programs that aggregators send to leaves.
void FuzzLeafProgram(std::string_view input);
std::vector<std::string> MakeLeafProgramSeeds();

// protocol_targets.cc
void FuzzMysqlPackets(std::string_view input);
std::vector<std::string> MakeMysqlSeeds();
void FuzzNodeMessages(std::string_view input);
std::vector<std::string> MakeNodeMessageSeeds();

// record_target.cc
void FuzzLogRecords(std::string_view input);
std::vector<std::string> MakeLogRecordSeeds();

// cluster_map_target.cc
// Applies a delta to a map, and runs the master's policies on the result if it passes validation.
void FuzzClusterMap(std::string_view input);
std::vector<std::string> MakeClusterMapSeeds();

// log_target.cc
void FuzzLogRecovery(std::string_view input);
std::vector<std::string> MakeLogSeeds();

// binary_log_target.cc
void FuzzBinaryLogInput(std::string_view input);
std::vector<std::string> MakeBinaryLogSeeds();

// archive_target.cc
void FuzzLogArchive(std::string_view input);
std::vector<std::string> MakeLogArchiveSeeds();

// lsm_target.cc
void FuzzLsmFiles(std::string_view input);
std::vector<std::string> MakeLsmSeeds();

// witness_target.cc
void FuzzWitnessInput(std::string_view input);
std::vector<std::string> MakeWitnessSeeds();

inline constexpr Target kTargets[] = {
    {"sql_parser", FuzzSqlParser, MakeSqlSeeds},
    {"sql_statements", FuzzSqlStatements, MakeSqlSeeds},
    {"leaf_program", FuzzLeafProgram, MakeLeafProgramSeeds},
    {"mysql_packets", FuzzMysqlPackets, MakeMysqlSeeds},
    {"node_messages", FuzzNodeMessages, MakeNodeMessageSeeds},
    {"cluster_map", FuzzClusterMap, MakeClusterMapSeeds},
    {"log_records", FuzzLogRecords, MakeLogRecordSeeds},
    {"log_recovery", FuzzLogRecovery, MakeLogSeeds},
    {"log_archive", FuzzLogArchive, MakeLogArchiveSeeds},
    {"binary_log", FuzzBinaryLogInput, MakeBinaryLogSeeds},
    {"lsm_files", FuzzLsmFiles, MakeLsmSeeds},
    {"witness_input", FuzzWitnessInput, MakeWitnessSeeds},
};

}  // namespace twinleaf::fuzz

#endif  // TWINLEAF_TESTS_FUZZ_TARGETS_H_
