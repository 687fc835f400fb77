#include "replication/archive_file.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <string>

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

}  // namespace
}  // namespace twinleaf::replication
