#include "execution/operator_builder.h"
#include "execution/operators/spilled_hash_table.h"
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
    if (table->is_abandoned) return RepeatInput(frame, consume);
    TL_ASSIGN_OR_RETURN(const bool has_key, EvaluateKey(&plan::HashKey::probe, frame, table->key));
    if (has_key && table->spilled != nullptr) [[unlikely]] {
      return table->spilled->VisitValues(table->keys.EncodeKey(table->key), [&](ByteReader& row) {
        frame.ReadSlots(node_.slots, row);
        return consume();
      });
    }
    const size_t chain = has_key ? table->keys.Find(table->key) : KeyIndex::kNotFound;
    if (chain == KeyIndex::kNotFound) return OkStatus();
    return table->chains.VisitRows(chain, *table->rows, consume);
  }

 private:
  // Up to this size, rows are kept even while the node is short of memory.
  static constexpr size_t kMaxSmallTableSize = size_t{256} << 10;

  struct Table : OperatorState {
    Table(const MaterializeOperator& owner, Frame& frame)
        : rows(std::make_unique<RowBuffer>(frame, owner.node_.slots)),
          charge(frame.memory()),
          key(owner.node_.keys.size()),
          keys(owner.key_layout_) {
      rows->DisableSpilling();
    }

    // Exactly one of these is set. The second also replaces `keys` and `chains`.
    std::unique_ptr<RowBuffer> rows;
    std::unique_ptr<SpilledHashTable> spilled;
    MemoryCharge charge;
    Row key;  // The last one that was evaluated.
    KeyIndex keys;
    RowChains chains;           // By the index of their key.
    bool is_abandoned = false;  // See plan::Materialize::can_repeat_input.
                                // What the rows were read for.
    Row dependencies;
    const access::PartitionAccess* partition = nullptr;
  };

  // A shared input can write slots that hold the current row of another node that shares it.
  static Row CopySlots(Frame& frame) {
    const RowView slots = frame.slots();
    return {slots.begin(), slots.end()};
  }
  static void SwapSlots(Row& row, Frame& frame) {
    for (plan::Slot slot = 0; slot < row.size(); ++slot) std::swap(row[slot], frame[slot]);
  }

  Status RepeatInput(Frame& frame, RowConsumer consume) const {
    Row other_row = CopySlots(frame);
    Status status = input_->Run(frame, [&] {
      for (const plan::Slot slot : node_.slots) other_row[slot] = frame[slot];
      SwapSlots(other_row, frame);
      Status consumer_status = consume();
      SwapSlots(other_row, frame);
      return consumer_status;
    });
    SwapSlots(other_row, frame);
    return status;
  }

  // Returns false if a part is NULL.
  StatusOr<bool> EvaluateKey(plan::Expression plan::HashKey::*side, Frame& frame, Row& key) const {
    for (size_t i = 0; i < key.size(); ++i) {
      TL_RETURN_IF_ERROR(frame.Evaluate(node_.keys[i].*side, &key[i]));
      if (key[i].is_null()) return false;
    }
    return true;
  }

  bool IsCurrent(const Table& table, Frame& frame) const {
    if (table.is_abandoned) return true;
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
      Row outer_row = node_.is_shared ? CopySlots(frame) : Row();
      const Status status = FillTable(*table, frame);
      SwapSlots(outer_row, frame);
      if (table->is_abandoned) {
        table = std::make_unique<Table>(*this, frame);
        table->is_abandoned = true;
      } else {
        TL_RETURN_IF_ERROR(status);
      }
      state = std::move(table);
    }
    return static_cast<Table*>(state.get());
  }

  Status FillTable(Table& table, Frame& frame) const {
    for (const plan::Slot slot : node_.dependencies) table.dependencies.push_back(frame[slot]);
    table.partition = frame.partition();
    std::string row;
    TL_RETURN_IF_ERROR(input_->Run(frame, [&]() -> Status {
      TL_ASSIGN_OR_RETURN(const bool has_key, EvaluateKey(&plan::HashKey::build, frame, table.key));
      if (!has_key) return OkStatus();
      if (table.spilled != nullptr) [[unlikely]] {
        row.clear();
        frame.WriteSlots(node_.slots, &row);
        return table.spilled->AddEntry(table.keys.EncodeKey(table.key), row);
      }
      const size_t chain = table.keys.FindOrInsert(table.key);
      if (chain == table.chains.size()) table.chains.AddChain();
      table.chains.AddRow(chain);
      TL_RETURN_IF_ERROR(GrowAhead(table.keys, frame));
      TL_RETURN_IF_ERROR(table.chains.GrowAhead(frame));
      TL_RETURN_IF_ERROR(
          table.charge.Resize(table.keys.GetHeapSize() + table.chains.GetHeapSize()));
      TL_RETURN_IF_ERROR(table.rows->SaveRow());

      const size_t size = table.charge.size() + table.rows->GetUsedSize();
      if (node_.can_repeat_input && size > kMaxSmallTableSize && size > GetCacheSizeLimit()) {
        // Another run can choose other tied rows, so it is only for a frame that cannot spill.
        TL_ASSIGN_OR_RETURN(const io::Environment* environment, frame.GetSpillEnvironment());
        table.is_abandoned = environment == nullptr;
        if (table.is_abandoned) return StopRows();
      }
      TL_ASSIGN_OR_RETURN(const io::Environment* environment, frame.CheckSpillThreshold(size));
      return environment == nullptr ? OkStatus() : SpillTable(table, frame, *environment);
    }));
    return table.spilled == nullptr ? OkStatus() : table.spilled->Finish();
  }

  Status SpillTable(Table& table, Frame& frame, const io::Environment& environment) const {
    table.spilled = std::make_unique<SpilledHashTable>(frame, environment);
    TL_RETURN_IF_ERROR(table.keys.VisitKeys([&](std::string_view key, size_t chain) {
      return table.chains.VisitRowIndexes(chain, [&](size_t row) {
        TL_RETURN_IF_ERROR(frame.CountRow());
        return table.spilled->AddEntry(key, table.rows->GetEncodedRow(row));
      });
    }));
    table.rows = nullptr;
    table.keys = KeyIndex(key_layout_);
    table.chains = {};
    table.charge.Release(table.charge.size());
    return OkStatus();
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
