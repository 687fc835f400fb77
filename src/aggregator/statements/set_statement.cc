#include <utility>
#include <vector>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"
#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

// By sql::IsolationLevel.
constexpr std::string_view kIsolationNames[] = {"READ-UNCOMMITTED", "READ-COMMITTED",
                                                "REPEATABLE-READ", "SERIALIZABLE"};

// Collects assignments of system variables, so that an invalid one changes nothing.
class VariableUpdate {
 public:
  explicit VariableUpdate(Session* session) : session_(session), variables_(session->variables()) {}

  // Without a `value`, the variable gets its default.
  Status Add(sql::VariableScope scope, std::string_view name, std::optional<Value> value) {
    TL_ASSIGN_OR_RETURN(const VariableDefinition* variable, FindVariable(name));
    const bool is_cluster_setting = name == "auto_master_election" || name == "spare_delay_seconds";
    if (scope != sql::VariableScope::kGlobal) {
      if (is_cluster_setting) {
        return MakeError(errors::kGlobalVariable,
                         "Variable '{}' is a GLOBAL variable and should be set with SET GLOBAL",
                         name);
      }
      return variables_.Set(*variable,
                            value.value_or(session_->metadata().global_variables.Get(*variable)));
    }
    TL_RETURN_IF_ERROR(CheckPrivileges(session_->account(), privilege::kSuper));
    SystemVariables defaults;
    if (!value) value = defaults.Get(*variable);
    if (is_cluster_setting) return AddClusterSetting(*variable, *value);
    if (value->is_null()) return MakeUnsupportedError("NULL as a global value");
    TL_RETURN_IF_ERROR(defaults.Set(*variable, *value));
    global_values_.emplace_back(variable->name, defaults.Get(*variable));
    return OkStatus();
  }

  Status Apply() {
    SqlThread& thread = session_->thread();
    if (cluster_change_.has_settings()) TL_RETURN_IF_ERROR(thread.SubmitChange(cluster_change_));
    if (!global_values_.empty()) {
      TL_RETURN_IF_ERROR(thread.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) {
        for (const auto& [name, value] : global_values_) PutGlobalVariable(name, value, editor);
        return OkStatus();
      }));
    }
    if (variables_.settings().autocommit && !session_->settings().autocommit) {
      TL_RETURN_IF_ERROR(session_->transaction().Commit());
    }
    session_->variables() = std::move(variables_);
    return OkStatus();
  }

 private:
  Status AddClusterSetting(const VariableDefinition& variable, Value value) {
    TL_RETURN_IF_ERROR(ConvertVariableValue(variable, &value));
    topology::SettingsChange& change = *cluster_change_.mutable_settings();
    if (variable.name == "auto_master_election") {
      change.set_is_election_manual(value.GetUint() == 0);
    } else {
      change.set_spare_delay_seconds(std::min<uint64_t>(value.GetUint(), UINT32_MAX));
    }
    return OkStatus();
  }

  Session* session_;
  SystemVariables variables_;
  std::vector<std::pair<std::string_view, Value>> global_values_;
  topology::MapChange cluster_change_;
};

bool IsDefault(const sql::VariableAssignment& assignment) {
  return assignment.value->kind == sql::Expression::Kind::kDefault;
}

}  // namespace

Status ExecuteStatement(const sql::SetStatement& statement, const Request& request) {
  sql::ExpressionList expressions;
  for (const sql::VariableAssignment& assignment : statement.assignments) {
    expressions.push_back(IsDefault(assignment) ? std::make_shared<sql::Expression>()
                                                : assignment.value);
  }
  std::vector<DataType> types;
  TL_ASSIGN_OR_RETURN(const Row values,
                      EvaluateExpressions(std::move(expressions), request, &types));
  VariableUpdate update(&request.session);
  for (size_t i = 0; i < values.size(); ++i) {
    const sql::VariableAssignment& assignment = statement.assignments[i];
    if (assignment.is_user_variable) continue;
    TL_RETURN_IF_ERROR(update.Add(assignment.scope, assignment.name,
                                  IsDefault(assignment) ? std::nullopt : std::optional(values[i])));
  }
  TL_RETURN_IF_ERROR(update.Apply());
  for (size_t i = 0; i < values.size(); ++i) {
    const sql::VariableAssignment& assignment = statement.assignments[i];
    if (assignment.is_user_variable)
      TL_RETURN_IF_ERROR(request.session.SetUserVariable(assignment.name, values[i], types[i]));
  }
  return OkStatus();
}

Status ExecuteStatement(const sql::SetTransactionStatement& statement, const Request& request) {
  std::optional<Value> level;
  if (statement.isolation) {
    level = Value::String(kIsolationNames[static_cast<size_t>(*statement.isolation)]);
  }
  if (statement.scope == sql::VariableScope::kDefault) {
    std::optional<access::Isolation> isolation;
    if (level) {
      SystemVariables variables;
      TL_RETURN_IF_ERROR(variables.Set("transaction_isolation", *level));
      isolation = variables.settings().isolation;
    }
    return request.session.transaction().ConfigureNextTransaction(isolation,
                                                                  statement.is_read_only);
  }
  VariableUpdate update(&request.session);
  if (level) TL_RETURN_IF_ERROR(update.Add(statement.scope, "transaction_isolation", level));
  if (statement.is_read_only) {
    TL_RETURN_IF_ERROR(
        update.Add(statement.scope, "transaction_read_only", Value::Bool(*statement.is_read_only)));
  }
  return update.Apply();
}

}  // namespace twinleaf::aggregator
