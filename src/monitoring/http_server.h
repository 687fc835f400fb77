#ifndef TWINLEAF_MONITORING_HTTP_SERVER_H_
#define TWINLEAF_MONITORING_HTTP_SERVER_H_

#include <memory>
#include <string>
#include <vector>

#include "aggregator/aggregator_server.h"
#include "archive/statistics.h"
#include "base/status.h"
#include "io/environment.h"
#include "topology/control_client.h"

namespace twinleaf::monitoring {

// What a node's monitoring endpoints report on. All of it must outlive the server.
struct NodeSources {
  io::Environment environment;
  topology::ControlClient* control = nullptr;                // Belongs to `environment.loop`.
  const aggregator::AggregatorServer* aggregator = nullptr;  // Null on a leaf.
  std::vector<const archive::Statistics*> archivers;         // Empty on an aggregator.
};

// Serves /metrics, /health/live and /health/ready, and on an aggregator the status page, from
// threads of its own. Everything is read-only and holds no data, statement or secret.
class HttpServer {
 public:
  // `address` is "HOST:PORT".
  static StatusOr<std::unique_ptr<HttpServer>> Start(const std::string& address,
                                                     const NodeSources& sources);

  virtual ~HttpServer() = default;

  // Makes /health/ready fail from now on. Thread-safe.
  virtual void FailReadinessCheck() = 0;

  // Returns whether /health/ready has ever answered a request with success. Thread-safe.
  virtual bool HasReportedReadiness() const = 0;
};

}  // namespace twinleaf::monitoring

#endif  // TWINLEAF_MONITORING_HTTP_SERVER_H_
