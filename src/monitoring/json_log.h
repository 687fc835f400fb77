#ifndef TWINLEAF_MONITORING_JSON_LOG_H_
#define TWINLEAF_MONITORING_JSON_LOG_H_

namespace twinleaf::monitoring {

// Makes the process log one JSON object per line, with the fields time, level, thread and message.
void EnableJsonLog();

}  // namespace twinleaf::monitoring

#endif  // TWINLEAF_MONITORING_JSON_LOG_H_
