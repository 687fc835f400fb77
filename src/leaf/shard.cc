#include "leaf/shard.h"

#include <utility>

#include "archive/archiver.h"
#include "leaf/load_stage_service.h"
#include "replication/open_replicated_log.h"
#include "transaction/participant/engine.h"

namespace twinleaf::leaf {
namespace {

class ReplicatedShard final : public Shard {
 public:
  ReplicatedShard(const Options& options, std::unique_ptr<replication::ReplicatedLog> log)
      : loop_(options.environment.loop),
        log_(std::move(log)),
        engine_({options.environment, options.scan_environments, options.transport, options.control,
                 options.store, log_.get(), options.program_loader, options.field_codec},
                options.engine),
        archiver_({options.environment, options.transport->GetLocalEndpoint().shard,
                   options.control, log_.get(), options.store, options.archive_storage,
                   &archive_statistics_}) {}

  void NotifyWhenIdle(Task callback) override {
    loop_->Post([this, callback = std::move(callback)]() mutable {
      engine_.NotifyWhenIdle([this, callback = std::move(callback)]() mutable {
        archiver_.NotifyWhenFlushed(std::move(callback));
      });
    });
  }

  const archive::Statistics& GetArchiveStatistics() const override { return archive_statistics_; }

 private:
  io::EventLoop* loop_;
  std::unique_ptr<replication::ReplicatedLog> log_;
  transaction::Engine engine_;
  archive::Statistics archive_statistics_;
  archive::Archiver archiver_;
};

}  // namespace

StatusOr<std::unique_ptr<Shard>> Shard::Open(const Options& options) {
  TL_ASSIGN_OR_RETURN(
      std::unique_ptr<replication::ReplicatedLog> log,
      replication::OpenReplicatedLog(options.environment, options.transport, options.control,
                                     options.store, options.directory, options.replication));
  ServeLoadStages(options.transport, options.control, options.store);
  return std::make_unique<ReplicatedShard>(options, std::move(log));
}

}  // namespace twinleaf::leaf
