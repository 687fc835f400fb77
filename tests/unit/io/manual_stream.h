#ifndef TWINLEAF_TESTS_UNIT_IO_MANUAL_STREAM_H_
#define TWINLEAF_TESTS_UNIT_IO_MANUAL_STREAM_H_

#include <string>
#include <utility>

#include "io/buffered_stream.h"

namespace twinleaf::io {

// A stream whose output the test moves to its peer.
class ManualStream final : public BufferedStream {
 public:
  explicit ManualStream(EventLoop* loop) : BufferedStream(loop, {}) {}

  std::string& GetOutputBuffer() override { return output_; }
  size_t GetPendingOutputSize() const override { return output_.size(); }
  std::string GetPeerAddress() const override { return "peer:1"; }

  using BufferedStream::DeliverInput;
  using BufferedStream::is_accepting_input;
  void TransferOutput(ManualStream& peer) { peer.DeliverInput(std::exchange(output_, {})); }

 private:
  std::string output_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_TESTS_UNIT_IO_MANUAL_STREAM_H_
