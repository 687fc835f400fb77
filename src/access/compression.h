#ifndef TWINLEAF_ACCESS_COMPRESSION_H_
#define TWINLEAF_ACCESS_COMPRESSION_H_

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

// LZ4's block format, for the blocks of sorted runs and of backups. The caller stores the
// uncompressed size.
namespace twinleaf::access {

inline constexpr size_t kMaxUncompressedSize = 0x7E000000;

// `input` has at most kMaxUncompressedSize bytes.
void AppendCompressed(std::string_view input, std::string* output);

// Returns whether `compressed` can expand to `size` bytes. Call it before allocating a `size` that
// was read from a file.
bool IsPlausibleUncompressedSize(std::string_view compressed, uint64_t size);

// Returns false if `compressed` is malformed, or does not fill `output` exactly.
bool Decompress(std::string_view compressed, std::span<char> output);

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_COMPRESSION_H_
