#include "binlog/source/source_definitions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "sql/formatter.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::binlog {
namespace {

// The source adds the GTID of a schema change shortly after its definition becomes visible.
constexpr int kGtidWaitCount = 50;
// A failing query can block the channel for the timeout of its connection.
constexpr std::chrono::seconds kMaxRetryDelay = std::chrono::minutes(10);

// information_schema shows a character that it cannot encode as "?".
constexpr const char* kColumnQuery =
    "SELECT COLUMN_NAME, IF(DATA_TYPE IN ('enum', 'set') AND CHARACTER_SET_NAME <> 'binary' AND "
    "LOCATE('?', COLUMN_TYPE) = 0, COLUMN_TYPE, 'int') FROM information_schema.COLUMNS "
    "WHERE {} ORDER BY ORDINAL_POSITION";
constexpr const char* kEngineQuery =
    "SELECT 1 FROM information_schema.TABLES WHERE {} AND ENGINE IN ('MyISAM', 'MEMORY')";

std::string FormatTableCondition(const catalog::Table& table) {
  return fmt::format("TABLE_SCHEMA = {} AND TABLE_NAME = {}", QuoteString(table.database),
                     QuoteString(table.name));
}

// The text can have any character set, so only a name of ASCII letters and digits is searched.
bool MayNameTable(const SourceStatement& statement, std::string_view table_name) {
  if (statement.IsLocalToSource()) return false;
  const auto is_plain = [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; };
  if (!std::ranges::all_of(table_name, is_plain)) return true;
  const std::string text = " " + ToLowerAscii(statement.text) + " ";
  const std::string name = ToLowerAscii(table_name);
  for (size_t start = text.find(name); start != std::string::npos;
       start = text.find(name, start + 1)) {
    if (!is_plain(text[start - 1]) && !is_plain(text[start + name.size()])) return true;
  }
  return false;
}

EventType ReadEventType(std::string_view event) {
  ByteReader header(event);
  header.ReadFixed<uint32_t>();
  return header.ReadFixed<EventType>();
}

void AddGtid(const SourceTransaction& transaction, GtidSet& gtids) {
  gtids.AddRange(transaction.uuid, transaction.number, transaction.number);
}

}  // namespace

SourceDefinitions::SourceDefinitions(SourceOptions options, GtidSet known_gtids,
                                     std::function<Status()> wait)
    : options_(std::move(options)), known_gtids_(std::move(known_gtids)), wait_(std::move(wait)) {
  options_.server_id ^= 1;  // The channel's own connection must stay open.
}

Status SourceDefinitions::CheckTransaction(const SourceTransaction& transaction,
                                           std::string_view last_event,
                                           const catalog::Catalog& catalog) {
  ResumeQueriesIfDue();
  if (transaction.statement) {
    std::erase_if(tables_, [&](const auto& entry) {
      return MayNameTable(*transaction.statement, entry.first.second);
    });
  }
  for (const SourceRowsEvent& rows : transaction.row_events) {
    const catalog::TablePointer table = catalog.FindTable(rows.table->database, rows.table->name);
    if (table == nullptr || transaction.statement) continue;
    // InnoDB commits with a kCommit event, and the other engines with a statement.
    if (ReadEventType(last_event) == EventType::kQuery)
      tables_[{table->database, table->name}].ignores_foreign_keys = true;
    TL_RETURN_IF_ERROR(CheckOrder(*rows.table, table, catalog));
    if (rows.type != EventType::kWriteRows && rows.checks_foreign_keys)
      ReadChildEngines(*table, catalog);
  }
  AddGtid(transaction, known_gtids_);
  return wait_status_;
}

bool SourceDefinitions::IgnoresForeignKeys(const catalog::Table& child) const {
  if (tables_.empty()) return false;
  const auto entry = tables_.find({child.database, child.name});
  return entry != tables_.end() && entry->second.ignores_foreign_keys.value_or(false);
}

Status SourceDefinitions::CheckOrder(const SourceTable& source_table,
                                     const catalog::TablePointer& table,
                                     const catalog::Catalog& catalog) {
  // SourceRowsEvent::DecodeRows() compares full metadata.
  if (!source_table.columns[0].name.empty()) return OkStatus();
  TableState& state = tables_[{table->database, table->name}];
  if (std::exchange(state.compared_table, table) == table) return OkStatus();
  if (!state.definition) {
    state.definition = {table->database};
    std::vector<std::string> columns;
    for (const auto& row : RunQuery(fmt::format(kColumnQuery, FormatTableCondition(*table))))
      columns.push_back(sql::QuoteIdentifier(row.front()) + " " + row.back());
    // The account can have privileges on only some columns.
    if (columns.size() != source_table.columns.size()) return OkStatus();
    state.definition->text = fmt::format("CREATE TABLE {} ({})", sql::QuoteIdentifier(table->name),
                                         fmt::join(columns, ", "));
  }
  const std::optional<OrderDifference> difference = state.definition->FindOrderDifference(catalog);
  if (!difference || MayChangeLater(table->name)) return OkStatus();
  return MakeErrorFromText(errors::kInvalidArgument, difference->description);
}

void SourceDefinitions::ReadChildEngines(const catalog::Table& parent,
                                         const catalog::Catalog& catalog) {
  for (const auto& [child, key] : catalog.GetReferencingKeys(parent)) {
    if (std::max(key->on_delete, key->on_update) < catalog::ReferentialAction::kCascade) continue;
    TableState& state = tables_[{child->database, child->name}];
    if (state.ignores_foreign_keys) continue;
    state.ignores_foreign_keys =
        !RunQuery(fmt::format(kEngineQuery, FormatTableCondition(*child))).empty() &&
        !MayChangeLater(child->name);
  }
}

bool SourceDefinitions::Wait() {
  if (wait_status_.ok()) wait_status_ = wait_();
  return wait_status_.ok();
}

void SourceDefinitions::ResumeQueriesIfDue() {
  if (!retry_time_ || std::chrono::steady_clock::now() < *retry_time_) return;
  retry_time_.reset();
  for (auto& [name, state] : tables_) {
    state.definition.reset();
    state.compared_table = nullptr;
    if (state.ignores_foreign_keys == false) state.ignores_foreign_keys.reset();
  }
}

SourceRows SourceDefinitions::RunQuery(const std::string& query) {
  if (retry_time_) return {};
  StatusOr<SourceRows> rows = QuerySource(options_, query, [this] { return Wait(); });
  if (rows.ok()) return *std::move(rows);
  // The account may be limited to one connection.
  retry_time_ = std::chrono::steady_clock::now() + retry_delay_;
  if (wait_status_.ok()) {
    spdlog::warn("a channel cannot read the definitions of its source, and retries in {} s: {}",
                 retry_delay_.count(), GetMessage(rows.status()));
  }
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  return {};
}

bool SourceDefinitions::MayChangeLater(std::string_view table_name) {
  for (int i = 0; i < kGtidWaitCount; ++i) Wait();
  const SourceRows rows = RunQuery("SELECT @@GLOBAL.gtid_executed");
  if (rows.empty()) return true;
  StatusOr<GtidSet> unread_gtids = GtidSet::Parse(rows[0][0]);
  if (!unread_gtids.ok()) return true;
  unread_gtids->SubtractSet(known_gtids_);
  SourceConnection connection(options_, known_gtids_);
  EventDecoder decoder;
  while (!unread_gtids->empty()) {
    if (!Wait()) return true;
    const StatusOr<std::vector<std::string>> events = connection.TakeEvents();
    if (!events.ok()) return true;
    GtidSet read_gtids;
    for (const std::string& event : *events) {
      // The decoder would keep the rows of a whole transaction in memory.
      const EventType type = ReadEventType(event);
      if (type >= EventType::kWriteRows && type <= EventType::kDeleteRows) continue;
      const StatusOr<std::optional<SourceTransaction>> decoded = decoder.AddEvent(event);
      if (!decoded.ok()) return true;
      const std::optional<SourceTransaction>& transaction = *decoded;
      if (!transaction) continue;
      if (transaction->statement && MayNameTable(*transaction->statement, table_name)) return true;
      AddGtid(*transaction, read_gtids);
    }
    unread_gtids->SubtractSet(read_gtids);
  }
  return false;
}

}  // namespace twinleaf::binlog
