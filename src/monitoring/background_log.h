#ifndef TWINLEAF_MONITORING_BACKGROUND_LOG_H_
#define TWINLEAF_MONITORING_BACKGROUND_LOG_H_

namespace twinleaf::monitoring {

// Moves the output of the default logger to a thread of its own, so that a stalled disk or a full
// pipe blocks no event loop. Messages beyond a backlog of 1 MiB are dropped and counted. A flush
// waits for up to 2 s, and must precede the exit. Call it before any other thread starts.
void EnableBackgroundLog();

}  // namespace twinleaf::monitoring

#endif  // TWINLEAF_MONITORING_BACKGROUND_LOG_H_
