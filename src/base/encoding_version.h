#ifndef TWINLEAF_BASE_ENCODING_VERSION_H_
#define TWINLEAF_BASE_ENCODING_VERSION_H_

#include <algorithm>

#include "base/version_range.h"

namespace twinleaf {

// Lets a positional encoding gain fields. The encoding starts with the lowest cluster version that
// can express its contents, so contents that use no newer field have the bytes that older releases
// read. Writer and reader guard a newer field with the same call:
//
//   if (version.IncludesField(cluster_version::kSampling, scan.sample_size != 0)) ...
class EncodingVersion {
 public:
  explicit EncodingVersion(ClusterVersion value) : value_(value), required_value_(value) {}

  // Returns whether the encoding has the field that `first_version` added. `is_used` says that the
  // writer's value differs from the default, which a reader keeps if the field is absent.
  bool IncludesField(ClusterVersion first_version, bool is_used) {
    if (is_used) required_value_ = std::max(required_value_, first_version);
    return value_ >= first_version;
  }

  // Returns the result of `encode(version)` for the lowest version, from `min_version` on, that
  // includes all used fields.
  template <typename Encoder>
  static auto EncodeWithLowestVersion(ClusterVersion min_version, Encoder encode) {
    for (EncodingVersion version(min_version);; version.value_ = version.required_value_) {
      auto encoded = encode(version);
      if (version.required_value_ == version.value_) return encoded;
    }
  }

  ClusterVersion value() const { return value_; }

 private:
  ClusterVersion value_;
  ClusterVersion required_value_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_ENCODING_VERSION_H_
