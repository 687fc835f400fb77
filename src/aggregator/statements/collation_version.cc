#include "aggregator/statements/collation_version.h"

#include "sql/lexer.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {

Status CheckCollationVersions(std::string_view text, const Session& session) {
  if (session.thread().GetClusterVersion() >= cluster_version::kPeakLoad) return OkStatus();
  const std::string_view name = GetCollationInfo(Collation::kLatin1GeneralCi).name;
  bool uses_collation =
      session.GetPlanSettings().connection_collation == Collation::kLatin1GeneralCi;
  bool expects_name = false;
  sql::Lexer lexer(text, session.settings().dialect);
  for (sql::Token token = lexer.ReadToken(); !token.text.empty(); token = lexer.ReadToken()) {
    if (token.text == "=") continue;
    // The name can be quoted.
    const std::string word = ToLowerAscii(token.text.substr(0, name.size() + 2));
    uses_collation |= expects_name && word.find(name) != std::string::npos;
    expects_name = word == "collate";
  }
  return uses_collation ? MakeUnsupportedError("latin1_general_ci before FINALIZE UPGRADE")
                        : OkStatus();
}

}  // namespace twinleaf::aggregator
