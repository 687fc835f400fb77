// tests/differential checks the answers of the functions. These tests check what SQL cannot show.

#include "expression/expression.h"

#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"
#include "expression/aggregates/aggregate.h"
#include "expression/call_cost.h"
#include "expression/encoding_dictionary.h"
#include "types/format.h"

namespace twinleaf::expression {
namespace {

ExpressionPtr Call(std::string_view name, ExpressionList arguments) {
  return MakeCall(name, std::move(arguments)).value();
}
ExpressionPtr Integer(int64_t number) { return MakeConstant(Value::Int(number)); }

std::string Evaluate(const Expression& expression, const Row& row, EvaluationContext& context) {
  Value result;
  const Status status = expression.Evaluate(row, context, &result);
  return status.ok() ? FormatValue(result, expression.type())
                     : fmt::format("error {}", GetErrorCode(status).number);
}

// A call with a low estimate runs on the event loop.
TEST(CallCostTest, CoversTheExpansionOfAReplacement) {
  const Row arguments = {Value::String(std::string(10'000, 'a')), Value::String("a"),
                         Value::String(std::string(10'000, 'b'))};
  for (const char* name : {"replace", "regexp_replace"}) {
    EXPECT_GT(EstimateCallCost(GetCostModel(FindFunctionId(name)), arguments).work, 10'000'000)
        << name;
  }
}

// if(quantity in (?0, 5), cast(quantity / 3 as char), 'none')
ExpressionPtr MakeSample() {
  const ExpressionPtr column = MakeColumn(0, DataType::BigInt(), "quantity");
  return Call("IF", {Call("in", {column, MakeParameter(0, DataType::BigInt()), Integer(5)}),
                     MakeCast(Call("/", {column, Integer(3)}), DataType::Varchar(9)),
                     MakeConstant(Value::String("none"))});
}

TEST(ExpressionTest, RoundTripsThroughTheWireFormat) {
  const ExpressionPtr sample = MakeSample();
  EXPECT_EQ(FormatExpression(*sample),
            "if((quantity in (?0, 5)), cast((quantity / 3) as varchar(9)), 'none')");
  std::string bytes;
  ByteWriter writer(&bytes);
  WriteExpression(*sample, writer);
  ByteReader reader(bytes);
  EXPECT_TRUE(AreEqual(*ReadExpression(reader).value(), *sample));
  for (size_t size = 0; size < bytes.size(); ++size) {
    ByteReader truncated(std::string_view(bytes).substr(0, size));
    EXPECT_FALSE(ReadExpression(truncated).ok()) << size;
  }
}

TEST(ExpressionTest, CorruptEncodingsFailOrEvaluateSafely) {
  std::string original;
  ByteWriter writer(&original);
  WriteExpression(*MakeSample(), writer);
  std::mt19937 random(1);
  int decoded_count = 0;
  for (int i = 0; i < 20'000; ++i) {
    std::string bytes = original;
    bytes[random() % bytes.size()] = static_cast<char>(random() % 32);
    ByteReader reader(bytes);
    const StatusOr<ExpressionPtr> decoded = ReadExpression(reader);
    if (!decoded.ok()) continue;
    EvaluationContext context;
    Evaluate(**decoded, {Value::Int(5)}, context);
    ++decoded_count;
  }
  EXPECT_GT(decoded_count, 100);
}

TEST(ExpressionTest, FoldingKeepsTheResults) {
  const Row parameters = {Value::Int(2)};
  EvaluationContext context;
  context.parameters = parameters;
  const ExpressionPtr folded = FoldInvariants(MakeSample(), context);
  EXPECT_FALSE(folded->HasAny(kUsesParameters));
  for (const ExpressionPtr& expression : {MakeSample(), folded}) {
    EXPECT_EQ(Evaluate(*expression, {Value::Int(2)}, context), "0.6667");
    EXPECT_EQ(Evaluate(*expression, {Value::Int(3)}, context), "none");
  }
}

TEST(ExpressionTest, RewriteInfersTypesAgain) {
  const ExpressionPtr sum = Call("+", {MakeColumn(0, DataType::BigInt()), Integer(1)});
  const auto replace_column = [](const ExpressionPtr& node) {
    return node->kind() == ExpressionKind::kColumn ? MakeColumn(4, DataType::Numeric(5, 2))
                                                   : nullptr;
  };
  EXPECT_EQ(Rewrite(sum, replace_column).value()->type().scale, 2);
}

TEST(ExpressionTest, AnErrorDoesNotOutliveItsEvaluation) {
  const ExpressionPtr quotient = Call("div", {Integer(6), MakeColumn(0, DataType::BigInt())});
  EvaluationContext context;
  context.strict = true;
  EXPECT_EQ(Evaluate(*quotient, {Value::Int(0)}, context), "error 1365");
  EXPECT_EQ(Evaluate(*quotient, {}, context), "error 1105");
  EXPECT_EQ(Evaluate(*quotient, {Value::Int(2)}, context), "3");
}

TEST(ExpressionTest, RefusesDeepTreesAndBadCalls) {
  ExpressionPtr tree = Integer(1);
  while (tree->depth() < kMaxExpressionDepth) tree = Call("abs", {tree});
  EXPECT_TRUE(HasErrorCode(MakeCall("abs", {tree}).status(), errors::kNestingTooDeep));
  EXPECT_EQ(GetErrorCode(MakeCall("abs", {}).status()).number, 1582);
  EXPECT_EQ(GetErrorCode(MakeCall("no_such_function", {}).status()).number, 1305);
}

TEST(ExpressionTest, LikeRefusesQuadraticWork) {
  const ExpressionPtr like =
      Call("like", {MakeColumn(0, DataType::Text()), MakeColumn(1, DataType::Text())});
  const Value text = Value::String(std::string(1'000'000, 'a'));
  EvaluationContext context;
  EXPECT_EQ(Evaluate(*like, {text, Value::String("%aab%")}, context), "0");
  EXPECT_EQ(Evaluate(*like, {text, Value::String("%" + std::string(100'000, 'a') + "b")}, context),
            "error 3699");
}

TEST(EvaluationContextTest, SettingsReachALeaf) {
  EvaluationContext source;
  source.statement_time = WallTime(std::chrono::seconds(86'400));
  source.time_zone = *TimeZone::Find("+02:00");
  std::string bytes;
  ByteWriter writer(&bytes);
  source.WriteSettings(writer);
  EvaluationContext leaf;
  ByteReader reader(bytes);
  leaf.ReadSettings(reader);
  EXPECT_EQ(Evaluate(*Call("now", {}), {}, leaf), "1970-01-02 02:00:00");
  EXPECT_EQ(Evaluate(*Call("database", {}), {}, leaf), "error 1235");
}

// Aggregates each partition by itself, and merges the partial states.
std::string AggregatePartitions(const Aggregate& aggregate, const std::vector<Row>& partitions) {
  EvaluationContext context;
  AggregateState merged;
  for (const Row& partition : partitions) {
    AggregateState state;
    for (const Value& value : partition)
      EXPECT_EQ(aggregate.Add({&value, 1}, context, state), OkStatus());
    EXPECT_EQ(aggregate.MergePartial(aggregate.ExportPartial(state), context, merged), OkStatus());
  }
  Value result;
  EXPECT_EQ(aggregate.Finalize(merged, context, &result), OkStatus());
  return FormatValue(result, aggregate.type());
}

TEST(AggregateTest, MergesUnevenAndEmptyPartitionsThatShareAValue) {
  struct Case {
    std::string name;
    bool distinct;
    std::string expected;
    std::string expected_without_rows;
  };
  const Case cases[] = {
      {"count", false, "4", "0"},
      {"count", true, "3", "0"},
      {"sum", false, "12", "NULL"},
      {"sum", true, "11", "NULL"},
      {"avg", false, "3.000000000000000000", "NULL"},
      {"avg", true, "3.666666666666666666", "NULL"},
      {"min", false, "1", "NULL"},
      {"max", false, "6", "NULL"},
      {"bit_xor", false, "2", "0"},
      {"var_pop", false, "4.5", "NULL"},
      {"group_concat", true, "1,4,6", "NULL"},
      {"json_arrayagg", false, "[1, 1, null, 4, 6]", "NULL"},
  };
  const std::vector<Row> partitions = {
      {}, {Value::Int(1), Value::Int(1), Value::Null(), Value::Int(4)}, {}, {Value::Int(6)}};
  const std::vector<Row> shared_value = {
      {Value::Int(1)}, {}, {Value::Int(1), Value::Null()}, {Value::Int(4), Value::Int(6)}};
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    std::string bytes;
    ByteWriter writer(&bytes);
    EncodingDictionary written;
    WriteAggregate(*MakeAggregate({FindFunctionId(test_case.name),
                                   {MakeColumn(0, DataType::BigInt())},
                                   test_case.distinct})
                        .value(),
                   writer, written);
    ByteReader reader(bytes);
    EncodingDictionary read;
    const AggregatePtr aggregate = ReadAggregate(reader, read).value();
    EXPECT_EQ(AggregatePartitions(*aggregate, partitions), test_case.expected);
    EXPECT_EQ(AggregatePartitions(*aggregate, shared_value), test_case.expected);
    EXPECT_EQ(AggregatePartitions(*aggregate, {{}, {}}), test_case.expected_without_rows);
  }
}

}  // namespace
}  // namespace twinleaf::expression
