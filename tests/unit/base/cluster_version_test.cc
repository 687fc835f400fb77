#include "base/cluster_version.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>

#include "base/encoding_version.h"

namespace twinleaf {
namespace {

TEST(ClusterVersionTest, NewFormatIsWrittenOnlyFromItsClusterVersionOn) {
  constexpr FormatChange kChanges[] = {{StoredFormat::kRowStore, 1, 5},
                                       {StoredFormat::kControlFile, 9, 6},
                                       {StoredFormat::kRowStore, 2, 7}};
  EXPECT_EQ(GetFormatVersion(StoredFormat::kRowStore, 6, kChanges), 1);
  EXPECT_EQ(GetFormatVersion(StoredFormat::kRowStore, 7, kChanges), 2);
}

TEST(ClusterVersionTest, EveryFormatChangeBelongsToASupportedVersion) {
  for (const FormatChange& change : kFormatChanges) {
    EXPECT_LE(change.cluster_version, cluster_version::kSupported.max);
    EXPECT_EQ(GetFormatVersion(change.format, change.cluster_version), change.format_version);
  }
}

TEST(ClusterVersionTest, EncodingHasTheLowestVersionThatIncludesItsUsedFields) {
  const auto encode = [](int field_of_6, int field_of_7) {
    return EncodingVersion::EncodeWithLowestVersion(5, [&](EncodingVersion& version) {
      std::string text = fmt::format("v{}", version.value());
      if (version.IncludesField(6, field_of_6 != 0)) text += fmt::format(" {}", field_of_6);
      if (version.IncludesField(7, field_of_7 != 0)) text += fmt::format(" {}", field_of_7);
      return text;
    });
  };
  EXPECT_EQ(encode(0, 0), "v5");
  EXPECT_EQ(encode(1, 0), "v6 1");
  EXPECT_EQ(encode(0, 2), "v7 0 2");
}

}  // namespace
}  // namespace twinleaf
