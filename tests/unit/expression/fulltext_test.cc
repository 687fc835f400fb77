// tests/differential checks the answers of MATCH. These tests check that it shares its thread.

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <string>

#include "base/errors.h"
#include "base/interruption.h"
#include "expression/expression.h"

namespace twinleaf::expression {
namespace {

// Interrupts a long step at its second poll. The first precedes the step.
class InterruptingHost final : public EvaluationHost {
 public:
  Status ReportWork(uint64_t /*work*/) override { return OkStatus(); }
  Status RunLongStep(size_t /*memory_size*/, absl::FunctionRef<void()> step) override {
    int poll_count = 0;
    return RunInterruptibly(step, [&] { return ++poll_count > 1; })
               ? OkStatus()
               : MakeErrorFromText(errors::kInterrupted, "");
  }
  std::shared_ptr<void>& GetRunState(const void* owner) override { return states_[owner]; }

 private:
  std::map<const void*, std::shared_ptr<void>> states_;
};

std::string RepeatText(std::string_view text, int count) {
  std::string result;
  for (int i = 0; i < count; ++i) result += text;
  return result;
}

// Returns the result of a boolean search, or "interrupted".
std::string MatchDocument(const std::string& search, const std::string& document) {
  const ExpressionPtr call =
      MakeCall("fulltext_match",
               {MakeConstant(Value::String(search)), MakeConstant(Value::Int(1)),
                MakeConstant(Value::Int(static_cast<int64_t>(kDefaultCollation))),
                MakeConstant(Value::String("")), MakeColumn(0, DataType::Text(), "body")})
          .value();
  InterruptingHost host;
  EvaluationContext context;
  context.host = &host;
  Value result;
  const Status status = call->Evaluate(Row{Value::String(document)}, context, &result);
  if (HasErrorCode(status, errors::kInterrupted)) return "interrupted";
  EXPECT_EQ(status, OkStatus());
  return std::to_string(result.GetInt());
}

TEST(FulltextTest, AnExpensivePhraseIsAnInterruptibleStep) {
  const std::string phrase = '"' + RepeatText("oak ", 100) + "pine\"";
  EXPECT_EQ(MatchDocument(phrase, "pine " + RepeatText("oak ", 6000)), "interrupted");
  EXPECT_EQ(MatchDocument(phrase, RepeatText("oak ", 200) + "pine"), "1");
}

TEST(FulltextTest, ALongDocumentIsAnInterruptibleStep) {
  EXPECT_EQ(MatchDocument("pine", RepeatText("oak ", 100'000)), "interrupted");
}

TEST(FulltextTest, RepeatedWordsAddNoWorkToADistance) {
  const std::string search = '"' + RepeatText("oak ", 120) + "pine\" @2";
  EXPECT_EQ(MatchDocument(search, RepeatText("oak ", 6000) + "elm pine"), "0");
  EXPECT_EQ(MatchDocument(search, RepeatText("oak ", 6000) + "pine"), "1");
}

}  // namespace
}  // namespace twinleaf::expression
