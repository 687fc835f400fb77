#include "transaction/participant/commit/outcome_sweeper.h"

#include <algorithm>
#include <string>
#include <utility>

namespace twinleaf::transaction {
namespace {

using Action = Resolve::Action;

constexpr Duration kQueryTimeout = std::chrono::seconds(10);

}  // namespace

OutcomeSweeper::OutcomeSweeper(ShardState* shard, Resolver* resolver)
    : shard_(shard), resolver_(resolver), timer_(shard->environment.loop) {
  timer_.StartPeriodic(shard->options.outcome_retention, [this] {
    for (const auto& [id, partition] : shard_->partitions) SweepOutcomes(partition);
  });
}

void OutcomeSweeper::SweepOutcomes(const std::shared_ptr<Partition>& partition) {
  const Timestamp horizon =
      std::exchange(partition->sweep_timestamp, shard_->clock.CreateTimestamp());
  if (!partition->is_writable()) return;
  bool has_expired_outcomes = false;
  std::string metadata;
  const auto expire = [&](TransactionId id, const OutcomeValue& outcome) {
    if (outcome.timestamp > horizon) return;
    has_expired_outcomes = true;
    const MetadataKey key(MetadataKind::kOutcome, id);
    const bool is_anchor = outcome.anchor == partition->id();
    // The anchor deletes its outcome once all participants have logged theirs; the others, once
    // the anchor has none.
    const auto delete_if_logged = [partition, key, is_anchor](const Resolution& resolution, auto) {
      const bool is_logged =
          is_anchor ? resolution.state == TransactionState::kCommitted : IsAbsent(resolution.state);
      if (!is_logged || resolution.is_outcome_needed || !partition->is_writable()) return;
      std::string deletion;
      DeleteMetadata(key, &deletion);
      partition->AppendRecord({.internal_mutations = deletion}, Urgency::kLazy);
    };
    if (!is_anchor) {
      resolver_->Start(Action::kQueryAnchor, id, 0, {&outcome.anchor, 1}, kQueryTimeout,
                       delete_if_logged);
    } else if (!outcome.participants.empty()) {
      resolver_->Start(Action::kCommit, id, outcome.timestamp, outcome.participants, kQueryTimeout,
                       delete_if_logged);
    } else {
      DeleteMetadata(key, &metadata);
    }
  };
  VisitMetadata<TransactionId, OutcomeValue>(partition->metadata(), MetadataKind::kOutcome, expire);
  if (!has_expired_outcomes) return;
  const MetadataKey key(MetadataKind::kExpiry);
  PutMetadata(key,
              std::max(horizon, FindMetadata<Timestamp>(partition->metadata(), key).value_or(0)),
              &metadata);
  partition->AppendRecord({.internal_mutations = metadata}, Urgency::kLazy);
}

}  // namespace twinleaf::transaction
