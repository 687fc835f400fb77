#include "access/compression.h"

#include <lz4.h>

#include <algorithm>
#include <utility>

namespace twinleaf::access {
namespace {

static_assert(kMaxUncompressedSize == LZ4_MAX_INPUT_SIZE);
constexpr uint64_t kMaxCompressionRatio = 255;

}  // namespace

void AppendCompressed(std::string_view input, std::string* output) {
  const int input_size = static_cast<int>(input.size());
  const int capacity = LZ4_compressBound(input_size);
  const size_t offset = output->size();
  output->resize(offset + capacity);
  output->resize(offset +
                 LZ4_compress_default(input.data(), output->data() + offset, input_size, capacity));
}

bool IsPlausibleUncompressedSize(std::string_view compressed, uint64_t size) {
  return size <= std::min<uint64_t>(kMaxCompressionRatio * compressed.size(), kMaxUncompressedSize);
}

bool Decompress(std::string_view compressed, std::span<char> output) {
  return std::cmp_equal(
      LZ4_decompress_safe(compressed.data(), output.data(), static_cast<int>(compressed.size()),
                          static_cast<int>(output.size())),
      output.size());
}

}  // namespace twinleaf::access
