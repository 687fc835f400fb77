#include "mysql/password.h"

#include <gtest/gtest.h>

namespace twinleaf::mysql {
namespace {

constexpr std::string_view kNonce = "01234567890123456789";

ScrambleResult TryPassword(std::string_view record, std::string_view secret,
                           std::string_view password) {
  return VerifyScramble(record, {std::string(secret)}, kNonce, ComputeScramble(password, kNonce));
}

TEST(PasswordTest, AcceptsOnlyTheRightPassword) {
  const std::string record = CreatePasswordRecord("right", "secret");
  EXPECT_EQ(TryPassword(record, "secret", "right"), ScrambleResult::kAccepted);
  EXPECT_EQ(TryPassword(record, "secret", "wrong"), ScrambleResult::kRejected);
  EXPECT_EQ(TryPassword(record, "secret", ""), ScrambleResult::kRejected);
  EXPECT_EQ(TryPassword("", "secret", ""), ScrambleResult::kAccepted);
  EXPECT_EQ(TryPassword("", "secret", "right"), ScrambleResult::kRejected);
}

TEST(PasswordTest, AScrambleIsValidForOneNonce) {
  EXPECT_EQ(VerifyScramble(CreatePasswordRecord("right", ""), {}, GenerateNonce(),
                           ComputeScramble("right", kNonce)),
            ScrambleResult::kRejected);
}

TEST(PasswordTest, EqualPasswordsHaveDifferentRecords) {
  const std::string first = CreatePasswordRecord("same", "secret");
  const std::string second = CreatePasswordRecord("same", "secret");
  EXPECT_NE(first.substr(first.size() - 32), second.substr(second.size() - 32));
}

TEST(PasswordTest, SurvivesAChangeOfTheClusterSecret) {
  EXPECT_EQ(TryPassword(CreatePasswordRecord("right", ""), "new", "right"),
            ScrambleResult::kAccepted);
  const std::string record = CreatePasswordRecord("right", "old");
  EXPECT_EQ(TryPassword(record, "new", "right"), ScrambleResult::kPasswordRequired);
  EXPECT_TRUE(VerifyPassword(record, "right"));
  EXPECT_FALSE(VerifyPassword(record, "wrong"));
}

}  // namespace
}  // namespace twinleaf::mysql
