#include "transaction/recovery/decision_rule.h"

#include <gtest/gtest.h>

#include <optional>
#include <vector>

namespace twinleaf::transaction::recovery {
namespace {

constexpr PartitionAnswer kForcedPrepared{Transaction::PREPARED, 10, /*is_forced=*/true};
constexpr PartitionAnswer kForcedAbsent{.is_forced = true, .has_gap = false};
constexpr PartitionAnswer kPrepared{Transaction::PREPARED, 20};
constexpr PartitionAnswer kCommitted{Transaction::COMMITTED, 30};
constexpr PartitionAnswer kAborted{Transaction::ABORTED};
constexpr PartitionAnswer kAbsent{.has_gap = false};
constexpr PartitionAnswer kGap{.has_gap = true};
constexpr std::nullopt_t kUnavailable = std::nullopt;

constexpr Decision kAbort{Transaction::ABORTED};

Decision Decide(const std::vector<std::optional<PartitionAnswer>>& answers,
                std::optional<bool> is_withdrawn = std::nullopt,
                bool are_participants_known = true) {
  TransactionAnswers transaction{.are_participants_known = are_participants_known,
                                 .is_withdrawn = is_withdrawn};
  for (PartitionId id = 0; const std::optional<PartitionAnswer>& answer : answers) {
    if (answer) transaction.answers[id] = *answer;
    transaction.partition_ids.push_back(id++);
  }
  return DecideTransaction(transaction);
}

TEST(DecisionRuleTest, OneOutcomeDecidesWithoutTheOtherParticipants) {
  EXPECT_EQ(Decide({kForcedPrepared, kForcedAbsent, kCommitted, kUnavailable}),
            (Decision{Transaction::COMMITTED, 30}));
  EXPECT_EQ(Decide({kForcedPrepared, kAborted, kGap, kUnavailable}), kAbort);
}

TEST(DecisionRuleTest, OnlyAParticipantWithACompleteLogProvesThatItHasNotVoted) {
  EXPECT_EQ(Decide({kForcedPrepared, kAbsent, kUnavailable}), kAbort);
  EXPECT_EQ(Decide({kForcedPrepared, kGap, kUnavailable}), Decision());
  EXPECT_EQ(Decide({kPrepared, kForcedAbsent, kUnavailable}), Decision());
  EXPECT_EQ(Decide({kForcedPrepared, kAbsent, kUnavailable}, {}, /*are_participants_known=*/false),
            Decision());
}

TEST(DecisionRuleTest, PreparesOfAllParticipantsCommitUnlessAVoteIsWithdrawn) {
  EXPECT_EQ(Decide({kForcedPrepared, kPrepared}, false), (Decision{Transaction::COMMITTED, 20}));
  EXPECT_EQ(Decide({kForcedPrepared, kPrepared}, true), kAbort);
  EXPECT_EQ(Decide({kForcedPrepared, kPrepared}),
            (Decision{Transaction::COMMITTED, 20, /*is_in_doubt=*/true}));
}

TEST(DecisionRuleTest, GapIsInDoubtUnlessASurvivorStillAwaitsTheOutcome) {
  EXPECT_EQ(Decide({kForcedPrepared, kGap}),
            (Decision{Transaction::ABORTED, 0, /*is_in_doubt=*/true}));
  EXPECT_EQ(Decide({kForcedPrepared, kGap, kPrepared}), kAbort);
  EXPECT_EQ(Decide({kForcedPrepared, kForcedAbsent}), kAbort);
}

}  // namespace
}  // namespace twinleaf::transaction::recovery
