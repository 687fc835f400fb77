#include "consensus/payload_codec.h"

#include <xxhash.h>
#include <zstd.h>

#include <memory>

#include "base/check.h"
#include "rpc/transport.h"

namespace twinleaf::consensus {

uint64_t HashPayload(std::string_view payload) {
  return payload.empty() ? 0 : XXH3_64bits(payload.data(), payload.size());
}

EncodedPayload EncodePayload(std::string_view payload, std::string_view base) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  EncodedPayload encoded;
  encoded.set_base_hash(HashPayload(base));
  // Most of the buffer is never written, and so never resident.
  const size_t capacity = ZSTD_compressBound(payload.size());
  const auto frame = std::make_unique_for_overwrite<char[]>(capacity);
  const size_t size =
      ZSTD_compress2(context.get(), frame.get(), capacity, payload.data(), payload.size());
  TL_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  encoded.set_frame(frame.get(), size);
  return encoded;
}

std::optional<std::string> DecodePayload(const EncodedPayload& encoded,
                                         std::string_view known_payload) {
  const std::string_view base = encoded.base_hash() == 0 ? std::string_view() : known_payload;
  const std::string& frame = encoded.frame();
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (HashPayload(base) != encoded.base_hash() || size > rpc::kMaxPayloadSize) return std::nullopt;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  std::string payload(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), payload.data(), size, frame.data(), frame.size()) != size)
    return std::nullopt;
  return payload;
}

}  // namespace twinleaf::consensus
