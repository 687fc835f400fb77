#include "aggregator/accounts/routine_privileges.h"

#include <algorithm>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "catalog/routine.h"

namespace twinleaf::aggregator {
namespace {

bool IsCurrentAccount(std::string_view name, std::string_view host, const Session& session) {
  return session.metadata().accounts.FindDefiner(name, host) == &session.GetStoredAccount();
}

Account::Grant MakeRoutineGrant(const sql::RoutineName& routine, Privileges privileges,
                                const Session& session) {
  Account::Grant grant;
  grant.set_database(session.ResolveDatabase(routine.database).value_or(""));
  grant.set_table(catalog::FoldRoutineName(routine.name));
  grant.set_routine_type(std::string(catalog::GetRoutineType(routine.is_function)));
  SetGrantPrivileges(privileges, grant);
  return grant;
}

// Stores each account for which `change` returns true.
void ChangeAccounts(absl::FunctionRef<bool(Account&)> change, Session& session) {
  const Status status =
      session.ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
        for (auto [key, account] : metadata.accounts.accounts()) {
          if (change(account)) editor.PutEntry(key, catalog::SerializeEntry(account));
        }
        return OkStatus();
      });
  if (status.ok()) return;
  session.evaluation().warnings.Add(MakeError(
      errors::kInternal, "The grants on the routine were not updated: {}", GetMessage(status)));
}

}  // namespace

introspection::RoutineVisibility GetRoutineVisibility(const catalog::Routine& routine,
                                                      const Session& session) {
  using enum introspection::RoutineVisibility;
  const Account& account = session.account();
  if (CheckPrivileges(account, privilege::kSelect).ok() ||
      IsCurrentAccount(routine.definer_name(), routine.definer_host(), session)) {
    return kDefinition;
  }
  const Privileges held =
      GetPrivileges(account, routine.database(), catalog::FoldRoutineName(routine.name()),
                    catalog::GetRoutineType(routine.is_function()));
  return (held & privilege::kForRoutines) != 0 ? kSignature : kNone;
}

StatusOr<AccountName> ChooseRoutineDefiner(const sql::CreateRoutine& statement, Session& session) {
  if (statement.definer_name.empty()) return session.GetCurrentAccountName();
  session.SynchronizeMetadata();
  AccountName definer{statement.definer_name, statement.definer_host};
  if (IsCurrentAccount(definer.user, definer.host, session)) return session.GetCurrentAccountName();
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kSuper));
  if (session.metadata().accounts.FindDefiner(definer.user, definer.host) == nullptr) {
    session.evaluation().warnings.Add(
        MakeError(errors::kUnknownDefiner,
                  "The user specified as a definer ('{}'@'{}') does not exist", definer.user,
                  definer.host),
        Warning::Level::kNote);
  }
  return definer;
}

void GrantToRoutineCreator(const sql::RoutineName& routine, Session& session) {
  const Account::Grant grant = MakeRoutineGrant(routine, privilege::kAllOnRoutine, session);
  if (CheckRoutinePrivileges(session.account(), privilege::kAllOnRoutine, grant.routine_type(),
                             grant.database(), grant.table())
          .ok()) {
    return;
  }
  const Account creator = session.GetStoredAccount();
  ChangeAccounts(
      [&](Account& account) {
        const bool is_creator = account.id() == creator.id() && account.name() == creator.name() &&
                                account.host() == creator.host();
        if (is_creator) AddGrant(grant, account);
        return is_creator;
      },
      session);
}

void RevokeRoutineGrants(const sql::RoutineName& routine, Session& session) {
  const Account::Grant grant =
      MakeRoutineGrant(routine, privilege::kAllOnRoutine | privilege::kGrantOption, session);
  const auto revoke = [&](Account& account) { return RevokeGrant(grant, account); };
  session.PinMetadata();
  auto accounts = session.metadata().accounts.accounts();
  if (std::ranges::any_of(accounts, [&](auto& entry) { return revoke(entry.second); })) {
    ChangeAccounts(revoke, session);
  }
}

}  // namespace twinleaf::aggregator
