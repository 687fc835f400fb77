#include "io/query_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <vector>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSlice = 100us;

// Runs long queries for ten seconds, each on a core of its own. Returns the share of each.
std::vector<double> MeasureShares(size_t query_count, int requests_per_second) {
  struct Query {
    MonotonicTime resume_time;
    Duration duration{};
  };
  QueryPacer pacer({.thread_count = 2, .full_requests_per_second = 400, .min_share = 0.2});
  std::vector<Query> queries(query_count);
  for (Duration time{}; time < 10s; time += kSlice) {
    if (time % 10ms == 0ms) pacer.CountShortRequests(requests_per_second / 100);
    const MonotonicTime now(time);
    for (Query& query : queries) {
      if (query.resume_time + kSlice <= now)
        query.resume_time = now + pacer.EndTimeSlice(now, kSlice, &query.duration);
    }
  }
  std::vector<double> shares(query_count);
  std::ranges::transform(queries, shares.begin(),
                         [](Query query) { return query.duration / 10.0s; });
  return shares;
}

TEST(QueryPacerTest, LongQueriesDivideOneShareEquallyUnderAnyLoad) {
  for (const int rate : {800, 500'000}) {
    EXPECT_NEAR(MeasureShares(1, rate)[0], 0.4, 0.02);
    for (const double share : MeasureShares(8, rate)) EXPECT_NEAR(share, 0.05, 0.015);
  }
}

TEST(QueryPacerTest, ShareGrowsAsTheLoadFalls) {
  EXPECT_NEAR(MeasureShares(8, 200)[0], 0.2, 0.02);
  EXPECT_NEAR(MeasureShares(8, 0)[0], 1, 0.01);
}

TEST(QueryPacerTest, QueryPaysForItsStartOnlyOnceItIsLong) {
  QueryPacer pacer({.full_requests_per_second = 400, .min_share = 0.25});
  pacer.CountShortRequests(5000);
  PacedQuery query;
  MonotonicTime now(1s);
  for (; now < MonotonicTime(1s + QueryPacer::kMaxShortQueryDuration); now += kSlice)
    ASSERT_EQ(query.ChoosePause(now, pacer), 0s);
  EXPECT_EQ(query.ChoosePause(now, pacer), 3 * QueryPacer::kMaxShortQueryDuration);
}

TEST(QueryPacerTest, PartsOfAQueryDivideItsFreeTime) {
  QueryPacer pacer({.full_requests_per_second = 400, .min_share = 0.25, .part_count = 4});
  pacer.CountShortRequests(5000);
  Duration duration{};
  EXPECT_EQ(pacer.EndTimeSlice(MonotonicTime(1s), 500us, &duration), 1500us);
}

TEST(QueryPacerTest, WaitsDoNotMakeAQueryLong) {
  QueryPacer pacer({.full_requests_per_second = 400, .min_share = 0.25});
  PacedQuery query;
  for (MonotonicTime now; now < MonotonicTime(10s); now += 1s) {
    query.Resume(now);
    query.ChoosePause(now + kSlice, pacer);
  }
  EXPECT_FALSE(query.IsLong());
}

}  // namespace
}  // namespace twinleaf::io
