#ifndef TWINLEAF_TRANSACTION_COORDINATOR_MOVE_RECORD_PLACER_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_MOVE_RECORD_PLACER_H_

#include <cstdint>
#include <optional>

#include "access/data_session.h"
#include "topology/control_client.h"
#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// Implements access::DataSession::PlaceMoveRecord(). Its arguments must outlive it.
class MoveRecordPlacer {
 public:
  MoveRecordPlacer(Router* router, const topology::ControlClient* control,
                   access::DataClient* client)
      : router_(router), control_(control), client_(client) {}

  std::optional<access::MoveRecordPlacement> PlaceRecord(PartitionId partition,
                                                         uint32_t index_id) const;
  void ReportUnrecordedMove(uint32_t index_id) const;

  void set_is_archived(bool is_archived) { is_archived_ = is_archived; }

 private:
  std::optional<PartitionId> ChooseHolder(PartitionId partition) const;

  Router* router_;
  const topology::ControlClient* control_;
  access::DataClient* client_;
  bool is_archived_ = false;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_MOVE_RECORD_PLACER_H_
