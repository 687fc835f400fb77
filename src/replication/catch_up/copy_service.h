#ifndef TWINLEAF_REPLICATION_CATCH_UP_COPY_SERVICE_H_
#define TWINLEAF_REPLICATION_CATCH_UP_COPY_SERVICE_H_

#include <memory>
#include <optional>
#include <utility>

#include "replication/catch_up/segment_downloader.h"
#include "replication/catch_up/segment_uploader.h"

namespace twinleaf::replication {

// Sends and receives the stored segments of all shards of a leaf, on a loop and links of its own.
// So a copy neither waits for a busy shard, nor delays its statements and log records. It must
// outlive the shards, and their row stores must outlive it.
class CopyService {
 public:
  // `transport` is that of kCopyShard, on the loop of `environment`.
  CopyService(const io::Environment& environment, rpc::Transport* transport,
              std::shared_ptr<SnapshotBudget> budget)
      : uploader_(environment, transport, std::move(budget)), downloader_(environment, transport) {
    transport->SetHandler(rpc::Service::kCatchUp, [this, transport](const rpc::Message& bytes) {
      const std::optional<TransferMessage> message = TransferMessage::Parse(bytes.payload);
      if (!message) return transport->CloseLink(bytes.sender);
      message->kind == TransferMessage::Kind::kRequest
          ? uploader_.HandleRequest(bytes.sender.node_id, *message)
          : downloader_.HandleReply(bytes.sender.node_id, *message);
    });
    transport->AddLinkFailureHandler(
        [this](rpc::Endpoint peer) { downloader_.HandleLinkFailure(peer.node_id); });
  }

  SegmentUploader* uploader() { return &uploader_; }
  SegmentDownloader* downloader() { return &downloader_; }

 private:
  SegmentUploader uploader_;
  SegmentDownloader downloader_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_COPY_SERVICE_H_
