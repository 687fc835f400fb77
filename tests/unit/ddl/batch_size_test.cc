// Clients wait for the rows of a job's batch, so a batch writes a bounded number of entries.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <iterator>
#include <string>

#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

TEST(BatchSizeTest, ABatchWritesFewFulltextEntries) {
  constexpr int kRowCount = 40;
  constexpr int kWordCount = 500;
  test_support::SteppedDatabase database(1);
  ASSERT_EQ(database.Run("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL, body TEXT)").status(),
            OkStatus());
  std::string body;
  for (int i = 0; i < kWordCount; ++i) body += fmt::format("w{:03} ", i);
  for (int id = 0; id < kRowCount; ++id) {
    const std::string insert = fmt::format("INSERT INTO t VALUES ({0}, {0}, '{1}')", id, body);
    ASSERT_EQ(database.Run(insert).status(), OkStatus());
  }
  for (const char* change : {"ALTER TABLE t ADD FULLTEXT (body)",
                             "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (n)"}) {
    SCOPED_TRACE(change);
    ASSERT_EQ(database.StartJob(change), OkStatus());
    ptrdiff_t max_added_count = 0;
    while (database.FindRunningJob() != nullptr) {
      const ptrdiff_t old_count = std::ssize(database.data().ReadCommittedEntries(0));
      database.AdvanceJob();
      max_added_count = std::max(max_added_count,
                                 std::ssize(database.data().ReadCommittedEntries(0)) - old_count);
    }
    EXPECT_EQ(database.GetJobOutcome(), OkStatus());
    EXPECT_GE(max_added_count, kWordCount);
    EXPECT_LE(max_added_count, 4096);
    EXPECT_EQ(database.Run("SELECT COUNT(*) FROM t WHERE MATCH (body) AGAINST ('w499')").value(),
              std::vector{std::to_string(kRowCount)});
  }
}

TEST(BatchSizeTest, AnUnchangedFulltextIndexDoesNotReduceTheBatches) {
  const auto count_job_steps = [](bool has_fulltext_index, const char* change) {
    test_support::SteppedDatabase database(1);
    const std::string create =
        fmt::format("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT{})",
                    has_fulltext_index ? ", FULLTEXT (body)" : "");
    EXPECT_EQ(database.Run(create).status(), OkStatus());
    for (int id = 0; id < 40; ++id) {
      const std::string insert =
          fmt::format("INSERT INTO t VALUES ({0}, {0}, REPEAT('word ', 4000))", id);
      EXPECT_EQ(database.Run(insert).status(), OkStatus());
    }
    EXPECT_EQ(database.StartJob(change), OkStatus());
    int step_count = 0;
    for (; database.FindRunningJob() != nullptr; ++step_count) database.AdvanceJob();
    EXPECT_EQ(database.GetJobOutcome(), OkStatus());
    return step_count;
  };
  for (const char* change :
       {"ALTER TABLE t ADD UNIQUE (n)", "ALTER TABLE t MODIFY n VARCHAR(20)"}) {
    EXPECT_EQ(count_job_steps(true, change), count_job_steps(false, change)) << change;
  }
}

}  // namespace
}  // namespace twinleaf::ddl
