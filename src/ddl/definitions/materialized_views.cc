#include "ddl/definitions/materialized_views.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/definitions/table_editor.h"
#include "planner/views/view_binding.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

using catalog::MaterializedView;
using catalog::Table;
using planner::MakeUnsupportedViewError;

// Each view adds a log entry to the writes of its table.
constexpr size_t kMaxViewCount = 16;

Status CheckExpression(const sql::ExpressionPointer& node) {
  using Kind = sql::Expression::Kind;
  if (node == nullptr) return OkStatus();
  if (node->query != nullptr) return MakeUnsupportedViewError("a subquery");
  if (node->window != nullptr) return MakeUnsupportedViewError("a window function");
  if (node->kind == Kind::kDefault) return MakeUnsupportedViewError("DEFAULT()");
  if (node->kind >= Kind::kUserVariable && node->kind <= Kind::kSystemVariable) {
    return MakeUnsupportedViewError("a variable");
  }
  for (const sql::ExpressionPointer& argument : node->arguments)
    TL_RETURN_IF_ERROR(CheckExpression(argument));
  return OkStatus();
}

Status RenameAllColumns(MaterializedView& view,
                        const std::function<std::string(const std::string&)>& rename) {
  std::vector<std::string*> texts;
  texts.reserve(view.select_items.size() + view.group_keys.size() + 1);
  for (std::string& item : view.select_items) texts.push_back(&item);
  for (std::string& key : view.group_keys) texts.push_back(&key);
  if (!view.filter.empty()) texts.push_back(&view.filter);
  for (std::string* text : texts) {
    TL_ASSIGN_OR_RETURN(*text, RenameColumns(*text, rename));
  }
  return OkStatus();
}

// Sets the input columns of the view at `position`, and checks that it can be maintained.
Status ResolveView(Table& table, uint32_t position) {
  MaterializedView& view = table.materialized_views[position];
  std::set<catalog::ColumnId> ids;
  TL_RETURN_IF_ERROR(RenameAllColumns(view, [&](const std::string& name) {
    if (const std::optional<uint32_t> column = table.FindColumn(name))
      ids.insert(table.columns[*column].id);
    return name;
  }));
  view.input_column_ids.assign(ids.begin(), ids.end());
  return planner::BindMaterializedView(std::make_shared<Table>(table), position).status();
}

// `select` has qualified column names, so an unqualified key is the alias of an item.
void SetExpressions(const sql::Select& select, MaterializedView& view) {
  const sql::FormatOptions unqualified{
      .rename_column = [](const std::string& name) { return name; }};
  for (const sql::SelectItem& item : select.items) {
    view.select_items.push_back(sql::FormatExpression(*item.expression, unqualified));
  }
  if (select.where != nullptr) view.filter = sql::FormatExpression(*select.where, unqualified);
  for (const sql::ExpressionPointer& key : select.group_by) {
    const auto item = std::ranges::find_if(select.items, [&](const sql::SelectItem& other) {
      return key->kind == sql::Expression::Kind::kColumn && key->table.empty() &&
             catalog::AreNamesEqual(other.name, key->name);
    });
    view.group_keys.push_back(item == select.items.end()
                                  ? sql::FormatExpression(*key, unqualified)
                                  : std::to_string(item - select.items.begin() + 1));
  }
}

}  // namespace

Status CheckMaterializedQuery(const sql::Query& query) {
  const auto* select = std::get_if<sql::Select>(&query.body);
  if (select == nullptr) return MakeUnsupportedViewError("a set operation or a nested query");
  const std::pair<bool, std::string_view> features[] = {
      {!query.with.tables.empty(), "WITH"},
      {!query.order_by.empty(), "ORDER BY"},
      {query.limit.count != nullptr, "LIMIT"},
      {query.locking.mode != sql::LockingClause::Mode::kNone, "a locking clause"},
      {select->is_distinct, "DISTINCT"},
      {select->with_rollup, "WITH ROLLUP"},
      {select->having != nullptr, "HAVING"},
      {select->from == nullptr, "a query without FROM"},
      {select->from != nullptr && select->from->kind != sql::TableReference::Kind::kTable,
       "a join or a derived table"}};
  for (const auto& [is_present, name] : features) {
    if (is_present) return MakeUnsupportedViewError(name);
  }
  for (const sql::SelectItem& item : select->items)
    TL_RETURN_IF_ERROR(CheckExpression(item.expression));
  for (const sql::ExpressionPointer& key : select->group_by)
    TL_RETURN_IF_ERROR(CheckExpression(key));
  return CheckExpression(select->where);
}

Status PlanMaterializedView(const catalog::View& view, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer query, sql::ParseQuery(view.query));
  const auto& select = std::get<sql::Select>(query->body);
  TL_ASSIGN_OR_RETURN(const sql::TableName table_name, builder.Qualify(select.from->table));
  if (table_name.database != view.database)
    return MakeUnsupportedViewError("a table of another database");
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer old_table, builder.LockExistingTable(table_name));
  if (old_table->materialized_views.size() >= kMaxViewCount) {
    return MakeError(errors::kInvalidArgument,
                     "Table '{}' already has the maximum of {} materialized views", old_table->name,
                     kMaxViewCount);
  }
  const SessionContext& session = builder.session();
  const catalog::StorageId id = builder.AllocateId();
  Table table = *old_table;
  table.materialized_views.push_back({.id = id,
                                      .name = view.name,
                                      .column_names = view.column_names,
                                      .is_readable = false,
                                      .collation = session.plan_settings.connection_collation,
                                      .time_zone = session.time_zone,
                                      .allows_zero_dates = session.allow_zero_dates,
                                      .allows_zero_date_parts = session.allow_zero_date_parts,
                                      .creator_name = view.creator_name,
                                      .creator_host = view.creator_host});
  SetExpressions(select, table.materialized_views.back());
  TL_RETURN_IF_ERROR(ResolveView(table, table.materialized_views.size() - 1));

  Job& job = builder.job();
  job.set_table_id(table.id);
  Step& build = *job.add_steps();
  build.set_is_reversible(true);
  AddDefinition(table, build);
  RowTask& task = *build.add_tasks();
  task.set_kind(RowTask::BUILD_VIEW);
  task.set_name(view.name);
  task.set_storage_id(id);
  table.materialized_views.back().is_readable = true;
  AddDefinition(table, *job.add_steps());
  AddDefinition(*old_table, *job.add_rollback_steps()).add_obsolete_storage_ids(id);
  return OkStatus();
}

Status PlanMaterializedViewDrop(const sql::DropTables& statement, ChangeBuilder& builder) {
  std::map<TableId, Table> tables;
  for (const sql::TableName& written_name : statement.tables) {
    TL_ASSIGN_OR_RETURN(const sql::TableName name, builder.Qualify(written_name));
    builder.DescribeJob("DROP MATERIALIZED VIEW", name);
    const catalog::View* view = builder.catalog().FindView(name.database, name.name);
    if (view == nullptr || view->materialized_table_id == 0) {
      if (builder.IsNameTaken(name)) return MakeWrongKindError(name, "MATERIALIZED VIEW");
      TL_RETURN_IF_ERROR(builder.ReportProblem(
          MakeError(errors::kBadTable, "Unknown table '{}.{}'", name.database, name.name),
          statement.if_exists));
      continue;
    }
    const catalog::TablePointer table = builder.catalog().FindTable(view->materialized_table_id);
    TL_RETURN_IF_ERROR(builder.LockTable(*table));
    auto& views = tables.try_emplace(table->id, *table).first->second.materialized_views;
    std::ranges::find(views, name.name, &MaterializedView::name)->is_readable = false;
  }
  if (tables.empty()) return OkStatus();
  // Writers maintain a view until no statement can read it.
  Step& retirement = *builder.job().add_steps();
  Step& removal = *builder.job().add_steps();
  for (const auto& [id, table] : tables) {
    AddDefinition(table, retirement);
    Table remainder = table;
    std::erase_if(remainder.materialized_views,
                  [](const MaterializedView& view) { return !view.is_readable; });
    TableChange& change = AddDefinition(remainder, removal);
    for (const MaterializedView& view : table.materialized_views) {
      if (!view.is_readable) change.add_obsolete_storage_ids(view.id);
    }
  }
  return OkStatus();
}

Status RefuseMaterializedView(const sql::TableName& name, std::string_view operation,
                              const ChangeBuilder& builder) {
  const catalog::View* view = builder.catalog().FindView(name.database, name.name);
  if (view == nullptr || view->materialized_table_id == 0) return OkStatus();
  return MakeWrongKindError(
      name, fmt::format("a plain view, as {} requires; use DROP MATERIALIZED VIEW", operation));
}

Status RenameViewInputs(
    Table& table, const std::function<std::optional<std::string>(const std::string&)>& rename) {
  Status status;
  for (MaterializedView& view : table.materialized_views) {
    TL_RETURN_IF_ERROR(RenameAllColumns(view, [&](const std::string& name) {
      const std::optional<std::string> new_name = rename(name);
      if (!new_name) {
        status.Update(
            MakeError(errors::kInvalidView,
                      "Column '{}' cannot be dropped, because materialized view '{}' reads it",
                      name, view.name));
      }
      return new_name.value_or(name);
    }));
  }
  return status;
}

Status ReplaceOutdatedViews(const Table& old_table, Table& table, ChangeBuilder& builder) {
  const auto is_unchanged = [&](catalog::ColumnId id) {
    const std::optional<uint32_t> old_position = old_table.FindColumnById(id);
    const std::optional<uint32_t> position = table.FindColumnById(id);
    return old_position && position &&
           old_table.columns[*old_position].type == table.columns[*position].type;
  };
  for (uint32_t position = 0; position < table.materialized_views.size(); ++position) {
    MaterializedView& view = table.materialized_views[position];
    if (old_table.GetPrimaryIndex().id == table.GetPrimaryIndex().id &&
        std::ranges::all_of(view.input_column_ids, is_unchanged)) {
      continue;
    }
    view.id = builder.AllocateId();
    if (const Status status = ResolveView(table, position); !status.ok()) {
      return MakeError(GetErrorCode(status),
                       "The change would invalidate materialized view '{}': {}", view.name,
                       GetMessage(status));
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::ddl
