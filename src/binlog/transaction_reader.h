#ifndef TWINLEAF_BINLOG_TRANSACTION_READER_H_
#define TWINLEAF_BINLOG_TRANSACTION_READER_H_

#include "binlog/event.h"
#include "binlog/file_index.h"
#include "binlog/stream.h"

namespace twinleaf::binlog {

class TransactionVisitor {
 public:
  virtual ~TransactionVisitor() = default;

  // `start` is the point just before the transaction.
  virtual Status VisitTransaction(Timestamp timestamp, const ResumePoint& start,
                                  const TransactionEvents& events) = 0;
  // All transactions before `point` have been visited.
  virtual Status VisitProgress(const ResumePoint& point) = 0;
};

// Turns the commits of `stream` from `start` up to `end_timestamp` into MySQL's transactions: one
// for a commit that changes visible rows, one for each statement of a schema change, and one for
// every few MiB of a load. Fails as ReadCommits() does.
Status ReadTransactions(const ReaderContext& context, const Stream& stream,
                        const ResumePoint& start, Timestamp end_timestamp,
                        TransactionVisitor& visitor);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_TRANSACTION_READER_H_
