#include "expression/json_table.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "execution/operator_builder.h"

namespace twinleaf::execution {
namespace {

// An upper bound for a parsed document.
constexpr size_t kDocumentBytesPerTextByte = 16;
constexpr size_t kMaxInlineTextSize = size_t{64} << 10;

class JsonTableOperator : public Operator {
 public:
  explicit JsonTableOperator(plan::JsonTable node) : node_(std::move(node)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    Value value;
    TL_RETURN_IF_ERROR(frame.Evaluate(node_.document, &value));
    if (value.is_null()) return OkStatus();
    const size_t memory_size = value.GetHeapSize() * kDocumentBytesPerTextByte;
    JsonDocument document;
    const auto parse = [&] { document = GetJsonDocument(value); };
    if (value.GetHeapSize() <= kMaxInlineTextSize) {
      parse();
    } else {
      TL_RETURN_IF_ERROR(frame.RunLongStep(memory_size, parse));
    }
    MemoryCharge charge(frame.memory());
    TL_RETURN_IF_ERROR(charge.Add(memory_size));
    const auto charge_row = [&](size_t row_size) {
      return charge.Resize(std::max(charge.size(), memory_size + row_size));
    };
    return VisitJsonTableRows(*node_.definition, document, frame.evaluation(), frame.slots(),
                              charge_row, [&]() -> Status {
                                TL_RETURN_IF_ERROR(frame.CountRow());
                                return consume();
                              });
  }

 private:
  plan::JsonTable node_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::JsonTable& node, OperatorBuilder& builder) {
  builder.NoteSideEffects(node.document);
  return std::make_unique<JsonTableOperator>(node);
}

}  // namespace twinleaf::execution
