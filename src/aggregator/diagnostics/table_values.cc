#include "aggregator/diagnostics/table_values.h"

#include <chrono>
#include <utility>

#include "base/errors.h"
#include "types/format.h"

namespace twinleaf::aggregator {

std::vector<PeerReply> AskAllThreads(const PeerRequest& request, Session& session) {
  PeerService::Replies answers = session.thread().peers().Broadcast(request);
  if (!answers.is_complete) {
    session.evaluation().warnings.Add(
        MakeError(errors::kInternal, "The result omits an aggregator that did not answer"));
  }
  return std::move(answers.replies);
}

Value MakeOptionalString(std::string_view text) {
  return text.empty() ? Value::Null() : Value::String(text);
}

Value FormatPastTime(const Session& session, Duration age) {
  const auto time = session.thread().environment().clock->GetWallTime() - age;
  return Value::String(FormatValue(
      Value::Timestamp(
          DateTime::FromEpochMicroseconds(time.time_since_epoch() / std::chrono::microseconds(1))
              .value_or(DateTime())),
      DataType::Temporal(TypeId::kTimestamp, kMaxFractionalDigits), session.settings().time_zone));
}

}  // namespace twinleaf::aggregator
