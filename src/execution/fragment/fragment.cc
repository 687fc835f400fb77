#include "execution/fragment/fragment.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <variant>

#include "base/cluster_version.h"
#include "base/encoding_version.h"
#include "execution/fragment/fragment_fields.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/views/view_format.h"
#include "execution/write/increment_update.h"
#include "expression/encoding_dictionary.h"

// The code of a fragment program is: the slot types, the fragment, each subquery that it uses after
// its index plus one, a zero, and the indexes of its parameters.

namespace twinleaf::execution {
namespace {

using Operation = decltype(plan::Node::operation);

constexpr int kMaxNodeDepth = 400;
// These bound what a leaf allocates for an index in the code.
constexpr uint32_t kMaxSubqueryIndex = 1 << 16;
constexpr uint32_t kMaxParameterIndex = 1 << 24;

class FragmentWriter {
 public:
  FragmentWriter(std::string* code, EncodingVersion& version) : writer_(code), version_(version) {}

  EncodingVersion& version() { return version_; }

  void TransferBool(bool value) { writer_.WriteBool(value); }
  void TransferNumber(uint32_t value) { writer_.WriteVarint(value); }
  void TransferSlot(plan::Slot slot) { writer_.WriteVarint(slot); }
  void TransferString(const std::string& text) { writer_.WriteString(text); }
  void TransferType(const DataType& type) { dictionary_.WriteType(type, writer_); }

  template <typename Enum>
  void TransferEnum(Enum value, Enum /*last*/) {
    writer_.WriteVarint(static_cast<uint64_t>(value));
  }

  template <typename T>
  void TransferSize(const std::vector<T>& elements) {
    writer_.WriteVarint(elements.size());
  }

  void TransferExpression(const plan::Expression& expression) {
    WriteExpression(*expression, writer_, dictionary_);
    CollectReferences(*expression);
  }

  void TransferAggregate(const expression::AggregatePtr& aggregate) {
    version_.IncludesField(cluster_version::kSafetyFixes,
                           aggregate->call().function == expression::FunctionId::kFulltextCounts);
    WriteAggregate(*aggregate, writer_, dictionary_);
    for (const auto& argument : aggregate->call().arguments) CollectReferences(*argument);
    for (const auto& key : aggregate->call().order_by) CollectReferences(*key.expression);
  }

  // The definition follows the first use of a table.
  void TransferTable(const catalog::TablePointer& table) {
    const size_t index =
        std::ranges::find(tables_, table->id, &access::TableVersion::table_id) - tables_.begin();
    writer_.WriteVarint(index);
    if (index < tables_.size()) return;
    tables_.push_back({table->id, table->version});
    writer_.WriteString(EncodeTable(*table));
  }

  void TransferViewDefinition(const plan::ViewDefinition& definition) {
    TransferTable(definition.table);
    writer_.WriteString(EncodeViewDefinition(definition));
    scanned_indexes_.push_back({definition.table, definition.position, /*is_view=*/true});
  }

  void TransferNode(const plan::NodePointer& node) {
    writer_.WriteVarint(node->operation.index());
    if (version_.IncludesField(cluster_version::kPeakLoad, node->measurement_id != 0)) {
      TransferNumber(node->measurement_id);
    }
    if (const auto* scan = std::get_if<plan::Scan>(&node->operation)) {
      const auto add_index = [&](uint32_t position) {
        const ScannedIndex index{scan->table, position};
        if (std::ranges::count(scanned_indexes_, index) == 0) scanned_indexes_.push_back(index);
      };
      add_index(scan->index);
      for (const plan::FulltextSearch& search : scan->fulltext_searches) add_index(search.index);
      for (const plan::IndexUnion& alternative : scan->alternatives) {
        for (const plan::IndexSearch& search : alternative) add_index(search.index);
      }
    }
    std::visit([this](auto operation) { Transfer(*this, operation); }, node->operation);
  }

  void RecordWrite() { is_write_ = true; }
  // The leaf reports a violation.
  static bool Require(bool condition) { return condition; }

  // A subquery can add further ones to the list.
  void WriteSubqueries(std::span<const plan::Subquery> subqueries) {
    for (size_t next = 0; next < subquery_indexes_.size();) {
      const uint32_t index = subquery_indexes_[next++];
      writer_.WriteVarint(index + 1);
      plan::Subquery subquery = subqueries[index];
      Transfer(*this, subquery);
    }
    writer_.WriteVarint(0);
  }

  std::vector<uint32_t> WriteParameterIndexes() {
    writer_.WriteVarint(parameter_indexes_.size());
    for (const uint32_t index : parameter_indexes_) writer_.WriteVarint(index);
    return {parameter_indexes_.begin(), parameter_indexes_.end()};
  }

  const std::vector<ScannedIndex>& scanned_indexes() const { return scanned_indexes_; }
  bool is_volatile() const { return is_volatile_; }
  bool uses_statement_time() const { return uses_statement_time_; }
  bool is_write() const { return is_write_; }
  const std::vector<access::TableVersion>& tables() const { return tables_; }

 private:
  void CollectReferences(const expression::Expression& root) {
    is_volatile_ |= root.HasAny(expression::kVolatile);
    uses_statement_time_ |= root.HasAny(expression::kUsesStatementTime);
    VisitNodes(root, [this](const expression::Expression& node) {
      if (node.kind() == expression::ExpressionKind::kParameter) {
        parameter_indexes_.insert(node.index());
      } else if (node.kind() == expression::ExpressionKind::kSubquery &&
                 std::ranges::count(subquery_indexes_, node.index()) == 0) {
        subquery_indexes_.push_back(node.index());
      }
    });
  }

  ByteWriter writer_;
  EncodingVersion& version_;
  expression::EncodingDictionary dictionary_;
  std::vector<access::TableVersion> tables_;
  std::vector<ScannedIndex> scanned_indexes_;
  std::vector<uint32_t> subquery_indexes_;
  std::set<uint32_t> parameter_indexes_;
  bool is_write_ = false;
  bool is_volatile_ = false;
  bool uses_statement_time_ = false;
};

// After an error every read gives zero, so the traversal ends by itself.
class FragmentReader {
 public:
  FragmentReader(ByteReader& reader, ClusterVersion version, size_t slot_count)
      : reader_(reader), version_(version), slot_count_(slot_count) {}

  EncodingVersion& version() { return version_; }

  void TransferBool(bool& value) { value = reader_.ReadBool(); }
  void TransferNumber(uint32_t& value) { value = static_cast<uint32_t>(reader_.ReadVarint()); }
  void TransferString(std::string& text) { text = reader_.ReadString(); }
  void TransferType(DataType& type) { type = dictionary_.ReadType(reader_); }

  void TransferSlot(plan::Slot& slot) {
    TransferNumber(slot);
    Require(slot < slot_count_);
  }

  template <typename Enum>
  void TransferEnum(Enum& value, Enum last) {
    const uint64_t number = reader_.ReadVarint();
    if (Require(number <= static_cast<uint64_t>(last))) value = static_cast<Enum>(number);
  }

  // Every element takes a byte or more of the code, which bounds the sum of all sizes.
  template <typename T>
  void TransferSize(std::vector<T>& elements) {
    const size_t size = reader_.ReadCount();
    if (!Require(size <= element_budget_)) return;
    element_budget_ -= size;
    elements.resize(size);
  }

  void TransferExpression(plan::Expression& expression) {
    if (reader_.ok()) AcceptResult(expression::ReadExpression(reader_, dictionary_), expression);
  }

  void TransferAggregate(expression::AggregatePtr& aggregate) {
    if (reader_.ok()) AcceptResult(expression::ReadAggregate(reader_, dictionary_), aggregate);
  }

  void TransferTable(catalog::TablePointer& table) {
    const uint64_t index = reader_.ReadVarint();
    if (!Require(index <= tables_.size())) return;
    if (index == tables_.size()) {
      AcceptResult(catalog::DecodeTable(reader_.ReadString()), tables_.emplace_back());
    }
    table = tables_[index];
  }

  void TransferViewDefinition(plan::ViewDefinition& definition) {
    catalog::TablePointer table;
    TransferTable(table);
    if (reader_.ok()) AcceptResult(DecodeViewDefinition(reader_.ReadString(), table), definition);
  }

  void TransferNode(plan::NodePointer& node) {
    const uint64_t index = reader_.ReadVarint();
    if (!Require(index < std::variant_size_v<Operation>)) return;
    if (depth_ == kMaxNodeDepth) {
      return Fail(
          MakeError(errors::kNestingTooDeep, "The plan has more than {} levels", kMaxNodeDepth));
    }
    auto result = std::make_shared<plan::Node>();
    if (version_.IncludesField(cluster_version::kPeakLoad, /*is_used=*/false)) {
      TransferNumber(result->measurement_id);
    }
    EmplaceOperation(index, result->operation,
                     std::make_index_sequence<std::variant_size_v<Operation>>());
    ++depth_;
    std::visit([this](auto& operation) { Transfer(*this, operation); }, result->operation);
    --depth_;
    node = std::move(result);
  }

  static void RecordWrite() {}

  bool Require(bool condition) {
    if (!condition) reader_.MarkFailed();
    return reader_.ok();
  }

  Status GetStatus() const {
    if (!error_.ok()) return error_;
    return reader_.ok() && reader_.empty() ? OkStatus() : MakeMalformedError("plan fragment");
  }

 private:
  template <size_t... kIndexes>
  static void EmplaceOperation(size_t index, Operation& operation,
                               std::index_sequence<kIndexes...> /*indexes*/) {
    ((index == kIndexes ? static_cast<void>(operation.emplace<kIndexes>()) : void()), ...);
  }

  template <typename T>
  void AcceptResult(StatusOr<T> result, T& output) {
    if (!result.ok()) return Fail(result.status());
    output = *std::move(result);
  }

  void Fail(const Status& status) {
    error_.Update(status);
    reader_.MarkFailed();
  }

  ByteReader& reader_;
  EncodingVersion version_;
  expression::EncodingDictionary dictionary_;
  size_t slot_count_;
  size_t element_budget_ = reader_.remaining().size();
  std::vector<catalog::TablePointer> tables_;
  int depth_ = 0;
  Status error_;
};

EncodedFragment EncodeWithVersion(EncodingVersion& version, Fragment& fragment,
                                  std::span<const DataType> slot_types,
                                  std::span<const plan::Subquery> subqueries) {
  std::string code = MakeProgramHeader(ProgramKind::kFragment, version.value());
  FragmentWriter writer(&code, version);
  writer.TransferNumber(slot_types.size());
  for (const DataType& type : slot_types) writer.TransferType(type);
  Transfer(writer, fragment);
  writer.WriteSubqueries(subqueries);
  std::vector<uint32_t> parameter_indexes = writer.WriteParameterIndexes();

  using Kind = access::Program::Kind;
  const Kind read_kind = fragment.is_short ? Kind::kShortRead : Kind::kScan;
  auto program = std::make_shared<access::Program>(writer.is_write() ? Kind::kWrite : read_kind,
                                                   writer.tables(), std::move(code),
                                                   GetFragmentEffect(fragment));
  const bool is_repeatable = !writer.is_write() && !writer.is_volatile();
  program->is_deterministic = is_repeatable && !writer.uses_statement_time();
  return {std::move(program), std::move(parameter_indexes), is_repeatable,
          writer.scanned_indexes()};
}

}  // namespace

EncodedFragment EncodeFragment(Fragment fragment, std::span<const DataType> slot_types,
                               std::span<const plan::Subquery> subqueries) {
  return EncodingVersion::EncodeWithLowestVersion(
      cluster_version::kBaseline, [&](EncodingVersion& version) {
        return EncodeWithVersion(version, fragment, slot_types, subqueries);
      });
}

StatusOr<DecodedFragment> DecodeFragment(ByteReader& reader, ClusterVersion version) {
  DecodedFragment decoded;
  decoded.slot_types.resize(reader.ReadCount());
  FragmentReader archive(reader, version, decoded.slot_types.size());
  for (DataType& type : decoded.slot_types) archive.TransferType(type);
  Transfer(archive, decoded.fragment);
  while (const uint64_t number = reader.ReadVarint()) {
    if (!archive.Require(number <= kMaxSubqueryIndex)) break;
    if (number > decoded.subqueries.size()) decoded.subqueries.resize(number);
    Transfer(archive, decoded.subqueries[number - 1]);
  }
  archive.TransferSize(decoded.parameter_indexes);
  for (uint32_t& index : decoded.parameter_indexes) {
    archive.TransferNumber(index);
    archive.Require(index < kMaxParameterIndex);
  }
  archive.Require(std::ranges::is_sorted(decoded.parameter_indexes));
  TL_RETURN_IF_ERROR(archive.GetStatus());
  return decoded;
}

}  // namespace twinleaf::execution
