#include <gtest/gtest.h>

#include <functional>
#include <type_traits>

#include "base/identifiers.h"

namespace twinleaf {
namespace {

static_assert(sizeof(Lsn) == sizeof(uint64_t) && std::is_trivially_copyable_v<Lsn>);
static_assert(!std::is_constructible_v<Lsn, Epoch> && !std::is_assignable_v<Epoch&, Lsn>);
static_assert(std::is_invocable_v<std::less<>, Lsn, Lsn>);
static_assert(!std::is_invocable_v<std::less<>, Lsn, Epoch>);
static_assert(!std::is_invocable_v<std::equal_to<>, Lsn, Epoch>);
static_assert(!std::is_invocable_v<std::minus<>, Lsn, Epoch>);
static_assert(std::is_same_v<decltype(Lsn() + 1), Lsn>);

TEST(TaggedNumberTest, BehavesLikeAnUnsignedInteger) {
  Lsn lsn = 7;
  EXPECT_EQ(lsn++, 7);
  EXPECT_EQ(fmt::format("{}", lsn - 2), "6");
  EXPECT_EQ(std::numeric_limits<Lsn>::max(), UINT64_MAX);
  EXPECT_LT((LogPosition{1, 9}), (LogPosition{2, 3}));
  EXPECT_LT((LogPosition{2, 3}), (LogPosition{2, 4}));
}

}  // namespace
}  // namespace twinleaf
