#include "tests/simulation/harness/message_corruption.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <string>

#include "base/errors.h"
#include "rpc/frame.h"

// Protobuf orders the entries of a map by address, so one offset would be in different fields in
// different processes. It declares this function for tests to define.
void google::protobuf::internal::MapTestForceDeterministic() {
  io::CodedOutputStream::SetDefaultSerializationDeterministic();
}

namespace twinleaf::simulation {
namespace {

constexpr std::string_view kEndOfRun = "the run has ended";

// Changes a few messages of each kind, so that rare kinds are changed as often as frequent ones.
class MessageCorrupter {
 public:
  explicit MessageCorrupter(uint64_t seed) : random_(seed), service_mask_(random_() & random_()) {}

  // Leaves `bytes` unchanged unless they consist of message frames.
  void CorruptFrames(std::string& bytes) {
    std::string output;
    for (std::string_view input = bytes; !input.empty();) {
      const auto parsed = rpc::ParseFrame(input, rpc::kMaxPayloadSize);
      if (!parsed.ok() || !parsed->has_value()) return;
      const rpc::Frame& frame = **parsed;
      bool keeps_original = true;
      if (ShouldCorrupt(frame)) {
        const std::string payload = MutatePayload(frame);
        spdlog::info("service {}: {:.200} becomes {:.200}", frame.type,
                     absl::BytesToHexString(std::string(frame.payload)),
                     absl::BytesToHexString(payload));
        rpc::AppendFrame(
            frame.type, [&](ByteWriter& writer) { writer.WriteRaw(payload); }, &output);
        keeps_original = random_() % 2 == 0;
      }
      if (keeps_original) output.append(input.substr(0, frame.GetEncodedSize()));
      input.remove_prefix(frame.GetEncodedSize());
    }
    bytes = std::move(output);
  }

  void StartEpisode() { message_counts_.clear(); }

 private:
  // The first byte of most payloads is their kind.
  bool ShouldCorrupt(const rpc::Frame& frame) {
    if (frame.type >= static_cast<uint8_t>(rpc::Service::kCount) || frame.payload.empty() ||
        (service_mask_ >> frame.type & 1) == 0) {
      return false;
    }
    const uint64_t count = ++message_counts_[{frame.type, frame.payload[0]}];
    return random_() % (4 + count / 8) == 0;
  }

  std::string MutatePayload(const rpc::Frame& frame) {
    constexpr size_t kHeaderSize = 64;
    std::string payload(frame.payload);
    // The identifiers are near the start, and rows or programs follow them. The voters' compressed
    // map has a checksum, and a size that depends on the random salt of root's password.
    const bool changes_header =
        random_() % 2 == 0 || frame.type == static_cast<uint8_t>(rpc::Service::kConsensus);
    const size_t offset =
        random_() % (changes_header ? std::min(payload.size(), kHeaderSize) : payload.size());
    switch (random_() % 7) {
      case 0:
        payload.resize(offset);
        break;
      case 1:
        payload[offset] = 0;
        break;
      case 2:
        ++payload[offset];
        break;
      case 3:
        --payload[offset];
        break;
      case 4:
        payload.replace(offset, 1, "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01");
        break;
      case 5:
        payload.replace(offset, 8, 8, random_() % 2 == 0 ? '\0' : '\xff');
        break;
      default:
        payload[offset] = static_cast<char>(random_());
    }
    return payload;
  }

  std::mt19937_64 random_;
  // Damage of one service soon hides the others, so each run selects a quarter of them.
  const uint64_t service_mask_;
  std::map<std::pair<uint8_t, char>, uint64_t> message_counts_;
};

void RunEpisodes(SimulatedCluster& cluster, int episode_count) {
  MessageCorrupter corrupter(cluster.options().seed);
  cluster.fabric().SetSendFilter([&](std::string& bytes) { corrupter.CorruptFrames(bytes); });
  for (int episode = 0; episode < episode_count; ++episode) {
    corrupter.StartEpisode();
    cluster.RunFor(std::chrono::seconds(1));
    SimulatedNode& node = cluster.nodes()[cluster.simulator().random()() % cluster.nodes().size()];
    node.Kill();
    cluster.RunFor(cluster.simulator().DrawDuration({}, std::chrono::seconds(2)));
    corrupter.StartEpisode();
    cluster.StartNode(node);
    cluster.RunFor(std::chrono::seconds(1));
    if (node.is_running()) cluster.QueryStatus(node).IgnoreError();
  }
  cluster.fabric().SetSendFilter(nullptr);
}

bool IsUnexpectedExit(const std::string& violation) {
  // A well-formed message can claim another history of the map, or carry false stored data. No
  // receiver can tell, and nodes stop on purpose for both. See journal/design/abort-audit.md.
  constexpr const char* kDeliberateCauses[] = {"lacks schema or account changes", " is malformed",
                                               "but not its database"};
  const auto mentions = [&](const char* text) { return absl::StrContains(violation, text); };
  return (mentions(" terminated: ") || mentions(" does not start: ")) &&
         std::ranges::none_of(kDeliberateCauses, mentions);
}

}  // namespace

RunResult RunWithCorruptMessages(RunOptions options) {
  google::protobuf::internal::MapTestForceDeterministic();
  options.run_scenario = [episode_count = options.episode_count](SimulatedCluster& cluster) {
    RunEpisodes(cluster, episode_count);
    // The error skips the verification of the workloads.
    return MakeErrorFromText(errors::kInterrupted, kEndOfRun);
  };
  RunResult result = RunRandomizedFaults(options);
  std::erase_if(result.violations, std::not_fn(IsUnexpectedExit));
  return result;
}

}  // namespace twinleaf::simulation
