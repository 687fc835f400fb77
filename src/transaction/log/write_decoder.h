#ifndef TWINLEAF_TRANSACTION_LOG_WRITE_DECODER_H_
#define TWINLEAF_TRANSACTION_LOG_WRITE_DECODER_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "base/status.h"
#include "storage/write_batch.h"
#include "transaction/log/record.h"

namespace twinleaf::transaction {

// Finds the committed writes in consecutive records of one partition, in log order. Unlike
// ChangeDecoder, it holds at most one row of a large transaction.
class WriteDecoder {
 public:
  // Visits the mutations of rows that `record` applies at its timestamp, without its counter rows.
  // After a failover, the writes of a large transaction can repeat. Returns errors::kCorruption for
  // a record of type kUntyped.
  Status VisitWrites(const Record& record,
                     absl::FunctionRef<Status(const storage::Mutation&)> visit);

 private:
  // The start of a row that spans several parts.
  std::map<TransactionId, std::string> partial_rows_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_LOG_WRITE_DECODER_H_
