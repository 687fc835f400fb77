#include "execution/operators/remote_call.h"

#include <algorithm>
#include <map>
#include <string>

#include "execution/operators/key_intervals.h"
#include "execution/operators/partition_lookup.h"
#include "execution/own_rows.h"
#include "types/key_encoding.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

// Returns a type with the key encoding of `type` that has the values which `type` lacks.
DataType GetComplementaryKeyType(DataType type) {
  if (type.IsInteger()) type.is_unsigned = !type.is_unsigned;
  if (type.id == TypeId::kDecimal) type.scale = kMaxDecimalScale;
  if (type.id == TypeId::kDate) type.id = TypeId::kDateTime;
  return type;
}

// Makes the arguments of equal reads equal, so that they can be merged. Such a program uses no
// seed, and of the statement's time only the date, when it converts a TIME.
void WriteDeterministicSettings(expression::EvaluationContext& context, ByteWriter& writer) {
  const WallTime time = context.statement_time;
  context.statement_time = std::chrono::floor<std::chrono::seconds>(time);
  const uint64_t random_state = std::exchange(context.random_state, 0);
  context.WriteSettings(writer);
  context.statement_time = time;
  context.random_state = random_state;
}

}  // namespace

void RemoveDuplicateTargets(Targets* targets) {
  if (targets->size() < 2) return;
  std::ranges::sort(*targets, {}, &access::Target::partition);
  targets->erase(std::ranges::unique(*targets, {}, &access::Target::partition).begin(),
                 targets->end());
}

StatusOr<bool> RouteKeys(const plan::Route& route, Frame& frame, Targets* targets) {
  std::string shard_key;
  Value value;
  for (const std::vector<plan::Expression>& key : route.keys) {
    shard_key.clear();
    bool can_match = true;
    for (size_t i = 0; i < key.size() && can_match; ++i) {
      TL_ASSIGN_OR_RETURN(const KeyMatch match,
                          EvaluateKeyValue(key[i], route.key_types[i], frame, &value));
      if (match == KeyMatch::kUnusable) {
        if (route.keys.size() > 1 || route.can_fan_out) return false;
        // The fragment of a single key may compute the final result, so it cannot fan out.
        return MakeUnsupportedError(fmt::format(
            "comparing a shard key of type {} with a value that does not identify one key",
            FormatType(route.key_types[i])));
      }
      can_match = match == KeyMatch::kExact || match == KeyMatch::kNull;
      if (can_match || route.keys.size() > 1) {
        AppendKeyPart(value, route.key_types[i], SortOrder::kAscending, &shard_key);
        continue;
      }
      // A subquery beside an aggregate can still find the value in a co-located table.
      const DataType other_type = GetComplementaryKeyType(route.key_types[i]);
      TL_ASSIGN_OR_RETURN(const KeyMatch other_match,
                          EvaluateKeyValue(key[i], other_type, frame, &value));
      can_match = other_match == KeyMatch::kExact;
      if (can_match) AppendKeyPart(value, other_type, SortOrder::kAscending, &shard_key);
    }
    if (can_match) {
      targets->push_back({GetPartitionOfHash(HashShardKey(shard_key), frame.partition_count())});
    }
  }
  RemoveDuplicateTargets(targets);
  return true;
}

// Shared, because thousands of waiting scans would each keep a list of thousands of partitions.
const Targets& GetAllTargets(uint32_t partition_count) {
  thread_local std::map<uint32_t, Targets> lists;
  Targets& targets = lists[partition_count];
  for (PartitionId id = targets.size(); id < partition_count; ++id) targets.push_back({id});
  return targets;
}

Status FindTargets(const plan::Route& route, Frame& frame, Targets* targets) {
  using Kind = plan::Route::Kind;
  bool is_restricted = route.kind != Kind::kAll;
  if (route.kind == Kind::kFirst) {
    targets->push_back(
        {route.uses_transaction_copy ? frame.channel()->session().ChooseReferenceCopy(0) : 0});
  }
  if (route.kind == Kind::kKeys) {
    TL_ASSIGN_OR_RETURN(is_restricted, RouteKeys(route, frame, targets));
  }
  if (!is_restricted) *targets = GetAllTargets(frame.partition_count());
  if (targets->empty()) targets->push_back({frame.channel()->session().ChooseAvailablePartition()});
  return OkStatus();
}

Fragment MakeSelectFragment(const plan::Remote& remote) {
  return {.root = remote.fragment,
          .inputs = remote.inputs,
          .outputs = remote.outputs,
          .is_short = remote.is_short,
          .spans_partitions = remote.route.SpansPartitions(),
          .locks_all_copies = remote.route.locks_all_copies};
}

Fragment MakeBatchFragment(const plan::Remote& remote) {
  Fragment fragment = MakeSelectFragment(remote);
  fragment.action = Fragment::Action::kSelectBatch;
  return fragment;
}

std::optional<uint64_t> ReadRecordHeader(ByteReader& reader, Frame& frame) {
  const uint64_t header = reader.ReadVarint();
  if (header >= kFirstRowHeader) return header - kFirstRowHeader;
  if (header != kReadRowsHeader) {
    frame.evaluation().ReadDiagnostics(reader);
  } else if (const uint64_t count = reader.ReadVarint(); count != kMeasurementsMarker) {
    frame.channel()->read_row_count() += count - 1;
  } else {
    ReadMeasurements(reader, frame.measurements());
  }
  return std::nullopt;
}

FragmentCall::FragmentCall(Fragment fragment, const OperatorBuilder& builder)
    : reads_rows_(fragment.action != Fragment::Action::kInsert) {
  if (fragment.action != Fragment::Action::kSelectBatch) shared_inputs_ = fragment.inputs;
  if (fragment.locks_all_copies) {
    Fragment lock_fragment = fragment;
    lock_fragment.root = std::make_shared<plan::Node>(
        plan::Node{plan::Filter{fragment.root, expression::MakeConstant(Value::Int(0))}});
    lock_fragment.outputs.clear();
    lock_program_ =
        EncodeFragment(std::move(lock_fragment), builder.slot_types(), builder.subqueries())
            .program;
  }
  const auto* sort = fragment.action == Fragment::Action::kSelect
                         ? std::get_if<plan::Sort>(&fragment.root->operation)
                         : nullptr;
  const bool merges_partitions = sort != nullptr && sort->has_sorted_partitions && !sort->top;
  encoded_ = EncodeFragment(std::move(fragment), builder.slot_types(), builder.subqueries());
  encoded_.program->prefers_single_partitions = merges_partitions;
}

StatusOr<CallResultPointer> FragmentCall::Start(Frame& frame,
                                                std::span<const access::Target> targets,
                                                bool is_last) const {
  std::string arguments;
  arguments.reserve(64);
  ByteWriter writer(&arguments);
  writer.WriteVarint(frame.partition_count());
  writer.WriteVarint(frame.max_recursion_depth());
  encoded_.program->is_deterministic ? WriteDeterministicSettings(frame.evaluation(), writer)
                                     : frame.evaluation().WriteSettings(writer);
  for (const uint32_t index : encoded_.parameter_indexes) {
    WriteValue(frame.evaluation().parameters[index], writer);
  }
  frame.WriteSlots(shared_inputs_, &arguments);
  if (encoded_.program->kind != access::Program::Kind::kWrite &&
      frame.channel()->session().GetWriteConflicts() != nullptr) {
    TL_RETURN_IF_ERROR(AppendIndexPatches(encoded_.scanned_indexes, *frame.channel(),
                                          frame.statement()->active_version, &arguments));
  }
  StatusOr<CallResultPointer> result =
      lock_program_ != nullptr
          ? CallAllCopies(frame, arguments, targets[0])
          : frame.channel()->Call(encoded_.program, arguments, targets, is_last);
  if (result.ok() && reads_rows_) frame.channel()->read_row_count() += (*result)->GetStreamCount();
  return result;
}

StatusOr<CallResultPointer> FragmentCall::CallAllCopies(Frame& frame, std::string_view arguments,
                                                        access::Target first_copy) const {
  CallChannel& channel = *frame.channel();
  TL_ASSIGN_OR_RETURN(CallResultPointer result, channel.Call(encoded_.program, arguments,
                                                             {&first_copy, 1}, /*is_last=*/false));
  Targets targets;
  for (PartitionId id = 1; id < frame.partition_count(); ++id) {
    targets.push_back({id, first_copy.arguments});
  }
  if (!targets.empty()) {
    TL_RETURN_IF_ERROR(channel.Call(lock_program_, arguments, targets, /*is_last=*/false).status());
  }
  return result;
}

RoutedCall::RoutedCall(const plan::Remote& remote, Fragment fragment,
                       const OperatorBuilder& builder)
    : remote_(remote), call_(fragment, builder), interval_router_(IntervalRouter::Create(remote)) {
  if (remote.route.lookup != nullptr) {
    partition_finder_ = std::make_unique<PartitionFinder>(*remote.route.lookup, builder);
  }
  if (interval_router_ == nullptr) return;
  fragment.root = interval_router_->fragment();
  interval_call_.emplace(std::move(fragment), builder);
}

RoutedCall::~RoutedCall() = default;

StatusOr<CallResultPointer> RoutedCall::Start(Frame& frame, bool is_last) const {
  TL_RETURN_IF_ERROR(frame.Compute(remote_.bindings));
  Targets targets;
  if (interval_call_) {
    std::string arguments;
    TL_ASSIGN_OR_RETURN(const bool is_routed, interval_router_->Route(frame, &targets, &arguments));
    if (is_routed) return interval_call_->Start(frame, targets, is_last);
  }
  if (partition_finder_ != nullptr) {
    PartitionFinder::Batch batch(*partition_finder_, frame);
    TL_RETURN_IF_ERROR(batch.AddSearch());
    TL_RETURN_IF_ERROR(batch.RunSearches());
    return call_.Start(frame, batch.GetTargets(0), is_last);
  }
  if (remote_.route.kind == plan::Route::Kind::kAll) {
    return call_.Start(frame, GetAllTargets(frame.partition_count()), is_last);
  }
  TL_RETURN_IF_ERROR(FindTargets(remote_.route, frame, &targets));
  return call_.Start(frame, targets, is_last);
}

}  // namespace twinleaf::execution
