#include "execution/operator_builder.h"
#include "execution/row_buffer.h"
#include "expression/key_index.h"

namespace twinleaf::execution {
namespace {

using expression::KeyIndex;

class MaterializeOperator : public Operator {
 public:
  MaterializeOperator(const plan::Materialize& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)),
        node_(node),
        state_index_(node.is_shared && !node.slots.empty() ? builder.GetSharedState(node.slots[0])
                                                           : builder.AllocateState()),
        depends_on_partition_(builder.DependsOnPartition(node.input)) {
    for (const plan::HashKey& key : node.keys) key_layout_.AddPart(key.type);
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_ASSIGN_OR_RETURN(Table* const table, GetTable(frame));
    TL_ASSIGN_OR_RETURN(const bool has_key, EvaluateKey(&plan::HashKey::probe, frame, table->key));
    const size_t chain = has_key ? table->keys.Find(table->key) : KeyIndex::kNotFound;
    if (chain == KeyIndex::kNotFound) return OkStatus();
    return table->chains.VisitRows(chain, table->rows, consume);
  }

 private:
  struct Table : OperatorState {
    Table(const MaterializeOperator& owner, Frame& frame)
        : rows(frame, owner.node_.slots),
          charge(frame.memory()),
          key(owner.node_.keys.size()),
          keys(owner.key_layout_) {}

    RowBuffer rows;
    MemoryCharge charge;
    Row key;  // The last one that was evaluated.
    KeyIndex keys;
    RowChains chains;  // By the index of their key.
    // What the rows were read for.
    Row dependencies;
    const access::PartitionAccess* partition = nullptr;
  };

  // Returns false if a part is NULL.
  StatusOr<bool> EvaluateKey(plan::Expression plan::HashKey::*side, Frame& frame, Row& key) const {
    for (size_t i = 0; i < key.size(); ++i) {
      TL_RETURN_IF_ERROR(frame.Evaluate(node_.keys[i].*side, &key[i]));
      if (key[i].is_null()) return false;
    }
    return true;
  }

  bool IsCurrent(const Table& table, Frame& frame) const {
    if (depends_on_partition_ && table.partition != frame.partition()) return false;
    for (size_t i = 0; i < node_.dependencies.size(); ++i) {
      if (table.dependencies[i] != frame[node_.dependencies[i]]) return false;
    }
    return true;
  }

  StatusOr<Table*> GetTable(Frame& frame) const {
    std::unique_ptr<OperatorState>& state = frame.GetState(state_index_);
    if (state == nullptr || !IsCurrent(static_cast<Table&>(*state), frame)) {
      state.reset();
      auto table = std::make_unique<Table>(*this, frame);
      TL_RETURN_IF_ERROR(FillTable(*table, frame));
      state = std::move(table);
    }
    return static_cast<Table*>(state.get());
  }

  Status FillTable(Table& table, Frame& frame) const {
    for (const plan::Slot slot : node_.dependencies) table.dependencies.push_back(frame[slot]);
    table.partition = frame.partition();
    return input_->Run(frame, [&]() -> Status {
      TL_ASSIGN_OR_RETURN(const bool has_key, EvaluateKey(&plan::HashKey::build, frame, table.key));
      if (!has_key) return OkStatus();
      const size_t chain = table.keys.FindOrInsert(table.key);
      if (chain == table.chains.size()) table.chains.AddChain();
      table.chains.AddRow(chain);
      TL_RETURN_IF_ERROR(GrowAhead(table.keys, frame));
      TL_RETURN_IF_ERROR(table.chains.GrowAhead(frame));
      TL_RETURN_IF_ERROR(
          table.charge.Resize(table.keys.GetHeapSize() + table.chains.GetHeapSize()));
      return table.rows.SaveRow();
    });
  }

  OperatorPointer input_;
  plan::Materialize node_;
  expression::KeyLayout key_layout_;  // Of Table::key.
  uint32_t state_index_;
  bool depends_on_partition_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Materialize& node, OperatorBuilder& builder) {
  return std::make_unique<MaterializeOperator>(node, builder);
}

}  // namespace twinleaf::execution
