#include <optional>
#include <utility>
#include <variant>

#include "execution/operators/remote_call.h"
#include "execution/statement_body.h"
#include "execution/write/leaf_write.h"
#include "execution/write/modification.h"

namespace twinleaf::execution {
namespace {

StatementResult MakeResult(const WriteCounts& counts, bool is_delete,
                           const StatementContext& context) {
  const uint64_t matched_count = counts.changed + counts.unchanged + counts.ignored;
  const uint64_t updated_count =
      context.count_found_rows && !is_delete ? matched_count : counts.changed;
  return {.affected_rows = counts.deleted + updated_count,
          .matched_rows = matched_count,
          .changed_rows = counts.changed};
}

// The leaves find, lock and write the rows in one call.
class LeafModifyBody : public StatementBody {
 public:
  LeafModifyBody(const plan::Modify& node, const plan::Remote& remote, OperatorBuilder& builder)
      : remote_(remote),
        call_(remote_, MakeFragment(node, remote), builder),
        is_ignore_(node.is_ignore),
        is_delete_(node.is_delete) {
    builder.CountCall(/*is_repeated=*/remote.route.lookup != nullptr);
  }

  StatusOr<StatementResult> Run(Frame& frame, ResultSink* /*sink*/) const override {
    if (is_ignore_) frame.evaluation().strict = false;
    TL_ASSIGN_OR_RETURN(const CallResultPointer result, call_.Start(frame, /*is_last=*/true));
    WriteCounts counts;
    TL_RETURN_IF_ERROR(ReadWriteCounts(*result, frame, counts));
    return MakeResult(counts, is_delete_, *frame.statement());
  }

 private:
  static Fragment MakeFragment(const plan::Modify& node, const plan::Remote& remote) {
    Fragment fragment = MakeSelectFragment(remote);
    fragment.action = node.is_delete ? Fragment::Action::kDelete : Fragment::Action::kUpdate;
    fragment.target = node.targets.front();
    fragment.is_ignore = node.is_ignore;
    fragment.has_joins = node.has_joins;
    return fragment;
  }

  plan::Remote remote_;
  RoutedCall call_;
  bool is_ignore_;
  const bool is_delete_;
};

// The aggregator reads the locked rows, and sends the mutations.
class AggregatorModifyBody : public StatementBody {
 public:
  AggregatorModifyBody(const plan::Modify& node, WriteGraph graph,
                       std::vector<const WritableTable*> tables, OperatorBuilder& builder)
      : graph_(std::move(graph)),
        program_(graph_.MakeProgram()),
        modification_(node, std::move(tables), builder),
        is_ignore_(node.is_ignore),
        is_delete_(node.is_delete) {
    builder.CountCall(/*is_repeated=*/true);
  }

  StatusOr<StatementResult> Run(Frame& frame, ResultSink* /*sink*/) const override {
    if (is_ignore_) frame.evaluation().strict = false;
    RemoteEntryWriter entries(*frame.channel(), program_);
    entries.set_host(frame.evaluation().host);
    WriteCounts counts;
    TL_RETURN_IF_ERROR(modification_.Run(frame, entries, counts));
    TL_RETURN_IF_ERROR(entries.Finish());
    return MakeResult(counts, is_delete_, *frame.statement());
  }

 private:
  WriteGraph graph_;
  ProgramPointer program_;
  Modification modification_;
  bool is_ignore_;
  const bool is_delete_;
};

}  // namespace

StatusOr<StatementBodyPointer> MakeBody(const plan::Modify& node, const catalog::Catalog& catalog,
                                        OperatorBuilder& builder) {
  WriteGraph graph;
  std::vector<const WritableTable*> tables;
  for (const plan::WriteTarget& target : node.targets) {
    TL_ASSIGN_OR_RETURN(tables.emplace_back(),
                        graph.AddTarget(target, /*changes_rows=*/true, catalog));
  }
  const auto* remote = std::get_if<plan::Remote>(&node.source->operation);
  if (remote != nullptr && tables.size() == 1 &&
      (node.is_delete ? CanDeleteOnLeaf(*tables[0])
                      : CanUpdateOnLeaf(*tables[0], node.targets[0]))) {
    return std::make_unique<LeafModifyBody>(node, *remote, builder);
  }
  return std::make_unique<AggregatorModifyBody>(node, std::move(graph), std::move(tables), builder);
}

}  // namespace twinleaf::execution
