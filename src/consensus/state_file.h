#ifndef TWINLEAF_CONSENSUS_STATE_FILE_H_
#define TWINLEAF_CONSENSUS_STATE_FILE_H_

#include <absl/functional/any_invocable.h>
#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "io/environment.h"

namespace twinleaf::consensus {

// Stores `message` at `path` with a format version and a checksum. Blocks.
Status WriteStateFile(io::Disk& disk, const std::string& path,
                      const google::protobuf::MessageLite& message);

// Reads what WriteStateFile() or a StateFileWriter stored. Blocks.
Status ReadStateFile(io::Disk& disk, const std::string& path,
                     google::protobuf::MessageLite& message);

// Like ReadStateFile(), for state that other nodes can restore: a missing or damaged file leaves
// `message` empty.
Status ReadRestorableStateFile(io::Disk& disk, const std::string& path,
                               google::protobuf::MessageLite& message);

// Passes the encoding of `message` to `write_part`, without a serialized copy of all of it.
Status SerializeInParts(const google::protobuf::MessageLite& message, io::PartWriter write_part);

// Keeps a file equal to a message in memory without blocking the loop. Changes that arrive during
// a write share the next one. A failed write terminates the node.
class StateFileWriter {
 public:
  // Serializes one version of the message. A worker calls it, so that version must never change.
  using Serializer = absl::AnyInvocable<Status(io::PartWriter)>;
  using SerializerSource = absl::AnyInvocable<Serializer()>;

  static Serializer MakeSerializer(std::shared_ptr<const google::protobuf::MessageLite> message);

  // `get_serializer` returns the serializer of the current message.
  StateFileWriter(const io::Environment& environment, std::string path,
                  SerializerSource get_serializer);

  // Runs `callback`, which may be empty, once the file holds the current state or a later one.
  void Write(Task callback);

 private:
  Serializer ExchangeUnwrittenMessage(Serializer message);
  void StartWrite();

  io::Environment environment_;
  std::string path_;
  SerializerSource get_serializer_;
  // The newest message that no worker has taken. A queued write keeps no older one in memory.
  std::mutex message_mutex_;
  Serializer unwritten_message_;
  bool is_writing_ = false;
  std::vector<Task> waiting_callbacks_;
};

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_STATE_FILE_H_
