#include "replication/archive_file.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <string>

#include "replication/restart/copy_archive.h"
#include "tests/support/simulated_io/memory_table_disk.h"

namespace twinleaf::replication {
namespace {

TEST(ArchiveFileTest, CompressedFileDecompressesToTheUncompressedOne) {
  simulated_io::MemoryTableDisk disk;
  const auto write_file = [&](bool is_compressed) {
    ArchiveFile file(&disk, "/diverged", "copy", is_compressed);
    for (const char byte : {'a', 'b'}) {
      EXPECT_EQ(file.AppendBatch(std::string(100'000, byte)), OkStatus());
    }
    EXPECT_EQ(file.Finish(), OkStatus());
    return disk.OpenFile(file.path(), io::Disk::OpenMode::kExisting)
        .value()
        ->Read(0, file.size())
        .value();
  };
  const std::string expected = write_file(/*is_compressed=*/false);
  const std::string compressed = write_file(/*is_compressed=*/true);
  EXPECT_LT(compressed.size(), expected.size() / 100);
  std::string bytes(expected.size(), '\0');
  EXPECT_EQ(ZSTD_decompress(bytes.data(), bytes.size(), compressed.data(), compressed.size()),
            expected.size());
  EXPECT_TRUE(bytes == expected);
}

TEST(SavedCopySizeTest, FileCanTakeMostOfTheFreeSpace) {
  constexpr uint64_t kFreeSize = uint64_t{1} << 30;
  uint64_t size = 0;
  for (uint64_t max_size = UINT64_MAX;; size += 1 << 20) {
    max_size = LimitSavedCopySize(max_size, kFreeSize - size);
    if (size >= max_size) break;
  }
  EXPECT_GT(size, kFreeSize / 10 * 9);
  EXPECT_LT(size, kFreeSize - (16 << 20));
}

}  // namespace
}  // namespace twinleaf::replication
